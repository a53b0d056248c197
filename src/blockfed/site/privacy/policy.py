"""What a site may send: `policy.toml` in its directory, which no server message changes."""

import contextlib
import hashlib
import operator
import os
import tomllib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Annotated, Any, Literal, NoReturn, Self

import numpy as np
from pydantic import Field, StrictBool, ValidationError, model_validator

from blockfed.aggregation.weights import compute_weight_factor
from blockfed.client.site_directory import SiteDirectory
from blockfed.client.version_cache import Version
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.dtypes import get_dtype, is_bfloat16
from blockfed.model.layout import Layout
from blockfed.model.operator_access import DEFAULT_STUDY_NAME
from blockfed.model.record import (
    Count,
    Digest,
    PositiveCount,
    PositiveNumber,
    Record,
    describe_validation_error,
)
from blockfed.model.schema import TensorKind, format_names
from blockfed.model.scores import ScoreReport
from blockfed.protocol.code.records import SignerKey
from blockfed.protocol.masks import Envelope
from blockfed.protocol.regions import RegionNames
from blockfed.protocol.sites import MAX_EXAMPLE_COUNT, Declaration
from blockfed.protocol.study import StudyName
from blockfed.site.privacy.budget_accountant import PrivacyBudget
from blockfed.site.updates.rounding import round_base
from blockfed.storage.files import sync_directory, write_file_durably

POLICY_FILE_NAME = "policy.toml"
# Exists once the site has read a policy with limits of its own. The default then never applies.
MARKER_FILE_NAME = "policy.required"
# The staleness whose discount every policy allows for a masked update: the default max_staleness.
ALLOWED_STALENESS = 12

ExampleCount = Annotated[Count, Field(le=MAX_EXAMPLE_COUNT)]
TelemetryName = Literal["duty_cycle", "link_rate", "privacy_budget", "script_digest", "error_class"]

# docs/privacy-officer.md repeats this text verbatim.
EGRESS_STATEMENT = (
    "What leaves a hospital: for each shared block that it trained, the change of the parameters "
    "and the values of the buffers; its counts of examples and steps; the metrics, and the "
    "statistics of its data and histograms of scores, that it reports; "
    "its duty cycle, link rate and any privacy budget; the SHA-256 digest of its training script "
    "or bundle, and whether it can run the current bundle; "
    "the class name of an exception that ends a job, never its message; and its name, public key "
    "and protocol messages. Records and private blocks are not sent, nor is the change of a known "
    "lookup table that its policy does not allow. Updates are computed from patient data and can "
    "reveal some of it: the servers see each update unless secure aggregation is on, and every "
    "member sees their weighted mean."
)

DEFAULT_POLICY = """\
# What this site may send. Only the site changes this file.

# The studies in which this site takes part, if it is invited. The default is only "default".
# allowed_studies = ["default", "lung"]

# The shared blocks and the metrics that this site sends, by exact name. Without the key, all are
# allowed, including blocks that the operator appends to the model later.
# allowed_blocks = ["trunk", "head"]
# allowed_metrics = ["loss", "auc"]

# The features whose statistics this site sends for the data check. The default is all.
# allowed_statistics = ["age", "diagnosis"]

# Those statistics and the scores' histograms show no group of fewer examples. The default is 11.
# min_cell_count = 20

# The figures that this site sends for the operator's monitoring. The default is all of them.
# allowed_telemetry = ["duty_cycle", "link_rate", "privacy_budget", "script_digest", "error_class"]

# No block or metric is sent that was computed from fewer examples. The default is 1.
# min_example_count = 20

# The lowest example threshold at which this site trains a block that its text or codes reach. A
# lower one reveals more of their words. The default is 16,384, or 8,192 if the block also reads
# other inputs. To accept it in one study alone, write { pilot = 2000 }.
# min_threshold_examples = 2000

# This site's modalities with text or codes. They keep that minimum even if a study denies them.
# token_modalities = ["report"]

# Example counts are rounded down to a multiple of this before they are sent. The default is 1.
# round_counts_to = 10

# Under secure aggregation: the fewest sites in a sum that includes this one. The default is 3.
# `blockfed site mask-setup` adds the key of the mask service.
# min_contributors = 5

# Under secure aggregation: the largest factor by which the servers may raise this site's weight
# above its example count, or lower it below that of a stale update. The default is 1.
# max_weight_factor = 2

# Under secure aggregation: the limit agreed with the mask service, if example counts exceed it.
# weight_limit = 3000

# The lookup tables whose training this site sends, by exact tensor name. The rows that change
# reveal the words or codes in the site's records to every member of the federation.
allowed_lookup_tables = []

# If true, uploads are not compressed, so their size does not tell how many values changed.
# fixed_upload_size = true

# The regions whose workers may receive this site's updates. The default is all.
# allowed_regions = ["eu"]

# Without secure aggregation, servers in the other regions can derive an update from the versions,
# so none is sent while such a server exists. If true, this site accepts that risk.
# allow_unmasked_sums = true

# The public keys of the reviewers whose signature approves training code for `blockfed site run`.
# Take them from the reviewers themselves, never from the operator. The default is none.
# trusted_code_signers = ["0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef"]

# Only updates from DP-SGD are sent, up to this total budget, and no metrics. Keep the table last.
# [differential_privacy]
# epsilon = 8
# delta = 1e-5
# example_counts = { report = 5000, xray = 1200 }
"""


class PolicyError(BlockfedError):
    """The site's policy forbids an update or an evaluation, so it is not sent."""


class TooFewExamplesError(PolicyError):
    """One short round can cause this, so the PyTorch loops log it and continue."""


class WithdrawnUpdateError(PolicyError):
    """The policy changed after the update was encoded. The PyTorch loops log this, too."""


class SitePolicy(Record):
    allowed_studies: tuple[StudyName, ...] = (DEFAULT_STUDY_NAME,)
    allowed_blocks: tuple[str, ...] | None = None  # None: all
    allowed_metrics: tuple[str, ...] | None = None  # likewise
    allowed_statistics: tuple[str, ...] | None = None  # likewise
    allowed_telemetry: tuple[TelemetryName, ...] | None = None  # likewise
    min_example_count: PositiveCount = 1
    min_cell_count: PositiveCount = 11
    # For all studies, or by study. None: see `threshold_consent.read_consent`.
    token_modalities: tuple[str, ...] = ()  # that have words or codes, whatever a study says
    min_threshold_examples: ExampleCount | dict[StudyName, ExampleCount] | None = None
    round_counts_to: PositiveCount = 1
    allowed_lookup_tables: tuple[str, ...] = ()
    # Conceals from the network how many values changed. It is off because frozen tensors are then
    # uploaded whole; turn it on behind an untrusted proxy. See journal/lookup-tables.md.
    fixed_upload_size: StrictBool = False
    allowed_regions: Annotated[RegionNames, Field(min_length=1)] | None = None  # None: all
    allow_unmasked_sums: StrictBool = False  # although a server is outside `allowed_regions`
    mask_service_key: Digest | None = None  # if set, only masked updates are sent
    min_contributors: PositiveCount = 3  # to a sum that includes a masked update of this site
    # Stops the servers from weighting a masked sum so that one site remains.
    max_weight_factor: Annotated[PositiveNumber, Field(ge=1)] = 1
    weight_limit: PositiveNumber | None = None  # the limit that the servers relay is not signed
    trusted_code_signers: tuple[SignerKey, ...] = ()
    differential_privacy: PrivacyBudget | None = None

    @model_validator(mode="after")
    def validate_study_names(self) -> Self:
        limits = self.min_threshold_examples
        if isinstance(limits, dict) and (names := _find_forbidden(limits, self.allowed_studies)):
            raise ValueError(f"min_threshold_examples names {names}, which allowed_studies lacks")
        return self

    def get_min_threshold_examples(self, study_name: str) -> int | None:
        limits = self.min_threshold_examples
        return limits.get(study_name) if isinstance(limits, dict) else limits

    def allows_telemetry(self, name: TelemetryName) -> bool:
        return self.allowed_telemetry is None or name in self.allowed_telemetry

    def get_min_cell_count(self) -> int:
        return max(self.min_cell_count, self.min_example_count, self.round_counts_to)

    def compute_weight_range(self, example_count: int) -> tuple[float, float]:
        """Return the lowest and the highest allowed weight of a block of a masked update."""
        limited_count = min(example_count, self.weight_limit or example_count)
        return (
            compute_weight_factor(limited_count / self.max_weight_factor, ALLOWED_STALENESS),
            example_count * self.max_weight_factor,
        )

    def round_counts(self, counts: Mapping[str, Any]) -> dict[str, Any]:
        """Round down, so that no count overstates. A later check refuses one that is left as is."""
        multiple, rounded_counts = self.round_counts_to, dict(counts)
        for name, count in counts.items():
            with contextlib.suppress(TypeError):
                if 1 < multiple <= operator.index(count):
                    rounded_counts[name] = operator.index(count) // multiple * multiple
        return rounded_counts


class PolicyFile:
    """One reading of a site's policy. Each `check_` method raises `PolicyError`."""

    def __init__(self, site_directory: Path, is_resend: bool = False) -> None:
        self._is_resend = is_resend
        paths = SiteDirectory(site_directory)
        site_directory, self._study_name = paths.root, paths.study_name
        self.path = path = site_directory / POLICY_FILE_NAME
        marker_path = site_directory / MARKER_FILE_NAME
        remedy = f"restore it. The default applies only if neither it nor {marker_path} exists"
        try:
            content = (
                DEFAULT_POLICY.encode() if _needs_default(site_directory) else path.read_bytes()
            )
            if not (text := content.decode("utf-8-sig")).strip():  # as after an interrupted save
                raise ValueError(f"the file is empty; {remedy}")
            self.policy = SitePolicy.model_validate(tomllib.loads(text))
        except FileNotFoundError:
            raise ConfigurationError(f"{path}: the file is missing; {remedy}") from None
        except ValidationError as error:
            raise ConfigurationError(f"{path}: {describe_validation_error(error)}") from None
        except (OSError, ValueError) as error:
            raise ConfigurationError(f"{path}: {error}") from None
        self.digest = hashlib.sha256(content).hexdigest()
        has_limits = self.policy.replace(allowed_lookup_tables=()) != SitePolicy()
        if has_limits and not marker_path.exists():
            with contextlib.suppress(
                OSError
            ):  # a read-only directory cannot log, so it cannot send
                marker_path.touch(0o600)
                sync_directory(site_directory)

    def check_study(self) -> None:
        if self._study_name not in self.policy.allowed_studies:
            self.refuse_egress(
                f"this site does not take part in study {self._study_name!r}",
                "To take part, add it to allowed_studies",
            )

    def check_declaration(self, declaration: Declaration) -> None:
        self.check_study()
        if names := _find_forbidden(declaration.example_counts, self.policy.allowed_blocks):
            self.refuse_egress(
                f"the update has the blocks {names}",
                "Give them an example count of 0, or add them to allowed_blocks",
            )
        if declaration.script_digest and not self.policy.allows_telemetry("script_digest"):
            self.refuse_egress(
                "the update has the digest of its training script",
                "Submit it again, or add script_digest to allowed_telemetry",
            )
        self.check_metrics(declaration.metrics)
        self.check_counts(declaration.example_counts)
        self.check_counts(declaration.trained_counts)
        if declaration.envelope:
            for section in declaration.envelope.header.sections:
                count = declaration.example_counts[section.block]
                min_weight, max_weight = self.policy.compute_weight_range(count)
                if not min_weight <= section.weight <= max_weight:
                    self.refuse_egress(
                        f"the servers' weight multiplier and weight limit give block "
                        f"{section.block!r} the weight {section.weight:g}, outside "
                        f"{min_weight:g}..{max_weight:g} for {count} examples",
                        "Uneven weights can reveal one site's update. If they are intended, set "
                        "max_weight_factor to the multiplier (to its inverse, if below 1), or "
                        "weight_limit to the limit that the mask service's organization confirms,",
                    )

    def check_envelope(self, envelope: Envelope | None) -> None:
        header = envelope and envelope.header
        if self.policy.mask_service_key != (header and header.service_key):
            self.refuse_egress(
                "the update is not masked for the pinned key",
                "Submit it again, or restore mask_service_key",
            )
        if header and header.min_contributors < self.policy.min_contributors:
            self.refuse_egress(
                f"the update allows a sum of {header.min_contributors} contributors",
                "Submit it again, or lower min_contributors",
            )

    def check_lookup_tables(self, changed_tables: Collection[str]) -> None:
        if names := _find_forbidden(changed_tables, self.policy.allowed_lookup_tables):
            self.refuse_egress(
                f"the update changes the lookup tables {names}, whose rows can reveal the words "
                "or codes in this site's records",
                "Freeze them before training, or add them to allowed_lookup_tables",
            )

    def check_metrics(self, metric_names: Collection[str]) -> None:
        if metric_names and self.policy.differential_privacy:
            self.refuse_egress(
                f"the metrics {format_names(metric_names)} would bypass the noise",
                "Omit them, because of [differential_privacy]",
            )
        if names := _find_forbidden(metric_names, self.policy.allowed_metrics):
            self.refuse_egress(
                f"the metrics {names} are not allowed", "Omit them, or add them to allowed_metrics"
            )

    def check_scores(self, reports: Mapping[str, ScoreReport]) -> None:
        self.check_metrics(reports)
        minimum, multiple = self.policy.get_min_cell_count(), self.policy.round_counts_to
        for name, report in reports.items():
            if report.min_cell_count < minimum or report.min_cell_count % multiple:
                self.refuse_egress(
                    f"this version's histograms of {name!r} count in steps of "
                    f"{report.min_cell_count}, and cannot change",
                    "Report the next version, or restore min_cell_count and round_counts_to",
                    TooFewExamplesError,
                )

    def check_statistics(self, feature_names: Collection[str]) -> None:
        if feature_names and self.policy.differential_privacy:
            self.refuse_egress(
                f"the statistics of {format_names(feature_names)} would bypass the noise",
                "Report only example counts, because of [differential_privacy]",
            )
        if names := _find_forbidden(feature_names, self.policy.allowed_statistics):
            self.refuse_egress(
                f"the statistics of {names} are not allowed",
                "Omit them, or add them to allowed_statistics",
            )

    def check_block_counts(self, counts: Mapping[str, int]) -> None:
        """`counts` has the examples that each sent block is known to have, where 0 is unknown."""
        minimum = self.policy.min_example_count
        for block, count in counts.items():
            if count < minimum > 1:
                self.refuse_egress(
                    f"block {block!r} is known to have {count} examples, and the minimum is "
                    f"{minimum}",
                    "Count each step's examples of its modalities and labels, by example_count, "
                    "count_examples or trained_counts; use more examples; or lower "
                    "min_example_count",
                    TooFewExamplesError,
                )

    def check_counts(self, counts: Mapping[str, int]) -> None:
        minimum, multiple = self.policy.min_example_count, self.policy.round_counts_to
        for name, count in counts.items():
            if 0 < count < minimum:
                self.refuse_egress(
                    f"{name!r} has {count} examples, and the minimum is {minimum}",
                    "Use more examples, or lower min_example_count",
                    TooFewExamplesError,
                )
            if count > 0 and count % multiple:
                self.refuse_egress(
                    f"the example count {count} of {name!r} is not a multiple of {multiple}",
                    f"Submit again with at least {multiple} examples, or lower round_counts_to",
                    TooFewExamplesError,
                )

    def refuse_egress(
        self, cause: str, remedy: str, error_type: type[PolicyError] = PolicyError
    ) -> NoReturn:
        if self._is_resend:
            raise WithdrawnUpdateError(
                f"{self.path} no longer allows the update, so it is not sent again; the servers "
                f"may have an earlier copy. The cause: {cause}"
            )
        raise error_type(f"{cause}; nothing was sent. {remedy} in {self.path}")


def write_default_policy(site_directory: Path) -> None:
    """Create the policy file, unless it exists or the site has lost one with limits."""
    if _needs_default(root := SiteDirectory(site_directory).root):
        write_file_durably(root / POLICY_FILE_NAME, DEFAULT_POLICY.encode())


def get_policy_path(site_directory: Path) -> Path:
    return SiteDirectory(site_directory).root / POLICY_FILE_NAME


def check_participation(site_directory: Path) -> None:
    """Raise unless the site may fetch from the study. An invalid policy allows the default one."""
    try:
        PolicyFile(site_directory).check_study()
    except ConfigurationError:
        if SiteDirectory(site_directory).further_study_name:
            raise


def read_policy(site_directory: Path) -> SitePolicy:
    return PolicyFile(site_directory).policy


def find_changed_tables(
    layout: Layout,
    base: Version,
    tensors: Mapping[str, Any],
    declared_blocks: Collection[str],
    module_tables: Collection[str] = (),
) -> tuple[str, ...]:
    """Return the lookup tables of which the update would send a change.

    `module_tables` names the tables of the site's own model, whatever the schema lists.
    """
    schema = layout.schema
    if unknown_names := set(module_tables) - schema.tensors.keys():
        raise ConfigurationError(f"lookup_tables has unknown tensors {format_names(unknown_names)}")
    return tuple(
        name
        for name in sorted({*schema.lookup_tables, *module_tables})
        if (tensor := schema.tensors[name]).kind is not TensorKind.CONSTANT
        and tensor.block in declared_blocks
        and tensor.block in base.block_revisions
        and _has_changed(layout, base, name, tensors)
    )


def _needs_default(site_directory: Path) -> bool:
    """A link to a missing file counts as a policy, because the default allows more."""
    names = POLICY_FILE_NAME, MARKER_FILE_NAME
    return not any(os.path.lexists(site_directory / name) for name in names)


def _find_forbidden(names: Collection[str], allowed_names: Collection[str] | None) -> str:
    """Return the formatted `names` that `allowed_names` lacks. None allows all."""
    return "" if allowed_names is None else format_names(set(names).difference(allowed_names))


def _has_changed(layout: Layout, base: Version, name: str, tensors: Mapping[str, Any]) -> bool:
    """Compare with the stored base, because a trainer may change `base.tensors` in place.

    Returns False for a missing or malformed tensor, since the encoder refuses that update.
    """
    expected = layout.schema.tensors[name]
    if name not in tensors or (tensor := np.asarray(tensors[name])).shape != expected.shape:
        return False
    if tensor.dtype.kind != "f" and not is_bfloat16(tensor.dtype):
        return False
    trained_values = tensor.reshape(-1)
    for chunk in layout.blocks[expected.block].trainable_chunks:
        for piece in (piece for piece in chunk.slices if piece.name == name):
            fetched = base.read_values(chunk)[piece.chunk_range].astype(get_dtype(expected.dtype))
            values = trained_values[piece.start : piece.stop]
            if not np.array_equal(round_base(fetched.astype("f4"), values), values.astype("f4")):
                return True
    return False

"""Shows what an update would send, from the site's directory alone."""

import os
from collections.abc import Collection, Mapping
from dataclasses import replace
from typing import Any

from blockfed.client.frozen_base import read_cached_tensor
from blockfed.client.site_directory import select_study
from blockfed.client.version_cache import Version, VersionCache
from blockfed.errors import ConfigurationError
from blockfed.model.manifest import VersionId
from blockfed.model.record import Record
from blockfed.model.scores import ScoreReport
from blockfed.protocol.errors import UpdateRefusedError
from blockfed.protocol.sites import Declaration, select_refusal
from blockfed.site.evaluation import build_score_request
from blockfed.site.highest_version import read_highest_version
from blockfed.site.pinned_profile import read_pinned_profile
from blockfed.site.privacy.budget import BudgetLedger
from blockfed.site.privacy.masking import check_masking_mode
from blockfed.site.privacy.policy import read_policy
from blockfed.site.privacy.score_histograms import ScoredExamples
from blockfed.site.privacy.threshold_consent import OmissionLog
from blockfed.site.submission.egress import EgressGuard, compute_payload_digest
from blockfed.site.submission.outbox import Outbox
from blockfed.site.submission.update_builder import UpdateBuilder
from blockfed.site.training_script import TrainingScript, compute_script_digest
from blockfed.site.updates.frozen_base import list_inexact_tensors, validate_rounding
from blockfed.site.updates.master_weights import remove_base_rounding
from blockfed.site.updates.precision import list_precisions
from blockfed.site.updates.tensor_summary import TensorSummary, summarize_tensors
from blockfed.storage.temporary_directory import create_temporary_directory


class UpdatePreview(Record):
    """What an update would send. `str` formats it for a reader."""

    declaration: Declaration  # its base version, example counts, metrics and step count
    tensors: tuple[TensorSummary, ...]
    payload_bytes: int  # in the most exact encoding that the federation allows
    payload_digest: str | None  # None under secure aggregation, where each mask is new
    policy_digest: str
    spent_epsilon: float | None = None  # under differential privacy, including these steps

    def __str__(self) -> str:
        declaration = self.declaration
        rows = [("tensor", "block", "sent as", "shape", "bytes", "changed rows", "changed columns")]
        for tensor in self.tensors:
            form = "change" if tensor.kind == "parameter" else "value"
            numbers = tensor.payload_bytes, tensor.changed_row_count, tensor.changed_column_count
            size, row_count, column_count = (f"{number:,}" for number in numbers)
            shape = "x".join(map(str, tensor.shape)) or "scalar"
            rows.append((tensor.name, tensor.block, form, shape, size, row_count, column_count))
        widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
        lines = [
            f"Dry run from version {declaration.base.number}: nothing was sent. "
            f"The update has {self.payload_bytes:,} bytes.",
            *("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows),
            f"Example counts: {format_values(declaration.example_counts)}",
            f"Trained counts: {format_values(declaration.trained_counts)}",
            f"Step count: {declaration.step_count or 'none'}",
            f"Metrics: {format_values(declaration.metrics)}",
        ]
        if declaration.script_digest:
            lines.append(f"Script digest: {declaration.script_digest}")
        if self.spent_epsilon is not None:
            lines.append(f"Spent epsilon, including these steps: {self.spent_epsilon:.3f}")
        if self.payload_digest is None:
            lines.append("The values are masked. Each block's weight and norm are sent unmasked.")
        lines += (
            f"Warning: few rows or columns of {tensor.name!r} changed. If each stands for a word, "
            "code or class, the update reveals which ones the site's records have."
            for tensor in self.tensors
            if tensor.is_sparse
        )
        return "\n".join(lines)


class DryRun:
    """The offline counterpart of `Client`. It opens no socket, and neither logs nor queues."""

    def __init__(
        self,
        site_directory: str | os.PathLike[str],
        *,
        study: str | None = None,
        training_script: TrainingScript = None,
    ) -> None:
        self._script_digest = compute_script_digest(training_script)
        self.directory = select_study(site_directory, study).study_path.absolute()
        read_policy(self.directory)  # an invalid file raises before any training
        if (profile := read_pinned_profile(self.directory)) is None:
            raise self._create_cache_error("the federation's schema")
        check_masking_mode(self.directory, profile)
        self._profile = profile
        self._ledger: BudgetLedger | None = None
        self.schema, self.modalities = profile.layout.schema, profile.modalities
        omitted_blocks = OmissionLog(self.directory).list_omitted_blocks(profile)
        self.frozen_blocks = tuple(
            sorted(omitted_blocks.union(profile.frozen_blocks))
        )  # as of the last fetch

    def attach_ledger(self, ledger: BudgetLedger) -> None:
        """For `torch.preview_update`, which verifies that `ledger` covers its update."""
        self._ledger = ledger

    def open_version(self, version: VersionId | None = None) -> Version:
        """Return `version`, by default the last fetched one, with the blocks that are cached."""
        if (version := version or read_highest_version(self.directory)) is None:
            raise self._create_cache_error("a version")
        layout = self._profile.layout
        base = VersionCache(self.directory / "cache", layout).load_version(version)
        if base is None:
            raise self._create_cache_error(f"an intact copy of version {version.number}")
        return base

    def preview_update(
        self,
        base: Version,
        tensors: Mapping[str, Any],
        example_counts: Mapping[str, int],
        *,
        metrics: Mapping[str, float] | None = None,
        step_count: int | None = None,
        trained_counts: Mapping[str, int] | None = None,
        buffer_only_blocks: Collection[str] = (),
        lookup_tables: Collection[str] = (),
    ) -> UpdatePreview:
        """Encode and check like `Client.submit_update`, and raise what the site itself would."""
        profile, base = self._profile, base if base.file else self.open_version(base.id)
        permitted_blocks = profile.layout.get_permitted_blocks(profile.modalities)
        revisions = {k: n for k, n in base.block_revisions.items() if k in permitted_blocks}
        base = replace(base, block_revisions=revisions)  # so the encoder refuses any other block
        for name in list_inexact_tensors(self.schema, tensors):
            validate_rounding(name, tensors, read_cached_tensor(self.directory, self.schema, name))
        builder = UpdateBuilder(
            self.directory,
            profile,
            tensors,
            example_counts,
            metrics,
            buffer_only_blocks,
            lookup_tables,
            step_count,
            trained_counts,
            self._script_digest,
        )
        # A client would recover a draft in the site's own outbox, and send it.
        with create_temporary_directory(self.directory) as directory:
            outbox = Outbox(directory)
            encoder, entry, _ = builder.encode_update(outbox, base, list_precisions(profile)[0])
            record = entry.record
            del entry  # NFS cannot remove a directory with an open file
        if fault := select_refusal(encoder.faults):
            raise UpdateRefusedError(fault.reason, fault.detail)
        layout, sizes = profile.layout, record.sizes
        if profile.is_masked:  # the mask's weights, scale and widths would need a server
            chunks = (layout.chunks[index] for index in sizes)
            sizes = {chunk.index: chunk.size * (1 + chunk.can_be_wide) for chunk in chunks}
        tensors = remove_base_rounding(layout, base, tensors, example_counts)
        guard, ledger = EgressGuard(self.directory), self._ledger
        return UpdatePreview(
            policy_digest=guard.check_update(record, is_charged=ledger is not None).digest,
            spent_epsilon=ledger.compute_spent_epsilon() if ledger else None,
            declaration=record.declaration,
            tensors=tuple(summarize_tensors(layout, base, tensors, sizes)),
            payload_bytes=sum(sizes.values()),
            payload_digest=None if profile.is_masked else compute_payload_digest(record.checksums),
        )

    def preview_scores(
        self,
        version: Version | VersionId,
        name: str,
        scores: Any,
        labels: Any,
        *,
        subgroups: Any = None,
    ) -> ScoreReport:
        """Return what `Client.report_scores` would send, and raise what the policy would."""
        examples = ScoredExamples.parse_arguments(name, scores, labels, subgroups)
        version_id = version if isinstance(version, VersionId) else version.id
        request, _ = build_score_request(self.directory, version_id, examples, is_preview=True)
        return EgressGuard(self.directory).check_evaluation(request).scores[name]

    def _create_cache_error(self, missing: str) -> ConfigurationError:
        return ConfigurationError(
            f"{self.directory} lacks {missing}, and a dry run downloads nothing; "
            "run `blockfed fetch`, and train from that version"
        )


def format_values(values: Mapping[str, float]) -> str:
    return ", ".join(f"{name}={value}" for name, value in values.items()) or "none"

"""The enforcement point: every update, evaluation and fault report is checked and logged here."""

import contextlib
import hashlib
import json
import threading
import weakref
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from blockfed.client.fetch import Profile
from blockfed.client.site_directory import SiteDirectory
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.codec import Encoding
from blockfed.model.layout import Layout
from blockfed.protocol.evaluation import EvaluationRequest
from blockfed.protocol.masks import contains_chunk
from blockfed.protocol.sites import Declaration, Refusal, Telemetry
from blockfed.protocol.statistics import StatisticsReport
from blockfed.site.pinned_profile import pin_profile, read_pinned_profile
from blockfed.site.privacy.budget import BudgetLedger
from blockfed.site.privacy.budget_accountant import compute_epsilon, count_steps
from blockfed.site.privacy.egress_log import (
    EGRESS_LOG_FILE_NAME,
    Destination,
    EgressRecord,
    append_record,
    find_records,
)
from blockfed.site.privacy.policy import PolicyError, PolicyFile
from blockfed.site.privacy.threshold_consent import REMEDY, read_consent
from blockfed.site.submission.outbox import OutboxEntry, OutboxRecord
from blockfed.site.updates.counts import select_trained_counts


class EgressGuard:
    """Each `authorize_` method raises, or returns once its record is in the log and synced.

    Every call reads the policy again, and blocks.
    """

    def __init__(self, site_directory: Path) -> None:
        self.allowed_regions: tuple[str, ...] | None = None  # as last read
        self._directory = site_directory
        self._pinned_profile: Profile | None = None
        self._logged_entries: weakref.WeakSet[OutboxEntry] = weakref.WeakSet()
        self._epsilons: dict[str, tuple[float, float]] = {}  # delta and epsilon, by update ID
        self._logged_regions = weakref.WeakKeyDictionary[OutboxEntry, set[str]]()
        self._log_lock = threading.Lock()  # an upload and a persistence may authorize one entry

    def check_profile(self, profile: Profile) -> None:
        if profile != self._pinned_profile:
            pin_profile(self._directory, profile)
            self._pinned_profile = profile

    def check_update(
        self, record: OutboxRecord, is_resend: bool = False, *, is_charged: bool = False
    ) -> PolicyFile:
        """Return the policy that allows the update. A dry run calls only this.

        `is_charged` states that the privacy ledger covers an update that it does not list.
        """
        policy_file = PolicyFile(self._directory, is_resend)
        policy_file.check_declaration(record.declaration)
        if policy_file.policy.min_example_count > 1:
            self._check_trained_counts(policy_file, record.declaration)
        policy_file.check_lookup_tables(record.changed_tables)
        self._check_thresholds(policy_file, record.declaration)
        if not is_charged:
            self._check_epsilon(policy_file, record.declaration, is_resend)
        return policy_file

    def authorize_update(
        self, profile: Profile, entry: OutboxEntry, is_resumed: bool = False
    ) -> None:
        """Call this before each upload and persistence of `entry`. It is logged once."""
        self.check_profile(profile)
        policy_file = self.check_update(entry.record, is_resumed or entry in self._logged_entries)
        policy_file.check_envelope(entry.declaration.envelope)
        if policy_file.policy.fixed_upload_size and _is_size_variable(entry, profile.layout):
            policy_file.refuse_egress(
                "the size of the update depends on its values",
                "Submit it again, or remove fixed_upload_size",
            )
        self.allowed_regions = policy_file.policy.allowed_regions
        with self._log_lock:
            if entry in self._logged_entries:
                return
            self._append_record(
                policy_file,
                kind="update",
                is_resumed=is_resumed,
                declaration=entry.declaration,
                epsilon=self._check_epsilon(policy_file, entry.declaration),
                payload_bytes=entry.estimate_size(profile.layout),
                payload_digest=compute_payload_digest(entry.record.checksums),
            )
            self._logged_entries.add(entry)

    def check_verified_minimum(self, record: OutboxRecord) -> None:
        """Raise `WithdrawnUpdateError` if `min_example_count` may have risen since the encoding.

        Trained counts may be estimates, and are neither those of a label nor those of a metric.
        """
        policy_file = PolicyFile(self._directory, is_resend=True)
        minimum, update_id = record.min_example_count or 1, record.declaration.update_id
        if minimum >= policy_file.policy.min_example_count:
            return
        cause = f"its examples were verified only for min_example_count={minimum}"
        if record.min_example_count is None:  # release 0.4.0 omitted it under every policy
            logged = (x for x in find_records(self._directory, update_id) if x.kind == "update")
            first = next(logged, None)
            if first and not first.is_resumed and first.policy_digest == policy_file.digest:
                return
            if first is None or first.is_resumed:
                cause = (
                    f"it may have been verified only for min_example_count={minimum}, because "
                    f"{EGRESS_LOG_FILE_NAME} has no record of its submission"
                )
        policy_file.refuse_egress(cause, "Submit it again, or lower min_example_count")

    def authorize_region(self, entry: OutboxEntry, region: str | None) -> None:
        """Call this before `entry` goes to the workers of `region`. Each region is logged once."""
        policy_file = PolicyFile(self._directory)
        if (names := policy_file.policy.allowed_regions) is not None and region not in names:
            # Not a PolicyError, because the next plan may name an allowed region.
            raise ConfigurationError(
                f"the servers offered workers with {region=}, which is not among the "
                f"allowed_regions of {policy_file.path}; nothing was sent to them"
            )
        with self._log_lock:
            if region and region not in (logged := self._logged_regions.setdefault(entry, set())):
                destination = Destination(update_id=entry.declaration.update_id, region=region)
                self._append_record(policy_file, kind="upload", destination=destination)
                logged.add(region)

    def read_allowed_regions(self) -> tuple[str, ...] | None:
        with contextlib.suppress(ConfigurationError):  # it is raised before any chunk is sent
            self.allowed_regions = PolicyFile(self._directory).policy.allowed_regions
        return self.allowed_regions

    def authorize_fault(self, declaration: Declaration, fault: Refusal) -> None:
        policy_file = PolicyFile(self._directory)
        if policy_file.policy.differential_privacy:
            raise PolicyError("a fault report would bypass the noise of differential privacy")
        policy_file.check_declaration(declaration)
        self._append_record(policy_file, kind="fault", declaration=declaration, fault=fault)

    def authorize_error(self, error_class: str) -> None:
        policy_file = PolicyFile(self._directory)
        policy_file.check_study()
        if policy_file.policy.differential_privacy:
            raise PolicyError("an error report would bypass the noise of differential privacy")
        if not policy_file.policy.allows_telemetry("error_class"):
            raise PolicyError("allowed_telemetry lacks error_class")
        self._append_record(policy_file, kind="error", error_class=error_class)

    def authorize_evaluation(self, request: EvaluationRequest) -> EvaluationRequest:
        """Return the request to send, whose counts are rounded."""
        policy_file = PolicyFile(self._directory)
        request = request.replace(
            example_counts=policy_file.policy.round_counts(request.example_counts)
        )
        self.check_evaluation(request, policy_file)
        self._append_record(policy_file, kind="evaluation", evaluation=request)
        return request

    def check_evaluation(
        self, request: EvaluationRequest, policy_file: PolicyFile | None = None
    ) -> EvaluationRequest:
        """Return `request` if the policy still allows it. Call this before each attempt."""
        policy_file = policy_file or PolicyFile(self._directory)
        policy_file.check_study()
        policy_file.check_metrics(request.metrics)
        policy_file.check_counts(request.example_counts)
        policy_file.check_scores(request.scores)
        return request

    def log_statistics(self, policy_file: PolicyFile, report: StatisticsReport) -> None:
        """`report` was built under `policy_file`."""
        self._append_record(policy_file, kind="statistics", statistics=report)

    def is_rate_allowed(self) -> bool:
        try:
            return PolicyFile(self._directory).policy.allows_telemetry("link_rate")
        except ConfigurationError:
            return False

    def build_telemetry(
        self, declaration: Declaration, duty_cycle: float | None, link_rate: float | None
    ) -> Telemetry | None:
        """Return the figures that the policy allows, or None if there are none."""
        try:
            policy_file = PolicyFile(self._directory)
            epsilon = self._check_epsilon(policy_file, declaration)
        except (BlockfedError, OSError):  # telemetry must not fail an authorized update
            return None
        figures: dict[str, Any] = {"duty_cycle": duty_cycle, "link_rate": link_rate}
        if budget := policy_file.policy.differential_privacy:
            # The training time depends on the sampled records, and has no noise.
            figures |= {"duty_cycle": None, "privacy_budget": (epsilon, budget.epsilon)}
        if (allowed_names := policy_file.policy.allowed_telemetry) is not None:
            figures = {name: value for name, value in figures.items() if name in allowed_names}
        return Telemetry(**figures) if figures else None

    def _check_thresholds(self, policy_file: PolicyFile, declaration: Declaration) -> None:
        """The leader enforces a declared minimum, whatever the threshold has become since."""
        consent, declared = (
            read_consent(self._directory, policy_file.policy),
            declaration.min_examples,
        )
        names = consent.omitted_blocks.intersection(declaration.example_counts)
        if names := frozenset(x for x in names if declared.get(x, 0) < consent.minimums[x]):
            policy_file.refuse_egress(f"the update has {consent.describe_blocks(names)}", REMEDY)

    def _check_trained_counts(self, policy_file: PolicyFile, declaration: Declaration) -> None:
        if profile := self._pinned_profile or read_pinned_profile(self._directory):
            counts, blocks = declaration.trained_counts, declaration.example_counts
            policy_file.check_block_counts(
                select_trained_counts(profile.layout.schema, counts, blocks)
            )

    def _check_epsilon(
        self, policy_file: PolicyFile, declaration: Declaration, is_resend: bool = False
    ) -> float | None:
        """Return the update's epsilon at the current delta, or raise if it exceeds the budget."""
        if not (budget := policy_file.policy.differential_privacy):
            return None
        ledger, update_id = BudgetLedger(self._directory), declaration.update_id
        recorded_epsilons = ledger.read_update_epsilons(
            SiteDirectory(self._directory).further_study_name
        )
        if update_id not in recorded_epsilons:
            policy_file.refuse_egress(
                "the update is not from a PyTorch loop with a PrivateTrainer, or that job was "
                "killed before the ledger recorded it",
                "Use one, because of [differential_privacy]",
            )
        # The ledger stores no delta, so its epsilon is valid only for the submission itself.
        delta, epsilon = self._epsilons.get(update_id) or (
            None if is_resend else budget.delta,
            recorded_epsilons[update_id],
        )
        if delta != budget.delta:  # all charges so far include those of the update
            epsilon = compute_epsilon(count_steps(ledger.read_file().charges), budget.delta)
        retained_epsilons = {k: x for k, x in self._epsilons.items() if k in recorded_epsilons}
        self._epsilons = retained_epsilons | {update_id: (budget.delta, epsilon)}
        if epsilon > budget.epsilon:
            policy_file.refuse_egress(
                f"the site's steps have epsilon={epsilon:.3f} at delta={budget.delta:g}, above "
                f"the budget of {budget.epsilon:g}",
                "Raise epsilon",
            )
        return epsilon

    def _append_record(self, policy_file: PolicyFile, **fields: Any) -> None:
        append_record(self._directory, EgressRecord(policy_digest=policy_file.digest, **fields))


def compute_payload_digest(checksums: Mapping[int, int]) -> str:
    """Hash the payloads' checksums, by chunk index, which saves a pass over the payloads."""
    return hashlib.sha256(json.dumps(sorted(checksums.items())).encode()).hexdigest()


def _is_size_variable(entry: OutboxEntry, layout: Layout) -> bool:
    """Return whether a payload is compressed, or only some masked chunks are wide."""
    if not entry.matches_layout(layout):  # it is checked again before its upload
        return False
    record, declaration = entry.record, entry.declaration
    chunks = [layout.chunks[index] for index in record.sizes]
    if declaration.wide_chunks:
        wide_chunks = declaration.wide_chunks
        return any(c.can_be_wide and not contains_chunk(wide_chunks, c.index) for c in chunks)
    return Encoding.LOSSLESS in (
        record.encodings.get(chunk.index)
        or chunk.infer_legacy_encoding(declaration.encoding, record.sizes[chunk.index])
        for chunk in chunks
    )

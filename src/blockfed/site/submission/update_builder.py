"""Turns the arguments of a submission into a draft, for a real run and a dry run alike."""

import json
from collections.abc import Collection, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

from pydantic import TypeAdapter, ValidationError

from blockfed.client.fetch import Profile
from blockfed.client.version_cache import Version
from blockfed.errors import BlockfedError
from blockfed.model.codec import Encoding
from blockfed.model.record import compute_digest, describe_validation_error
from blockfed.protocol.sites import MaskingParameters, Metrics
from blockfed.protocol.versioning import Feature, supports_feature
from blockfed.site.privacy.masking import MaskingEncoder, UpdateMask
from blockfed.site.privacy.policy import PolicyFile, TooFewExamplesError, find_changed_tables
from blockfed.site.privacy.threshold_consent import REMEDY, read_consent
from blockfed.site.privacy.wide_chunks import NarrowChunkError, widen_chunks
from blockfed.site.submission.outbox import Outbox, OutboxEntry
from blockfed.site.updates.counts import (
    derive_trained_counts,
    select_trained_counts,
    validate_step_count,
    validate_trained_counts,
)
from blockfed.site.updates.delta import DeltaEncoder
from blockfed.site.updates.frozen_statistics import (
    find_changed_variances,
    validate_frozen_statistics,
)
from blockfed.site.updates.master_weights import remove_base_rounding

_METRICS_ADAPTER: TypeAdapter[dict[str, float]] = TypeAdapter(Metrics)


class UpdateBuilder:
    """The constructor validates the counts and metrics, and rounds the counts by the policy."""

    def __init__(
        self,
        site_directory: Path,
        profile: Profile,
        tensors: Mapping[str, Any],
        example_counts: Mapping[str, int],
        metrics: Mapping[str, float] | None,
        buffer_only_blocks: Collection[str],
        lookup_tables: Collection[str],
        step_count: int | None,
        trained_counts: Mapping[str, int] | None,
        script_digest: str | None,
    ) -> None:
        self._directory, self._tensors = site_directory, tensors
        self._buffer_only_blocks, self._lookup_tables = buffer_only_blocks, lookup_tables
        self._policy_file = PolicyFile(site_directory)
        self._profile = profile = self._apply_minimums(profile, example_counts)
        schema = profile.layout.schema
        if not trained_counts and example_counts.keys() & profile.frozen_blocks:
            # The declaration omits a frozen block's count, which may be that of the reports.
            trained_counts = derive_trained_counts(schema, profile.modalities, example_counts)
        trained_counts = validate_trained_counts(schema, trained_counts or {})
        self._trained_counts = self._policy_file.policy.round_counts(trained_counts)
        self._policy_file.check_counts(self._trained_counts)
        blocks = {name for name, count in example_counts.items() if count} - {
            *profile.frozen_blocks
        }
        self._policy_file.check_block_counts(select_trained_counts(schema, trained_counts, blocks))
        self._example_counts = self._policy_file.policy.round_counts(example_counts)
        self._unrounded_counts = {str(name): str(count) for name, count in example_counts.items()}
        self._metrics = validate_metrics(metrics or {})
        self._step_count = validate_step_count(step_count)
        is_allowed = self._policy_file.policy.allows_telemetry("script_digest")
        self._script_digest = script_digest if is_allowed else None

    def compute_content_digest(self, draft: OutboxEntry) -> str:
        """Return a digest that no policy changes. It could confirm a guess, so it is never sent."""
        content = [draft.values_digest, self._unrounded_counts, self._step_count or None]
        return compute_digest(json.dumps(content, sort_keys=True).encode())

    def encode_update(
        self,
        outbox: Outbox,
        base: Version,
        precision: Encoding,
        masking: MaskingParameters | None = None,
    ) -> tuple[DeltaEncoder, OutboxEntry, Path]:
        """Return the encoder, with its faults, and the result of `Outbox.encode_update`. Blocks."""
        profile, layout, counts = self._profile, self._profile.layout, self._example_counts
        tensors = remove_base_rounding(layout, base, self._tensors, counts)
        # An update of only frozen blocks is sent, because its caller waits for an outcome.
        sent_blocks = counts.keys() - profile.frozen_blocks
        changed_tables = find_changed_tables(
            layout, base, tensors, sent_blocks or counts, self._lookup_tables
        )
        self._policy_file.check_lookup_tables(changed_tables)
        changed_variances = find_changed_variances(layout, base, self._tensors, profile.modalities)
        validate_frozen_statistics(changed_variances)
        arguments = layout, base, tensors, counts, self._buffer_only_blocks
        is_size_fixed = self._policy_file.policy.fixed_upload_size

        def write_draft(encoder: DeltaEncoder) -> tuple[DeltaEncoder, OutboxEntry, Path]:
            return encoder, *outbox.encode_update(
                base.id,
                encoder,
                self._metrics,
                self._step_count,
                self._trained_counts,
                is_size_fixed,
                profile.frozen_blocks if sent_blocks else (),
                changed_tables,
                self._script_digest,
                self._policy_file.policy.min_example_count,
                self._min_examples,
            )

        if masking is None:
            return write_draft(DeltaEncoder(*arguments, precision))
        if is_size_fixed:
            masking = masking.replace(wide_chunks=widen_chunks(layout, "", layout.schema.tensors))
        while True:
            mask = UpdateMask(self._directory, masking, base.number, profile.schema_digest)
            try:
                return write_draft(MaskingEncoder(mask, *arguments))
            except NarrowChunkError as error:
                masking = masking.replace(wide_chunks=error.wide_chunks)

    def _apply_minimums(self, profile: Profile, example_counts: Mapping[str, int]) -> Profile:
        """Return `profile`, in which the blocks with too low an example threshold are frozen."""
        consent = read_consent(self._directory, self._policy_file.policy)
        blocks = {name for name, count in example_counts.items() if count}
        omitted_blocks = consent.omitted_blocks & blocks
        if omitted_blocks and blocks <= omitted_blocks.union(profile.frozen_blocks):
            cause = f"the update has only {consent.describe_blocks(omitted_blocks)}"
            self._policy_file.refuse_egress(cause, REMEDY, TooFewExamplesError)
        is_enforced = supports_feature(profile.feature_level, Feature.THRESHOLD_CONSENT)
        self._min_examples = {
            k: n for k, n in consent.minimums.items() if is_enforced and k in blocks
        }
        return replace(profile, frozen_blocks=(*profile.frozen_blocks, *omitted_blocks))


def validate_metrics(metrics: Mapping[str, float]) -> dict[str, float]:
    try:
        return _METRICS_ADAPTER.validate_python(metrics)
    except ValidationError as error:
        raise BlockfedError(f"invalid metrics: {describe_validation_error(error)}") from None

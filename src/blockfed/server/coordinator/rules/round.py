"""The open round, and every decision about it, as pure functions of recorded state."""

import copy
import logging
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import Self

from pydantic_core import to_json

from blockfed.aggregation.weights import compute_weight_factor
from blockfed.model.capacity import MAX_METRIC_BYTES
from blockfed.model.config import Settings
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate, BlockHealth, HoldReason, Ledger
from blockfed.model.record import Digest
from blockfed.model.schema import TensorKind, format_names
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.masks import SectionId
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.sites import (
    MAX_EXAMPLE_COUNT,
    Declaration,
    Refusal,
    build_refusal,
    select_refusal,
)
from blockfed.protocol.workers import LastBatchIds
from blockfed.server.coordinator.records import BatchRecord, ClusterState
from blockfed.server.coordinator.rules.acceptances import Acceptance
from blockfed.server.coordinator.rules.code_bundles import check_declared_code
from blockfed.server.coordinator.rules.encodings import check_upload_encoding
from blockfed.server.coordinator.rules.guard import OutlierFilter
from blockfed.server.coordinator.rules.lifecycle import Event, UpdateTable
from blockfed.server.coordinator.rules.metrics import average_training_metrics
from blockfed.server.coordinator.rules.uploads import PendingUpload

Norms = Mapping[str, float]  # by block

logger = logging.getLogger(__name__)


class OpenRound:
    """The round that builds on `parent`. Its content is exactly its recorded batches."""

    def __init__(
        self, layout: Layout, parent: VersionRecord, table: UpdateTable | None = None
    ) -> None:
        self.layout = layout
        self.parent = parent
        self.number = parent.manifest.number + 1
        self.batch_count = 0
        self.table = table or UpdateTable()  # it outlives the round
        self.updates = self.table.folded
        self.refused_updates: dict[str, AcceptedUpdate] = {}  # each site's last one
        self.last_batch_ids: dict[str, LastBatchIds] = {}  # by the name of a group with updates
        self.group_update_counts: Counter[str] = Counter()
        self.contributor_counts: Counter[str] = Counter()
        self.guard = OutlierFilter(layout, parent.ledger)
        self._metric_bytes = 0
        self.sealed_sections: tuple[SectionId, ...] = ()
        self._sealed_group_names: dict[str, str] = {}  # by site: its group at the seal
        self.sealed_void_times: tuple[float, ...] = ()  # Unix times of the voids since the seal
        self.has_started_reduction = False  # a commit has begun to send sums across regions
        # By site: the recorded updates in those sums. A closing batch adds only unrestricted ones.
        self.reduced_update_ids: dict[str, str] = {}
        # Soft state: those whose voided updates conflict with others' `allowed_regions`.
        self.deferred_sites: set[str] = set()

    @property
    def is_sealed(self) -> bool:
        """Whether etcd has fixed the members, whose mask sums may then have been released."""
        return bool(self.sealed_sections)

    @property
    def has_lost_updates(self) -> bool:
        return len(self.updates) < len(self.table.members)

    def has_sealed_update(self, site: str, declaration: Declaration) -> bool:
        """Return whether `declaration` is a member's. No rule refuses it after the seal."""
        member = self.table.members.get(site) if self.is_sealed else None
        return (
            member is not None
            and member.matches_declaration(declaration)
            and declaration.envelope == member.envelope
            and declaration.encoding == member.update.encoding
        )

    def admits_update(self, site: str, declaration: Declaration) -> bool:
        """Return False if no upload of the update may start in this round's current state."""
        if self.has_lost_updates and not self.has_sealed_update(site, declaration):
            return False
        return site not in self.updates and site not in self.deferred_sites

    def compute_age(self, base_number: int) -> int:
        """Return the rounds since a version. An extension must not expire the updates in flight."""
        extension_count = sum(e.version_number > base_number for e in self.layout.extensions)
        return self.number - 1 - base_number - extension_count

    def can_wait(self, base_number: int, settings: Settings) -> bool:
        """Return whether an update from version `base_number` could count in the next round."""
        return self.compute_age(base_number) < settings.rounds.max_staleness

    @property
    def may_defer_uploads(self) -> bool:
        return self.is_sealed or self.has_started_reduction

    def can_accept_upload(self, upload: PendingUpload) -> bool:
        """Return False if `upload` must wait for the next round.

        A repeated commit must add no update with `allowed_regions`, because another region could
        subtract the first attempt's sums or steps from the second's.
        """
        if self.is_sealed:
            return self.has_sealed_update(upload.site, upload.declaration)
        return not self.has_started_reduction or all(
            self.reduced_update_ids.get(member.site) == member.declaration.update_id
            for member in (upload.compaction.members if upload.compaction else [upload])
            if member.allowed_regions
        )

    def is_deferred(self, site: str) -> bool:
        """Return whether the pending update of `site` must wait for the next round."""
        upload = self.table.uploads_by_site.get(site)
        return site in self.deferred_sites or bool(upload and not self.can_accept_upload(upload))

    def append_batch(self, batch: BatchRecord, sites: Mapping[str, SiteRecord]) -> None:
        self.batch_count += 1
        if batch.sealed_sections:
            self.sealed_sections = batch.sealed_sections
            self.table.apply_round_event(Event.SEAL)
            self._sealed_group_names = {s: m.group_name for s, m in self.table.members.items()}
        if batch.voided_at:
            self.sealed_void_times += (batch.voided_at,)
        if batch.starts_reduction:
            self.has_started_reduction = True
            self.reduced_update_ids = {site: u.update_id for site, u in self.updates.items()}
        if batch.discards_accumulators:
            self._discard_accumulators(batch)
        for update in batch.updates:
            site, envelope = sites.get(update.site), batch.envelopes.get(update.site)
            current_id = site.credential_id if site else ""
            acceptance = Acceptance(
                update=update,
                credential_id=batch.credential_ids.get(update.site, current_id),
                round_number=self.number,
                weight_capacity=envelope.header.weight_capacity if envelope else None,
                checksum=batch.checksums.get(update.site),
                envelope=envelope,
                group_name=batch.group_name,
                allowed_regions=batch.allowed_regions.get(update.site),
            )
            self.group_update_counts[batch.group_name] += 1
            self.table.accept_update(acceptance)
            if not self.is_sealed:
                self.contributor_counts.update(update.example_counts.keys())
                self._metric_bytes += len(to_json(update.metrics))
        if blocks := [block for update in batch.updates for block in update.example_counts]:
            ids = self.get_last_batch_ids(batch.group_name) | dict.fromkeys(blocks, batch.batch_id)
            self.last_batch_ids = self.last_batch_ids | {batch.group_name: ids}
        self.refused_updates.update((update.site, update) for update in batch.refused_updates)

    def get_last_batch_ids(self, group_name: str) -> LastBatchIds:
        return self.last_batch_ids.get(group_name, {})

    def _discard_accumulators(self, void: BatchRecord) -> None:
        """Without `voided_at`, as 0.4.0 stored it, a member counts in its group at the seal."""
        group_names = void.voided_groups or tuple(self.last_batch_ids)
        sealed_names = {} if void.voided_at else self._sealed_group_names
        self.last_batch_ids = {g: i for g, i in self.last_batch_ids.items() if g not in group_names}
        for site, update in list(self.updates.items()):
            group_name = self.table.members[site].group_name
            if sealed_names.get(site, group_name) in group_names:
                self.table.apply_event(self.table.get_member(site), Event.VOID)
                self.group_update_counts[group_name] -= 1
                if not self.is_sealed:
                    self.contributor_counts.subtract(update.example_counts.keys())
                    self._metric_bytes -= len(to_json(update.metrics))
        self.contributor_counts = +self.contributor_counts
        if not self.table.members:
            self.refused_updates = {}

    def copy_content(self) -> Self:
        """Return a copy whose updates later batches do not change."""
        result = copy.copy(self)
        result.updates = {site: member.update for site, member in self.table.members.items()}
        result.refused_updates = dict(self.refused_updates)
        result.contributor_counts = self.contributor_counts.copy()
        return result

    def copy_with_batches(
        self, batches: Iterable[BatchRecord], sites: Mapping[str, SiteRecord]
    ) -> Self:
        """Return a copy of this unsealed round that also has the unrecorded `batches`."""
        result = self.copy_content()
        result.table, result.group_update_counts = UpdateTable(), self.group_update_counts.copy()
        for member in self.table.members.values():
            result.table.accept_update(member)
        result.updates = result.table.folded
        for batch in batches:
            result.append_batch(batch, sites)
        return result

    def has_batch(self, batch: BatchRecord) -> bool:
        """Return whether `batch` is the last one of a block."""
        return batch.batch_id in self.get_last_batch_ids(batch.group_name).values()

    def check_declaration(
        self,
        state: ClusterState,
        site: SiteRecord,
        declaration: Declaration,
        base_digest: Digest | None,
    ) -> Refusal | None:
        """Return the first fault, in order of precedence, that needs no tensor to be found."""
        return self._check_base(state, site, declaration, base_digest) or select_refusal(
            [
                self._check_study(),
                check_declared_code(state, declaration),
                self._check_block_names(declaration),
                check_upload_encoding(self.layout, state, declaration),
                self._check_blocks(site, declaration.example_counts),
            ]
        )

    def build_accepted_update(
        self, site: SiteRecord, declaration: Declaration, norms: Norms, buffer_norms: Norms
    ) -> AcceptedUpdate:
        staleness = self.number - 1 - declaration.base.number
        metrics = declaration.metrics
        if metrics and self._metric_bytes >= MAX_METRIC_BYTES:
            logger.warning(
                "the update of site %s counts without its metrics: round %d has %d bytes of them",
                site.name,
                self.number,
                self._metric_bytes,
            )
            metrics = {}
        sections = declaration.envelope.header.sections if declaration.envelope else ()
        return AcceptedUpdate(
            site=site.name,
            update_id=declaration.update_id,
            base_version=declaration.base.number,
            example_counts=declaration.example_counts,
            weight_factor=compute_weight_factor(site.weight_multiplier, staleness),
            norms=dict(norms),
            metrics=metrics,
            buffer_norms=dict(buffer_norms),
            step_count=declaration.step_count,
            buffer_only_blocks=declaration.buffer_only_blocks,
            trained_counts=declaration.trained_counts,
            unchanged_mask=declaration.unchanged_mask,
            encoding=declaration.encoding or self.layout.schema.encodings.upload,
            applied_weights={section.block: section.weight for section in sections},
            script_digest=declaration.script_digest,
            min_examples={
                name: count
                for name, count in declaration.min_examples.items()
                if name in self.layout.blocks
            },
        )

    def compute_total_weights(
        self, settings: Settings, kind: TensorKind = TensorKind.BUFFER
    ) -> dict[str, float]:
        """Return the denominator of each block whose tensors of `kind` have K contributors.

        Every contributor to a block contributes to its buffers. Frozen blocks are omitted.
        """
        weights: dict[str, list[float]] = defaultdict(list)
        for update in self.updates.values():
            for block, weight in update.weights.items():
                if kind is TensorKind.BUFFER or block not in update.buffer_only_blocks:
                    weights[block].append(weight)
        for block in settings.frozen_blocks:
            weights.pop(block, None)
        return {
            block: math.fsum(block_weights)
            for block, block_weights in weights.items()
            if len(block_weights) >= settings.get_min_contributors(self.layout.blocks[block].config)
        }

    def build_ledger(
        self,
        step_norms: Norms,
        parameter_blocks: Collection[str],
        hold_reasons: Mapping[str, HoldReason],
    ) -> Ledger:
        """Return the round's ledger, with the guard's samples of the parent.

        Exactly the blocks in `step_norms` advance: in their buffers only, unless they are also in
        `parameter_blocks`. A held block that is not in `hold_reasons` has too few contributors.
        """
        updates = tuple(self.updates.values())
        hold_reasons = dict(hold_reasons)
        trained_blocks = {block for update in updates for block in update.norms}
        for block in (step_norms.keys() & trained_blocks).difference(parameter_blocks):
            hold_reasons[block] = HoldReason.TOO_FEW_PARAMETER_CONTRIBUTORS
        health = {}
        for block in self.layout.blocks:
            count = self.contributor_counts[block]
            if block in step_norms and block not in hold_reasons:
                health[block] = BlockHealth(contributor_count=count, step_norm=step_norms[block])
            else:
                previous = self.parent.ledger.last_round_health.get(block, BlockHealth())
                health[block] = BlockHealth(
                    contributor_count=count,
                    hold_reason=hold_reasons.get(block, HoldReason.TOO_FEW_CONTRIBUTORS),
                    consecutive_holds=previous.consecutive_holds + 1,
                )
        return self.parent.ledger.build_successor(keep_holds=False).replace(
            updates=updates,
            blocks=health,
            metrics=average_training_metrics(self.layout, updates),
            last_counted_bases=self.parent.ledger.last_counted_bases
            | {update.site: update.base_version for update in updates},
        )

    def _check_base(
        self,
        state: ClusterState,
        site: SiteRecord,
        declaration: Declaration,
        base_digest: Digest | None,
    ) -> Refusal | None:
        base, latest = declaration.base.number, self.number - 1
        max_staleness = state.settings.rounds.max_staleness
        age = self.compute_age(base)
        first_numbers = self.layout.schema.appended_blocks
        last_counted_base = self.parent.ledger.last_counted_bases.get(site.name, -1)
        if base > latest or declaration.base.digest != base_digest:
            reason = RefusalReason.UNKNOWN_BASE_VERSION
            detail = f"no version {base} with digest {declaration.base.digest} was committed"
        elif base < state.min_base_version:
            reason = RefusalReason.BASE_ROLLED_BACK
            detail = f"base version {base} precedes the rollback at {state.min_base_version}"
        elif age > max_staleness:
            reason = RefusalReason.STALE_BASE_VERSION
            detail = f"base version {base} is {age} rounds old, and {max_staleness=}"
        elif base <= last_counted_base:
            reason = RefusalReason.DUPLICATE_UPDATE
            detail = f"this site was already counted with base version {last_counted_base}"
        elif names := [b for b in declaration.example_counts if first_numbers.get(b, 0) > base]:
            reason = RefusalReason.SCHEMA_MISMATCH
            detail = f"base version {base} has no block {format_names(names)}"
        else:
            return None
        return build_refusal(reason, f"{detail}; train on a newer version")

    def _check_study(self) -> Refusal | None:
        if not self.parent.manifest.finish_reason:
            return None
        detail = f"the study finished with version {self.number - 1}; end this job"
        return build_refusal(RefusalReason.STUDY_FINISHED, detail)

    def _check_block_names(self, declaration: Declaration) -> Refusal | None:
        known_names = {block.name for block in self.layout.schema.blocks}
        if unknown_names := declaration.example_counts.keys() - known_names:
            detail = f"the model has no block {format_names(unknown_names)}"
            return build_refusal(RefusalReason.SCHEMA_MISMATCH, detail)
        for name in set(declaration.buffer_only_blocks):
            if name in declaration.example_counts and name not in self.layout.blocks:
                continue  # it is private
            chunks = self.layout.blocks[name].chunks if name in declaration.example_counts else ()
            if not any(chunk.kind is TensorKind.BUFFER for chunk in chunks):
                detail = f"{name!r} of buffer_only_blocks is not a declared block with buffers"
                return build_refusal(RefusalReason.SCHEMA_MISMATCH, detail)
        return None

    def _check_blocks(self, site: SiteRecord, example_counts: Mapping[str, int]) -> Refusal | None:
        if site.is_quarantined:
            detail = f"the operator has quarantined site {site.name!r}; ask it for the cause"
            return build_refusal(RefusalReason.SITE_QUARANTINED, detail)
        if site.is_read_only:
            detail = f"site {site.name!r} is read-only: it can fetch and evaluate, but not train"
            return build_refusal(RefusalReason.BLOCK_NOT_PERMITTED, detail)
        for name in example_counts:
            block = self.layout.blocks.get(name)
            if block is None:
                detail = f"block {name!r} is private and is never uploaded"
                return build_refusal(RefusalReason.BLOCK_NOT_PERMITTED, detail)
            if not block.is_permitted(site.modalities):
                detail = (
                    f"block {name!r} needs the modalities {list(block.config.modalities)}, and "
                    f"site {site.name!r} is enrolled with {list(site.modalities)}"
                )
                return build_refusal(RefusalReason.BLOCK_NOT_PERMITTED, detail)
        if not example_counts:
            return build_refusal(RefusalReason.INVALID_EXAMPLE_COUNT, "no block is declared")
        for name, count in example_counts.items():
            if not 1 <= count <= MAX_EXAMPLE_COUNT:
                detail = f"block {name!r} has example count {count}, outside 1..{MAX_EXAMPLE_COUNT}"
                return build_refusal(RefusalReason.INVALID_EXAMPLE_COUNT, detail)
        return None

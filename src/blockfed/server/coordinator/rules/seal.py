"""An immutable snapshot of a round, and the version that follows from it. Pure.

See journal/sealed-round.md.
"""

import logging
import math
from collections import Counter
from collections.abc import Collection, Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Self

from blockfed.model.codec import Encoding
from blockfed.model.config import Settings
from blockfed.model.ledger import HoldReason, Ledger
from blockfed.model.manifest import BlockEntry, StoredChunk
from blockfed.model.schema import TensorKind
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.workers import FinalizeReply, Unmasking
from blockfed.server.coordinator.rules.example_threshold import find_smallest_cohorts
from blockfed.server.coordinator.rules.guard_samples import record_samples
from blockfed.server.coordinator.rules.lost_residuals import Positions, clear_residuals
from blockfed.server.coordinator.rules.optimizer_resets import clear_optimizer_state
from blockfed.server.coordinator.rules.round import OpenRound

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class RoundSnapshot:
    """Everything that determines a candidate's blocks. Later batches do not change it."""

    round: OpenRound
    settings: Settings
    buffer_weights: Mapping[str, float]  # the denominator of each block that advances
    parameter_weights: Mapping[str, float]  # of each block whose parameters advance too
    hold_reasons: Mapping[str, HoldReason]  # of the blocks that are held despite K contributors
    outlier_sites: Mapping[str, tuple[str, ...]]  # by block that the guard holds
    sites: Mapping[str, SiteRecord]  # the enrolled ones
    reset_blocks: Collection[str] = ()  # whose optimizer was replaced in this round
    unmasking: Unmasking | None = None  # set by `release_sums`
    lost_residuals: Positions = field(default_factory=dict)  # set by `finalize_round`

    @property
    def old_entries(self) -> dict[str, BlockEntry]:
        """What the round's steps start from: the parent, without replaced or lost state."""
        entries = clear_optimizer_state(self.round.parent.manifest.blocks, self.reset_blocks)
        return clear_residuals(entries, self.lost_residuals)

    def index_old_chunks(self) -> dict[int, StoredChunk]:
        return {
            chunk.index: stored
            for name, entry in self.old_entries.items()
            for chunk, stored in zip(
                self.round.layout.blocks[name].chunks, entry.chunks, strict=True
            )
        }

    def restrict_blocks(self, blocks: Container[str]) -> Self:
        """Return the round in which only `blocks` may advance."""
        return replace(
            self,
            buffer_weights={b: w for b, w in self.buffer_weights.items() if b in blocks},
            parameter_weights={b: w for b, w in self.parameter_weights.items() if b in blocks},
        )

    def hold_blocks(self, blocks: Iterable[str], reason: HoldReason) -> Self:
        """Return the round in which `blocks` do not advance. An earlier reason has precedence."""
        held_blocks = self.buffer_weights.keys() & blocks
        hold_reasons = {**self.hold_reasons, **dict.fromkeys(held_blocks, reason)}
        advancing_blocks = self.buffer_weights.keys() - held_blocks
        return replace(self, hold_reasons=hold_reasons).restrict_blocks(advancing_blocks)

    def build_version(
        self, replies: Sequence[FinalizeReply]
    ) -> tuple[dict[str, BlockEntry], Ledger]:
        """Return the manifest's entries and the ledger, given every worker's new chunks."""
        layout = self.round.layout
        chunks = self.index_old_chunks()
        squared_norms: Counter[str] = Counter()
        failures: dict[str, HoldReason] = {}
        for reply in replies:
            chunks.update(reply.new_chunks)
            squared_norms.update(reply.squared_step_norms)
            failures |= dict.fromkeys(reply.non_finite_blocks, HoldReason.NON_FINITE_RESULT)
            failures |= dict.fromkeys(reply.undecodable_blocks, HoldReason.INVALID_MASKED_SUM)
        step_norms = {
            name: math.sqrt(squared_norms[name])
            for name in self.buffer_weights
            if name not in failures
        }
        # A block of only constants has no masked weight, so it is not in `buffer_weights`.
        step_norms |= {
            name: 0
            for name, block in layout.blocks.items()
            if not (block.trainable_chunks or self.settings.frozen.get(name))
            and self.round.contributor_counts[name]
            >= self.settings.get_min_contributors(block.config)
            and any(update.encoding is Encoding.MASKED for update in self.round.updates.values())
        }
        entries = self.old_entries
        for name in step_norms:
            new_chunks = tuple(chunks[chunk.index] for chunk in layout.blocks[name].chunks)
            entries[name] = BlockEntry(
                revision=compute_revision(entries[name], new_chunks),
                contributor_count=self.round.contributor_counts[name],
                chunks=new_chunks,
            )
        for name, reason in sorted(failures.items()):
            logger.error("block %s is held: %s", name, reason)
        ledger = self.round.build_ledger(
            step_norms, self.parameter_weights, {**self.hold_reasons, **failures}
        )
        outlier_health = {
            name: ledger.blocks[name].replace(outlier_sites=sites)
            for name, sites in self.outlier_sites.items()
        }
        # A freeze is intended, so it resets the count of holds that raises alerts.
        frozen_health = {
            name: ledger.blocks[name].replace(hold_reason=HoldReason.FROZEN, consecutive_holds=0)
            for name in self.settings.frozen_blocks
        }
        ledger = ledger.replace(
            blocks=ledger.blocks | outlier_health | frozen_health,
            lost_residuals=self.lost_residuals,
        )
        reports = (self.round.refused_updates | self.round.updates).values()
        return entries, record_samples(ledger, reports, layout, self.settings, self.sites)


def compute_revision(old: BlockEntry, chunks: Sequence[StoredChunk]) -> int:
    """Return the revision of `chunks` after `old`. Steps and optimizer state are not values."""
    return old.revision + ([c.digest for c in chunks] != [c.digest for c in old.chunks])


def seal_round(
    open_round: OpenRound,
    settings: Settings,
    sites: Mapping[str, SiteRecord],
    reset_blocks: Collection[str] = (),
) -> RoundSnapshot:
    """Decide which blocks advance with the updates that `open_round` has now."""
    open_round = open_round.copy_content()
    buffer_weights = open_round.compute_total_weights(settings)
    parameter_weights = buffer_weights
    if any(update.buffer_only_blocks for update in open_round.updates.values()):
        parameter_weights = open_round.compute_total_weights(settings, TensorKind.PARAMETER)
    schema = open_round.layout.schema
    cohorts = find_smallest_cohorts(schema, settings, open_round.updates.values(), sites)
    sealed = RoundSnapshot(
        open_round, settings, buffer_weights, parameter_weights, {}, {}, dict(sites), reset_blocks
    ).hold_blocks(
        (name for name, cohort in cohorts.items() if cohort.example_count < cohort.min_examples),
        HoldReason.TOO_FEW_EXAMPLES,
    )
    outliers = open_round.guard.find_outlier_sites(
        open_round.updates, sealed.buffer_weights, settings, sites
    )
    return replace(sealed, outlier_sites=outliers).hold_blocks(outliers, HoldReason.OUTLIER)

"""A site's progress on held blocks, which it offers again. See journal/continuous-training.md."""

import logging
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from torch import Tensor

from blockfed.client.version_cache import Version
from blockfed.model.manifest import VersionId
from blockfed.model.schema import Schema, TensorKind, format_names
from blockfed.protocol.rounds import RoundStatus
from blockfed.protocol.sites import Outcome
from blockfed.torch.loops.examples import Counts
from blockfed.torch.loops.progress import KeptBlock, ProgressRecord, SavedProgress, select_blocks
from blockfed.torch.loops.session import Update
from blockfed.torch.tensors.arrays import convert_to_tensor
from blockfed.torch.tensors.binding import Arrays

CARRY_FACTOR = 0.5  # of the training after a snapshot, when it moves to the next version

logger = logging.getLogger(__name__)


@dataclass
class KeptBlocks:
    """The blocks whose progress has not counted, and still applies to the version.

    While an update is pending, they are all the blocks whose parameters it offers.
    """

    blocks: dict[str, KeptBlock] = field(default_factory=dict)
    step_count: int = 0  # of that progress

    def build_offer(self, update: Update) -> "KeptBlocks":
        """Return the kept blocks for the time in which `update` is pending."""
        blocks = {name: self.build_block(name, update.base) for name in update.parameter_blocks}
        return KeptBlocks(blocks, update.step_count)

    def build_block(self, name: str, base: Version) -> KeptBlock:
        return KeptBlock(
            first_base=self.blocks[name].first_base if name in self.blocks else base.number,
            revision=base.block_revisions[name],
            parameter_digest=base.parameter_digests.get(name),
        )

    def record_outcome(
        self,
        outcome: Outcome | None,
        drop_reason: str | None,
        version: Version,
        status: RoundStatus,
        is_held: bool = False,
    ) -> None:
        """Call it once the offer is final. If another client got `outcome`, digests decide.

        `is_held` says that an earlier outcome has held the blocks.
        """
        blocks = {}
        dropped_blocks: dict[str, list[str]] = {}  # by reason
        for name, block in self.blocks.items():
            if outcome and name not in outcome.held_blocks and not block.is_omitted:
                continue
            reason = drop_reason
            if not reason and _has_changed(name, block, version):
                if not (outcome or is_held or block.is_omitted):
                    continue  # it has probably counted
                reason = "it was held, and these blocks have changed since"
            if reason := reason or _find_expiry(block, version, status):
                dropped_blocks.setdefault(reason, []).append(name)
            else:
                blocks[name] = block
        for reason, names in dropped_blocks.items():
            log_drop(names, reason)
        self.blocks, self.step_count = blocks, self.step_count if blocks else 0

    def discard_blocks(self, names: Collection[str]) -> None:
        self.blocks = {name: block for name, block in self.blocks.items() if name not in names}
        self.step_count = self.step_count if self.blocks else 0

    def count_held_rounds(self, base: Version) -> dict[str, int]:
        return {name: base.count_rounds_since(x.first_base) for name, x in self.blocks.items()}

    def count_steps(self, carried_blocks: Collection[str], later_step_count: int) -> int:
        """Return the steps of the progress after a merge, given those since the snapshot."""
        factor = 1 if self.blocks else CARRY_FACTOR if carried_blocks else 0
        return self.step_count + round(factor * later_step_count)

    def build_progress(
        self,
        base: VersionId,
        values: Mapping[str, Tensor],
        examples: Mapping[str, Counts],
        update_id: str | None = None,
    ) -> SavedProgress:
        """`values` and `examples`, which is by block, are those of the kept blocks."""
        record = ProgressRecord(
            base=base,
            update_id=update_id,
            kept_blocks=self.blocks,
            kept_step_count=self.step_count,
            kept_examples={name: examples.get(name, {}) for name in self.blocks},
        )
        return SavedProgress(record, dict(values), {})

    def build_unsent_progress(
        self,
        base: VersionId,
        base_arrays: Arrays,
        schema: Schema,
        values: Mapping[str, Tensor],
        examples: Mapping[str, Counts],
        step_count: int,
    ) -> SavedProgress:
        """`values` have all the training since `base`, of these blocks and others, in no update.

        A kept block stays whole, so its later steps count or expire with its earlier ones.
        """
        blocks = {schema.tensors[name].block for name in values}.difference(self.blocks)
        snapshot = {
            name: convert_to_tensor(base_arrays[name])
            for name in values
            if (x := schema.tensors[name]).block in blocks and x.kind is TensorKind.PARAMETER
        }
        return add_trained_blocks(
            self.build_progress(base, values, examples),
            blocks,
            snapshot,
            {block: examples[block] for block in blocks & examples.keys()},
            step_count - self.step_count,
        )


def add_trained_blocks(
    progress: SavedProgress,
    blocks: Collection[str],
    snapshot: Mapping[str, Tensor],
    examples: Mapping[str, Counts],
    step_count: int,
) -> SavedProgress:
    """Record that the values of `blocks` have training since `snapshot`, which is in no update."""
    record = progress.record.replace(
        trained_blocks=frozenset(blocks),
        step_count=step_count,
        trained_examples={name: examples.get(name, {}) for name in progress.blocks.union(blocks)},
    )
    return SavedProgress(record, progress.values, dict(snapshot))


def add_omitted_blocks(
    progress: SavedProgress | None, omitted: SavedProgress | None, schema: Schema
) -> SavedProgress | None:
    """Add the earlier progress of blocks that the job's last update did not declare."""
    if not (progress and progress.blocks and omitted):
        return progress if progress and progress.blocks else omitted
    log_drop(omitted.blocks & progress.blocks, "the job has trained them from the version again")
    if not (omitted := select_blocks(omitted, omitted.blocks - progress.blocks, schema)):
        return progress
    record = progress.record.replace(
        kept_blocks=progress.record.kept_blocks | omitted.record.kept_blocks,
        kept_step_count=max(progress.record.kept_step_count, omitted.record.kept_step_count),
        kept_examples=progress.record.kept_examples | omitted.record.kept_examples,
    )
    return SavedProgress(record, progress.values | omitted.values, progress.snapshot)


def find_drop_reason(
    base_number: int, is_refused: bool, version: Version, status: RoundStatus
) -> str | None:
    """Return why training that continued from version `base_number` cannot move to `version`.

    `status` must have been read after `version`, so that it shows every earlier rollback.
    """
    if status.min_base_version > base_number:
        return f"it precedes the rollback at version {status.min_base_version}"
    if version.count_rounds_since(base_number) > status.max_staleness + 1:
        return f"it started from version {base_number}, and the latest is {version.number}"
    return "the update was refused" if is_refused else None


def log_drop(blocks: Collection[str], reason: str) -> None:
    if blocks:
        message = "the uncounted training of blocks %s is dropped: %s"
        logger.warning(message, format_names(blocks), reason)


def _has_changed(name: str, block: KeptBlock, version: Version) -> bool:
    if block.parameter_digest is None:  # in a file of release 0.3.0
        return version.block_revisions.get(name) != block.revision
    return version.parameter_digests.get(name) != block.parameter_digest


def _find_expiry(block: KeptBlock, version: Version, status: RoundStatus) -> str | None:
    if status.min_base_version > block.first_base:
        return f"it precedes the rollback at version {status.min_base_version}"
    if version.count_rounds_since(block.first_base) > status.max_staleness:
        return f"it was held for over {status.max_staleness} rounds"
    return None

"""Decides what becomes of a site's uncounted training at each new version. No tensors, no I/O.

B is the base, L the module, Z the snapshot and G the next version. An update is Z - B. After its
final outcome, a block is loaded (G), kept (L) or carried (G + (L - Z) / 2).

Invariant: no part of Z - B remains in a block that may have counted, and a block is kept only if
its G equals its B. So an update never repeats or undoes what a version holds. A merge, a new round
and a resumed job all use `plan_merge`. See journal/round-engine.md.
"""

from collections.abc import Collection, Mapping
from enum import Enum, auto
from typing import Literal, NamedTuple, Self

from pydantic import Field

from blockfed.client.version_cache import Version
from blockfed.model.manifest import VersionId
from blockfed.model.record import Record
from blockfed.protocol.rounds import RoundStatus
from blockfed.protocol.sites import Outcome
from blockfed.torch.loops.example_tally import NO_EXAMPLES, ExampleTally

CARRY_FACTOR = 0.5  # of the training after a snapshot, when it moves to the next version
REFUSAL_REASON = "the update was refused"

BlockExamples = Mapping[str, ExampleTally]  # by block
# None if there is no update, if the study's end has refused it, or if another client has received
# its outcome.
FinalOutcome = Outcome | Literal["refused"] | None


class KeptBlock(Record):
    first_base: int  # the version where its progress began
    revision: int  # that its progress applies to
    # Release 0.3.0 refuses further fields in the record, so the file has these under another key.
    parameter_digest: str | None = Field(default=None, exclude=True)  # replaces `revision`
    is_omitted: bool = Field(default=False, exclude=True)  # from the record's update


class ProgressRecord(Record):
    """The training that no version holds yet, in memory and in the progress file."""

    format_version: Literal[1] = 1
    base: VersionId
    update_id: str | None = None  # of the update that offers `kept_blocks`
    kept_blocks: dict[str, KeptBlock] = {}  # their values remain unless that update counts
    kept_step_count: int = 0
    trained_blocks: frozenset[str] = frozenset()  # after the snapshot; no update has that change
    step_count: int = 0  # after the snapshot
    # The examples before and after the snapshot, by block.
    kept_examples: dict[str, ExampleTally] = {}
    trained_examples: dict[str, ExampleTally] = {}

    @property
    def blocks(self) -> set[str]:
        return {*self.kept_blocks, *self.trained_blocks}

    @property
    def total_step_count(self) -> int:
        return self.kept_step_count + self.step_count

    def select_blocks(self, blocks: Collection[str]) -> Self:
        kept_blocks = {k: v for k, v in self.kept_blocks.items() if k in blocks}
        return self.replace(
            kept_blocks=kept_blocks,
            kept_step_count=self.kept_step_count if kept_blocks else 0,
            trained_blocks=self.trained_blocks.intersection(blocks),
            step_count=0 if self.blocks.isdisjoint(blocks) else self.step_count,
            kept_examples={k: v for k, v in self.kept_examples.items() if k in blocks},
            trained_examples={k: v for k, v in self.trained_examples.items() if k in blocks},
        )

    def record_unsent_training(
        self, blocks: Collection[str], examples: BlockExamples, total_step_count: int
    ) -> Self:
        """Only `blocks` have training since the base, which serves as their snapshot.

        A kept block stays whole, so its later steps count or expire with its earlier ones. One
        that only the study's end has refused also stays trained, so it can still be carried.
        """
        record = self.select_blocks(blocks)
        held_blocks = record.kept_blocks.keys() - (record.trained_blocks - {*record.kept_examples})
        kept_examples = {name: examples.get(name, NO_EXAMPLES) for name in held_blocks}
        other_examples = {x: examples.get(x, NO_EXAMPLES) for x in blocks if x not in held_blocks}
        return record.replace(update_id=None, kept_examples=kept_examples).record_later_training(
            other_examples.keys(), other_examples, total_step_count - record.kept_step_count
        )

    def record_offer(self, base: Version, is_omitted: bool = False) -> "ProgressRecord":
        """An update offers all the unsent training, or with `is_omitted` a later one will."""
        first_bases = {name: block.first_base for name, block in self.kept_blocks.items()}
        kept_blocks = {
            name: KeptBlock(
                first_base=first_bases.get(name, base.number),
                revision=base.block_revisions[name],
                parameter_digest=base.parameter_digests.get(name),
                is_omitted=is_omitted,
            )
            for name in self.blocks
        }
        return ProgressRecord(
            base=base.id,
            kept_blocks=kept_blocks,
            kept_step_count=self.total_step_count,
            kept_examples=self.trained_examples | self.kept_examples,
        )

    def record_study_end(self, base: Version) -> Self:
        """The study's end has refused the unsent training. A changed block is still carried."""
        return self.replace(kept_blocks=self.record_offer(base).kept_blocks)

    def record_later_training(
        self, blocks: Collection[str], examples: BlockExamples, step_count: int
    ) -> Self:
        """`blocks` have trained since the snapshot of the pending update."""
        return self.replace(
            trained_blocks=frozenset(blocks),
            step_count=step_count,
            trained_examples={
                x: examples.get(x, NO_EXAMPLES) for x in (*self.kept_blocks, *blocks)
            },
        )


class Action(Enum):
    LOAD = auto()
    KEEP = auto()
    CARRY = auto()


class MergePlan(NamedTuple):
    source: ProgressRecord  # the part of the record that survives; it can be planned again
    version: VersionId
    is_pending: bool  # the values stay as they are, and a later merge moves them
    drop_reason: str | None  # of all the training that continued from the record's base
    block_drop_reasons: dict[str, str]
    ended_holds: frozenset[str] = frozenset()  # dropped blocks whose last steps cannot have counted

    @property
    def carry_factor(self) -> float:
        """On the same version, no other site's training intervenes."""
        return 1 if self.version == self.source.base else CARRY_FACTOR

    def get_action(self, block: str) -> Action:
        if block in self.source.kept_blocks:
            return Action.KEEP
        if block in self.source.trained_blocks:
            return Action.KEEP if self.is_pending else Action.CARRY
        return Action.LOAD

    def list_blocks(self, action: Action) -> set[str]:
        return {block for block in self.source.blocks if self.get_action(block) is action}

    def build_record(self, examples: BlockExamples) -> ProgressRecord:
        """Describe the merged values, which hold `examples`."""
        source = self.source
        factor = 1 if source.kept_blocks else self.carry_factor
        step_count = source.kept_step_count + round(factor * source.step_count)
        record = source.replace(base=self.version)
        return record.record_unsent_training(source.blocks, examples, step_count)


def plan_merge(
    record: ProgressRecord,
    outcome: FinalOutcome,
    version: Version,
    status: RoundStatus,
    trainable_blocks: Collection[str],
    is_pending: bool = False,
) -> MergePlan:
    """`version` must have been fetched after `outcome`, and `status` read after `version`.

    `trainable_blocks` are those that the site may send as of `version`, which decides for every
    step since the snapshot. `is_pending` says that an update of the site, which may offer the
    record's blocks, has no outcome yet.
    """
    kept_blocks = {
        name: block
        for name, block in record.kept_blocks.items()
        if block.is_omitted or not isinstance(outcome, Outcome) or name in outcome.held_blocks
    }
    blocks = record.trained_blocks.union(kept_blocks)
    reasons = dict.fromkeys(
        blocks.difference(trainable_blocks), "they are frozen, or this site cannot train them"
    )
    if isinstance(outcome, Outcome):  # offering them again would get the next update refused
        outlier_blocks = blocks.intersection(outcome.outlier_blocks)
        reasons |= dict.fromkeys(outlier_blocks, "the guard held them for this site's update")
    if version.number <= record.base.number and version.id != record.base:
        reasons = dict.fromkeys(blocks, "it belongs to another federation")
    source = record.replace(kept_blocks=kept_blocks).select_blocks(blocks - reasons.keys())
    if is_pending:
        return MergePlan(source, version.id, True, None, reasons)

    drop_reason = _find_drop_reason(record.base.number, outcome, version, status)
    trained_blocks = frozenset() if drop_reason else source.trained_blocks
    if drop_reason:
        reasons |= dict.fromkeys(source.trained_blocks.difference(kept_blocks), drop_reason)
    kept_blocks, ended_holds = {}, set()
    for name, block in source.kept_blocks.items():
        if drop_reason and not block.is_omitted:
            reasons[name] = drop_reason
        elif _has_changed(name, block, version):
            if outcome or block.is_omitted or not record.update_id:  # else it has probably counted
                reasons[name] = "it was held, and these blocks have changed since"
            if not record.update_id:
                ended_holds.add(name)
        elif expiry_reason := _find_expiry(block, version, status):
            reasons[name] = expiry_reason
            ended_holds.add(name)
        else:
            kept_blocks[name] = block
    for name in trained_blocks.difference(source.kept_examples):  # all of its training is carried
        reasons.pop(name, None)
    source = source.replace(update_id=None, kept_blocks=kept_blocks, trained_blocks=trained_blocks)
    source = source.select_blocks(source.blocks)
    return MergePlan(source, version.id, False, drop_reason, reasons, frozenset(ended_holds))


def _find_drop_reason(
    base_number: int, outcome: FinalOutcome, version: Version, status: RoundStatus
) -> str | None:
    """Return why training that continued from version `base_number` cannot move to `version`."""
    if status.min_base_version > base_number:
        return f"it precedes the rollback at version {status.min_base_version}"
    if version.count_rounds_since(base_number) > status.max_staleness + 1:
        return f"it started from version {base_number}, and the latest is {version.number}"
    return REFUSAL_REASON if outcome == "refused" else None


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

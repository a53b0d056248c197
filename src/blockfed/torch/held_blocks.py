"""A site's progress on held blocks, which it offers again. See journal/continuous-training.md."""

import logging
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

import torch
from torch.optim.optimizer import Optimizer

from blockfed.client.version_cache import Version
from blockfed.model.schema import TensorKind, format_names
from blockfed.protocol.rounds import RoundStatus
from blockfed.protocol.sites import Outcome
from blockfed.torch.arrays import convert_to_tensor
from blockfed.torch.binding import Arrays
from blockfed.torch.gradients import is_capturing_graph
from blockfed.torch.progress import KeptBlock
from blockfed.torch.session import SiteSession, Update
from blockfed.torch.snapshot import Snapshot, add_change, select_tensors
from blockfed.torch.steps import list_parameters, observe_steps
from blockfed.torch.weight_copies import copy_tensors

CARRY_FACTOR = 0.5  # of the training after a snapshot, when it moves to the next version

logger = logging.getLogger(__name__)


@dataclass
class KeptBlocks:
    """The blocks whose progress has not counted, and still applies to the version.

    While an update is pending, they are all the blocks whose parameters it offers.
    """

    blocks: dict[str, KeptBlock] = field(default_factory=dict)
    step_count: int = 0  # of that progress

    def record_offer(self, update: Update | None) -> None:
        previous_blocks, self.blocks, self.step_count = self.blocks, {}, 0
        if update:
            selection, base, self.step_count = update.selection, update.base, update.step_count
            for name in selection.example_counts.keys() - selection.buffer_only_blocks:
                previous = previous_blocks.get(name)
                self.blocks[name] = KeptBlock(
                    first_base=previous.first_base if previous else base.number,
                    revision=base.block_revisions[name],
                )
        log_drop(previous_blocks.keys() - self.blocks, "no update offers it again")

    def record_outcome(
        self,
        outcome: Outcome | None,
        drop_reason: str | None,
        version: Version,
        status: RoundStatus,
    ) -> None:
        """Call it once the offer is final. If another client got `outcome`, revisions decide."""
        changed, expired = set(), set()
        names = self.blocks.keys() & (outcome.held_blocks if outcome else self.blocks)
        for name in names:
            if version.block_revisions.get(name) != self.blocks[name].revision:
                changed.add(name)
            elif version.number - self.blocks[name].first_base > status.max_staleness:
                expired.add(name)
        if drop_reason:
            log_drop(names, drop_reason)
            names = set()
        log_drop(names & expired, f"it was held for over {status.max_staleness} rounds")
        if outcome:
            log_drop(names & changed, "it was held, and these blocks have changed since")
        self.blocks = {name: self.blocks[name] for name in names - changed - expired}
        self.step_count = self.step_count if self.blocks else 0

    def discard_blocks(self, names: Collection[str]) -> None:
        self.blocks = {name: block for name, block in self.blocks.items() if name not in names}
        self.step_count = self.step_count if self.blocks else 0

    def count_held_rounds(self, base_number: int) -> dict[str, int]:
        return {name: base_number - block.first_base for name, block in self.blocks.items()}

    def count_steps(self, carried_blocks: Collection[str], later_step_count: int) -> int:
        """Return the steps of the progress after a merge, given those since the snapshot."""
        factor = 1 if self.blocks else CARRY_FACTOR if carried_blocks else 0
        return self.step_count + round(factor * later_step_count)


def find_drop_reason(
    base_number: int, is_refused: bool, version: Version, status: RoundStatus
) -> str | None:
    """Return why training that continued from version `base_number` cannot move to `version`.

    `status` must have been read after `version`, so that it shows every earlier rollback.
    """
    if status.min_base_version > base_number:
        return f"it precedes the rollback at version {status.min_base_version}"
    if version.number - base_number > status.max_staleness + 1:
        return f"it started from version {base_number}, and the latest is {version.number}"
    return "the update was refused" if is_refused else None


def log_drop(blocks: Collection[str], reason: str) -> None:
    if blocks:
        message = "the uncounted training of blocks %s is dropped: %s"
        logger.warning(message, format_names(blocks), reason)


class DeferredProgress:
    """Kept parameters, which return to the module after its first optimizer step of a round.

    Until then the module holds the whole version, which the round may evaluate.
    """

    def __init__(
        self,
        session: SiteSession,
        blocks: Collection[str],
        base: Arrays,
        saved_values: Mapping[str, torch.Tensor],
    ) -> None:
        binding, self._revert_check = session.binding, session.revert_check
        self._parameters = select_tensors(binding, blocks, TensorKind.PARAMETER)
        self._blocks = {name: binding.schema.tensors[name].block for name in self._parameters}
        self._model = binding.model
        self._parameter_ids = set(map(id, binding.model.parameters()))
        self._base = {name: convert_to_tensor(base[name]) for name in self._parameters}
        self._snapshot = Snapshot()
        self._is_resumed = bool(saved_values)  # otherwise the module still holds the progress
        sources = saved_values or self._parameters
        self._snapshot.capture_tensors({name: sources[name] for name in self._parameters})
        if self._parameters:
            observe_steps(self)

    @property
    def values(self) -> dict[str, torch.Tensor]:
        """Empty once the progress is restored or discarded."""
        return self._snapshot.tensors

    def record_step(self, optimizer: Optimizer) -> None:
        if is_capturing_graph():
            return  # each replay would add the progress again
        parameters = list_parameters(optimizer)
        if self._snapshot.tensors and not self._parameter_ids.isdisjoint(map(id, parameters)):
            self._revert_check.record_step(optimizer)  # observers run in any order
            self.restore_progress(skip_changed_blocks=False)

    def ignore_steps(self) -> None:
        """Leave the progress to an explicit `restore_progress`."""
        self._parameter_ids = set()

    def restore_progress(self, skip_changed_blocks: bool) -> None:
        """Add the progress to the module. A second call has no effect.

        A whole round of steps from the version repeats the progress, so their sum would overshoot.
        """
        values, base, live = self._snapshot.tensors, self._base, self._parameters
        self.discard_progress()
        skipped_blocks = {
            self._blocks[name]
            for name in values
            if skip_changed_blocks and not torch.equal(live[name], base[name].to(live[name]))
        }
        log_drop(skipped_blocks, "steps that blockfed could not observe have replaced it")
        if self._is_resumed and _measure_distance(live, values) < _measure_distance(live, base):
            return  # the program has restored the same progress from its own checkpoint
        values = {name: values[name] for name in values if self._blocks[name] not in skipped_blocks}
        for name, value in values.items():
            value.copy_(add_change(value, live[name], base[name], 1))
        if values:
            copy_tensors(values, live, self._model)
            self._revert_check.record_progress({self._blocks[name] for name in values})

    def discard_progress(self) -> None:
        self._snapshot, self._base = Snapshot(), {}


def _measure_distance(
    live: Mapping[str, torch.Tensor], values: Mapping[str, torch.Tensor]
) -> float:
    differences = (live[name].detach().cpu().float() - value for name, value in values.items())
    return sum(float(difference.square().sum()) for difference in differences)

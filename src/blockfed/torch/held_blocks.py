"""A site's progress on held blocks, which it offers again. See journal/continuous-training.md."""

import torch
from torch.optim.optimizer import Optimizer

from blockfed.client.version_cache import Version
from blockfed.model.schema import TensorKind
from blockfed.protocol.rounds import RoundStatus
from blockfed.protocol.sites import Outcome
from blockfed.torch.arrays import convert_to_tensor
from blockfed.torch.binding import Arrays, ModelBinding
from blockfed.torch.gradients import is_capturing_graph, observe_steps
from blockfed.torch.session import Update
from blockfed.torch.snapshot import Snapshot, add_change, select_tensors
from blockfed.torch.weight_copies import copy_tensors


class KeptBlocks:
    """The blocks whose last offer is final, never counted, and still applies to the version."""

    def __init__(self) -> None:
        self.first_bases: dict[str, int] = {}  # by block: the version where its progress began
        self.step_count = 0  # of that progress

    def record_outcome(
        self, update: Update | None, outcome: Outcome | None, version: Version, status: RoundStatus
    ) -> None:
        """`status` must have been read after `version`, so that it shows every earlier rollback."""
        previous_bases, self.first_bases, self.step_count = self.first_bases, {}, 0
        if update is None or outcome is None or status.min_base_version > update.base.number:
            return
        for block in set(outcome.held_blocks).difference(update.selection.buffer_only_blocks):
            first_base = previous_bases.get(block, update.base.number)
            is_unchanged = version.block_revisions.get(block) == update.base.block_revisions[block]
            if is_unchanged and version.number - first_base <= status.max_staleness:
                self.first_bases[block], self.step_count = first_base, update.step_count


class DeferredProgress:
    """Kept parameters, which return to the module after its first optimizer step of a round.

    Until then the module holds the whole version, which the round may evaluate.
    """

    def __init__(self, binding: ModelBinding, kept_blocks: KeptBlocks, base: Arrays) -> None:
        self._parameters = select_tensors(binding, kept_blocks.first_bases, TensorKind.PARAMETER)
        self._blocks = {name: binding.schema.tensors[name].block for name in self._parameters}
        self._model = binding.model
        self._parameter_ids = set(map(id, binding.model.parameters()))
        self._base = {name: convert_to_tensor(base[name]) for name in self._parameters}
        self._snapshot = Snapshot()
        self._snapshot.capture_tensors(self._parameters)
        if self._parameters:
            observe_steps(self)

    def record_step(self, optimizer: Optimizer) -> None:
        if is_capturing_graph():
            return  # each replay would add the progress again
        parameters = (value for group in optimizer.param_groups for value in group["params"])
        if self._snapshot.tensors and not self._parameter_ids.isdisjoint(map(id, parameters)):
            self.restore_progress(skip_changed_blocks=False)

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
        values = {name: values[name] for name in values if self._blocks[name] not in skipped_blocks}
        for name, value in values.items():
            value.copy_(add_change(value, live[name], base[name], 1))
        copy_tensors(values, live, self._model)

    def discard_progress(self) -> None:
        self._snapshot, self._base = Snapshot(), {}

"""Gives held blocks their uncounted values in a round of `join_federation`.

A round starts with the whole version, which it may evaluate. The held values are assigned at
`resume_progress`, or else just before the first optimizer step. They are never combined with an
edit of the program: such an edit raises. See journal/held-blocks.md.
"""

import contextlib
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import TypeVar
from weakref import WeakSet

import torch
from torch import Tensor
from torch.autograd.grad_mode import _unsafe_preserve_version_counter
from torch.optim.optimizer import Optimizer

from blockfed.errors import ConfigurationError
from blockfed.model.schema import TensorKind, format_names
from blockfed.site.updates.changes import ChangeKind, classify_change
from blockfed.site.updates.rounding import is_accumulated_rounding
from blockfed.torch.boundaries.boundary import Boundary
from blockfed.torch.loops.overwrite_check import OverwriteCheck
from blockfed.torch.loops.progress import log_drop
from blockfed.torch.loops.reload_check import ReloadCheck
from blockfed.torch.loops.round_runner import RoundRunner
from blockfed.torch.loops.site_progress import SiteProgress
from blockfed.torch.module.binding import select_tensors
from blockfed.torch.optim.distance_estimate import DistanceCorrection
from blockfed.torch.optim.edit_check import EditLog
from blockfed.torch.optim.optimizers import find_iterate
from blockfed.torch.optim.step_counter import StepCounter
from blockfed.torch.optim.steps import is_capturing_graph, observe_step_starts, observe_steps
from blockfed.torch.optim.weight_copies import copy_tensors
from blockfed.torch.parallel.host_copy import get_trained_tensor
from blockfed.torch.tensors.arrays import convert_to_array, get_local_values
from blockfed.torch.tensors.naming import is_sharded_tensor
from blockfed.torch.tensors.snapshot import add_change
from blockfed.torch.termination import termination

REMEDY = "call training_round.resume_progress() before you edit, copy or checkpoint the module"

Result = TypeVar("Result")


class HeldValues:
    """The blocks of `progress`, on the rank with the client. Create it after loading the base."""

    def __init__(self, progress: SiteProgress) -> None:
        self._progress, self._session = progress, progress.session
        binding, values = self._session.binding, progress.compute_values(self.list_blocks())
        self._tensors = select_tensors(binding, self.list_blocks(), TensorKind.PARAMETER)
        self._blocks = {name: binding.schema.tensors[name].block for name in self._tensors}
        self._base = {name: progress.read_base(name) for name in self._tensors}
        self._values = {
            name: values[name]
            for name, live in self._tensors.items()
            if not torch.equal(values[name].to(live.dtype), self._base[name].to(live.dtype))
        }
        self._paths = {name: name for name in self._tensors}  # in the module
        self._bind_tensors()
        # A schedule-free optimizer's mode switch moves these, so they are not compared by value.
        self._switched_paths = {
            name: self._paths[name]
            for name, tensor in self._tensors.items()
            if find_iterate(get_trained_tensor(tensor)) is not None
        }

    def list_switched_paths(self) -> set[str]:
        return set(self._switched_paths.values())

    def list_blocks(self) -> set[str]:
        return self._progress.record.blocks

    def verify_blocks(self, blocks: set[str], log: EditLog, precedes_training: bool) -> None:
        """Raise if their first write would erase an edit. `log` watches `list_switched_paths`.

        After the round's training, a change is training that no hook observed. It started from
        the version, as the held progress did, so it replaces that progress.
        """
        if not self._session.progress_store.claim_progress():
            self._discard_blocks(self.list_blocks())
        self._bind_tensors()
        names = [name for name in self._tensors if self._blocks[name] in blocks]
        unedited_paths = self.list_switched_paths() - log.find_edits().after_last_step
        names = [name for name in names if self._switched_paths.get(name) not in unedited_paths]
        names = [name for name in names if self._has_edit(name, precedes_training)]
        edited_blocks = {self._blocks[name] for name in names}
        if names and precedes_training:
            raise ConfigurationError(
                f"the program changed {format_names(names)} before the blocks "
                f"{format_names(edited_blocks)} took their uncounted training; {REMEDY}"
            )
        log_drop(edited_blocks, f"a change without an optimizer step has replaced it; {REMEDY}")
        self._discard_blocks(edited_blocks)

    def select_base_values(self, blocks: set[str]) -> dict[str, Tensor]:
        """Return the version's values of the parameters with progress, by their paths."""
        return {self._paths[x]: self._base[x] for x in self._values if self._blocks[x] in blocks}

    def write_values(self, blocks: set[str]) -> None:
        results = {x: self._compute_result(x) for x in self._values if self._blocks[x] in blocks}
        copy_tensors(results, self._tensors, self._session.binding.model)

    def record_write(self, blocks: set[str]) -> None:
        """Call it once the written values have reached the shards."""
        self._session.revert_check.record_progress(blocks & self.list_blocks())

    def _bind_tensors(self) -> None:
        """The program may have replaced a parameter since the load, or renamed it by pruning."""
        model = self._session.binding.model
        tensors = dict((*model.named_buffers(), *model.named_parameters()))
        paths = {id(tensor): path for path, tensor in tensors.items()}
        for name, tensor in self._tensors.items():
            self._paths[name] = paths.get(id(tensor), self._paths[name])
            self._tensors[name] = tensors.get(self._paths[name], tensor)

    def _has_edit(self, name: str, precedes_training: bool) -> bool:
        """A frozen parameter, such as a momentum encoder's, may change before the first step."""
        live = self._tensors[name]
        if not live.requires_grad and (precedes_training or name not in self._values):
            return False
        arrays = convert_to_array(self._base[name]), convert_to_array(live)
        if classify_change(*arrays).kind is ChangeKind.NONE:
            return False
        return not (precedes_training and is_accumulated_rounding(*arrays))

    def _compute_result(self, name: str) -> Tensor:
        """Keep the move of a mode switch since the load."""
        if name in self._switched_paths:
            return add_change(self._values[name], self._tensors[name], self._base[name], 1).cpu()
        return self._values[name]

    def _discard_blocks(self, blocks: set[str]) -> None:
        self._tensors = {k: v for k, v in self._tensors.items() if self._blocks[k] not in blocks}
        self._values = {k: v for k, v in self._values.items() if k in self._tensors}
        self._progress.select_blocks(self.list_blocks() - blocks)


class HeldRestore:
    """Decides when the held values are written. Each rank has one, and makes each call."""

    def __init__(self, runner: RoundRunner[SiteProgress], counter: StepCounter) -> None:
        model, ranks = runner.model, runner.ranks
        self._values = HeldValues(runner.progress) if ranks.is_owner else None  # until `close`
        self.restored_blocks: set[str] = set()
        self.is_ignoring_steps = False  # other replicas would not get the values
        self._model, self._counter, self._boundary = model, counter, runner.boundary
        self._ranks = ranks if ranks.has_peers or ranks.host_copy else None
        self._pending_blocks = self._run_on_owner(HeldValues.list_blocks)
        self.edit_log = EditLog(model)
        self.edit_log.watch_parameters(self._run_on_owner(HeldValues.list_switched_paths))
        self._start = Boundary(model)  # the module just before the first write
        self._reloads, self._correction = ReloadCheck(model), DistanceCorrection()
        self.overwrites = OverwriteCheck(model, counter)
        self._has_resumed = False  # before the first write, so every copy has the progress
        self._reloaded_paths: set[str] = set()  # found at a step, where ranks cannot agree
        self._optimizers: WeakSet[Optimizer] = WeakSet()
        if self._pending_blocks:
            observe_step_starts(self)
            observe_steps(self)

    def resume_progress(self) -> None:
        if self.is_ignoring_steps:
            return
        self._has_resumed |= not self.restored_blocks
        self._reloads.allows_constants = self._has_resumed
        self.restore_blocks(precedes_training=True)

    def restore_blocks(
        self, blocks: Collection[str] | None = None, precedes_training: bool = False
    ) -> None:
        """Write those of `blocks` that lack their held values, or raise after a partial reload."""
        self._reloads.bind_tensors()
        self._verify_reloads()
        due_blocks = self._pending_blocks.intersection(blocks or self._pending_blocks)
        if due_blocks:
            self._write_blocks(due_blocks, precedes_training)

    def restore_locally(self) -> None:
        """Like `restore_blocks`, for the owner's module alone. It uses no collective."""
        ranks, self._ranks = self._ranks, None
        try:
            self.restore_blocks()
        finally:
            self._ranks = ranks

    def record_step_start(self, optimizer: Optimizer) -> None:
        # Each replay of a captured graph would assign the values again.
        if self.is_ignoring_steps or is_capturing_graph():
            return
        if not self._counter.list_paths(optimizer):
            return
        if optimizer not in self._optimizers:  # replaced parameters need a new one
            self._optimizers.add(optimizer)
            self._reloads.bind_tensors()
        self.overwrites.record_edits()
        paths = self._reloads.list_reloaded_paths()
        if self._pending_blocks or (paths and not self._ranks):
            with self._correction.record_restore(optimizer):
                self.restore_blocks(precedes_training=True)
        else:
            self._reloaded_paths |= paths

    def record_step(self, optimizer: Optimizer) -> None:
        self._correction.undo_correction(optimizer)
        self.overwrites.record_step(optimizer)

    def close(self) -> None:
        """Write and check nothing further, and free the round's base."""
        self._values, self._pending_blocks, self.restored_blocks = None, set(), set()
        self._reloads = ReloadCheck(self._model)
        self.overwrites.close()

    def _verify_reloads(self) -> None:
        """If the whole module is back at its start, no other tensor can have got the progress."""
        paths = self._reloads.list_reloaded_paths()
        if paths and not self._ranks and self._start.matches_module():
            self._write_blocks(set(self.restored_blocks), precedes_training=True)
            return
        paths = self._reloads.select_certain_paths(paths | self._reloaded_paths)
        paths |= self.overwrites.list_overwritten_paths()
        if self._ranks:
            paths = paths.union(*self._ranks.gather_objects(paths))
        if paths:
            raise ConfigurationError(
                f"the program overwrote or reloaded {format_names(paths)} with values that may "
                f"lack their uncounted training, so nothing is sent; {REMEDY}"
            )

    @termination.defer_exit()
    def _write_blocks(self, blocks: set[str], precedes_training: bool) -> None:
        if self._ranks:
            self._ranks.gather_state()
        new_blocks = blocks & self._pending_blocks
        self._run_on_owner(lambda x: x.verify_blocks(new_blocks, self.edit_log, precedes_training))
        if paths := self._run_on_owner(lambda x: set(x.select_base_values(blocks))):
            tensors = {path: x for path, x in self._model.named_parameters() if path in paths}
            starts = self._values.select_base_values(blocks) if self._values else {}
            for path, tensor in tensors.items():
                if is_sharded_tensor(tensor):
                    starts[path] = get_local_values(tensor).to("cpu", copy=True)
            if not self.restored_blocks:
                self._start.record_state()
            self.restored_blocks |= blocks & self._run_on_owner(HeldValues.list_blocks)
            with self._boundary.follow_change(), _preserve_versions(tensors.values()):
                self._run_on_owner(lambda x: x.write_values(blocks))
                if self._ranks:
                    self._ranks.broadcast_state(paths)
            self._run_on_owner(lambda x: x.record_write(blocks))
            self._reloads.watch_tensors(starts)
            if not self._has_resumed:
                self.overwrites.watch_tensors(starts)
        self._pending_blocks -= blocks

    def _run_on_owner(self, function: Callable[[HeldValues], Result]) -> Result:
        def call_function() -> Result:
            assert self._values is not None
            return function(self._values)

        return self._ranks.run_on_owner(call_function) if self._ranks else call_function()


@contextlib.contextmanager
def _preserve_versions(tensors: Iterable[Tensor]) -> Iterator[None]:
    """With two optimizers, a backward pass through the written tensors may still be pending."""
    with contextlib.ExitStack() as stack:
        for tensor in tensors:
            if not tensor.is_inference():
                stack.enter_context(_unsafe_preserve_version_counter(tensor))
        yield

"""Returns uncounted progress to the module in a round of `join_federation`.

The round starts with the whole version, which it may evaluate. A parameter gets its progress just
before the optimizer step that would write it anyway, so no autograd graph still needs it, and its
master weights still equal it. See journal/bug-held-progress-restore.md.
"""

from collections import Counter
from collections.abc import Callable, Collection, Mapping
from weakref import WeakKeyDictionary, WeakMethod

import torch
from torch import Tensor
from torch.optim.optimizer import Optimizer

from blockfed.model.schema import TensorKind
from blockfed.site.changes import ChangeKind, classify_change
from blockfed.torch.arrays import convert_to_array, convert_to_tensor
from blockfed.torch.binding import Arrays
from blockfed.torch.distance_estimate import DistanceCorrection
from blockfed.torch.examples import ExampleCounter
from blockfed.torch.gradients import is_capturing_graph
from blockfed.torch.held_blocks import log_drop
from blockfed.torch.resume import Resumption
from blockfed.torch.session import SiteSession
from blockfed.torch.snapshot import add_change, select_tensors
from blockfed.torch.step_tracker import StepTracker
from blockfed.torch.steps import list_parameters, observe_step_starts, observe_steps
from blockfed.torch.weight_copies import copy_tensors

CHECKED_STEP_COUNT = 2  # of each optimizer; a trial step may be undone by an untracked write


class RestoreSchedule:
    """Calls `restore(paths)` before each step whose parameters may lack their progress.

    That is so at an optimizer's first steps, and after a write between steps, as when a learning
    rate finder reloads the weights. Ranks must agree, so they cannot use `watches_writes`.
    """

    def __init__(
        self,
        tracker: StepTracker,
        restore: Callable[[frozenset[str]], object],
        watches_writes: bool,
    ) -> None:
        self._tracker, self._watches_writes = tracker, watches_writes
        self._restore = WeakMethod(restore)  # its object owns this one
        self._step_counts: WeakKeyDictionary[Optimizer, Counter[object]] = WeakKeyDictionary()
        self._write_counts: WeakKeyDictionary[Optimizer, int] = WeakKeyDictionary()
        self._correction = DistanceCorrection()
        observe_step_starts(self)
        observe_steps(self)

    def record_step_start(self, optimizer: Optimizer) -> None:
        # Each replay of a captured graph would add the progress again.
        if is_capturing_graph() or not (paths := self._tracker.list_paths(optimizer)):
            return
        step_counts = self._step_counts.setdefault(optimizer, Counter())
        step_counts[paths] += 1
        is_written = self._write_counts.get(optimizer) != self._count_writes(optimizer)
        if (step_counts[paths] <= CHECKED_STEP_COUNT or is_written) and (
            restore := self._restore()
        ):
            with self._correction.record_restore(optimizer):
                restore(paths)

    def record_step(self, optimizer: Optimizer) -> None:
        self._correction.undo_correction(optimizer)
        if optimizer in self._step_counts:
            self._write_counts[optimizer] = self._count_writes(optimizer)

    def _count_writes(self, optimizer: Optimizer) -> int:
        return sum(x._version for x in list_parameters(optimizer)) if self._watches_writes else 0


class DeferredProgress:
    """Create it after the load of `base`. Each method that writes returns the tensors' paths."""

    def __init__(
        self,
        session: SiteSession,
        resumption: Resumption,
        base: Arrays,
        examples: ExampleCounter,
        tracker: StepTracker,
    ) -> None:
        binding, values = session.binding, resumption.compute_values()
        self._session, self._resumption, self._examples = session, resumption, examples
        parameters = select_tensors(binding, resumption.blocks, TensorKind.PARAMETER)
        self._base = {name: convert_to_tensor(base[name]) for name in parameters}
        self._values = {  # the smallest first, which a comparison reads first
            name: values[name]
            for name, live in sorted(parameters.items(), key=lambda item: item[1].numel())
            if not torch.equal(values[name].to(live.dtype), self._base[name].to(live.dtype))
        }
        named_tensors = (*binding.model.named_buffers(), *binding.model.named_parameters())
        paths = {id(tensor): path for path, tensor in named_tensors}
        self._paths = {name: paths.get(id(parameters[name]), name) for name in self._values}
        self._blocks = {name: binding.schema.tensors[name].block for name in self._values}
        self._restored_names: set[str] = set()
        self._schedule: RestoreSchedule | None = None
        self.is_ignoring_steps = False
        if self._values:
            self._schedule = RestoreSchedule(tracker, self.restore_before_step, watches_writes=True)

    @property
    def has_values(self) -> bool:
        return bool(self._values)

    def ignore_steps(self) -> None:
        """Leave the progress to explicit calls."""
        self._schedule, self.is_ignoring_steps = None, True

    def discard_progress(self) -> None:
        self._values, self._base, self._schedule = {}, {}, None

    def close(self) -> None:
        """Free the round's base."""
        self.discard_progress()
        del self._resumption

    def claim_progress(self) -> None:
        """A round that only evaluates never calls it, and leaves a saved file to another job."""
        if not self._session.progress_store.claim_progress():
            self._discard_blocks(self._resumption.blocks)

    def restore_before_step(self, paths: Collection[str]) -> set[str]:
        """Also restore what no optimizer trains, such as a teacher that follows an average."""
        self.claim_progress()
        live, due_names, repeated_names = self._find_live_tensors(), [], set()
        names = [
            name for name in live if self._paths[name] in paths or not live[name].requires_grad
        ]
        for new_names, undone_names in self._group_names(names, live).values():
            due_names += undone_names
            if self._has_repeated_progress(new_names, live):
                self._restored_names.update(new_names)
                repeated_names.update(new_names)
                due_names += [x for x in new_names if self._has_unrestored_elements(x, live[x])]
            else:
                due_names += new_names
        return self._write_tensors(due_names, live, repeated_names)

    def restore_remainder(self, blocks: Collection[str] | None = None) -> set[str]:
        """Restore what no observed step has, but never onto a changed tensor.

        Unobserved training from the version repeats the progress, so their sum would overshoot.
        """
        self.claim_progress()
        live, due_names = self._find_live_tensors(), []
        names = [name for name in live if blocks is None or self._blocks[name] in blocks]
        for block, (new_names, undone_names) in self._group_names(names, live).items():
            changed_names = [name for name in new_names if self._has_changed(name, live[name])]
            if changed_names and not _measure_distance(changed_names, live, self._values):
                self._restored_names.update(changed_names)  # from the program's own checkpoint
            elif changed_names:
                log_drop([block], "training that blockfed could not observe has replaced it")
                if not any(self._blocks[name] == block for name in self._restored_names):
                    self._discard_blocks([block])
                    continue
                self._values = {k: v for k, v in self._values.items() if k not in changed_names}
            due_names += undone_names + [name for name in new_names if name not in changed_names]
        return self._write_tensors(due_names, live)

    def record_restore(self) -> None:
        """Call it again once the written tensors have reached the shards."""
        self._session.revert_check.record_progress({self._blocks[x] for x in self._restored_names})

    @torch.no_grad()
    def subtract_progress(self) -> dict[str, Tensor]:
        """Return the restored tensors with the round's own training only."""
        live, results = self._find_live_tensors(), {}
        for name in self._restored_names & live.keys():
            current = live[name].cpu()
            base, value = (tensors[name].to(current) for tensors in (self._base, self._values))
            if not torch.equal(current, base):
                results[name] = add_change(base, current, value, 1).to(current)
        return results

    def _find_live_tensors(self) -> dict[str, Tensor]:
        """The program may have replaced a parameter since the load."""
        if not self._values:
            return {}
        binding = self._session.binding
        tensors = dict((*binding.model.named_buffers(), *binding.model.named_parameters()))
        return {
            name: tensors.get(self._paths[name], binding.tensors[name]) for name in self._values
        }

    def _group_names(
        self, names: Collection[str], live: Mapping[str, Tensor]
    ) -> dict[str, tuple[list[str], list[str]]]:
        """Return, by block, the names that were never restored, and those that were reset since."""
        groups: dict[str, tuple[list[str], list[str]]] = {}
        for name in names:
            groups.setdefault(self._blocks[name], ([], []))[name in self._restored_names].append(
                name
            )
        for _, restored_names in groups.values():
            if not all(torch.equal(live[x], self._base[x].to(live[x])) for x in restored_names):
                restored_names.clear()
        return groups

    def _has_changed(self, name: str, live: Tensor) -> bool:
        arrays = map(convert_to_array, (self._base[name], live))
        return classify_change(*arrays).kind > ChangeKind.NONE

    def _has_repeated_progress(self, names: Collection[str], live: Mapping[str, Tensor]) -> bool:
        """Return whether the elements that changed since the load are nearer to their progress.

        The program has then restored its own checkpoint, or repeated an edit such as pruning.
        """
        base_distance = progress_distance = 0.0
        for name in names:
            current = live[name].detach().cpu()
            base, value = (x[name].to(current.dtype) for x in (self._base, self._values))
            if (is_changed := current != base).any():
                base_distance += float((current.float() - base).square().sum())
                progress_distance += float(((current.float() - value) * is_changed).square().sum())
        return progress_distance < base_distance

    def _has_unrestored_elements(self, name: str, live: Tensor) -> bool:
        base, value = (tensors[name].to(live) for tensors in (self._base, self._values))
        return bool(((live == base) & (live != value)).any())

    def _compute_result(self, name: str, live: Tensor, is_repeated: bool) -> Tensor:
        """An element that already has its progress does not get it again."""
        current, value = live.detach(), self._values[name]
        base = self._base[name].to(current)
        if torch.equal(current, base):
            return value
        if is_repeated:
            return torch.where(current == base, value.to(current), current).cpu()
        result = add_change(value, current, base, 1)
        return torch.where(current == value.to(current), current, result).cpu()

    def _write_tensors(
        self,
        names: Collection[str],
        live: Mapping[str, Tensor],
        repeated_names: Collection[str] = (),
    ) -> set[str]:
        if not names:
            return set()
        # All are computed first, because tied names share their memory.
        results = {x: self._compute_result(x, live[x], x in repeated_names) for x in names}
        self._restored_names.update(names)
        copy_tensors(results, live, self._session.binding.model)
        self._session.revert_check.record_progress({self._blocks[name] for name in names})
        return {self._paths[name] for name in names}

    def _discard_blocks(self, blocks: Collection[str]) -> None:
        self._values = {k: v for k, v in self._values.items() if self._blocks[k] not in blocks}
        for block in blocks:
            self._examples.counts.pop(block, None)
        self._resumption.discard_blocks(blocks)


def _measure_distance(
    names: Collection[str], live: Mapping[str, Tensor], values: Mapping[str, Tensor]
) -> float:
    """`values` are rounded as a load would round them."""
    pairs = ((live[name].detach().cpu(), values[name].to(live[name].dtype)) for name in names)
    return sum(float((first.float() - second.float()).square().sum()) for first, second in pairs)

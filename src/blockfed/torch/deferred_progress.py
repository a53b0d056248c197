"""Returns uncounted progress to the module in a round of `join_federation`.

The round starts with the whole version, which it may evaluate. A parameter gets its progress just
before the optimizer step that would write it anyway, so no autograd graph still needs it, and its
master weights still equal it. See journal/bug-held-progress-restore.md.
"""

import logging
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple
from weakref import WeakKeyDictionary, WeakMethod

import numpy as np
import torch
from blake3 import blake3
from torch import Tensor
from torch.optim.optimizer import Optimizer

from blockfed.model.schema import TensorKind, format_names
from blockfed.site.changes import ChangeKind, classify_change
from blockfed.site.rounding import is_accumulated_rounding
from blockfed.torch.arrays import convert_to_array, convert_to_tensor, get_local_values
from blockfed.torch.binding import Arrays
from blockfed.torch.distance_estimate import DistanceCorrection
from blockfed.torch.examples import ExampleCounter
from blockfed.torch.gradients import is_capturing_graph
from blockfed.torch.held_blocks import log_drop
from blockfed.torch.host_copy import get_trained_tensor
from blockfed.torch.mode_switch import ModeSwitchFilter
from blockfed.torch.reload_log import ReloadLog
from blockfed.torch.resume import Resumption
from blockfed.torch.session import SiteSession
from blockfed.torch.snapshot import add_change, select_tensors
from blockfed.torch.step_tracker import StepTracker
from blockfed.torch.steps import list_parameters, observe_step_starts, observe_steps
from blockfed.torch.weight_copies import copy_tensors

CHECKED_STEP_COUNT = 2  # of each optimizer; a trial step may be undone by an untracked write
MAX_REPLACED_RATIO = 2  # of the norm of the program's change to that of the progress
MAX_ROUNDED_SHARE = 1 / 3  # of a 16-bit tensor's elements; a merge changes most of them
UNOBSERVED_TRAINING = "training that blockfed could not observe has replaced it"

logger = logging.getLogger(__name__)


class _Probe(NamedTuple):
    """The element of a restored tensor with the most progress."""

    tensor: Tensor
    element_index: tuple[int, ...]
    value: float  # before the restore


class RestoreSchedule:
    """Calls `restore(paths)` before each step whose parameters may lack their progress.

    That is so at an optimizer's first steps, and after a write between steps, as when a learning
    rate finder reloads the weights. Ranks must agree, so they cannot use `has_reset`, which also
    finds by value a reload that version counters miss.
    """

    def __init__(
        self,
        tracker: StepTracker,
        restore: Callable[[frozenset[str]], object],
        has_reset: Callable[[], bool] | None = None,
    ) -> None:
        self._tracker = tracker
        self._restore = WeakMethod(restore)  # its object owns this one
        self._has_reset = WeakMethod(has_reset) if has_reset else None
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
        if not is_written and self._has_reset and (has_reset := self._has_reset()):
            is_written = has_reset()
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
        return sum(x._version for x in list_parameters(optimizer)) if self._has_reset else 0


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
        self._version_arrays = base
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
        self._logged_names: set[str] = set()  # as reset
        self._replaced_names: set[str] = set()  # by unobserved training before their restore
        self._edit_digests: dict[str, bytes] = {}  # if edited before their restore
        self._frozen_digests: dict[str, bytes] = {}  # if edited before the first restore
        self._probes: dict[str, _Probe] = {}  # by block
        self._schedule: RestoreSchedule | None = None
        self.is_ignoring_steps = False
        self._reloads: ReloadLog | None = None
        self._loaded_paths = dict(self._paths)
        self._use_counts = {name: _get_use_count(parameters[name]) for name in self._values}
        self._stepped_paths: set[frozenset[str]] = set()  # of each optimizer
        if self._values:
            self._reloads = ReloadLog(binding.model)  # first, because the schedule reads it
            observe_step_starts(self)
            observe_steps(self)
            self._schedule = RestoreSchedule(tracker, self.restore_before_step, self._has_reset)

    @property
    def has_values(self) -> bool:
        return bool(self._values)

    def ignore_steps(self) -> None:
        """Leave the progress to explicit calls."""
        self._schedule, self.is_ignoring_steps = None, True

    def discard_progress(self) -> None:
        self._values, self._base, self._probes, self._schedule = {}, {}, {}, None
        self._version_arrays, self._reloads = {}, None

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
        live, due_names = self._find_live_tensors(), []
        results: dict[str, Tensor] = {}
        self._mark_reloaded_names(live)
        frozen_names = self._list_frozen_names(live, frozenset(paths))
        names = [name for name in live if self._paths[name] in paths or name in frozen_names]
        remove_switch = ModeSwitchFilter().remove_switch
        for new_names in self._group_due_names(names, live).values():
            edited = {
                x: remove_switch(live[x], self._base[x], self._paths[x] in paths) for x in new_names
            }
            if self._has_repeated_progress(new_names, edited):
                self._restored_names.update(new_names)
                results |= self._merge_repeated_progress(new_names, live, edited)
            else:
                due_names += new_names
        return self._write_tensors(results | self._add_progress(due_names, live), live)

    def restore_remainder(
        self, blocks: Collection[str] | None = None, is_interrupted: bool = False
    ) -> set[str]:
        """Restore what no observed step has, but never onto a changed tensor.

        Unobserved training from the version repeats the progress, so their sum would overshoot.
        With `is_interrupted`, a change may also be the edit that precedes the first step.
        """
        self.claim_progress()
        live, due_names = self._find_live_tensors(), []
        results: dict[str, Tensor] = {}
        if self._reloads:
            self._reloads.record_edits()
        self._mark_reloaded_names(live)
        names = [name for name in live if blocks is None or self._blocks[name] in blocks]
        remove_switch = ModeSwitchFilter().remove_switch
        for block, new_names in self._group_due_names(names, live).items():
            edited = {  # in 16 bits, unobserved steps may be as small as the switch's rounding
                x: remove_switch(live[x], self._base[x]) if live[x].itemsize > 2 else live[x]
                for x in new_names
            }
            changed_names = [name for name in new_names if self._has_changed(name, edited[name])]
            if self._has_repeated_progress(changed_names, edited) and (
                is_interrupted or all(self._has_only_progress(x, edited[x]) for x in changed_names)
            ):
                self._restored_names.update(changed_names)
                results |= self._merge_repeated_progress(changed_names, live, edited)
            elif changed_names:
                log_drop([block], UNOBSERVED_TRAINING)
                if not any(self._blocks[name] == block for name in self._restored_names):
                    self._discard_blocks([block])
                    continue
                self._values = {k: v for k, v in self._values.items() if k not in changed_names}
            due_names += [name for name in new_names if name not in changed_names]
        paths = self._write_tensors(results | self._add_progress(due_names, live), live)
        self._log_resets(names)
        return paths

    def record_step_start(self, optimizer: Optimizer) -> None:
        """On several ranks, no restore follows a reset, so none compares the whole tensors."""
        if self.is_ignoring_steps and self._list_reset_names() and not is_capturing_graph():
            self._confirm_resets(self._find_live_tensors(), self._may_be_reset)

    def record_step(self, optimizer: Optimizer) -> None:
        if self._list_reset_names():
            ids, live = set(map(id, list_parameters(optimizer))), self._find_live_tensors()
            tensors = {name: get_trained_tensor(tensor) for name, tensor in live.items()}
            self._log_resets([k for k, x in tensors.items() if id(x) in ids or not x.requires_grad])

    def record_restore(self) -> None:
        """Call it again once the written tensors have reached the shards."""
        self._session.revert_check.record_progress({self._blocks[x] for x in self._restored_names})

    def list_names_with_progress(self) -> set[str]:
        """Return the restored tensors, except those that the program has reset or replaced."""
        live = self._find_live_tensors()
        names = (self._restored_names & live.keys()) - self._logged_names - self._replaced_names
        return {name for name in names if not self._is_reset(name, live[name])}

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
        """The program may have replaced a parameter since the load, or renamed it by pruning."""
        if not self._values:
            return {}
        binding = self._session.binding
        tensors = dict((*binding.model.named_buffers(), *binding.model.named_parameters()))
        paths = {id(tensor): path for path, tensor in tensors.items()}
        for name, path in self._paths.items():
            if path not in tensors:
                self._paths[name] = paths.get(id(binding.tensors[name]), path)
        return {
            name: tensors.get(self._paths[name], binding.tensors[name]) for name in self._values
        }

    def _list_frozen_names(self, live: Mapping[str, Tensor], paths: frozenset[str]) -> set[str]:
        """At an optimizer's first step, omit those that a pending backward pass may still need.

        An autograd graph holds references to them, so their use count has grown since the load.
        """
        is_first_step = paths not in self._stepped_paths
        self._stepped_paths.add(paths)
        return {
            name
            for name, tensor in live.items()
            if not tensor.requires_grad
            if not (is_first_step and _get_use_count(tensor) > self._use_counts[name])
        }

    def _list_reset_names(self) -> list[str]:
        """Return those whose samples have returned to the round's start since their restore."""
        paths = self._reloads.reset_paths if self._reloads else ()
        return [name for name in self._values if self._loaded_paths[name] in paths] if paths else []

    def _confirm_resets(
        self, live: Mapping[str, Tensor], is_reset: Callable[[str, Tensor], bool]
    ) -> list[str]:
        """Compare whole tensors, because a reset of some rows may cover a whole sample."""
        assert self._reloads is not None
        sampled_names = self._list_reset_names()
        names = [name for name in sampled_names if is_reset(name, live[name])]
        self._reloads.reset_paths -= {
            self._loaded_paths[x] for x in sampled_names if x not in names
        }
        return names

    def _mark_reloaded_names(self, live: Mapping[str, Tensor]) -> None:
        """Make the reloaded part of a block due again, if no parameter can have its progress.

        Constant tensors alone may be an adapter whose base is outside the module.
        """
        if not self._reloads:
            return
        names = self._confirm_resets(live, self._is_reset)
        if self._reloads.has_other_edits:
            return
        if any((live[name] != live[name].flatten()[0]).any() for name in names):
            blocks = {self._blocks[name] for name in names}
            if not any(self._has_changed_base(block, names) for block in blocks):
                self._restored_names.difference_update(names)

    def _log_resets(self, names: Collection[str]) -> None:
        """Call it once `names` have had their chance of a restore."""
        if not self._reloads:
            return
        reset_names = self._restored_names.intersection(self._list_reset_names(), names)
        if reset_names - self._logged_names:
            self._logged_names |= reset_names
            logger.warning(
                "the program reset %s to the round's start, and their uncounted training is not "
                "added again, because another parameter may have received it, or because several "
                "ranks had already taken %d steps",
                format_names(reset_names),
                CHECKED_STEP_COUNT,
            )
        self._reloads.reset_paths.difference_update(self._loaded_paths[name] for name in names)

    def _group_due_names(
        self, names: Collection[str], live: Mapping[str, Tensor]
    ) -> dict[str, list[str]]:
        """Return, by block, the names that were never restored, or were all reset since."""
        groups: dict[str, list[str]] = {}
        for name in names:
            groups.setdefault(self._blocks[name], []).append(name)
        for block, group in groups.items():
            restored = {name: live[name] for name in group if name in self._restored_names}
            if self._are_reset(restored) and not self._has_changed_base(block, group):
                self._restored_names.difference_update(group)
        return {k: [x for x in v if x not in self._restored_names] for k, v in groups.items()}

    def _are_reset(self, live: Mapping[str, Tensor]) -> bool:
        """Beside a reset tensor, a frozen one may keep the rounding errors of a validation."""
        has_reset = False
        for name in sorted(live, key=lambda name: not live[name].requires_grad):
            if self._is_reset(name, live[name]):
                has_reset = True
            elif live[name].requires_grad or not _has_only_drifted(live[name], self._base[name]):
                return False
        return has_reset

    def _is_reset(self, name: str, live: Tensor) -> bool:
        """Return whether it equals the version, or its edited values from before the restore."""
        if torch.equal(live, self._base[name].to(live)):
            return True
        return name in self._edit_digests and self._edit_digests[name] == _compute_digest(live)

    def _may_be_reset(self, name: str, live: Tensor) -> bool:
        """Under FSDP2, `live` is stale until a gather, so compare the first shard instead."""
        if (trained := get_trained_tensor(live)) is live:
            return self._is_reset(name, live)
        shard = get_local_values(trained).flatten()
        base = self._base[name].flatten()[: len(shard)]
        return name in self._edit_digests or torch.equal(shard, base.to(shard))

    def _has_changed_base(self, block: str, reset_names: Collection[str]) -> bool:
        """Return whether another parameter may have received the progress of `reset_names`.

        A merge zeroes an adapter as a reload would, but changes its base: a frozen parameter, or
        one of `block` without progress.
        """
        binding = self._session.binding
        parameters = select_tensors(binding, binding.permitted_blocks, TensorKind.PARAMETER)
        for name, live in parameters.items():
            is_idle = name not in self._values and binding.schema.tensors[name].block == block
            if name in reset_names or live.itemsize == 1 or (live.requires_grad and not is_idle):
                continue
            if name in self._values and torch.equal(live, self._values[name].to(live)):
                continue
            if name in self._frozen_digests and self._frozen_digests[name] == _compute_digest(live):
                continue
            if not _has_only_drifted(live, convert_to_tensor(self._version_arrays[name])):
                return True
        return False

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

    def _has_only_progress(self, name: str, live: Tensor) -> bool:
        """That is so after the program's own checkpoint, and after pruning."""
        base, value = (tensors[name].to(live) for tensors in (self._base, self._values))
        return bool(((live == base) | (live == value) | (live == 0)).all())

    def _has_reset(self) -> bool:
        """Reads one element of each block, so it can run before every step."""
        return bool(self._list_reset_names()) or any(
            float(tensor.detach()[index]) == value for tensor, index, value in self._probes.values()
        )

    def _add_probe(self, name: str, live: Tensor, result: Tensor) -> None:
        current = live.detach().cpu()
        offset = int((result.float() - current.float()).abs().argmax())
        index = tuple(map(int, np.unravel_index(offset, current.shape)))
        self._probes[self._blocks[name]] = _Probe(live, index, float(current[index]))

    def _merge_repeated_progress(
        self, names: Collection[str], live: Mapping[str, Tensor], edited: Mapping[str, Tensor]
    ) -> dict[str, Tensor]:
        """Return the tensors that change. The program's change and the progress overlap.

        The progress already has a repeated edit and an older checkpoint, so it replaces them,
        except for pruned elements. A far larger change is unobserved training, and is kept.
        `edited` is `live` without an optimizer's mode switch, which is kept too.
        """
        values = {name: self._values[name].to(live[name].dtype) for name in names}
        change, progress = (_measure_distance(names, x, self._base) for x in (edited, values))
        is_replaced = change <= MAX_REPLACED_RATIO**2 * progress
        results, conflicting_names = {}, []
        for name, value in values.items():
            current, base = edited[name].detach().cpu(), self._base[name].to(value.dtype)
            is_conflict = (current != base) & (current != value) & (value != base) & (current != 0)
            result = torch.where((current == base) | (is_conflict & is_replaced), value, current)
            if not torch.equal(result, current):
                results[name] = add_change(result, live[name], current, 1).cpu()
            if is_conflict.any():
                conflicting_names.append(name)
        if conflicting_names and is_replaced:
            logger.warning(
                "the program changed %s before the round's first step, toward their uncounted "
                "training, which replaces that change",
                format_names(conflicting_names),
            )
        elif conflicting_names:
            self._replaced_names.update(conflicting_names)
            log_drop({self._blocks[name] for name in conflicting_names}, UNOBSERVED_TRAINING)
        return results

    def _add_progress(
        self, names: Collection[str], live: Mapping[str, Tensor]
    ) -> dict[str, Tensor]:
        return {name: self._compute_result(name, live[name]) for name in names}

    def _compute_result(self, name: str, live: Tensor) -> Tensor:
        """An element that already has its progress does not get it again."""
        current, value = live.detach(), self._values[name]
        base = self._base[name].to(current)
        if torch.equal(current, base):
            return value
        result = add_change(value, current, base, 1)
        return torch.where(current == value.to(current), current, result).cpu()

    def _write_tensors(self, results: Mapping[str, Tensor], live: Mapping[str, Tensor]) -> set[str]:
        """All `results` are computed first, because tied names share their memory."""
        if not (names := results.keys()):
            return set()
        self._restored_names.update(names)
        for name in names:
            if self._blocks[name] not in self._probes:
                self._add_probe(name, live[name], results[name])
            if not torch.equal(live[name], self._base[name].to(live[name])):
                self._edit_digests[name] = _compute_digest(live[name])
        assert self._reloads is not None
        self._record_frozen_edits(self._reloads.record_start())
        copy_tensors(results, live, self._session.binding.model)
        self._reloads.record_write()
        self._reloads.reset_paths.difference_update(self._loaded_paths[name] for name in names)
        self._session.revert_check.record_progress({self._blocks[name] for name in names})
        return {self._paths[name] for name in names}

    def _record_frozen_edits(self, paths: Collection[str]) -> None:
        """An edit before the first write, such as a momentum encoder's update, has no progress."""
        parameters = dict(self._session.binding.model.named_parameters()) if paths else {}
        ids = {id(parameters[path]) for path in paths if path in parameters}
        for name, tensor in self._session.binding.shared_tensors.items():
            if id(tensor) in ids and not tensor.requires_grad:
                self._frozen_digests[name] = _compute_digest(tensor)

    def _discard_blocks(self, blocks: Collection[str]) -> None:
        self._values = {k: v for k, v in self._values.items() if self._blocks[k] not in blocks}
        for block in blocks:
            self._examples.counts.pop(block, None)
            self._probes.pop(block, None)
        self._resumption.discard_blocks(blocks)


def _measure_distance(
    names: Collection[str], live: Mapping[str, Tensor], values: Mapping[str, Tensor]
) -> float:
    """`values` are rounded as a load would round them."""
    pairs = ((live[name].detach().cpu(), values[name].to(live[name].dtype)) for name in names)
    return sum(float((first.float() - second.float()).square().sum()) for first, second in pairs)


def _has_only_drifted(live: Tensor, base: Tensor) -> bool:
    """Return whether a cast, or merging and unmerging an adapter, can have produced `live`."""
    arrays = convert_to_array(base), convert_to_array(live)
    if classify_change(*arrays).kind is ChangeKind.NONE:
        return True
    if live.itemsize > 2:
        return is_accumulated_rounding(*arrays)
    current, loaded = live.detach().cpu().float(), base.to(live.dtype).float()
    errors, magnitudes = (current - loaded).abs(), loaded.abs()
    tolerance = torch.finfo(live.dtype).eps * (magnitudes + magnitudes.median())
    is_rare = int(errors.count_nonzero()) <= MAX_ROUNDED_SHARE * live.numel()
    return is_rare and bool((errors <= tolerance).all())


def _get_use_count(tensor: Tensor) -> int:
    return int(tensor._use_count())  # type: ignore[attr-defined]


def _compute_digest(tensor: Tensor) -> bytes:
    content = tensor.detach().cpu().contiguous().view(-1).view(torch.uint8)
    return blake3(content.numpy().data).digest()

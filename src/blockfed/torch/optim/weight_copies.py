"""Writes a module's tensors together with the trainer's copies, which would otherwise undo that.

See journal/weight-copies.md.
"""

from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import torch
from torch import Tensor, nn
from torch.optim.swa_utils import AveragedModel
from torch.utils.hooks import RemovableHandle
from torch.utils.weak import WeakTensorKeyDictionary

from blockfed.torch.optim.dp_guard import allow_changes
from blockfed.torch.optim.optimizers import WeightCopy, find_optimizer_copies
from blockfed.torch.tensors.arrays import compute_checksum, get_local_values

LoadHook = Callable[[str, Tensor], object]

_hooks: WeakKeyDictionary[nn.Module, OrderedDict[int, LoadHook]] = WeakKeyDictionary()
_averages: WeakKeyDictionary[nn.Module, WeakSet[nn.Module]] = WeakKeyDictionary()
# Of the tensors that linked averages follow, when those last restarted.
_restart_checksums: Any = WeakTensorKeyDictionary()
_registered_copies: WeakKeyDictionary[object, list[WeightCopy]] = WeakKeyDictionary()


def register_load_hook(module: nn.Module, hook: LoadHook) -> RemovableHandle:
    """Call `hook(name, change)` on every rank after blockfed has written a tensor of `module`.

    `name` is that of a floating-point parameter or buffer in `module`, and `change` is its new
    value minus its old one. The hook adds `change` to the trainer's copies of that tensor, or sets
    them to the new value. Under FSDP2, `change` is the rank's own shard.
    """
    hooks = _hooks.setdefault(module, OrderedDict())
    handle = RemovableHandle(hooks)
    hooks[handle.id] = hook
    return handle


def register_copies(owner: object, copies: list[WeightCopy]) -> None:
    """Each write updates the current entries of `copies`, for as long as `owner` exists."""
    _registered_copies[owner] = copies


def link_average(module: nn.Module, average: nn.Module) -> None:
    """Restart `average`, an averaged deep copy of `module`, from the values of each load."""
    average = average.module if isinstance(average, AveragedModel) else average
    _averages.setdefault(module, WeakSet()).add(average)


@torch.no_grad()
def reset_untrained_averages(model: nn.Module) -> None:
    """Remove the rounding error that linked averages have accumulated in unchanged tensors."""
    tensor_ids = set(map(id, _get_named_tensors(model).values()))
    for copy in _find_average_copies():
        if id(copy.parameter) in tensor_ids and copy.parameter in _restart_checksums:
            values = get_local_values(copy.parameter)
            if int(compute_checksum(values)) == int(_restart_checksums[copy.parameter]):
                copy.values.copy_(values)


class TensorWriter:
    """Valid for one load: it finds the copies while they still agree with `model`."""

    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self._hooks: dict[int, list[Callable[[Tensor], object]]] = defaultdict(list)
        self._copies: dict[int, list[WeightCopy]] = defaultdict(list)  # both by the tensor's ID
        for module, hooks in list(_hooks.items()):
            for name, tensor in _get_named_tensors(module).items():
                self._hooks[id(tensor)] += [partial(hook, name) for hook in hooks.values()]
        copies = list(find_optimizer_copies(model, with_master_weights=not has_load_hook(model)))
        copies += [copy for entries in list(_registered_copies.values()) for copy in entries]
        averages = list(_find_average_copies())
        self._averaged_ids = {id(copy.parameter) for copy in averages}
        tensor_ids = set(map(id, _get_named_tensors(model).values()))
        for copy in copies + averages:
            if id(copy.parameter) in tensor_ids:
                self._copies[id(copy.parameter)].append(copy)

    @torch.no_grad()
    def write_tensor(self, target: Tensor, source: Tensor) -> None:
        copies = self._copies[id(target)]
        is_trainable = target.is_floating_point() and target.itemsize > 1  # not float8
        hooks = self._hooks[id(target)] if is_trainable else []
        target, source = get_local_values(target), get_local_values(source)
        if hooks or any(copy.is_shifted for copy in copies):
            source = source.to(target)
            change = source.to(torch.promote_types(target.dtype, torch.float32)) - target
        # An expanded tensor has stride 0 and refuses a write to its repeated elements.
        index = tuple(slice(None if stride else 1) for stride in target.stride())
        target[index].copy_(source[index])
        torch.clear_autocast_cache()  # an enclosing autocast block has casts of the old values
        # Computed first, so that a copy is shifted once even if a hook shifts it too.
        results = [
            copy.values + copy.select_elements(change)
            if copy.is_shifted
            else _compute_restarted_values(copy)
            for copy in copies
        ]
        for hook in hooks:
            hook(change)
        for copy, result in zip(copies, results, strict=True):
            copy.values.copy_(result)
        self._record_restart(copies)

    @torch.no_grad()
    def restart_copies(self) -> None:
        """After a snapshot, slow weights and averages would undo a part of its update."""
        if copies := [x for copies in self._copies.values() for x in copies if not x.is_shifted]:
            with allow_changes(self._model):
                for copy in copies:
                    copy.values.copy_(_compute_restarted_values(copy))
            self._record_restart(copies)

    def _record_restart(self, copies: list[WeightCopy]) -> None:
        for tensor in (x.parameter for x in copies if id(x.parameter) in self._averaged_ids):
            _restart_checksums[tensor] = compute_checksum(get_local_values(tensor))


def copy_tensors(
    sources: Mapping[str, Tensor], targets: Mapping[str, Tensor], model: nn.Module | None
) -> None:
    """Copy each source that has a target. An interrupt is raised only after the last copy."""
    if not sources:
        return
    model = nn.Module() if model is None else model
    writer = TensorWriter(model)

    def copy_all() -> None:
        for name in filter(targets.__contains__, sources):
            writer.write_tensor(targets[name], sources[name])

    with allow_changes(model):
        try:
            copy_all()
        except BaseException:
            copy_all()  # Completing the load needs no second copy of the model; an undo would.
            raise


def has_load_hook(model: nn.Module) -> bool:
    parameter_ids = set(map(id, model.parameters()))
    return any(
        hooks and not parameter_ids.isdisjoint(map(id, module.parameters()))
        for module, hooks in list(_hooks.items())
    )


def find_linked_ids() -> set[int]:
    """Return the IDs of the tensors that a load hook or a linked average follows."""
    modules = [module for module, hooks in list(_hooks.items()) if hooks]
    tensors = [x for module in modules for x in module.parameters()]
    return {*map(id, tensors), *(id(copy.parameter) for copy in _find_average_copies())}


def _find_average_copies() -> Iterator[WeightCopy]:
    for module, averages in list(_averages.items()):
        tensors = _get_named_tensors(module)
        for average in map(_get_named_tensors, averages):
            for name in tensors.keys() & average.keys():
                yield WeightCopy(tensors[name], get_local_values(average[name]))


def _compute_restarted_values(copy: WeightCopy) -> Tensor:
    """An element that rounds to the parameter's keeps its progress below that precision."""
    current = copy.select_elements(get_local_values(copy.parameter))
    return torch.where(copy.values.to(current.dtype) == current, copy.values, current)


def _get_named_tensors(module: nn.Module) -> dict[str, Tensor]:
    return dict((*module.named_parameters(), *module.named_buffers()))

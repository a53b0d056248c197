"""An unsharded copy, in host memory on rank 0, of a module whose tensors are sharded over ranks."""

import copy
from datetime import timedelta
from typing import Any

import torch
from torch import Tensor, distributed, nn

from blockfed.torch.naming import is_sharded_tensor

# The other ranks wait for rank 0 while it waits for a round, far beyond a default group's timeout.
GROUP_TIMEOUT = timedelta(days=365)


class HostReplica:
    """Every rank must make each call. Only on rank 0 does `module` have the full values."""

    def __init__(self, model: nn.Module) -> None:
        self._group = distributed.new_group(backend="gloo", timeout=GROUP_TIMEOUT)
        self.is_leader = distributed.get_rank() == 0
        self.module: nn.Module = object.__new__(type(model))
        self._model = model
        self._tensors: dict[str, Tensor] = {}
        self._versions: dict[str, int] = {}  # of `_tensors`, when they last equaled the model's
        self.gather_tensors()

    def gather_tensors(self) -> None:
        """Copy the model's structure and values to `module`, one tensor at a time."""
        copies = {}
        for name, tensor in self._list_tensors().items():
            value: Any = tensor.detach()
            if is_sharded_tensor(value):
                value = value.full_tensor()
            if self.is_leader:
                copies[id(tensor)] = self._store_value(name, value, tensor)
        if self.is_leader:
            _copy_structure(self._model, self.module, copies)

    @torch.no_grad()
    def scatter_changes(self) -> None:
        """Copy each tensor that was written in `module` to the model, in place."""
        from torch.distributed.tensor import distribute_tensor  # a slow import

        names = [n for n, tensor in self._tensors.items() if tensor._version != self._versions[n]]
        targets: dict[str, Any] = self._list_tensors()
        for name in self.broadcast_object(names):
            target = targets[name]
            if self.is_leader:
                value, self._versions[name] = self._tensors[name], self._tensors[name]._version
            else:
                value = torch.empty(target.shape, dtype=target.dtype, device="cpu")
            value = value.detach().clone()  # a collective counts as a write
            distributed.broadcast(value.view(-1).view(torch.uint8), 0, self._group)
            if is_sharded_tensor(target):
                value = distribute_tensor(value, target.device_mesh, target.placements)
            target.copy_(value)

    def broadcast_object(self, value: Any) -> Any:
        """Return the `value` of rank 0."""
        values = [value]
        distributed.broadcast_object_list(values, 0, self._group)
        return values[0]

    def _list_tensors(self) -> dict[str, Tensor]:
        """Return each persistent tensor once. `state_dict` reshards what a forward pass left."""
        state = self._model.state_dict(keep_vars=True)
        names = {id(value): name for name, value in state.items() if isinstance(value, Tensor)}
        return {name: state[name] for name in names.values()}

    def _store_value(self, name: str, value: Tensor, original: Tensor) -> Tensor:
        stored = self._tensors.get(name)
        if stored is None or (stored.shape, stored.dtype) != (value.shape, value.dtype):
            stored = torch.empty(value.shape, dtype=value.dtype, device="cpu")
            if isinstance(original, nn.Parameter):
                stored = nn.Parameter(stored, requires_grad=False)
        stored.requires_grad_(False).copy_(value).requires_grad_(original.requires_grad)
        self._tensors[name], self._versions[name] = stored, stored._version
        return stored


def _copy_structure(source: nn.Module, target: nn.Module, tensors: dict[int, Tensor]) -> nn.Module:
    """Make `target` a shallow copy of `source` that has `tensors`, by the IDs that they replace."""
    attributes = vars(target)
    attributes.update(vars(source))
    for key in ("_parameters", "_buffers"):
        attributes[key] = {name: tensors.get(id(x), x) for name, x in attributes[key].items()}
    attributes["_modules"] = copy.copy(source._modules)
    for name, child in source._modules.items():
        if child is not None:
            target._modules[name] = _copy_structure(child, object.__new__(type(child)), tensors)
    return target

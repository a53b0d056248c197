"""An unsharded copy, in host memory on rank 0, of a module whose tensors are sharded over ranks."""

import copy
import logging
import sys
from collections.abc import Callable, Collection
from typing import Any

import torch
from torch import Tensor, distributed, nn
from torch.utils.weak import WeakTensorKeyDictionary

from blockfed.torch.module.last_binding import match_renamed_tensors
from blockfed.torch.optim.edit_check import EditLog
from blockfed.torch.optim.optimizers import discover_optimizers
from blockfed.torch.optim.weight_copies import TensorWriter
from blockfed.torch.parallel.boundary_shards import BoundaryShards
from blockfed.torch.parallel.exit_barrier import NO_MATCH, BoundaryMatch, ExitBarrier, ExitReport
from blockfed.torch.parallel.group_pool import GROUP_TIMEOUT, acquire_group
from blockfed.torch.tensors.naming import is_sharded_tensor

logger = logging.getLogger(__name__)

_trained_tensors: Any = WeakTensorKeyDictionary()  # by host tensor


class HostCopy:
    """Every rank must make each call. Only on rank 0 does `module` have the full values."""

    def __init__(self, model: nn.Module) -> None:
        self.group = acquire_group(GROUP_TIMEOUT)
        self._is_owner = distributed.get_rank() == 0
        self.module: nn.Module = object.__new__(type(model))
        self._model = model
        self._tensors: dict[str, Tensor] = {}
        self._versions: dict[str, int] = {}  # of `_tensors`, when they last equaled the model's
        self._averaged_names: set[str] = set()  # of the buffers that differ between the ranks
        self._boundary_count = 0
        self._private_names: Collection[str] = ()  # in the schema
        self._private_shards = BoundaryShards()
        self.edit_logs: list[EditLog] = []  # in the same order on every rank
        discover_optimizers()
        self.gather_tensors()
        self.exit_barrier = ExitBarrier()

    def watch_private_tensors(
        self, schema_names: Collection[str], save: Callable[[], None]
    ) -> None:
        """If an exit cannot gather the shards, `module` still gets these from the last boundary.

        `save` then runs on the owner's barrier thread, because its main thread may be blocked.
        """

        def save_boundary(group: Any) -> None:
            values = self._private_shards.gather_values(group)
            if values and self._is_owner:
                with torch.no_grad():
                    for name, value in values.items():
                        self._tensors[name].copy_(value)
                save()

        self._private_names = schema_names
        self._watch_private_shards()
        self.exit_barrier.on_failure = save_boundary

    def record_boundary(self) -> None:
        self._boundary_count += 1
        self._private_shards.record_boundary(self._boundary_count)

    def gather_tensors(self) -> None:
        """Copy the model's structure and values to `module`, one tensor at a time."""
        copies = {}
        for name, tensor in self._list_tensors().items():
            value = self._gather_value(tensor)
            if self._is_owner:
                copies[id(tensor)] = self._store_value(name, value, tensor)
        if self._is_owner:
            _copy_structure(self._model, self.module, copies)
        self._watch_private_shards()
        for log in self.edit_logs:
            edits = [log.find_local_edits()] * self.group.size()
            distributed.all_gather_object(edits, edits[0], self.group)
            log.gathered_edits = edits

    def gather_named_tensors(self, schema_names: Collection[str]) -> None:
        """Update the tensors with `schema_names` in `module`: all, or none if a rank fails."""
        tensors, values = self._list_tensors(), {}
        for name, tensor in self._select_tensors(schema_names).items():
            value = self._gather_value(tensor)
            if self._is_owner:
                values[name] = value.cpu()
        if self._is_owner:
            for name, value in values.items():
                self._store_value(name, value, tensors[name])
            copies = {id(x): self._tensors[n] for n, x in tensors.items() if n in self._tensors}
            _copy_structure(self._model, self.module, copies)

    def gather_after_interruption(
        self, match: BoundaryMatch, has_failed: bool, step_count: int, gather: Callable[[], None]
    ) -> BoundaryMatch:
        """Return which tensors of `module` now have the shards of one boundary, from every rank.

        `gather` runs once all ranks have left the loop, and must call `gather_tensors`.
        """
        if sys.is_finalizing() or not distributed.is_initialized():
            return NO_MATCH
        try:
            tensors: Any = self._list_tensors().values()
            meshes = {tensor.device_mesh for tensor in tensors if is_sharded_tensor(tensor)}
            groups = [self.group, *(group for mesh in meshes for group in mesh.get_all_groups())]
            names = frozenset(group.group_name for group in groups)
            report = ExitReport(match, self._boundary_count, step_count, has_failed, names)
            match = self.exit_barrier.wait_for_ranks(report)
            gather()
        except RuntimeError as error:
            logger.error("the shards' training since their last gather was not saved: %s", error)
            return NO_MATCH
        return match

    def mark_averaged_buffers(self) -> None:
        """Make the next scatter give every rank the buffers' means, which are saved and sent."""
        self._versions |= dict.fromkeys(self._averaged_names, -1)
        self._averaged_names = set()

    @torch.no_grad()
    def scatter_changes(self) -> None:
        """Copy each tensor that was written in `module` to the model, in place."""
        from torch.distributed.tensor import distribute_tensor  # a slow import

        names = [n for n, tensor in self._tensors.items() if tensor._version != self._versions[n]]
        targets: dict[str, Any] = self._list_tensors()
        writer = TensorWriter(self._model)
        message = [names]
        distributed.broadcast_object_list(message, 0, self.group)
        for name in message[0]:
            target = targets[name]
            if self._is_owner:
                value, self._versions[name] = self._tensors[name], self._tensors[name]._version
            else:
                value = torch.empty(target.shape, dtype=target.dtype, device="cpu")
            value = value.detach().clone()  # a collective counts as a write
            distributed.broadcast(value.view(-1).view(torch.uint8), 0, self.group)
            if is_sharded_tensor(target):
                value = distribute_tensor(value, target.device_mesh, target.placements)
            writer.write_tensor(target, value)

    def _gather_value(self, tensor: Tensor) -> Any:
        value: Any = tensor.detach()
        if is_sharded_tensor(value):
            # An offloaded shard is in host memory, which NCCL cannot read.
            return value.to(value.device_mesh.device_type).full_tensor()
        if value.is_floating_point() and not isinstance(tensor, nn.Parameter):
            return self._average_buffer(value)
        return value

    def _average_buffer(self, value: Tensor) -> Tensor:
        """FSDP2 does not synchronize buffers, so each rank has the statistics of its own data."""
        total = value.to("cpu", torch.float64, copy=True).contiguous()
        distributed.all_reduce(total, group=self.group)
        return (total / distributed.get_world_size()).to(value.dtype)

    def _list_tensors(self) -> dict[str, Tensor]:
        """Return each persistent tensor once. `state_dict` reshards what a forward pass left."""
        state = self._model.state_dict(keep_vars=True)
        names = {id(value): name for name, value in state.items() if isinstance(value, Tensor)}
        return {name: state[name] for name in names.values()}

    def _select_tensors(self, schema_names: Collection[str]) -> dict[str, Tensor]:
        state = self._model.state_dict(keep_vars=True)
        ids = {id(state[name]) for name in match_renamed_tensors(schema_names, state).values()}
        return {name: tensor for name, tensor in self._list_tensors().items() if id(tensor) in ids}

    def _watch_private_shards(self) -> None:
        if self._private_names:
            self._private_shards.watch_tensors(self._select_tensors(self._private_names))

    def _store_value(self, name: str, value: Tensor, original: Tensor) -> Tensor:
        stored = self._tensors.get(name)
        if stored is None or (stored.shape, stored.dtype) != (value.shape, value.dtype):
            stored = torch.empty(value.shape, dtype=value.dtype, device="cpu")
            if isinstance(original, nn.Parameter):
                stored = nn.Parameter(stored, requires_grad=False)
        stored.requires_grad_(False).copy_(value).requires_grad_(original.requires_grad)
        self._tensors[name], self._versions[name] = stored, stored._version
        is_buffer = not (isinstance(original, nn.Parameter) or is_sharded_tensor(original))
        if is_buffer and not torch.equal(stored, original.detach().cpu()):
            self._averaged_names.add(name)
        placements = getattr(original, "placements", ())
        if all(placement.is_replicate() or placement.is_shard(0) for placement in placements):
            _trained_tensors[stored] = original
        return stored


def get_trained_tensor(tensor: Tensor) -> Tensor:
    """Return the tensor that training changes, whose local values are the first of `tensor`."""
    trained_tensor: Tensor = _trained_tensors.get(tensor, tensor)
    return trained_tensor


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

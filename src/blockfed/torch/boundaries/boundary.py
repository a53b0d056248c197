"""Proves that a module has the values of its last boundary, the only ones that are sent or saved.

A boundary is a point at which the program declares its values valid, such as `finish_step`. See
journal/step-boundaries.md.
"""

from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, nullcontext
from operator import attrgetter
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn

from blockfed.torch.module.binding import PRUNED_SUFFIX, ModelBinding
from blockfed.torch.module.evaluation_state import enter_training_mode
from blockfed.torch.module.module_tree import create_tree_check
from blockfed.torch.optim.dp_guard import find_guard
from blockfed.torch.tensors.arrays import synchronize_devices
from blockfed.torch.tensors.checksums import (
    ChecksumReader,
    Checksums,
    group_by_type,
)
from blockfed.torch.tensors.naming import is_sharded_tensor
from blockfed.torch.tensors.native import PLAIN_TYPES
from blockfed.torch.tensors.quantized import is_quantized_tensor
from blockfed.torch.tensors.tensor_file import TensorFile

MAX_COPIED_INTEGER_COUNT = 1 << 16  # a larger integer buffer holds packed weights, not statistics

Tensors = dict[str, Tensor]  # by path in the module

_get_layout = attrgetter("shape", "dtype", "device")


class Boundary:
    """Each rank has one for its own module or shards. No method involves a collective.

    Call `can_restore` and `restore_values` inside `enter_training_mode`.
    """

    def __init__(self, model: nn.Module, directory: Path | None = None) -> None:
        self.private_paths: Collection[str] = ()  # set it before the first `record_state`
        self.frozen_paths: Collection[str] = ()  # likewise; the frozen base is never sent
        self._model, self._directory = model, directory
        self._shared, self._private = _Record(), _Record()
        self._sharded_tensors: dict[str, Any] = {}
        self._is_unchanged: Callable[[], bool] | None = None  # since `_records` was listed
        self._has_check = True
        self._records: list[tuple[_Record, Tensors, Tensors]] = []

    @property
    def has_copy(self) -> bool:
        return self._shared.copy is not None

    def record_state(self) -> None:
        """Mark a boundary, which must also follow each load. It synchronizes no device."""
        if not (self._is_unchanged and self._is_unchanged()):
            self._records = self._list_records()
            self._has_check = self._has_check and not self._sharded_tensors
            self._is_unchanged = create_tree_check(self._model) if self._has_check else None
            self._has_check = self._is_unchanged is not None
        for record, parameters, buffers in self._records:
            record.record_state(parameters, buffers)

    def record_private_buffers(self) -> None:
        """Move their boundary, if the private parameters are still at it."""
        for record, parameters, buffers in self._list_records(is_private_only=True):
            if record.matches_parameters(parameters):
                record.record_state(parameters, buffers)

    def copy_values(self) -> None:
        """Mark a boundary, and copy the parameters to an unnamed file until the next one."""
        with enter_training_mode(self._model):
            for record, parameters, buffers in self._list_records():
                record.record_state(parameters, buffers)
            for record, parameters, _ in self._list_records():
                record.copy_parameters(parameters, self._directory)

    def matches_module(self, is_private_only: bool = False) -> bool:
        """Return whether every parameter has the bits that it had at the last boundary."""
        records = self._list_records(is_private_only)
        return all(record.matches_parameters(x) for record, x, _ in records)

    def can_restore(self, is_private_only: bool = False) -> bool:
        """Return what `restore_values` would return, without a write."""
        return all(record.can_restore(*x) for record, *x in self._list_records(is_private_only))

    def restore_values(self, is_private_only: bool = False) -> bool:
        """Give the module the last boundary's values, or write nothing and return False.

        Like the program's own undoing of an edit, this leaves the trainer's weight copies alone.
        """
        if not self.can_restore(is_private_only):
            return False
        # The guard has not seen a temporary edit, so it accepts the values without that edit.
        guard = find_guard(self._model)
        with guard.allow_changes() if guard and guard.matches_tensors() else nullcontext():
            for record, parameters, buffers in self._list_records(is_private_only):
                record.restore_values(parameters, buffers)
        return True

    @contextmanager
    def follow_change(self) -> Iterator[None]:
        """Move the boundary along with a valid write of parameters, if they matched it before."""
        states = [
            (record.matches_parameters(parameters), record.copy is not None)
            for record, parameters, _ in self._list_records()
        ]
        for record in (self._shared, self._private):
            record.checksums = record.copy = None
        yield
        records = self._list_records()
        for (record, parameters, _), (was_match, had_copy) in zip(records, states, strict=True):
            if was_match:
                record.record_parameters(parameters)
            if was_match and had_copy:
                record.copy_parameters(parameters, self._directory)

    def release_views(self) -> None:
        self._is_unchanged, self._records = None, []
        for record in (self._shared, self._private):
            record.release_views()

    def discard_state(self) -> None:
        """Free the copies. Nothing matches until the next boundary."""
        self._shared, self._private = _Record(), _Record()
        self._is_unchanged, self._records = None, []

    def _list_records(
        self, is_private_only: bool = False
    ) -> list[tuple["_Record", Tensors, Tensors]]:
        """Return each record with the current tensors that get a checksum, and a copy."""
        parameters: Tensors = {}
        buffers: Tensors = {}
        self._collect_tensors(self._model, "", parameters, buffers, {id(None)})
        private_parameters, private_buffers = (
            {path: tensors.pop(path) for path in self.private_paths if path in tensors}
            for tensors in (parameters, buffers)
        )
        records = [(self._private, private_parameters, private_buffers)]
        return records if is_private_only else [*records, (self._shared, parameters, buffers)]

    def _collect_tensors(
        self, module: Any, prefix: str, parameters: Tensors, buffers: Tensors, known_ids: set[int]
    ) -> None:
        """The paths are those of `named_parameters` and `named_buffers`, which are too slow."""
        for members, target in ((module._parameters, parameters), (module._buffers, buffers)):
            for name, tensor in members.items():
                if id(tensor) in known_ids or name in module._non_persistent_buffers_set:
                    continue
                known_ids.add(id(tensor))
                if (path := prefix + name) in self.frozen_paths:
                    continue
                if type(tensor) not in PLAIN_TYPES or path in self._sharded_tensors:
                    tensor = self._unwrap_tensor(path, tensor)
                if tensor is not None:
                    is_packed = target is buffers and _is_packed_buffer(tensor)
                    (parameters if is_packed else target)[path] = tensor
        for name, child in module._modules.items():
            if id(child) not in known_ids:
                known_ids.add(id(child))
                self._collect_tensors(child, f"{prefix}{name}.", parameters, buffers, known_ids)

    def _unwrap_tensor(self, path: str, tensor: Any) -> Any:
        """Return the plain tensor with this rank's values, or None if those are never sent."""
        if is_sharded_tensor(tensor):
            self._sharded_tensors[path] = tensor
        if path in self._sharded_tensors:  # in a forward pass, FSDP2 registers an unsharded copy
            tensor = self._sharded_tensors[path]._local_tensor
        if nn.parameter.is_lazy(tensor) or is_quantized_tensor(tensor):
            return None
        if hasattr(tensor, "__tensor_flatten__"):  # a trainable wrapper, which has no storage
            return self._unwrap_tensor("", getattr(tensor, tensor.__tensor_flatten__()[0][0]))
        return tensor


class _Record:
    """What is known of the shared or the private tensors at the last boundary."""

    def __init__(self) -> None:
        self.checksums: Checksums | None = None
        self.copy: Tensors | None = None
        self.reader = ChecksumReader()
        self._buffers: Tensors = {}  # copies, because a forward pass changes statistics
        self._layout: object = None  # of `_buffers`
        self._sources: Tensors | None = None  # the module's buffers in `_groups`
        self._groups: list[tuple[list[Tensor], list[Tensor]]] = []  # copies and sources, by type

    def record_state(self, parameters: Tensors, buffers: Tensors) -> None:
        self.checksums = self.copy = None  # in case of an interruption
        if buffers or self._buffers:
            self._copy_buffers(buffers)
        self.record_parameters(parameters)

    @torch.inference_mode()  # a validation may have created a buffer in that mode
    def _copy_buffers(self, buffers: Tensors) -> None:
        layout = list(buffers), list(map(_get_layout, buffers.values()))
        if layout != self._layout:
            self._buffers = {path: torch.empty_like(buffer) for path, buffer in buffers.items()}
            self._layout, self._sources = layout, None
        if buffers is not self._sources:
            groups = map(group_by_type, (self._buffers.values(), buffers.values()))
            self._groups, self._sources = list(zip(*groups, strict=True)), buffers
        for targets, sources in self._groups:
            torch._foreach_copy_(targets, sources)

    def release_views(self) -> None:
        self.reader, self._sources, self._groups = ChecksumReader(), None, []

    def record_parameters(self, parameters: Tensors) -> None:
        self.checksums = self.reader.compute_checksums(parameters.values())

    def copy_parameters(self, parameters: Tensors, directory: Path | None) -> None:
        file = TensorFile(directory)
        file.write_tensors(parameters)
        self.copy = file.map_tensors()

    def matches_parameters(self, parameters: Tensors) -> bool:
        synchronize_devices(parameters.values())  # an edit may be on another stream
        return self.checksums is not None and self.reader.matches_tensors(
            self.checksums, parameters.values()
        )

    def can_restore(self, parameters: Tensors, buffers: Tensors) -> bool:
        if _describe_tensors(buffers) != _describe_tensors(self._buffers):
            return False
        if self.copy and _describe_tensors(parameters) == _describe_tensors(self.copy):
            return True
        return self.matches_parameters(parameters)

    def restore_values(self, parameters: Tensors, buffers: Tensors) -> None:
        sources, targets = self._buffers, parameters | buffers
        if self.copy and not self.matches_parameters(parameters):
            sources = sources | self.copy
        with torch.inference_mode():
            for path, source in sources.items():
                # An expanded tensor has stride 0 and refuses a write to its repeated elements.
                index = tuple(slice(None if stride else 1) for stride in targets[path].stride())
                targets[path].detach()[index].copy_(source[index])


def find_private_paths(binding: ModelBinding) -> list[str]:
    ids, model = set(map(id, binding.private_tensors.values())), binding.model
    tensors = (*model.named_parameters(), *model.named_buffers())
    return [path + suffix for path, x in tensors if id(x) in ids for suffix in ("", PRUNED_SUFFIX)]


def find_frozen_base_paths(binding: ModelBinding) -> set[str]:
    ids, model = set(map(id, binding.frozen_tensors.values())), binding.model
    return {path for path, x in (*model.named_parameters(), *model.named_buffers()) if id(x) in ids}


def _is_packed_buffer(buffer: Tensor) -> bool:
    return not buffer.is_floating_point() and buffer.numel() > MAX_COPIED_INTEGER_COUNT


def _describe_tensors(tensors: Tensors) -> dict[str, object]:
    return {path: (x.shape, x.dtype) for path, x in tensors.items()}

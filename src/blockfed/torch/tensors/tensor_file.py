"""Temporary copies of tensors on disk."""

import mmap
import tempfile
import weakref
from collections.abc import Iterator, Mapping
from pathlib import Path

import torch
from torch import Tensor

from blockfed.storage.files import WRITE_BYTES
from blockfed.torch.tensors.arrays import synchronize_devices


class TensorFile(Mapping[str, Tensor]):
    """An unnamed file, so that the copies take no host memory and never outlive the process."""

    def __init__(self, directory: Path | None = None) -> None:
        self._file = tempfile.TemporaryFile(dir=directory)  # noqa: SIM115
        weakref.finalize(self, self._file.close).atexit = False
        self._entries: dict[str, tuple[int, torch.dtype, torch.Size]] = {}
        self._size = 0

    def write_tensors(self, tensors: Mapping[str, Tensor]) -> None:
        synchronize_devices(tensors.values())  # a step on another stream may still be writing
        # One buffer for all tensors: the first write to new pages costs more than the copy.
        size = max((tensor.nbytes for tensor in tensors.values()), default=0)
        buffer = torch.empty(size, dtype=torch.uint8, device="cpu")
        for name, tensor in tensors.items():
            self._size = self._file.seek(self._size + -self._size % mmap.ALLOCATIONGRANULARITY)
            self._entries[name] = self._size, tensor.dtype, tensor.shape
            values = tensor.detach().resolve_conj().resolve_neg()
            if not (values.is_cpu and values.is_contiguous()):
                values = buffer[: tensor.nbytes].view(tensor.dtype).view(tensor.shape).copy_(values)
            content = _view_bytes(values)
            for start in range(0, len(content), WRITE_BYTES):
                self._size += self._file.write(content[start : start + WRITE_BYTES])
        self._file.flush()

    def __getitem__(self, name: str) -> Tensor:
        offset, dtype, shape = self._entries[name]
        if not (size := shape.numel() * dtype.itemsize):
            return torch.empty(shape, dtype=dtype, device="cpu")
        memory = mmap.mmap(self._file.fileno(), size, access=mmap.ACCESS_COPY, offset=offset)
        return torch.frombuffer(memory, dtype=dtype).view(shape)

    def map_tensors(self) -> dict[str, Tensor]:
        """Return every tensor as a view of one mapping, which uses one file descriptor."""
        if not any(shape.numel() for _, _, shape in self._entries.values()):
            return dict(self)
        memory = mmap.mmap(self._file.fileno(), 0, access=mmap.ACCESS_COPY)
        content = torch.frombuffer(memory, dtype=torch.uint8)
        return {
            name: content[offset : offset + shape.numel() * dtype.itemsize].view(dtype).view(shape)
            if shape.numel()
            else self[name]
            for name, (offset, dtype, shape) in self._entries.items()
        }

    def __iter__(self) -> Iterator[str]:
        return iter(self._entries)

    def __len__(self) -> int:
        return len(self._entries)


def copy_to_file(tensors: Mapping[str, Tensor], directory: Path) -> dict[str, Tensor]:
    """Return copies that take no host memory until they are read, unless the disk is full."""
    try:
        file = TensorFile(directory)
        file.write_tensors(tensors)
        return file.map_tensors()
    except OSError:
        return {name: value.detach().to("cpu", copy=True) for name, value in tensors.items()}


def _view_bytes(values: Tensor) -> memoryview:
    """`values` is contiguous, which permits any stride if it has one element."""
    return values.as_strided((values.numel(),), (1,)).view(torch.uint8).numpy().data

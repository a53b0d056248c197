"""Temporary copies of tensors on disk."""

import tempfile
import weakref
from collections.abc import Iterator, Mapping
from pathlib import Path

import torch
from torch import Tensor


class TensorFile(Mapping[str, Tensor]):
    """An unnamed file, so that the copies take no host memory and never outlive the process."""

    def __init__(self, directory: Path | None = None) -> None:
        self._file = tempfile.TemporaryFile(dir=directory)  # noqa: SIM115
        weakref.finalize(self, self._file.close).atexit = False
        self._entries: dict[str, tuple[int, torch.dtype, torch.Size]] = {}
        self._size = 0

    def write_tensors(self, tensors: Mapping[str, Tensor]) -> None:
        for device in {tensor.device for tensor in tensors.values() if tensor.is_cuda}:
            torch.cuda.synchronize(device)  # a step on another stream may still be writing
        self._file.seek(self._size)
        for name, tensor in tensors.items():
            self._entries[name] = self._size, tensor.dtype, tensor.shape
            values = torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu")
            self._size += self._file.write(_view_bytes(values.copy_(tensor.detach())))
        self._file.flush()

    def __getitem__(self, name: str) -> Tensor:
        offset, dtype, shape = self._entries[name]
        values = torch.empty(shape, dtype=dtype, device="cpu")
        self._file.seek(offset)
        self._file.readinto(_view_bytes(values))
        return values

    def __iter__(self) -> Iterator[str]:
        return iter(self._entries)

    def __len__(self) -> int:
        return len(self._entries)


def _view_bytes(values: Tensor) -> memoryview:
    return values.view(-1).view(torch.uint8).numpy().data

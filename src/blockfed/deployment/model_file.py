"""Reads and writes safetensors files, one tensor at a time."""

import json
import os
import struct
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray
from safetensors import SafetensorError, safe_open

from blockfed.errors import ConfigurationError
from blockfed.files import TEMPORARY_SUFFIX
from blockfed.model.schema import DTYPES, TensorHeader


class ModelFile(Mapping[str, NDArray[Any]]):
    """A safetensors file's tensors, each read from the disk when it is accessed."""

    def __init__(self, path: Path) -> None:
        try:
            self._file = cast(Any, safe_open(path, framework="numpy"))
        except (OSError, SafetensorError) as error:
            raise ConfigurationError(f"cannot read {path} as a safetensors file: {error}") from None
        self.metadata: dict[str, str] = self._file.metadata() or {}
        slices = {name: self._file.get_slice(name) for name in self._file.keys()}  # noqa: SIM118
        self.headers = {
            name: TensorHeader(dtype=tensor.get_dtype(), shape=tensor.get_shape())
            for name, tensor in slices.items()
        }

    def __getitem__(self, name: str) -> NDArray[Any]:
        if name not in self.headers:
            raise KeyError(name)
        return np.asarray(self._file.get_tensor(name))

    def __contains__(self, name: object) -> bool:
        return name in self.headers

    def __iter__(self) -> Iterator[str]:
        return iter(self.headers)

    def __len__(self) -> int:
        return len(self.headers)


def write_safetensors(
    path: Path,
    headers: Mapping[str, TensorHeader],
    read_tensor: Callable[[str], NDArray[Any]],
    metadata: Mapping[str, str] | None = None,
) -> None:
    """Replace `path` atomically. The library's own writer needs every tensor in memory at once."""
    # Wider elements go first, which aligns every tensor.
    names = sorted(headers, key=lambda name: (-DTYPES[headers[name].dtype].itemsize, name))
    index: dict[str, Any] = {"__metadata__": dict(metadata)} if metadata else {}
    offset = 0
    for name in names:
        header = headers[name]
        end = offset + header.element_count * DTYPES[header.dtype].itemsize
        index[name] = {"dtype": header.dtype, "shape": header.shape, "data_offsets": [offset, end]}
        offset = end
    encoded_index = json.dumps(index, separators=(",", ":")).encode()
    encoded_index += b" " * (-len(encoded_index) % 8)

    temporary_path = path.with_name(f"{path.name}.{os.getpid()}{TEMPORARY_SUFFIX}")
    try:
        with temporary_path.open("wb") as file:
            file.write(struct.pack("<Q", len(encoded_index)) + encoded_index)
            for name in names:
                tensor = np.ascontiguousarray(read_tensor(name), DTYPES[headers[name].dtype])
                file.write(tensor.reshape(headers[name].element_count).view(np.uint8).data)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)

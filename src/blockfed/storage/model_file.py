"""Reads and writes safetensors files, one tensor at a time."""

import json
import mmap
import struct
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray
from safetensors import SafetensorError, safe_open

from blockfed.errors import ConfigurationError
from blockfed.model.dtypes import NUMPY_NAMES, describe_unsupported_dtype, get_dtype
from blockfed.model.schema import TensorHeader
from blockfed.storage.files import WRITE_BYTES, stage_file


class ModelFile(Mapping[str, NDArray[Any]]):
    """A safetensors file's tensors, as read-only views of its mapping."""

    def __init__(self, path: Path) -> None:
        try:
            file = cast(Any, safe_open(path, framework="numpy"))
        except (OSError, SafetensorError) as error:
            raise ConfigurationError(f"cannot read {path} as a safetensors file: {error}") from None
        self.metadata: dict[str, str] = file.metadata() or {}
        slices = {name: file.get_slice(name) for name in file.keys()}  # noqa: SIM118
        self.headers = {
            name: TensorHeader(dtype=tensor.get_dtype(), shape=tensor.get_shape())
            for name, tensor in slices.items()
        }
        # The library has validated the header, but copies each tensor and exposes no offsets.
        with path.open("rb") as stream:
            (header_size,) = struct.unpack("<Q", stream.read(8))
            self._index = json.loads(stream.read(header_size))
            mapping = mmap.mmap(stream.fileno(), 0, access=mmap.ACCESS_READ)
        self._content = memoryview(mapping)[8 + header_size :]

    def __getitem__(self, name: str) -> NDArray[Any]:
        header = self.headers[name]
        if header.dtype not in NUMPY_NAMES:
            raise ConfigurationError(describe_unsupported_dtype(name, header.dtype))
        start, stop = self._index[name]["data_offsets"]
        return np.frombuffer(self._content[start:stop], get_dtype(header.dtype)).reshape(
            header.shape
        )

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
    """Replace `path` durably, with mode 0600. The library's writer needs all tensors at once."""
    # Wider elements go first, which aligns every tensor.
    names = sorted(headers, key=lambda name: (-get_dtype(headers[name].dtype).itemsize, name))
    index: dict[str, Any] = {"__metadata__": dict(metadata)} if metadata else {}
    offset = 0
    for name in names:
        header = headers[name]
        end = offset + header.element_count * get_dtype(header.dtype).itemsize
        index[name] = {"dtype": header.dtype, "shape": header.shape, "data_offsets": [offset, end]}
        offset = end
    encoded_index = json.dumps(index, separators=(",", ":")).encode()
    encoded_index += b" " * (-len(encoded_index) % 8)

    with stage_file(path) as staged_path, staged_path.open("wb") as file:
        file.write(struct.pack("<Q", len(encoded_index)) + encoded_index)
        for name in names:
            tensor = np.ascontiguousarray(read_tensor(name), get_dtype(headers[name].dtype))
            content = tensor.reshape(headers[name].element_count).view(np.uint8)
            # The copy makes a mapped source resident. Otherwise Linux writes it page by page.
            for start in range(0, len(content), WRITE_BYTES):
                file.write(content[start : start + WRITE_BYTES].tobytes())

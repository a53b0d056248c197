"""The tensors of one version in a site's memory. See journal/site-throughput.md."""

import mmap
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.codec.kernels import view_values
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.dtypes import get_dtype
from blockfed.model.layout import Chunk, Layout
from blockfed.model.schema import TensorKind
from blockfed.storage.chunk_file import ChunkFile


class TensorBuffer:
    """Several threads fill it, chunk by chunk. Only the loaded chunks become resident.

    The tensors are copies: reading a mapped file that is truncated or unreachable ends the process
    with SIGBUS. The float32 master values of 16-bit tensors are not kept.
    """

    def __init__(self, layout: Layout) -> None:
        self.tensors: dict[str, NDArray[Any]] = {}
        self.checksums: dict[int, int] = {}  # of the loaded chunks, by index
        self._content = _allocate_bytes(layout.size)
        rounded_content, offset = _allocate_bytes(layout.size // 2), 0
        for name in (name for block in layout.blocks.values() for name in block.tensor_names):
            tensor = layout.schema.tensors[name]
            if tensor.kind is TensorKind.CONSTANT or tensor.dtype == "F32":
                self.tensors[name] = layout.view_tensor(self._content, name)
            else:
                values = rounded_content[offset : offset + 2 * tensor.element_count]
                self.tensors[name] = values.view(get_dtype(tensor.dtype)).reshape(tensor.shape)
                offset += values.nbytes

    def load_payload(self, chunk: Chunk, payload: memoryview) -> None:
        if _is_rounded(chunk):
            for piece in chunk.slices:
                values = self.tensors[piece.name].reshape(-1)
                values[piece.start : piece.stop] = view_values(payload)[piece.chunk_range]
        else:
            self._view_chunk(chunk)[:] = np.frombuffer(payload, np.uint8)
        self.checksums[chunk.index] = compute_chunk_checksum(chunk.index, payload)

    def load_from_file(self, file: ChunkFile, chunk: Chunk) -> None:
        if _is_rounded(chunk):
            file.read_into(chunk, payload := np.empty(chunk.size, np.uint8).data)
            self.load_payload(chunk, payload)
        else:
            file.read_into(chunk, payload := self._view_chunk(chunk).data)
            self.checksums[chunk.index] = compute_chunk_checksum(chunk.index, payload)

    def _view_chunk(self, chunk: Chunk) -> NDArray[np.uint8]:
        return self._content[chunk.offset : chunk.offset + chunk.size]


def _is_rounded(chunk: Chunk) -> bool:
    return chunk.kind is not TensorKind.CONSTANT and chunk.dtype != "F32"


def _allocate_bytes(size: int) -> NDArray[np.uint8]:
    """Only written pages become resident. Unlike malloc, a mapping is returned to the system."""
    return np.frombuffer(mmap.mmap(-1, max(size, 1), mmap.MAP_PRIVATE), np.uint8)

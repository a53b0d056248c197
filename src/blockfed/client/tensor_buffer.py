"""The tensors of one version in a site's memory. See journal/site-throughput.md."""

import contextlib
import mmap
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.client import chunk_io
from blockfed.codec.kernels import view_values
from blockfed.model.dtypes import get_dtype
from blockfed.model.layout import Chunk, Layout
from blockfed.model.schema import TensorKind
from blockfed.storage.chunk_file import ChunkFile

MIN_HUGE_PAGE_TENSOR_BYTES = 1 << 20  # adjacent tensors can share a huge page


class TensorBuffer:
    """Several threads fill it, chunk by chunk. Only the loaded chunks become resident.

    The tensors are copies: reading a mapped file that is truncated or unreachable ends the process
    with SIGBUS. The float32 master values of 16-bit tensors are not kept.
    """

    def __init__(self, layout: Layout, chunks: Iterable[Chunk]) -> None:
        """`chunks` are those that will be loaded."""
        self.tensors: dict[str, NDArray[Any]] = {}
        self.checksums: dict[int, int] = {}  # of the loaded chunks, by index
        stored, rounded, offset = _Mapping(layout.size), _Mapping(layout.size // 2), 0
        self._content = stored.content
        block_names = {chunk.block for chunk in chunks}
        for name in (name for block in layout.blocks.values() for name in block.tensor_names):
            tensor = layout.schema.tensors[name]
            if tensor.kind is TensorKind.CONSTANT or tensor.dtype == "F32":
                mapping, values = stored, layout.view_tensor(stored.content, name)
            else:
                content = rounded.content[offset : offset + 2 * tensor.element_count]
                mapping, values = rounded, content.view(get_dtype(tensor.dtype))
                offset += content.nbytes
            if tensor.block in block_names and values.nbytes >= MIN_HUGE_PAGE_TENSOR_BYTES:
                mapping.request_huge_pages(values)
            self.tensors[name] = values.reshape(tensor.shape)

    def reserve_content(self, chunk: Chunk) -> memoryview:
        """Return memory for a chunk that is not loaded. If possible, it is that of its tensors."""
        if is_rounded(chunk):
            return np.empty(chunk.size, np.uint8).data
        return self._content[chunk.byte_range].data

    def store_payload(self, file: ChunkFile, chunk: Chunk, payload: memoryview) -> None:
        """Load `payload`, which may come from `reserve_content`, and write it to `file`."""
        copy = None if is_rounded(chunk) else self.reserve_content(chunk)
        self.finish_chunk(chunk, payload, chunk_io.write_chunk(file, chunk, payload, copy))

    def finish_chunk(self, chunk: Chunk, payload: memoryview, checksum: int) -> None:
        """Load `payload`, which is the filled result of `reserve_content`."""
        for piece in chunk.slices if is_rounded(chunk) else ():
            values = self.tensors[piece.name].reshape(-1)
            values[piece.start : piece.stop] = view_values(payload)[piece.chunk_range]
        self.checksums[chunk.index] = checksum


def is_rounded(chunk: Chunk) -> bool:
    return chunk.kind is not TensorKind.CONSTANT and chunk.dtype != "F32"


class _Mapping:
    """Only written pages become resident. Unlike malloc, a mapping is returned to the system."""

    def __init__(self, size: int) -> None:
        self._memory = mmap.mmap(-1, max(size, 1), mmap.MAP_PRIVATE)
        self.content = np.frombuffer(self._memory, np.uint8)

    def request_huge_pages(self, view: NDArray[Any]) -> None:
        """Faulting in small pages costs four times as much as the copy that fills them."""
        start = view.ctypes.data - self.content.ctypes.data
        padding = start % mmap.PAGESIZE
        with contextlib.suppress(AttributeError, OSError):
            self._memory.madvise(mmap.MADV_HUGEPAGE, start - padding, padding + view.nbytes)

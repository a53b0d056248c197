"""A site's file I/O, fused with each chunk's checksum. NumPy replaces a missing C extension.

Separate calls would each cost a pass over memory and a wait for the GIL.
"""

import ctypes
import os
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from blockfed.codec.kernels import Values, view_bytes
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.layout import Chunk
from blockfed.storage.chunk_file import ChunkFile

XXH3_FUNCTION_NAMES = (
    *("XXH3_createState", "XXH3_freeState", "XXH3_64bits_reset_withSeed"),
    *("XXH3_64bits_update", "XXH3_64bits_digest"),
)


def _build_function_table(library: ctypes.CDLL) -> bytes:
    """Prefer the variants that select the CPU's instruction set, where the build has them."""
    functions = [
        getattr(library, f"{name}_dispatch", getattr(library, name)) for name in XXH3_FUNCTION_NAMES
    ]
    return b"".join(bytes(ctypes.cast(function, ctypes.c_void_p)) for function in functions)


try:
    from xxhash import _xxhash  # type: ignore[attr-defined]

    from blockfed.client import _chunk_io

    _chunk_io.bind_functions(_build_function_table(ctypes.CDLL(_xxhash.__file__)))
except (ImportError, AttributeError, OSError):  # no C compiler, or xxhash hides its C interface
    IS_NATIVE = False
else:
    IS_NATIVE = True


class PartSummary(NamedTuple):
    used_bits: int  # the union of the trained values' bits
    is_changed: bool
    is_finite: bool  # of the deltas


class Subtraction(NamedTuple):
    base_checksum: int
    delta_checksum: int
    parts: list[PartSummary]


def read_chunk(file: ChunkFile, chunk: Chunk, output: memoryview) -> int | None:
    """Fill `output` and return its checksum, or None if `file` ends too early."""
    if IS_NATIVE:
        return _chunk_io.read_chunk(_locate_chunk(file, chunk), output)
    if os.preadv(file.descriptor, [output], chunk.offset) < len(output):
        return None
    return compute_chunk_checksum(chunk.index, output)


def write_chunk(
    file: ChunkFile, chunk: Chunk, payload: memoryview, copy: memoryview | None = None
) -> int:
    """Write `payload` to `file` and to `copy`, which may be itself, and return its checksum."""
    if IS_NATIVE:
        copies = () if copy is None else (copy,)
        return _chunk_io.write_chunk(_locate_chunk(file, chunk), payload, *copies)
    file.write_chunk(chunk, payload)
    if copy is not None:
        copy[:] = payload
    return compute_chunk_checksum(chunk.index, payload)


def subtract_base(
    file: ChunkFile, chunk: Chunk, parts: Sequence[Values], output: Values
) -> Subtraction:
    """Set `output` to the concatenation of the contiguous `parts`, minus the chunk in `file`."""
    if IS_NATIVE:
        base_checksum, checksum, fields = _chunk_io.subtract_base(
            _locate_chunk(file, chunk), tuple(part.data for part in parts), output.data
        )
        return Subtraction(base_checksum, checksum, list(map(PartSummary._make, fields)))
    file.read_into(chunk, view_bytes(output))
    base_checksum, summaries, start = compute_chunk_checksum(chunk.index, view_bytes(output)), [], 0
    for part in parts:
        delta = output[start : (start := start + len(part))]
        with np.errstate(all="ignore"):
            np.subtract(part, delta, out=delta)
        used_bits = int(np.bitwise_or.reduce(part.view(np.uint32)))
        summaries.append(PartSummary(used_bits, bool(delta.any()), bool(np.isfinite(delta).all())))
    checksum = compute_chunk_checksum(chunk.index, view_bytes(output))
    return Subtraction(base_checksum, checksum, summaries)


def _locate_chunk(file: ChunkFile, chunk: Chunk) -> tuple[int, int, int]:
    return file.descriptor, chunk.offset, chunk.index

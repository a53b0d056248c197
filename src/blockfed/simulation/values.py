"""Synthetic tensor values, as windows into one random table. See journal/simulator.md."""

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from blockfed.model.codec import GROUP_SIZE, Encoding
from blockfed.model.layout import Chunk
from blockfed.simulation.workload import Workload

# OFFSET_COUNT is prime, so no two sites have the same window for one chunk and base version.
OFFSET_COUNT = 1_048_573
SITE_STRIDE = 648_055

Indexes = slice | NDArray[np.int64]  # a slice selects every element


class ValueTable:
    """The initial model and every delta of a workload: uniform values in [-1, 1)."""

    def __init__(self, workload: Workload) -> None:
        size = OFFSET_COUNT + workload.cluster.chunk_bytes // 4
        self._values = np.random.default_rng(workload.seed).uniform(-1, 1, size).astype(np.float32)
        self._values.flags.writeable = False
        self._encoding = workload.encodings.upload
        if self._encoding is Encoding.BFLOAT16:  # the upper halves of the float32 values
            self._elements: NDArray[np.integer] = (self._values.view(np.uint32) >> 16).astype(
                np.uint16
            )
        elif self._encoding is Encoding.INT8:
            self._elements = np.rint(self._values * 127).astype(np.int8)
            self._scales = (self._values + 3) / np.float32(4 * 127)

    def generate_payload(self, site_index: int, base_version: int, chunk: Chunk) -> memoryview:
        """Return a site's upload in the workload's encoding. Only int8 needs a copy."""
        window = _get_window(site_index, base_version, chunk)
        if self._encoding is Encoding.FLOAT32:
            return self._values[window].data.cast("B")
        elements = self._elements[window]
        if self._encoding is Encoding.BFLOAT16:
            return elements.data.cast("B")
        scales = self._scales[window][: -(-len(elements) // GROUP_SIZE)]
        return memoryview(b"".join([scales.data, elements.data]))

    def decode_delta(
        self, site_index: int, base_version: int, chunk: Chunk, indexes: Indexes
    ) -> NDArray[np.floating]:
        """Return the exact values that `indexes` of an upload denote, without the codec."""
        window = _get_window(site_index, base_version, chunk)
        if self._encoding is Encoding.FLOAT32:
            return self._values[window][indexes]
        elements = self._elements[window][indexes]
        if self._encoding is Encoding.BFLOAT16:
            return (elements.astype(np.uint32) << 16).view(np.float32)
        positions = np.arange(len(elements)) if isinstance(indexes, slice) else indexes
        scales: NDArray[np.float32] = self._scales[window][positions // GROUP_SIZE]
        return scales.astype(np.float64) * elements

    def generate_initial_values(self, name: str, start: int, stop: int) -> NDArray[np.float32]:
        """Return the elements `start:stop` of tensor `name` in version 0."""
        offset = (xxh3_64_intdigest(name.encode()) + start) % OFFSET_COUNT
        head = self._values[offset:OFFSET_COUNT][: stop - start]
        tail_size = stop - start - len(head)
        period = self._values[: min(tail_size, OFFSET_COUNT)]
        return np.concatenate([head, np.resize(period, tail_size)])


def _get_window(site_index: int, base_version: int, chunk: Chunk) -> slice:
    chunk_offset = xxh3_64_intdigest(chunk.index.to_bytes(8), seed=base_version)
    offset = (chunk_offset + site_index * SITE_STRIDE) % OFFSET_COUNT
    return slice(offset, offset + chunk.size // 4)

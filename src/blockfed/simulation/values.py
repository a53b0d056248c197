"""Synthetic tensor values, as windows into one random table. See journal/simulator.md."""

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from blockfed.model.layout import Chunk
from blockfed.simulation.workload import Workload

# OFFSET_COUNT is prime, so no two sites have the same window for one chunk and base version.
OFFSET_COUNT = 1_048_573
SITE_STRIDE = 648_055


class ValueTable:
    """The initial model and every delta of a workload: uniform values in [-1, 1)."""

    def __init__(self, workload: Workload) -> None:
        size = OFFSET_COUNT + workload.cluster.chunk_bytes // 4
        self._values = np.random.default_rng(workload.seed).uniform(-1, 1, size).astype(np.float32)
        self._values.flags.writeable = False

    def view_delta(self, site_index: int, base_version: int, chunk: Chunk) -> NDArray[np.float32]:
        """Return, without a copy, the delta that a site uploads for `chunk`."""
        chunk_offset = xxh3_64_intdigest(chunk.index.to_bytes(8), seed=base_version)
        offset = (chunk_offset + site_index * SITE_STRIDE) % OFFSET_COUNT
        return self._values[offset : offset + chunk.size // 4]

    def generate_initial_values(self, name: str, start: int, stop: int) -> NDArray[np.float32]:
        """Return the elements `start:stop` of tensor `name` in version 0."""
        offset = (xxh3_64_intdigest(name.encode()) + start) % OFFSET_COUNT
        head = self._values[offset:OFFSET_COUNT][: stop - start]
        tail_size = stop - start - len(head)
        period = self._values[: min(tail_size, OFFSET_COUNT)]
        return np.concatenate([head, np.resize(period, tail_size)])

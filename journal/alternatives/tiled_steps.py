"""Bound the gain of receiving, hashing, decoding and checksumming a lossless step in tiles.

Each tile is encoded by itself, which stands for an incremental decoder. A copy stands for the
reception. The bases are cold. Prints the 10th percentile and the median of CPU µs for 2 MiB.
"""

import time
from collections import defaultdict

import numpy as np
from blake3 import blake3
from xxhash import xxh3_64_intdigest

from blockfed.codec import _lossless
from blockfed.simulation.values import ValueTable
from blockfed.simulation.workload import load_workload
from blockfed.transport.runtime import tune_process

CHUNK_VALUES, BASE_COUNT, SAMPLE_COUNT = 1 << 19, 199, 3000
VARIANTS = [(count, is_in_place) for count in (1, 8, 16) for is_in_place in (False, True)]

tune_process(1 << 30)
table = ValueTable(load_workload("tuvara"))
bases = [table._weights[:CHUNK_VALUES].copy() for _ in range(BASE_COUNT)]
output, buffer = np.empty(CHUNK_VALUES, np.float32), np.empty(4 * CHUNK_VALUES, np.uint8).data
tiles = {
    count: [_lossless.encode(x) for x in np.split(table._deltas[:CHUNK_VALUES], count)]
    for count, _ in VARIANTS
}
samples = defaultdict(list)
for index in range(SAMPLE_COUNT):
    tile_count, is_in_place = variant = VARIANTS[index % len(VARIANTS)]
    addends = np.split(bases[index % BASE_COUNT], tile_count)
    results = addends if is_in_place else np.split(output, tile_count)
    started_at = time.thread_time()
    for source, addend, result in zip(tiles[tile_count], addends, results, strict=True):
        step = buffer[: len(source)]
        step[:] = source
        blake3(step).digest()
        _lossless.fold(result, addend, ((step, 1),))
        xxh3_64_intdigest(result)
    samples[variant].append(1e6 * (time.thread_time() - started_at))
for (tile_count, is_in_place), values in samples.items():
    print(f"{tile_count=} {is_in_place=}", np.percentile(values, [10, 50]).round())

"""Compares ways to generate a site's chunks, and measures the rounding error of a float32 fold.

Run from the repository root: python journal/alternatives/simulator_values.py
"""

import statistics
import time

import numpy as np
from xxhash import xxh3_64_intdigest

from blockfed.codec.kernels import fold_chunks, view_bytes

CHUNK_ELEMENTS = 1 << 18
CHUNK_COUNT = 1000
generator = np.random.default_rng(0)
large_table = generator.random(1 << 28, np.float32) * 2 - 1
reused_buffer = large_table[:CHUNK_ELEMENTS]


def view_window(index, offset_count):
    offset = xxh3_64_intdigest(index.to_bytes(8)) % offset_count
    return large_table[offset : offset + CHUNK_ELEMENTS]


SOURCES = {
    "one reused buffer": lambda index: reused_buffer,
    "window, 5 MiB table": lambda index: view_window(index, 1 << 20),
    "window, 1 GiB table": lambda index: view_window(index, (1 << 28) - CHUNK_ELEMENTS),
    "reused buffer times a scalar": lambda index: reused_buffer * np.float32(index + 1),
    "PCG64": lambda index: np.random.default_rng(index).random(CHUNK_ELEMENTS, np.float32),
}


def measure_seconds_per_gigabyte(source):
    """Generate each chunk, checksum it, and read it once more as encryption does."""
    destination = np.empty(CHUNK_ELEMENTS // 16, np.float32)
    started_at = time.process_time()
    for index in range(CHUNK_COUNT):
        values = source(index)
        xxh3_64_intdigest(values)
        for part in values.reshape(16, -1):
            destination[:] = part
    return (time.process_time() - started_at) / (CHUNK_COUNT * CHUNK_ELEMENTS * 4e-9)


def measure_roundoffs(site_count, chunk_count):
    """Return the largest error of a weighted mean, in float32 roundoffs of the mean |delta|."""
    weights = generator.lognormal(0, 1, site_count)
    largest_error = 0
    for chunk in range(chunk_count):
        deltas = [view_window(chunk * site_count + site, 1 << 20) for site in range(site_count)]
        total = fold_chunks(None, [view_bytes(delta) for delta in deltas], weights)
        exact = sum(delta.astype(np.float64) * w for delta, w in zip(deltas, weights, strict=True))
        largest_error = max(largest_error, np.abs(total - exact).max() / weights.sum())
    return largest_error / 2**-25, weights.min() / weights.sum() / 2**-25


timings = {name: [] for name in SOURCES}
for _ in range(5):
    for name, source in SOURCES.items():
        timings[name].append(measure_seconds_per_gigabyte(source))
for name, values in timings.items():
    print(f"{name}: {statistics.median(values):.3f} s/GB ({min(values):.3f}-{max(values):.3f})")
for site_count, chunk_count in ((14, 200), (400, 20), (4000, 2)):
    error, lightest = measure_roundoffs(site_count, chunk_count)
    print(f"{site_count} sites: error {error:.1f}, lightest site's effect {lightest:.0f} roundoffs")

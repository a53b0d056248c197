"""Prints the error on identical terms, and the CPU time, of each limit in journal/summation.md."""

import statistics
import time

import numpy as np

from blockfed.codec import summation
from blockfed.codec.kernels import encode_values, fold_payloads
from blockfed.model.codec import Encoding

# (terms in a segment, uncompensated batches). None is the sequential sum.
VARIANTS = [None, (100, 16), (100, 1), (50, 16), (50, 32), (25, 16), (25, 1)]
GENERATOR = np.random.default_rng(7)


def generate_sums(variant, batches):
    total = None
    if variant:
        summation.MAX_SEGMENT_TERM_COUNT, summation.MAX_UNCOMPENSATED_BATCH_COUNT = variant
    for batch in batches:
        total = summation.add_terms(total, batch) if variant else fold_payloads(total, batch)
        yield total.values if variant else total


def print_errors():
    values = np.float32(GENERATOR.uniform(1, 2, 1 << 15))
    term = encode_values(values), 0.3
    splits = [[first] + [rest] * 40 for first in range(1, 101) for rest in (1, 2, first)]
    for variant in VARIANTS[1:]:
        error = max(
            np.abs(total / (values.astype(float) * 0.3 * count) - 1).max() * 2**24
            for sizes in [*splits, [1] * 10_000]
            for count, total in zip(
                np.cumsum(sizes), generate_sums(variant, ([term] * n for n in sizes)), strict=True
            )
        )
        print(f"{variant}: {error:.1f} roundoffs")


def print_times(encoding, batch_size):
    deltas = (GENERATOR.standard_normal(1 << 19, np.float32) for _ in range(400))
    terms = [(encode_values(delta, encoding), 3) for delta in deltas]
    batches = [terms[start : start + batch_size] for start in range(0, 400, batch_size)]
    times = {variant: [] for variant in (None, (100, 1), (50, 16), (25, 16))}
    for _ in range(9):
        for variant, samples in times.items():
            start = time.process_time()
            for _ in generate_sums(variant, batches):
                pass
            samples.append(1000 * (time.process_time() - start))
    cells = [f"{v}: {statistics.median(t):.1f} ({max(t):.1f}) ms" for v, t in times.items()]
    print(f"{encoding}, {batch_size=}", *cells, sep=" | ")


if __name__ == "__main__":
    print_errors()
    for size in (25, 8, 1):
        print_times(Encoding.LOSSLESS, size)
    for size in (100, 25, 1):
        print_times(Encoding.INT4, size)

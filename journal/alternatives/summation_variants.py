"""Prints the error and the CPU time of each summation in journal/summation.md."""

import time
from functools import partial
from unittest.mock import patch

import numpy as np

from blockfed.codec import summation
from blockfed.codec.kernels import encode_values, fold_payloads
from blockfed.codec.summation import WeightedSum, add_terms
from blockfed.simulation.federation import build_layout
from blockfed.simulation.population import build_sites
from blockfed.simulation.values import ValueTable
from blockfed.simulation.workload import load_workload, resize_sites, scale_workload
from blockfed.transport.runtime import tune_process


def add_sequentially(parent, terms):
    return WeightedSum(fold_payloads(parent and parent.values, terms))


def add_batch_sum(parent, terms, dtype=np.float32):
    values = fold_payloads(None, terms).astype(dtype, copy=False)
    return WeightedSum(np.add(values, parent.values, out=values) if parent else values)


# The function, and MAX_SEQUENTIAL_TERM_COUNT.
VARIANTS = {
    "sequential": (add_sequentially, 0),
    "batch first": (add_batch_sum, 0),
    "float64": (partial(add_batch_sum, dtype=np.float64), 0),
    "Kahan": (add_terms, 0),
    "Kahan above 512": (add_terms, 512),
}


def compute_sum(variant, terms, batch_size):
    (add_batch, threshold), total = VARIANTS[variant], None
    with patch.object(summation, "MAX_SEQUENTIAL_TERM_COUNT", threshold):
        for start in range(0, len(terms), batch_size):
            total = add_batch(total, terms[start : start + batch_size])
    return total.values


def print_errors(site_count):
    """The unit is a float32 roundoff of the sum of absolute terms. The tolerance is 32."""
    workload = scale_workload(resize_sites(load_workload("tuvara"), site_count), 0.00002, None)
    table, sites, errors = ValueTable(workload), build_sites(workload), {}
    for chunk in build_layout(workload).chunks:
        members = [site for site in sites if chunk.block in site.example_counts]
        weights = [site.example_counts[chunk.block] for site in members]
        deltas = np.float32([table.decode_delta(s.index, 0, chunk, slice(None)) for s in members])
        products = deltas * np.float64(weights)[:, None]
        expected, roundoff = products.sum(axis=0), np.abs(products).sum(axis=0) * 2.0**-24
        terms = list(zip(map(encode_values, deltas), weights, strict=True))
        for key in ((variant, batch_size) for variant in VARIANTS for batch_size in (1, 25)):
            error = (np.abs(compute_sum(key[0], terms, key[1]) - expected) / roundoff).max()
            errors[key] = max(errors.get(key, 0), round(float(error), 1))
    print(f"{site_count=}: {errors}")


def print_cpu_times():
    """Milliseconds for 400 float32 terms of one 2 MiB chunk, in five alternating runs."""
    generator = np.random.default_rng(0)
    terms = [(encode_values(generator.random(1 << 19, np.float32)), 3) for _ in range(400)]
    for batch_size in (1, 25):
        times = {variant: [] for variant in VARIANTS}
        for variant in list(VARIANTS) * 5:
            start = time.process_time()
            compute_sum(variant, terms, batch_size)
            times[variant].append(round(1000 * (time.process_time() - start)))
        print(f"{batch_size=}: {times}")


if __name__ == "__main__":
    tune_process()
    print_cpu_times()
    for site_count in (400, 4000, 10_000):
        print_errors(site_count)

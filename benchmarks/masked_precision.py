"""Measures the error and the size of masked updates in the second round of a local cluster.

Usage: `python benchmarks/masked_precision.py SITE_COUNT [WEIGHT_CAPACITY]`. It also runs with
release 0.3.1, without the second argument. Errors are relative root mean squares. The tolerance
of a value is that of docs/simulation.md: half a step for each site, and float32 rounding.
"""

import json
import logging
import shutil
import sys
import tempfile
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.testing import LocalCluster

TIMEOUT = 300
SIZES = {"weight": 270_000, "bias": 1000}  # over 1 MiB, so a block can be narrow
CHUNK_BYTES = 256 << 10
# By block: the example count, and the deltas' standard deviation in round 1, of the weight in
# round 2, and of the bias in both.
BLOCKS = {
    "large-100": (100, 1e-3, 1e-3, 1e-3),
    "large-4000": (4000, 1e-3, 1e-3, 1e-3),
    "small-100": (100, 1e-6, 1e-6, 1e-6),
    "small-4000": (4000, 1e-6, 1e-6, 1e-6),
    "small-bias": (4000, 1e-3, 1e-3, 1e-8),
    "sudden-fall": (4000, 1e-3, 1e-7, 1e-7),
}
CONFIG = f"""
name = "precision"
rounds = {{ duration_seconds = 3600 }}
cluster = {{ chunk_bytes = {CHUNK_BYTES}, batch_delay_seconds = 0.01 }}
secure_aggregation = {{ enabled = true }}
""" + "".join(f'[[blocks]]\nname = "{name}"\ntensors = ["{name}.*"]\n' for name in BLOCKS)


def submit_deltas(directory, round_index, generator):
    """Return the exact deltas by tensor, the uploaded bytes for each value by block, and W."""
    with Client(directory) as client:
        base, trained = client.fetch_version(timeout=TIMEOUT), {}
        for block, (_, *deviations) in BLOCKS.items():
            for kind, deviation in (("weight", deviations[round_index]), ("bias", deviations[2])):
                delta = deviation * generator.standard_normal(SIZES[kind], np.float32)
                trained[f"{block}.{kind}"] = base.tensors[f"{block}.{kind}"] + delta
        counts = {block: values[0] for block, values in BLOCKS.items()}
        client.submit_update(base, trained, counts, timeout=TIMEOUT)
        client.close(persist=False)
    (path,) = directory.glob("outbox/*.json")
    entry = json.loads(path.read_text())
    sizes, header = entry["sizes"], json.loads(entry["declaration"]["envelope"]["header_json"])
    block_bytes = np.reshape([sizes[key] for key in sorted(sizes, key=int)], (len(BLOCKS), -1))
    deltas = {
        name: values.astype(np.float64) - base.tensors[name] for name, values in trained.items()
    }
    for name in ("outbox", "cache"):
        shutil.rmtree(directory / name)
    return deltas, block_bytes.sum(axis=1) / sum(SIZES.values()), header["weight_capacity"]


def measure_precision(directory, site_count, capacity=None):
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(CONFIG)
    values = {f"{b}.{kind}": np.zeros(n, np.float32) for b in BLOCKS for kind, n in SIZES.items()}
    save_file(values, model_path)
    generator = np.random.default_rng(0)
    with LocalCluster(config_path, model_path, directory, 1, 1) as cluster:
        sites = [cluster.enroll_site(f"site-{index}") for index in range(site_count)]
        if capacity:
            cluster.operator.pause_rounds(TIMEOUT)
            cluster.operator.set_weight_capacity(capacity, TIMEOUT)
        for round_index in range(2):
            means, value_bytes = {name: np.zeros(len(v)) for name, v in values.items()}, 0
            magnitudes = {name: np.zeros(len(v)) for name, v in values.items()}
            for site in sites:
                deltas, site_bytes, capacity = submit_deltas(site, round_index, generator)
                value_bytes += site_bytes / site_count
                for name, delta in deltas.items():
                    means[name] += delta / site_count
                    magnitudes[name] += np.abs(delta) / site_count
            with Client(sites[0]) as client:
                version = client.fetch_version(cluster.close_round(TIMEOUT), timeout=TIMEOUT)
                bases, values = values, {n: v.astype("f8") for n, v in version.tensors.items()}
    for block, size in zip(BLOCKS, value_bytes, strict=True):
        name = f"{block}.{'bias' if block == 'small-bias' else 'weight'}"
        errors = np.abs(values[name] - bases[name] - means[name])
        error = np.linalg.norm(errors) / np.linalg.norm(means[name])
        step = capacity / (2**30 - 2**20 - 2**10) / (2**16 if size > 4.01 else 1)
        roundoff = 2**-24 * (np.abs(values[name]) + 32 * magnitudes[name])
        ratio = (errors / (step / 2 / BLOCKS[block][0] + roundoff)).max()
        print(f"{site_count} {block}: error {error:.1e}, {size:.1f} B, {ratio:.2f} tolerances")


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    with tempfile.TemporaryDirectory() as temporary_name:
        measure_precision(Path(temporary_name), *map(int, sys.argv[1:]))

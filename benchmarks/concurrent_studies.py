"""A small study's turnaround alone, and while seven others train, of which one is large.

python -m benchmarks.concurrent_studies DIRECTORY [LARGE_MEBIBYTES]

All studies have the same four sites. Each other study's sites are threads of one process.
"""

import json
import multiprocessing
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.testing import LocalCluster

SITE_NAMES = [f"site-{index}" for index in range(4)]
OTHER_NAMES = ["default", *(f"other-{index}" for index in range(6))]  # the first is large
SMALL_MEBIBYTES = 1
ROUND_COUNT, REPEAT_COUNT = 15, 3
OTHER_TRAINING_SECONDS = 3  # between two rounds of the small other studies; the large one has none
TIMEOUT_SECONDS = 300
CONFIG = """
name = "studies"
rounds = { close_when_complete = true }
blocks = [{ name = "all", tensors = ["*"] }]
"""


def write_inputs(directory, mebibytes):
    directory.mkdir(parents=True)
    (directory / "federation.toml").write_text(CONFIG)
    save_file({"weight": np.zeros(mebibytes << 18, np.float32)}, directory / "model.safetensors")
    return directory / "federation.toml", directory / "model.safetensors"


def run_round(pool, clients, generator):
    """Return the seconds from the end of training until every site has the next version."""
    bases = [client.fetch_version(timeout=TIMEOUT_SECONDS) for client in clients]
    weight = bases[0].tensors["weight"]
    values = [weight + generator.random(weight.size, np.float32) for _ in clients]

    def exchange_update(client, base, trained):
        client.submit_update(base, {"weight": trained}, {"all": 10}, timeout=TIMEOUT_SECONDS)
        return client.wait_for_version(base.number, timeout=TIMEOUT_SECONDS)

    started_at = time.perf_counter()
    versions = list(pool.map(exchange_update, clients, bases, values))
    seconds = time.perf_counter() - started_at
    np.testing.assert_allclose(versions[0].tensors["weight"], np.mean(values, axis=0), rtol=1e-4)
    return seconds


def open_clients(stack, directories, study):
    return [stack.enter_context(Client(directory, study=study)) for directory in directories]


def train_study(directories, study, is_enabled, lock):
    with ExitStack() as stack, ThreadPoolExecutor(len(directories)) as pool:
        clients, generator = open_clients(stack, directories, study), np.random.default_rng(1)
        while is_enabled.wait():
            with lock:
                run_round(pool, clients, generator)
            time.sleep(0.01 if study == "default" else OTHER_TRAINING_SECONDS)


def main(directory, large_mebibytes=32):
    directory, context = Path(directory), multiprocessing.get_context("spawn")
    large_inputs = write_inputs(directory / "large", int(large_mebibytes))
    small_inputs = write_inputs(directory / "small", SMALL_MEBIBYTES)
    with ExitStack() as stack, ThreadPoolExecutor(len(SITE_NAMES)) as pool:
        cluster = LocalCluster(*large_inputs, directory, worker_count=2, partitionable=False)
        directories = list(map(stack.enter_context(cluster).enroll_site, SITE_NAMES))
        for name in ("small", *OTHER_NAMES[1:]):
            started_at, operator = time.perf_counter(), cluster.create_study(name, *small_inputs)
            operator.enroll_sites(dict.fromkeys(SITE_NAMES, ()), directory / "sites")
            print(f"created {name} in {time.perf_counter() - started_at:.1f} s", flush=True)
        for path in directories:
            (path / "policy.toml").write_text(f"allowed_studies = {['small', *OTHER_NAMES]}")
        is_enabled, locks = context.Event(), [context.Lock() for _ in OTHER_NAMES]
        for name, lock in zip(OTHER_NAMES, locks, strict=True):
            process = context.Process(
                target=train_study, args=(directories, name, is_enabled, lock)
            )
            process.start()
            stack.callback(process.kill)
        clients, generator = open_clients(stack, directories, "small"), np.random.default_rng(0)
        run_round(pool, clients, generator)
        children = [x for node in cluster.nodes for x in psutil.Process(node.pid).children()]
        children = [x for x in children if any("--study-directory" in a for a in x.cmdline())]
        cpu_seconds = -sum(sum(x.cpu_times()[:2]) for x in children)
        time.sleep(10)
        cpu_seconds += sum(sum(x.cpu_times()[:2]) for x in children)
        memory_bytes = sum(x.memory_full_info().pss for x in children)
        print(f"an idle further study: {cpu_seconds / 70:.3f} cores, {memory_bytes / 7e6:.0f} MB")
        for label in ["alone", "beside"] * REPEAT_COUNT:
            is_enabled.set() if label == "beside" else is_enabled.clear()
            for lock in locks if label == "alone" else ():
                with lock:  # its last round has ended
                    pass
            seconds = [run_round(pool, clients, generator) for _ in range(ROUND_COUNT)]
            result = {"median": statistics.median(seconds), "max": max(seconds)}
            print(label, json.dumps({k: round(x, 3) for k, x in result.items()}), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])

"""Every site submits an update, and all then close at once, as batch jobs do.

Each site is the real `Site` behind `Client`, with its own certificate, connections and outbox; the
sites of a process share an event loop. After they have exited, every worker is killed, so the next
version holds only what was persisted. The exit status is 1 unless it holds every update.
"""

import argparse
import asyncio
import json
import logging
import multiprocessing
import os
import resource
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import AsyncExitStack
from functools import partial
from logging.handlers import BufferingHandler
from pathlib import Path
from threading import Barrier

import numpy as np
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.client.connection import open_network
from blockfed.site.site import Site
from blockfed.testing import LocalCluster
from blockfed.transport.leader import LeaderClient

TIMEOUT_SECONDS = 300
CLOSE_TIMEOUT_SECONDS = 180
SUBMISSIONS_PER_PROCESS = 50  # at a time; the uploads are not what is measured
CONFIG = """
name = "exit"
rounds = {{ duration_seconds = 3600, min_contributors = 1 }}
cluster = {{ chunk_bytes = {chunk_bytes} }}
[[blocks]]
name = "model"
tensors = ["*"]
"""

# Each site's seconds in `close`, or None if it is not persisted; and the logged warnings.
ProcessResult = tuple[list[float | None], list[str]]


def generate_delta(site_directory: Path, value_count: int) -> np.ndarray:
    generator = np.random.default_rng(list(site_directory.name.encode()))
    return generator.normal(0, 0.01, value_count).astype(np.float32)


async def run_sites(directories: list[Path], barrier: Barrier) -> list[float | None]:
    semaphore = asyncio.Semaphore(SUBMISSIONS_PER_PROCESS)

    async def submit_update(directory: Path) -> tuple[Site, AsyncExitStack]:
        async with semaphore:
            (network, connection), resources = open_network(directory), AsyncExitStack()
            await resources.enter_async_context(network)
            site = Site(directory, LeaderClient(network, connection.replicas))
            resources.push_async_callback(site.close)
            base = await site.fetch_version()
            tensors = {"weight": generate_delta(directory, base.tensors["weight"].size)}
            await (await site.submit_update(base, tensors, {"model": 100})).wait_until_accepted()
            return site, resources

    async def close_site(site: Site, resources: AsyncExitStack) -> float | None:
        try:
            async with resources, asyncio.timeout(CLOSE_TIMEOUT_SECONDS):
                return time.monotonic() - started_at if await site.persist_updates() else None
        except TimeoutError:
            return None

    sites = await asyncio.gather(*map(submit_update, directories))
    await asyncio.to_thread(barrier.wait, TIMEOUT_SECONDS)
    started_at = time.monotonic()
    return await asyncio.gather(*(close_site(*site) for site in sites))


def run_process(barrier: Barrier, directories: list[Path]) -> ProcessResult:
    logging.getLogger().addHandler(handler := BufferingHandler(sys.maxsize))
    seconds = asyncio.run(run_sites(directories, barrier))
    return seconds, [record.getMessage() for record in handler.buffer]


def measure_exits(directories: list[Path], process_count: int) -> bool:
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(process_count, context) as executor:
        shares = [directories[index::process_count] for index in range(process_count)]
        results = list(executor.map(partial(run_process, manager.Barrier(process_count)), shares))
    seconds = [value for values, _ in results for value in values if value is not None]
    warnings = [message for _, messages in results for message in messages]
    report = {
        "sites": len(directories),
        "persisted": len(seconds),
        "median_close_seconds": round(float(np.median(seconds or [0])), 1),
        "max_close_seconds": round(max(seconds, default=0), 1),
        "warnings": len(warnings),  # a site logs its first failed stream, such as a timeout
        "first_warning": warnings[:1],
    }
    print(json.dumps(report), flush=True)
    return len(seconds) == len(directories) and not warnings


def measure_replay(cluster: LocalCluster, directories: list[Path]) -> None:
    for worker in cluster.workers:
        worker.kill()
    for worker in cluster.workers:
        worker.start()
    while "voiding round" not in cluster.get_leader().read_log():
        time.sleep(0.1)
    voided_at = time.monotonic()
    while cluster.operator.get_status().update_counts["accepted"] < len(directories):
        if time.monotonic() - voided_at > TIMEOUT_SECONDS:
            sys.exit(f"the replay has not ended after {TIMEOUT_SECONDS} s")
        time.sleep(0.5)
    replay_seconds = round(time.monotonic() - voided_at, 1)

    ledger = cluster.operator.get_record(cluster.close_round(TIMEOUT_SECONDS)).ledger
    with Client(cluster.enroll_site("reader")) as reader:
        actual = reader.fetch_version(timeout=TIMEOUT_SECONDS).tensors["weight"]
    expected = sum(generate_delta(directory, actual.size) for directory in directories)
    np.testing.assert_allclose(actual, expected / len(directories), rtol=0, atol=1e-7)
    print(json.dumps({"replay_seconds": replay_seconds, "counted": len(ledger.updates)}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=4000)
    parser.add_argument("--kibibytes", type=int, default=64, help="the size of each update")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--site-processes", type=int, default=4)
    parser.add_argument("--cores", type=int, default=8, help="for the servers and the sites")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-arguments.cores :])
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as name:
        config_path, model_path, directory = (Path(name, n) for n in ("config", "model", "cluster"))
        config_path.write_text(CONFIG.format(chunk_bytes=min(512 * arguments.kibibytes, 2 << 20)))
        save_file({"weight": np.zeros(256 * arguments.kibibytes, np.float32)}, model_path)
        with LocalCluster(
            config_path, model_path, directory, 3, arguments.workers, partitionable=False
        ) as cluster:
            sites = {f"site-{index}": () for index in range(arguments.sites)}
            directories = list(cluster.operator.enroll_sites(sites, directory / "sites").values())
            if not measure_exits(directories, arguments.site_processes):
                sys.exit(1)
            measure_replay(cluster, directories)


if __name__ == "__main__":
    main()

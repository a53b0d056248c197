"""Times commits with and without busy readers, a backup and an export.

Quiet and loaded rounds alternate on one cluster. The servers have half of the cores and the disk.
Sites and operators have the other cores and write to memory, as if on their own machines.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.concurrency import run_until_first
from blockfed.protocol import membership, sites
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.leases import SET_LEASE, LeaseRequest
from blockfed.protocol.rounds import GET_ROUND, RoundRequest
from blockfed.protocol.rpc import Address, Empty
from blockfed.testing import LocalCluster
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.leader import CALL_TIMEOUT_SECONDS
from blockfed.transport.tls import Credentials
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS

TIMEOUT_SECONDS = 300
RETRY_SECONDS = 0.05
READER_PROCESS_COUNT = 8
DIGESTS_PER_READ = 64
# "all" adds downloads. Many readers saturate the leader before they reach their rate limits.
LOADS = ("none", "calls", "all")
CONFIG = """
name = "readers"
rounds = { duration_seconds = 3600, min_contributors = 1, max_staleness = 1 }
[[blocks]]
name = "model"
tensors = ["*"]
"""

ChunkSources = list[tuple[Address, list[str]]]


async def read_as_site(
    directory: Path, leader: Address, sources: ChunkSources, counts: Counter[str]
) -> None:
    """Repeat every read-only request concurrently, pausing only after an error."""
    async with HttpNetwork(Credentials(directory)) as network:

        async def call_leader(endpoint: Any, *requests: Any) -> None:
            for request in requests:
                await network.call(leader, endpoint, request, CALL_TIMEOUT_SECONDS)
                counts["leases" if endpoint is SET_LEASE else "calls"] += 1

        async def download_frames(address: Address, endpoint: Any, request: Any) -> None:
            download = network.download(address, endpoint, request, TRANSFER_TIMEOUT_SECONDS)
            async with download as frames:
                while await frames.read_header():
                    size = len(await frames.read_payload())
                    counts["MiB"] += size >> 20

        async def read_chunks(address: Address, digests: list[str]) -> None:
            request = sites.ChunkRequest(digests=tuple(random.choices(digests, k=DIGESTS_PER_READ)))
            await download_frames(address, sites.READ_CHUNKS, request)

        async def repeat_request(send_request: Callable[[], Awaitable[None]]) -> None:
            while True:
                try:
                    await send_request()
                except RequestError as error:
                    if error.is_permanent:
                        raise
                    is_limited = error.code is ErrorCode.RATE_LIMITED
                    counts["rate_limited" if is_limited else "errors"] += 1
                    await asyncio.sleep(RETRY_SECONDS)

        lease = LeaseRequest(lease_id="benchmark", numbers=(0,))
        requests = [
            partial(call_leader, sites.GET_PROFILE, Empty()),
            partial(call_leader, sites.GET_VERSION, sites.VersionRequest()),
            partial(call_leader, sites.GET_VERSION, sites.VersionRequest(number=0)),
            partial(call_leader, GET_ROUND, RoundRequest()),
            partial(call_leader, membership.GET_REQUIREMENTS, Empty()),
            partial(call_leader, membership.GET_TIME, Empty()),
            partial(call_leader, SET_LEASE, lease, lease.replace(numbers=())),
            *(partial(read_chunks, *source) for source in sources),
        ]
        if sources:
            requests.append(partial(download_frames, leader, membership.PROBE_DOWNLOAD, Empty()))
        await run_until_first(*map(repeat_request, requests))


def run_readers(
    directories: list[Path], leader: Address, sources: ChunkSources, stop_path: Path
) -> Counter[str]:
    counts: Counter[str] = Counter()

    async def wait_for_stop() -> None:
        while not stop_path.exists():
            await asyncio.sleep(0.1)

    readers = [read_as_site(directory, leader, sources, counts) for directory in directories]
    asyncio.run(run_until_first(wait_for_stop(), *readers))
    return counts


def repeat_command(arguments: list[str], directory: Path, stop_path: Path) -> Counter[str]:
    """Run an operator's command, each time with a new output path, until `stop_path` exists."""
    counts: Counter[str] = Counter()
    environment = os.environ | {"BLOCKFED_DIRECTORY": str(directory)}
    while not stop_path.exists():
        with tempfile.TemporaryDirectory(dir=stop_path.parent) as name:
            command = [sys.executable, "-m", "blockfed", *arguments, f"{name}/output.safetensors"]
            subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)
        counts["backups" if "backup" in arguments else "exports"] += 1
    return counts


def list_chunk_sources(cluster: LocalCluster) -> ChunkSources:
    """Return each worker with its chunks of the latest version and of version 0, and replicas."""
    offer = cluster.operator.call(sites.GET_VERSION, sites.VersionRequest(), TIMEOUT_SECONDS)
    assert offer.routing
    sources: ChunkSources = []
    for number in (0, cluster.operator.get_status(TIMEOUT_SECONDS).latest.number):
        chunks = cluster.operator.get_record(number).manifest.blocks["model"].chunks
        digests = [chunk.digest for chunk in chunks]
        for address in offer.routing.addresses:
            owned = [d for i, d in enumerate(digests) if offer.routing.get_address(i) == address]
            sources.append((address, owned))
    return sources + [(node.address, digests) for node in cluster.replicas]


@contextlib.contextmanager
def apply_load(cluster: LocalCluster, directories: list[Path], load: str) -> Iterator[Counter[str]]:
    """Yield the counts of the completed requests, which are filled in when the block ends."""
    stop_path, counts = directories[0].parent / "stop", Counter[str]()
    stop_path.unlink(missing_ok=True)
    sources = list_chunk_sources(cluster) if load == "all" else []
    commands = [["backup"], ["version", "export", "0", "--output"]]
    arguments = cluster.get_leader().address, sources, stop_path
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(READER_PROCESS_COUNT + 2, context) as pool:
        futures = [
            pool.submit(run_readers, directories[index::READER_PROCESS_COUNT], *arguments)
            for index in range(READER_PROCESS_COUNT)
        ] + [
            pool.submit(repeat_command, command, cluster.federation_directory, stop_path)
            for command in commands
        ]
        try:
            time.sleep(5)  # the processes start, and use up the limits' bursts
            yield counts
        finally:
            stop_path.touch()
        for future in futures:
            counts.update(future.result())


def measure_round(
    cluster: LocalCluster, client: Client, readers: list[Path], load: str
) -> dict[str, float]:
    base = client.fetch_version(timeout=TIMEOUT_SECONDS)
    weight = base.tensors["weight"]
    noise = np.random.default_rng(base.number + 1).standard_normal(weight.size, np.float32)
    expected = weight + 1e-3 * noise
    while any(  # the replica that was not among the last majority
        replica is None or replica.stored_version != base.number
        for replica in cluster.operator.get_status(TIMEOUT_SECONDS).replicas.values()
    ):
        time.sleep(0.1)
    with contextlib.ExitStack() as stack:
        counts = (
            stack.enter_context(apply_load(cluster, readers, load)) if load != "none" else Counter()
        )
        started_at = time.monotonic()
        client.submit_update(base, {"weight": expected}, {"model": 1}, timeout=TIMEOUT_SECONDS)
        accepted_at = time.monotonic()
        cluster.close_round(TIMEOUT_SECONDS)
        committed_at = time.monotonic()
    actual = client.fetch_version(timeout=TIMEOUT_SECONDS).tensors["weight"]
    assert np.abs(actual - expected).max() < 1e-7
    return {
        "submit_s": round(accepted_at - started_at, 2),
        "commit_s": round(committed_at - accepted_at, 3),
        **counts,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=2048)
    parser.add_argument("--readers", type=int, default=16)
    parser.add_argument("--repeats", type=int, default=3, help="rounds with each load")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    server_cores, client_cores = cores[: len(cores) // 2], cores[len(cores) // 2 :]
    with contextlib.ExitStack() as stack:
        name = stack.enter_context(tempfile.TemporaryDirectory())
        client_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        config_path, model_path, directory = (Path(name, n) for n in ("config", "model", "cluster"))
        config_path.write_text(CONFIG)
        values = np.random.default_rng(0).standard_normal(arguments.megabytes * 250_000, np.float32)
        save_file({"weight": 0.02 * values}, model_path)
        cluster = stack.enter_context(
            LocalCluster(
                config_path, model_path, directory, server_cores=server_cores, partitionable=False
            )
        )
        os.sched_setaffinity(0, client_cores)
        names = [f"site-{index}" for index in range(arguments.readers + 1)]
        enrolled = cluster.operator.enroll_sites(dict.fromkeys(names, ()), client_directory)
        trainer, *readers = enrolled.values()
        client = stack.enter_context(Client(trainer))
        measure_round(cluster, client, readers, "none")  # allocates the workers' memory
        seconds: dict[str, list[float]] = {load: [] for load in LOADS}
        for index in range(arguments.repeats):
            for load in reversed(LOADS) if index % 2 else LOADS:
                result = measure_round(cluster, client, readers, load)
                seconds[load].append(result["commit_s"])
                print(load, json.dumps(result), flush=True)
    for load in LOADS[1:]:
        ratio = statistics.median(seconds[load]) / statistics.median(seconds["none"])
        print(f"commit time, {load} / none: {ratio:.3f}")


if __name__ == "__main__":
    main()

"""Starts and stops the site processes of one machine."""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from blockfed.model.record import Record
from blockfed.simulation.control import Channel, open_local_channel
from blockfed.simulation.population import SitePlan, partition_sites
from blockfed.simulation.workload import Workload

BLAS_THREAD_VARIABLES = ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS")


class Assignment(Record):
    """What the command on this machine tells one of its processes."""

    workload: Workload
    site_directories: dict[int, Path]  # by site index
    shared_directory: Path  # of all site processes on this machine
    driver_address: tuple[str, int] | None  # None: standard input is a socket to the driver
    site_ports: dict[int, dict[int, int]] = {}  # as in `Shard`


@dataclass(frozen=True)
class Shard:
    """The sites that run on this machine."""

    workload: Workload
    sites: Sequence[SitePlan]
    site_directories: Mapping[str, Path]  # by site name
    process_count: int
    cores: Sequence[int] | None = None
    # By site index, the result of `LocalCluster.add_site_routes`.
    site_ports: dict[int, dict[int, int]] = field(default_factory=dict)


@dataclass(frozen=True)
class SiteProcess:
    process: subprocess.Popen[bytes]
    channel: Channel


@contextlib.asynccontextmanager
async def start_site_processes(
    shard: Shard, driver_address: tuple[str, int] | None = None
) -> AsyncIterator[list[SiteProcess]]:
    """Without `driver_address`, the caller is the driver and uses each process's channel."""
    processes: list[SiteProcess] = []
    with tempfile.TemporaryDirectory(prefix="blockfed-sites-") as directory:
        try:
            for index, sites in enumerate(
                filter(None, partition_sites(shard.sites, shard.process_count))
            ):
                assignment = Assignment(
                    workload=shard.workload,
                    site_directories={s.index: shard.site_directories[s.name] for s in sites},
                    shared_directory=Path(directory),
                    driver_address=driver_address,
                    site_ports=shard.site_ports,
                )
                path = Path(directory, f"{index}.json")
                path.write_bytes(assignment.encode())
                processes.append(await _start_process(path, shard.cores))
            yield processes
        finally:
            await _stop_processes(processes)


async def _start_process(assignment_path: Path, cores: Sequence[int] | None) -> SiteProcess:
    parent_socket, child_socket = socket.socketpair()
    with child_socket:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "blockfed.simulation.site_process", assignment_path],
            stdin=child_socket.fileno(),
            env=os.environ | dict.fromkeys(BLAS_THREAD_VARIABLES, "1"),
            process_group=0,  # Ctrl-C reaches only the parent, which then stops this process
        )
    if cores:
        os.sched_setaffinity(process.pid, cores)
    channel = await open_local_channel(parent_socket, f"site process {process.pid}")
    return SiteProcess(process, channel)


async def _stop_processes(processes: Sequence[SiteProcess]) -> None:
    for site_process in processes:
        site_process.process.kill()  # a site keeps nothing that could be lost
    for site_process in processes:
        await asyncio.to_thread(site_process.process.wait)
        site_process.channel.close()

"""Collects the resource usage that the server processes report about themselves."""

import asyncio
import contextlib
from typing import NoReturn

from blockfed.concurrency import run_all
from blockfed.protocol.errors import RequestError
from blockfed.protocol.monitoring import GET_USAGE, Usage
from blockfed.protocol.operators import GET_STATUS
from blockfed.protocol.rpc import Address, Empty
from blockfed.transport.leader import LeaderClient

INTERVAL_SECONDS = 5
TIMEOUT_SECONDS = 2


class ServerMonitor:
    """A process that has ended, or does not answer, counts up to its last measurement."""

    def __init__(self, leader: LeaderClient) -> None:
        self.lost_regions: set[str] = set()  # at any measurement
        self._leader = leader
        self._usages: dict[tuple[Address, float], Usage] = {}  # by address and start time

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            await self.measure_cpu_seconds()

    async def measure_cpu_seconds(self) -> float:
        """Return the total so far."""
        status = await self._leader.call(GET_STATUS, Empty())
        self.lost_regions.update(name for name, region in status.regions.items() if region.is_lost)
        addresses = [*self._leader.replicas, *(worker.address for worker in status.workers)]
        await run_all(map(self._measure_process, addresses))
        return sum(usage.cpu_seconds for usage in self._usages.values())

    def compute_peaks(self) -> dict[str, int]:
        """Return the report's fields for the largest values of any one process."""
        replicas: list[Usage] = []
        workers: list[Usage] = []
        for (address, _), usage in self._usages.items():
            (replicas if address in self._leader.replicas else workers).append(usage)
        return {
            "replica_peak_rss_bytes": max((u.peak_rss_bytes for u in replicas), default=0),
            "worker_peak_rss_bytes": max((u.peak_rss_bytes for u in workers), default=0),
            "worker_peak_disk_bytes": max((u.peak_staged_disk_bytes for u in workers), default=0),
        }

    async def _measure_process(self, address: Address) -> None:
        with contextlib.suppress(RequestError):
            usage = await self._leader.network.call(address, GET_USAGE, Empty(), TIMEOUT_SECONDS)
            self._usages[address, usage.started_at] = usage

"""A process that runs some of the sites on one event loop and reports to the driver."""

import asyncio
import contextlib
import gc
import logging
import socket
import sys
import time
from pathlib import Path

from blockfed.client.fetch import Profile, fetch_profile
from blockfed.concurrency import run_all, run_until_first
from blockfed.errors import BlockfedError
from blockfed.model.record import compute_digest
from blockfed.simulation.control import (
    Channel,
    DriverClock,
    Hello,
    ProcessReport,
    RoundStart,
    SiteResult,
    measure_driver_clock,
    open_local_channel,
)
from blockfed.simulation.launcher import Assignment
from blockfed.simulation.population import build_sites
from blockfed.simulation.remote import connect_to_driver
from blockfed.simulation.sinks import StepBases
from blockfed.simulation.site import SimulatedSite, SiteConnection
from blockfed.simulation.values import ValueTable
from blockfed.simulation.versions import fetch_manifest
from blockfed.storage.records import read_record
from blockfed.transport import outage
from blockfed.transport.runtime import tune_process

CONNECT_BATCH_SIZE = 16
PROGRESS_INTERVAL_SECONDS = 0.5
RESULT_DELAY_SECONDS = 0.05  # results that arrive within this time share one report


class SiteGroup:
    def __init__(self, assignment: Assignment, channel: Channel) -> None:
        self._workload = assignment.workload
        self._shared_directory = assignment.shared_directory
        self._channel = channel
        plans = build_sites(self._workload)
        self._plans = [plans[index] for index in assignment.site_directories]
        chunk_bytes = self._workload.cluster.chunk_bytes
        self._connections = [
            SiteConnection(
                plan,
                assignment.site_directories[plan.index],
                chunk_bytes,
                assignment.site_ports.get(plan.index),
            )
            for plan in self._plans
        ]
        self._results: list[SiteResult] = []
        self._has_results = asyncio.Event()

    async def run(self) -> None:
        """Run until the driver stops the simulation."""
        try:
            clock = await measure_driver_clock(self._channel)
            starts: asyncio.Queue[RoundStart] = asyncio.Queue()
            await run_until_first(self._receive_starts(starts), self._run_sites(clock, starts))
        finally:
            await run_all(connection.close() for connection in self._connections)

    async def _receive_starts(self, starts: asyncio.Queue[RoundStart]) -> None:
        while (start := await self._channel.receive_message(RoundStart)).number:
            starts.put_nowait(start)

    async def _run_sites(self, clock: DriverClock, starts: asyncio.Queue[RoundStart]) -> None:
        profile = await fetch_profile(self._connections[0].leader)
        # Like a real site before it trains, each one connects and learns the poll duration.
        rankings: list[asyncio.Task[None]] = []
        for start_index in range(0, len(self._connections), CONNECT_BATCH_SIZE):
            batch = self._connections[start_index : start_index + CONNECT_BATCH_SIZE]
            await run_all(fetch_manifest(connection.leader, profile) for connection in batch)
            rankings += (asyncio.create_task(c.leader.regions.rank_regions()) for c in batch)
        await run_all(rankings)
        table = ValueTable(self._workload)
        sites = [
            SimulatedSite(plan, connection, profile, table, clock, self._add_result)
            for plan, connection in zip(self._plans, self._connections, strict=True)
        ]
        version_number = await self._set_initial_version(sites, profile, None)
        gc.freeze()
        self._channel.send_message(ProcessReport(hello=self._build_hello()))
        start = await starts.get()
        if start.number - 1 != version_number:  # a deadline passed during the set-up
            await self._set_initial_version(sites, profile, start.number - 1)

        async def announce_rounds(start: RoundStart) -> None:
            while True:
                for site in sites:
                    site.announce_round(start)
                start = await starts.get()

        await run_all([announce_rounds(start), self._send_reports(), *(s.run() for s in sites)])

    async def _set_initial_version(
        self, sites: list[SimulatedSite], profile: Profile, number: int | None
    ) -> int:
        connection = self._connections[0]
        version, manifest = await fetch_manifest(connection.leader, profile, number)
        bases = None
        if self._workload.is_compressed:
            bases = StepBases(self._shared_directory, profile.layout)
            await bases.fetch_version(connection.direct_leader, profile, version.number)
        for site in sites:
            site.set_initial_version(version, manifest, bases)
        return version.number

    def _build_hello(self) -> Hello:
        return Hello(
            workload_digest=compute_digest(self._workload.encode()),
            site_indexes=tuple(plan.index for plan in self._plans),
        )

    def _add_result(self, result: SiteResult) -> None:
        self._results.append(result)
        self._has_results.set()

    async def _send_reports(self) -> None:
        networks = [connection.network for connection in self._connections]
        initial_cpu_seconds = time.process_time()
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._has_results.wait(), PROGRESS_INTERVAL_SECONDS)
            await asyncio.sleep(RESULT_DELAY_SECONDS)
            self._has_results.clear()
            report = ProcessReport(
                uploaded_bytes=sum(network.uplink.byte_count for network in networks),
                downloaded_bytes=sum(network.downlink.byte_count for network in networks),
                cpu_seconds=time.process_time() - initial_cpu_seconds,
                results=tuple(self._results),
            )
            self._results.clear()
            self._channel.send_message(report)


async def run_assignment(assignment: Assignment) -> None:
    if assignment.driver_address:
        site_directory = next(iter(assignment.site_directories.values()))
        channel = await connect_to_driver(assignment.driver_address, site_directory)
    else:
        channel = await open_local_channel(socket.socket(fileno=sys.stdin.fileno()), "the driver")
    try:
        await SiteGroup(assignment, channel).run()
    except BlockfedError as error:
        channel.send_message(ProcessReport(error=str(error)))
        raise
    finally:
        channel.close()


def main() -> None:
    tune_process()
    outage.logger.setLevel(logging.ERROR)  # the driver reports an outage once for all sites
    try:
        asyncio.run(run_assignment(read_record(Path(sys.argv[1]), Assignment)))
    except (BlockfedError, OSError) as error:
        sys.exit(f"site process: {error}")


if __name__ == "__main__":
    main()

"""Runs one machine's part of a simulation: its site processes and, on shard 0, the driver."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from blockfed.client.fetch import fetch_profile
from blockfed.concurrency import cancel_tasks, run_all
from blockfed.deployment.connection import CONNECTION_FILE_NAME, open_network
from blockfed.errors import ConfigurationError
from blockfed.security.authority import CertificateAuthority
from blockfed.simulation.collector import Collector
from blockfed.simulation.control import RoundStart, SimulationError
from blockfed.simulation.display import ProgressDisplay
from blockfed.simulation.driver import Cluster, ClusterOperator, Driver
from blockfed.simulation.federation import build_config, build_layout
from blockfed.simulation.launcher import Shard, start_site_processes
from blockfed.simulation.population import SitePlan
from blockfed.simulation.remote import accept_site_processes
from blockfed.simulation.report import Report
from blockfed.simulation.resources import ServerMonitor
from blockfed.simulation.workload import Workload
from blockfed.transport.leader import LeaderClient

STALL_TIMEOUT_SECONDS = 600
MONITOR_INTERVAL_SECONDS = 2
REFRESH_INTERVAL_SECONDS = 0.25


@dataclass(frozen=True)
class Listener:
    """Where the driver accepts the site processes of other machines."""

    address: tuple[str, int]
    authority: CertificateAuthority


def enroll_sites(
    workload: Workload, operator: ClusterOperator, sites: Sequence[SitePlan], directory: Path
) -> dict[str, Path]:
    """Return the directory of each site. Sites that an earlier run enrolled are reused."""
    expected, actual = build_config(workload), operator.get_status().settings
    if (actual.rounds, actual.modalities) != (expected.rounds, expected.modalities):
        raise _build_mismatch_error("[rounds] or [modalities] settings")
    directories = {site.name: directory / site.name for site in sites}
    new_sites = {
        site.name: site.modalities
        for site in sites
        if not (directories[site.name] / CONNECTION_FILE_NAME).exists()
    }
    return directories | operator.enroll_sites(new_sites, directory)


async def run_driver(
    shard: Shard,
    operator: ClusterOperator,
    round_count: int,
    monitor: ServerMonitor | None = None,
    listener: Listener | None = None,
) -> Report:
    workload, collector = shard.workload, Collector(shard.workload)
    async with contextlib.AsyncExitStack() as stack:
        network, connection = open_network(shard.site_directories[shard.sites[0].name])
        leader = LeaderClient(await stack.enter_async_context(network), connection.replicas)
        cluster = Cluster(operator, leader, await fetch_profile(leader), monitor)
        if cluster.profile.layout.schema != build_layout(workload).schema:
            raise _build_mismatch_error("blocks or tensors")
        for process in await stack.enter_async_context(start_site_processes(shard)):
            collector.add_channel(process.channel)
        if listener:
            await stack.enter_async_context(
                accept_site_processes(listener.address, listener.authority, collector.add_channel)
            )
        stack.push_async_callback(collector.close)
        display = stack.enter_context(ProgressDisplay(workload, collector))
        driver = Driver(workload, cluster, collector, display.start_round)
        main_task = asyncio.create_task(driver.run(round_count))
        watchers = asyncio.create_task(_watch_run(workload, cluster, collector, display))
        stack.push_async_callback(cancel_tasks, [main_task, watchers])
        await asyncio.wait([main_task, watchers], return_when=asyncio.FIRST_COMPLETED)
        if not main_task.done():
            await watchers
        report = main_task.result()
        collector.broadcast(RoundStart(number=0, start_at=0))
        return report


async def run_follower(shard: Shard, driver_address: tuple[str, int]) -> None:
    """Run the sites of `shard` until the driver at `driver_address` ends the simulation."""
    async with start_site_processes(shard, driver_address) as processes:
        statuses = await run_all(asyncio.to_thread(child.process.wait) for child in processes)
    if failure_count := sum(map(bool, statuses)):
        raise SimulationError(f"{failure_count} of {len(statuses)} site processes failed")


async def _watch_run(
    workload: Workload, cluster: Cluster, collector: Collector, display: ProgressDisplay
) -> None:
    """Refresh the display and the monitor. Ends only by raising the cause of a failed run."""

    async def refresh_display() -> NoReturn:
        while True:
            display.refresh()
            await asyncio.sleep(REFRESH_INTERVAL_SECONDS)

    async def detect_stall() -> NoReturn:
        timeout = STALL_TIMEOUT_SECONDS + workload.rounds.duration_seconds * workload.has_deadline
        while time.monotonic() - collector.progressed_at < timeout:
            await asyncio.sleep(MONITOR_INTERVAL_SECONDS)
            if cluster.monitor:
                cluster.monitor.measure_cpu_seconds()  # a server may be killed at any time
        raise SimulationError(
            f"no site made progress for {timeout:g} seconds; {len(collector.ready_sites)} of "
            f"{workload.site_count} sites are ready; "
            f"{cluster.leader.describe_errors() or 'the leader is reachable'}"
        )

    await run_all([collector.raise_first_error(), refresh_display(), detect_stall()])


def _build_mismatch_error(subject: str) -> ConfigurationError:
    return ConfigurationError(
        f"the cluster's {subject} differ from the workload's; initialize the cluster from the "
        "output of `blockfed simulate --write-federation` with the same workload options"
    )

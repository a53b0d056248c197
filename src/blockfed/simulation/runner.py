"""Runs one machine's part of a simulation: its site processes and, on shard 0, the driver."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

from blockfed.client.connection import CONNECTION_FILE_NAME, open_network
from blockfed.client.fetch import fetch_profile
from blockfed.concurrency import run_all, run_until_first
from blockfed.errors import ConfigurationError
from blockfed.model.schema import Schema
from blockfed.operator.operator import Operator
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import GET_PROFILE
from blockfed.security.authority import AUTHORITY_DIRECTORY_NAME, CertificateAuthority
from blockfed.server.deployment.nodes import MASK_SERVICE_DIRECTORY_NAME
from blockfed.simulation.collector import Collector
from blockfed.simulation.control import SimulationError
from blockfed.simulation.display import ProgressDisplay
from blockfed.simulation.driver import Cluster, Driver
from blockfed.simulation.federation import build_config, build_layout
from blockfed.simulation.launcher import Shard, start_site_processes
from blockfed.simulation.monitor import ServerMonitor
from blockfed.simulation.population import SitePlan
from blockfed.simulation.regions import LocalRegions
from blockfed.simulation.remote import accept_site_processes
from blockfed.simulation.report import Report
from blockfed.simulation.workload import Workload
from blockfed.transport.leader import LeaderClient
from blockfed.trial.masks import register_local_sites

SITES_DIRECTORY_NAME = "simulated-sites"
OPERATOR_TIMEOUT_SECONDS = 60
STALL_TIMEOUT_SECONDS = 600
REFRESH_INTERVAL_SECONDS = 0.25


def enroll_sites(
    workload: Workload, sites: Sequence[SitePlan], federation_directory: Path
) -> dict[str, Path]:
    """Return the directory of each site. Sites that an earlier run enrolled are reused."""
    output_directory = federation_directory / SITES_DIRECTORY_NAME
    directories = {site.name: output_directory / site.name for site in sites}
    new_sites = {
        site.name: site.modalities
        for site in sites
        if not (directories[site.name] / CONNECTION_FILE_NAME).exists()
    }
    with Operator(federation_directory) as operator:
        _check_cluster(workload, operator)
        operator.enroll_sites(new_sites, output_directory, timeout=OPERATOR_TIMEOUT_SECONDS)
    if workload.is_masked:
        register_local_sites(
            federation_directory / MASK_SERVICE_DIRECTORY_NAME,
            {directories[site.name]: site.weight_limit for site in sites},
            OPERATOR_TIMEOUT_SECONDS,
        )
    return directories


async def run_driver(
    shard: Shard,
    federation_directory: Path,
    round_count: int,
    listen_address: tuple[str, int] | None = None,
    regions: LocalRegions | None = None,
) -> Report:
    """With `listen_address`, the other shards' sites take part too."""
    workload, collector = shard.workload, Collector(shard.workload)
    async with contextlib.AsyncExitStack() as stack:
        network, connection = open_network(federation_directory)
        leader = LeaderClient(await stack.enter_async_context(network), connection.replicas)
        cluster = Cluster(leader, await fetch_profile(leader), ServerMonitor(leader), regions)
        for process in await stack.enter_async_context(start_site_processes(shard)):
            collector.add_channel(process.channel)
        if listen_address:
            authority = CertificateAuthority(federation_directory / AUTHORITY_DIRECTORY_NAME)
            await stack.enter_async_context(
                accept_site_processes(listen_address, authority, collector.add_channel)
            )
        stack.push_async_callback(collector.close)
        display = stack.enter_context(ProgressDisplay(workload, collector))
        report = await run_until_first(
            Driver(workload, cluster, collector, display).run(round_count),
            cluster.monitor.run(),
            collector.raise_first_error(),
            _watch_run(workload, cluster, collector, display),
        )
        await collector.stop_processes()
        return report


async def run_follower(shard: Shard, driver_address: tuple[str, int]) -> None:
    """Run the sites of `shard` until the driver at `driver_address` ends the simulation."""
    async with start_site_processes(shard, driver_address) as processes:
        statuses = await run_all(asyncio.to_thread(child.process.wait) for child in processes)
    if failure_count := sum(map(bool, statuses)):
        raise SimulationError(f"{failure_count} of {len(statuses)} site processes failed")


async def _watch_run(
    workload: Workload, cluster: Cluster, collector: Collector, display: ProgressDisplay
) -> NoReturn:
    """Refresh the display until no site makes progress any more."""
    timeout = STALL_TIMEOUT_SECONDS + workload.rounds.duration_seconds * workload.has_deadline
    while time.monotonic() - collector.progressed_at < timeout:
        display.refresh_bars()
        await asyncio.sleep(REFRESH_INTERVAL_SECONDS)
    raise SimulationError(
        f"no site made progress for {timeout:g} seconds; {len(collector.ready_sites)} of "
        f"{workload.site_count} sites are ready; "
        f"{cluster.leader.describe_errors() or 'the leader is reachable'}"
    )


def _check_cluster(workload: Workload, operator: Operator) -> None:
    expected, actual = (
        build_config(workload),
        operator.get_status(OPERATOR_TIMEOUT_SECONDS).settings,
    )
    profile = operator.call(GET_PROFILE, Empty(), OPERATOR_TIMEOUT_SECONDS)
    schema = Schema.decode(profile.encoded_schema)
    # Only `init` of release 0.3.1 or later stores the default of `min_mixed_examples`.
    has_expected_rounds = actual.rounds in (expected.rounds, expected.settings.rounds)
    if not has_expected_rounds or actual.modalities != expected.modalities:
        subject = "[rounds] or [modalities] settings"
    elif profile.is_masked != workload.is_masked:
        subject = "[secure_aggregation] settings"
    elif actual.get_encodings(schema.encodings) != expected.encodings:
        subject = "encodings"
    elif schema != build_layout(workload).schema:
        subject = "blocks, tensors, optimizers or encodings"
    else:
        return
    raise ConfigurationError(
        f"the cluster's {subject} differ from the workload's; initialize the cluster from the "
        "output of `blockfed simulate --write-federation` with the same workload options"
    )

"""`blockfed simulate`: synthetic sites against a new local cluster or a running one."""

import asyncio
import contextlib
import os
import re
import signal
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Annotated, Any

import typer

from blockfed.cli.options import (
    JsonOption,
    parse_host_and_port,
    parse_positive_number,
    parse_size,
)
from blockfed.errors import ConfigurationError
from blockfed.model.codec import Encoding
from blockfed.model.config import EncodingConfig, OptimizerName
from blockfed.simulation.control import SimulationError
from blockfed.simulation.display import print_report
from blockfed.simulation.federation import write_federation
from blockfed.simulation.launcher import Shard
from blockfed.simulation.population import build_sites, list_worker_groups, partition_sites
from blockfed.simulation.regions import LOSS_ROUND_INDEX, ROLE_REGIONS, LocalRegions
from blockfed.simulation.report import Report
from blockfed.simulation.resources import (
    SHARED_MACHINE_FRACTION,
    choose_process_count,
    choose_staging_memory_bytes,
)
from blockfed.simulation.runner import enroll_sites, run_driver, run_follower
from blockfed.simulation.workload import (
    MAX_SITE_COUNT,
    ValueKind,
    Workload,
    list_builtin_workloads,
    load_workload,
    resize_sites,
    scale_workload,
)
from blockfed.testing import LocalCluster
from blockfed.transport.runtime import tune_process

WORKLOAD_PANEL = "Workload"
SITE_PANEL = "Site processes"
LOCAL_PANEL = "New local cluster"
RUNNING_PANEL = "Running cluster"


def _create_option(panel: str, description: str, *names: str, **settings: Any) -> Any:
    return typer.Option(*names, help=description, rich_help_panel=panel, **settings)


_NUMBER = {"parser": parse_positive_number, "metavar": "NUMBER"}
_SIZE = {"parser": parse_size, "metavar": "SIZE"}


def run_simulation(
    workload_name: Annotated[
        str,
        typer.Argument(
            metavar="WORKLOAD", help=f"A workload file, or: {', '.join(list_builtin_workloads())}."
        ),
    ],
    sites: Annotated[
        int | None,
        _create_option(WORKLOAD_PANEL, "Site count; the mix is kept.", min=1, max=MAX_SITE_COUNT),
    ] = None,
    scale: Annotated[
        float, _create_option(WORKLOAD_PANEL, "Factor on parameter counts.", **_NUMBER)
    ] = 1,
    rounds: Annotated[int, _create_option(WORKLOAD_PANEL, "Round count.", min=1)] = 3,
    links: Annotated[
        str | None,
        _create_option(WORKLOAD_PANEL, "Use another workload's links.", metavar="WORKLOAD"),
    ] = None,
    round_seconds: Annotated[
        float | None,
        _create_option(WORKLOAD_PANEL, "Round duration; link rates follow it.", **_NUMBER),
    ] = None,
    encoding: Annotated[
        Encoding | None,
        _create_option(
            WORKLOAD_PANEL,
            "Default: lossless. float32 is uncompressed; bfloat16 applies to uploads only.",
        ),
    ] = None,
    optimizer: Annotated[
        OptimizerName | None,
        _create_option(WORKLOAD_PANEL, "The server optimizer of every block. Default: none."),
    ] = None,
    values: Annotated[
        ValueKind | None, _create_option(WORKLOAD_PANEL, "Of the deltas. Default: realistic.")
    ] = None,
    is_continuous: Annotated[
        bool,
        _create_option(
            WORKLOAD_PANEL,
            "Upload just before the deadline, as join_continuously does.",
            "--continuous",
        ),
    ] = False,
    is_cold: Annotated[
        bool,
        _create_option(
            WORKLOAD_PANEL,
            "Close the sites' connections before each round, as minutes of training do.",
            "--cold",
        ),
    ] = False,
    is_masked: Annotated[
        bool,
        _create_option(
            WORKLOAD_PANEL,
            "Mask the uploads. --encoding then applies to downloads only.",
            "--secure-aggregation",
        ),
    ] = False,
    as_json: JsonOption = False,
    site_processes: Annotated[
        int | None, _create_option(SITE_PANEL, "Process count.", min=1)
    ] = None,
    site_cores: Annotated[
        str | None, _create_option(SITE_PANEL, "Cores to run on, such as 16-31.", metavar="CORES")
    ] = None,
    replicas: Annotated[int, _create_option(LOCAL_PANEL, "Replica count.", min=1)] = 3,
    workers: Annotated[int | None, _create_option(LOCAL_PANEL, "Worker count.", min=1)] = None,
    server_cores: Annotated[
        str | None, _create_option(LOCAL_PANEL, "Cores to run on, such as 0-15.", metavar="CORES")
    ] = None,
    staging_memory: Annotated[
        int | None, _create_option(LOCAL_PANEL, "Staging memory per worker, such as 2GiB.", **_SIZE)
    ] = None,
    staging_disk: Annotated[
        int | None, _create_option(LOCAL_PANEL, "Staging disk space per worker.", **_SIZE)
    ] = None,
    lost_region: Annotated[
        str | None,
        _create_option(
            LOCAL_PANEL,
            "Stop its servers during the second upload. Also: leader, follower.",
            "--lose-region",
            metavar="REGION",
        ),
    ] = None,
    output_directory: Annotated[
        Path | None,
        _create_option(
            RUNNING_PANEL, "Only write the inputs of `blockfed init`.", "--write-federation"
        ),
    ] = None,
    federation: Annotated[
        Path | None, _create_option(RUNNING_PANEL, "The directory that `blockfed init` wrote.")
    ] = None,
    shard: Annotated[
        str,
        _create_option(RUNNING_PANEL, "This machine's part of the sites.", metavar="INDEX/COUNT"),
    ] = "0/1",
    region: Annotated[
        str | None,
        _create_option(
            RUNNING_PANEL, "--shard divides this region's sites. The first region has the driver."
        ),
    ] = None,
    driver: Annotated[
        str | None, _create_option(RUNNING_PANEL, "Where shard 0 listens.", metavar="HOST:PORT")
    ] = None,
) -> None:
    """Run rounds with synthetic sites, time them, and verify every committed version."""
    workload = _build_workload(workload_name, sites, scale, links, round_seconds)
    workload = workload.replace(
        optimizer=optimizer or workload.optimizer,
        values=values or workload.values,
        is_cold=is_cold or workload.is_cold,
    )
    if is_continuous:
        round_spec = workload.rounds.replace(close="deadline")
        workload = workload.replace(is_continuous=True, rounds=round_spec)
    if encoding:
        download = Encoding.FLOAT32 if encoding is Encoding.BFLOAT16 else encoding
        workload = workload.replace(
            encodings=EncodingConfig.model_validate(
                {"upload": encoding, "download": download.value}
            ),
            is_compressed=encoding is not Encoding.FLOAT32,
        )
    if is_masked or workload.is_masked:
        encodings = workload.encodings.replace(upload=Encoding.FLOAT32)
        workload = workload.replace(is_masked=True, encodings=encodings)
    all_sites = build_sites(workload)
    if output_directory:
        typer.echo("\n".join(map(str, write_federation(workload, output_directory))))
        return
    if region:
        _check_region("--region", region, list(workload.regions))
        if not (federation and driver):
            raise ConfigurationError(f"--region {region} needs --federation and --driver")
        all_sites = [site for site in all_sites if site.region == region]
    if lost_region:
        _check_region_loss(workload, lost_region, rounds, replicas)
    shard_index, shard_count = _parse_shard(shard, len(all_sites))
    is_driver = shard_index == 0 and (not region or region == next(iter(workload.regions)))
    if shard_count > 1 and not (federation and driver):
        raise ConfigurationError(f"--shard {shard} needs --federation and --driver")
    if federation and any((workers, server_cores, staging_memory, staging_disk, lost_region)):
        raise ConfigurationError("--federation excludes the options of a new local cluster")
    driver_address = _parse_address(driver) if driver else None
    own_sites = partition_sites(all_sites, shard_count)[shard_index]
    round_bytes = sum(site.update_bytes for site in own_sites)
    cores = _parse_cores("--site-cores", site_cores)
    machine_fraction = 1 if federation else SHARED_MACHINE_FRACTION
    process_count = site_processes or choose_process_count(round_bytes, cores, machine_fraction)

    tune_process()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the cluster is deleted
    regions = None
    with contextlib.ExitStack() as stack:
        if federation is None:
            cluster = stack.enter_context(
                _start_cluster(
                    workload,
                    round_bytes,
                    replicas,
                    workers,
                    _parse_cores("--server-cores", server_cores),
                    staging_memory,
                    staging_disk,
                )
            )
            federation = cluster.federation_directory
            regions = LocalRegions(cluster, lost_region) if workload.region_links else None
        directories = enroll_sites(workload, own_sites, federation)
        ports = regions.add_site_routes(own_sites) if regions else {}
        own_shard = Shard(workload, own_sites, directories, process_count, cores, ports)
        if driver_address and not is_driver:
            asyncio.run(run_follower(own_shard, driver_address))
            return
        report = asyncio.run(run_driver(own_shard, federation, rounds, driver_address, regions))
    _report_results(report, as_json)
    if lost_region and not report.rounds[-1].lost_regions:
        raise SimulationError("the round ended before the loss of the region; raise --scale")


def _check_region(option: str, name: str, known_names: Sequence[str]) -> None:
    if name not in known_names:
        raise ConfigurationError(f"{option} {name}: the workload's regions are {known_names}")


def _check_region_loss(workload: Workload, name: str, round_count: int, replica_count: int) -> None:
    if name not in ROLE_REGIONS:
        _check_region("--lose-region", name, list(workload.regions))
    if min(len(workload.regions), replica_count) < 3 or round_count < LOSS_ROUND_INDEX + 2:
        raise ConfigurationError(
            f"--lose-region needs at least 3 regions, 3 replicas and {LOSS_ROUND_INDEX + 2} rounds"
        )


def _build_workload(
    name: str, site_count: int | None, scale: float, links: str | None, round_seconds: float | None
) -> Workload:
    workload = load_workload(name)
    if links:
        if not (link_spec := load_workload(links).links):
            raise ConfigurationError(f"--links: workload {links} has no [links] table")
        workload = workload.replace(links=link_spec)
    if site_count:
        workload = resize_sites(workload, site_count)
    return scale_workload(workload, scale, round_seconds)


@contextlib.contextmanager
def _start_cluster(
    workload: Workload,
    round_bytes: int,
    replica_count: int,
    worker_count: int | None,
    cores: Sequence[int] | None,
    staging_memory_bytes: int | None,
    staging_disk_bytes: int | None,
) -> Iterator[LocalCluster]:
    # Two workers at least, so that every accumulator has a backup.
    worker_count = worker_count or max(
        2, choose_process_count(round_bytes, cores, SHARED_MACHINE_FRACTION)
    )
    group_names = list_worker_groups(workload, worker_count)
    worker_count = len(group_names) or worker_count
    typer.echo(f"Starting {replica_count} replicas and {worker_count} workers", err=True)
    with tempfile.TemporaryDirectory(prefix="blockfed-simulate-") as directory:
        config_path, model_path = write_federation(workload, Path(directory))
        with LocalCluster(
            config_path,
            model_path,
            Path(directory, "cluster"),
            replica_count,
            worker_count,
            staging_memory_bytes=staging_memory_bytes
            or choose_staging_memory_bytes(round_bytes, workload.site_count, worker_count),
            staging_disk_bytes=staging_disk_bytes,
            server_cores=cores,
            partitionable=bool(workload.region_links),
            regions=group_names,
            region_links=workload.region_links,
            planned_site_count=workload.site_count,
        ) as cluster:
            model_path.unlink()
            yield cluster


def _report_results(report: Report, as_json: bool) -> None:
    if as_json:
        typer.echo(report.model_dump_json())
    else:
        print_report(report)
    if not report.verified:
        raise SimulationError(f"verification failed: {report.verification_errors[0]}")
    if not report.all_on_time_sites_counted:
        raise SimulationError("an on-time site was not counted, so the timings are not valid")


def _parse_cores(option: str, text: str | None) -> list[int] | None:
    if text is None:
        return None
    if not re.fullmatch(r"\d{1,4}(-\d{1,4})?(,\d{1,4}(-\d{1,4})?)*", text):
        raise ConfigurationError(f"{option} {text}: expected a list such as 0-7,16-23")
    ranges = [[int(bound) for bound in part.split("-")] for part in text.split(",")]
    cores = {core for bounds in ranges for core in range(min(bounds), max(bounds) + 1)}
    if unavailable_cores := cores - os.sched_getaffinity(0):
        raise ConfigurationError(f"{option} {text}: core {min(unavailable_cores)} is not available")
    return sorted(cores)


def _parse_shard(text: str, site_count: int) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)/(\d+)", text)
    if not (match and int(match[1]) < int(match[2]) <= site_count):
        raise ConfigurationError(
            f"--shard {text}: expected INDEX/COUNT with 0 <= INDEX < COUNT <= {site_count} sites"
        )
    return int(match[1]), int(match[2])


def _parse_address(text: str) -> tuple[str, int]:
    host, port = parse_host_and_port(text)
    if port is None:
        raise ConfigurationError(f"--driver {text}: expected HOST:PORT")
    return host, port

"""Commands that connect a browser, Prometheus, TensorBoard or MLflow to the cluster."""

import asyncio
import contextlib
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    TimeoutOption,
)
from blockfed.client.connection import Connection, open_network
from blockfed.client.directory_watcher import watch_directory
from blockfed.concurrency import run_until_first
from blockfed.errors import ConfigurationError
from blockfed.operator.operator import Operator
from blockfed.protocol.rpc import Address, Role
from blockfed.protocol.versioning import Feature, supports_feature
from blockfed.security.authority import AUTHORITY_DIRECTORY_NAME, CertificateAuthority
from blockfed.server.cluster.shutdown import wait_for_shutdown
from blockfed.server.dashboard.forwarder import Forwarder
from blockfed.server.monitoring.mlflow import open_mlflow_run
from blockfed.server.monitoring.prometheus import CONFIG_FILE_NAME, write_prometheus_files
from blockfed.server.monitoring.series import Point, SeriesReader
from blockfed.server.monitoring.tensorboard import TensorBoardWriter

FOLLOW_INTERVAL_SECONDS = 3

FirstOption = Annotated[int, typer.Option("--from", min=0, help="The first version.")]
FollowOption = Annotated[bool, typer.Option("--follow", help="Continue until interrupted.")]
BySiteOption = Annotated[bool, typer.Option(help="Add a run with each site's name and metrics.")]
OutputArgument = Annotated[Path, typer.Argument(help="A new or empty directory.")]


def show_dashboard(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    port: Annotated[int, typer.Option(min=0, max=65535, help="Default: any free one.")] = 0,
) -> None:
    """Show the dashboard to a browser on this machine, until interrupted."""

    def shift_replicas(connection: Connection) -> tuple[Address, ...]:
        return study.location.shift_addresses(connection.replicas) if study else connection.replicas

    async def serve_dashboard() -> None:
        network, connection = open_network(operator.directory)
        forwarder = Forwarder(network, shift_replicas(connection))
        async with network, forwarder.serve_dashboard(port) as url:
            print(f"Open this link, which works once: {url}", flush=True)
            await run_until_first(
                wait_for_shutdown(),
                watch_directory(
                    network.credentials, lambda c: forwarder.move_replicas(shift_replicas(c))
                ),
            )

    with Operator(directory) as operator:  # renews the certificate, and stores announced addresses
        name, timeout = operator.study_name, DEFAULT_TIMEOUT_SECONDS
        study = operator.get_study(name, timeout) if operator.is_further_study else None
        asyncio.run(serve_dashboard())


def configure_prometheus(
    output_directory: OutputArgument,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Write a scrape configuration for the running nodes, alert rules, and a certificate."""
    _check_output_directory(output_directory)
    authority = CertificateAuthority(directory / AUTHORITY_DIRECTORY_NAME)
    with Operator(directory) as operator:
        status = operator.get_status(timeout)
        addresses = _list_nodes(operator, timeout)
        has_catalog = supports_feature(status.feature_level, Feature.STUDIES)
        studies = operator.list_studies(timeout).studies if has_catalog else ()
    further_addresses = {}
    for name in (study.name for study in studies if not study.is_archived):
        with Operator(directory, study=name) as operator:
            further_addresses[name] = _list_nodes(operator, timeout)
    write_prometheus_files(
        output_directory, authority, status.federation, addresses, further_addresses
    )
    print(f"Run `prometheus --config.file={output_directory / CONFIG_FILE_NAME}`.")


def _list_nodes(operator: Operator, timeout: float | None) -> dict[Role, tuple[Address, ...]]:
    workers = tuple(worker.address for worker in operator.get_status(timeout).workers)
    return {Role.REPLICA: operator.list_replicas(timeout), Role.WORKER: workers}


def export_tensorboard(
    output_directory: Annotated[Path, typer.Argument(help="An earlier export is replaced.")],
    first: FirstOption = 0,
    follow: FollowOption = False,
    by_site: BySiteOption = True,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Write the metrics, hyperparameters and each block's contributors and step for TensorBoard."""
    with Operator(directory) as operator:
        operator.get_status(timeout)  # before an earlier export is deleted
        initial = operator.find_record(0, timeout)
        reader = SeriesReader(operator, first, by_site, timeout)
        writer = TensorBoardWriter(output_directory, initial.digest[:16] if initial else "0")
        print(f"Run `tensorboard --logdir={output_directory}`.", flush=True)
        _export_series(reader, writer.write_points, follow)


def export_mlflow(
    tracking_uri: Annotated[
        str, typer.Argument(envvar="MLFLOW_TRACKING_URI", help="Such as http://localhost:5000.")
    ],
    experiment: Annotated[str, typer.Option(help="It is created if it is missing.")] = "blockfed",
    first: FirstOption = 0,
    follow: FollowOption = False,
    by_site: BySiteOption = True,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Log the series of `monitoring tensorboard` to a new MLflow run."""
    with Operator(directory) as operator:
        name = operator.get_status(timeout).federation
        with open_mlflow_run(tracking_uri, experiment, name) as write_points:
            _export_series(SeriesReader(operator, first, by_site, timeout), write_points, follow)


def _export_series(
    reader: SeriesReader, write_points: Callable[[list[Point]], None], follow: bool
) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(*[KeyboardInterrupt] * follow):
        while True:
            try:
                for points in reader.read_points():
                    write_points(points)
            except TimeoutError as error:
                if not follow:
                    raise
                typer.echo(f"Retrying: {error}", err=True)
            if not follow:
                break
            time.sleep(FOLLOW_INTERVAL_SECONDS)
    print(f"Wrote {len(reader.created_times)} versions.")


def _check_output_directory(directory: Path) -> None:
    """Never replace another certificate."""
    if directory.exists() and any(directory.iterdir()):
        raise ConfigurationError(f"{directory} already exists and is not empty")

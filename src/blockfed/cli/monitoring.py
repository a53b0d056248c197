"""Commands that connect a browser, Prometheus or TensorBoard to the cluster."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    TimeoutOption,
)
from blockfed.client.connection import open_network
from blockfed.client.directory_watcher import watch_directory
from blockfed.concurrency import run_until_first
from blockfed.errors import ConfigurationError
from blockfed.operator.operator import Operator
from blockfed.protocol.rpc import Role
from blockfed.security.authority import AUTHORITY_DIRECTORY_NAME, CertificateAuthority
from blockfed.server.cluster.shutdown import wait_for_shutdown
from blockfed.server.dashboard.forwarder import Forwarder
from blockfed.server.monitoring.prometheus import CONFIG_FILE_NAME, write_prometheus_files
from blockfed.server.monitoring.tensorboard import write_events

OutputArgument = Annotated[Path, typer.Argument(help="A new or empty directory.")]


def show_dashboard(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    port: Annotated[int, typer.Option(min=0, max=65535, help="Default: any free one.")] = 0,
) -> None:
    """Show the dashboard to a browser on this machine, until interrupted."""

    async def serve_dashboard() -> None:
        network, connection = open_network(directory)
        forwarder = Forwarder(network, connection.replicas)
        async with network, forwarder.serve_dashboard(port) as url:
            print(f"Open this link, which works once: {url}", flush=True)
            await run_until_first(
                wait_for_shutdown(),
                watch_directory(network.credentials, lambda c: forwarder.move_replicas(c.replicas)),
            )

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
        addresses = {
            Role.REPLICA: operator.connection.replicas,
            Role.WORKER: tuple(worker.address for worker in status.workers),
        }
    write_prometheus_files(output_directory, authority, status.federation, addresses)
    print(f"Run `prometheus --config.file={output_directory / CONFIG_FILE_NAME}`.")


def export_tensorboard(
    output_directory: OutputArgument,
    first: Annotated[int, typer.Option("--from", min=0, help="The first version.")] = 0,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Write the sites' mean metrics, and each block's contributors and step, for TensorBoard."""
    _check_output_directory(output_directory)
    with Operator(directory) as operator:
        numbers = range(first, operator.get_status(timeout).latest.number + 1)
        write_events(output_directory, operator.read_records(numbers, timeout))
    print(f"Wrote {len(numbers)} versions. Run `tensorboard --logdir={output_directory}`.")


def _check_output_directory(directory: Path) -> None:
    """Never replace another certificate, or mix two exports."""
    if directory.exists() and any(directory.iterdir()):
        raise ConfigurationError(f"{directory} already exists and is not empty")

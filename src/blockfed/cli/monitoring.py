"""Commands that connect a browser, Prometheus or TensorBoard to the cluster."""

from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.common import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    TimeoutOption,
)
from blockfed.client.operator import Operator
from blockfed.deployment.nodes import AUTHORITY_DIRECTORY_NAME
from blockfed.errors import ConfigurationError
from blockfed.monitoring.prometheus import CONFIG_FILE_NAME, write_prometheus_files
from blockfed.monitoring.tensorboard import write_events
from blockfed.protocol.rpc import Role
from blockfed.security.authority import CertificateAuthority

OutputArgument = Annotated[Path, typer.Argument(help="A new or empty directory.")]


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
        write_events(output_directory, (operator.get_record(n, timeout) for n in numbers))
    print(f"Wrote {len(numbers)} versions. Run `tensorboard --logdir={output_directory}`.")


def _check_output_directory(directory: Path) -> None:
    """Never replace another certificate, or mix two exports."""
    if directory.exists() and any(directory.iterdir()):
        raise ConfigurationError(f"{directory} already exists and is not empty")

"""Commands that steer a running cluster, check its health, and back it up."""

import contextlib
import math
import sys
import time
import tomllib
from pathlib import Path
from typing import Annotated, Any

import typer

from blockfed.cli.common import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
    print_json,
    print_table,
)
from blockfed.cli.nodes import DataOption, NodeArgument
from blockfed.client.operator import Operator
from blockfed.cluster.backup import restore_backup, write_backup
from blockfed.deployment import nodes
from blockfed.deployment.connection import read_record
from blockfed.deployment.federation import Federation
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.config import Settings
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.protocol.replicas import GET_REPLICA_STATUS
from blockfed.protocol.rpc import Address, Empty

HEALTH_TIMEOUT_SECONDS = 2
HEALTH_INTERVAL_SECONDS = 0.25


def show_config(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Show the settings that can change while the cluster runs."""
    with Operator(directory) as operator:
        _print_settings(operator.get_status(timeout).settings, as_json)


def set_config(
    assignments: Annotated[
        list[str],
        typer.Argument(
            metavar="KEY=VALUE...",
            help="Such as rounds.min_contributors=5. The value `default` restores the default.",
        ),
    ],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Change K, S, the round's duration or retention, from the open round on."""
    change = SettingsChange.model_construct(values=dict(map(_parse_assignment, assignments)))
    with Operator(directory) as operator:
        _print_settings(operator.call(CHANGE_SETTINGS, change, timeout), as_json)


def check_health(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    wait: Annotated[float, typer.Option(min=0, help="Seconds to wait until all are healthy.")] = 0,
    as_json: JsonOption = False,
) -> None:
    """Ask each replica directly, even without a quorum. Exits with 1 unless all are healthy."""
    deadline = time.monotonic() + wait
    with Operator(directory) as operator:
        while True:
            faults = {a.node: _list_faults(operator, a) for a in operator.connection.replicas}
            if not any(faults.values()) or time.monotonic() >= deadline:
                break
            time.sleep(HEALTH_INTERVAL_SECONDS)
    if as_json:
        print_json(faults)
    else:
        print_table(("replica", ""), ((n, "; ".join(f) or "healthy") for n, f in faults.items()))
    if any(faults.values()):
        sys.exit(1)


def create_backup(
    backup_directory: Annotated[Path, typer.Argument(help="A new directory, or an old backup.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Copy the history, the sites, and the latest and pinned tensors while rounds run."""
    with Operator(directory) as operator:
        version = write_backup(operator, backup_directory, timeout)
    if as_json:
        print_json({"version_number": version.number, "path": backup_directory})
    else:
        print(f"Backed up version {version.number} to {backup_directory}.")


def restore_replica(
    backup_directory: Annotated[Path, typer.Argument(help="Written by `blockfed backup`.")],
    node_directory: NodeArgument,
    highest_version: Annotated[
        int,
        typer.Option(
            min=0, help="At least the last version that was ever committed. Too high is harmless."
        ),
    ],
    survivor: Annotated[
        Path | None, typer.Option(help="An old replica's data directory, with newer versions.")
    ] = None,
    data_directory: DataOption = None,
) -> None:
    """Put a backup on one replica of a stopped cluster whose data directories are all empty."""
    read_record(node_directory / nodes.REPLICA_FILE_NAME, nodes.ReplicaConfig)
    restored_number, new_number = restore_backup(
        backup_directory,
        read_record(node_directory / nodes.FEDERATION_FILE_NAME, Federation),
        data_directory or node_directory / nodes.DATA_DIRECTORY_NAME,
        highest_version,
        survivor,
    )
    print(
        f"Version {new_number} has the content of version {restored_number}. Start every node, "
        "repeat the revocations since the backup, then run `blockfed round resume`."
    )


def _list_faults(operator: Operator, address: Address) -> list[str]:
    try:
        status = operator.call_replica(address, GET_REPLICA_STATUS, Empty(), HEALTH_TIMEOUT_SECONDS)
    except (BlockfedError, TimeoutError) as error:
        return [str(error)]
    return status.list_faults()


def _parse_assignment(text: str) -> tuple[str, Any]:
    key, _, value_text = (part.strip() for part in text.partition("="))
    if value_text == "default":
        return key, None
    value = None
    with contextlib.suppress(tomllib.TOMLDecodeError):
        value = tomllib.loads(f"value = {value_text.lower()}")["value"]
    if not isinstance(value, int | float):
        detail = "expected KEY=VALUE with a number, true, false or default"
        raise ConfigurationError(f"invalid assignment {text!r}: {detail}")
    return key, "Infinity" if value == math.inf else value


def _print_settings(settings: Settings, as_json: bool) -> None:
    if as_json:
        print_json(settings)
        return
    tables = {"rounds": settings.rounds, "retention": settings.retention} | {
        f"modalities.{name}": config for name, config in settings.modalities.items()
    }
    for prefix, table in tables.items():
        for name, value in table:
            print(f"{prefix}.{name} = {'default' if value is None else str(value).lower()}")

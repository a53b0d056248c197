"""Commands that back up a running cluster and restore a stopped one."""

from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DataOption,
    DirectoryOption,
    JsonOption,
    NodeArgument,
    TimeoutOption,
)
from blockfed.cli.output import print_result
from blockfed.operator.operator import Operator
from blockfed.server.cluster.backup import DEFAULT_KEPT_BACKUP_COUNT, write_backup
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.deployment import nodes
from blockfed.server.deployment.federation import Federation
from blockfed.storage.records import read_record


def create_backup(
    backup_directory: Annotated[Path, typer.Argument(help="A new directory, or an old backup.")],
    keep: Annotated[
        int, typer.Option(min=0, help="The number of earlier backups whose tensors stay.")
    ] = DEFAULT_KEPT_BACKUP_COUNT,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Copy the history, the sites, and the latest, daily, initial, best and pinned tensors."""
    with Operator(directory) as operator:
        version = write_backup(operator, backup_directory, timeout, keep)
    print_result(
        {"version_number": version.number, "path": backup_directory},
        f"Backed up version {version.number} to {backup_directory}.",
        as_json,
    )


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
    revoke: Annotated[
        list[str] | None,
        typer.Option(metavar="SITE", help="A further site to revoke. Repeatable."),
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
        revoke or (),
    )
    print(
        f"Version {new_number} has the content of version {restored_number}.\n"
        "The revocations in each replica's revocations.json stay in force.\n"
        "Start every node, wait for `blockfed health --wait 3600`, repeat the lost invitations and "
        "settings, check `blockfed site list`, and run `blockfed round resume`."
    )

"""Commands that back up a running cluster and restore a stopped one."""

from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import (
    COMMIT_TIMEOUT_SECONDS,
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DataOption,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import print_result
from blockfed.cli.studies.creation import PortOffsetOption, describe_ports
from blockfed.cli.studies.option import StudyOption
from blockfed.errors import ConfigurationError
from blockfed.model.operator_access import DEFAULT_STUDY_NAME
from blockfed.operator.operator import Operator
from blockfed.server.cluster.backup import (
    DEFAULT_KEPT_BACKUP_COUNT,
    read_backup_federation,
    write_backup,
)
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.cluster.study_creation import restore_study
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
    highest_version: Annotated[
        int,
        typer.Option(
            min=0, help="At least the last version that was ever committed. Too high is harmless."
        ),
    ],
    node_directory: Annotated[
        Path | None, typer.Argument(help="A replica's directory. Omit it with --study.")
    ] = None,
    survivor: Annotated[
        Path | None, typer.Option(help="An old replica's data directory, with newer versions.")
    ] = None,
    revoke: Annotated[
        list[str] | None,
        typer.Option(metavar="SITE", help="A further site to revoke. Repeatable."),
    ] = None,
    data_directory: DataOption = None,
    study: StudyOption = None,
    port_offset: PortOffsetOption = 0,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = COMMIT_TIMEOUT_SECONDS,
) -> None:
    """Put a backup on one replica of a stopped cluster whose data directories are all empty.

    With --study, restore an archived or lost study while the others run.
    """
    if study and study != DEFAULT_STUDY_NAME:
        if node_directory or data_directory:
            raise ConfigurationError(
                "--study uses the running nodes; omit NODE_DIRECTORY and --data"
            )
        with Operator(directory) as operator:
            restored_number, new_number = restore_study(
                operator,
                study,
                backup_directory,
                highest_version,
                port_offset=port_offset,
                survivor_directory=survivor,
                revoked_sites=revoke or (),
                timeout=timeout,
            )
            print(
                f"Version {new_number} has the content of version {restored_number}. Repeat the "
                f"lost invitations and settings, and run `blockfed round resume --study {study}`."
            )
            print(describe_ports(operator.get_study(study, timeout)))
        return
    if (federation := read_backup_federation(backup_directory)) and federation.study_name:
        raise ConfigurationError(f"{backup_directory} needs --study {federation.study_name}")
    if node_directory is None:
        raise ConfigurationError("give NODE_DIRECTORY, the directory of one replica")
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

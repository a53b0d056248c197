"""The command that resumes a cluster which has lost committed versions."""

from typing import Annotated

import typer

from blockfed.cli.options import DEFAULT_DIRECTORY, DirectoryOption, TimeoutOption
from blockfed.operator.operator import Operator

RECOVERY_TIMEOUT_SECONDS = 300.0


def accept_loss(
    highest_version: Annotated[
        int,
        typer.Option(
            min=0, help="At least the last version that was ever committed. Too high is harmless."
        ),
    ],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = RECOVERY_TIMEOUT_SECONDS,
) -> None:
    """Continue from the replicas' outdated disks, and give up the versions that they lack."""
    with Operator(directory) as operator:
        number = operator.accept_loss(highest_version, timeout)
        is_paused = operator.get_status(timeout).is_paused
    print(f"The cluster serves version {number}.")
    if is_paused:
        print(
            "Unused tokens have expired. Repeat the lost invitations and settings, then run "
            "`blockfed round resume`."
        )

"""The command that resumes a cluster which has lost committed versions."""

import math
import time
from typing import Annotated

import typer

from blockfed.cli.options import DEFAULT_DIRECTORY, DirectoryOption, TimeoutOption
from blockfed.operator.operator import Operator
from blockfed.protocol.errors import RequestError
from blockfed.protocol.witnesses import ACCEPT_LOSS, LossAcceptance

RECOVERY_TIMEOUT_SECONDS = 300.0
REPLICA_TIMEOUT_SECONDS = 5
POLL_INTERVAL_SECONDS = 0.5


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
    request, deadline = (
        LossAcceptance(highest_number=highest_version),
        time.monotonic() + (timeout or math.inf),
    )
    with Operator(directory) as operator:
        while (number := _send_acceptance(operator, request)) is None:
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"no leader after {timeout} s; `blockfed health` names the cause"
                )
            time.sleep(POLL_INTERVAL_SECONDS)
        is_paused = operator.get_status(timeout).is_paused
    print(f"The cluster serves version {number}.")
    if is_paused:
        print("Repeat the lost revocations and settings, then run `blockfed round resume`.")


def _send_acceptance(operator: Operator, request: LossAcceptance) -> int | None:
    """Send `request` to each replica. Returns the latest version's number once one serves it."""
    for address in operator.connection.replicas:
        try:
            status = operator.call_replica(address, ACCEPT_LOSS, request, REPLICA_TIMEOUT_SECONDS)
        except TimeoutError:
            continue
        except RequestError as error:
            if error.is_permanent:
                raise
            continue
        if status.latest_number is not None:
            return status.latest_number
    return None

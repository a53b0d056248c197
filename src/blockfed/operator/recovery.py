"""The commands that ask each replica directly, and so need no quorum."""

import contextlib
import math
import time

from blockfed.errors import BlockfedError
from blockfed.operator.session import OperatorSession
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import GET_REPLICA_STATUS, ReplicaStatus
from blockfed.protocol.rpc import Address, Empty
from blockfed.protocol.witnesses import ACCEPT_LOSS, LossAcceptance

HEALTH_TIMEOUT_SECONDS = 2
REPLICA_TIMEOUT_SECONDS = 5
POLL_INTERVAL_SECONDS = 0.5
COPY_TIMEOUT_SECONDS = 5
COPY_POLL_SECONDS = 0.1


def list_replica_faults(operator: OperatorSession, address: Address) -> list[str]:
    """A replica that is not among a commit's first voters gets a moment to store the version."""
    deadline = time.monotonic() + COPY_TIMEOUT_SECONDS
    try:
        status = _fetch_status(operator, address)
        number = status.latest_version or 0
        while not status.list_faults() and (status.stored_version or 0) < number:
            if time.monotonic() > deadline:
                return [f"catching up: it lacks version {number}"]
            time.sleep(COPY_POLL_SECONDS)
            status = _fetch_status(operator, address)
    except (BlockfedError, TimeoutError) as error:
        return [str(error)]
    return status.list_faults()


def accept_loss(operator: OperatorSession, highest_number: int, timeout: float | None) -> int:
    request = LossAcceptance(highest_number=highest_number)
    deadline = time.monotonic() + (timeout or math.inf)
    while (number := _send_acceptance(operator, request)) is None:
        if time.monotonic() > deadline:
            raise TimeoutError(f"no leader after {timeout} s; `blockfed health` names the cause")
        time.sleep(POLL_INTERVAL_SECONDS)
    return number


def _fetch_status(operator: OperatorSession, address: Address) -> ReplicaStatus:
    return operator.call_replica(address, GET_REPLICA_STATUS, Empty(), HEALTH_TIMEOUT_SECONDS)


def _check_voters(operator: OperatorSession) -> None:
    """Raise if the disks that are ahead of etcd, which cannot vote, leave no majority."""
    replicas, statuses = operator.list_replicas(HEALTH_TIMEOUT_SECONDS), []
    for address in replicas:
        with contextlib.suppress(BlockfedError, TimeoutError):
            statuses.append(_fetch_status(operator, address))
    names = [status.name for status in statuses if status.is_ahead_of_etcd]
    if names and len(statuses) - len(names) <= len(replicas) // 2:
        detail = (
            f"the disks of {', '.join(names)} still have versions that etcd has lost; "
            "recover them with `blockfed restore --survivor`"
        )
        raise RequestError(ErrorCode.BAD_REQUEST, detail)


def _send_acceptance(operator: OperatorSession, request: LossAcceptance) -> int | None:
    """Send `request` to each replica. Returns the latest version's number once one serves it."""
    _check_voters(operator)
    for address in operator.list_replicas(HEALTH_TIMEOUT_SECONDS):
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

"""The commands that ask each replica directly, and so need no quorum."""

import math
import time

from blockfed.errors import BlockfedError
from blockfed.operator.session import OperatorSession
from blockfed.protocol.errors import RequestError
from blockfed.protocol.replicas import GET_REPLICA_STATUS
from blockfed.protocol.rpc import Address, Empty
from blockfed.protocol.witnesses import ACCEPT_LOSS, LossAcceptance

HEALTH_TIMEOUT_SECONDS = 2
REPLICA_TIMEOUT_SECONDS = 5
POLL_INTERVAL_SECONDS = 0.5


def list_replica_faults(operator: OperatorSession, address: Address) -> list[str]:
    try:
        status = operator.call_replica(address, GET_REPLICA_STATUS, Empty(), HEALTH_TIMEOUT_SECONDS)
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


def _send_acceptance(operator: OperatorSession, request: LossAcceptance) -> int | None:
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

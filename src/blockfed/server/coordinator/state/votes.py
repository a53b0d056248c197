"""Collects the votes of a majority: each voter has stored the candidate version."""

import asyncio
import contextlib
import math
from collections.abc import Iterator, Sequence

from blockfed.concurrency import cancel_tasks, get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import VOTE, VoteRequest
from blockfed.protocol.rpc import Address, Network
from blockfed.server.metadata.leadership import LeadershipLostError
from blockfed.transport.leader import CALL_TIMEOUT_SECONDS

MAX_FAILURE_SECONDS = 12  # of votes that lack an unreachable replica, until the leader resigns


class UnreachableVoterError(RequestError):
    """No majority voted, and a replica did not answer. Another leader may reach it."""


class VoteMonitor:
    def __init__(self) -> None:
        self.has_failed = False  # the last vote, possibly because of a wrong step
        self._failing_since = math.inf

    @contextlib.contextmanager
    def monitor_vote(self) -> Iterator[None]:
        """End the term if every vote has raised `UnreachableVoterError` for too long."""
        failing_since, self._failing_since = self._failing_since, math.inf
        try:
            yield
        except RequestError as error:
            self.has_failed = True
            if not isinstance(error, UnreachableVoterError):
                raise
            self._failing_since = min(failing_since, now := get_monotonic_time())
            if now - self._failing_since > MAX_FAILURE_SECONDS:
                raise LeadershipLostError(
                    f"{error.detail}; another replica may reach them"
                ) from None
            raise
        self.has_failed = False


async def collect_votes(
    network: Network, replicas: Sequence[Address], request: VoteRequest
) -> dict[str, str]:
    """Return the incarnation IDs of the first majority, by replica. The others keep copying."""

    async def request_vote(address: Address) -> tuple[str, str]:
        while True:
            vote = await network.call(address, VOTE, request, CALL_TIMEOUT_SECONDS)
            if vote.incarnation_id:
                return address.node, vote.incarnation_id

    majority = len(replicas) // 2 + 1
    votes: dict[str, str] = {}
    errors: list[RequestError] = []
    tasks = [asyncio.create_task(request_vote(address)) for address in replicas]
    try:
        for next_vote in asyncio.as_completed(tasks):
            try:
                votes.update([await next_vote])
            except RequestError as error:
                errors.append(error)
            if len(votes) >= majority:
                return votes
            if len(replicas) - len(errors) < majority:
                break
    finally:
        await cancel_tasks(tasks)
    is_unreachable = any(
        error.code in (ErrorCode.UNREACHABLE, ErrorCode.CONNECTION_REFUSED) for error in errors
    )
    error_type = UnreachableVoterError if is_unreachable else RequestError
    raise error_type(ErrorCode.NO_QUORUM, f"no majority voted: {'; '.join(map(str, errors))}")

"""Collects the votes of a majority: each voter has stored the candidate version."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass, field

from blockfed.concurrency import Result, cancel_tasks, get_monotonic_time
from blockfed.model.layout import Layout
from blockfed.model.record import Digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import VOTE, VoteRequest
from blockfed.protocol.rpc import Address, Network
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.metadata.leadership import LeadershipLostError
from blockfed.transport.leader import CALL_TIMEOUT_SECONDS

MAX_FAILURE_SECONDS = 12  # of votes that lack an unreachable replica, until the leader resigns
MAX_OFFER_SECONDS = 2
MODEL_BYTES_PER_OFFER_SECOND = 1.2e9


def compute_offer_seconds(layout: Layout) -> float:
    """Return how long disk work waits after a commit, while the leader answers the sites."""
    return min(layout.size / MODEL_BYTES_PER_OFFER_SECOND, MAX_OFFER_SECONDS)


class UnreachableVoterError(RequestError):
    """No majority voted, and a replica did not answer. Another leader may reach it."""


@dataclass
class ResidualStatus:
    """What this term knows about the residuals that votes have omitted, by manifest digest."""

    stored_digest: Digest | None = None  # a majority of the replicas has all of that version's
    # As of the latest commit or the term's start. A follower may reach one that the leader lost.
    workers: Sequence[WorkerInfo] = ()
    # The IDs of the assignments whose owners have or can read them, apart from the lost ones.
    holders: dict[Digest, tuple[list[SequenceId], frozenset[Digest]]] = field(default_factory=dict)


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
        except UnreachableVoterError as error:
            self._failing_since = min(failing_since, now := get_monotonic_time())
            if now - self._failing_since > MAX_FAILURE_SECONDS:
                raise LeadershipLostError(
                    f"{error.detail}; another replica may reach them"
                ) from None
            raise


async def collect_votes(
    network: Network, replicas: Sequence[Address], request: VoteRequest
) -> dict[str, str]:
    """Return the incarnation IDs of the first majority, by replica. The others keep copying."""

    async def request_vote(address: Address) -> str:
        while True:
            vote = await network.call(address, VOTE, request, CALL_TIMEOUT_SECONDS)
            if vote.incarnation_id:
                return vote.incarnation_id

    return await collect_majority(replicas, request_vote, "voted")


async def collect_majority(
    replicas: Sequence[Address], request: Callable[[Address], Awaitable[Result]], action: str
) -> dict[str, Result]:
    """Return the results of the first majority, by replica. `action` describes a success."""

    async def request_result(address: Address) -> tuple[str, Result]:
        return address.node, await request(address)

    majority = len(replicas) // 2 + 1
    results: dict[str, Result] = {}
    errors: list[RequestError] = []
    tasks = [asyncio.create_task(request_result(address)) for address in replicas]
    try:
        for next_result in asyncio.as_completed(tasks):
            try:
                results.update([await next_result])
            except RequestError as error:
                errors.append(error)
            if len(results) >= majority:
                return results
            if len(replicas) - len(errors) < majority:
                break
    finally:
        await cancel_tasks(tasks)
    is_unreachable = any(
        error.code in (ErrorCode.UNREACHABLE, ErrorCode.CONNECTION_REFUSED) for error in errors
    )
    error_type = UnreachableVoterError if is_unreachable else RequestError
    raise error_type(ErrorCode.NO_QUORUM, f"no majority {action}: {'; '.join(map(str, errors))}")

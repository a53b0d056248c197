"""Collects the votes of a majority: each voter has stored the candidate version."""

import asyncio
from collections.abc import Sequence

from blockfed.concurrency import cancel_tasks
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import VOTE, VoteRequest
from blockfed.protocol.rpc import Address, Network
from blockfed.transport.leader import CALL_TIMEOUT_SECONDS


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
    errors: list[str] = []
    tasks = [asyncio.create_task(request_vote(address)) for address in replicas]
    try:
        for next_vote in asyncio.as_completed(tasks):
            try:
                votes.update([await next_vote])
            except RequestError as error:
                errors.append(str(error))
            if len(votes) >= majority:
                return votes
            if len(replicas) - len(errors) < majority:
                break
    finally:
        await cancel_tasks(tasks)
    raise RequestError(ErrorCode.NO_QUORUM, f"no majority voted: {'; '.join(errors)}")

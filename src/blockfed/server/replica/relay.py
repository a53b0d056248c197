"""Passes a call on to the leader, which checks and answers it as if it had arrived directly."""

from collections.abc import Callable, Sequence

from blockfed.concurrency import run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.relay import (
    FORWARD,
    RELAY,
    WATCH_LEADER,
    WATCH_POLL_SECONDS,
    ForwardedRequest,
    LeaderName,
    RelayReply,
    RelayRequest,
)
from blockfed.protocol.rpc import Address, Call, Network, Peer, Router
from blockfed.protocol.sites import MAX_POLL_SECONDS
from blockfed.server.metadata.leadership import Election
from blockfed.transport.http import framing
from blockfed.transport.leader import CALL_TIMEOUT_FACTOR

# The caller's own timeout comes first: its disconnection cancels the handler.
FORWARD_TIMEOUT_SECONDS = MAX_POLL_SECONDS * CALL_TIMEOUT_FACTOR


def add_relay_routes(
    router: Router,
    network: Network,
    replicas: Sequence[Address],
    election: Election,
    record_relay: Callable[[Peer], None],
) -> None:
    addresses = {address.node: address for address in replicas}

    async def relay_request(peer: Peer, request: RelayRequest) -> RelayReply:
        """Follow each change of the leader: a call to one that is cut off would only time out."""
        record_relay(peer)
        forwarded = ForwardedRequest(peer=peer, **request.model_dump())
        while (leader := election.leader) and leader in addresses:
            reply = await run_until_first(
                network.call(addresses[leader], FORWARD, forwarded, FORWARD_TIMEOUT_SECONDS),
                election.wait_for_change(leader),
            )
            if reply is not None:
                return reply
        raise RequestError(ErrorCode.NO_QUORUM, "the relaying replica knows no leader")

    async def answer_request(_: Peer, request: ForwardedRequest) -> RelayReply:
        endpoint, handler = router.routes.get(request.path, (RELAY, relay_request))
        if not isinstance(endpoint, Call) or endpoint in (RELAY, FORWARD):
            raise RequestError(ErrorCode.BAD_REQUEST, f"cannot relay {request.path!r:.100}")
        content = request.message_json.encode()
        router.authorize_peer(request.peer, endpoint)
        framing.check_size("the relayed message", len(content), endpoint.max_request_bytes)
        router.admit_message(request.peer, content)
        reply = await handler(request.peer, framing.decode_message(endpoint.request_type, content))
        return RelayReply(message_json=reply.model_dump_json())

    async def watch_leader(_: Peer, known: LeaderName) -> LeaderName:
        await election.wait_for_change(known.node, WATCH_POLL_SECONDS)
        if election.leader is None:  # another follower may see the election sooner
            raise RequestError(ErrorCode.NO_QUORUM, "the watched replica knows no leader")
        return LeaderName(node=election.leader)

    router.add_call(WATCH_LEADER, watch_leader)
    router.add_call(RELAY, relay_request)
    router.add_call(FORWARD, answer_request)

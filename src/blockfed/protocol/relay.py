"""Calls to the leader through another replica, for a caller that cannot connect to the leader."""

from blockfed.model.record import Record
from blockfed.protocol.rpc import Call, Peer, Role


class RelayRequest(Record):
    path: str
    message_json: str


class ForwardedRequest(RelayRequest):
    peer: Peer  # from the certificate that the relaying replica verified


class RelayReply(Record):
    message_json: str


_CALLERS = {Role.SITE, Role.OPERATOR, Role.REPLICA, Role.WORKER}

# Served by every replica.
RELAY = Call("/v1/relay", _CALLERS, RelayRequest, RelayReply)
FORWARD = Call(
    "/v1/replica/forward", {Role.REPLICA}, ForwardedRequest, RelayReply, max_request_bytes=2 << 20
)

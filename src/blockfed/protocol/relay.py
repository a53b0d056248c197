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
# The leader checks the caller's key against the relayed endpoint.
RELAY = Call("/v1/relay", _CALLERS, RelayRequest, RelayReply, accepts_replaced_key=True)
FORWARD = Call(
    "/v1/replica/forward", {Role.REPLICA}, ForwardedRequest, RelayReply, max_request_bytes=2 << 20
)

"""For a caller that the leader does not answer: a follower relays, or reports a new leader."""

from blockfed.model.record import Record
from blockfed.protocol.rpc import Address, Call, Download, Empty, Peer, Role, Upload

WATCH_POLL_SECONDS = 60


class RelayRequest(Record):
    path: str
    message_json: str


class ForwardedRequest(RelayRequest):
    peer: Peer  # from the certificate that the relaying replica verified


class RelayReply(Record):
    message_json: str


class TunnelRequest(Record):
    tunnel_id: str  # of both directions
    target: Address


class LeaderName(Record):
    node: str


_CALLERS = {Role.SITE, Role.OPERATOR, Role.REPLICA, Role.WORKER}

# Served by every replica.
# The leader checks the caller's key against the relayed endpoint.
RELAY = Call("/v1/relay", _CALLERS, RelayRequest, RelayReply, accepts_replaced_key=True)
FORWARD = Call(
    "/v1/replica/forward", {Role.REPLICA}, ForwardedRequest, RelayReply, max_request_bytes=2 << 20
)
# From protocol version 6: the two directions of a TCP connection from the replica to the target.
READ_TUNNEL = Download("/v1/tunnel/get", {Role.REPLICA, Role.WORKER}, TunnelRequest)
WRITE_TUNNEL = Upload("/v1/tunnel/put", {Role.REPLICA, Role.WORKER}, TunnelRequest, Empty)
# Returns another leader than the request's, or that one at the poll's end.
WATCH_LEADER = Call("/v1/leader", _CALLERS, LeaderName, LeaderName, accepts_replaced_key=True)

"""The bytes that this process has exchanged over TLS, without the overhead of TLS and TCP."""

from collections import defaultdict
from dataclasses import dataclass

from blockfed.protocol.rpc import Peer, Role


@dataclass(slots=True)
class ByteCounts:
    received: int = 0
    sent: int = 0


# By the other end's role and, for a server, its node's name.
COUNTS_BY_PEER: defaultdict[tuple[Role, str], ByteCounts] = defaultdict(ByteCounts)


def get_peer_counts(peer: Peer) -> ByteCounts:
    is_server = peer.role in (Role.REPLICA, Role.WORKER)
    return COUNTS_BY_PEER[peer.role, peer.name if is_server else ""]

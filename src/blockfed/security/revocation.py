"""The check of each caller against the revoked credentials."""

from collections.abc import Collection

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer, Role


def check_revocation(peer: Peer, revoked_credentials: Collection[str] | None) -> None:
    """Refuse a revoked peer. A node that does not know the list yet (None) serves no site."""
    if revoked_credentials is None:
        if peer.role is Role.SITE:
            raise RequestError(ErrorCode.NO_QUORUM, "this node has not reached the cluster yet")
    elif peer.credential_id in revoked_credentials:
        raise RequestError(ErrorCode.FORBIDDEN, f"the certificate of {peer.name!r} is revoked")

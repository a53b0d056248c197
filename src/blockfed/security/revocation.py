"""The check of each caller against the revoked credentials and the replaced keys."""

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer, ReplacedKeyError, Role


class _SetCache:
    """Converts a tuple once, because every request searches the same one."""

    _entry: tuple[tuple[str, ...], frozenset[str]] = ((), frozenset())

    def get_set(self, values: tuple[str, ...]) -> frozenset[str]:
        if (entry := self._entry)[0] is not values:
            entry = self._entry = values, frozenset(values)
        return entry[1]


_revoked_ids = _SetCache()


def check_revocation(peer: Peer, revoked_credentials: tuple[str, ...] | None) -> None:
    """Refuse a revoked peer. A node that does not know the list yet (None) serves no site."""
    if revoked_credentials is None:
        if peer.role is Role.SITE:
            raise RequestError(ErrorCode.NO_QUORUM, "this node has not reached the cluster yet")
    elif peer.credential_id in (revoked_ids := _revoked_ids.get_set(revoked_credentials)):
        raise RequestError(ErrorCode.FORBIDDEN, f"the certificate of {peer.name!r} is revoked")
    elif peer.key_id in revoked_ids:
        raise build_replaced_key_error(peer)


def build_replaced_key_error(peer: Peer) -> ReplacedKeyError:
    detail = (
        f"a renewal has replaced this key of {peer.name!r}; use the renewed credential.pem, or "
        "have the operator revoke the credential if you did not renew it"
    )
    return ReplacedKeyError(ErrorCode.FORBIDDEN, detail)

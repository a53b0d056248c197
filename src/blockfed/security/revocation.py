"""The check of each caller against the revoked credentials and the replaced keys."""

import math

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer, ReplacedKeyError, Role

MAX_LIST_AGE_SECONDS = 30  # after which a node that is cut off from the cluster serves no site


class _SetCache:
    """Converts a tuple once, because every request searches the same one."""

    _entry: tuple[tuple[str, ...], frozenset[str]] = ((), frozenset())

    def get_set(self, values: tuple[str, ...]) -> frozenset[str]:
        if (entry := self._entry)[0] is not values:
            entry = self._entry = values, frozenset(values)
        return entry[1]


_revoked_ids = _SetCache()


def check_revocation(
    peer: Peer, revoked_credentials: tuple[str, ...] | None, age_seconds: float
) -> None:
    """Refuse a revoked peer. A node without a list (None), or with an old one, serves no site."""
    check_revoked_ids(peer, _revoked_ids.get_set(revoked_credentials or ()))
    if peer.role is Role.SITE:
        check_list_age(math.inf if revoked_credentials is None else age_seconds)


def check_list_age(age_seconds: float) -> None:
    """Raise a retryable error if the node's list is too old to show that a caller is valid."""
    if age_seconds > MAX_LIST_AGE_SECONDS:
        raise RequestError(ErrorCode.NO_QUORUM, "this node has no contact with a majority")


def check_revoked_ids(peer: Peer, revoked_ids: frozenset[str]) -> None:
    if peer.credential_id in revoked_ids:
        raise RequestError(ErrorCode.FORBIDDEN, f"the certificate of {peer.name!r} is revoked")
    if peer.key_id in revoked_ids:
        raise build_replaced_key_error(peer)


def build_next_id(credential_id: str) -> str:
    """Return the ID of a node's next reissue: the ID from its first issue, a dot, and a count."""
    first_id, _, count = credential_id.partition(".")
    return f"{first_id}.{int(count or 0) + 1}"


def list_previous_ids(credential_id: str) -> tuple[str, ...]:
    """Return the IDs that a node had before `credential_id`, which its certificate thus proves."""
    first_id, _, count = credential_id.partition(".")
    return tuple(f"{first_id}.{index}" if index else first_id for index in range(int(count or 0)))


def build_replaced_key_error(peer: Peer) -> ReplacedKeyError:
    detail = (
        f"a renewal has replaced this key of {peer.name!r}; use the renewed credential.pem, or "
        "have the operator revoke the credential if you did not renew it"
    )
    return ReplacedKeyError(ErrorCode.FORBIDDEN, detail)

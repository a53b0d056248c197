"""The release and the protocol version in the heads of requests and replies."""

import functools
import logging
import re
from dataclasses import replace

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Peer
from blockfed.protocol.versioning import (
    PROTOCOL_VERSION,
    RELEASE,
    UNVERSIONED_PROTOCOL,
    UNVERSIONED_RELEASE,
    check_protocol_version,
)
from blockfed.transport.http.heads import Head

# A request has it as its query. Release 0.1.0 would ignore a header and execute the request.
VERSION_QUERY = f"protocol={PROTOCOL_VERSION}&release={RELEASE}"
VERSION_HEADER = f"Blockfed-Version: {VERSION_QUERY}\r\n"  # of a reply
VERSION_PATTERN = re.compile(r"protocol=([0-9]{1,9})&release=([0-9A-Za-z.+!-]{1,40})(&.*)?")
MAX_LOGGED_CALLERS = 10_000

logger = logging.getLogger(__name__)


@functools.lru_cache(maxsize=16)
def parse_version(text: str) -> tuple[str, int]:
    """Return the release and the protocol version. Further parameters are ignored."""
    if not text:
        return UNVERSIONED_RELEASE, UNVERSIONED_PROTOCOL
    if not (match := VERSION_PATTERN.fullmatch(text)):
        detail = f"invalid version {text!r:.100}; expected the form {VERSION_QUERY!r}"
        raise RequestError(ErrorCode.BAD_REQUEST, detail)
    return match[2], int(match[1])


def check_caller_version(peer: Peer, query: str) -> Peer:
    """Return `peer` with the versions in its request's `query`, or raise if they are too old."""
    release, version = parse_version(query)
    if (release, version) != (peer.release, peer.protocol_version):
        peer = replace(peer, release=release, protocol_version=version)
    try:
        check_protocol_version(f"{peer.role} {peer.name}", release, version)
    except RequestError:
        _log_refusal_once(peer)
        raise
    return peer


def parse_server_version(head: Head) -> tuple[str, int]:
    """Return the release and the protocol version in the `head` of a reply."""
    return parse_version(head.headers.get(b"blockfed-version", b"").decode("latin-1"))


def check_server_version(address: Address, head: Head) -> None:
    """Raise if the reply with `head` comes from a server that is too old."""
    check_protocol_version(f"server {address}", *parse_server_version(head))


@functools.lru_cache(maxsize=MAX_LOGGED_CALLERS)
def _log_refusal_once(peer: Peer) -> None:
    """An outdated node retries silently, so only this log names it."""
    logger.warning("%s %s runs blockfed %s; upgrade it", peer.role, peer.name, peer.release)

"""A client's check of each server's certificate. A reissued node keeps its name, but not its ID."""

from collections.abc import Callable

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer


class RevokedServers:
    def __init__(self) -> None:
        self.credential_ids: set[str] = set()  # that the leader's replies have named
        self.check_peer: Callable[[Peer], None] = lambda _: None  # a node's check of its callers

    def check_server(self, server: Peer, label: str) -> None:
        """The error is not permanent, because the node's successor may serve the same address."""
        try:
            self.check_peer(server)
        except RequestError as error:
            raise RequestError(ErrorCode.UNREACHABLE, f"{label}: {error.detail}") from None
        if server.credential_id in self.credential_ids:
            detail = f"{label}: the certificate of {server.name!r} is revoked"
            raise RequestError(ErrorCode.UNREACHABLE, detail)

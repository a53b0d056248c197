"""Bounds each site's connections, and ends those of a revoked site."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NoReturn

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.limits import MAX_CONNECTIONS
from blockfed.protocol.rpc import Peer, Router

SWEEP_INTERVAL_SECONDS = 1.0


class SiteConnections:
    """A transfer is authorized only when it starts, so a periodic sweep checks it again."""

    def __init__(self, router: Router) -> None:
        self._router = router
        self._tasks: defaultdict[Peer, set[asyncio.Task[None]]] = defaultdict(set)

    def find_refusal(self, peer: Peer) -> RequestError | None:
        """Return why a new connection is refused. The sweep would close it without a reason."""
        if len(self._tasks.get(peer, ())) >= MAX_CONNECTIONS:
            detail = f"a site may hold {MAX_CONNECTIONS} connections to each process"
            return RequestError(ErrorCode.RATE_LIMITED, detail)
        return self._find_revocation(peer)

    @contextmanager
    def register_connection(self, peer: Peer, task: asyncio.Task[None]) -> Iterator[None]:
        if peer.is_external:
            self._tasks[peer].add(task)
        try:
            yield
        finally:
            self._tasks[peer].discard(task)
            if not self._tasks[peer]:
                del self._tasks[peer]

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_SECONDS)
            for peer, tasks in self._tasks.items():
                for task in tasks if self._find_revocation(peer) else ():
                    task.cancel()

    def _find_revocation(self, peer: Peer) -> RequestError | None:
        try:
            self._router.check_peer(peer)
        except RequestError as error:
            return error if error.code is ErrorCode.FORBIDDEN else None
        return None

"""Bounds each site's connections and CPU time, and ends the connections of a revoked site."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NoReturn

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.limits import HALF_OPEN_SECONDS, MAX_CONNECTIONS
from blockfed.protocol.rpc import Peer, ReplacedKeyError, Router
from blockfed.transport.cpu_budget import CpuBudget
from blockfed.transport.stream import TlsStream

SWEEP_INTERVAL_SECONDS = 1.0


class SiteConnections:
    """A transfer is authorized only when it starts, so a periodic sweep checks it again."""

    def __init__(self, router: Router) -> None:
        self.cpu_budgets: defaultdict[Peer, CpuBudget] = defaultdict(CpuBudget)
        self._router = router
        self._streams: dict[Peer, dict[asyncio.Task[None], TlsStream]] = {}

    def admit_connection(self, peer: Peer) -> RequestError | None:
        """Return why a new connection is refused. At the limit, it replaces an unused one."""
        if error := self._find_revocation(peer):  # the sweep would close it without a reason
            return error
        streams = self._streams.get(peer, {})
        if len(streams) >= MAX_CONNECTIONS:
            self.close_stalled_connections(peer)
        if len(streams) >= MAX_CONNECTIONS:
            idle_times = {task: s.idle_since for task, s in streams.items() if s.idle_since}
            if not idle_times:
                detail = f"a site may have {MAX_CONNECTIONS} requests in progress at each process"
                return RequestError(ErrorCode.RATE_LIMITED, detail)
            self._close_connection(peer, min(idle_times, key=idle_times.__getitem__))
        return None

    def close_stalled_connections(self, peer: Peer) -> None:
        """Release what the connections that are probably half-open hold of the site's limits."""
        for task, stream in list(self._streams.get(peer, {}).items()):
            if stream.is_stalled(HALF_OPEN_SECONDS):
                self._close_connection(peer, task)

    @contextmanager
    def register_connection(
        self, peer: Peer, task: asyncio.Task[None], stream: TlsStream
    ) -> Iterator[None]:
        if peer.is_external:
            self._streams.setdefault(peer, {})[task] = stream
        try:
            yield
        finally:
            self._streams.get(peer, {}).pop(task, None)
            if not self._streams.get(peer):
                self._streams.pop(peer, None)

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_SECONDS)
            for peer, tasks in self._streams.items():
                for task in tasks if self._find_revocation(peer) else ():
                    task.cancel()

    def _close_connection(self, peer: Peer, task: asyncio.Task[None]) -> None:
        del self._streams[peer][task]
        task.cancel()

    def _find_revocation(self, peer: Peer) -> RequestError | None:
        try:
            self._router.check_peer(peer)
        except ReplacedKeyError:  # its transfers may finish, and it may repeat its renewal
            pass
        except RequestError as error:
            return error if error.code is ErrorCode.FORBIDDEN else None
        return None

"""Bounds each site's connections and CPU time, and ends the connections of a revoked site."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NoReturn

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.limits import HALF_OPEN_SECONDS, MAX_CONNECTIONS
from blockfed.protocol.rpc import Peer, ReplacedKeyError, Router
from blockfed.transport.connections.cpu_budget import CpuBudget
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.file_limit import FileLimit
from blockfed.transport.http.admission_queue import AdmissionQueue

SWEEP_INTERVAL_SECONDS = 1.0
LONG_REQUEST_SECONDS = 0.9  # below the duration of every long poll, also at a home worker
SITE_RETRY_SECONDS = 2.0  # in which refused sites connect again


class SiteConnections:
    """A transfer is authorized only when it starts, so a periodic sweep checks it again."""

    def __init__(self, router: Router, file_limit: FileLimit) -> None:
        self.cpu_budgets: defaultdict[Peer, CpuBudget] = defaultdict(CpuBudget)
        self._router = router
        self._file_limit = file_limit
        self._exhausted_until = -math.inf
        self._refused_until: dict[Peer, float] = {}
        self._queue = AdmissionQueue()
        self._streams: dict[Peer, dict[asyncio.Task[None], TlsStream]] = {}

    def admit_connection(self, peer: Peer, descriptor: int) -> RequestError | None:
        """Return why a new connection is refused. At the limit, it replaces an unused one."""
        if error := self._find_revocation(peer):  # the sweep would close it without a reason
            return error
        if is_reserved := peer.is_external and self._file_limit.is_reserved(descriptor):
            self.request_descriptors()
        now = time.monotonic()
        is_exhausted = peer.is_external and now < self._exhausted_until
        must_wait = is_exhausted and not self._queue.is_eligible(peer)
        if is_reserved or must_wait or now < self._refused_until.get(peer, -math.inf):
            self._queue.record_refusal(peer, now)
            detail = "the server is at its limit of open files, which its operator must raise"
            return RequestError(ErrorCode.UNAVAILABLE, detail)
        self._queue.record_admission(peer)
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

    def request_descriptors(self) -> None:
        """Make the next sweep close idle connections. A scan for each refusal would be O(n^2)."""
        self._exhausted_until = time.monotonic() + SITE_RETRY_SECONDS
        self._file_limit.log_warning()

    def reclaim_descriptor(self, peer: Peer, request_seconds: float) -> bool:
        """Return whether to close a connection after a request, so that a refused site gets it.

        Consecutive long polls never leave a connection idle. `peer` is refused briefly, because
        it would otherwise reconnect before any other site.
        """
        now = time.monotonic()
        is_long = peer.is_external and request_seconds >= LONG_REQUEST_SECONDS
        if must_close := is_long and now < self._exhausted_until:
            self._refused_until[peer] = now + SITE_RETRY_SECONDS
            self._queue.remove_site(peer)
        return must_close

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
        revoked_ids = None
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_SECONDS)
            old_ids, revoked_ids = revoked_ids, self._router.get_revoked_ids()
            has_changed = revoked_ids is None or revoked_ids != old_ids
            for peer, tasks in self._streams.items() if has_changed else ():
                for task in tasks if self._find_revocation(peer) else ():
                    task.cancel()
            self._queue.select_sites(self._file_limit.reserved_count, time.monotonic())
            if time.monotonic() < self._exhausted_until:
                self._close_idle_connections(self._file_limit.reserved_count)

    def _close_idle_connections(self, max_count: int) -> None:
        idle_times = {
            (peer, task): stream.idle_since
            for peer, streams in self._streams.items()
            for task, stream in streams.items()
            if stream.idle_since
        }
        for peer, task in sorted(idle_times, key=idle_times.__getitem__)[:max_count]:
            self._close_connection(peer, task)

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

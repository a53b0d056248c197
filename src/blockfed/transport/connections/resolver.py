"""Turns a host into addresses, in the order in which to try them. See journal/real-networks.md.

Every connection asks the system's resolver, so a changed record applies at once. While that is slow
or fails, the last answer is used. All threads of a process share the answers.
"""

import asyncio
import logging
import os
import socket
import threading
import time
from concurrent.futures import Future
from contextlib import suppress

from aiohappyeyeballs import AddrInfoType

STALE_ANSWER_DELAY_SECONDS = 0.1  # from the start of a lookup, until the last answer replaces it
SLOW_LOOKUP_SECONDS = 1

logger = logging.getLogger(__name__)


class HostResolver:
    """The addresses of one host name. It runs one lookup at a time."""

    def __init__(self, host: str) -> None:
        self._host = host
        self._lock = threading.Lock()
        self._answer: list[AddrInfoType] = []
        self._ranks: dict[str, float] = {}  # by IP address; the lowest is tried first
        self._lookup: Future[Exception | None] | None = None
        self._started_at = 0.0
        self._is_degraded = False

    @property
    def is_pending(self) -> bool:
        """Whether connections are waiting for a first answer."""
        return not self._answer and self._lookup is not None and not self._lookup.done()

    async def list_candidates(self, port: int) -> list[AddrInfoType]:
        lookup = asyncio.wrap_future(self._start_lookup())
        seconds = self._started_at + STALE_ANSWER_DELAY_SECONDS - time.monotonic()
        try:
            await asyncio.wait([lookup], timeout=seconds)
            if not (answer := self._answer) and (error := await lookup):
                raise type(error)(*error.args)  # other threads raise it too
        finally:
            lookup.cancel()
        answer = sorted(answer or self._answer, key=lambda x: self._ranks.get(x[4][0], 0))
        return [(*entry[:4], (entry[4][0], port, *entry[4][2:])) for entry in answer]

    def prefer_address(self, ip_address: str) -> None:
        self._ranks[ip_address] = -time.monotonic()

    def defer_address(self, ip_address: str) -> None:
        self._ranks[ip_address] = time.monotonic()

    def _start_lookup(self) -> Future[Exception | None]:
        """The thread outlives its callers' timeouts, but delays no exit and no disk operation."""
        with self._lock:
            if (lookup := self._lookup) and not lookup.done():
                return lookup
            self._lookup = lookup = Future()
            self._started_at = time.monotonic()
            lookup.set_running_or_notify_cancel()
        try:
            threading.Thread(target=self._run_lookup, args=[lookup], daemon=True).start()
        except RuntimeError:  # at the exit of Python 3.12.0 to 3.12.2
            self._run_lookup(lookup)
        return lookup

    def _run_lookup(self, lookup: Future[Exception | None]) -> None:
        failure: Exception | None = None
        try:
            answer = socket.getaddrinfo(self._host, 0, type=socket.SOCK_STREAM)
            self._answer = list(answer)
            self._ranks = {x[4][0]: self._ranks.get(x[4][0], 0) for x in self._answer}
        except Exception as error:
            failure = error
            if isinstance(error, socket.gaierror) and error.errno == socket.EAI_NONAME:
                self._answer = []  # another machine may have the address by now
        seconds = time.monotonic() - self._started_at
        is_degraded = seconds > SLOW_LOOKUP_SECONDS or bool(failure and self._answer)
        if is_degraded and not self._is_degraded:
            result = f"failed ({failure})" if failure else "was answered"
            message = "the DNS lookup of %s %s after %.1f s; check the name servers"
            logger.warning(message, self._host, result, seconds)
        self._is_degraded = is_degraded
        lookup.set_result(failure)


_resolvers: dict[str, HostResolver] = {}
os.register_at_fork(after_in_child=_resolvers.clear)  # the child has none of the threads


def get_resolver(host: str) -> HostResolver:
    return _resolvers.get(host) or _resolvers.setdefault(host, HostResolver(host))


async def resolve_host(host: str, port: int) -> list[AddrInfoType]:
    with suppress(socket.gaierror):  # a numeric address needs no lookup
        flags = socket.AI_NUMERICHOST
        return list(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=flags))
    return await get_resolver(host).list_candidates(port)

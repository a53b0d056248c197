"""One event loop's connections, and the discovery of a limit on them. See journal/links.md.

A client detects a firewall's connection limit: when a new connection fails or is silent for about 3
s, it tries a server that answered recently. If that fails too, requests wait in order for the
connections that work. From a limit of 3, transfers leave one for calls. The limit expires after 30
s, and each confirmed rediscovery doubles that time, up to an hour.

An idle connection is closed for any waiting request, and otherwise after 30 s (more above 1,000
sites), or 2 s under a limit. A long poll is closed for a waiting transfer after 0.25 s, and for a
call after up to 4 s more. It is then sent again.

A connection that is opened ahead of its request takes no part in the discovery. None is opened
under a known limit, or beyond the count that a transfer starts with or that was open
before.

With 4,000 sites, each keeps at most 12 idle connections to workers, of about 0.1 MB at either end.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import islice
from operator import countOf

from blockfed.concurrency import run_until_first
from blockfed.protocol.errors import RequestError, RequestTimeoutError
from blockfed.protocol.rpc import Address
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.links.connection_limit import ConnectionLimiter, Priority, Slot
from blockfed.transport.links.path import PathEstimate
from blockfed.transport.sockets import TcpStatistics

# Each of these three grows with the duration of a handshake.
STALL_SECONDS = 3.0  # after which a connection attempt may have been dropped
CLOSE_SECONDS = 0.01  # for a firewall to notice that a connection is closed
MIN_POLL_SECONDS = 0.25  # before a long poll may be evicted
LIMITED_STALL_FACTOR = 3  # under a limit, a connection attempt ends after this many stall times
CLOSE_RETRY_SECONDS = (0.05, 0.2, 0.8)  # if a firewall takes longer
# An idle connection counts against a limit that the site's other processes share.
IDLE_TIMEOUT_SECONDS = 30
LIMITED_IDLE_TIMEOUT_SECONDS = 2  # once a limit is known, or above the following count
# Just above 1,000 sites. Each connection takes 0.1 MB at either end; see journal/many-sites.md.
IDLE_STREAMS_PER_LOADED_SITE = 48

OpenStream = Callable[[Address, float], Awaitable[TlsStream]]


class PollEvictedError(Exception):
    """Another request needed the connection of a long poll."""


class _LimitReachedError(Exception):
    """A connection attempt failed, and so did one to a server that is known to answer."""


class ConnectionPool:
    """Without `discovers_limit`, each failure is the server's, and idle connections stay open."""

    def __init__(self, open_stream: OpenStream, discovers_limit: bool) -> None:
        self.limiter = ConnectionLimiter()
        self.path = PathEstimate()
        self.close_count = 0
        self._open_stream = open_stream
        self._discovers_limit = discovers_limit
        self._slots: dict[TlsStream, Slot] = {}
        self._idle_streams: defaultdict[Address, list[TlsStream]] = defaultdict(list)
        self._idle_timers: dict[TlsStream, asyncio.TimerHandle] = {}
        self._active_streams: set[TlsStream] = set()
        # Those of `open_idle_streams`, and their addresses until a request waits for them.
        self._early_attempts: dict[asyncio.Task[None], Address | None] = {}

    def close(self) -> None:
        """Close every connection. Requests in progress fail."""
        self.close_count += 1
        for attempt in self._early_attempts:
            attempt.cancel()
        while self._idle_streams:
            for stream in self._idle_streams.popitem()[1]:
                self._close_stream(stream)
        while self._active_streams:
            self._active_streams.pop().shut_down()

    def read_statistics(self) -> list[TcpStatistics]:
        """Return those of each open connection."""
        return list(filter(None, map(TlsStream.read_statistics, self._slots)))

    def take_idle_stream(self, address: Address, context: object) -> TlsStream | None:
        """Return a pooled connection with the TLS `context`, which a renewal replaces."""
        idle_streams = self._idle_streams.get(address)
        while idle_streams:
            stream = idle_streams.pop()
            if stream.context is context and not self._slots[stream].is_evicting:
                stream.stop_watching()
                self._cancel_idle_timer(stream)
                self.limiter.forbid_eviction(self._slots[stream])
                self._active_streams.add(stream)
                return stream
            self._close_stream(stream)
        return None

    def open_idle_streams(self, address: Address, count: int, context: object) -> None:
        """Start attempts until `count` connections will be idle, while the limiter has slots.

        The idle timeout of those that are already open starts again.
        """
        streams = list(islice(iter(partial(self.take_idle_stream, address, context), None), count))
        for stream in reversed(streams):
            self.release_stream(address, stream, is_reusable=True)
        attempt_count = countOf(self._early_attempts.values(), address)
        for _ in range(count - len(streams) - attempt_count):
            if slot := self.limiter.acquire_spare_slot():
                attempt = asyncio.create_task(self._open_early_stream(address, slot))
                self._early_attempts[attempt] = address
                attempt.add_done_callback(partial(self._end_early_attempt, slot))

    async def wait_for_early_stream(self, address: Address) -> bool:
        """Wait briefly for an attempt of `open_idle_streams`. Returns False if there is none."""
        attempts = (task for task, other in self._early_attempts.items() if other == address)
        if attempt := next(attempts, None):
            self._early_attempts[attempt] = None
            await asyncio.wait([attempt], timeout=self.path.scale_handshake_seconds(2))
        return attempt is not None

    def release_stream(self, address: Address, stream: TlsStream, is_reusable: bool) -> None:
        if is_reusable and stream in self._active_streams:
            idle_streams = self._idle_streams[address]
            idle_streams.append(stream)

            def close_idle_stream() -> None:
                idle_streams.remove(stream)
                self._close_stream(stream)

            stream.start_watching(close_idle_stream)
            self.limiter.record_reply(address)
            slot = self._slots[stream]
            self.limiter.allow_eviction(slot, close_idle_stream, Priority.BACKGROUND)
            if self._discovers_limit:
                self._start_idle_timer(stream, close_idle_stream)
        else:
            self._close_stream(stream)
        self._active_streams.discard(stream)

    @contextmanager
    def allow_poll_eviction(self, stream: TlsStream, reserved_seconds: float) -> Iterator[None]:
        """Raise `PollEvictedError` from a wait on `stream` if another request needs its slot.

        A call waits `reserved_seconds` longer than a transfer does.
        """
        slot, is_evicted = self._slots[stream], False

        def evict_poll() -> None:
            nonlocal is_evicted
            is_evicted = True
            self._active_streams.discard(stream)
            stream.shut_down()

        seconds = MIN_POLL_SECONDS + self.path.scale_handshake_seconds(2)
        timers = [
            slot.loop.call_later(delay, self.limiter.allow_eviction, slot, evict_poll, priority)
            for delay, priority in {
                seconds: Priority.TRANSFER,
                seconds + reserved_seconds: Priority.CALL,  # replaces an equal delay
            }.items()
        ]
        try:
            yield
        except RequestError:
            if is_evicted:
                raise PollEvictedError from None
            raise
        finally:
            for timer in timers:
                timer.cancel()
            self.limiter.forbid_eviction(slot)

    async def open_stream(self, address: Address, timeout: float, priority: Priority) -> TlsStream:
        """Return a new connection. `timeout` does not cover the wait for a slot."""
        stream = await self._open_within_limit(address, timeout, priority)
        try:
            await self.limiter.verify_limit(lambda: self._can_connect(address))
        except BaseException:
            self.release_stream(address, stream, is_reusable=False)
            raise
        return stream

    async def measure_queue_seconds(self, address: Address) -> float:
        """Return the queueing delay that a handshake shows, or infinity if none is possible."""
        started_at = time.monotonic()
        if math.isfinite(self.limiter.get_limit()) or not await self._can_connect(address):
            return math.inf
        return (time.monotonic() - started_at - self.path.handshake_seconds) / 2

    async def _open_within_limit(
        self, address: Address, timeout: float, priority: Priority
    ) -> TlsStream:
        limiter, remaining_seconds, lowered_generation = self.limiter, timeout, None
        retry_delays = iter(CLOSE_RETRY_SECONDS)
        while True:
            slot = await limiter.acquire_slot(priority)
            generation, started_at = limiter.generation, time.monotonic()
            is_limited = math.isfinite(limiter.get_limit())
            is_last = remaining_seconds <= timeout / 2
            max_seconds = timeout
            if is_limited:  # other requests wait for this slot, and a long poll has a long timeout
                max_seconds = min(timeout, LIMITED_STALL_FACTOR * self._get_stall_seconds())
            try:
                if is_limited:
                    seconds = CLOSE_SECONDS + self.path.scale_handshake_seconds(0.5)
                    await asyncio.sleep(limiter.released_at + seconds - started_at)
                delays = retry_delays if is_limited else iter(())
                if self._discovers_limit and not is_last:
                    stream = await self._connect_or_probe(address, slot, max_seconds, delays)
                else:
                    seconds = min(max_seconds, max(remaining_seconds, self._get_stall_seconds()))
                    stream = await self._connect(address, seconds, delays)
            except _LimitReachedError:
                lowered_generation = limiter.lower_limit(generation) or lowered_generation
                limiter.release_slot(slot)
                remaining_seconds -= time.monotonic() - started_at
            except BaseException:
                limiter.release_slot(slot)
                limiter.discard_provisional_limit(lowered_generation)  # it did not help
                raise
            else:
                stream.timeout = timeout
                self._add_stream(stream, slot)
                return stream

    async def _open_early_stream(self, address: Address, slot: Slot) -> None:
        """A failure proves nothing: the request that needs the connection finds its cause."""
        with suppress(RequestError, TimeoutError):
            async with asyncio.timeout(seconds := self._get_stall_seconds()):
                stream = await self._connect(address, seconds, iter(()))
            self._add_stream(stream, slot)
            self.release_stream(address, stream, is_reusable=True)

    def _end_early_attempt(self, slot: Slot, attempt: asyncio.Task[None]) -> None:
        del self._early_attempts[attempt]
        if not slot.is_open:
            self.limiter.release_slot(slot)

    def _add_stream(self, stream: TlsStream, slot: Slot) -> None:
        self.limiter.record_connection(slot)
        self._slots[stream] = slot
        self.path.meter.add_stream(stream)
        self._active_streams.add(stream)

    async def _connect_or_probe(
        self, address: Address, slot: Slot, timeout: float, retry_delays: Iterator[float]
    ) -> TlsStream:
        """Connect. If that fails or stalls, a probe tells a limit from the server's failure."""
        attempt = asyncio.create_task(self._connect(address, timeout, retry_delays))

        async def wait_for_success() -> bool:
            await asyncio.wait([attempt])
            if attempt.exception():
                await asyncio.Event().wait()
            return True

        try:
            await asyncio.wait([attempt], timeout=self._get_stall_seconds())
            if not attempt.done() or attempt.exception():
                slot.is_failing = True
                if not await run_until_first(wait_for_success(), self._probe_network(address)):
                    raise _LimitReachedError
            return await asyncio.shield(attempt)
        except BaseException:
            attempt.cancel()
            attempt.add_done_callback(_discard_attempt)
            raise

    async def _probe_network(self, failed_address: Address) -> bool:
        """Return False if a further connection fails even to a server that answered recently."""
        if not (address := self.limiter.select_probe_address(failed_address)):
            return True
        if is_connected := await self._can_connect(address):
            self.limiter.record_probe_success()
        return is_connected

    async def _can_connect(self, address: Address) -> bool:
        """Open and close one connection, without a slot."""
        try:
            async with asyncio.timeout(seconds := self._get_stall_seconds()):
                (await self._open_stream(address, seconds)).close()
        except (RequestError, TimeoutError):
            return False
        return True

    async def _connect(
        self, address: Address, timeout: float, retry_delays: Iterator[float]
    ) -> TlsStream:
        while True:
            started_at = time.monotonic()
            try:
                stream = await self._open_stream(address, timeout)
            except RequestError as error:
                if isinstance(error, RequestTimeoutError) or not (delay := next(retry_delays, 0)):
                    raise
                await asyncio.sleep(delay)
            else:
                seconds = time.monotonic() - started_at
                self.path.record_connection(seconds, stream.read_statistics())
                return stream

    def _get_stall_seconds(self) -> float:
        return STALL_SECONDS + self.path.scale_handshake_seconds(2)

    def _start_idle_timer(self, stream: TlsStream, close: Callable[[], None]) -> None:
        loop = self._slots[stream].loop
        idle_since = loop.time()

        def close_if_limited() -> None:
            if self.limiter.has_known_limit or self._is_excess_stream(stream):
                close()
            else:
                deadline = idle_since + IDLE_TIMEOUT_SECONDS * self.path.idle_timeout_factor
                self._idle_timers[stream] = loop.call_at(deadline, close)

        self._idle_timers[stream] = loop.call_later(LIMITED_IDLE_TIMEOUT_SECONDS, close_if_limited)

    def _is_excess_stream(self, stream: TlsStream) -> bool:
        """Bound all sites' idle connections to the workers. Those to the leader stay open."""
        load_factor, is_transfer = self.path.idle_timeout_factor, stream.is_low_priority
        max_count = IDLE_STREAMS_PER_LOADED_SITE / load_factor
        return is_transfer and load_factor > 1 and len(self._idle_timers) > max_count

    def _cancel_idle_timer(self, stream: TlsStream) -> None:
        if timer := self._idle_timers.pop(stream, None):
            timer.cancel()

    def _close_stream(self, stream: TlsStream) -> None:
        self._cancel_idle_timer(stream)
        self.path.meter.remove_stream(stream)
        stream.close()
        self.limiter.release_slot(self._slots.pop(stream))


def _discard_attempt(attempt: asyncio.Task[TlsStream]) -> None:
    if not (attempt.cancelled() or attempt.exception()):
        attempt.result().close()

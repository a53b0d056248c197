"""A site's link: a `Network` that counts payload bytes and emulates a rate and a round trip.

Each direction passes one chunk at a time at the link's rate. A request costs one round trip, an
upload two, and a new connection two more.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterable, AsyncIterator, Mapping
from contextlib import asynccontextmanager
from dataclasses import dataclass

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.errors import RequestTimeoutError
from blockfed.protocol.rpc import (
    Address,
    Call,
    Download,
    Frame,
    FrameHeader,
    FrameReader,
    Network,
    Reply,
    Request,
    Upload,
)
from blockfed.transport.sockets import LONG_ROUND_TRIP_SECONDS

HANDSHAKE_ROUND_TRIPS = 2  # TCP and TLS 1.3
# Whole frames are paced, so a server sees nothing between two of them, whereas a real slow link
# delivers packets continuously. Fewer parallel streams keep that gap below the server's timeouts.
MAX_FRAME_GAP_SECONDS = 2


@dataclass(frozen=True)
class Link:
    bytes_per_second: float  # in each direction
    round_trip_seconds: float


class Direction:
    """One direction of a link. Frames pass one at a time, and idle time allows no burst."""

    def __init__(self, link: Link | None) -> None:
        self.byte_count = 0
        self._link = link
        self._idle_at = 0.0

    async def transmit_bytes(self, size: int) -> None:
        if self._link:
            now = get_monotonic_time()
            self._idle_at = max(self._idle_at, now) + size / self._link.bytes_per_second
            await asyncio.sleep(self._idle_at - now)
        self.byte_count += size


class LinkNetwork:
    """Wraps `network`. Without `link`, it only counts bytes. `ports` replaces advertised ones."""

    def __init__(
        self,
        network: Network,
        link: Link | None,
        frame_bytes: int,
        ports: Mapping[int, int] | None = None,
    ) -> None:
        self.resent_bytes = 0
        self._sent_indexes: set[int] = set()
        self._ports = ports or {}
        self.uplink = Direction(link)
        self.downlink = Direction(link)
        self.stream_timeout_count = 0
        self._network = network
        self._round_trip_seconds = link.round_trip_seconds if link else 0
        # The times at which the handshakes of the idle connections end.
        self._idle_connections: defaultdict[Address, list[float]] = defaultdict(list)
        stream_limit = link.bytes_per_second * MAX_FRAME_GAP_SECONDS / frame_bytes if link else 1e9
        self._streams = asyncio.Semaphore(max(1, int(stream_limit)))

    def start_update(self) -> None:
        self.stream_timeout_count = self.resent_bytes = 0
        self._sent_indexes.clear()

    def clear_connections(self) -> None:
        self._idle_connections.clear()

    def has_long_path(self) -> bool:
        return self._round_trip_seconds > LONG_ROUND_TRIP_SECONDS or self._network.has_long_path()

    def open_idle_connections(self, address: Address, count: int) -> None:
        ready_times = self._idle_connections[address]
        ready_at = get_monotonic_time() + HANDSHAKE_ROUND_TRIPS * self._round_trip_seconds
        ready_times[:0] = [ready_at] * (count - len(ready_times))
        self._network.open_idle_connections(self._map_address(address), count)

    async def call(
        self, address: Address, endpoint: Call[Request, Reply], request: Request, timeout: float
    ) -> Reply:
        async with self._acquire_connection(address):
            await self._wait_round_trips(0.5)
            reply = await self._network.call(self._map_address(address), endpoint, request, timeout)
            await self._wait_round_trips(0.5)
            return reply

    async def probe_port(self, address: Address, timeout: float) -> bool:
        return await self._network.probe_port(self._map_address(address), timeout)

    async def upload(
        self,
        address: Address,
        endpoint: Upload[Request, Reply],
        request: Request,
        frames: AsyncIterable[Frame],
        timeout: float,
    ) -> Reply:
        async def pace_frames() -> AsyncIterator[Frame]:
            async for frame in frames:
                await self.uplink.transmit_bytes(frame.payload.nbytes)
                self.resent_bytes += frame.payload.nbytes * (frame.index in self._sent_indexes)
                self._sent_indexes.add(frame.index)
                yield frame

        async with self._open_stream(address):
            await self._wait_round_trips(1.5)  # the transport waits for `100 Continue`
            async with self._streams:
                reply = await self._network.upload(
                    self._map_address(address), endpoint, request, pace_frames(), timeout
                )
            await self._wait_round_trips(0.5)
            return reply

    @asynccontextmanager
    async def download(
        self, address: Address, endpoint: Download[Request], request: Request, timeout: float
    ) -> AsyncIterator[FrameReader]:
        async with self._open_stream(address):
            await self._wait_round_trips(1)
            async with (
                self._streams,
                self._network.download(
                    self._map_address(address), endpoint, request, timeout
                ) as reader,
            ):
                yield _PacedReader(reader, self.downlink)

    @asynccontextmanager
    async def _open_stream(self, address: Address) -> AsyncIterator[None]:
        try:
            async with self._acquire_connection(address):
                yield
        except RequestTimeoutError:
            self.stream_timeout_count += 1
            raise

    @asynccontextmanager
    async def _acquire_connection(self, address: Address) -> AsyncIterator[None]:
        """Charge a handshake unless an earlier request to `address` left a connection idle."""
        if not (ready_times := self._idle_connections[address]):
            await self._wait_round_trips(HANDSHAKE_ROUND_TRIPS)
        elif (seconds := ready_times.pop() - get_monotonic_time()) > 0:
            await asyncio.sleep(seconds)
        yield
        self._idle_connections[address].append(0)

    def _map_address(self, address: Address) -> Address:
        port = self._ports.get(address.port)
        return address.replace(port=port) if port else address

    async def _wait_round_trips(self, round_trips: float) -> None:
        if self._round_trip_seconds:
            await asyncio.sleep(round_trips * self._round_trip_seconds)


class _PacedReader:
    def __init__(self, reader: FrameReader, direction: Direction) -> None:
        self._reader = reader
        self._direction = direction

    @property
    def transferred_bytes(self) -> int:
        return self._reader.transferred_bytes

    async def read_header(self) -> FrameHeader | None:
        return await self._reader.read_header()

    async def read_payload(self) -> memoryview:
        payload = await self._reader.read_payload()
        await self._direction.transmit_bytes(payload.nbytes)
        return payload

    async def read_checked_payload(self, spare_bytes: int) -> tuple[memoryview, int]:
        payload, checksum = await self._reader.read_checked_payload(spare_bytes)
        await self._direction.transmit_bytes(payload.nbytes)
        return payload, checksum

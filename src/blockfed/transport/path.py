"""What a client's connections have measured of the network path to the servers."""

import math
import threading
from dataclasses import dataclass, field

from blockfed.transport.sockets import TcpStatistics
from blockfed.transport.stream import TlsStream
from blockfed.transport.stream_count import StreamCountController


class ByteCounter:
    """Sums the bytes that have crossed the path, on the connections of all threads."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._streams: set[TlsStream] = set()
        self._closed_bytes = 0

    def add_stream(self, stream: TlsStream) -> None:
        with self._lock:
            self._streams.add(stream)

    def remove_stream(self, stream: TlsStream) -> None:
        """Call this before `stream` is closed."""
        with self._lock:
            self._streams.remove(stream)
            self._closed_bytes += _read_delivered_bytes(stream)

    def count_bytes(self) -> int:
        with self._lock:
            return self._closed_bytes + sum(map(_read_delivered_bytes, self._streams))


def _read_delivered_bytes(stream: TlsStream) -> int:
    statistics = stream.read_statistics()  # these leave out what waits in the send buffer
    return statistics.delivered_bytes if statistics else stream.transferred_bytes


@dataclass
class PathEstimate:
    """Holds minima, because queues and busy servers only add to a measurement."""

    round_trip_seconds: float | None = None  # of TCP, so only up to a proxy or a gateway
    handshake_seconds: float = math.inf  # to open a verified connection
    byte_counter: ByteCounter = field(default_factory=ByteCounter)
    uploads: StreamCountController = field(default_factory=StreamCountController)
    downloads: StreamCountController = field(default_factory=StreamCountController)

    def record_connection(self, handshake_seconds: float, statistics: TcpStatistics | None) -> None:
        self.handshake_seconds = min(self.handshake_seconds, handshake_seconds)
        seconds = statistics.round_trip_seconds if statistics else handshake_seconds / 2
        self.round_trip_seconds = min(self.round_trip_seconds or math.inf, seconds)

    def scale_handshake_seconds(self, factor: float) -> float:
        """Return `factor` times the duration of a handshake, or 0 before the first one."""
        return factor * self.handshake_seconds if math.isfinite(self.handshake_seconds) else 0

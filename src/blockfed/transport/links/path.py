"""What a client's connections have measured of the network path to the servers."""

import math
import threading
from dataclasses import dataclass, field

from blockfed.transport.links.stream_count import StreamCountController, TrafficMeter
from blockfed.transport.sockets import TcpStatistics


@dataclass
class PathEstimate:
    """Holds minima, because queues and busy servers only add to a measurement."""

    round_trip_seconds: float | None = None  # of TCP, so only up to a proxy or a gateway
    handshake_seconds: float = math.inf  # to open a verified connection
    idle_timeout_factor: float = 1  # with thousands of sites, each phase of a round is longer
    meter: TrafficMeter = field(default_factory=TrafficMeter)
    uploads: StreamCountController = field(default_factory=StreamCountController)
    downloads: StreamCountController = field(default_factory=StreamCountController)
    _lock: threading.Lock = field(default_factory=threading.Lock)  # all threads share one estimate

    def __post_init__(self) -> None:
        self.uploads.opposite, self.downloads.opposite = self.downloads, self.uploads

    def record_connection(self, handshake_seconds: float, statistics: TcpStatistics | None) -> None:
        seconds = statistics.round_trip_seconds if statistics else handshake_seconds / 2
        with self._lock:
            self.handshake_seconds = min(self.handshake_seconds, handshake_seconds)
            self.round_trip_seconds = min(self.round_trip_seconds or math.inf, seconds)

    def scale_handshake_seconds(self, factor: float) -> float:
        """Return `factor` times the duration of a handshake, or 0 before the first one."""
        return factor * self.handshake_seconds if math.isfinite(self.handshake_seconds) else 0

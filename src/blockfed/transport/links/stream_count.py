"""Adapts a transfer's stream count to its measured throughput. See journal/links.md."""

import asyncio
import threading
from collections import deque
from collections.abc import Awaitable, Callable
from statistics import median
from typing import NoReturn

from blockfed.concurrency import get_monotonic_time
from blockfed.transport.connections.stream import TlsStream

INITIAL_STREAM_COUNT = 8
# A gateway's or a proxy's probing cannot be restarted, so each of its streams lengthens the tail.
RELAYED_STREAM_COUNT = 4
MAX_RELAYED_ROUND_TRIP_SECONDS = 0.11  # above it, slow start costs more than the tail
MAX_STREAM_COUNT = 16  # leaves a fair share to the hospital's other traffic
# On a long, fast link a transfer is mostly slow start, and ends before a doubling can be measured.
# So it starts with one stream for each of these bytes that the last transfer had in flight.
WINDOW_BYTES_PER_STREAM = 768 << 10
MAX_WINDOW_STREAM_COUNT = 32
MIN_WINDOW_SAMPLE_SECONDS = 0.1
MIN_GAIN = 1.15  # in throughput, for twice the streams
MAX_QUEUE_FRACTION = 0.15  # of the round trip; a longer queue shows that the link is full
MIN_INTERVAL_SECONDS = 0.25
ROUND_TRIPS_PER_INTERVAL = 4
QUEUE_SAMPLE_COUNT = 4  # BBR drains the queue briefly every 10 s
HOLD_INTERVAL_COUNT = 20  # after a step without a gain


class TrafficMeter:
    """Reads the traffic of the connections of all threads."""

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

    def restart_bandwidth_probing(self) -> None:
        """Let the open connections take over the share of a stream that has ended."""
        with self._lock:
            for stream in self._streams:
                stream.restart_bandwidth_probing()

    def read_queue_seconds(self) -> float:
        """Return the median queueing delay of the active connections."""
        with self._lock:
            entries = list(filter(None, map(TlsStream.read_statistics, self._streams)))
        return median([e.queue_seconds for e in entries if e.queue_seconds is not None] or [0])


def _read_delivered_bytes(stream: TlsStream) -> int:
    statistics = stream.read_statistics()  # these leave out what waits in the send buffer
    return statistics.delivered_bytes if statistics else stream.transferred_bytes


class StreamCountController:
    """Doubles the count unless the link is full, and reverts a step that gains no throughput."""

    def __init__(self) -> None:
        self.stream_count = INITIAL_STREAM_COUNT
        self.window_bytes: float | None = None  # the most that the last transfer had in flight
        self.opposite: StreamCountController | None = None  # stands in before the first transfer
        self._confirmed_count = 0  # the last one that gave a gain

    def get_initial_count(self, round_trip_seconds: float, is_sent_by_relay: bool) -> int:
        """Return the count with which a transfer starts."""
        is_reduced = is_sent_by_relay and round_trip_seconds < MAX_RELAYED_ROUND_TRIP_SECONDS
        initial_count = RELAYED_STREAM_COUNT if is_reduced else INITIAL_STREAM_COUNT
        source = self.opposite if self.window_bytes is None and self.opposite else self
        window_count = int((source.window_bytes or 0) / WINDOW_BYTES_PER_STREAM)
        return max(initial_count, self._confirmed_count, min(window_count, MAX_WINDOW_STREAM_COUNT))

    def reset_count(self, round_trip_seconds: float, is_sent_by_relay: bool) -> None:
        self.stream_count = self.get_initial_count(round_trip_seconds, is_sent_by_relay)

    async def measure_window(self, meter: TrafficMeter, round_trip_seconds: float) -> NoReturn:
        """Follow one transfer, and set `window_bytes` from its best two consecutive samples."""
        samples = deque([(get_monotonic_time(), meter.count_bytes())], maxlen=3)
        peak_rate = 0.0
        while True:
            await asyncio.sleep(max(round_trip_seconds, MIN_WINDOW_SAMPLE_SECONDS))
            samples.append((now := get_monotonic_time(), byte_count := meter.count_bytes()))
            peak_rate = max(peak_rate, (byte_count - samples[0][1]) / (now - samples[0][0]))
            self.window_bytes = peak_rate * round_trip_seconds

    async def run(
        self,
        meter: TrafficMeter,
        round_trip_seconds: float,
        probe_queue_seconds: Callable[[], Awaitable[float]] | None,
        on_change: Callable[[], None],
    ) -> None:
        """Follow one transfer. `probe_queue_seconds` finds a queue that `meter` does not show."""
        interval_seconds = max(MIN_INTERVAL_SECONDS, ROUND_TRIPS_PER_INTERVAL * round_trip_seconds)
        max_queue_seconds = MAX_QUEUE_FRACTION * round_trip_seconds

        async def measure_traffic() -> tuple[float, float]:
            """Return the bytes per second and the longest queueing delay."""
            await asyncio.sleep(2 * interval_seconds)  # for handshakes and slow start
            start_bytes, started_at, queue_seconds = meter.count_bytes(), get_monotonic_time(), 0.0
            for _ in range(QUEUE_SAMPLE_COUNT):
                await asyncio.sleep(2 * interval_seconds / QUEUE_SAMPLE_COUNT)
                queue_seconds = max(queue_seconds, meter.read_queue_seconds())
            byte_count = meter.count_bytes() - start_bytes
            return byte_count / (get_monotonic_time() - started_at), queue_seconds

        while (previous_count := self.stream_count) < MAX_STREAM_COUNT:
            rate, queue_seconds = await measure_traffic()
            if queue_seconds > max_queue_seconds:
                continue
            if probe_queue_seconds and await probe_queue_seconds() > max_queue_seconds:
                await asyncio.sleep(HOLD_INTERVAL_COUNT * interval_seconds)
                continue
            self.stream_count = min(2 * previous_count, MAX_STREAM_COUNT)
            on_change()
            if (await measure_traffic())[0] > MIN_GAIN * rate:
                self._confirmed_count = self.stream_count
            else:
                self.stream_count = previous_count
                on_change()
                await asyncio.sleep(HOLD_INTERVAL_COUNT * interval_seconds)

"""Lets a download's last streams take over the bandwidth of ended ones. See journal/links.md.

Only the sender can restart BBR's probing, and a server does not see a site's other streams. It
does see their end, as a decrease of the round trip.
"""

import asyncio
import math
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.links.stream_count import MAX_QUEUE_FRACTION
from blockfed.transport.sockets import LONG_ROUND_TRIP_SECONDS

MIN_SAMPLE_SECONDS = 0.05
DRAINED_QUEUE_FRACTION = 0.25  # of the longest queue since the last restart
MAX_RESTARTS_PER_REPLY = 2  # a restart builds and drains a queue itself


@contextmanager
def restart_probing_on_drain(stream: TlsStream) -> Iterator[None]:
    """Restart the probing when a full link's queue drains, until the block's bytes are sent."""
    sampler = _QueueSampler(stream)
    sampler.sample_round_trip()
    try:
        yield
    finally:
        sampler.end_bytes = stream.transferred_bytes


@dataclass
class _QueueSampler:
    stream: TlsStream
    end_bytes: float = math.inf  # `stream.transferred_bytes` at the end of the reply
    peak_seconds: float = 0  # the longest round trip since the last restart
    restart_count: int = 0

    def sample_round_trip(self) -> None:
        statistics = self.stream.read_statistics()
        if not statistics or statistics.round_trip_seconds <= LONG_ROUND_TRIP_SECONDS:
            return
        is_sent = math.isfinite(self.end_bytes) and not statistics.unsent_bytes
        if is_sent or self.stream.transferred_bytes > self.end_bytes:
            return
        min_seconds, queue_seconds = statistics.round_trip_seconds, statistics.queue_seconds or 0
        peak_queue_seconds = self.peak_seconds - min_seconds
        was_full = peak_queue_seconds > MAX_QUEUE_FRACTION * min_seconds
        if was_full and queue_seconds < DRAINED_QUEUE_FRACTION * peak_queue_seconds:
            self.stream.restart_bandwidth_probing()
            self.peak_seconds = 0
            self.restart_count += 1
        if self.restart_count < MAX_RESTARTS_PER_REPLY:
            self.peak_seconds = max(self.peak_seconds, min_seconds + queue_seconds)
            delay_seconds = max(min_seconds / 2, MIN_SAMPLE_SECONDS)
            asyncio.get_running_loop().call_later(delay_seconds, self.sample_round_trip)

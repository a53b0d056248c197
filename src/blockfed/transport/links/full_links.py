"""Stops BBR on a full link between servers, where its loss would drop etcd's heartbeats.

CUBIC alone would repeat its slow start in each round. See journal/region-transfers.md.
"""

import asyncio
import contextlib
import math
from collections.abc import Iterator

from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.sockets import LONG_ROUND_TRIP_SECONDS

CHECK_INTERVAL_SECONDS = 0.2
MAX_LOSS_FRACTION = 0.03  # above a long path's random loss
MIN_SAMPLE_BYTES = 256 << 10
RETRY_SECONDS = 24 * 3600  # until a new connection to the same node starts with BBR again

_full_until: dict[str, float] = {}  # by node name


@contextlib.contextmanager
def disable_bbr_on_loss(stream: TlsStream, node: str) -> Iterator[None]:
    """Enclose the sending of bulk data to `node`."""
    loop, start = asyncio.get_running_loop(), stream.read_statistics()
    timer: asyncio.TimerHandle | None = None

    def check_loss() -> None:
        nonlocal timer
        if not (start and (current := stream.read_statistics())):
            return
        sent_bytes = max(current.sent_bytes - start.sent_bytes, MIN_SAMPLE_BYTES)
        if current.retransmitted_bytes - start.retransmitted_bytes > MAX_LOSS_FRACTION * sent_bytes:
            _full_until[node] = loop.time() + RETRY_SECONDS
        if loop.time() < _full_until.get(node, -math.inf):
            stream.disable_bbr()
        else:
            timer = loop.call_later(CHECK_INTERVAL_SECONDS, check_loss)

    if start and start.round_trip_seconds > LONG_ROUND_TRIP_SECONDS:
        check_loss()
    try:
        yield
    finally:
        if timer:
            timer.cancel()

"""The stream counts and timeouts of transfers between servers. See journal/region-transfers.md."""

from collections.abc import Sequence
from typing import TypeVar

# Linux's default send buffer limits one stream to this size in each round trip.
STREAM_WINDOW_BYTES = 4 << 20
MAX_REMOTE_STREAM_COUNT = 32  # from one process to one region: 500 MB/s at 250 ms
CONGESTED_BYTES_PER_SECOND = 3e6
MAX_CONGESTION_SECONDS = 12

Item = TypeVar("Item")


def split_into_streams(
    items: Sequence[Item], total_bytes: int, source_count: int = 1
) -> list[Sequence[Item]]:
    """Interleave the `items` of one of a remote region's `source_count` processes over streams."""
    max_count = min(MAX_REMOTE_STREAM_COUNT // source_count, total_bytes // STREAM_WINDOW_BYTES)
    stream_count = min(max(max_count, 1), len(items))
    return [items[index::stream_count] for index in range(stream_count)]


def compute_congestion_seconds(total_bytes: int) -> float:
    """Return how long other streams may stall a healthy one in a transfer of `total_bytes`."""
    return min(total_bytes / CONGESTED_BYTES_PER_SECOND, MAX_CONGESTION_SECONDS)

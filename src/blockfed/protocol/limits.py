"""The limits on each site's requests, in each server process. See docs/threat-model.md.

The main limits, some of which other modules enforce:

- Connections; concurrent uploads; downloads: 256; 8; 8
- CPU time on the event loop: A fifth of a core
- Requests: 200 per second, after a burst of 1,000; large or invalid ones count more
- JSON message: 1 MiB and 10,000 values
- Declaration: 4,096 blocks and 64 metrics, with names of 100 characters
- Refused updates; evaluation values: 256 each per round
- Silence inside a request: 120 s
- Staging: One update, evicted after 30 s without a chunk if another site waits
"""

from collections.abc import Hashable

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RequestError

MAX_CONNECTIONS = 256
HALF_OPEN_SECONDS = 10  # a connection that is silent this long is closed if its site is at a limit
CPU_SHARE = 0.2  # of one core
CPU_BURST_SECONDS = 0.2
CPU_SECONDS_PER_BYTE = 10e-9  # free for each byte of plaintext; several times a chunk's real cost
REQUEST_BURST = 1000
REQUESTS_PER_SECOND = 200
# A JSON message counts as one more request for each of these sizes. Chunks are not counted.
REQUEST_UNIT_BYTES = 4 << 10
REPLY_UNIT_BYTES = 64 << 10
# Validation costs microseconds for each invalid value, and blocks the event loop meanwhile.
MAX_MESSAGE_VALUES = 10_000
WASTED_REQUEST_UNITS = 100  # for an invalid message, or a read of chunks that do not exist
MAX_PARALLEL_READS = 8


def has_too_many_values(content: bytes) -> bool:
    """Estimate by the commas of the JSON `content`. A string is one value, whatever it contains."""
    if content.count(b",") < MAX_MESSAGE_VALUES:
        return False
    max_quote_count = 4 * MAX_MESSAGE_VALUES  # a key and a string for each value
    parts = content.replace(b"\\\\", b"").replace(b'\\"', b"").split(b'"', max_quote_count)
    return len(parts) > max_quote_count or b"".join(parts[::2]).count(b",") >= MAX_MESSAGE_VALUES


class RateLimiter:
    """One token bucket for each caller, which holds `burst` units and gains `rate` each second."""

    def __init__(self, description: str, burst: float, rate: float) -> None:
        self._description = description
        self._burst = burst
        self._rate = rate
        self._refilled_at: dict[Hashable, float] = {}  # when each bucket will be full again

    def acquire_units(self, caller: Hashable, unit_count: float = 1) -> None:
        """Take `unit_count` units. If the bucket is negative, raise and take nothing."""
        now = get_monotonic_time()
        if (self._refilled_at.get(caller, now) - now) * self._rate > self._burst:
            detail = (
                f"above the limit of {self._rate:g} {self._description} per second, after a "
                f"burst of {self._burst:g}"
            )
            raise RequestError(ErrorCode.RATE_LIMITED, detail)
        self.charge_units(caller, unit_count)

    def charge_units(self, caller: Hashable, unit_count: float) -> None:
        """Take the cost of work that is already done, even if the bucket becomes negative."""
        now = get_monotonic_time()
        refilled_at = max(now, self._refilled_at.get(caller, now))
        self._refilled_at[caller] = refilled_at + unit_count / self._rate

    def refill_bucket(self, caller: Hashable) -> None:
        self._refilled_at.pop(caller, None)

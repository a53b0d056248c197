"""Gives a closing round priority over readers, in one server process. See journal/readers.md."""

import math
from collections.abc import Hashable

from blockfed.concurrency import Signal, get_monotonic_time

# Of requests and downloaded frames. A site's polls and its calls for an update stay below these.
THROTTLED_BURST = 8
THROTTLED_UNITS_PER_SECOND = 0.5
MAX_DELAY_SECONDS = 2  # with a long poll's 5 s, still below every caller's timeout
MAX_THROTTLED_SECONDS = 30  # a commit that takes longer has a fault, and readers must not share it


class ReaderThrottle:
    """Delays the callers that exceed a low rate, only while it is enabled. It refuses nothing."""

    def __init__(self) -> None:
        self._enabled_at: float | None = None
        self._disabled = Signal()
        self._refilled_at: dict[Hashable, float] = {}  # when each caller's bucket is full again

    @property
    def is_enabled(self) -> bool:
        return self._enabled_at is not None

    def set_enabled(self, is_enabled: bool) -> None:
        if is_enabled != self.is_enabled:
            self._enabled_at = get_monotonic_time() if is_enabled else None
            self._disabled.notify()

    async def acquire_unit(self, caller: Hashable) -> None:
        """Units count while it is disabled too, so a busy reader gets no burst in each commit."""
        now, burst_seconds = get_monotonic_time(), THROTTLED_BURST / THROTTLED_UNITS_PER_SECOND
        refill_seconds = max(0, self._refilled_at.get(caller, -math.inf) - now)
        refill_seconds += 1 / THROTTLED_UNITS_PER_SECOND
        delay_seconds = min(refill_seconds - burst_seconds, MAX_DELAY_SECONDS)
        self._refilled_at[caller] = now + burst_seconds + delay_seconds
        enabled_at = -math.inf if self._enabled_at is None else self._enabled_at
        if delay_seconds > 0 and now < enabled_at + MAX_THROTTLED_SECONDS:
            await self._disabled.wait(delay_seconds)

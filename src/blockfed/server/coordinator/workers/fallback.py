"""Lets a group finish its own sites' round before it serves those of a lost group. Pure.

See journal/region-capacity.md.
"""

import math
from collections.abc import Collection, Iterable

from blockfed.protocol.workers import WorkerReport

MAX_DEFERRAL_FRACTION = 0.25  # of a round's duration
BUSY_CPU_UTILIZATION = 0.05  # low, because a worker's link can be full long before its core
IDLE_SECONDS = 2.5  # two reports of each worker


class FallbackGate:
    """Defers the uploads of the lost group's sites while the workers are busy, until the commit."""

    def __init__(self) -> None:
        self._sites: set[str] = set()
        self._round_number = 0  # of the loss
        self._expires_at = self._busy_at = -math.inf

    def defer_sites(
        self, sites: Iterable[str], round_number: int, duration_seconds: float, now: float
    ) -> None:
        self._sites, self._round_number = self._sites.union(sites), round_number
        self._expires_at = now + MAX_DEFERRAL_FRACTION * duration_seconds

    def record_load(
        self,
        reports: Collection[WorkerReport],
        round_number: int,
        now: float,
        *,
        is_closing: bool,
        has_deadline: bool,
    ) -> None:
        """With `has_deadline`, an upload before the cutoff does not delay the commit."""
        is_busy = sum(r.cpu_utilization for r in reports) > BUSY_CPU_UTILIZATION * len(reports)
        if is_closing or (is_busy and not has_deadline):
            self._busy_at = now
        if now >= self._expires_at or round_number > self._round_number:
            self._sites.clear()  # the version's downloads use the links' other direction

    def is_deferred(self, site: str, now: float) -> bool:
        return site in self._sites and now < min(self._expires_at, self._busy_at + IDLE_SECONDS)

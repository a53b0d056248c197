"""Measures how fast each worker machine serves sites, and derives placement weights. Pure.

Every site needs every worker, so a phase lasts as long as on the slowest machine. A saturated
machine serves at its own speed. The others serve in proportion to their shares, which they keep.

If the slowest machine delays a version's download by over 10%, chunks move once no update is in
progress.
"""

import operator
import statistics
from collections import defaultdict
from dataclasses import dataclass

from blockfed.server.coordinator.workers.placement import Placement

MIN_SAMPLE_SECONDS = 1  # socket buffers distort a shorter sample
MIN_SERVING_SECONDS = 5  # a shorter download phase is not worth moving chunks
MIN_BYTES_PER_SECOND = 100e6  # below this median for each worker, the sites' links are the limit
MIN_IMBALANCE = 1.1  # the slowest machine's time over the time with perfect weights
# Relative to the median. A weight that is too high delays all sites; a low one wastes one machine.
MIN_WEIGHT = 0.5
MAX_WEIGHT = 1.25
IDLE_SECONDS = 2
INGEST_FRACTION = 0.5  # of the serving rate; 0.67 was measured, and the rest is a margin


@dataclass
class _Meter:
    """One worker's rate, averaged over bytes, so that idle time does not count."""

    sampled_at: float
    pending_bytes: int = 0
    total_bytes: int = 0
    weighted_rate_sum: float = 0

    def add_bytes(self, size: int, now: float) -> None:
        self.pending_bytes += size
        if (seconds := now - self.sampled_at) >= MIN_SAMPLE_SECONDS:
            self.total_bytes += self.pending_bytes
            self.weighted_rate_sum += self.pending_bytes**2 / seconds
            self.sampled_at, self.pending_bytes = now, 0

    @property
    def bytes_per_second(self) -> float:
        return self.weighted_rate_sum / self.total_bytes if self.total_bytes else 0


class Balancer:
    """The measurements of one placement."""

    def __init__(
        self, placement: Placement, now: float, previous: "Balancer | None" = None
    ) -> None:
        self._worker_rate: float = previous._worker_rate if previous else MIN_BYTES_PER_SECOND
        self._placement = placement
        self._meters = {worker.worker_id: _Meter(now) for worker in placement.workers}
        self._served_at: float | None = None

    @property
    def ingest_bytes_per_second(self) -> float:
        """A low estimate of the rate at which all workers together receive and fold uploads."""
        return INGEST_FRACTION * self._worker_rate * len(self._placement.workers)

    def record_served_bytes(self, worker_id: str, size: int, now: float) -> None:
        if meter := self._meters.get(worker_id):
            meter.add_bytes(size, now)
        if size:
            self._served_at = now

    def take_weights(self, now: float) -> dict[str, float] | None:
        """End the measurement once downloads have stopped, and return better weights by ID."""
        if self._served_at is None or now - self._served_at < IDLE_SECONDS:
            return None
        meters, self._served_at = list(self._meters.values()), None
        self._meters = {worker_id: _Meter(now) for worker_id in self._meters}
        median_rate = statistics.median(meter.bytes_per_second for meter in meters)
        median_bytes = statistics.median(meter.total_bytes for meter in meters)
        if median_rate < MIN_BYTES_PER_SECOND or median_bytes < MIN_SERVING_SECONDS * median_rate:
            return None
        self._worker_rate = median_rate
        shares = (self._placement.shares.get(worker_id, 1) for worker_id in self._meters)
        rates = [m.bytes_per_second / share for m, share in zip(meters, shares, strict=True)]
        return self._select_weights(self._average_by_machine(rates))

    def _average_by_machine(self, rates: list[float]) -> list[float]:
        """The processes of one machine share its cores, so their differences are noise."""
        workers = self._placement.workers
        rates_by_machine = defaultdict(list)
        for worker, rate in zip(workers, rates, strict=True):
            rates_by_machine[worker.machine].append(rate)
        return [statistics.fmean(rates_by_machine[worker.machine]) for worker in workers]

    def _select_weights(self, speeds: list[float]) -> dict[str, float] | None:
        workers, median = self._placement.workers, statistics.median(speeds)
        old = [self._placement.get_weight(worker) for worker in workers]
        new = [min(max(speed / median, MIN_WEIGHT), MAX_WEIGHT) for speed in speeds]
        scale = sum(old) / sum(new)  # keeps the weights comparable to a new worker's
        new = [weight * scale for weight in new]
        if self._placement.measured_weights:  # a shared host's speed varies between rounds
            new = [statistics.fmean(pair) for pair in zip(old, new, strict=True)]
        if max(map(operator.truediv, old, new)) < MIN_IMBALANCE:
            return None
        return {worker.worker_id: weight for worker, weight in zip(workers, new, strict=True)}

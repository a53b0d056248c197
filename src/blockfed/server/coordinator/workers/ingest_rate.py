"""Averages the workers' ingest rates, of which one report may cover only a few chunks. Pure."""

import itertools
import math
from collections import deque
from collections.abc import Iterable

from blockfed.protocol.workers import WorkerReport

AVERAGING_SECONDS = 1


class IngestRate:
    def __init__(self) -> None:
        self.bytes_per_second = 0.0  # of all workers, in the last `AVERAGING_SECONDS`
        self._samples: deque[tuple[float, float]] = deque([(-math.inf, 0)])  # the time and the rate

    def record_reports(self, reports: Iterable[WorkerReport], now: float) -> None:
        """Each sum of `reports` holds until the next call."""
        start, samples = now - AVERAGING_SECONDS, self._samples
        while len(samples) > 1 and samples[1][0] <= start:
            samples.popleft()
        samples.append((now, sum(report.ingest_bytes_per_second for report in reports)))
        intervals = itertools.pairwise(samples)
        total_bytes = sum(rate * (end - max(at, start)) for (at, rate), (end, _) in intervals)
        self.bytes_per_second = total_bytes / AVERAGING_SECONDS

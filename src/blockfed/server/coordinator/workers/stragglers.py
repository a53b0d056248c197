"""Finds a worker that answers, but delays many commands. See journal/stragglers.md. Pure."""

import statistics
from collections.abc import Mapping

MAX_LATENCY_RATIO = 4  # to the median of one command's replies; healthy machines differ by 2
MAX_DELAY_SECONDS = 8
MAX_COMMAND_DELAY_SECONDS = 3  # that one command adds, so that one pause is not a pattern
HALF_LIFE_SECONDS = 60


class StragglerDetector:
    def __init__(self) -> None:
        self._delays: dict[str, float] = {}  # by worker ID
        self._updated_at = 0.0

    def find_suspects(self, latencies: Mapping[str, float], now: float) -> list[str]:
        """Record one command's `latencies` by worker ID, and return who may be the straggler.

        There can be several, because a worker's fold also waits for its backup.
        """
        limit = MAX_LATENCY_RATIO * statistics.median_low(latencies.values() or [0])
        decay = 0.5 ** ((now - self._updated_at) / HALF_LIFE_SECONDS) if self._delays else 0
        self._updated_at = now
        self._delays = delays = {
            worker_id: decay * self._delays.get(worker_id, 0)
            + min(max(latency - limit, 0), MAX_COMMAND_DELAY_SECONDS)
            for worker_id, latency in latencies.items()
        }
        if max(delays.values(), default=0) < MAX_DELAY_SECONDS:
            return []
        self._delays = {}
        return [worker_id for worker_id, delay in delays.items() if delay > MAX_DELAY_SECONDS / 4]

"""The share of a site's time in which it trains."""

import threading
import time


class DutyCycleMeter:
    """The training thread records, and the client's thread ends each interval."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._started_at = self._recorded_at = time.monotonic()
        self._training_seconds = 0.0

    def record_training(self, seconds: float) -> None:
        """Add `seconds` of training that end now."""
        with self._lock:
            self._training_seconds += seconds
            self._recorded_at = time.monotonic()

    def end_interval(self) -> float | None:
        """Return the duty cycle since the previous call, or None if no training was recorded."""
        with self._lock:
            seconds, self._training_seconds = self._training_seconds, 0
            total_seconds = self._recorded_at - self._started_at
            self._started_at = self._recorded_at
        return round(min(seconds / total_seconds, 1), 3) if total_seconds > 0 else None

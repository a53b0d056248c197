"""Reports how much of a transfer is complete."""

import threading
from collections.abc import Callable

ProgressCallback = Callable[[int, int], None]  # (completed bytes, total bytes)


class Progress:
    """The bytes of one transfer, which several threads may add to."""

    def __init__(self, total_bytes: int, callback: ProgressCallback | None) -> None:
        self.completed_bytes = 0
        self._total_bytes = total_bytes
        self._callback = callback
        self._lock = threading.Lock()

    def add_bytes(self, size: int) -> None:
        with self._lock:
            self.completed_bytes += size
            if self._callback:
                self._callback(self.completed_bytes, self._total_bytes)

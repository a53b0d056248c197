"""Reports how much of a transfer is complete."""

import asyncio
import threading
from collections.abc import Callable

from blockfed.errors import BlockfedError

STALL_SAMPLE_COUNT = 4
FIRST_STALL_FRACTION = 0.25  # the leader replaces a silent worker after 1 s
STALL_GROWTH_FACTOR = 1.25

ProgressCallback = Callable[[int, int], None]  # (completed bytes, total bytes)


class CallbackExitError(BlockfedError):
    """Carries a callback's `SystemExit` or `KeyboardInterrupt`, which would end the event loop."""


class Progress:
    """The bytes of one transfer, which several threads may add to."""

    def __init__(self, total_bytes: int, callback: ProgressCallback | None) -> None:
        self.completed_bytes = 0
        self._total_bytes = total_bytes
        self._callback = callback
        self._lock = threading.RLock()
        self._chunk_indexes: set[int] = set()
        self._stall_fraction = FIRST_STALL_FRACTION
        self._is_started = False  # before, handshakes and slow start explain a delay

    def reset_count(self) -> None:
        with self._lock:
            self.completed_bytes, self._chunk_indexes = 0, set()

    async def wait_for_stall(self, max_seconds: float) -> None:
        """Return once no byte has been added for `max_seconds`, or sooner after the first byte.

        The shorter time grows with each return, so a slow link soon gets `max_seconds` too.
        """
        completed_bytes, equal_count = self.completed_bytes, 0
        fraction = self._stall_fraction
        while equal_count < STALL_SAMPLE_COUNT / (1 if self._is_started else fraction):
            await asyncio.sleep(fraction * max_seconds / STALL_SAMPLE_COUNT)
            previous_bytes, completed_bytes = completed_bytes, self.completed_bytes
            equal_count = equal_count + 1 if completed_bytes == previous_bytes else 0
            self._is_started |= not equal_count
        self._stall_fraction = min(STALL_GROWTH_FACTOR * fraction, 1)

    def add_chunk(self, index: int, size: int) -> None:
        """Count a chunk once, although another stream repeats the chunks of a failed one."""
        with self._lock:
            if index not in self._chunk_indexes:
                self._chunk_indexes.add(index)
                self.add_bytes(size)

    def add_bytes(self, size: int) -> None:
        with self._lock:
            self.completed_bytes += size
            if self._callback:
                try:
                    self._callback(self.completed_bytes, self._total_bytes)
                except (SystemExit, KeyboardInterrupt) as error:
                    raise CallbackExitError(f"on_progress raised {error!r}") from error

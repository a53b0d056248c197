"""Adapts a transfer's stream count to its measured throughput. See journal/links.md."""

import asyncio
from collections.abc import Callable

from blockfed.concurrency import get_monotonic_time

INITIAL_STREAM_COUNT = 8
MAX_STREAM_COUNT = 16  # leaves a fair share to the hospital's other traffic
MIN_GAIN = 1.15  # in throughput, for twice the streams
MIN_INTERVAL_SECONDS = 0.25
ROUND_TRIPS_PER_INTERVAL = 4
HOLD_INTERVAL_COUNT = 20  # after a step without a gain


class StreamCountController:
    """Doubles the count while that raises the throughput, and reverts a step that does not."""

    def __init__(self) -> None:
        self.stream_count = self._confirmed_count = INITIAL_STREAM_COUNT

    async def run(
        self,
        count_bytes: Callable[[], int],
        round_trip_seconds: float,
        on_change: Callable[[], None],
    ) -> None:
        """Follow one transfer. The next one starts from the last count that gave a gain."""
        interval_seconds = max(MIN_INTERVAL_SECONDS, ROUND_TRIPS_PER_INTERVAL * round_trip_seconds)

        async def measure_rate() -> float:
            await asyncio.sleep(2 * interval_seconds)  # for handshakes and slow start
            start_bytes, started_at = count_bytes(), get_monotonic_time()
            await asyncio.sleep(2 * interval_seconds)
            return (count_bytes() - start_bytes) / (get_monotonic_time() - started_at)

        try:
            rate = await measure_rate()
            while self._confirmed_count < MAX_STREAM_COUNT:
                self.stream_count = 2 * self._confirmed_count
                on_change()
                if (new_rate := await measure_rate()) > MIN_GAIN * rate:
                    self._confirmed_count, rate = self.stream_count, new_rate
                else:
                    self.stream_count = self._confirmed_count
                    on_change()
                    await asyncio.sleep(HOLD_INTERVAL_COUNT * interval_seconds)
                    rate = await measure_rate()
        finally:
            self.stream_count = self._confirmed_count

"""Limits the bytes in flight, so that a burst of uploads completes as a stream. Pure.

Fewer streams lose fewer packets, and the workers can sum the first uploads beside the others. The
window must never leave the links idle, so it grows until the ingest rate stays at its maximum.
See journal/upload-pipeline.md.
"""

import math

from blockfed.protocol.sites import UpdateState
from blockfed.server.coordinator.rules.uploads import PendingUpload

MIN_WINDOW_SECONDS = 2.0  # of the highest measured ingest rate
UPLOAD_DURATION_COUNT = 2  # in the window, so that the last uploads still fill the links
MIN_REMAINDER_RATIO = 0.5  # to the slots; fewer waiting uploads could not fill the links later
ARRIVAL_GAP_SECONDS = 0.2  # without a new upload, after which the waiting ones are the remainder
MIN_SLOT_COUNT = 64  # also before the first measurement
SLOT_TIMEOUT_FACTOR = 2  # in window durations, after which a slow or stalled upload frees its slot
MAX_TRANSFER_SECONDS = 8  # a site whose own link needs longer starts without a slot
DEADLINE_MARGIN_SECONDS = 30  # closer to the deadline, no upload is delayed
PROBE_SECONDS = 1  # the interval of the workers' reports
GROWTH_FACTOR = 2
MIN_RATE_RATIO = 1.3  # a smaller difference between two rates may be noise


class AdmissionWindow:
    """The window of one worker group. Its measurements outlive a round and an assignment."""

    def __init__(self) -> None:
        self.is_delaying = False  # the last pass left an upload waiting for a slot
        self._uploads: dict[PendingUpload, tuple[float, int]] = {}  # the start time and the size
        self._slot_count = self._slot_bytes = self._waiting_count = 0
        self._max_rate = 0.0  # in bytes per second
        self._min_upload_seconds: float | None = None  # the bytes in flight over the rate
        self._probed_rate = 0.0  # `_max_rate` at the last probe
        self._probe_at = math.inf
        self._arrived_at = -math.inf
        self._scale = 1.0  # during the current burst
        self._is_enforced = False

    @property
    def _seconds(self) -> float:
        return max(MIN_WINDOW_SECONDS, UPLOAD_DURATION_COUNT * (self._min_upload_seconds or 0))

    def start_pass(
        self, now: float, seconds_to_deadline: float, rate: float, waiting_count: int
    ) -> None:
        """Free the ended slots, and adapt the window to the workers' ingest `rate` in bytes/s."""
        self._max_rate = max(self._max_rate, rate)
        if not self.is_delaying:  # the first report of a burst covers only a part of its interval
            self._probe_at, self._probed_rate = now + 2 * PROBE_SECONDS, self._max_rate
        elif now >= self._probe_at:
            self._probe_rate(rate)
            self._probe_at, self._probed_rate = now + PROBE_SECONDS, self._max_rate
        self._uploads = {u: s for u, s in self._uploads.items() if u.state is UpdateState.UPLOADING}
        min_start = now - SLOT_TIMEOUT_FACTOR * min(self._seconds, MAX_TRANSFER_SECONDS)
        sizes = [size for start, size in self._uploads.values() if start > min_start]
        self._slot_count, self._slot_bytes = len(sizes), sum(sizes)
        if not (sizes or self.is_delaying):
            self._scale = 1
        self._is_enforced = seconds_to_deadline > DEADLINE_MARGIN_SECONDS
        if waiting_count > self._waiting_count:
            self._arrived_at = now
        self._waiting_count, self.is_delaying = waiting_count, False

    def acquire_slot(self, upload: PendingUpload, size: int, seconds: float, now: float) -> bool:
        """Return whether `upload` may start. Its own link needs `seconds` for its `size` bytes."""
        if self._is_enforced and seconds <= MAX_TRANSFER_SECONDS:
            if not (self._has_space(size) or self._is_remainder(now)):
                self.is_delaying = True
                return False
            self._uploads[upload] = now, size
            self._slot_count += 1
            self._slot_bytes += size
        self._waiting_count -= 1
        return True

    def _has_space(self, size: int) -> bool:
        return (
            self._slot_count < MIN_SLOT_COUNT * self._scale
            or self._slot_bytes + size <= self._seconds * self._probed_rate * self._scale
        )

    def _is_remainder(self, now: float) -> bool:
        is_small = self._waiting_count <= MIN_REMAINDER_RATIO * self._slot_count
        return is_small and now >= self._arrived_at + ARRIVAL_GAP_SECONDS

    def _probe_rate(self, rate: float) -> None:
        is_rising = rate > MIN_RATE_RATIO * self._probed_rate
        if is_rising or MIN_RATE_RATIO * rate <= self._max_rate:
            self._scale *= GROWTH_FACTOR
        if rate and self._uploads:
            seconds = sum(size for _, size in self._uploads.values()) / rate
            self._min_upload_seconds = min(seconds, self._min_upload_seconds or math.inf)

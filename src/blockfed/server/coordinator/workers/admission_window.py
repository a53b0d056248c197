"""Limits the number of concurrent uploads, so that a burst completes as a stream. Pure.

Hundreds of streams into one link lose packets, and then wait for TCP's timeouts. Too few leave the
links idle. So the window doubles as long as that raises the ingest rate, and otherwise returns to
its previous size. A low rate alone is no reason to grow, because congestion causes it too.
See journal/upload-pipeline.md.
"""

import math

from blockfed.protocol.sites import UpdateState
from blockfed.server.coordinator.rules.uploads import PendingUpload

MIN_SLOT_COUNT = 64
MIN_WINDOW_BYTES = 128 << 20  # fewer in flight congest no link, and round trips limit their rate
MIN_RATE_GAIN = 1.3  # of a doubled window; a smaller one may be noise
FIRST_PROBE_SECONDS = 2  # of a burst, whose connections must open first
PROBE_SECONDS = 1.25  # until the ingest rate reflects a new size
RATE_DECAY = 0.9  # of a size's highest rate, with each probe at that size
MIN_RATE_FRACTION = 0.4  # of that rate; a lower one shows that the sites or workers have changed
TRIAL_PROBE_COUNT = 32  # after which a larger size is tried again
MAX_SHORT_UPLOAD_SECONDS = 3  # a burst of shorter ones first tries half the size, at little cost
# A slow or stalled upload frees its slot after twice the mean duration, within these limits.
MIN_SLOT_SECONDS, MAX_SLOT_SECONDS = 2.0, 16.0
MIN_REMAINDER_RATIO = 0.5  # to the slots; fewer waiting uploads could not fill the links later
ARRIVAL_GAP_SECONDS = 0.2  # without a new upload, after which the waiting ones are the remainder
DEADLINE_MARGIN_SECONDS = 30  # in which only a window that is known to fill the links applies


class AdmissionWindow:
    """The window of one worker group. Its measurements outlive a round and an assignment."""

    def __init__(self) -> None:
        self.is_delaying = False  # the last pass left an upload waiting for a slot
        self._size = MIN_SLOT_COUNT
        self._rates: dict[int, float] = {}  # by size, in bytes per second
        self._slots: dict[PendingUpload, tuple[float, int]] = {}  # the start time and the bytes
        self._upload_seconds: float = FIRST_PROBE_SECONDS  # the mean, at the last probe
        self._probe_at = math.inf  # until an upload of this burst has waited
        self._probe_count = self._waiting_count = 0
        self._arrived_at = -math.inf
        self._is_enforced = False

    def start_pass(
        self, now: float, seconds_to_deadline: float, rate: float, waiting_count: int
    ) -> None:
        """Free the ended slots, and adapt the window to the workers' ingest `rate` in bytes/s."""
        if not self.is_delaying:
            if self._probe_at < math.inf and not self._slots:
                self._end_burst()
            elif self._probe_at < math.inf:  # the rate of a partly used window says nothing
                self._probe_at = max(self._probe_at, now + PROBE_SECONDS)
        elif self._probe_at == math.inf:
            self._probe_at = now + FIRST_PROBE_SECONDS
        elif now >= self._probe_at:
            self._probe_at = now + PROBE_SECONDS
            self._adapt_size(rate)
        min_start = now - min(max(2 * self._upload_seconds, MIN_SLOT_SECONDS), MAX_SLOT_SECONDS)
        self._slots = {
            upload: (start, size)
            for upload, (start, size) in self._slots.items()
            if upload.state is UpdateState.UPLOADING and start > min_start
        }
        if waiting_count > self._waiting_count:
            self._arrived_at = now
        self._waiting_count, self.is_delaying = waiting_count, False
        is_deadline_near = seconds_to_deadline <= DEADLINE_MARGIN_SECONDS
        self._is_enforced = not is_deadline_near or self._is_sufficient(self._size)

    def acquire_slot(self, upload: PendingUpload, size_bytes: int, now: float) -> bool:
        """Return whether `upload` may start."""
        is_remainder = (
            self._waiting_count <= MIN_REMAINDER_RATIO * self._size
            and now >= self._arrived_at + ARRIVAL_GAP_SECONDS
        )
        is_exempt = not self._is_enforced or is_remainder or upload.is_urgent
        is_full = len(self._slots) >= max(self._size, MIN_WINDOW_BYTES / max(size_bytes, 1))
        if is_full and not is_exempt:
            self.is_delaying = True
            return False
        self._slots[upload] = now, size_bytes
        self._waiting_count -= 1
        return True

    def _is_sufficient(self, size: int) -> bool:
        """Return whether twice `size` was tried, and gained too little."""
        doubled_rate = self._rates.get(2 * size, math.inf)
        return doubled_rate < MIN_RATE_GAIN * self._rates.get(size, 0)

    def _adapt_size(self, rate: float) -> None:
        self._probe_count += 1
        if self._probe_count % TRIAL_PROBE_COUNT == 0:
            self._rates = {size: r for size, r in self._rates.items() if size <= self._size}
        if rate < MIN_RATE_FRACTION * self._rates.get(self._size, 0):
            self._rates.clear()
        self._rates[self._size] = max(rate, RATE_DECAY * self._rates.get(self._size, 0))
        if rate and self._slots:
            self._upload_seconds = sum(size for _, size in self._slots.values()) / rate
        if self._is_sufficient(self._size // 2):
            self._size //= 2
        elif not self._is_sufficient(self._size):
            self._size *= 2

    def _end_burst(self) -> None:
        """The smaller size's rate may be that of cold connections, so it is measured again."""
        self._probe_at = math.inf
        if self._upload_seconds < MAX_SHORT_UPLOAD_SECONDS:
            self._size = max(self._size // 2, MIN_SLOT_COUNT)

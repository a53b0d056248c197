"""Limits the number of concurrent uploads, so that a burst completes as a stream. Pure.

Hundreds of streams into one link lose packets, and then wait for TCP's timeouts. Too few leave the
links idle. So the window doubles as long as that raises the ingest rate, and otherwise returns to
its previous size. A low rate alone is no reason to grow, because congestion causes it too.
See journal/upload-pipeline.md.
"""

import math
from typing import NamedTuple

from blockfed.protocol.sites import UpdateState
from blockfed.server.coordinator.rules.uploads import PendingUpload

MIN_SLOT_COUNT = 64
MIN_WINDOW_BYTES = 128 << 20  # fewer in flight congest no link, and round trips limit their rate
MIN_SLOTS_PER_WORKER = 4  # a site sends to 8 workers at a time, so each gets about 32 streams
# Large uploads leave the rest of the staging memory to those that wait for a compaction or a batch.
# Otherwise they would fill it, end together, and leave the links idle until it is free again.
MAX_MEMORY_FRACTION = 0.5
MIN_LARGE_UPLOAD_COUNT = 32
MIN_RATE_GAIN = 1.3  # of a doubled window; a smaller one may be noise
FIRST_PROBE_SECONDS = 2  # of a burst, whose connections must open first
PROBE_SECONDS = 1.25  # until the ingest rate reflects a new size
RATE_DECAY = 0.9  # of a size's highest rate, with each probe at that size
MIN_RATE_FRACTION = 0.4  # of that rate; two lower ones show that the sites or workers have changed
MIN_USED_FRACTION = 0.75  # of the slots, for a probe while no upload waits
TRIAL_PROBE_COUNT = 128  # after which the other sizes are measured again
MAX_SHORT_UPLOAD_SECONDS = 3  # a burst of shorter ones first tries half the size, at little cost
# A slow or stalled upload frees its slot after twice the mean duration, within these limits.
MIN_SLOT_SECONDS, MAX_SLOT_SECONDS = 2.0, 16.0
MIN_REMAINDER_RATIO = 0.5  # to the slots; fewer waiting uploads could not fill the links later
ARRIVAL_GAP_SECONDS = 0.2  # without a new upload, after which the waiting ones are the remainder
DEADLINE_MARGIN_SECONDS = 30  # in which only a window that is known to fill the links applies


class _Slot(NamedTuple):
    started_at: float
    size_bytes: int
    memory_fraction: float


class AdmissionWindow:
    """The window of one worker group. Its measurements outlive a round and an assignment."""

    def __init__(self) -> None:
        self.is_delaying = False  # the last pass left an upload waiting for a slot
        self._min_size = MIN_SLOT_COUNT
        self._scale = self._probed_scale = 1  # of that size, a power of 2
        self._rates: dict[int, float] = {}  # by scale, in bytes per second
        self._slots: dict[PendingUpload, _Slot] = {}
        self._memory_fraction = 0.0  # of all slots
        self._upload_seconds: float = FIRST_PROBE_SECONDS  # the mean, at the last probe
        self._probe_at = math.inf  # until an upload of this burst has waited
        self._probe_count = self._waiting_count = 0
        self._arrived_at = -math.inf
        self._is_enforced = self._is_rate_low = False

    def set_worker_count(self, worker_count: int) -> None:
        self._min_size = max(MIN_SLOT_COUNT, MIN_SLOTS_PER_WORKER * worker_count)

    def start_pass(
        self,
        now: float,
        seconds_to_deadline: float,
        rate: float,
        waiting_count: int,
        is_blocked: bool = False,  # the last pass left an upload waiting for staging space
    ) -> None:
        """Free the ended slots, and adapt the window to the workers' ingest `rate` in bytes/s."""
        if not (self.is_delaying or is_blocked or self._is_trial_running()):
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
            upload: slot
            for upload, slot in self._slots.items()
            if upload.state is UpdateState.UPLOADING and slot.started_at > min_start
        }
        self._memory_fraction = sum(slot.memory_fraction for slot in self._slots.values())
        if waiting_count > self._waiting_count:
            self._arrived_at = now
        self._waiting_count, self.is_delaying = waiting_count, False
        is_deadline_near = seconds_to_deadline <= DEADLINE_MARGIN_SECONDS
        self._is_enforced = not is_deadline_near or self._is_sufficient(self._scale)

    def acquire_slot(
        self, upload: PendingUpload, size_bytes: int, now: float, memory_fraction: float = 0
    ) -> bool:
        """Return whether `upload` may start. It takes `memory_fraction` of the staging memory."""
        slot_count = len(self._slots)
        is_full = slot_count >= self._scale * self._min_size or (
            slot_count >= self._scale * MIN_LARGE_UPLOAD_COUNT
            and self._memory_fraction >= self._scale * MAX_MEMORY_FRACTION
        )
        is_remainder = (
            self._waiting_count <= MIN_REMAINDER_RATIO * slot_count
            and now >= self._arrived_at + ARRIVAL_GAP_SECONDS
        )
        is_small = slot_count * size_bytes < MIN_WINDOW_BYTES
        if is_full and self._is_enforced and not (is_small or is_remainder or upload.is_urgent):
            self.is_delaying = True
            return False
        self._slots[upload] = _Slot(now, size_bytes, memory_fraction)
        self._memory_fraction += memory_fraction
        self._waiting_count -= 1
        return True

    def _is_trial_running(self) -> bool:
        """A trial that admits the rest of a burst must be measured, or each burst repeats it."""
        return (
            self._scale > self._probed_scale
            and self._probe_at < math.inf
            and self._upload_seconds < MAX_SHORT_UPLOAD_SECONDS  # longer ones keep the larger size
            and len(self._slots) >= MIN_USED_FRACTION * self._scale * self._min_size
        )

    def _is_sufficient(self, scale: int) -> bool:
        """Return whether twice `scale` was tried, and gained too little."""
        doubled_rate = self._rates.get(2 * scale, math.inf)
        return doubled_rate < MIN_RATE_GAIN * self._rates.get(scale, 0)

    def _adapt_size(self, rate: float) -> None:
        was_low = self._is_rate_low
        self._is_rate_low = rate < MIN_RATE_FRACTION * self._rates.get(self._scale, 0)
        if self._is_rate_low and not was_low:
            return  # a stall or a late report
        if self._is_rate_low:
            self._rates.clear()
        self._rates[self._scale] = max(rate, RATE_DECAY * self._rates.get(self._scale, 0))
        self._probe_count, self._probed_scale = self._probe_count + 1, self._scale
        if rate and self._slots:
            self._upload_seconds = sum(slot.size_bytes for slot in self._slots.values()) / rate
        if self._probe_count % TRIAL_PROBE_COUNT == 0:
            self._rates = {self._scale: self._rates[self._scale]}
            self._scale = max(self._scale // 2, 1)
        elif self._is_sufficient(self._scale // 2):
            self._scale //= 2
        elif self.is_delaying and not self._is_sufficient(self._scale):
            self._scale *= 2

    def _end_burst(self) -> None:
        """The smaller size's rate may be that of cold connections, so it is measured again."""
        self._probe_at = math.inf
        if self._upload_seconds < MAX_SHORT_UPLOAD_SECONDS:
            self._scale = max(min(self._scale, self._probed_scale // 2), 1)

"""Delays a batch until a burst of uploads has ended. Pure. See journal/upload-pipeline.md.

A batch's backup shares the workers' links with the uploads, and the next batch repeats it.
"""

import math
from collections.abc import Iterable

from blockfed.model.config import ClusterConfig
from blockfed.protocol.sites import MAX_ACCEPTANCE_DELAY_SECONDS, UpdateState
from blockfed.server.coordinator.rules.uploads import PendingUpload, UploadQueue, limit_batch

UNMEASURED_SECONDS = 4  # of an upload; under congestion, the workers' reports are seconds late


def get_acceptance_deadline(complete_uploads: Iterable[PendingUpload]) -> float:
    """Return the time by which the backup of `complete_uploads` must start."""
    return min(
        (
            u.completed_at + MAX_ACCEPTANCE_DELAY_SECONDS * (not u.is_urgent)
            for u in complete_uploads
        ),
        default=math.inf,
    )


class BurstHold:
    """The hold of one worker group's batches."""

    def __init__(self, queue: UploadQueue, config: ClusterConfig) -> None:
        self.assigned_at = -math.inf  # a new assignment makes the sites resend a worker's chunks
        self._queue, self._config = queue, config
        self._expires_at = -math.inf

    def renew_hold(self, now: float, remaining_seconds: float) -> None:
        """Start, renew or end the hold. The incomplete uploads need `remaining_seconds`.

        A hold starts only with `batch_size` of them, which end in time, have just started, or keep
        others waiting. It outlasts each renewal by `batch_delay_seconds`, for TCP's retransmissions
        and slower sites.
        """
        complete = list(self._queue.by_state[UpdateState.COMPLETE])
        max_seconds = min(get_acceptance_deadline(complete) - now, MAX_ACCEPTANCE_DELAY_SECONDS)
        batch_size, delay_seconds = self._config.batch_size, self._config.batch_delay_seconds
        if max_seconds <= 0 or len(limit_batch(complete)) < len(complete):
            self._expires_at = -math.inf
        elif (
            self._count_new_uploads(now) >= batch_size
            or (self._queue.by_state[UpdateState.WAITING] and self._has_full_links())
            or (self._queue.incomplete_count >= batch_size and remaining_seconds < max_seconds)
            or (self.is_active(now) and remaining_seconds < delay_seconds)
        ):
            self._expires_at = now + delay_seconds

    def is_active(self, now: float) -> bool:
        """If uploads wait for staging space, compactions must keep the links full."""
        queue = self._queue
        if now >= self._expires_at or not queue.incomplete_count:
            return False
        return not queue.has_waiting_uploads or self._has_full_links()

    def _has_full_links(self) -> bool:
        uploads = self._queue.by_state[UpdateState.UPLOADING]
        return sum(not upload.is_slow for upload in uploads) >= self._config.batch_size

    def _count_new_uploads(self, now: float) -> int:
        uploads = self._queue.by_state[UpdateState.UPLOADING]
        return sum(now - max(u.granted_at, self.assigned_at) < UNMEASURED_SECONDS for u in uploads)

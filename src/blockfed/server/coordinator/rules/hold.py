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
        self._queue, self._config = queue, config
        self._expires_at = -math.inf

    def renew_hold(self, now: float, remaining_seconds: float) -> None:
        """Start, renew or end the hold. The incomplete uploads need `remaining_seconds`.

        A hold starts only with `batch_size` of them, which end in time or have just started. It
        outlasts each renewal by `batch_delay_seconds`, for TCP's retransmissions and slower sites.
        """
        complete = list(self._queue.by_state[UpdateState.COMPLETE])
        max_seconds = min(get_acceptance_deadline(complete) - now, MAX_ACCEPTANCE_DELAY_SECONDS)
        batch_size, delay_seconds = self._config.batch_size, self._config.batch_delay_seconds
        if max_seconds <= 0 or len(limit_batch(complete)) < len(complete):
            self._expires_at = -math.inf
        elif (
            self._count_new_uploads(now) >= batch_size
            or (self._queue.incomplete_count >= batch_size and remaining_seconds < max_seconds)
            or (self.is_active(now) and remaining_seconds < delay_seconds)
        ):
            self._expires_at = now + delay_seconds

    def is_active(self, now: float) -> bool:
        """Only a batch frees the staging space for which an upload waits."""
        queue = self._queue
        return (
            now < self._expires_at and queue.incomplete_count > 0 and not queue.has_waiting_uploads
        )

    def _count_new_uploads(self, now: float) -> int:
        uploads = self._queue.by_state[UpdateState.UPLOADING]
        return sum(now - upload.granted_at < UNMEASURED_SECONDS for upload in uploads)

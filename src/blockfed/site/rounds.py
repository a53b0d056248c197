"""The open round on a site's own clock, and the latest safe time to start an update."""

import contextlib
import logging
import random
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from blockfed.protocol.rounds import GET_ROUND, RoundRequest, RoundStatus
from blockfed.transport.leader import LeaderClient

UPLOAD_SAFETY_FACTOR = 1.5
MARGIN_FRACTION = 0.1  # of the round's duration
MAX_MARGIN_SECONDS = 10
MAX_BLOCKING_FRACTION = 1 / 3  # for a site that cannot train while it uploads
MAX_STAGGER_FRACTION = 0.6  # of the round's duration; downloads need the rest
ESTIMATE_DECAY = 0.7  # per update, after a slow one
ESTIMATE_FILE_NAME = "upload-seconds"

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class RoundInfo:
    """The schedule of the open round."""

    status: RoundStatus  # as the coordinator sent it
    received_at: float  # monotonic

    @property
    def seconds_to_deadline(self) -> float:
        """Counts down without the network. Negative once the deadline has passed."""
        return self.status.seconds_to_deadline - (time.monotonic() - self.received_at)


async def fetch_round_info(leader: LeaderClient, after: int | None) -> RoundInfo:
    request = RoundRequest(after=after, poll_seconds=leader.poll_seconds)
    return RoundInfo(await leader.call(GET_ROUND, request), time.monotonic())


class PauseLog:
    """Logs the start and the end of each pause once."""

    def __init__(self) -> None:
        self._is_paused = False

    def record_state(self, is_paused: bool) -> None:
        if is_paused and not self._is_paused:
            logger.warning("the operator has paused the rounds; updates count after the pause")
        elif self._is_paused and not is_paused:
            logger.info("the operator has resumed the rounds")
        self._is_paused = is_paused


class UploadTimer:
    """Estimates the time from the start of an update until it is accepted.

    Each update also starts earlier by the leader's expected queue time, and by a random part of the
    time that the servers need for all sites' updates, so that these arrive at a sustainable rate.
    """

    def __init__(self, download_seconds: float, site_directory: Path | None = None) -> None:
        """A file in `site_directory` gives the last estimate to the next job's first update."""
        self._download_seconds = download_seconds
        self._path = site_directory and site_directory / ESTIMATE_FILE_NAME
        self._stored_seconds = 0.0
        with contextlib.suppress(OSError, ValueError):
            self._stored_seconds = max(0, float(self._path.read_text())) if self._path else 0
        self._upload_seconds: float | None = None
        self._draw_stagger()

    def record_upload(
        self,
        seconds: float,
        info: RoundInfo,
        size_ratios: Iterable[float] = (),
        max_fraction: float = MAX_BLOCKING_FRACTION,
    ) -> None:
        """Reserve time for the most exact encoding that takes `max_fraction` of a round at most.

        `size_ratios` are the submission's. Without them, a short upload would leave time only for
        the same encoding. The limit of one round keeps an outage from distorting many estimates.
        """
        max_seconds = max_fraction * info.status.duration_seconds
        seconds *= max(
            (ratio for ratio in size_ratios if seconds * ratio <= max_seconds), default=1
        )
        seconds = min(seconds, info.status.duration_seconds)
        self._upload_seconds = max(seconds, ESTIMATE_DECAY * (self._upload_seconds or 0))
        if self._path:
            with contextlib.suppress(OSError):
                self._path.write_text(f"{self._upload_seconds:f}")
        self._draw_stagger()

    def compute_seconds_left(self, info: RoundInfo, base_version: int) -> float:
        """Return the time until an update from `base_version` must start to meet its deadline."""
        if info.status.latest_version > base_version:
            return 0
        status, max_seconds = info.status, MAX_STAGGER_FRACTION * info.status.duration_seconds
        queue_seconds = min(status.queue_seconds, max_seconds / 2)
        window_seconds = min(max(status.ingest_seconds, queue_seconds), max_seconds - queue_seconds)
        lead_seconds = self.compute_lead_seconds(status.duration_seconds)
        lead_seconds += queue_seconds + self._stagger * window_seconds
        return max(info.seconds_to_deadline - lead_seconds, 0)

    def compute_lead_seconds(self, duration_seconds: float) -> float:
        """Return how long before the deadline of a round of `duration_seconds` an update starts."""
        margin_seconds = MARGIN_FRACTION * duration_seconds
        # A version from the site's cache says little about its link. The limit leaves time to
        # train, so that an update corrects an estimate from an outage.
        stored_seconds = min(self._stored_seconds, MAX_BLOCKING_FRACTION * duration_seconds)
        first_seconds = max(self._download_seconds, stored_seconds, margin_seconds)
        upload_seconds = self._upload_seconds or first_seconds
        return UPLOAD_SAFETY_FACTOR * upload_seconds + min(margin_seconds, MAX_MARGIN_SECONDS)

    def _draw_stagger(self) -> None:
        self._stagger = random.SystemRandom().random()  # all sites may seed `random` alike

"""Logs an outage once it outlasts a failover, then periodically, and then its end."""

import logging

from blockfed.concurrency import get_monotonic_time

FIRST_WARNING_SECONDS = 5
WARNING_INTERVAL_SECONDS = 60

logger = logging.getLogger(__name__)


class OutageLog:
    def __init__(self, replica_name: str | None = None) -> None:
        """`replica_name` is for requests that one replica serves, whether or not it leads."""
        self._failure = (
            f"{replica_name} has not been ready" if replica_name else "no leader has answered"
        )
        self._recovery = f"{replica_name} is ready" if replica_name else "the leader answers again"
        self._started_at: float | None = None
        self._warned_at: float | None = None

    def record_failure(self, cause: str | None) -> None:
        now = get_monotonic_time()
        if self._started_at is None:
            self._started_at = now
        seconds = now - self._started_at
        is_due = self._warned_at is None or now - self._warned_at >= WARNING_INTERVAL_SECONDS
        if seconds >= FIRST_WARNING_SECONDS and is_due:
            logger.warning("%s for %.0f s; retrying: %s", self._failure, seconds, cause)
            self._warned_at = now

    def record_success(self) -> None:
        if self._started_at is not None and self._warned_at is not None:
            seconds = get_monotonic_time() - self._started_at
            logger.warning("%s after %.0f s", self._recovery, seconds)
        self._started_at = self._warned_at = None

"""What a client has observed of a limit on its concurrent connections. See journal/links.md."""

import logging
import math
import time

# A limit expires, because it may be temporary. Each rediscovery of it doubles its lifetime.
MIN_LIFETIME_SECONDS = 30
MAX_LIFETIME_SECONDS = 3600

logger = logging.getLogger(__name__)


class LimitEstimate:
    """Failed servers also cause failed connections, so a limit is provisional until confirmed."""

    def __init__(self) -> None:
        self.provisional_limit = math.inf
        self.confirmed_limit = math.inf  # kept after its expiry, until connections exceed it
        self._provisional_until = self._confirmed_until = -math.inf
        self._lifetime_seconds = MIN_LIFETIME_SECONDS

    def get_limit(self) -> float:
        now = time.monotonic()
        if now > self._provisional_until:
            self.discard_provisional_limit()
        confirmed_limit = self.confirmed_limit if now <= self._confirmed_until else math.inf
        return min(self.provisional_limit, confirmed_limit)

    def propose_limit(self, limit: float) -> None:
        if limit == self.confirmed_limit:
            self.confirm_limit(limit)
        else:
            self.provisional_limit = limit
            self._provisional_until = time.monotonic() + MIN_LIFETIME_SECONDS

    def discard_provisional_limit(self) -> None:
        self.provisional_limit = math.inf

    def confirm_limit(self, limit: float) -> None:
        now = time.monotonic()
        if limit != self.confirmed_limit:
            logger.info("the network appears to allow %g concurrent connections", limit)
            self._lifetime_seconds = MIN_LIFETIME_SECONDS
        elif now > self._confirmed_until:
            self._lifetime_seconds = min(2 * self._lifetime_seconds, MAX_LIFETIME_SECONDS)
        self.confirmed_limit, self._confirmed_until = limit, now + self._lifetime_seconds
        self.discard_provisional_limit()

    def record_open_count(self, open_count: int) -> None:
        """Discard each limit that `open_count` simultaneous connections disprove."""
        if open_count > self.provisional_limit:
            self.discard_provisional_limit()
        if open_count > self.confirmed_limit:
            self.confirmed_limit = math.inf

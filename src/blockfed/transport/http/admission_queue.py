"""The order in which a server at its limit of open files admits the sites that it has refused."""

import math

from blockfed.protocol.rpc import Peer

ACTIVE_SECONDS = 3.0  # a site that has not retried for longer delays no other
RETENTION_SECONDS = 120.0  # of its position, which exceeds the longest delay between retries


class AdmissionQueue:
    """A site keeps its position over its short requests, until it has had a long one."""

    def __init__(self) -> None:
        self._queued_at: dict[Peer, float] = {}
        self._refused_at: dict[Peer, float] = {}  # of the sites that still wait
        self._max_queued_at = math.inf  # of the sites that may be admitted

    def is_eligible(self, peer: Peer) -> bool:
        return self._queued_at.get(peer, math.inf) <= self._max_queued_at

    def record_refusal(self, peer: Peer, now: float) -> None:
        self._queued_at.setdefault(peer, now)
        self._refused_at[peer] = now

    def record_admission(self, peer: Peer) -> None:
        self._refused_at.pop(peer, None)

    def remove_site(self, peer: Peer) -> None:
        self._queued_at.pop(peer, None)
        self._refused_at.pop(peer, None)

    def select_sites(self, max_count: int, now: float) -> None:
        """Make only the first `max_count` waiting sites, and those ahead of them, eligible."""
        for peer, queued_at in list(self._queued_at.items()):
            if now - self._refused_at.get(peer, queued_at) > RETENTION_SECONDS:
                self.remove_site(peer)
        times = sorted(
            self._queued_at[peer]
            for peer, refused_at in self._refused_at.items()
            if now - refused_at <= ACTIVE_SECONDS
        )
        self._max_queued_at = times[max_count - 1] if len(times) > max_count else math.inf

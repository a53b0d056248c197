"""Keeps a lease that has expired only by a wrong clock, until its holder has had time to renew."""

from blockfed.client.leases import RENEWAL_INTERVAL_SECONDS
from blockfed.concurrency import get_monotonic_time
from blockfed.server.coordinator.records import ClusterState


class LeaseTimer:
    def __init__(self) -> None:
        self._first_seen_at: dict[tuple[str, float], float] = {}  # by key and expiry time

    def list_live_leases(self, state: ClusterState) -> set[str]:
        """Return the keys of the leases that this leader has not yet seen miss two renewals."""
        now = get_monotonic_time()
        entries = ((key, lease.expires_at) for key, lease in state.leases.items())
        self._first_seen_at = {entry: self._first_seen_at.get(entry, now) for entry in entries}
        return {
            key
            for (key, _), seen_at in self._first_seen_at.items()
            if now - seen_at < 2 * RENEWAL_INTERVAL_SECONDS
        }

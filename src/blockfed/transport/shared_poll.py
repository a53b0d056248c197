"""Lets the poll for an update's outcome answer the site's polls for the next version too.

The same commit ends both, so a site needs only one connection to the leader.
See journal/leader-cost.md.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from blockfed.concurrency import Signal
from blockfed.protocol.sites import SubmitRequest, UpdateState, UpdateStatus, VersionOffer


class SharedPoll:
    def __init__(self) -> None:
        self._update_id: str | None = None
        self._offer: VersionOffer | None = None  # in the last status of that update
        self._poll_count = 0  # of the running polls for its outcome
        self._changed = Signal()

    def record_status(self, request: SubmitRequest, status: UpdateStatus) -> None:
        if status.offer or request.declaration.update_id == self._update_id:
            self._update_id, self._offer = request.declaration.update_id, status.offer

    @contextmanager
    def track_request(self, request: object) -> Iterator[None]:
        is_shared = (
            isinstance(request, SubmitRequest)
            and request.declaration.update_id == self._update_id
            and UpdateState.ACCEPTED in request.wait_while
        )
        self._poll_count += is_shared
        try:
            yield
        finally:
            self._poll_count -= is_shared
            if is_shared:
                self._changed.notify()

    async def wait_for_empty_offer(self, after: int, timeout: float) -> VersionOffer | None:
        """Return the reply to a poll for a version above `after`, or None if it must be sent."""
        if not (self._poll_count and (offer := self._get_empty_offer(after))):
            return None
        await self._changed.wait(timeout)
        return None if self._offer is offer else self._get_empty_offer(after)

    def _get_empty_offer(self, after: int) -> VersionOffer | None:
        attestation = self._offer and self._offer.attestation
        return self._offer if attestation and attestation.claims.version.number <= after else None

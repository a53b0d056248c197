"""What a request handler needs if it touches neither the workers nor the round's schedule."""

import time

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import SiteRecord, SiteState
from blockfed.protocol.rpc import Peer
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.metadata.leadership import Leadership

CONFIRMATION_TIMEOUT_SECONDS = 2


class LeaderTerm:
    def __init__(self, leadership: Leadership, state_store: StateStore) -> None:
        self.leadership = leadership
        self.state_store = state_store
        self.observations = state_store.observations

    async def confirm_leadership(self) -> None:
        """Make the reads that follow linearizable, or raise `no_quorum`."""
        if not await self.leadership.confirm_leadership(CONFIRMATION_TIMEOUT_SECONDS):
            raise RequestError(ErrorCode.NO_QUORUM, "the leader cannot reach a majority")

    async def get_enrolled_site(self, peer: Peer) -> SiteRecord:
        """Return the record of the calling site and update its contact time, or raise."""
        site = self.state_store.sites.get(peer.name)
        if site and site.credential_id == peer.credential_id:
            self.observations.sites[site.name].contact_time = int(time.time())
            return site
        await self.confirm_leadership()  # a deposed leader does not know the newest sites
        raise RequestError(ErrorCode.FORBIDDEN, f"site {peer.name!r} is revoked or not enrolled")

    def find_enrollment(self, peer: Peer) -> SiteRecord | None:
        """Return the record of the calling site, also if that takes part only in other studies."""
        site = self.state_store.registry.get(peer.name)
        expected = peer.credential_id, SiteState.ENROLLED
        return site if site and (site.credential_id, site.state) == expected else None

    async def get_enrollment(self, peer: Peer) -> SiteRecord:
        """Like `get_enrolled_site`, for what the default study serves on behalf of all studies."""
        site = self.find_enrollment(peer)
        return site if site and site.is_enrollment_only else await self.get_enrolled_site(peer)

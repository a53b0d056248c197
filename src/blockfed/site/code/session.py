"""A site's requests for training code."""

import asyncio
from concurrent.futures import Future

from blockfed.bundles.bundle import Bundle
from blockfed.client.code_bundles import fetch_bundle
from blockfed.client.session import Session
from blockfed.model.record import Digest
from blockfed.protocol.code.endpoints import POLL_CODE, CodeOffer, CodePoll
from blockfed.site.privacy.policy import check_participation


class CodeSession(Session):
    """The `start_` methods return at once, and retry through any outage."""

    def start_poll(self, poll: CodePoll) -> Future[CodeOffer]:
        return self._start_coroutine(self.poll_code(poll))

    def start_fetch(self, digest: Digest) -> Future[Bundle]:
        return self._start_coroutine(self.fetch_bundle(digest))

    async def poll_code(self, poll: CodePoll) -> CodeOffer:
        await asyncio.to_thread(check_participation, self._paths.study_path)
        try:
            offer = await self._leader.call(POLL_CODE, poll)
        finally:
            self._close_connections()
        self._leader.on_announcement(offer.announcement_digest)  # an idle site fetches no version
        return offer

    async def fetch_bundle(self, digest: Digest) -> Bundle:
        try:
            return await fetch_bundle(self._leader, digest)
        finally:
            self._close_connections()

    def _close_connections(self) -> None:
        """A firewall may allow the site only one connection, which the job needs."""
        if not (self._renewer.lock.locked() or self._follower.lock.locked()):
            self._network.pool.close()

"""Opens a transfer's connections while a site encodes, or while the round commits.

A handshake takes two round trips, and no connection stays idle from one round to the next. Nothing
is opened inside a datacenter, or above 1,000 sites, where idle connections cost the workers too
much memory. See journal/site-round-trips.md.
"""

import asyncio
import contextlib
from collections.abc import Sequence

from blockfed.protocol.errors import RequestError
from blockfed.protocol.rounds import GET_ROUND, RoundRequest
from blockfed.protocol.rpc import Address
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.pool import IDLE_TIMEOUT_SECONDS
from blockfed.transport.leader import LeaderClient
from blockfed.transport.transfers import prepare_transfers

LEAD_SECONDS = 5  # before the deadline; the rest of the idle timeout remains for the commit


class EarlyConnector:
    def __init__(self, leader: LeaderClient) -> None:
        self.worker_addresses: Sequence[Address] = ()  # that the last transfer's routing named
        self._leader = leader
        self._task: asyncio.Task[None] | None = None

    def connect_for_upload(self) -> None:
        if self._is_worthwhile():
            address = self._leader.home.address or self._leader.presumed_leader
            self._leader.network.open_idle_connections(address, 1)
            prepare_transfers(self._leader.network, self.worker_addresses, is_upload=True)

    def start_waiting(self) -> None:
        """Until `stop_waiting`, have a download's connections open now and at each deadline."""
        if self._task is None and self._is_worthwhile():
            self._task = asyncio.create_task(self._connect_for_downloads())

    def stop_waiting(self) -> None:
        if self._task:
            self._task.cancel()
            self._task = None

    def _is_worthwhile(self) -> bool:
        network = self._leader.network
        if not self.worker_addresses or self._leader.load_factor > 1:
            return False
        is_limited = isinstance(network, HttpNetwork) and network.pool.limiter.has_known_limit
        return network.has_long_path() and not is_limited  # the deadline would cost a connection

    async def _connect_for_downloads(self) -> None:
        while True:
            prepare_transfers(self._leader.network, self.worker_addresses, is_upload=False)
            await self._wait_for_deadline()

    async def _wait_for_deadline(self) -> None:
        """Ask the leader only once the open connections are about to expire."""
        while True:
            await asyncio.sleep(IDLE_TIMEOUT_SECONDS - LEAD_SECONDS)
            with contextlib.suppress(RequestError):  # the fetch reports a permanent error
                status = await self._leader.call(GET_ROUND, RoundRequest())
                if not status.is_paused and status.seconds_to_deadline > -IDLE_TIMEOUT_SECONDS:
                    await asyncio.sleep(status.seconds_to_deadline - LEAD_SECONDS)
                    return

"""Keeps the revocations in a replica's directory, which outlives its data and etcd's.

A cluster that continues from a backup or from an old disk learns them again from there.
"""

import asyncio
import logging
import time
from pathlib import Path
from typing import NoReturn

from blockfed.client.revocations import read_revocations, store_revocations
from blockfed.errors import ConfigurationError
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import GET_REVOCATIONS, REPEAT_REVOCATIONS, RevocationList
from blockfed.protocol.rpc import Empty, Peer
from blockfed.security.revocation import check_revoked_ids, list_previous_ids
from blockfed.server.replica.service import POLL_INTERVAL_SECONDS, Replica
from blockfed.transport.leader import LeaderClient

RETRY_SECONDS = 5

logger = logging.getLogger(__name__)


class RevocationSynchronizer:
    def __init__(self, directory: Path, peer: Peer, replica: Replica, leader: LeaderClient) -> None:
        self._directory = directory
        self._peer = peer
        self._replica = replica
        self._leader = leader
        previous_keys = RevocationList(revoked_credentials=list_previous_ids(peer.credential_id))
        self._revocations = read_revocations(directory).merge_list(previous_keys, time.time())
        # The synchronization takes a moment after a start, in which the state may lack these IDs.
        self._initial_ids = frozenset(self._revocations.revoked_credentials)
        self._check_state = replica.router.check_peer
        replica.router.check_peer = self._check_peer
        replica.router.add_call(GET_REVOCATIONS, self._get_revocations)

    async def run(self) -> NoReturn:
        """Raises `ConfigurationError` once this replica's own credential is revoked."""
        synchronized: tuple[str, ...] | None = None
        has_repeated = False
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            state = self._replica.state
            if state is None or synchronized == state.revoked_credentials:
                continue
            if self._peer.credential_id in state.revoked_credentials:
                raise ConfigurationError(
                    f"`blockfed node reissue` has replaced the key in {self._directory}; start "
                    f"{self._peer.name} from the reissued directory"
                )
            self._revocations = self._revocations.merge_list(state.revocations, time.time())
            lost_ids = set(self._revocations.revoked_credentials) - set(state.revoked_credentials)
            try:
                await asyncio.to_thread(store_revocations, self._directory, self._revocations)
                # After a restore, the state has the IDs, but the registry does not show them yet.
                if lost_ids or not has_repeated:
                    await self._leader.call(REPEAT_REVOCATIONS, self._revocations)
                    has_repeated = True
                    if lost_ids:  # a leader whose clock is ahead drops replaced keys as expired
                        await asyncio.sleep(RETRY_SECONDS)
                        continue
                synchronized = state.revoked_credentials
            except (OSError, RequestError) as error:
                logger.warning("cannot synchronize the revocations: %s", error)
                await asyncio.sleep(RETRY_SECONDS)

    def _check_peer(self, peer: Peer) -> None:
        check_revoked_ids(peer, self._initial_ids)
        self._check_state(peer)

    async def _get_revocations(self, _peer: Peer, _request: Empty) -> RevocationList:
        return self._revocations

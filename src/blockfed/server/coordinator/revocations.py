"""Tells the parties that do not read the cluster's state of revoked keys."""

import asyncio
import logging
from typing import NoReturn

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.errors import RequestError
from blockfed.protocol.masks import STORE_REVOCATIONS
from blockfed.protocol.rpc import Address, Network
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.mask_client import TIMEOUT_SECONDS

CHECK_INTERVAL_SECONDS = 0.25
RETRY_SECONDS = 1
REPEAT_SECONDS = 5

logger = logging.getLogger(__name__)


class RevokedNodeCache:
    """Leaves out the sites' credentials and the renewed keys, of which there can be thousands."""

    def __init__(self) -> None:
        self._revoked_credentials: tuple[str, ...] = ()
        self._node_ids: tuple[str, ...] = ()

    def list_node_ids(self, state_store: StateStore) -> tuple[str, ...]:
        state = state_store.state
        if state.revoked_credentials is not self._revoked_credentials:
            site_ids = {site.credential_id for site in state_store.registry.values()}
            other_ids = site_ids | state.key_replacements.keys()
            self._revoked_credentials = state.revoked_credentials
            self._node_ids = tuple(i for i in state.revoked_credentials if i not in other_ids)
        return self._node_ids


async def send_mask_revocations(
    network: Network, state_store: StateStore, node: Address
) -> NoReturn:
    """Send each change of the revocations to the mask node `node`, until it has stored them.

    They are repeated periodically, because a service with a new key starts without any.
    """
    stored_ids: tuple[str, ...] = ()
    has_failed, stored_at = False, get_monotonic_time()
    while True:
        await asyncio.sleep(RETRY_SECONDS if has_failed else CHECK_INTERVAL_SECONDS)
        state = state_store.state
        is_due = bool(stored_ids) and get_monotonic_time() - stored_at > REPEAT_SECONDS
        if state.revoked_credentials == stored_ids and not is_due:
            continue
        try:
            await network.call(node, STORE_REVOCATIONS, state.revocations, TIMEOUT_SECONDS)
        except RequestError as error:
            if not has_failed:
                logger.warning("mask node %s has not stored the revoked keys: %s", node, error)
            has_failed = True
        else:
            stored_ids, has_failed = state.revoked_credentials, False
            stored_at = get_monotonic_time()

"""Removes the etcd members whose Raft logs may continue a lost history.

Raft compares only terms and indexes, which both histories use. Such a member would acknowledge
entries that it does not store. A removed member rejoins as an empty learner.
"""

import asyncio
import logging

from blockfed.concurrency import get_monotonic_time
from blockfed.server.metadata.peers import PeerGroup
from blockfed.server.metadata.startup import compute_majority
from blockfed.server.metadata.store import StoreUnavailableError

CONFIRMATION_TIMEOUT_SECONDS = 10  # for a member that answers, but has not read the acceptance
POLL_INTERVAL_SECONDS = 0.25

logger = logging.getLogger(__name__)


async def remove_unconfirmed_members(name: str, peers: PeerGroup, min_generation: int) -> None:
    """Keep the member `name`, and each peer that answers with at least `min_generation`.

    Waits until those are a majority of the replicas.
    """
    deadline = get_monotonic_time() + CONFIRMATION_TIMEOUT_SECONDS
    while True:
        identities = await peers.exchange_identities()
        names = {name, *(n for n, disk in identities.items() if disk.generation >= min_generation)}
        is_final = names.issuperset(identities) or get_monotonic_time() > deadline
        if is_final and len(names) >= compute_majority(peers.member_count):
            break
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    if (gateway := peers.gateway) is None:
        raise StoreUnavailableError(f"the etcd member {name} is stopped")
    for member in await gateway.list_members():
        if member.name not in names and not member.is_learner:
            logger.warning("etcd member %s must rejoin: its log may diverge", member.name)
            await gateway.remove_member(member.member_id)

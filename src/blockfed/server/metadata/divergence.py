"""Removes the etcd members whose Raft logs may continue a lost history.

Raft compares only terms and indexes, which both histories use. Such a member would acknowledge
entries that it does not store. A removed member rejoins as an empty learner.
"""

import asyncio
import logging

from blockfed.concurrency import get_monotonic_time, run_all
from blockfed.server.metadata.peers import PeerGroup
from blockfed.server.metadata.startup import compute_majority
from blockfed.server.metadata.store import StoreUnavailableError
from blockfed.server.metadata.voters import remove_member

CONFIRMATION_TIMEOUT_SECONDS = 10  # for a member that is not confirmed yet
POLL_INTERVAL_SECONDS = 0.25

logger = logging.getLogger(__name__)


async def remove_unconfirmed_members(
    name: str,
    peers: PeerGroup,
    min_generation: int,
    must_wait_for_absent: bool,
) -> None:
    """Keep the member `name`, and each peer that answers with at least `min_generation`.

    A peer also needs the same etcd state as `name`.
    Waits until those are running voters, and a majority of the replicas. An absent voter is removed
    at once, or with `must_wait_for_absent` after the timeout, unless another one is divergent.
    """
    deadline = get_monotonic_time() + CONFIRMATION_TIMEOUT_SECONDS
    while True:
        identities = await peers.exchange_identities()
        if (gateway := peers.gateway) is None:
            raise StoreUnavailableError(f"the etcd member {name} is stopped")
        names, divergent_names = {name}, set()
        for peer_name, disk in identities.items():
            is_equal = await peers.compare_state(peer_name, gateway)
            if is_equal is False:
                divergent_names.add(peer_name)
            elif is_equal and disk.generation >= min_generation:
                names.add(peer_name)
        expected_names = set(identities)
        if must_wait_for_absent and not divergent_names:
            expected_names |= {m.name for m in await gateway.list_members() if not m.is_learner}
        if expected_names <= {*names, *divergent_names, ""} or get_monotonic_time() > deadline:
            voter_count = 1 + sum(await run_all(map(peers.can_commit, names - {name})))
            if voter_count >= compute_majority(peers.member_count):
                break
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    for member in await gateway.list_members():
        if member.name not in (*names, "") and not member.is_learner:  # "" is a placeholder
            logger.warning("etcd member %s must rejoin: its log may diverge", member.name)
            await remove_member(gateway, member, peers.peer_urls)

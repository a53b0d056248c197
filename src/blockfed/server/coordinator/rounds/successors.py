"""Finds the followers that could replace a leader that still commits."""

from blockfed.concurrency import run_all
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.masking.masked_round import can_reach_mask_service
from blockfed.server.coordinator.replica_status import get_replica_statuses
from blockfed.server.coordinator.rounds.reachability import probe_groups


async def list_eligible_followers(context: LeaderContext | None) -> list[str]:
    """Return the healthy followers that reach the mask service and the leader's worker groups."""
    if context is None:  # the term is starting
        return []
    followers = [a for a in context.replicas if a.node != context.leadership.replica]
    statuses = await get_replica_statuses(context.network, followers)
    followers = [a for a in followers if (s := statuses[a.node]) and not s.list_faults()]
    if nodes := context.federation.mask_nodes:
        results = await run_all(can_reach_mask_service(context, a, len(nodes)) for a in followers)
        followers = [a for a, result in zip(followers, results, strict=True) if result]
    own_groups, follower_groups = await probe_groups(context)
    return [a.node for a in followers if follower_groups.get(a.node, set()) >= own_groups]

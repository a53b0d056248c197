"""Ends the term if a follower reaches a group that the leader does not, and all the others too.

A follower in that group's region does not suffice: it may reach no other, and leaders would
alternate. See journal/bugs/region-blame.md.
"""

import asyncio
from typing import NoReturn

from blockfed.concurrency import get_monotonic_time
from blockfed.server.coordinator.context import TICK_SECONDS, LeaderContext
from blockfed.server.coordinator.rounds.assignment import VOID_DELAY_SECONDS

PROBE_INTERVAL_SECONDS = 10  # a lost group may return behind a failed link


async def monitor_silent_groups(context: LeaderContext) -> NoReturn:
    """Set each silent group's `probed_at`, before which it is not given up."""
    while True:
        await asyncio.sleep(TICK_SECONDS)
        groups, now = context.list_known_groups(), get_monotonic_time()
        silent_groups = [group for group in groups if not group.pool.list_responsive_members()]
        if len(silent_groups) == len(groups) or not any(
            group.probed_at < group.eligible_at or now > group.probed_at + PROBE_INTERVAL_SECONDS
            for group in silent_groups
        ):
            continue
        if await _find_better_followers(context):
            await asyncio.sleep(VOID_DELAY_SECONDS)  # for workers that have just started
            if followers := await _find_better_followers(context):
                round_number = context.state_store.round.number
                context.prober.resign_for_followers(followers, "another worker group", round_number)
        for group in silent_groups:
            group.probed_at = get_monotonic_time()
        context.scheduler_signal.notify()


async def probe_groups(context: LeaderContext) -> tuple[set[str], dict[str, set[str]]]:
    """Return the names of the groups that the leader reaches, and those of each follower."""
    if not (groups := context.list_known_groups()):
        return set(), {}
    workers = tuple(w for group in groups for w in context.build_worker_probe(group).workers)
    probe = context.build_worker_probe(groups[0]).replace(workers=workers, last_batch_ids={})
    followers = await context.prober.list_reached_groups(probe)
    own_names = {g.name for g in context.groups.values() if g.pool.list_responsive_members()}
    return own_names, followers


async def _find_better_followers(context: LeaderContext) -> list[str]:
    own_names, followers = await probe_groups(context)
    return [follower for follower, names in followers.items() if names > own_names]

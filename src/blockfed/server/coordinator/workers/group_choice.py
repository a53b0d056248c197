"""Selects the worker group for a site's upload or download. Pure."""

import math
import random
from collections.abc import Iterable, Mapping

from blockfed.protocol.regions import RegionChoice
from blockfed.server.coordinator.workers.group import WorkerGroup

NO_CHOICE = RegionChoice()  # of a site that knows no regions


def select_upload_group(
    groups: Iterable[WorkerGroup], choice: RegionChoice, update_counts: Mapping[str, int]
) -> WorkerGroup | None:
    """Return the least loaded group of the nearest active region that `choice` allows."""
    groups = (group for group in groups if group.is_active and choice.allows_region(group.region))

    def compute_load(group: WorkerGroup) -> float:
        site_count = 1 + len(group.uploads.by_site) + update_counts.get(group.name, 0)
        return site_count / _count_workers(group)

    return min(_list_nearest_groups(groups, choice), key=compute_load, default=None)


def select_read_group(
    groups: Iterable[WorkerGroup], choice: RegionChoice, reader: str
) -> WorkerGroup | None:
    """Return the same group for each request, because a new routing restarts a download."""
    nearest = _list_nearest_groups((group for group in groups if group.is_active), choice)
    if len(nearest) < 2:
        return next(iter(nearest), None)
    return random.Random(reader).choices(nearest, list(map(_count_workers, nearest)))[0]


def can_stay_in_group(group: WorkerGroup, choice: RegionChoice) -> bool:
    """Return whether a transfer that has started in `group` should continue there."""
    is_reachable = not (choice.preferred and group.region) or group.region in choice.preferred
    return group.is_active and is_reachable and choice.allows_region(group.region)


def _list_nearest_groups(groups: Iterable[WorkerGroup], choice: RegionChoice) -> list[WorkerGroup]:
    ranks = {
        g: choice.preferred.index(g.region) if g.region in choice.preferred else math.inf
        for g in groups
    }
    return sorted((g for g in ranks if ranks[g] == min(ranks.values())), key=lambda g: g.name)


def _count_workers(group: WorkerGroup) -> int:
    return max(len(group.pool.members), 1)

"""Selects the worker group for a site's upload or download. Pure."""

import math
import random
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

from blockfed.protocol.regions import RegionChoice
from blockfed.server.coordinator.workers.group import WorkerGroup

NO_CHOICE = RegionChoice()  # of a site that knows no regions
REPORT_LIFETIME_SECONDS = 600  # each new attempt on an unreachable group costs the site a timeout


class Penalty(NamedTuple):
    """Why a group is a site's last resort. A lower one is better."""

    is_too_small: bool = False  # its budgets are below the largest update
    reported_at: float = -math.inf  # when the site last reached none of its workers


def compute_penalty(group: WorkerGroup, site: str, now: float) -> Penalty:
    reported_at = group.unreachable_at.get(site, -math.inf)
    is_recent = now < reported_at + REPORT_LIFETIME_SECONDS
    return Penalty(not group.can_stage_update(), reported_at if is_recent else -math.inf)


def select_upload_group(
    groups: Iterable[WorkerGroup],
    choice: RegionChoice,
    update_counts: Mapping[str, int],
    current: WorkerGroup | None,
    get_penalty: Callable[[WorkerGroup], Penalty],
    *,
    is_masked: bool,
) -> WorkerGroup | None:
    """Return `current`, or the least loaded group of the nearest region that `choice` allows.

    Restricted, unmasked updates share one subgroup, so that its sum has all of a region's.
    """
    groups = [group for group in groups if group.is_active and choice.allows_region(group.region)]
    if len(groups) < 2:
        return next(iter(groups), None)
    penalties = {group: get_penalty(group) for group in groups}
    nearest = _list_nearest_groups(
        [g for g in groups if not penalties[g].is_too_small] or groups, choice
    )

    def compute_load(group: WorkerGroup) -> float:
        site_count = 1 + len(group.uploads.by_site) + update_counts.get(group.name, 0)
        return site_count / _count_workers(group)

    new = min(nearest, key=lambda group: (penalties[group], compute_load(group)))
    if choice.allowed is not None and not is_masked:
        new = min((g for g in nearest if g.region == new.region), key=penalties.__getitem__)
    if current is None or current not in groups or penalties[new] < penalties[current]:
        return new
    # A move by load alone would repeat at each request, because the upload is part of the load.
    is_unreachable = current.region and current.region not in choice.preferred
    return new if is_unreachable and new.region in choice.preferred else current


def select_read_group(
    groups: Iterable[WorkerGroup], choice: RegionChoice, reader: str
) -> WorkerGroup | None:
    """Return the same group for each request, because a new routing restarts a download."""
    choice = spread_displaced_site(groups := list(groups), choice, reader)
    nearest = _list_nearest_groups((group for group in groups if group.is_active), choice)
    if len(nearest) < 2:
        return next(iter(nearest), None)
    return random.Random(reader).choices(nearest, list(map(_count_workers, nearest)))[0]


def spread_displaced_site(
    groups: Collection[WorkerGroup], choice: RegionChoice, site: str
) -> RegionChoice:
    """If the site's region is lost, prefer one that is drawn in proportion to its workers.

    All sites of a region have the same next nearest one, which would get all of their load.
    """
    worker_counts = Counter[str | None]()
    for group in groups:
        worker_counts[group.region] += group.is_active * _count_workers(group)
    # A site stops listing a region once it has found it unreachable.
    is_displaced = any(
        not worker_counts[group.region]
        and (site in group.displaced_sites or group.region in choice.preferred[:1])
        for group in groups
    )
    if not is_displaced:
        return choice
    names = sorted(n for n in choice.preferred if worker_counts[n] and choice.allows_region(n))
    if len(names) < 2:
        return choice
    (name,) = random.Random(f"region/{site}").choices(names, [worker_counts[n] for n in names])
    return choice.replace(preferred=(name, *(other for other in choice.preferred if other != name)))


def _list_nearest_groups(groups: Iterable[WorkerGroup], choice: RegionChoice) -> list[WorkerGroup]:
    ranks = {
        g: choice.preferred.index(g.region) if g.region in choice.preferred else math.inf
        for g in groups
    }
    return sorted((g for g in ranks if ranks[g] == min(ranks.values())), key=lambda g: g.name)


def _count_workers(group: WorkerGroup) -> int:
    return max(len(group.pool.members), 1)

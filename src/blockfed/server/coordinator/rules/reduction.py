"""Decides which group adds the groups' sums of each chunk. Pure. See journal/regions.md."""

import functools
from collections.abc import Mapping

from blockfed.server.coordinator.rules.residency import find_allowed_regions, list_advancing_chunks
from blockfed.server.coordinator.rules.seal import RoundSnapshot

# The names of the group that reads sums, and of the one that holds them. Equal names: mask sums.
Link = tuple[str, str]


def select_roots(
    sealed: RoundSnapshot,
    regions: Mapping[str, str | None],
    failure_counts: Mapping[Link, int],
    round_failure_counts: Mapping[Link, int] = {},
) -> dict[int, str | None]:
    """Return the root of each advancing chunk by its index, among the groups that `regions` maps.

    A chunk has None if its sites' policies exclude every region. `round_failure_counts`, which has
    only this round's failures, takes precedence, because an earlier round's link may be repaired.
    """
    all_regions = tuple(regions.values())
    allowed_regions = find_allowed_regions(sealed, sealed.round.table.members, all_regions)

    @functools.cache
    def list_candidates(block: str, *allowed_names: str | None) -> list[str]:
        sources = [name for name, ids in sealed.round.last_batch_ids.items() if block in ids]
        costs = {
            name: (
                failure_counts.get((name, name), 0),  # more recent than every link's failure
                max((round_failure_counts.get((name, source), 0) for source in sources), default=0),
                max((failure_counts.get((name, source), 0) for source in sources), default=0),
                name not in sources,  # one more sum would be transferred
            )
            for name, region in regions.items()
            if region in allowed_names
        }
        return sorted(name for name in costs if costs[name] == min(costs.values()))

    roots = {}
    for chunk in list_advancing_chunks(sealed):
        names = list_candidates(chunk.block, *allowed_regions.get(chunk.index, all_regions))
        roots[chunk.index] = names[chunk.index % len(names)] if names else None
    return roots

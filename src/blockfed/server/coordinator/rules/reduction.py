"""Decides which group adds the groups' sums of each chunk. Pure. See journal/regions.md."""

import functools
from collections.abc import Collection, Mapping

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


def select_relays(
    sealed: RoundSnapshot,
    roots: Mapping[int, str | None],
    regions: Mapping[str, str | None],
    cut_links: Collection[Link],
    replica_regions: Mapping[str, str],
) -> dict[Link, str]:
    """Return, for each cut link that `roots` need, the name of a replica that relays its sums.

    That replica reads only ciphertext, but is still in a region that may receive those sums.
    """
    cut_regions = {(regions.get(first), regions.get(second)) for first, second in cut_links}
    chunks, relays = sealed.round.layout.chunks, {}
    for root, source in sorted(cut_links):
        blocks = sealed.round.last_batch_ids.get(source, {})
        indexes = [i for i, name in roots.items() if name == root and chunks[i].block in blocks]
        members = {s: m for s, m in sealed.round.table.members.items() if m.group_name == source}
        allowed_regions = find_allowed_regions(sealed, members, set(replica_regions.values()))
        ends = regions.get(root), regions.get(source)
        for name, region in sorted(replica_regions.items()) if indexes else ():
            is_connected = all(end != region and (end, region) not in cut_regions for end in ends)
            if is_connected and all(region in allowed_regions.get(i, [region]) for i in indexes):
                relays[root, source] = name
    return relays

"""Decides which group adds the groups' sums of each chunk. Pure. See journal/regions.md."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from blockfed.model.schema import TensorKind
from blockfed.server.coordinator.rules.acceptances import Acceptance
from blockfed.server.coordinator.rules.seal import RoundSnapshot

Link = tuple[str, str]  # the names of the group that reads sums, and of the one that holds them


def list_root_candidates(
    sealed: RoundSnapshot, regions: Mapping[str, str | None], failure_counts: Mapping[Link, int]
) -> dict[str, list[str]]:
    """Return the best roots of each advancing block, among the groups that `regions` maps.

    A block has none if its sites' policies exclude every region.
    """
    allowed_regions, candidates = _find_allowed_regions(sealed), {}
    for block in sealed.buffer_weights:
        sources = [name for name, ids in sealed.round.last_batch_ids.items() if block in ids]
        costs = {
            name: (
                max((failure_counts.get((name, source), 0) for source in sources), default=0),
                name not in sources,  # one more sum would be transferred
            )
            for name, region in regions.items()
            if block not in allowed_regions or region in allowed_regions[block]
        }
        candidates[block] = sorted(name for name in costs if costs[name] == min(costs.values()))
    return candidates


def select_root(candidates: Sequence[str], chunk_index: int) -> str:
    return candidates[chunk_index % len(candidates)]


def _find_allowed_regions(sealed: RoundSnapshot) -> dict[str, set[str]]:
    """Return, for each restricted block, the regions that all of its groups' sums may enter.

    A site's policy binds an unmasked sum of fewer than K sites.
    """
    members = sealed.round.table.members.values()
    restricted = [m for m in members if m.allowed_regions is not None and not m.envelope]
    if not restricted:
        return {}
    site_counts = Counter((m.group_name, s) for m in members for s in _list_sections(sealed, m))
    regions: dict[str, set[str]] = {}
    for member in restricted:
        allowed = set(member.allowed_regions or ())
        for block, kind in _list_sections(sealed, member):
            config = sealed.round.layout.blocks[block].config
            min_count = sealed.settings.get_min_contributors(config)
            if site_counts[member.group_name, (block, kind)] < min_count:
                regions[block] = regions.get(block, allowed) & allowed
    return regions


def _list_sections(sealed: RoundSnapshot, member: Acceptance) -> Collection[tuple[str, TensorKind]]:
    """Return the advancing sections to whose sums `member` contributes."""
    update = member.update
    blocks = [block for block in update.example_counts if block in sealed.buffer_weights]
    return [(block, TensorKind.BUFFER) for block in blocks] + [
        (block, TensorKind.PARAMETER)
        for block in blocks
        if block in sealed.parameter_weights and block not in update.buffer_only_blocks
    ]

"""Where the sums of restricted, unmasked updates may go. Pure. See journal/bugs/region-tensors.md.

A site's `allowed_regions` binds its group's sum of each tensor that it has changed, unless K sites
of that group have changed the tensor. A set of tensors is a mask, like `unchanged_mask`.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence

from blockfed.model.layout import Chunk
from blockfed.model.ledger import HoldReason
from blockfed.model.schema import TensorKind
from blockfed.server.coordinator.rules.acceptances import Acceptance
from blockfed.server.coordinator.rules.seal import RoundSnapshot

Members = Mapping[str, Acceptance]  # by site, in the order of their acceptance
Regions = Collection[str | None]


def find_allowed_regions(
    sealed: RoundSnapshot, members: Members, regions: Regions
) -> dict[int, list[str | None]]:
    """Return, by the index of each restricted chunk, those of `regions` that may add its sums."""
    if not (exposed_masks := _find_exposed_tensors(sealed, members)):
        return {}
    excluded_masks = dict.fromkeys(regions, 0)
    for site, mask in exposed_masks.items():
        for region in excluded_masks.keys() - (members[site].allowed_regions or ()):
            excluded_masks[region] |= mask
    return {
        index: [region for region, excluded in excluded_masks.items() if not excluded & mask]
        for index, mask in _build_chunk_masks(sealed).items()
    }


def select_deferred_sites(sealed: RoundSnapshot, regions: Regions) -> set[str]:
    """Return the sites without whose updates each block has a region to add it, if it can."""
    all_members = members = sealed.round.table.members
    while True:
        allowed_regions = find_allowed_regions(sealed, members, regions)
        if (index := next((i for i, names in allowed_regions.items() if not names), None)) is None:
            return all_members.keys() - members.keys()
        chunk = sealed.round.layout.chunks[index]
        if remaining := _resolve_conflict(sealed, members, chunk, regions):
            members = remaining
        else:  # no update must wait for a block that is held anyway
            sealed = sealed.hold_blocks([chunk.block], HoldReason.REGION_POLICY)
            members = all_members


def list_advancing_chunks(sealed: RoundSnapshot) -> Sequence[Chunk]:
    buffer_only_blocks = sealed.buffer_weights.keys() - sealed.parameter_weights.keys()
    return sealed.round.layout.get_trainable_chunks(sealed.buffer_weights, buffer_only_blocks)


def _resolve_conflict(
    sealed: RoundSnapshot, members: Members, chunk: Chunk, regions: Regions
) -> dict[str, Acceptance] | None:
    """Return the best subset of `members` with which `chunk` advances, if the others can wait.

    The most blocks keep their K contributors, because a held block loses its sites' training. Then
    no voided group has a member at `max_staleness`. Then the newest bases wait, so that sites take
    turns. Then the fewest updates do, then the last ones.
    """
    open_round, chunk_mask, options = sealed.round, _build_chunk_masks(sealed)[chunk.index], []
    section = chunk.block, chunk.is_parameter_of([chunk.block])
    for region in regions:
        remaining = dict(members)
        while sites := [
            site
            for site, mask in _find_exposed_tensors(sealed, remaining).items()
            if mask & chunk_mask and region not in (remaining[site].allowed_regions or ())
        ]:
            for site in sites:
                del remaining[site]
        sections = _list_sections_with_quorum(sealed, remaining)
        deferred = [member for site, member in members.items() if site not in remaining]
        base_number = min(member.update.base_version for member in deferred)
        if section in sections and open_round.can_wait(base_number, sealed.settings):
            group_names = {member.group_name for member in deferred}
            can_all_wait = all(
                open_round.can_wait(member.update.base_version, sealed.settings)
                for member in members.values()
                if member.group_name in group_names
            )
            order = [site in remaining for site in members]
            rank = len(sections), can_all_wait, base_number, len(remaining), order
            options.append((rank, remaining))
    return max(options, key=lambda option: option[0])[1] if options else None


def _list_sections_with_quorum(sealed: RoundSnapshot, members: Members) -> list[tuple[str, bool]]:
    """Return the advancing (block, is_parameter) pairs to which K of `members` contribute."""
    counts = Counter(
        (block, is_parameter)
        for member in members.values()
        for block in member.update.example_counts
        for is_parameter in {False, block not in member.update.buffer_only_blocks}
    )
    return [
        (block, is_parameter)
        for is_parameter, blocks in (
            (False, sealed.buffer_weights),
            (True, sealed.parameter_weights),
        )
        for block in blocks
        if counts[block, is_parameter] >= _get_min_count(sealed, block)
    ]


def _find_exposed_tensors(sealed: RoundSnapshot, members: Members) -> dict[str, int]:
    """Return, by restricted site, its changed tensors that fewer than K of its group changed."""
    sites = [s for s, m in members.items() if m.allowed_regions is not None and not m.envelope]
    if not (sites and sealed.buffer_weights):
        return {}
    section_masks: dict[tuple[str, TensorKind], int] = defaultdict(int)  # of the advancing ones
    for index, tensor in enumerate(sealed.round.layout.schema.tensors.values()):
        is_parameter = tensor.kind is TensorKind.PARAMETER
        if tensor.block in (sealed.parameter_weights if is_parameter else sealed.buffer_weights):
            section_masks[tensor.block, tensor.kind] |= 1 << index
    min_counts = {block: _get_min_count(sealed, block) for block in sealed.buffer_weights}
    # By group, and then by N: the tensors that more than N of its sites have changed.
    count_masks: dict[str, list[int]] = defaultdict(lambda: [0] * max(min_counts.values()))
    changed_masks = {}
    for site, member in members.items():
        update, mask = member.update, 0
        for block in update.example_counts:
            mask |= section_masks[block, TensorKind.BUFFER]
            if block not in update.buffer_only_blocks:
                mask |= section_masks[block, TensorKind.PARAMETER]
        changed_masks[site] = carry = mask & ~int(update.unchanged_mask or "0", 16)
        masks = count_masks[member.group_name]
        for count, old_mask in enumerate(masks):
            masks[count], carry = old_mask | carry, old_mask & carry
    concealed_masks = {
        name: sum(m & masks[min_counts[b] - 1] for (b, _), m in section_masks.items() if m)
        for name, masks in count_masks.items()
    }
    exposed_masks = {s: changed_masks[s] & ~concealed_masks[members[s].group_name] for s in sites}
    return {site: mask for site, mask in exposed_masks.items() if mask}


def _build_chunk_masks(sealed: RoundSnapshot) -> dict[int, int]:
    """Return the tensors of each advancing chunk, by its index."""
    bits = {name: 1 << index for index, name in enumerate(sealed.round.layout.schema.tensors)}
    return {
        chunk.index: sum({bits[piece.name] for piece in chunk.slices})
        for chunk in list_advancing_chunks(sealed)
    }


def _get_min_count(sealed: RoundSnapshot, block: str) -> int:
    return sealed.settings.get_min_contributors(sealed.round.layout.blocks[block].config)

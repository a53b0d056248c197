"""Tells a site before its upload if no region could add its sum. See journal/region-choice.md."""

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterator

from blockfed.model.schema import format_names
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import Declaration, Refusal, build_refusal
from blockfed.server.coordinator.context import LeaderContext


def check_residency(
    context: LeaderContext, site: str, declaration: Declaration, region: str | None
) -> Refusal | None:
    """Return a refusal if an upload to `region` would make the round hold a block for all sites.

    That needs two regions with fewer than K sites of the block, whose policies share no region.
    """
    allowed_regions = context.observations.sites[site].allowed_regions
    if allowed_regions is None or declaration.envelope:
        return None
    settings = context.state_store.state.settings
    for block in declaration.example_counts:
        min_count = settings.get_min_contributors(context.layout.blocks[block].config)
        if block in settings.frozen_blocks or context.state_store.site_counts[block] < min_count:
            continue
        if _may_have_sites(context, region, block, min_count):
            continue
        root_regions = set(allowed_regions)
        for other, restrictions in _collect_restrictions(context, site, block).items():
            if not _may_have_sites(context, other, block, min_count):
                root_regions.intersection_update(*restrictions)
        if not root_regions:
            detail = (
                f"region {region!r} has fewer than {min_count} sites for block {block!r}, so their "
                f"sum may enter only the allowed_regions {format_names(allowed_regions)}, which "
                "the policy of another such site excludes; extend allowed_regions in "
                "policy.toml, or give the block an example count of 0"
            )
            return build_refusal(RefusalReason.BLOCK_NOT_PERMITTED, detail)
    return None


def _may_have_sites(context: LeaderContext, region: str | None, block: str, count: int) -> bool:
    """Return whether `count` sites of `block` may use `region`. One that is unknown may use any."""
    state_store = context.state_store

    def list_sites() -> Iterator[str]:
        for name in state_store.training_sites:
            observation = context.observations.sites[name]
            regions = observation.allowed_regions or observation.used_regions or (region,)
            modalities = state_store.sites[name].modalities
            if region in regions and block in context.layout.get_permitted_blocks(modalities):
                yield name

    return len(list(itertools.islice(list_sites(), count))) == count


def _collect_restrictions(
    context: LeaderContext, excluded_site: str, block: str
) -> dict[str | None, list[Collection[str]]]:
    """Return, by region, the `allowed_regions` of the accepted updates of `block`."""
    # Once the open round's sums have crossed, a new upload counts in the next round.
    members = () if context.state_store.round.may_defer_uploads else context.updates.members.items()
    restrictions: dict[str | None, list[Collection[str]]] = defaultdict(list)
    for site, member in members:
        if (
            member.allowed_regions
            and site != excluded_site
            and block in member.update.example_counts
        ):
            restrictions[_get_region(context, member.group_name)].append(member.allowed_regions)
    return restrictions


def _get_region(context: LeaderContext, group_name: str) -> str | None:
    group = context.groups.get(group_name)
    return group.region if group else None

"""Selects each site's home worker, and the timeouts of its calls there."""

from itertools import islice

from blockfed.protocol.regions import RegionChoice
from blockfed.protocol.rpc import Peer
from blockfed.protocol.sites import MAX_POLL_SECONDS, HomeRoute
from blockfed.protocol.versioning import Feature, supports_feature
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.workers.group_choice import NO_CHOICE, select_read_group
from blockfed.server.coordinator.workers.homes import HomeSelector

MIN_WAIT_SECONDS = 1
WAITING_SITES_PER_SECOND = 200  # whose requests a worker answers without a message
ARRIVING_SITES_PER_SECOND = 100  # that a busy worker connects
# The leader serves this many directly. With more, a site tries longer to avoid a direct call.
DIRECT_SITE_COUNT = 1000
RETRY_SECONDS_PER_SITE = 2e-3


def select_home_route(
    context: LeaderContext, site: Peer, choice: RegionChoice | None
) -> HomeRoute | None:
    """Return a responsive worker of the group that serves the site's downloads."""
    state_store = context.state_store
    level = min(state_store.state.feature_level, site.protocol_version)
    if not supports_feature(level, Feature.HOME_WORKERS):
        return None
    group = select_read_group(context.groups.values(), choice or NO_CHOICE, site.name)
    if not (group and group.assignment):
        return None
    site_count, record = len(state_store.sites), state_store.sites.get(site.name)
    is_crowded = site_count > DIRECT_SITE_COUNT
    selector = HomeSelector(group.assignment, site.name, context.avoided_workers.get(site.name, ()))
    if not (record and (addresses := tuple(islice(selector.iterate_homes(), 1 + is_crowded)))):
        return None
    sites_per_worker = site_count / sum(len(p.workers) for p in state_store.placements.values())
    wait_seconds = max(MIN_WAIT_SECONDS, sites_per_worker / WAITING_SITES_PER_SECOND)
    return HomeRoute(
        addresses=addresses,
        delegates=selector.select_delegates(context.layout.get_permitted_blocks(record.modalities)),
        region=group.region,
        wait_seconds=min(wait_seconds, MAX_POLL_SECONDS),
        margin_seconds=max(1, site_count / DIRECT_SITE_COUNT)
        + sites_per_worker / ARRIVING_SITES_PER_SECOND,
        retry_seconds=is_crowded * site_count * RETRY_SECONDS_PER_SITE,
    )

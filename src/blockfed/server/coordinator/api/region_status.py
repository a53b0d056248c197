"""The regions in the status and the metrics."""

from blockfed.protocol.operators import RegionStatus
from blockfed.server.coordinator.context import LeaderContext


def describe_regions(context: LeaderContext) -> dict[str, RegionStatus]:
    replica_regions = context.state_store.state.replica_regions
    update_counts = context.state_store.round.group_update_counts
    names = set(filter(None, context.list_worker_regions()))
    regions = {}
    for name in sorted(names.union(replica_regions.values())):
        groups = [group for group in context.list_known_groups() if group.region == name]
        replica_names = sorted(r for r, region in replica_regions.items() if region == name)
        regions[name] = RegionStatus(
            replica_names=tuple(replica_names),
            worker_count=sum(len(g.assignment.placement.workers) for g in groups if g.assignment),
            accepted_update_count=sum(update_counts[group.name] for group in groups),
            is_lost=name in names and not any(group.is_active for group in groups),
            has_replica_majority=2 * len(replica_names) >= len(context.replicas),
        )
    return regions


def list_region_alerts(regions: dict[str, RegionStatus]) -> list[str]:
    alerts = [
        f"region {name} accepts no uploads; its sites use another region, or wait if their "
        "allowed_regions has none"
        for name, region in regions.items()
        if region.is_lost
    ]
    return alerts + [
        f"the loss of region {name} would stop every commit, as it has a majority of the replicas: "
        f"{', '.join(region.replica_names)}; spread the replicas over three regions"
        for name, region in regions.items()
        if region.has_replica_majority and len(regions) > 1
    ]

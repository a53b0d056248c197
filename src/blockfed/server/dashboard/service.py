"""Renders the dashboard on any replica, with or without a quorum."""

import asyncio
from collections import Counter
from collections.abc import Sequence

from jinja2 import Environment, PackageLoader, StrictUndefined

from blockfed.protocol.control import GET_DASHBOARD, GET_SITE_ACTIVITY, DashboardView, SiteActivity
from blockfed.protocol.operators import GET_STATUS, ClusterStatus
from blockfed.protocol.replicas import ReplicaStatus
from blockfed.protocol.rpc import Address, Empty, Network, Peer
from blockfed.server.coordinator.api.status import get_replica_statuses
from blockfed.server.dashboard.history import (
    RECENT_VERSION_COUNT,
    Curve,
    VersionSampler,
    VersionSummary,
    build_curves,
)
from blockfed.server.replica.service import Replica
from blockfed.transport.leader import LeaderClient

LEADER_TIMEOUT_SECONDS = 3
# What a site does in the open round, with those that need attention first.
SITE_STATES = ("refused", "absent", "waiting", "uploading", "complete", "training", "accepted")


def format_duration(seconds: float) -> str:
    for unit, unit_seconds in (("d", 86_400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * unit_seconds:
            return f"{seconds / unit_seconds:.0f} {unit}"
    return f"{max(seconds, 0):.0f} s"


_environment = Environment(
    loader=PackageLoader("blockfed.server.dashboard"),
    autoescape=True,
    undefined=StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
_environment.filters["duration"] = format_duration


def add_dashboard(replica: Replica, replicas: Sequence[Address], network: Network) -> None:
    leader, sampler = LeaderClient(network, replicas), VersionSampler(replica.history)

    async def get_dashboard(_peer: Peer, _request: Empty) -> DashboardView:
        try:
            async with asyncio.timeout(LEADER_TIMEOUT_SECONDS):
                status = await leader.call(GET_STATUS, Empty())
                sites = (await leader.call(GET_SITE_ACTIVITY, Empty())).sites
        except TimeoutError:
            return render_outage(await get_replica_statuses(network, replicas))
        summaries = await sampler.list_summaries()
        return await asyncio.to_thread(render_overview, status, sites, summaries)

    replica.router.add_call(GET_DASHBOARD, get_dashboard)


def render_overview(
    status: ClusterStatus, sites: Sequence[SiteActivity], summaries: Sequence[VersionSummary]
) -> DashboardView:
    absence_seconds = 2 * status.settings.rounds.duration_seconds
    rows = [(get_site_state(site, absence_seconds), site) for site in sites]
    update_counts = {summary.number: float(summary.update_count) for summary in summaries}
    context = {
        "status": status,
        "replicas": status.replicas,
        "sites": rows,
        "ordered_sites": sorted(rows, key=lambda row: _rank_site(*row)),
        "states": SITE_STATES,
        "state_counts": Counter(state for state, _ in rows),
        "recent_versions": summaries[-RECENT_VERSION_COUNT:],
        "curves": build_curves(summaries)
        + ([Curve("Sites counted", update_counts)] if summaries else []),
    }
    names = ("summary", "alerts", "blocks", "progress", "sites", "curves", "replicas", "workers")
    return DashboardView(has_leader=True, regions=_render_regions(names, context))


def render_outage(replicas: dict[str, ReplicaStatus | None]) -> DashboardView:
    regions = _render_regions(("alerts", "replicas"), {"status": None, "replicas": replicas})
    return DashboardView(has_leader=False, regions=regions)


def get_site_state(site: SiteActivity, absence_seconds: float) -> str:
    """A site makes no request while it trains, so only a long silence counts as absence."""
    if site.update_state:
        return site.update_state.value
    is_absent = site.seconds_since_contact is None or site.seconds_since_contact > absence_seconds
    return "absent" if is_absent else "training"


def _rank_site(state: str, site: SiteActivity) -> tuple[int, int]:
    last_counted_base = -1 if site.last_counted_base is None else site.last_counted_base
    return SITE_STATES.index(state), last_counted_base


def _render_regions(names: Sequence[str], context: dict[str, object]) -> dict[str, str]:
    template = _environment.get_template("regions.html")
    return {name: "".join(template.blocks[name](template.new_context(context))) for name in names}

"""What each site did last, for the dashboard."""

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.control import SiteActivities, SiteActivity
from blockfed.protocol.rpc import Empty, Peer
from blockfed.protocol.sites import UpdateState
from blockfed.server.coordinator.context import LeaderContext


async def get_site_activity(context: LeaderContext, _peer: Peer, _request: Empty) -> SiteActivities:
    state_store, now = context.state_store, get_monotonic_time()
    ordered_refusals = sorted(
        state_store.refusals.records.values(), key=lambda record: record.round_number
    )
    last_refusals = {record.site: record for record in ordered_refusals}
    activities = []
    for name, site in sorted(state_store.sites.items()):
        contact_time, record = context.contact_times.get(name), last_refusals.get(name)
        activities.append(
            SiteActivity(
                name=name,
                modalities=site.modalities,
                seconds_since_contact=None if contact_time is None else now - contact_time,
                update_state=_get_update_state(context, name),
                last_counted_base=state_store.round.parent.ledger.last_counted_bases.get(name),
                last_refusal=record.refusal if record else None,
                last_refusal_round=record.round_number if record else None,
            )
        )
    return SiteActivities(sites=tuple(activities))


def _get_update_state(context: LeaderContext, site: str) -> UpdateState | None:
    if site in context.state_store.round.updates:
        return UpdateState.ACCEPTED
    if upload := context.uploads.by_site.get(site):
        return upload.state
    return UpdateState.REFUSED if context.state_store.refusals.round_counts[site] else None

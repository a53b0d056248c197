"""The handler that tells a site when the open round closes."""

import math

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.rounds import RoundRequest, RoundStatus
from blockfed.protocol.rpc import Peer, Role
from blockfed.server.coordinator.context import LeaderContext

# Twice the leader's CPU time for each site; see journal/home-workers.md. A site's later leads also
# include the waits that it has measured.
QUEUE_SECONDS_PER_SITE = 5e-3


async def get_round(context: LeaderContext, peer: Peer, request: RoundRequest) -> RoundStatus:
    if peer.role is Role.SITE:
        await context.get_enrolled_site(peer)
    await context.confirm_leadership()
    if (after := request.after) is not None:
        await context.version_signal.wait_until(
            lambda: context.state_store.state.latest.number > after or context.leadership.is_lost,
            request.poll_seconds,
        )
    state = context.state_store.state
    rounds = state.settings.rounds
    limits = {b.name: state.settings.get_max_local_epochs(b) for b in context.layout.schema.blocks}
    ingest_seconds = 0.0
    if assignments := context.list_assignments():
        size = (
            assignments[0].admission.round_bytes
            + context.masking_hints.compute_round_fraction_bytes()
        )
        ingest_seconds = size / sum(a.balancer.ingest_bytes_per_second for a in assignments)
    bases = context.state_store.round.parent.ledger.last_counted_bases
    return RoundStatus(
        latest_version=state.latest.number,
        seconds_to_deadline=context.schedule.deadline - get_monotonic_time(),
        duration_seconds=rounds.duration_seconds,
        is_paused=context.state_store.is_idle,
        is_finished=context.state_store.is_finished,
        close_when_complete=rounds.close_when_complete,
        max_staleness=rounds.max_staleness,
        min_base_version=state.min_base_version,
        max_local_epochs={name: limit for name, limit in limits.items() if limit < math.inf},
        evaluation_requests=tuple(
            state.evaluation_changes.get_open_requests(state.latest.number).values()
        ),
        ingest_seconds=ingest_seconds,
        queue_seconds=QUEUE_SECONDS_PER_SITE * len(context.state_store.training_sites),
        last_counted_base=bases.get(peer.name) if peer.role is Role.SITE else None,
    )

"""The handler that tells a site when the open round closes."""

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.rounds import RoundRequest, RoundStatus
from blockfed.protocol.rpc import Peer, Role
from blockfed.server.coordinator.term import Term


async def get_round(term: Term, peer: Peer, request: RoundRequest) -> RoundStatus:
    if peer.role is Role.SITE:
        await term.get_enrolled_site(peer)
    await term.confirm_leadership()
    if (after := request.after) is not None:
        await term.version_signal.wait_until(
            lambda: term.recorder.state.latest.number > after or term.leadership.is_lost,
            request.poll_seconds,
        )
    state = term.recorder.state
    rounds = state.settings.rounds
    return RoundStatus(
        latest_version=state.latest.number,
        seconds_to_deadline=term.schedule.deadline - get_monotonic_time(),
        duration_seconds=rounds.duration_seconds,
        is_paused=state.is_paused,
        close_when_complete=rounds.close_when_complete,
        max_staleness=rounds.max_staleness,
        min_base_version=state.min_base_version,
    )

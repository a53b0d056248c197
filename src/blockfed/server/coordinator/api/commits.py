"""The handlers that request a commit: an early close of the round, or a rollback."""

from blockfed.protocol.operators import Progress, RollbackRequest, VersionNumber
from blockfed.protocol.rpc import Peer
from blockfed.protocol.sites import POLL_SECONDS
from blockfed.server.coordinator.audit import build_action
from blockfed.server.coordinator.term import Term


async def close_round(term: Term, peer: Peer, request: VersionNumber) -> Progress:
    """Close round `number` if it is the open one, so that a retry never closes the next."""
    if term.recorder.round.number == request.number:
        schedule = term.schedule  # of this round, even if it commits during the write
        await term.recorder.log_request(build_action(peer, "round close", number=request.number))
        schedule.is_close_requested = True
        term.driver_signal.notify()
    is_committed = await _wait_for_version(term, request.number)
    return Progress(number=request.number if is_committed else None)


async def roll_back(term: Term, peer: Peer, request: RollbackRequest) -> Progress:
    """Restore a version, unless a rollback to it has committed since the operator first asked."""
    await term.confirm_leadership()
    state = term.recorder.state
    for number in range(request.after + 1, state.min_base_version + 1):
        manifest = (await term.recorder.history.read_version(number)).manifest
        if manifest.rollback_of == request.number:
            return Progress(number=number)
    state.check_retained(request.number)  # a newer state may already contain this rollback
    if term.recorder.state is state:
        action = build_action(peer, "version rollback", number=request.number)
        await term.recorder.log_request(action)
    if term.recorder.state is state and term.rollback_number is None:
        term.rollback_number = request.number
        term.driver_signal.notify()
    await _wait_for_version(term, state.latest.number + 1)
    return Progress(number=None)


async def _wait_for_version(term: Term, number: int) -> bool:
    def is_committed() -> bool:
        return term.recorder.state.latest.number >= number

    await term.version_signal.wait_until(
        lambda: is_committed() or term.leadership.is_lost, POLL_SECONDS
    )
    return is_committed()

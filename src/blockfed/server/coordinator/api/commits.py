"""The handlers that request a commit: an early close, a rollback or a model extension."""

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.extension import ExtendRequest
from blockfed.protocol.operators import Progress, RollbackRequest, VersionNumber
from blockfed.protocol.rpc import Peer
from blockfed.protocol.sites import POLL_SECONDS
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import RESUME_COMMAND
from blockfed.server.coordinator.rounds.commit import list_rollback_sources
from blockfed.server.coordinator.rounds.extension import (
    find_committed_extension,
    validate_extension,
)
from blockfed.server.coordinator.state.audit import build_action


async def close_round(context: LeaderContext, peer: Peer, request: VersionNumber) -> Progress:
    """Close round `number` if it is the open one, so that a retry never closes the next."""
    number = _skip_extensions(context, request.number)
    if context.state_store.round.number == number:
        if context.state_store.is_finished:
            await context.confirm_leadership()
            detail = f"the study is finished; run `blockfed {RESUME_COMMAND}` first"
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        schedule = context.schedule  # of this round, even if it commits during the write
        await context.state_store.log_request(build_action(peer, "round close", number=number))
        schedule.is_close_requested = True
        context.scheduler_signal.notify()
    is_committed = await _wait_for_version(context, number)
    is_closed = is_committed and _skip_extensions(context, number) == number
    return Progress(number=number if is_closed else None)


def _skip_extensions(context: LeaderContext, number: int) -> int:
    """Return the number that round `number` has now, because an extension takes a round's."""
    for extension in context.layout.extensions:
        number += extension.version_number == number
    return number


async def roll_back(context: LeaderContext, peer: Peer, request: RollbackRequest) -> Progress:
    """Restore a version, unless a rollback to it has committed since the operator first asked."""
    await context.confirm_leadership()
    state = context.state_store.state
    for number in range(request.after + 1, state.min_base_version + 1):
        manifest = (await context.state_store.history.read_version(number)).manifest
        if manifest.rollback_of == request.number:
            return Progress(number=number)
    state.check_retained(request.number)  # a newer state may already contain this rollback
    if context.state_store.state.latest == state.latest:
        list_rollback_sources(context, request.number)
        action = build_action(peer, "version rollback", number=request.number)
        await context.state_store.log_request(action)
    if context.state_store.state.latest == state.latest and context.rollback_number is None:
        context.set_rollback_number(request.number)
    await _wait_for_version(context, state.latest.number + 1)
    return Progress(number=None)


async def check_extension(context: LeaderContext, _: Peer, request: ExtendRequest) -> Progress:
    await context.confirm_leadership()
    if (number := await find_committed_extension(context, request)) is None:
        validate_extension(context, request)
    return Progress(number=number)


async def extend_model(context: LeaderContext, peer: Peer, request: ExtendRequest) -> Progress:
    if (await check_extension(context, peer, request)).number is None:
        if context.extension_request is None:
            context.set_extension_request((peer, request))
        await _wait_for_version(context, context.state_store.round.number)
    return Progress(number=await find_committed_extension(context, request))


async def _wait_for_version(context: LeaderContext, number: int) -> bool:
    def is_committed() -> bool:
        return context.state_store.state.latest.number >= number

    await context.version_signal.wait_until(
        lambda: is_committed() or context.leadership.is_lost, POLL_SECONDS
    )
    return is_committed()

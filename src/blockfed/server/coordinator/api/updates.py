"""The handlers that take a site's update from its declaration to its outcome."""

from collections.abc import Collection

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Peer
from blockfed.protocol.sites import (
    POLL_SECONDS,
    CountedUpdate,
    SubmitRequest,
    UpdateLookup,
    UpdateState,
    UpdateStatus,
)
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.state.history import find_committed_update
from blockfed.server.coordinator.updates.submission import advance_update
from blockfed.server.coordinator.workers.group import WorkerGroup

REPLACEMENT_TIMEOUT_SECONDS = 2
ADMISSION_TIMEOUT_SECONDS = 0.25


async def submit_update(context: LeaderContext, peer: Peer, request: SubmitRequest) -> UpdateStatus:
    """Advance the update, and reply once its state leaves `wait_while` or the poll ends."""
    site = await context.get_enrolled_site(peer)
    if request.dropped_update_id:
        context.updates.get_update(site.name, request.dropped_update_id).is_withdrawn = True
    context.updates.get_update(site.name, request.declaration.update_id).is_withdrawn = False
    if request.completion:
        context.observations.sites[site.name].telemetry = request.telemetry
    deadline = get_monotonic_time() + request.poll_seconds
    is_stall_check = not (request.wait_while or request.completion)
    if request.unreachable_workers or is_stall_check:
        upload = context.updates.uploads_by_site.get(site.name)
        group = context.select_upload_group(request.regions, upload.group_name if upload else None)
        if group and request.unreachable_workers:
            await _wait_for_replacement(context, group, site.name, request.unreachable_workers)
        elif group:
            await group.wait_for_replacement()
        site = await context.get_enrolled_site(peer)
    may_await_grant = True
    while True:
        status = await advance_update(context, site, request)
        remaining_seconds = deadline - get_monotonic_time()
        if status.state is UpdateState.WAITING and not request.wait_while and may_await_grant:
            # A stalled site asks whether its plan has changed, and only a plan can tell it.
            may_await_grant = False
            await context.site_signals[site.name].wait(ADMISSION_TIMEOUT_SECONDS)
            site = await context.get_enrolled_site(peer)
            continue
        if status.state is UpdateState.REFUSED:
            _stop_awaiting_site(context, site.name)
        if status.state not in request.wait_while or remaining_seconds <= 0:
            return status
        if context.leadership.is_lost:
            raise RequestError(ErrorCode.NO_QUORUM, "this replica no longer leads")
        # While it is waiting, a new leader has yet to record the completion.
        if request.completion and status.state is not UpdateState.WAITING:
            request = request.replace(completion=None)
        await context.site_signals[site.name].wait(remaining_seconds)
        site = await context.get_enrolled_site(peer)


def _stop_awaiting_site(context: LeaderContext, site: str) -> None:
    """End the round's extension for a refused site that has no other update to resend."""
    store = context.state_store
    if (
        context.schedule.is_awaited(site)
        and site not in store.updates.uploads_by_site
        and not store.round.is_sealed
        and site not in store.list_awaited_sites()
    ):
        context.schedule.restrict_extension(store.sites.keys() - {site})
        context.scheduler_signal.notify()


async def find_update(context: LeaderContext, peer: Peer, request: UpdateLookup) -> CountedUpdate:
    """Return the site's committed or accepted update from the base, or else its voided ones."""
    site = await context.get_enrolled_site(peer)
    store, base, may_wait = context.state_store, request.base_number, request.waits_for_commit
    while True:
        open_round = store.round
        if committed := await find_committed_update(
            store.history, open_round.parent, site.name, base
        ):
            return committed
        if store.round is not open_round:
            continue
        accepted = store.updates.folded.get(site.name)
        if accepted is None or accepted.base_version != base:
            acceptances = (*store.updates.members.values(), *store.list_pending_acceptances())
            updates = (x.update for x in acceptances if x.update.site == site.name)
            ids = tuple(x.update_id for x in updates if x.base_version == base)
            return CountedUpdate(voided_ids=ids)
        if context.leadership.is_lost:
            raise RequestError(ErrorCode.NO_QUORUM, "this replica no longer leads")
        if not may_wait:
            return CountedUpdate(update_id=accepted.update_id)
        may_wait = False
        await context.site_signals[site.name].wait(POLL_SECONDS)


async def _wait_for_replacement(
    context: LeaderContext, group: WorkerGroup, site: str, addresses: Collection[Address]
) -> None:
    """Report `addresses`, and delay the next plan: with them it would cost another timeout."""

    def are_replaced() -> bool:
        return group.routing is None or set(addresses).isdisjoint(group.routing.addresses)

    group.pool.report_unreachable(site, addresses)
    await context.site_signals[site].wait_until(are_replaced, REPLACEMENT_TIMEOUT_SECONDS)

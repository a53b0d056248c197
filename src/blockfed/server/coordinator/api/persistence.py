"""The handler with which an exiting site persists its update on the workers."""

import asyncio
import contextlib

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.persistence import PersistRequest, PersistStatus
from blockfed.protocol.rpc import Peer
from blockfed.protocol.sites import Declaration, GrantClaims, UpdateState, UploadPlan
from blockfed.security.grants import sign_grant
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.persistence.copies import restore_copies
from blockfed.server.coordinator.persistence.inventory import locate_chunks
from blockfed.server.coordinator.records import PersistedUpdate, build_persisted_key
from blockfed.server.coordinator.state.persisted import Transfer
from blockfed.server.coordinator.workers.group import MIN_COMMAND_BYTES_PER_SECOND, WorkerGroup
from blockfed.server.metadata.leadership import LeadershipLostError
from blockfed.transport.leader import Backoff

MAX_UNACCEPTED_UPDATES_PER_SITE = 2
FIRST_POLL_SECONDS = 2  # a site with an unaccepted update waits only 5 s for its first reply
SLOW_TRANSFER_SECONDS = 2  # two reports of each worker
MIN_COPY_TIMEOUT_SECONDS = 2
MAX_PENDING_DISK_ACCESSES = 8  # of a worker whose disk keeps up


async def persist_update(
    context: LeaderContext, peer: Peer, request: PersistRequest
) -> PersistStatus:
    """Advance the update's transfer, and reply once the site must act or the poll ends."""
    site, state_store = await context.get_enrolled_site(peer), context.state_store
    declaration, completion = request.declaration, request.completion
    while await context.aggregation.prepare_validation(declaration):
        pass
    status = await state_store.look_up_update(site.name, declaration)
    if status and status.state is not UpdateState.ACCEPTED:
        return PersistStatus(is_durable=True)
    if status is None and state_store.check_declaration(site, declaration):
        return PersistStatus()  # the site's own request makes the refusal final
    if context.leadership.is_lost:
        raise RequestError(ErrorCode.NO_QUORUM, "this replica no longer leads")

    if upload := context.updates.get_update(site.name, declaration.update_id).upload:
        upload.is_urgent = True
    if (group := _select_group(context, site.name, request)) is None:
        return PersistStatus()
    update = PersistedUpdate(
        site=site.name,
        credential_id=site.credential_id,
        declaration=declaration,
        persisted_id=context.issue_sequence_id(),
        regions=request.regions if group.region else None,
        group_name=group.name,
    )
    transfer, poll_seconds = context.persisted.transfers.get(update.key), request.poll_seconds
    if transfer is None:
        if status is None:
            _check_update_count(context, update)
            poll_seconds = FIRST_POLL_SECONDS
        transfer = _start_transfer(context, update)
    elif transfer.update.group_name != group.name or not _have_same_payloads(
        transfer.update.declaration, declaration
    ):
        transfer.task.cancel()  # a retry's payloads need their own files
        return PersistStatus()
    elif (
        transfer.is_sending and completion and completion.upload_id == transfer.update.persisted_id
    ):
        transfer.update = transfer.update.replace(checksum=completion.checksum)
        transfer.is_sending = False
        transfer.changed.notify()
    await transfer.changed.wait_until(
        lambda: transfer.is_sending or transfer.task.done(), poll_seconds
    )
    return _build_status(context, transfer, request)


def _select_group(context: LeaderContext, site: str, request: PersistRequest) -> WorkerGroup | None:
    """Prefer the group that already has a copy, an upload or the sum of the update."""
    update = context.updates.get_update(site, request.declaration.update_id)
    transfer = context.persisted.transfers.get(build_persisted_key(site, update.update_id))
    current = transfer.update if transfer else update.persisted
    source = current or update.upload or context.updates.members.get(site)
    return context.select_upload_group(request.regions, source.group_name if source else None)


def _have_same_payloads(first: Declaration, retry: Declaration) -> bool:
    return (
        first.encoding == retry.encoding
        and first.example_counts == retry.example_counts
        and first.envelope == retry.envelope  # each attempt has its own mask
    )


def _check_update_count(context: LeaderContext, update: PersistedUpdate) -> None:
    keys = {other.key for other in context.persisted.list_updates() if other.site == update.site}
    if update.key not in keys and len(keys) >= MAX_UNACCEPTED_UPDATES_PER_SITE:
        detail = f"site {update.site!r} already has {len(keys)} persisted updates"
        raise RequestError(ErrorCode.TOO_LARGE, detail)


def _build_status(
    context: LeaderContext, transfer: Transfer, request: PersistRequest
) -> PersistStatus:
    if transfer.task.done():
        return PersistStatus(is_durable=not transfer.task.cancelled() and transfer.task.result())
    group = context.groups[transfer.update.group_name]
    if group.routing is None or not transfer.is_sending:
        return PersistStatus(is_waiting=group.routing is not None)
    update, state = transfer.update, context.state_store.state
    claims = GrantClaims(
        upload_id=update.persisted_id,
        site=update.site,
        declaration=update.declaration,
        encrypt_files=True,
        group_name=group.name,
    )
    addresses = request.unreachable_workers or context.avoided_workers.get(update.site, ())
    plan = UploadPlan(
        grant=sign_grant(claims, state.grant_key),
        routing=group.routing.avoid_workers(addresses),
        is_resumed=False,
        region=group.region,
        feature_level=state.feature_level,
    )
    return PersistStatus(plan=plan)


def _start_transfer(context: LeaderContext, update: PersistedUpdate) -> Transfer:
    context.completion_limiter.acquire_units(update.site)
    transfer = context.persisted.transfers[update.key] = Transfer(update)

    def finish_transfer(_: asyncio.Task[bool]) -> None:
        del context.persisted.transfers[update.key]
        transfer.changed.notify()

    transfer.task = asyncio.create_task(_run_transfer(context, transfer))
    transfer.task.add_done_callback(finish_transfer)
    return transfer


async def _run_transfer(context: LeaderContext, transfer: Transfer) -> bool:
    """Return whether the update is persisted. Only the workers' disks count as evidence."""
    table, group = context.persisted, context.groups[transfer.update.group_name]
    async with contextlib.AsyncExitStack() as slot:
        await slot.enter_async_context(table.transfer_slots)
        recorded = table.updates.get(transfer.update.key)
        if (
            recorded
            and recorded.group_name == group.name
            and await _is_stored(context, recorded, verify_checksums=True)
        ):
            return True
        transfer.is_sending = True
        transfer.changed.notify()
        while transfer.is_sending:
            await transfer.changed.wait(SLOW_TRANSFER_SECONDS)
            if transfer.is_sending and not _has_disk_backlog(group):
                await slot.aclose()  # the site's link limits it, so another one may start
        if not await _is_stored(context, transfer.update, verify_checksums=False):
            return False
    try:
        await table.save_update(transfer.update)
    except LeadershipLostError:
        return False
    return True


def _has_disk_backlog(group: WorkerGroup) -> bool:
    worker_ids = group.assignment.placement.worker_ids if group.assignment else ()
    return any(
        member.report and member.report.pending_disk_accesses > MAX_PENDING_DISK_ACCESSES
        for worker_id, member in group.pool.members.items()
        if worker_id in worker_ids
    )


async def _is_stored(
    context: LeaderContext, update: PersistedUpdate, *, verify_checksums: bool
) -> bool:
    backoff = Backoff()
    while True:
        try:
            inventory = await locate_chunks(
                context, update, require_mirror=True, verify_checksums=verify_checksums
            )
        except RequestError as error:
            if error.code is ErrorCode.MISSING_STATE:
                return False
            await backoff.sleep()
        else:
            with contextlib.suppress(RequestError, TimeoutError):  # `run_repairs` retries
                async with asyncio.timeout(
                    _compute_copy_timeout(context, context.groups[update.group_name])
                ):
                    await restore_copies(context, update, inventory)
            return True


def _compute_copy_timeout(context: LeaderContext, group: WorkerGroup) -> float | None:
    """Limit the wait to that of a repaired link, if every copy needs a link that has failed."""
    workers = group.assignment.placement.workers if group.assignment else ()
    machines = {worker.machine for worker in workers}
    if len(machines) != 1 or not group.pool.is_disconnected(*machines):
        return None
    return MIN_COPY_TIMEOUT_SECONDS + context.layout.size / MIN_COMMAND_BYTES_PER_SECOND

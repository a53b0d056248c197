"""Takes a site's update from its declaration to its outcome."""

from collections.abc import Collection

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import (
    POLL_SECONDS,
    Declaration,
    SubmitRequest,
    UpdateState,
    UpdateStatus,
    UploadPlan,
)
from blockfed.protocol.versioning import Feature
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.rules.uploads import PendingUpload
from blockfed.server.coordinator.updates.residency import check_residency
from blockfed.server.coordinator.workers.admission import ABSENT_SITE_SECONDS
from blockfed.server.coordinator.workers.group import WorkerGroup
from blockfed.server.coordinator.workers.group_choice import NO_CHOICE


async def advance_update(
    context: LeaderContext,
    site: SiteRecord,
    request: SubmitRequest,
    required_group: WorkerGroup | None = None,
) -> UpdateStatus:
    """`required_group` has the update's only source, and replaces the choice of a group."""
    state_store, declaration = context.state_store, request.declaration
    fault, is_validated = request.fault, False
    if required_group is None:
        context.observations.sites[site.name].allowed_regions = (
            request.regions or NO_CHOICE
        ).allowed
    while (status := await state_store.look_up_update(site.name, declaration)) is None:
        state_store.check_refusal_limit(site.name)
        if await context.aggregation.prepare_validation(declaration):
            continue
        if not (fault or state_store.check_declaration(site, declaration)):
            upload = context.updates.uploads_by_site.get(site.name)
            upload = upload if upload and upload.declaration == declaration else None
            if upload and _has_lost_delegates(context, upload):  # a new grant names others
                context.updates.remove_upload(upload)
                upload = None
            if upload and request.unreachable_workers:
                _record_unreachable_group(context, upload, request.unreachable_workers)
            group = required_group or context.select_upload_group(
                request.regions, upload.group_name if upload else None, site.name
            )
            if upload and (upload.completion or (group and group.name == upload.group_name)):
                return _advance_upload(context, upload, request)
            if upload and not (required_group or upload.is_claimed):  # the site has moved
                context.updates.remove_upload(upload)
            if group is None or not _can_start_upload(context, site, declaration):
                return UpdateStatus(state=UpdateState.WAITING)
            if awaited_id := state_store.find_predecessor(site.name, declaration):
                return UpdateStatus(state=UpdateState.WAITING, awaited_update_id=awaited_id)
            if is_validated or state_store.round.has_sealed_update(site.name, declaration):
                upload = _start_upload(context, group, site, declaration, not required_group)
                return _advance_upload(context, upload, request)
            faults = await context.aggregation.validate_updates({site.name: declaration})
            fault, is_validated = faults.get(site.name), True
            if not (fault or _is_confirmed(context, site.name, declaration)):
                fault = check_residency(context, site.name, declaration, group.region)
            continue
        if upload := context.updates.get_update(site.name, declaration.update_id).upload:
            if upload.completion:  # a refusal now would discard the whole fold
                return UpdateStatus(state=UpdateState.COMPLETE)
            context.updates.remove_upload(upload)
        await state_store.refuse_declaration(site, declaration, fault)
    if upload := context.updates.get_update(site.name, declaration.update_id).upload:
        context.updates.remove_upload(upload)
    return status


def _has_lost_delegates(context: LeaderContext, upload: PendingUpload) -> bool:
    assignment = context.groups[upload.group_name].assignment
    if not (upload.delegates and assignment) or upload.state is not UpdateState.UPLOADING:
        return False
    routing = assignment.admission.delegate_planner.get_routing(upload.delegates)
    return routing.addresses != upload.delegates and not upload.is_claimed


def _record_unreachable_group(
    context: LeaderContext, upload: PendingUpload, addresses: Collection[Address]
) -> None:
    """Have the site prefer other groups once its last two plans have failed at every worker."""
    group = context.groups[upload.group_name]
    if group.routing and {*addresses, *upload.avoided_workers}.issuperset(group.routing.addresses):
        group.unreachable_at[upload.site] = get_monotonic_time()


def _can_start_upload(context: LeaderContext, site: SiteRecord, declaration: Declaration) -> bool:
    """A site's second update waits until its first is final, or abandoned by its process."""
    open_round, other = context.state_store.round, context.updates.uploads_by_site.get(site.name)
    if other and not _can_replace_upload(other, declaration):
        return False
    return open_round.admits_update(site.name, declaration)


def _can_replace_upload(upload: PendingUpload, declaration: Declaration) -> bool:
    if declaration.base.number < upload.declaration.base.number:  # it can only count first
        return not (upload.is_claimed or upload.compaction)
    return not upload.completion and get_monotonic_time() - upload.active_at >= ABSENT_SITE_SECONDS


def _start_upload(
    context: LeaderContext,
    group: WorkerGroup,
    site: SiteRecord,
    declaration: Declaration,
    is_from_site: bool,  # else the owners replay it
) -> PendingUpload:
    upload = PendingUpload(site.name, declaration, get_monotonic_time(), group_name=group.name)
    state = context.state_store.state
    upload.may_delegate = is_from_site and state.supports_feature(Feature.DELEGATED_UPLOADS)
    context.record_site_group(site.name, group)
    # In the first round of a term, it may have waited under other leaders since its base.
    if (round_number := context.state_store.round.number) > context.first_round_number:
        upload.declared_staleness = round_number - 1 - declaration.base.number
    settings = context.state_store.state.settings
    can_wait = context.state_store.round.can_wait(declaration.base.number, settings)
    if not can_wait and context.state_store.find_acceptance(site.name, declaration):
        context.await_site(site.name)
    if context.schedule.is_excused(site.name):  # it queues behind the sites that the round awaits
        upload.declared_staleness = round_number - declaration.base.number
        upload.may_be_deferred = can_wait
    context.updates.start_upload(upload)
    group.admission_signal.notify()
    return upload


def _is_confirmed(context: LeaderContext, site: str, declaration: Declaration) -> bool:
    """Return whether the site may have exited, because the update was accepted or persisted."""
    persisted = context.updates.get_update(site, declaration.update_id).persisted
    return (
        context.state_store.find_acceptance(site, declaration) is not None
        or context.state_store.round.has_sealed_update(site, declaration)
        or (persisted is not None and persisted.declaration == declaration)
    )


def _advance_upload(
    context: LeaderContext, upload: PendingUpload, request: SubmitRequest
) -> UpdateStatus:
    now, group = get_monotonic_time(), context.groups[upload.group_name]
    upload.allowed_regions = (request.regions or NO_CHOICE).allowed or upload.allowed_regions
    upload.active_at = now + request.poll_seconds - POLL_SECONDS  # silent during a longer poll
    if upload.grant is None or upload.is_slow:  # no other reservation depends on the rate
        group.uploads.mark_changed(upload)
    upload.bytes_per_second = request.upload_bytes_per_second
    upload.is_urgent |= request.is_urgent

    if upload.grant is None or group.assignment is None:
        is_awaited = not context.schedule.is_excused(upload.site)
        upload.is_confirmed = is_awaited and _is_confirmed(context, upload.site, upload.declaration)
        return UpdateStatus(state=UpdateState.WAITING)
    planner = group.assignment.admission.delegate_planner
    # If chunks have moved since the site's plan, a batch would only find that they are missing.
    is_current = upload.planned_routing in (None, planner.get_routing(upload.delegates))
    completion = request.completion if is_current else None
    if not upload.completion and completion and completion.upload_id == upload.grant.upload_id:
        context.completion_limiter.acquire_units(upload.site)
        context.updates.complete_upload(upload, completion, now)
        context.scheduler_signal.notify()
        if group.uploads.is_delayed:
            group.admission_signal.notify()
    if upload.completion:
        return UpdateStatus(state=UpdateState.COMPLETE)
    # A stall check sets neither field. A different routing would make it abort the upload.
    if request.wait_while or request.unreachable_workers:
        upload.avoided_workers = context.avoided_workers[upload.site] = request.unreachable_workers
    upload.planned_routing = planner.get_routing(upload.delegates)
    routing = planner.get_routing(()) if upload.avoided_workers else upload.planned_routing
    plan = UploadPlan(
        grant=upload.grant,
        routing=routing.avoid_workers(upload.avoided_workers),
        is_resumed=upload.is_resumed,
        region=group.region,
        feature_level=context.state_store.state.feature_level,
    )
    upload.is_resumed = True
    return UpdateStatus(state=UpdateState.UPLOADING, plan=plan)

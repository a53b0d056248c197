"""The handler that takes a site's update from its declaration to its outcome."""

from collections.abc import Collection

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.rpc import Address, Peer
from blockfed.protocol.sites import (
    POLL_SECONDS,
    SubmitRequest,
    UpdateState,
    UpdateStatus,
    UploadPlan,
)
from blockfed.server.coordinator.admission import ABSENT_SITE_SECONDS
from blockfed.server.coordinator.term import Term
from blockfed.server.coordinator.uploads import PendingUpload

REPLACEMENT_TIMEOUT_SECONDS = 2


async def submit_update(term: Term, peer: Peer, request: SubmitRequest) -> UpdateStatus:
    """Advance the update, and reply once its state leaves `wait_while` or the poll ends."""
    site = await term.get_enrolled_site(peer)
    deadline = get_monotonic_time() + request.poll_seconds
    if request.unreachable_workers:
        await _wait_for_replacement(term, site.name, request.unreachable_workers)
        site = await term.get_enrolled_site(peer)
    while True:
        status = await advance_update(term, site, request)
        remaining_seconds = deadline - get_monotonic_time()
        if status.state not in request.wait_while or remaining_seconds <= 0:
            return status
        if term.leadership.is_lost:
            raise RequestError(ErrorCode.NO_QUORUM, "this replica no longer leads")
        request = request.replace(completion=None)
        await term.site_signals[site.name].wait(remaining_seconds)
        site = await term.get_enrolled_site(peer)


async def _wait_for_replacement(term: Term, site: str, addresses: Collection[Address]) -> None:
    """Report `addresses`, and delay the next plan: with them it would cost another timeout."""

    def are_replaced() -> bool:
        return term.routing is None or set(addresses).isdisjoint(term.routing.addresses)

    term.pool.report_unreachable(site, addresses)
    await term.site_signals[site].wait_until(are_replaced, REPLACEMENT_TIMEOUT_SECONDS)


async def advance_update(term: Term, site: SiteRecord, request: SubmitRequest) -> UpdateStatus:
    recorder, declaration = term.recorder, request.declaration
    while (status := await recorder.look_up_update(site.name, declaration)) is None:
        recorder.refusals.check_limit(site.name)
        if not (request.fault or recorder.check_declaration(site, declaration)):
            return _advance_upload(term, site.name, request)
        await recorder.refuse_declaration(site, declaration, request.fault)
    upload = term.uploads.by_site.get(site.name)
    if upload and upload.declaration.update_id == declaration.update_id:
        term.uploads.remove_upload(upload)
    return status


def _advance_upload(term: Term, site: str, request: SubmitRequest) -> UpdateStatus:
    now, upload = get_monotonic_time(), term.uploads.by_site.get(site)
    if upload is None or upload.declaration != request.declaration:
        # A site's second update waits until its first is final, or abandoned by its process.
        is_other_active = upload and (
            upload.completion or now - upload.active_at < ABSENT_SITE_SECONDS
        )
        if is_other_active or site in term.recorder.round.updates:
            return UpdateStatus(state=UpdateState.WAITING)
        upload = PendingUpload(site, request.declaration, active_at=now)
        term.uploads.add_upload(upload)
        term.admission_signal.notify()
    upload.active_at = now + request.poll_seconds - POLL_SECONDS  # silent during a longer poll
    upload.bytes_per_second = request.upload_bytes_per_second

    if upload.grant is None or term.routing is None:
        return UpdateStatus(state=UpdateState.WAITING)
    completion = request.completion
    if not upload.completion and completion and completion.upload_id == upload.grant.upload_id:
        term.completion_limiter.acquire_units(site)
        upload.completion, upload.completed_at = completion, now
        term.driver_signal.notify()
    if upload.completion:
        return UpdateStatus(state=UpdateState.COMPLETE)
    plan = UploadPlan(grant=upload.grant, routing=term.routing, is_resumed=upload.is_resumed)
    upload.is_resumed = True
    return UpdateStatus(state=UpdateState.UPLOADING, plan=plan)

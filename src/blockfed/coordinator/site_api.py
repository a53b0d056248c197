"""The coordinator's handlers for sites."""

from collections.abc import Collection

from blockfed.concurrency import get_monotonic_time
from blockfed.coordinator.admission import ABSENT_SITE_SECONDS
from blockfed.coordinator.term import Term
from blockfed.coordinator.uploads import PendingUpload
from blockfed.model.manifest import VersionId
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.rpc import Address, Empty, Peer, Role
from blockfed.protocol.sites import (
    MAX_POLL_SECONDS,
    POLL_SECONDS,
    SiteProfile,
    SubmitRequest,
    UpdateState,
    UpdateStatus,
    UploadPlan,
    VersionOffer,
    VersionRequest,
)

REPLACEMENT_TIMEOUT_SECONDS = 2
POLLING_SITES_PER_SECOND = 200


async def get_profile(term: Term, peer: Peer, _: Empty) -> SiteProfile:
    modalities = (await get_enrolled_site(term, peer)).modalities if peer.role is Role.SITE else ()
    return SiteProfile(encoded_schema=term.federation.encoded_schema, modalities=modalities)


async def get_version(term: Term, peer: Peer, request: VersionRequest) -> VersionOffer:
    recorder, after = term.recorder, request.after
    if peer.role is Role.SITE:
        await get_enrolled_site(term, peer)
    await term.confirm_leadership()
    _check_ancestor(term, request.highest_seen)

    def select_record() -> VersionRecord | None:
        if after is None or recorder.state.latest.number > after:
            return recorder.round.parent
        candidate = term.candidate if recorder.state.latest.number == after else None
        return candidate if candidate and candidate.digest != request.prefetched_digest else None

    # A commit during the wait is itself a write that confirms the leadership.
    await term.version_signal.wait_until(
        lambda: select_record() is not None or term.leadership.is_lost, request.poll_seconds
    )
    record = select_record()
    if request.number is not None:
        record = await read_retained_version(term, request.number)
    poll_seconds = choose_poll_seconds(len(recorder.sites))
    if record is None:
        return VersionOffer(poll_seconds=poll_seconds)
    modalities = (await get_enrolled_site(term, peer)).modalities if peer.role is Role.SITE else ()
    return VersionOffer(
        digest=record.digest,
        is_committed=record.manifest.number <= recorder.state.latest.number,
        manifest_json=None if record.digest == request.prefetched_digest else record.manifest_json,
        routing=term.assignment.placement.routing if term.assignment else None,
        modalities=modalities,
        poll_seconds=poll_seconds,
    )


def choose_poll_seconds(site_count: int) -> float:
    """Bound the leader's load from idle sites. A longer poll notices a silent leader later."""
    return min(max(POLL_SECONDS, site_count / POLLING_SITES_PER_SECOND), MAX_POLL_SECONDS)


async def read_retained_version(term: Term, number: int) -> VersionRecord:
    term.recorder.state.check_retained(number)
    return await term.recorder.history.read_version(number)


async def submit_update(term: Term, peer: Peer, request: SubmitRequest) -> UpdateStatus:
    """Advance the update, and reply once its state leaves `wait_while` or the poll ends."""
    site = await get_enrolled_site(term, peer)
    deadline = get_monotonic_time() + request.poll_seconds
    if request.unreachable_workers:
        await _wait_for_replacement(term, site.name, request.unreachable_workers)
        site = await get_enrolled_site(term, peer)
    while True:
        status = await _advance_update(term, site, request)
        remaining_seconds = deadline - get_monotonic_time()
        if status.state not in request.wait_while or remaining_seconds <= 0:
            return status
        if term.leadership.is_lost:
            raise RequestError(ErrorCode.NO_QUORUM, "this replica no longer leads")
        request = request.replace(completion=None)
        await term.site_signals[site.name].wait(remaining_seconds)
        site = await get_enrolled_site(term, peer)


async def _wait_for_replacement(term: Term, site: str, addresses: Collection[Address]) -> None:
    """Report `addresses`, and delay the next plan: with them it would cost another timeout."""

    def are_replaced() -> bool:
        routing = term.assignment.placement.routing if term.assignment else None
        return routing is None or set(addresses).isdisjoint(routing.addresses)

    term.pool.report_unreachable(site, addresses)
    await term.site_signals[site].wait_until(are_replaced, REPLACEMENT_TIMEOUT_SECONDS)


async def _advance_update(term: Term, site: SiteRecord, request: SubmitRequest) -> UpdateStatus:
    recorder, declaration = term.recorder, request.declaration
    while (status := await recorder.look_up_update(site.name, declaration)) is None:
        recorder.check_refusal_limit(site.name)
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

    if upload.grant is None or term.assignment is None:
        return UpdateStatus(state=UpdateState.WAITING)
    completion = request.completion
    if not upload.completion and completion and completion.upload_id == upload.grant.upload_id:
        term.completion_limiter.acquire_units(site)
        upload.completion, upload.completed_at = completion, now
        term.driver_signal.notify()
    if upload.completion:
        return UpdateStatus(state=UpdateState.COMPLETE)
    routing = term.assignment.placement.routing
    plan = UploadPlan(grant=upload.grant, routing=routing, is_resumed=upload.is_resumed)
    upload.is_resumed = True
    return UpdateStatus(state=UpdateState.UPLOADING, plan=plan)


async def get_enrolled_site(term: Term, peer: Peer) -> SiteRecord:
    site = term.recorder.sites.get(peer.name)
    if site and site.credential_id == peer.credential_id:
        term.contact_times[site.name] = get_monotonic_time()
        return site
    await term.confirm_leadership()  # a deposed leader does not know the newest sites
    raise RequestError(ErrorCode.FORBIDDEN, f"site {peer.name!r} is revoked or not enrolled")


def _check_ancestor(term: Term, seen: VersionId | None) -> None:
    if seen and term.recorder.history.get_digest(seen.number) != seen.digest:
        if any(first <= seen.number <= last for first, last in term.recorder.state.lost_versions):
            return
        detail = (
            f"this site saw a version {seen.number} that is not in the cluster's history, "
            f"whose latest version is {term.recorder.state.latest.number}"
        )
        raise RequestError(ErrorCode.FORKED_HISTORY, detail)

"""The handlers that publish training code, serve it to the sites, and record who runs what."""

import asyncio
import time

from blockfed.bundles.bundle import Bundle, BundleError
from blockfed.model.record import compute_digest
from blockfed.protocol.code.endpoints import (
    MAX_POLL_INTERVAL_SECONDS,
    MIN_POLL_INTERVAL_SECONDS,
    ArchivePart,
    BundleList,
    CodeAssignment,
    CodeOffer,
    CodePoll,
    PartRequest,
    Publication,
    SignatureAddition,
)
from blockfed.protocol.code.records import (
    MAX_ARCHIVE_BYTES,
    PUBLISH_COMMAND,
    SIGN_COMMAND,
    PublishedBundle,
    SiteCode,
)
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, Peer, Role
from blockfed.protocol.versioning import Feature
from blockfed.server.coordinator.rules import code_bundles
from blockfed.server.coordinator.state.audit import build_action
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.coordinator.term import LeaderTerm

POLLS_PER_SECOND = 10  # of all sites together; each needs a TLS handshake
REPORT_LIFETIME_POLL_COUNT = 3  # after these and the margin, `site run` counts as ended
REPORT_LIFETIME_MARGIN_SECONDS = 120


async def publish_bundle(term: LeaderTerm, peer: Peer, request: Publication) -> Empty:
    store, archive = term.state_store, request.archive
    await term.confirm_leadership()
    store.state.require_feature(Feature.CODE_BUNDLES)
    if len(archive) > MAX_ARCHIVE_BYTES:
        raise RequestError(ErrorCode.TOO_LARGE, f"an archive has at most {MAX_ARCHIVE_BYTES} bytes")
    try:
        await asyncio.to_thread(Bundle.decode_archive, archive, request.digest)
    except BundleError as error:
        raise RequestError(ErrorCode.BAD_REQUEST, str(error)) from None
    bundle = PublishedBundle(
        digest=request.digest,
        archive_bytes=len(archive),
        published_at=int(time.time()),
        signatures=request.signatures,
    )

    async def list_bundle() -> None:
        stored = code_bundles.find_bundle(store.state, bundle.digest) or bundle
        arguments = dict(bundle.replace(archive_bytes=stored.archive_bytes))
        action = build_action(peer, PUBLISH_COMMAND, **arguments)
        await store.change_state(lambda state: code_bundles.publish_bundle(state, bundle), action)

    await store.code_archives.store_archive(bundle, archive, list_bundle)
    return Empty()


async def add_signatures(term: LeaderTerm, peer: Peer, request: SignatureAddition) -> Empty:
    await term.confirm_leadership()
    await term.state_store.change_state(
        lambda state: code_bundles.add_signatures(state, request.digest, request.signatures),
        build_action(peer, SIGN_COMMAND, **dict(request)),
    )
    return Empty()


async def list_bundles(term: LeaderTerm, _peer: Peer, _request: Empty) -> BundleList:
    await term.confirm_leadership()
    state = term.state_store.state
    is_required = state.settings.rounds.require_current_bundle
    return BundleList(bundles=state.code_bundles, is_required=is_required)


async def get_archive_part(term: LeaderTerm, peer: Peer, request: PartRequest) -> ArchivePart:
    if peer.role is Role.SITE:
        await term.get_enrolled_site(peer)
    if not code_bundles.find_bundle(term.state_store.state, request.digest):
        await term.confirm_leadership()  # a deposed leader does not know the newest bundle
    return await term.state_store.code_archives.read_part(request.digest, request.index)


async def poll_code(term: LeaderTerm, peer: Peer, request: CodePoll) -> CodeOffer:
    site, store = await term.get_enrolled_site(peer), term.state_store
    if request.report:
        observation = term.observations.sites[site.name]
        observation.code_report, observation.code_report_time = request.report, int(time.time())
    # A deposed leader may delay a change, but must not return a site to an earlier bundle.
    if request.known_digest != compute_digest(_build_assignment(store).encode()):
        await term.confirm_leadership()
    return CodeOffer(
        assignment=_build_assignment(store),
        announcement_digest=store.state.announcement.digest,
        interval_seconds=_compute_poll_interval(store),
    )


def describe_site_code(store: StateStore, site: str) -> SiteCode | None:
    """Return None unless a bundle is published."""
    if (current := store.state.current_bundle) is None:
        return None
    observation = store.observations.sites[site]
    lifetime_seconds = REPORT_LIFETIME_POLL_COUNT * _compute_poll_interval(store)
    age_seconds = time.time() - (observation.code_report_time or 0)
    is_recent = age_seconds < lifetime_seconds + REPORT_LIFETIME_MARGIN_SECONDS
    report = observation.code_report if is_recent else None
    accepted = store.round.updates.get(site)
    return SiteCode(
        current_digest=current.digest,
        state=report.state if report and report.offered_digest == current.digest else None,
        running_digest=report.running_digest if report else None,
        update_digest=accepted.script_digest if accepted else observation.script_digest,
    )


def _build_assignment(store: StateStore) -> CodeAssignment:
    return CodeAssignment(
        bundle=store.state.current_bundle,
        is_required=store.state.settings.rounds.require_current_bundle,
        is_finished=store.is_finished,
    )


def _compute_poll_interval(store: StateStore) -> float:
    seconds = len(store.sites) / POLLS_PER_SECOND
    return min(max(seconds, MIN_POLL_INTERVAL_SECONDS), MAX_POLL_INTERVAL_SECONDS)

"""The handlers that describe the model and its versions."""

from blockfed.model.manifest import VersionId
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.operators import VersionNumber
from blockfed.protocol.rpc import Empty, Peer, Role
from blockfed.protocol.sites import (
    MAX_POLL_SECONDS,
    POLL_SECONDS,
    SiteProfile,
    VersionOffer,
    VersionRequest,
)
from blockfed.server.coordinator.term import Term

POLLING_SITES_PER_SECOND = 200


async def get_profile(term: Term, peer: Peer, _: Empty) -> SiteProfile:
    modalities = await _get_modalities(term, peer)
    return SiteProfile(encoded_schema=term.federation.encoded_schema, modalities=modalities)


async def get_version(term: Term, peer: Peer, request: VersionRequest) -> VersionOffer:
    recorder = term.recorder
    if peer.role is Role.SITE:
        await term.get_enrolled_site(peer)
    await term.confirm_leadership()
    _check_ancestor(term, request.highest_seen)

    record = await _wait_for_record(term, request)
    if request.number is not None:
        record = await recorder.read_retained_version(request.number)
    poll_seconds = choose_poll_seconds(len(recorder.sites))
    if record is None:
        return VersionOffer(poll_seconds=poll_seconds)
    modalities = await _get_modalities(term, peer)
    return VersionOffer(
        digest=record.digest,
        manifest_json=None if record.digest == request.known_digest else record.manifest_json,
        routing=term.routing,
        modalities=modalities,
        poll_seconds=poll_seconds,
    )


async def get_latest(term: Term, _peer: Peer, _request: Empty) -> VersionId:
    await term.confirm_leadership()
    return term.recorder.state.latest


async def get_record(term: Term, _: Peer, request: VersionNumber) -> VersionRecord:
    if request.number > term.recorder.state.latest.number:
        await term.confirm_leadership()
        term.recorder.state.check_retained(request.number)
    return await term.recorder.history.read_version(request.number)


async def _wait_for_record(term: Term, request: VersionRequest) -> VersionRecord | None:
    """Return the latest version once it is above `request.after`."""

    def is_committed() -> bool:
        return request.after is None or term.recorder.state.latest.number > request.after

    # A commit during the wait is itself a write that confirms the leadership.
    await term.version_signal.wait_until(
        lambda: is_committed() or term.leadership.is_lost, request.poll_seconds
    )
    return term.recorder.round.parent if is_committed() else None


def choose_poll_seconds(site_count: int) -> float:
    """Bound the leader's load from idle sites. A longer poll notices a silent leader later."""
    return min(max(POLL_SECONDS, site_count / POLLING_SITES_PER_SECOND), MAX_POLL_SECONDS)


def _check_ancestor(term: Term, seen: VersionId | None) -> None:
    if seen and term.recorder.history.get_digest(seen.number) != seen.digest:
        if any(first <= seen.number <= last for first, last in term.recorder.state.lost_versions):
            return
        detail = (
            f"this site saw a version {seen.number} that is not in the cluster's history, "
            f"whose latest version is {term.recorder.state.latest.number}"
        )
        raise RequestError(ErrorCode.FORKED_HISTORY, detail)


async def _get_modalities(term: Term, peer: Peer) -> tuple[str, ...]:
    """Return the caller's modalities: none for an operator. Raises for a site not enrolled."""
    return (await term.get_enrolled_site(peer)).modalities if peer.role is Role.SITE else ()

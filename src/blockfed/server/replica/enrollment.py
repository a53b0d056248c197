"""The endpoints that a site uses outside rounds: certificates, and the test of its link."""

import time
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial

from blockfed.protocol import announcements, membership
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.limits import RateLimiter
from blockfed.protocol.membership import MAX_PROBE_FRAME_COUNT, PROBE_FRAME_BYTES, NodeTime
from blockfed.protocol.rpc import Empty, Frame, FrameReader, Peer, Router
from blockfed.security.authority import CertificateAuthority
from blockfed.server.coordinator.api import announcements as handlers
from blockfed.server.coordinator.api.certificates import join_site, renew_certificate
from blockfed.server.coordinator.service import Coordinator

PROBE_BURST = 32
PROBES_PER_SECOND = 0.25


def add_enrollment_routes(
    router: Router,
    coordinator: Coordinator,
    authority: CertificateAuthority,
    confirm_trust: Callable[[], Awaitable[None]] | None = None,
) -> None:
    """`confirm_trust` raises while the etcd member does not accept every key in `authority`."""
    coordinator.add_route(router, membership.JOIN, partial(join_site, authority))
    coordinator.add_route(
        router, membership.RENEW_CERTIFICATE, partial(renew_certificate, authority)
    )
    coordinator.add_route(router, announcements.GET_ANNOUNCEMENT, handlers.get_announcement)
    coordinator.add_route(router, announcements.SET_ANNOUNCEMENT, handlers.set_announcement)
    coordinator.add_route(router, announcements.REPORT_ADOPTION, handlers.record_adoption)
    coordinator.add_route(router, announcements.REPORT_RENEWAL, handlers.record_renewal)
    router.add_call(
        announcements.LIST_AUTHORITY_KEYS, partial(_list_keys, authority, confirm_trust)
    )
    limiter = RateLimiter("link probes", PROBE_BURST, PROBES_PER_SECOND)
    router.add_call(membership.GET_TIME, _get_time)
    router.add_upload(membership.PROBE_UPLOAD, partial(_discard_frames, limiter))
    router.add_download(membership.PROBE_DOWNLOAD, partial(_generate_frames, limiter))


async def _list_keys(
    authority: CertificateAuthority,
    confirm_trust: Callable[[], Awaitable[None]] | None,
    _peer: Peer,
    _request: Empty,
) -> announcements.KeyList:
    # Read first, because a file may arrive during the confirmation.
    pems = (*authority.index_successors(), *authority.list_etcd_certificates())
    if confirm_trust:
        await confirm_trust()
    return announcements.KeyList(certificate_pems=pems)


async def _get_time(_peer: Peer, _request: Empty) -> NodeTime:
    return NodeTime(unix_time=time.time())


async def _discard_frames(limiter: RateLimiter, peer: Peer, _: Empty, frames: FrameReader) -> Empty:
    limiter.acquire_units(peer)
    frame_count = 0
    while header := await frames.read_header():
        frame_count += 1
        if frame_count > MAX_PROBE_FRAME_COUNT or header.size > PROBE_FRAME_BYTES:
            detail = f"a probe has at most {MAX_PROBE_FRAME_COUNT} frames of {PROBE_FRAME_BYTES} B"
            raise RequestError(ErrorCode.TOO_LARGE, detail)
        await frames.read_payload()
    return Empty()


async def _generate_frames(limiter: RateLimiter, peer: Peer, _: Empty) -> AsyncIterator[Frame]:
    limiter.acquire_units(peer)
    payload = memoryview(bytes(PROBE_FRAME_BYTES))
    for index in range(MAX_PROBE_FRAME_COUNT):
        yield Frame(index, payload)

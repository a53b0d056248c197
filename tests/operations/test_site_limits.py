"""The limits for each site in docs/threat-model.md, at their exact values, with a stopped clock."""

import asyncio
from contextlib import asynccontextmanager
from unittest import mock

import pytest
from pydantic import ValidationError

from blockfed.concurrency import cancel_tasks
from blockfed.model.manifest import VersionId
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import PROBE_DOWNLOAD, PROBE_UPLOAD
from blockfed.protocol.rpc import Empty, Peer, Role
from blockfed.protocol.sites import READ_CHUNKS, ChunkRequest, Declaration, UpdateState
from blockfed.security.chunk_reads import add_chunk_route
from blockfed.server.coordinator.workers.admission import find_expired_uploads
from blockfed.server.replica.enrollment import add_enrollment_routes
from blockfed.server.worker.upload_handlers import UploadHandlers
from blockfed.transport.http.server import serve_router
from tests.operations.harness import capture_error
from tests.transport.harness import (
    SITE,
    WORKER,
    Text,
    generate_frames,
    generate_frames_forever,
    issue_credentials,
    make_router,
    send_request,
    start_pair,
    wait_forever,
)
from tests.virtual_time import run_in_virtual_time


@pytest.fixture(autouse=True)
def stop_clock(monkeypatch):
    monkeypatch.setattr("blockfed.protocol.limits.get_monotonic_time", lambda: 0)


async def refuse_message(peer, request):
    raise RequestError(ErrorCode.BAD_REQUEST, "invalid")


async def send_large_reply(peer, request):
    return Text(text="a" * (100 * 64 << 10))


@pytest.mark.parametrize(
    ("handler", "expected_code"),
    [(refuse_message, ErrorCode.BAD_REQUEST), (send_large_reply, None)],
)
def test_expensive_call_counts_as_100_more_requests(tmp_path, handler, expected_code):
    async def collect_errors():
        async with start_pair(tmp_path, call=handler) as pair:
            calls = (send_request(pair.network, pair.address, "call", 60) for _ in range(11))
            return [await capture_error(call) for call in calls]

    codes = [error and error.code for error in asyncio.run(collect_errors())]

    assert codes == [expected_code] * 10 + [ErrorCode.RATE_LIMITED]


def test_message_has_at_most_10000_values():
    router = make_router()

    router.admit_message(SITE, str([0] * 10_000).encode())
    with pytest.raises(RequestError, match="too_large"):
        router.admit_message(SITE, str([0] * 10_001).encode())


def build_declaration(block_names=(), metric_names=()):
    return Declaration(
        update_id="0" * 32,
        base=VersionId(number=0, digest="0" * 64),
        example_counts=dict.fromkeys(block_names, 1),
        metrics=dict.fromkeys(metric_names, 1),
    )


FIELD_LIMITS = {
    "blocks": (lambda count: build_declaration(block_names=map(str, range(count))), 4096),
    "metrics": (lambda count: build_declaration(metric_names=map(str, range(count))), 64),
    "name_length": (lambda count: build_declaration(metric_names=["a" * count]), 100),
    "digests": (lambda count: ChunkRequest(digests=["0" * 64] * count), 4096),
}


@pytest.mark.parametrize(("build_message", "limit"), FIELD_LIMITS.values(), ids=FIELD_LIMITS)
def test_field_has_a_maximum_length(build_message, limit):
    build_message(limit)
    with pytest.raises(ValidationError, match=f"at most {limit}"):
        build_message(limit + 1)


def test_site_runs_at_most_8_downloads():
    router = make_router()
    add_chunk_route(router, generate_frames_forever)
    _, read_chunks = router.routes[READ_CHUNKS.path]

    async def start_download(peer):
        frames = read_chunks(peer, ChunkRequest(digests=["0" * 64]))
        await anext(frames)
        return frames

    async def exceed_limit():
        downloads = [await start_download(SITE) for _ in range(8)]
        with pytest.raises(RequestError, match="rate_limited"):
            await start_download(SITE)
        await start_download(Peer(Role.SITE, "other", "c9"))
        await downloads[0].aclose()
        await start_download(SITE)

    run_in_virtual_time(exceed_limit())


def test_upload_has_at_most_8_streams():
    state = mock.Mock(is_upload_obsolete=lambda _: False)
    staging = mock.Mock(**{"open_upload.return_value.stream_count": 0})
    handlers = UploadHandlers(mock.Mock(chunks=()), state, staging)

    def run_stream(read_header):
        grant = mock.Mock(**{"claims.delegates": ()})
        return handlers.stage_chunks(SITE, grant, mock.Mock(read_header=read_header))

    async def exceed_limit():
        tasks = [asyncio.create_task(run_stream(wait_forever)) for _ in range(8)]
        assert not (await asyncio.wait(tasks, timeout=1))[0]
        with pytest.raises(RequestError, match="rate_limited"):
            await run_stream(mock.AsyncMock(return_value=None))
        await cancel_tasks(tasks[:1])
        await run_stream(mock.AsyncMock(return_value=None))

    run_in_virtual_time(exceed_limit())


@pytest.mark.parametrize(
    ("now", "waiting_count", "is_expired"),
    [(30, 1, False), (31, 1, True), (31, 0, False), (1201, 0, True)],
)
def test_stalled_upload_loses_its_space_sooner_if_another_waits(now, waiting_count, is_expired):
    stalled = mock.Mock(state=UpdateState.UPLOADING, progressed_at=0)
    waiting = [mock.Mock(state=UpdateState.WAITING, grant=None, active_at=now)] * waiting_count

    expired = find_expired_uploads([stalled, *waiting], now, stall_seconds=30, expiry_seconds=1200)

    assert expired == [stalled] * is_expired


@asynccontextmanager
async def start_probe_server(directory):
    router, credentials = make_router(), issue_credentials(directory, WORKER)
    add_enrollment_routes(router, mock.Mock(), None)
    async with (
        start_pair(directory, credentials) as pair,
        serve_router(router, credentials, "127.0.0.1", 0) as port,
    ):
        yield pair.network, pair.address.replace(port=port)


def upload_probe(network, address, frame_sizes):
    frames = generate_frames(map(bytes, frame_sizes))
    return network.upload(address, PROBE_UPLOAD, Empty(), frames, 60)


@pytest.mark.parametrize("frame_sizes", [[1] * 129, [(128 << 10) + 1]], ids=["count", "size"])
def test_link_probe_has_at_most_16_mebibytes(tmp_path, frame_sizes):
    async def exceed_limit():
        async with start_probe_server(tmp_path) as (network, address):
            await upload_probe(network, address, [128 << 10] * 128)
            with pytest.raises(RequestError, match="too_large"):
                await upload_probe(network, address, frame_sizes)

    asyncio.run(exceed_limit())


def test_link_probes_of_both_directions_share_a_rate_limit(tmp_path):
    async def exceed_limit():
        async with start_probe_server(tmp_path) as (network, address):
            for _ in range(33):  # the last one makes the bucket negative
                await upload_probe(network, address, [])
            with pytest.raises(RequestError, match="link probes per second"):
                await upload_probe(network, address, [])
            with pytest.raises(RequestError, match="link probes per second"):
                async with network.download(address, PROBE_DOWNLOAD, Empty(), 60) as reader:
                    await reader.read_header()

    asyncio.run(exceed_limit())

"""An update is uploaded and persisted over connections that are short-lived or slow."""

import asyncio

import pytest

from blockfed import Client
from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.persistence import PERSIST_CHUNKS
from blockfed.site.submission import persistence
from blockfed.site.submission import upload as upload_module
from blockfed.transport.connections.stream import ConnectionLostError
from blockfed.transport.http.client import HttpNetwork
from tests.cluster.federation import TIMEOUT, add_noise
from tests.support import intercept_calls


def assert_is_persisted(federation, monkeypatch, caplog, convert_frames):
    upload = HttpNetwork.upload

    def intercept_upload(network, address, endpoint, grant, frames, _):
        frames = convert_frames(frames) if endpoint is PERSIST_CHUNKS else frames
        return upload(network, address, endpoint, grant, frames, TIMEOUT)

    monkeypatch.setattr(HttpNetwork, "upload", intercept_upload)
    client = Client(federation.enroll_site(["pathology"]))
    base = client.fetch_version(timeout=TIMEOUT)
    client.submit_update(base, add_noise(base, 0), {"encoder.pathology": 1}, timeout=TIMEOUT)
    client.close(timeout=TIMEOUT / 2)

    assert "is not persisted" not in caplog.text


def test_persistence_resumes_if_each_connection_ends_early(federation, monkeypatch, caplog):
    async def cut_after_two_frames(frames):
        frame_count = 0
        async for frame in frames:
            if (frame_count := frame_count + 1) > 2:
                raise RequestError(ErrorCode.UNREACHABLE, "the proxy has ended the tunnel")
            yield frame

    assert_is_persisted(federation, monkeypatch, caplog, cut_after_two_frames)


@pytest.mark.parametrize(
    ("error_type", "uses_all_workers"), [(ConnectionLostError, True), (RequestTimeoutError, False)]
)
def test_persistence_returns_to_all_workers_only_after_lost_connections(
    federation, monkeypatch, caplog, error_type, uses_all_workers
):
    """One worker fails in the first attempt, and all others in the second."""
    run_transfers, attempts = persistence.run_transfers, []

    async def fail_two_attempts(network, groups, *arguments, **options):
        attempts.append(set(groups))
        if len(attempts) > 2:
            return await run_transfers(network, groups, *arguments, **options)
        addresses = list(groups)[:1] if len(attempts) == 1 else groups
        return dict.fromkeys(addresses, error_type(ErrorCode.UNREACHABLE, "the stream has failed"))

    monkeypatch.setattr(persistence, "run_transfers", fail_two_attempts)
    assert_is_persisted(federation, monkeypatch, caplog, lambda frames: frames)

    assert attempts[1] < attempts[0]
    assert attempts[2] == (attempts[0] if uses_all_workers else attempts[0] - attempts[1])


def test_worker_that_resets_each_connection_is_avoided(federation, monkeypatch, caplog):
    """Each of the other workers loses one connection, so all of them are used again once."""
    upload, addresses = HttpNetwork.upload, []

    async def reset_connections(network, address, endpoint, *arguments):
        if endpoint is PERSIST_CHUNKS:
            addresses.append(address)
            if address == addresses[0] or addresses.count(address) == 2:
                raise ConnectionLostError(ErrorCode.UNREACHABLE, "the connection was reset")
        return await upload(network, address, endpoint, *arguments)

    monkeypatch.setattr(HttpNetwork, "upload", reset_connections)
    assert_is_persisted(federation, monkeypatch, caplog, lambda frames: frames)

    assert addresses.count(addresses[0]) > 1


def test_chunk_may_take_longer_than_the_outage_timeout(federation, monkeypatch, caplog):
    async def delay_first_frame(frames):
        await asyncio.sleep(4)
        monkeypatch.setattr(persistence, "OUTAGE_TIMEOUT_SECONDS", TIMEOUT)
        async for frame in frames:
            yield frame

    def start_slow_stream(frames):
        monkeypatch.setattr(persistence, "OUTAGE_TIMEOUT_SECONDS", 2)
        return delay_first_frame(frames)

    monkeypatch.setattr(persistence, "SYNC_TIMEOUT_SECONDS", 0)
    assert_is_persisted(federation, monkeypatch, caplog, start_slow_stream)


def test_upload_continues_if_no_connection_outlasts_the_reply_to_a_report(federation, monkeypatch):
    upload, reports = HttpNetwork.upload, []

    async def cut_reports(_network, _endpoint, request, send):
        if getattr(request, "unreachable_workers", ()):
            reports.append(request)
            raise RequestError(ErrorCode.UNREACHABLE, "the proxy has ended the tunnel")
        return await send()

    async def cut_until_reported(*arguments, **options):
        if not reports:
            raise RequestError(ErrorCode.UNREACHABLE, "the proxy has ended the tunnel")
        return await upload(*arguments, **options)

    monkeypatch.setattr(upload_module, "MAX_REPORT_SECONDS", 1, raising=False)
    with Client(federation.enroll_site(["pathology"])) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        intercept_calls(monkeypatch, cut_reports)
        monkeypatch.setattr(HttpNetwork, "upload", cut_until_reported)
        client.submit_update(base, add_noise(base, 0), {"encoder.pathology": 1}, timeout=TIMEOUT)

    assert reports

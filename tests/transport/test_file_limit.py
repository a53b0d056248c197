"""A server near its limit on open files. The test shares its descriptors, so it is simulated."""

import asyncio

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer, Role, Router
from blockfed.transport.file_limit import FileLimit
from blockfed.transport.http import admission_queue, server, site_connections
from blockfed.transport.http.client import HttpNetwork
from tests.transport.harness import WORKER, issue_credentials, send_request, start_pair


def test_reserved_descriptor_refuses_only_a_site(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(FileLimit, "is_reserved", lambda *_: True)

    async def scenario():
        async with start_pair(tmp_path) as pair:
            for kind in ("call", "upload", "download"):
                with pytest.raises(RequestError, match="open files") as refusal:
                    await send_request(pair.network, pair.address, kind)
                assert refusal.value.code is ErrorCode.UNAVAILABLE
            async with HttpNetwork(issue_credentials(tmp_path, WORKER)) as network:
                with pytest.raises(RequestError) as refusal:  # by the endpoint, which is for sites
                    await send_request(network, pair.address, "call")
                assert refusal.value.code is ErrorCode.FORBIDDEN

    asyncio.run(scenario())

    assert caplog.text.count("ulimit -Hn") == 1


def test_silent_connection_releases_its_descriptor_for_a_queued_one(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "FILE_LIMIT_HANDSHAKE_TIMEOUT_SECONDS", 0.05)

    async def scenario():
        async with start_pair(tmp_path) as pair, HttpNetwork(pair.network.credentials) as network:
            reader, writer = await asyncio.open_connection("127.0.0.1", pair.address.port)
            await send_request(pair.network, pair.address, "call")  # accepted after that one
            monkeypatch.setattr(FileLimit, "can_accept_connection", lambda *_: reader.at_eof())

            assert await send_request(network, pair.address, "call")

            assert reader.at_eof()
            writer.close()

    asyncio.run(scenario())


def test_site_releases_its_descriptor_after_a_long_poll_only_at_the_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(site_connections, "LONG_REQUEST_SECONDS", 0)
    monkeypatch.setattr(site_connections, "SITE_RETRY_SECONDS", 3600)

    async def scenario():
        async with start_pair(tmp_path) as pair, HttpNetwork(pair.network.credentials) as network:
            for _ in range(2):
                assert await send_request(pair.network, pair.address, "call")
            with monkeypatch.context() as patches:
                patches.setattr(FileLimit, "is_reserved", lambda *_: True)
                with pytest.raises(RequestError, match="open files"):
                    await send_request(network, pair.address, "call")

            assert await send_request(pair.network, pair.address, "call")

            with pytest.raises(RequestError, match="open files"):
                await send_request(pair.network, pair.address, "call")

    asyncio.run(scenario())


def test_free_descriptors_go_to_the_sites_that_were_refused_first(monkeypatch):
    monkeypatch.setattr(site_connections, "SITE_RETRY_SECONDS", 3600)
    monkeypatch.setattr(site_connections, "SWEEP_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(admission_queue, "ACTIVE_SECONDS", 3600)
    monkeypatch.setattr(FileLimit, "descriptor_count", 8)  # the reserve has two
    connections = site_connections.SiteConnections(Router(lambda _: None), FileLimit())
    peers = [Peer(Role.SITE, f"site-{index}", "id") for index in range(6)]

    async def admit_sites(candidates):
        sweeps = asyncio.create_task(connections.run())
        for _ in range(3):
            await asyncio.sleep(0)
        sweeps.cancel()
        return [peer for peer in candidates if not connections.admit_connection(peer, 0)]

    assert all(connections.admit_connection(peer, 7) for peer in peers[:5])

    assert asyncio.run(admit_sites(peers[::-1])) == [peers[1], peers[0]]
    assert asyncio.run(admit_sites(peers[:1:-1])) == [peers[3], peers[2]]
    assert asyncio.run(admit_sites(peers[4:])) == peers[4:]


def test_site_that_stopped_retrying_delays_no_other():
    queue = admission_queue.AdmissionQueue()
    absent, first, second = (Peer(Role.SITE, name, "id") for name in "abc")
    for peer, refused_at in ((absent, 0), (first, 10), (second, 11)):
        queue.record_refusal(peer, refused_at)

    queue.select_sites(1, 12)

    assert [queue.is_eligible(peer) for peer in (absent, first, second)] == [True, True, False]

"""A burst of sites must not delay the connections between nodes."""

import asyncio

from blockfed.concurrency import run_all
from blockfed.protocol.rpc import Address, Call, Peer, Role
from blockfed.transport.connections.session_factory import create_session
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from tests.transport.harness import WORKER, Text, issue_credentials, make_router

SITE_COUNT = 200
CALL = Call("/any", [Role.SITE, Role.WORKER], Text, Text)


async def serve_and_call(directory, handler, run_clients):
    router = make_router()
    router.add_call(CALL, handler)
    credentials = issue_credentials(directory, WORKER)
    async with serve_router(router, credentials, "127.0.0.1", 0) as port:
        await run_clients(Address(node=WORKER.name, host="127.0.0.1", port=port), credentials)


def test_node_connection_overtakes_the_handshakes_of_sites(tmp_path):
    roles = []

    async def record_role(peer, request):
        roles.append(peer.role)
        return request

    async def run_clients(address, node_credentials):
        await run_all(
            call_once(credentials, address)
            for credentials in (*issue_site_credentials(tmp_path), node_credentials)
        )

    asyncio.run(serve_and_call(tmp_path, record_role, run_clients))

    assert roles.index(Role.WORKER) < SITE_COUNT / 10


def test_started_handshake_completes_before_the_queued_ones_start(tmp_path, monkeypatch):
    started_counts, started_sessions = [], set()

    def create_tracked_session(context, server_name):
        session = create_session(context, server_name)
        advance_handshake = session.advance_handshake

        def record_step():
            started_sessions.add(session)
            return advance_handshake()

        session.advance_handshake = record_step
        return session

    async def record_count(peer, request):
        started_counts.append(len(started_sessions))
        return request

    async def run_clients(address, _):
        await run_all(call_once(site, address) for site in issue_site_credentials(tmp_path))

    monkeypatch.setattr("blockfed.transport.http.server.create_session", create_tracked_session)
    asyncio.run(serve_and_call(tmp_path, record_count, run_clients))

    assert started_counts[0] < SITE_COUNT


def test_long_polls_that_end_together_are_answered_over_many_iterations(tmp_path):
    barrier, answered_counts, replies = asyncio.Barrier(SITE_COUNT), [], []

    async def wait_for_all_sites(peer, request):
        await barrier.wait()
        return request

    async def call_as_site(credentials, address):
        replies.append(await call_once(credentials, address))

    async def count_replies():
        while len(replies) < SITE_COUNT:
            answered_counts.append(len(replies))
            await asyncio.sleep(0)

    async def run_clients(address, _):
        calls = [call_as_site(site, address) for site in issue_site_credentials(tmp_path)]
        await run_all([count_replies(), *calls])

    asyncio.run(serve_and_call(tmp_path, wait_for_all_sites, run_clients))

    assert len(set(answered_counts)) >= SITE_COUNT / 10


def issue_site_credentials(directory):
    peers = [Peer(Role.SITE, f"site-{index}", str(index)) for index in range(SITE_COUNT)]
    return [issue_credentials(directory, peer) for peer in peers]


async def call_once(credentials, address):
    async with HttpNetwork(credentials) as network:
        return await network.call(address, CALL, Text(), 60)

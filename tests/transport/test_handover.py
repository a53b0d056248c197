"""A connection that names a further study is served by that study's process, or by none."""

import asyncio
from contextlib import AsyncExitStack, closing

import pytest

from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import GET_TIME, NodeTime
from blockfed.protocol.rpc import Address, Empty, Peer, Role, Router
from blockfed.protocol.study import StudyLocation
from blockfed.security.authority import CertificateAuthority
from blockfed.testing.ports import HOST, PortReservations
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.tls import Credentials


def call_study(directory, is_study_running):
    """Return the port offset of the process that answers."""
    authority = CertificateAuthority.create(directory / "authority", "test")
    for peer in (Peer(Role.REPLICA, "replica-0", "0" * 16), Peer(Role.SITE, "site", "1" * 16)):
        authority.issue_credentials(peer, directory / peer.name)

    async def start_server(stack, port, offset):
        async def get_offset(_peer, _request):
            return NodeTime(unix_time=offset)

        (router := Router(lambda _: None)).add_call(GET_TIME, get_offset)
        credentials = Credentials(directory / "replica-0")
        server = serve_router(router, credentials, HOST, port + offset, port_offset=offset)
        await stack.enter_async_context(server)

    async def call_server(port, offset):
        async with AsyncExitStack() as stack:
            for server_offset in (0, offset) if is_study_running else (0,):
                await start_server(stack, port, server_offset)
            network = await stack.enter_async_context(HttpNetwork(Credentials(directory / "site")))
            default = Address(node="replica-0", host=HOST, port=port)
            [address] = StudyLocation(port_offset=offset).shift_addresses([default])
            return (await network.call(address, GET_TIME, Empty(), 30)).unix_time

    with closing(PortReservations()) as ports:
        return asyncio.run(call_server(ports.reserve_ports(2), 1))


def test_study_process_serves_the_connection(tmp_path):
    assert call_study(tmp_path, is_study_running=True) == 1


def test_default_study_does_not_answer_for_a_study_that_is_down(tmp_path):
    with pytest.raises(RequestError, match="unreachable"):
        call_study(tmp_path, is_study_running=False)


def test_default_study_does_not_answer_after_a_split_client_hello(tmp_path, monkeypatch):
    receive_client_hello = TlsStream.receive_client_hello

    async def receive_prefix(stream):
        return (await receive_client_hello(stream))[:5]

    monkeypatch.setattr(TlsStream, "receive_client_hello", receive_prefix)

    with pytest.raises(RequestError, match="unreachable"):
        call_study(tmp_path, is_study_running=True)

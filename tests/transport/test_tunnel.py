"""Tunnels and the choice of a route, over real TLS."""

import asyncio
import socket
import time
from contextlib import AsyncExitStack, asynccontextmanager
from types import SimpleNamespace

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Call, Download, Peer, Role, Router
from blockfed.transport import rerouting, tunnel
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.rerouting import ReroutingNetwork
from blockfed.transport.tunnel import TunnelNetwork, add_tunnel_routes
from tests.transport.harness import (
    WORKER,
    Relay,
    Text,
    generate_frames,
    issue_credentials,
    read_frames,
)

CALLER, RELAY = (Peer(Role.REPLICA, f"replica-{index}", f"r{index}") for index in range(2))
ECHO = Call("/echo", [Role.REPLICA], Text, Text)
DOWNLOAD = Download("/download", [Role.REPLICA], Text)
PAYLOADS = [bytes([index]) * (1 << 20) for index in range(5)]


@asynccontextmanager
async def start_nodes(directory, is_allowed=True, reply_seconds=0):
    """The caller's direct connections to the target pass `link`, which a test can stall."""
    callers = []

    async def echo_text(peer, request):
        callers.append(peer.name)
        await asyncio.sleep(reply_seconds)
        return request

    async def check_target(_peer, _target):
        return is_allowed

    routers = {peer: Router(lambda _: None) for peer in (WORKER, RELAY)}
    routers[WORKER].add_call(ECHO, echo_text)
    routers[WORKER].add_download(DOWNLOAD, lambda *_: generate_frames(PAYLOADS))
    add_tunnel_routes(routers[RELAY], check_target)
    async with AsyncExitStack() as stack:
        addresses = []
        for peer, router in routers.items():
            server = serve_router(router, issue_credentials(directory, peer), "127.0.0.1", 0)
            port = await stack.enter_async_context(server)
            addresses.append(Address(node=peer.name, host="127.0.0.1", port=port))
        target, relay = addresses
        link = await stack.enter_async_context(Relay(target))
        credentials = issue_credentials(directory, CALLER)
        direct = HttpNetwork(credentials, gateway=(link.address.host, link.address.port))
        await stack.enter_async_context(direct)
        outer = await stack.enter_async_context(HttpNetwork(credentials))
        tunneled = await stack.enter_async_context(TunnelNetwork(outer, relay))
        network = ReroutingNetwork(direct, {relay.node: tunneled})
        yield SimpleNamespace(
            target=target, link=link, tunneled=tunneled, network=network, callers=callers
        )


def test_target_sees_the_caller_and_the_relay_sees_only_ciphertext(tmp_path, monkeypatch):
    segments, read_segments = [], tunnel._read_segments

    async def record_segments(connection):
        async for frame in read_segments(connection):
            segments.append(bytes(frame.payload))
            yield frame

    monkeypatch.setattr(tunnel, "_read_segments", record_segments)

    async def send_requests():
        async with start_nodes(tmp_path) as nodes:
            request = Text(text="a patient's name")
            assert await nodes.tunneled.call(nodes.target, ECHO, request, 10) == request
            async with nodes.tunneled.download(nodes.target, DOWNLOAD, request, 10) as reader:
                assert [payload for _, payload in await read_frames(reader)] == PAYLOADS
            assert nodes.callers == [CALLER.name]

    asyncio.run(send_requests())

    content = b"".join(segments)
    assert len(content) > sum(map(len, PAYLOADS))
    assert b"patient" not in content
    assert PAYLOADS[1][:64] not in content


@pytest.mark.parametrize("case", ["forbidden", "other_node", "closed_port"])
def test_call_fails_unless_the_tunnel_ends_at_an_allowed_target(tmp_path, case):
    async def send_request():
        async with start_nodes(tmp_path, is_allowed=case != "forbidden") as nodes:
            with socket.socket() as unused:
                unused.bind(("127.0.0.1", 0))
                changes = {
                    "other_node": {"node": "worker-2"},
                    "closed_port": {"port": unused.getsockname()[1]},
                }
                target = nodes.target.replace(**changes.get(case, {}))
                with pytest.raises(RequestError) as caught:
                    await nodes.tunneled.call(target, ECHO, Text(), 30)
            assert (caught.value.code, nodes.callers) == (ErrorCode.UNREACHABLE, [])

    asyncio.run(send_request())


def test_tunnel_outlasts_its_silence_timeout_during_a_long_call(tmp_path, monkeypatch):
    monkeypatch.setattr(tunnel, "KEEPALIVE_SECONDS", 0.1)
    monkeypatch.setattr(tunnel, "SILENCE_TIMEOUT_SECONDS", 1.5)

    async def send_request():
        async with start_nodes(tmp_path, reply_seconds=2) as nodes:
            await nodes.tunneled.call(nodes.target, ECHO, Text(), 30)
            assert len(nodes.callers) == 1

    asyncio.run(send_request())


def test_calls_leave_a_stalled_link_and_return_once_it_works(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(rerouting, "DIRECT_RETRY_SECONDS", 0.1)
    caplog.set_level("INFO")

    async def send_requests():
        async with start_nodes(tmp_path) as nodes:
            await nodes.network.call(nodes.target, ECHO, Text(), 60)
            nodes.link.is_flowing.clear()

            await nodes.network.call(nodes.target, ECHO, Text(), 60)
            async with nodes.network.download(nodes.target, DOWNLOAD, Text(), 60) as reader:
                assert len(await read_frames(reader)) == len(PAYLOADS)
            assert "through replica-1" in caplog.text

            nodes.link.is_flowing.set()
            deadline = time.monotonic() + 60
            while "works again" not in caplog.text:
                assert time.monotonic() < deadline
                await nodes.network.call(nodes.target, ECHO, Text(), 60)

    asyncio.run(send_requests())


def test_slow_reply_over_a_working_link_is_not_requested_again(tmp_path):
    async def send_request():
        async with start_nodes(tmp_path, reply_seconds=2) as nodes:
            await nodes.network.call(nodes.target, ECHO, Text(), 30)
            assert len(nodes.callers) == 1

    asyncio.run(send_request())

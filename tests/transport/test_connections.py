import asyncio
import os
import socket
import sys
import time

import pytest

from blockfed.concurrency import cancel_tasks, run_all
from blockfed.errors import ConfigurationError
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Address, Frame
from blockfed.transport.http import server
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.sockets import TcpStatistics
from tests.transport.harness import (
    DOWNLOAD,
    EXPECTED_RESULTS,
    SITE,
    UPLOAD,
    WORKER,
    Relay,
    Text,
    generate_frames,
    generate_frames_forever,
    issue_credentials,
    make_router,
    read_frames,
    send_request,
    start_pair,
    wait_forever,
)

pytestmark = pytest.mark.usefixtures("record_loops")

each_kind = pytest.mark.parametrize("kind", EXPECTED_RESULTS)


def make_blocking_handlers(has_started, has_ended):
    async def block_handler(peer, request, reader=None):
        if reader:
            await read_frames(reader)
        has_started.set()
        try:
            await wait_forever()
        finally:
            has_ended.set()

    async def block_in_generator(peer, request):
        yield await block_handler(peer, request)

    return {"call": block_handler, "upload": block_handler, "download": block_in_generator}


@pytest.mark.parametrize(
    ("is_listening", "expected_message"),
    [(False, "connection_refused: worker-1 "), (True, "unreachable: worker-1 .*no progress")],
)
def test_closed_and_silent_ports_have_distinct_codes(tmp_path, is_listening, expected_message):
    async def run(port):
        address = Address(node=WORKER.name, host="localhost", port=port)
        async with HttpNetwork(issue_credentials(tmp_path, SITE)) as network:
            await send_request(network, address, "call", timeout=0.5)

    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        if is_listening:
            listener.listen()
        with pytest.raises(RequestError, match=expected_message):
            asyncio.run(run(listener.getsockname()[1]))


@each_kind
def test_timeout_disconnects_and_cancels_the_handler(tmp_path, kind):
    async def run():
        has_ended = asyncio.Event()
        handlers = make_blocking_handlers(asyncio.Event(), has_ended)
        async with start_pair(tmp_path, **handlers) as pair:
            with pytest.raises(RequestError, match=r"unreachable: .*no progress for 0\.5 s"):
                await send_request(pair.network, pair.address, kind, timeout=0.5)
            await asyncio.wait_for(has_ended.wait(), 10)

    asyncio.run(run())


@each_kind
def test_shutdown_cancels_handlers_and_fails_their_callers(tmp_path, kind):
    async def run():
        has_started, has_ended = asyncio.Event(), asyncio.Event()
        async with HttpNetwork(issue_credentials(tmp_path, SITE)) as network:
            handlers = make_blocking_handlers(has_started, has_ended)
            async with start_pair(tmp_path, **handlers) as pair:
                task = asyncio.create_task(send_request(network, pair.address, kind, 600))
                await has_started.wait()
            assert has_ended.is_set()
            with pytest.raises(RequestError, match="unreachable"):
                await asyncio.wait_for(task, 10)

    asyncio.run(run())


def test_upload_to_a_peer_that_stops_reading_times_out(tmp_path):
    async def run():
        async with start_pair(tmp_path, upload=wait_forever) as pair:
            await pair.network.upload(pair.address, UPLOAD, Text(), generate_frames_forever(), 0.5)

    with pytest.raises(RequestError, match=r"unreachable: .*no progress for 0\.5 s"):
        asyncio.run(run())


def test_download_to_a_peer_that_stops_reading_is_dropped(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "STALL_TIMEOUT_SECONDS", 0.5)

    async def run():
        has_ended = asyncio.Event()

        async def send_forever(peer, request):
            try:
                async for frame in generate_frames_forever():
                    yield frame
            finally:
                has_ended.set()

        async with (
            start_pair(tmp_path, download=send_forever) as pair,
            pair.network.download(pair.address, DOWNLOAD, Text(), 10) as reader,
        ):
            await asyncio.wait_for(has_ended.wait(), 10)
            with pytest.raises(RequestError, match="unreachable"):
                await read_frames(reader)

    asyncio.run(run())


def test_slow_link_and_slow_producer_do_not_time_out(tmp_path):
    payload, timeout = os.urandom(1 << 20), 1.0

    async def produce_slowly():
        await asyncio.sleep(1.5 * timeout)
        yield Frame(0, memoryview(b"a"))

    async def download(network, address):
        start_time = time.monotonic()
        async with network.download(address, DOWNLOAD, Text(), timeout) as reader:
            assert await read_frames(reader) == [(0, payload)]
        assert time.monotonic() - start_time > timeout

    async def run():
        async with (
            start_pair(tmp_path, download=lambda *_: generate_frames([payload])) as pair,
            Relay(pair.address) as relay,
        ):
            relay.delay_seconds = 0.1
            upload = pair.network.upload(pair.address, UPLOAD, Text(), produce_slowly(), timeout)
            assert (await run_all([upload, download(pair.network, relay.address)]))[0].text == "1"

    asyncio.run(run())


def test_timeout_counts_from_the_send_buffers_last_progress(tmp_path):
    async def run():
        async with start_pair(tmp_path) as pair:
            await send_request(pair.network, pair.address, "call")
            (stream,) = pair.network.pool._idle_streams[pair.address]
            stream._progressed_at -= 100
            stream.read_statistics = lambda: TcpStatistics(0, None, 7, 0, 0, 0)
            assert stream._extend_timeout(10) == 3
            with pytest.raises(RequestError, match="no progress for 7 s"):
                stream._extend_timeout(7)

    asyncio.run(run())


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO and SO_MAX_PACING_RATE")
def test_send_buffer_that_drains_into_a_slow_link_does_not_time_out(tmp_path):
    max_pacing_rate_option, timeout = 47, 1.5

    async def run():
        async with start_pair(tmp_path) as pair:
            await send_request(pair.network, pair.address, "call")
            (stream,) = pair.network.pool._idle_streams[pair.address]
            stream._socket.setsockopt(socket.SOL_SOCKET, max_pacing_rate_option, 150_000)
            frames, start_time = generate_frames([bytes(1 << 20)]), time.monotonic()
            reply = await pair.network.upload(pair.address, UPLOAD, Text(), frames, timeout)
            assert time.monotonic() - start_time > timeout
            return reply

    assert asyncio.run(run()).text == "1"


def test_download_cut_between_frames_is_not_a_clean_end(tmp_path):
    async def send_one_frame(peer, request):
        yield Frame(0, memoryview(b"a"))
        await wait_forever()

    async def run():
        async with (
            start_pair(tmp_path, download=send_one_frame) as pair,
            Relay(pair.address) as relay,
            pair.network.download(relay.address, DOWNLOAD, Text(), 10) as reader,
        ):
            await reader.read_header()
            await relay.close_connections()
            with pytest.raises(RequestError, match="unreachable"):
                await reader.read_header()

    asyncio.run(run())


@each_kind
@pytest.mark.parametrize("is_announced", [True, False])
def test_pooled_connection_is_reused_and_replaced_once_dead(tmp_path, kind, is_announced):
    async def run():
        async with start_pair(tmp_path) as pair, Relay(pair.address) as relay:
            for _ in range(3):
                await send_request(pair.network, relay.address, kind)
            assert len(relay.first_messages) == 1
            if is_announced:
                await relay.close_connections()
                await asyncio.sleep(0.05)
            else:
                relay.reset_count = 1
            assert await send_request(pair.network, relay.address, kind) == EXPECTED_RESULTS[kind]
            assert len(relay.first_messages) == 2

    asyncio.run(run())


def test_gateway_receives_the_server_name_of_the_real_address(tmp_path):
    async def run():
        async with start_pair(tmp_path) as pair, Relay(pair.address) as relay:
            gateway = (relay.address.host, relay.address.port)
            async with HttpNetwork(pair.credentials, gateway=gateway) as network:
                result = await send_request(network, pair.address, "upload")
            assert result == EXPECTED_RESULTS["upload"]
            server_name = f"p{pair.address.port}.worker-1.blockfed.internal"
            assert server_name.encode() in relay.first_messages[0]

    asyncio.run(run())


def send_through_proxy(directory, monkeypatch, proxy_reply, no_proxy="", is_enabled=True):
    async def run():
        async with start_pair(directory) as pair, Relay(pair.address, proxy_reply) as relay:
            monkeypatch.setenv("https_proxy", f"http://me:p%40ss@127.0.0.1:{relay.address.port}")
            monkeypatch.setenv("no_proxy", no_proxy)
            async with HttpNetwork(pair.credentials, use_environment_proxy=is_enabled) as network:
                assert await send_request(network, pair.address, "download") == [(0, b"a")]
            return relay.proxy_requests

    return asyncio.run(run())


def test_proxy_is_used_only_when_enabled_and_not_excluded(tmp_path, monkeypatch):
    reply = b"HTTP/1.1 200 OK\r\n\r\n"

    (request,) = send_through_proxy(tmp_path, monkeypatch, reply)

    assert request.startswith(b"CONNECT 127.0.0.1:")
    assert b"Proxy-Authorization: Basic bWU6cEBzcw==" in request
    assert send_through_proxy(tmp_path, monkeypatch, reply, no_proxy="127.0.0.1") == []
    assert send_through_proxy(tmp_path, monkeypatch, reply, is_enabled=False) == []


@pytest.mark.parametrize(
    "reply",
    [
        b"HTTP/1.0 200 Connection established\r\nContent-Length: 7\r\n\r\n",
        b"HTTP/1.1 200\n\n",
        b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\n\r\n",
    ],
)
def test_each_form_of_a_successful_proxy_reply_opens_the_tunnel(tmp_path, monkeypatch, reply):
    assert len(send_through_proxy(tmp_path, monkeypatch, reply)) == 1


@pytest.mark.parametrize(
    ("reply", "expected_cause"),
    [
        (b"HTTP/1.1 407 Denied\r\n\r\n", "407 'Denied'"),
        (b"SSH-2.0 200\r\n\r\n", "reply to CONNECT is invalid"),
        pytest.param(b"HTTP/1.1 200 OK\r\nA: " + b"a" * 20000, "too long", id="oversized"),
    ],
)
def test_proxy_failure_names_the_cause(tmp_path, monkeypatch, reply, expected_cause):
    with pytest.raises(RequestError, match=f"unreachable: .*{expected_cause}"):
        send_through_proxy(tmp_path, monkeypatch, reply)


def test_port_in_use_names_the_port(tmp_path):
    async def run():
        async with start_pair(tmp_path) as pair:
            port, credentials = pair.address.port, issue_credentials(tmp_path, WORKER)
            with pytest.raises(ConfigurationError, match=f"cannot listen on 127.0.0.1:{port}"):
                async with server.serve_router(make_router(), credentials, "127.0.0.1", port):
                    pass

    asyncio.run(run())


def test_call_overtakes_bulk_transfers_and_nothing_leaks(tmp_path, monkeypatch):
    # One credential stands for many sites here.
    monkeypatch.setattr("blockfed.transport.http.site_connections.MAX_CONNECTIONS", 1000)

    upload_count, frame_counts = 100, [0]

    async def discard_frames(peer, request, reader):
        while await reader.read_header():
            frame_counts[0] += 1

    async def run():
        descriptor_count = len(os.listdir("/dev/fd"))
        async with start_pair(tmp_path, upload=discard_frames) as pair:
            network, address = pair.network, pair.address
            tasks = [
                asyncio.create_task(
                    network.upload(address, UPLOAD, Text(), generate_frames_forever(), 60)
                )
                for _ in range(upload_count)
            ]
            while frame_counts[0] < 2 * upload_count:
                await asyncio.sleep(0.01)
            frame_counts[0] = 0
            await send_request(network, address, "call")  # on a new connection
            assert frame_counts[0] < upload_count
            await cancel_tasks(tasks)
        assert len(os.listdir("/dev/fd")) <= descriptor_count
        assert len(asyncio.all_tasks()) == 1

    asyncio.run(run())


@pytest.mark.parametrize("content", [b"", b"GET / HTTP/1.1\r\n\r\n"], ids=["silent", "plaintext"])
def test_health_check_without_tls_is_closed_and_not_logged(tmp_path, caplog, content):
    async def run():
        async with start_pair(tmp_path) as pair:
            reader, writer = await asyncio.open_connection(pair.address.host, pair.address.port)
            writer.write(content)
            writer.write_eof()
            await asyncio.wait_for(reader.read(), 10)
            writer.close()
            return await send_request(pair.network, pair.address, "call")

    assert asyncio.run(run()) == EXPECTED_RESULTS["call"]
    assert caplog.records == []

"""One peer's input, connections and disconnections do not harm other peers or the host program."""

import asyncio
import contextlib
import os
import signal
import socket
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.limits import CPU_BURST_SECONDS, CPU_SHARE
from blockfed.protocol.rpc import Frame, Peer, Role
from blockfed.transport.connections import cpu_budget
from blockfed.transport.connections.session_factory import create_session
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.http import site_connections
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.framing import ERROR_FRAME_INDEX, MAX_DETAIL_LENGTH, MAX_ERROR_BYTES
from blockfed.transport.http.versioning import VERSION_QUERY
from blockfed.transport.tls import get_server_name
from tests.transport.harness import (
    CALL,
    EXPECTED_RESULTS,
    SITE,
    UPLOAD,
    WORKER,
    Text,
    create_standard_context,
    encode_request,
    generate_frames,
    issue_credentials,
    open_raw_connection,
    read_raw_reply,
    send_request,
    start_pair,
)

UPLOAD_MESSAGE = struct.pack("<I2s", 2, b"{}")
FLOOD_SECONDS = 2
CHUNKED_HEAD = (
    f"POST /upload?{VERSION_QUERY} HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
).encode()
ENDLESS_UPLOAD = encode_request("/upload", UPLOAD_MESSAGE, 1 << 40)
FLOODS = {  # the first bytes of each connection, and the bytes that repeat
    "empty frames": (ENDLESS_UPLOAD, bytes(1 << 16)),
    "one-byte records": (ENDLESS_UPLOAD, b"\0"),
    "one-byte chunks": (CHUNKED_HEAD + b"6\r\n%b\r\n" % UPLOAD_MESSAGE, b"1\r\n\0\r\n" * 9999),
    "refused requests": (encode_request("/unknown", b""), b""),
}


async def discard_frames(peer, request, reader):
    while await reader.read_header():
        pass
    return Text()


def send_flood(pair, first_bytes, repeated_bytes):
    directory, deadline = pair.credentials.directory, time.monotonic() + FLOOD_SECONDS
    context, name = create_standard_context(directory, directory), get_server_name(pair.address)
    while time.monotonic() < deadline:
        with (
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", pair.address.port), 1) as connection,
            context.wrap_socket(connection, server_hostname=name) as stream,
        ):
            stream.sendall(first_bytes)
            while repeated_bytes and time.monotonic() < deadline:
                stream.sendall(repeated_bytes)
            stream.recv(1)


@pytest.mark.parametrize("flood", FLOODS)
def test_flood_takes_a_bounded_share_of_the_event_loop(tmp_path, flood):
    async def scenario():
        other_credentials = issue_credentials(tmp_path, Peer(Role.SITE, "other", "c9"))
        loop = asyncio.get_running_loop()
        async with (
            start_pair(tmp_path, upload=discard_frames) as pair,
            HttpNetwork(other_credentials) as other_network,
        ):
            start_time, start_cpu_seconds = time.monotonic(), time.thread_time()
            with ThreadPoolExecutor(4) as executor:
                floods = [
                    loop.run_in_executor(executor, send_flood, pair, *FLOODS[flood])
                    for _ in range(4)
                ]
                while time.monotonic() < start_time + FLOOD_SECONDS:
                    call_start_seconds = time.thread_time()
                    await send_request(other_network, pair.address, "call")
                    await asyncio.sleep(0.1)
                    assert time.thread_time() - call_start_seconds < 2 * CPU_BURST_SECONDS
                allowed_seconds = CPU_BURST_SECONDS + CPU_SHARE * (time.monotonic() - start_time)
                cpu_seconds = time.thread_time() - start_cpu_seconds
                await asyncio.gather(*floods)
        # The margin covers the other site's calls, and accepting and closing connections.
        assert cpu_seconds < 2 * allowed_seconds

    asyncio.run(scenario())


def test_bulk_upload_does_not_exhaust_the_cpu_budget(tmp_path, monkeypatch):
    delays, get_delay_seconds = [], cpu_budget.CpuBudget._get_delay_seconds

    def record_delay(budget):
        delays.append(get_delay_seconds(budget))
        return delays[-1]

    monkeypatch.setattr(cpu_budget.CpuBudget, "_get_delay_seconds", record_delay)

    async def scenario():
        async with start_pair(tmp_path, upload=discard_frames) as pair:
            frames = generate_frames([bytes(1 << 20)] * 1500)
            await pair.network.upload(pair.address, UPLOAD, Text(), frames, 10)

    asyncio.run(scenario())
    assert max(delays) < 0


@pytest.mark.parametrize(
    ("request_bytes", "expected_status", "expected_detail"),
    [
        (ENDLESS_UPLOAD + struct.pack("<II", ERROR_FRAME_INDEX, 1 << 24), 400, b"reserved"),
        (b"POST /call HTTP/1.1\r\nHost: a\r\n" + b"a: b\r\n" * 100 + b"\r\n", 413, b"100 headers"),
    ],
    ids=["error frame", "headers"],
)
def test_expensive_input_is_refused_before_parsing(
    tmp_path, request_bytes, expected_status, expected_detail
):
    async def scenario():
        async with start_pair(tmp_path) as pair, open_raw_connection(pair) as (reader, writer):
            writer.write(request_bytes)
            return await read_raw_reply(reader)

    status, body = asyncio.run(scenario())
    assert status == expected_status
    assert expected_detail in body


def test_errors_are_bounded_by_the_sender_and_by_the_receiver(tmp_path):
    async def raise_long_error(peer, request):
        raise RequestError(ErrorCode.NOT_FOUND, "\0" * MAX_ERROR_BYTES)

    async def send_large_error_frame(peer, request):
        yield Frame(ERROR_FRAME_INDEX, memoryview(bytes(MAX_ERROR_BYTES + 1)))

    async def scenario():
        handlers = {"call": raise_long_error, "download": send_large_error_frame}
        async with start_pair(tmp_path, **handlers) as pair:
            with pytest.raises(RequestError, match="not_found") as raised:
                await send_request(pair.network, pair.address, "call")
            assert len(raised.value.detail) == MAX_DETAIL_LENGTH
            with pytest.raises(RequestError, match="too_large: an error frame"):
                await send_request(pair.network, pair.address, "download")

    asyncio.run(scenario())


def test_oversized_handshake_is_closed(tmp_path):
    async def scenario():
        async with start_pair(tmp_path) as pair:
            directory = pair.credentials.directory
            context = create_standard_context(directory, directory)
            context.set_alpn_protocols([f"{index:0200}" for index in range(200)])
            with pytest.raises((ConnectionError, ssl.SSLError)):
                async with open_raw_connection(pair, context):
                    pass

    asyncio.run(scenario())


def test_requests_in_progress_are_limited_and_never_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr(site_connections, "MAX_CONNECTIONS", 3)
    monkeypatch.setattr(site_connections, "HALF_OPEN_SECONDS", 1)

    async def scenario():
        barrier, released = asyncio.Barrier(4), asyncio.Event()

        async def wait_for_release(peer, request):
            await barrier.wait()
            await released.wait()
            return request

        async with start_pair(tmp_path, call=wait_for_release) as pair:
            calls = asyncio.gather(
                *(pair.network.call(pair.address, CALL, Text(), 10) for _ in range(3))
            )
            await barrier.wait()
            await asyncio.sleep(1.1)
            with pytest.raises(RequestError, match="rate_limited"):
                await send_request(pair.network, pair.address, "download")
            released.set()
            assert await calls == [Text()] * 3

    asyncio.run(scenario())


@pytest.mark.parametrize(("connection_limit", "upload_limit"), [(2, 9), (9, 2)])
def test_half_open_uploads_release_the_limits_of_their_site(
    tmp_path, monkeypatch, connection_limit, upload_limit
):
    monkeypatch.setattr(site_connections, "MAX_CONNECTIONS", connection_limit)
    monkeypatch.setattr(site_connections, "HALF_OPEN_SECONDS", 0.5)
    readers = set()

    async def limit_uploads(peer, request, reader):
        if len(readers) >= upload_limit:
            raise RequestError(ErrorCode.RATE_LIMITED, "too many uploads")
        readers.add(reader)
        try:
            return await discard_frames(peer, request, reader)
        finally:
            readers.remove(reader)

    async def scenario():
        async with contextlib.AsyncExitStack() as stack, asyncio.timeout(10):
            pair = await stack.enter_async_context(start_pair(tmp_path, upload=limit_uploads))
            for _ in range(2):
                _, writer = await stack.enter_async_context(open_raw_connection(pair))
                writer.write(ENDLESS_UPLOAD)
            while len(readers) < 2:
                await asyncio.sleep(0.01)
            await asyncio.sleep(0.6)
            with contextlib.suppress(RequestError):
                await send_request(pair.network, pair.address, "upload")
            assert await send_request(pair.network, pair.address, "upload") == Text()
            assert not readers

    asyncio.run(scenario())


def test_forked_child_closes_its_sockets_and_leaves_those_of_the_parent(tmp_path):
    async def scenario():
        async with start_pair(tmp_path) as pair:
            await send_request(pair.network, pair.address, "call")
            (stream,) = pair.network.pool._idle_streams[pair.address]
            if (process_id := os.fork()) == 0:
                stream.close()
                os._exit(stream._socket.fileno() + 1)
            assert os.waitpid(process_id, 0)[1] == 0
            reply = await send_request(pair.network, pair.address, "call")
            assert reply == EXPECTED_RESULTS["call"]
            assert pair.network.pool._idle_streams[pair.address] == [stream]

    asyncio.run(scenario())


def test_write_after_the_peer_has_closed_raises_no_signal(tmp_path, record_loops):
    async def scenario():
        sessions = (
            create_session(issue_credentials(tmp_path, SITE).context, "unused"),
            create_session(issue_credentials(tmp_path, WORKER).context, None),
        )
        sender, receiver = map(TlsStream, socket.socketpair(), sessions, "ab", (10, 10))
        handshakes = [asyncio.create_task(end.perform_handshake()) for end in (sender, receiver)]
        await asyncio.gather(*handshakes)
        receiver.close()
        with contextlib.closing(sender), pytest.raises(RequestError, match="Broken pipe"):
            await sender.write(b"", bytes(1 << 20))

    signal_numbers = []
    old_handler = signal.signal(signal.SIGPIPE, lambda number, _: signal_numbers.append(number))
    try:
        asyncio.run(scenario())
    finally:
        signal.signal(signal.SIGPIPE, old_handler)
    assert not signal_numbers

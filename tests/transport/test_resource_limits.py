"""The limits below the request layer."""

import asyncio
import contextlib
import socket

import pytest

from blockfed.protocol.errors import RequestError
from blockfed.transport.connections import handshakes
from blockfed.transport.connections.session import TlsError
from blockfed.transport.connections.session_factory import create_session
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.http import client, server
from tests.transport.harness import (
    EXPECTED_RESULTS,
    SITE,
    WORKER,
    Relay,
    issue_credentials,
    open_raw_connection,
    send_request,
    start_pair,
)


@pytest.mark.parametrize("record_bytes", [1, 200])
def test_read_fails_only_if_its_records_are_mostly_overhead(tmp_path, record_loops, record_bytes):
    sender = create_session(issue_credentials(tmp_path, SITE).context, "unused")
    receiver = create_session(issue_credentials(tmp_path, WORKER).context, None)
    sockets, record_count = socket.socketpair(), 2000

    async def perform_handshakes():
        streams = map(TlsStream, sockets, (sender, receiver), "ab", (10, 10))
        await asyncio.gather(*(stream.perform_handshake() for stream in streams))

    with sockets[0], sockets[1], socket.socket() as unconnected_socket:
        asyncio.run(perform_handshakes())
        payload = memoryview(bytes(record_bytes))
        records = []  # each send fails and leaves its record, so one system call can queue many
        for _ in range(record_count):
            with contextlib.suppress(OSError):
                sender.send_payload(unconnected_socket, b"", payload)
            records.append(sender.unsent_ciphertext)
            sender.unsent_ciphertext = b""
        sent_size = sockets[0].send(b"".join(records))
        buffer = memoryview(bytearray(1 << 20))

        if record_bytes == 1:
            with pytest.raises(TlsError, match="too little payload"):
                receiver.receive_into(sockets[1], buffer)
        else:
            expected_size = sent_size // len(records[0]) * record_bytes
            assert receiver.receive_into(sockets[1], buffer) == expected_size > 100_000


def test_connection_is_replaced_before_the_usage_limit_of_its_key(tmp_path, monkeypatch):
    async def scenario():
        async with start_pair(tmp_path) as pair, Relay(pair.address) as relay:
            for limit, expected_connection_count in [(1000, 1), (1000, 1), (300, 2)]:
                monkeypatch.setattr(server, "MAX_CONNECTION_BYTES", limit)
                assert await send_request(pair.network, relay.address, "call")
                assert len(relay.first_messages) == expected_connection_count

    asyncio.run(scenario())


def test_host_with_the_most_pending_handshakes_loses_its_oldest(tmp_path, monkeypatch):
    monkeypatch.setattr(handshakes, "MAX_PENDING_HANDSHAKES", 4)

    async def is_closed(reader):
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(reader.read(), 1) == b""
        return False

    async def scenario():
        async with start_pair(tmp_path) as pair, Relay(pair.address) as relay:
            await send_request(pair.network, relay.address, "call")
            connections = [
                await asyncio.open_connection("127.0.0.1", pair.address.port, local_addr=(host, 0))
                for host in ["127.0.0.2", *["127.0.0.1"] * 5]
            ]

            assert (
                await send_request(pair.network, pair.address, "call") == EXPECTED_RESULTS["call"]
            )

            states = await asyncio.gather(*(is_closed(reader) for reader, _ in connections))
            assert states == [False, True, True, True, False, False]
            await send_request(pair.network, relay.address, "call")
            assert len(relay.first_messages) == 1  # the authenticated connection stayed open
            for _, writer in connections:
                writer.close()

    asyncio.run(scenario())


def test_connection_without_a_handshake_times_out(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "HANDSHAKE_TIMEOUT_SECONDS", 0.01)

    async def read_until_closed():
        async with start_pair(tmp_path) as pair:
            reader, writer = await asyncio.open_connection(pair.address.host, pair.address.port)
            with contextlib.closing(writer):
                return await asyncio.wait_for(reader.read(), 30)

    assert asyncio.run(read_until_closed()) == b""


def test_idle_connection_times_out(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "KEEPALIVE_TIMEOUT_SECONDS", 0.01)

    async def read_until_closed():
        async with start_pair(tmp_path) as pair, open_raw_connection(pair) as (reader, _):
            return await asyncio.wait_for(reader.read(), 30)

    assert asyncio.run(read_until_closed()) == b""


def test_client_refuses_an_oversized_reply(tmp_path, monkeypatch):
    monkeypatch.setattr(client, "MAX_REPLY_BYTES", 10)

    async def send_call():
        async with start_pair(tmp_path) as pair:
            await send_request(pair.network, pair.address, "call")

    with pytest.raises(RequestError, match="too_large: the reply"):
        asyncio.run(send_call())

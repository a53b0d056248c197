"""On a long path, a site sends an upload's first frames before the server's `100 Continue`."""

import asyncio

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Frame
from blockfed.transport.http import request_handler
from blockfed.transport.http.upload_body import START_BYTES
from tests.transport.harness import (
    UPLOAD,
    Relay,
    Text,
    generate_frames,
    generate_frames_forever,
    read_frames,
    send_request,
    start_pair,
)


@pytest.fixture(autouse=True)
def long_path(monkeypatch):
    monkeypatch.setattr("blockfed.transport.http.client.HttpNetwork.has_long_path", lambda _: True)


def test_small_upload_is_complete_before_any_reply(tmp_path, monkeypatch):
    monkeypatch.setattr(request_handler, "CONTINUE_HEAD", b"")

    async def run():
        async with start_pair(tmp_path) as pair:
            frames = generate_frames([bytes(5000)] * 2)
            assert await pair.network.upload(pair.address, UPLOAD, Text(), frames, 10) == Text(
                text="2"
            )

    asyncio.run(run())


@pytest.mark.parametrize("frame_bytes", [0, 1000, START_BYTES // 2, 16 * START_BYTES])
def test_each_frame_arrives_once_after_a_dead_pooled_connection(tmp_path, frame_bytes):
    received = []

    async def record_frames(peer, request, reader):
        received.append(await read_frames(reader))
        return request

    async def generate_from_one_buffer():
        buffer = bytearray(frame_bytes)
        for index in range(4):
            buffer[:] = bytes([index]) * frame_bytes
            yield Frame(index, memoryview(buffer))

    async def run():
        async with start_pair(tmp_path, upload=record_frames) as pair, Relay(pair.address) as relay:
            await send_request(pair.network, relay.address, "call")
            relay.reset_count = 1
            request, frames = Text(text="grant"), generate_from_one_buffer()
            assert await pair.network.upload(relay.address, UPLOAD, request, frames, 10) == request
            assert len(relay.first_messages) == 2

    asyncio.run(run())
    assert received == [[(index, bytes([index]) * frame_bytes) for index in range(4)]]


@pytest.mark.parametrize("handler_name", ["check_peer", "upload"])
@pytest.mark.parametrize("is_endless", [False, True])
def test_refusal_reaches_the_site(tmp_path, handler_name, is_endless):
    def refuse_request(*arguments):
        raise RequestError(ErrorCode.FORBIDDEN, "the site is revoked")

    async def run():
        async with start_pair(tmp_path, **{handler_name: refuse_request}) as pair:
            frames = generate_frames_forever() if is_endless else generate_frames([b"a"])
            with pytest.raises(RequestError, match="the site is revoked"):
                await pair.network.upload(pair.address, UPLOAD, Text(), frames, 10)

    asyncio.run(run())

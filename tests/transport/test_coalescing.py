import asyncio
import selectors
import socket

import pytest

from blockfed.transport.connections import coalescing
from blockfed.transport.connections.coalescing import MAX_WATERMARK_BYTES, ReadCoalescer
from blockfed.transport.connections.session import RECORD_BYTES
from tests.transport.harness import UPLOAD, Relay, Text, generate_frames, start_pair

pytestmark = pytest.mark.skipif(not coalescing.IS_SUPPORTED, reason="needs Linux")

TIMEOUT_SECONDS = 60


def test_input_below_the_watermark_is_reported_only_after_the_delay():
    async def receive_one_byte(sender, receiver):
        ReadCoalescer(receiver).record_read(0, MAX_WATERMARK_BYTES)
        sender.send(b"a")
        with selectors.DefaultSelector() as selector:
            selector.register(receiver, selectors.EVENT_READ)
            assert not selector.select(0.05)  # this blocks the timer too
        is_readable = asyncio.Event()
        asyncio.get_running_loop().add_reader(receiver, is_readable.set)
        await asyncio.wait_for(is_readable.wait(), TIMEOUT_SECONDS)

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        asyncio.run(receive_one_byte(sender, receiver))


@pytest.mark.usefixtures("record_loops")
def test_end_of_a_payload_needs_neither_the_timer_nor_further_input(tmp_path, monkeypatch):
    monkeypatch.setattr(coalescing, "MAX_DELAY_SECONDS", 100 * TIMEOUT_SECONDS)
    boundaries = (RECORD_BYTES, 4 * RECORD_BYTES, MAX_WATERMARK_BYTES, 3 * MAX_WATERMARK_BYTES)
    sizes = [boundary + offset for boundary in boundaries for offset in (-1, 0, 1, 2000)]
    received_sizes = asyncio.Queue()

    async def receive_frames(peer, request, reader):
        while await reader.read_header():
            received_sizes.put_nowait(len(await reader.read_payload()))
        return Text(text="complete")

    async def send_after_each_receipt():
        async for frame in generate_frames(map(bytes, sizes)):
            yield frame
            assert await asyncio.wait_for(received_sizes.get(), TIMEOUT_SECONDS) == len(
                frame.payload
            )

    async def upload_through_relay():
        async with (
            start_pair(tmp_path, upload=receive_frames) as pair,
            Relay(pair.address) as relay,
        ):
            frames = send_after_each_receipt()
            return await pair.network.upload(relay.address, UPLOAD, Text(), frames, TIMEOUT_SECONDS)

    assert asyncio.run(upload_through_relay()).text == "complete"

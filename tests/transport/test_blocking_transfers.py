"""On a short path, a transfer thread waits for its socket inside the native record loops."""

import asyncio
import random

import pytest

from blockfed.protocol.errors import RequestTimeoutError
from blockfed.transport.http import client
from blockfed.transport.threaded import ThreadedNetwork, run_transfer
from tests.transport.harness import (
    DOWNLOAD,
    UPLOAD,
    Text,
    generate_frames,
    read_frames,
    start_pair,
    wait_forever,
)

PAYLOADS = [random.Random(size).randbytes(size) for size in (8 << 20, 0, 100, 16_385, 4 << 20)]


@pytest.fixture(autouse=True)
def assume_short_path(monkeypatch):
    monkeypatch.setattr(client, "LONG_ROUND_TRIP_SECONDS", 3600)


def run_on_thread(directory, transfer, **handlers):
    async def run_with_server():
        async with (
            start_pair(directory, **handlers) as pair,
            ThreadedNetwork(pair.credentials) as network,
        ):
            network.start_threads(1)
            return await run_transfer(network, pair.address, lambda n: transfer(n, pair.address))

    return asyncio.run(run_with_server())


def test_frames_arrive_whole_while_the_peer_pauses(tmp_path):
    received_payloads = []

    async def receive_slowly(peer, request, reader):
        while await reader.read_header():
            await asyncio.sleep(0.03)
            received_payloads.append(bytes(await reader.read_payload()))
        return Text()

    async def echo_payloads(network, address):
        await network.upload(address, UPLOAD, Text(), generate_frames(PAYLOADS), 60)
        async with network.download(address, DOWNLOAD, Text(), 60) as reader:
            return await read_frames(reader)

    frames = run_on_thread(
        tmp_path,
        echo_payloads,
        upload=receive_slowly,
        download=lambda *_: generate_frames(received_payloads),
    )

    assert frames == list(enumerate(PAYLOADS))


def test_upload_to_a_stalled_peer_times_out(tmp_path):
    async def send_payloads(network, address):
        await network.upload(address, UPLOAD, Text(), generate_frames(PAYLOADS), 0.3)

    with pytest.raises(RequestTimeoutError):
        run_on_thread(tmp_path, send_payloads, upload=wait_forever)

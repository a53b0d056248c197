import asyncio
import contextlib

import pytest

from blockfed.protocol.rpc import Address, Empty, Frame
from blockfed.protocol.sites import GET_PROFILE, READ_CHUNKS, STAGE_CHUNKS
from blockfed.simulation.links import Link, LinkNetwork
from tests.virtual_time import VirtualTimeLoop

ADDRESS = Address(node="worker", host="127.0.0.1", port=1)
PAYLOAD = memoryview(bytes(1000))


class InstantNetwork:
    def __init__(self):
        self.longest_frame_gap = 0

    def open_idle_connections(self, address, count):
        pass

    async def call(self, address, endpoint, request, timeout):
        return Empty()

    async def upload(self, address, endpoint, request, frames, timeout):
        loop = asyncio.get_running_loop()
        previous_time = loop.time()
        async for _ in frames:
            self.longest_frame_gap = max(self.longest_frame_gap, loop.time() - previous_time)
            previous_time = loop.time()

    @contextlib.asynccontextmanager
    async def download(self, address, endpoint, request, timeout):
        yield self

    async def read_payload(self):
        return PAYLOAD


def measure_virtual_seconds(*coroutines):
    with contextlib.closing(VirtualTimeLoop()) as loop:
        loop.run_until_complete(asyncio.gather(*map(loop.create_task, coroutines)))
    return loop.time()


async def upload_frames(network, frame_count):
    async def generate_frames():
        for index in range(frame_count):
            yield Frame(index, PAYLOAD)

    await network.upload(ADDRESS, STAGE_CHUNKS, Empty(), generate_frames(), 10)


async def download_frames(network, frame_count):
    async with network.download(ADDRESS, READ_CHUNKS, Empty(), 10) as reader:
        for _ in range(frame_count):
            await reader.read_payload()


@pytest.mark.parametrize("transfer", [upload_frames, download_frames])
def test_parallel_streams_share_the_links_rate(transfer):
    network = LinkNetwork(InstantNetwork(), Link(10_000, 0), len(PAYLOAD))

    seconds = measure_virtual_seconds(*(transfer(network, 25) for _ in range(4)))

    assert seconds == pytest.approx(10)
    assert network.uplink.byte_count + network.downlink.byte_count == 100_000


def test_idle_time_earns_no_credit():
    network = LinkNetwork(InstantNetwork(), Link(10_000, 0), len(PAYLOAD))

    async def upload_twice():
        await upload_frames(network, 10)
        await asyncio.sleep(100)
        await upload_frames(network, 10)

    assert measure_virtual_seconds(upload_twice()) == pytest.approx(102)


def test_only_a_new_connection_pays_for_a_handshake():
    network = LinkNetwork(InstantNetwork(), Link(10_000, 0.1), len(PAYLOAD))

    def measure_call():
        return measure_virtual_seconds(network.call(ADDRESS, GET_PROFILE, Empty(), 10))

    assert [measure_call(), measure_call()] == pytest.approx([0.3, 0.1])
    network.clear_connections()
    assert measure_call() == pytest.approx(0.3)


@pytest.mark.parametrize(("delay_seconds", "expected_seconds"), [(0.05, 0.3), (1, 1.1)])
def test_early_handshake_overlaps_other_work(delay_seconds, expected_seconds):
    network = LinkNetwork(InstantNetwork(), Link(10_000, 0.1), len(PAYLOAD))

    async def connect_and_call():
        network.open_idle_connections(ADDRESS, 1)
        await asyncio.sleep(delay_seconds)
        await network.call(ADDRESS, GET_PROFILE, Empty(), 10)

    assert measure_virtual_seconds(connect_and_call()) == pytest.approx(expected_seconds)


def test_slow_link_does_not_leave_an_open_stream_silent():
    inner = InstantNetwork()
    network = LinkNetwork(inner, Link(500, 0), len(PAYLOAD))

    seconds = measure_virtual_seconds(*(upload_frames(network, 3) for _ in range(8)))

    assert seconds == pytest.approx(48)
    assert inner.longest_frame_gap == pytest.approx(2)

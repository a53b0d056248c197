"""State that transfer threads share. Events force each interleaving."""

import asyncio
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.rpc import Address
from blockfed.transport import tls, transfers
from blockfed.transport.links.connection_limit import ConnectionLimiter, Priority
from blockfed.transport.threaded import ThreadedNetwork
from tests.transport.harness import SITE, issue_credentials

ADDRESSES = [Address(node=f"worker-{index}", host="127.0.0.1", port=1) for index in range(4)]
TIMEOUT = 60

pytestmark = pytest.mark.usefixtures("frequent_thread_switches")


@pytest.fixture
def network(tmp_path):
    network = ThreadedNetwork(issue_credentials(tmp_path, SITE))
    network.pool.path.round_trip_seconds = 0.06  # allows several streams to one worker
    network.start_threads(4)
    yield network
    asyncio.run(network.close())


def test_streams_that_a_timeout_cancels_end_before_the_transfer_returns(network):
    is_started, ended_streams = threading.Event(), []

    async def transfer_items(address, batch, _):
        if batch.stream_index == 0:
            assert is_started.wait(TIMEOUT)
            raise RequestTimeoutError(ErrorCode.UNREACHABLE, "no progress")
        try:
            is_started.set()
            await asyncio.Event().wait()
        finally:
            await asyncio.sleep(0.1)
            ended_streams.append(batch.stream_index)

    groups = {ADDRESSES[0]: range(8)}
    errors = asyncio.run(
        transfers.run_transfers(network, groups, transfer_items, streams_per_worker=2)
    )

    assert list(errors) == ADDRESSES[:1]
    assert ended_streams == [1]


def test_cancellation_abandons_a_blocked_thread(network, monkeypatch):
    monkeypatch.setattr(transfers, "CANCELLATION_TIMEOUT_SECONDS", 0.01)
    is_blocked, is_released, results = threading.Event(), threading.Event(), []

    async def block_thread(*_):
        is_blocked.set()
        results.append(is_released.wait(TIMEOUT))

    async def cancel_transfer():
        task = asyncio.create_task(
            transfers.run_transfers(network, {ADDRESSES[0]: [0]}, block_thread)
        )
        assert await asyncio.to_thread(is_blocked.wait, TIMEOUT)
        task.cancel()
        await asyncio.wait([task])
        return task

    try:
        assert asyncio.run(cancel_transfer()).cancelled()
        assert not results
    finally:
        is_released.set()


@pytest.mark.parametrize("is_streamed", [False, True])
def test_each_item_succeeds_once_unless_its_worker_is_reported(network, is_streamed):
    groups = {address: range(index, 400, 4) for index, address in enumerate(ADDRESSES)}
    generator, delivered_items = random.Random(0), []

    async def transfer_items(address, batch, _):
        items = []
        for item in batch:
            await asyncio.sleep(0)
            if address != ADDRESSES[0] and generator.random() < 0.01:
                raise RequestError(ErrorCode.UNREACHABLE, "connection reset")
            items.append(item)
        delivered_items.extend(items)

    for _ in range(20):
        delivered_items.clear()
        errors = asyncio.run(
            transfers.run_transfers(network, groups, transfer_items, is_streamed=is_streamed)
        )

        counts = Counter(delivered_items)
        assert set(counts.values()) == {1}
        for address in groups.keys() - errors.keys():
            assert counts.keys() >= set(groups[address])


def test_simultaneous_failures_lower_the_limit_once():
    limiter = ConnectionLimiter()
    for _ in range(4):
        asyncio.run(limiter.acquire_slot(Priority.TRANSFER))

    with ThreadPoolExecutor() as executor:
        generations = list(executor.map(limiter.lower_limit, [limiter.generation] * 3))

    assert limiter.get_limit() == 4
    assert Counter(generations) == {limiter.generation: 1, None: 2}


def test_renewed_certificate_is_not_visible_before_its_context(tmp_path, monkeypatch):
    credentials = issue_credentials(tmp_path, SITE)
    old_certificate, old_context = credentials.certificate, credentials.context
    renewed = issue_credentials(tmp_path, SITE)
    create_context, visible_certificates = tls._create_context, []

    def record_certificate(*arguments):
        visible_certificates.append(credentials.certificate)
        return create_context(*arguments)

    monkeypatch.setattr(tls, "_create_context", record_certificate)

    assert credentials.is_being_replaced(old_context)
    assert set(visible_certificates) == {old_certificate}
    assert credentials.certificate == renewed.certificate

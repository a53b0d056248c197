import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from blockfed.client.early_connections import EarlyConnector
from blockfed.concurrency import get_monotonic_time, run_all
from blockfed.protocol.rpc import Address
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.links.connection_limit import MIN_SPARE_SLOT_COUNT
from blockfed.transport.links.stream_count import INITIAL_STREAM_COUNT
from blockfed.transport.threaded import ThreadedNetwork
from blockfed.transport.transfers import prepare_transfers, run_transfers
from tests.transport.harness import (
    EXPECTED_RESULTS,
    SITE,
    Relay,
    Text,
    issue_credentials,
    send_request,
    start_pair,
)
from tests.virtual_time import run_in_virtual_time


def set_long_path(network):
    path = network.pool.path
    path.round_trip_seconds, path.handshake_seconds = 10, 20
    path.record_connection = lambda *_: None


@contextlib.asynccontextmanager
async def start_relayed_pair(directory, **handlers):
    async with start_pair(directory, **handlers) as pair, Relay(pair.address) as relay:
        set_long_path(pair.network)
        yield pair.network, relay


async def wait_for_attempts(network):
    await asyncio.gather(*network.pool._early_attempts, return_exceptions=True)
    await asyncio.sleep(0)


@pytest.mark.parametrize("is_finished", [True, False], ids=["idle", "during_the_handshake"])
@pytest.mark.parametrize("kind", EXPECTED_RESULTS)
def test_requests_use_the_early_connections(tmp_path, kind, is_finished):
    async def run():
        async with start_relayed_pair(tmp_path) as (network, relay):
            for _ in range(2):
                network.open_idle_connections(relay.address, 3)
                if is_finished:
                    await wait_for_attempts(network)
            results = await run_all(send_request(network, relay.address, kind) for _ in range(3))
            return results, len(relay.first_messages)

    assert asyncio.run(run()) == ([EXPECTED_RESULTS[kind]] * 3, 3)


@pytest.mark.parametrize("is_upload", [True, False])
def test_each_stream_finds_a_connection_on_its_own_thread(tmp_path, is_upload):
    barrier = asyncio.Barrier(INITIAL_STREAM_COUNT)

    async def wait_for_all_streams(*arguments):
        await barrier.wait()
        return Text()

    async def send_batch(address, batch, network):
        await send_request(network, address, "call")

    async def run():
        async with (
            start_relayed_pair(tmp_path, call=wait_for_all_streams) as (other, relay),
            ThreadedNetwork(other.credentials) as network,
        ):
            set_long_path(network)
            network.start_threads(3)
            prepare_transfers(network, [relay.address], is_upload)
            async with asyncio.timeout(60):
                while network.pool.limiter._count_open_slots() < INITIAL_STREAM_COUNT:
                    await asyncio.sleep(0.01)
            groups = {relay.address: range(INITIAL_STREAM_COUNT)}
            assert await run_transfers(network, groups, send_batch, is_streamed=is_upload) == {}
            return len(relay.first_messages)

    assert asyncio.run(run()) == INITIAL_STREAM_COUNT


@pytest.mark.parametrize(
    ("limit", "earlier_count", "expected_count"),
    [(None, 0, MIN_SPARE_SLOT_COUNT), (None, 12, 12), (20, 12, 0)],
)
def test_early_connections_stay_within_the_proven_count(
    tmp_path, limit, earlier_count, expected_count
):
    async def run():
        async with start_relayed_pair(tmp_path) as (network, relay):
            await run_all(
                send_request(network, relay.address, "call") for _ in range(earlier_count)
            )
            await network.close()
            if limit:
                network.pool.limiter.set_limit(limit)
            network.open_idle_connections(relay.address, 50)
            await wait_for_attempts(network)
            return len(relay.first_messages) - earlier_count

    assert asyncio.run(run()) == expected_count


@pytest.mark.parametrize("end", ["reset", "close"])
def test_ended_attempt_leaves_no_slot_and_no_limit(tmp_path, end):
    async def run():
        async with start_relayed_pair(tmp_path) as (network, relay):
            relay.reset_count = 4 if end == "reset" else 0
            network.open_idle_connections(relay.address, 4)
            if end == "close":
                await network.close()
            await wait_for_attempts(network)
            assert not network.pool.limiter._slots
            assert not network.pool.limiter.has_known_limit
            return await send_request(network, relay.address, "call")

    assert asyncio.run(run()) == EXPECTED_RESULTS["call"]


def test_site_under_a_limit_does_not_ask_for_the_deadline(tmp_path):
    network = HttpNetwork(issue_credentials(tmp_path, SITE))
    set_long_path(network)
    network.pool.limiter.set_limit(1)
    leader = SimpleNamespace(network=network, load_factor=1, call=AsyncMock())

    async def wait_for_version():
        connector = EarlyConnector(leader)
        connector.worker_addresses = [Address(node="worker", host="127.0.0.1", port=1)]
        connector.start_waiting()
        await asyncio.sleep(600)
        connector.stop_waiting()

    run_in_virtual_time(wait_for_version())

    leader.call.assert_not_called()


@pytest.mark.parametrize(
    ("settings", "expected_times"),
    [
        pytest.param({}, [0, 295], id="deadline"),
        pytest.param({"is_paused": True}, [0], id="paused"),
        pytest.param({"has_long_path": False}, [], id="datacenter"),
        pytest.param({"load_factor": 2}, [], id="many_sites"),
    ],
)
def test_waiting_site_connects_at_once_and_before_the_deadline(settings, expected_times):
    times = []

    async def get_round(*arguments):
        is_paused = settings.get("is_paused", False)
        return SimpleNamespace(is_paused=is_paused, seconds_to_deadline=300 - get_monotonic_time())

    async def run():
        network = SimpleNamespace(
            has_long_path=lambda: settings.get("has_long_path", True),
            open_idle_connections=lambda *_: times.append(get_monotonic_time()),
        )
        load_factor = settings.get("load_factor", 1)
        leader = SimpleNamespace(network=network, load_factor=load_factor, call=get_round)
        connector = EarlyConnector(leader)
        connector.worker_addresses = [Address(node="worker", host="127.0.0.1", port=1)]
        connector.start_waiting()
        connector.start_waiting()
        await asyncio.sleep(302)
        connector.stop_waiting()
        await asyncio.sleep(1000)

    run_in_virtual_time(run())

    assert times == pytest.approx(expected_times)

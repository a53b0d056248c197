import asyncio
import math
from collections import Counter
from unittest.mock import AsyncMock

import pytest

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.rpc import Address
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.links import stream_count
from blockfed.transport.transfers import run_transfers
from tests.transport.harness import SITE, Relay, issue_credentials, send_request, start_pair
from tests.virtual_time import run_in_virtual_time

each_mode = pytest.mark.parametrize("is_streamed", [False, True])


class Recorder:
    """A transfer that records its items, and whose `check_stream` may fail a stream."""

    def __init__(self, directory, worker_count, round_trip_seconds=0.06, **network_options):
        self.network = HttpNetwork(issue_credentials(directory, SITE), **network_options)
        self.network.pool.measure_queue_seconds = AsyncMock(return_value=math.inf)
        self.network.pool.path.round_trip_seconds = round_trip_seconds
        self.groups = {
            Address(node=f"worker-{i}", host="127.0.0.1", port=1): range(i, 128, worker_count)
            for i in range(worker_count)
        }
        self.items, self.stream_counts, self.peak_count = [], Counter(), 0

    async def check_stream(self, address):
        pass

    async def transfer_items(self, address, items, network):
        self.stream_counts[address] += 1
        self.peak_count = max(self.peak_count, self.stream_counts.total())
        try:
            await self.check_stream(address)
            for item in items:
                assert item in self.groups[address]
                await asyncio.sleep(0.001)
                self.items.append(item)
        finally:
            self.stream_counts[address] -= 1

    def run(self, is_streamed):
        transfers = run_transfers(
            self.network, self.groups, self.transfer_items, is_streamed=is_streamed
        )
        return run_in_virtual_time(asyncio.wait_for(transfers, 30))


@each_mode
@pytest.mark.parametrize("worker_count", [1, 3, 64])
def test_stream_count_is_independent_of_the_worker_count(
    tmp_path, monkeypatch, worker_count, is_streamed
):
    monkeypatch.setattr(stream_count, "MIN_INTERVAL_SECONDS", 60)
    recorder = Recorder(tmp_path, worker_count)

    assert recorder.run(is_streamed) == {}
    assert sorted(recorder.items) == list(range(128))
    assert recorder.peak_count == stream_count.INITIAL_STREAM_COUNT


@pytest.mark.parametrize(
    ("saturating_count", "queue_seconds", "expected_count", "expected_peak"),
    [(9, 0, 8, 16), (99, 0, 16, 16), (99, 1, 8, 8)],
)
def test_stream_count_grows_while_the_throughput_does(
    tmp_path, monkeypatch, saturating_count, queue_seconds, expected_count, expected_peak
):
    recorder, byte_count, time_seconds = Recorder(tmp_path, 4), 0, 0
    recorder.groups = dict.fromkeys(recorder.groups, range(2000))
    path = recorder.network.pool.path

    def count_bytes():
        nonlocal byte_count, time_seconds
        byte_count += min(recorder.stream_counts.total(), saturating_count)
        time_seconds += 1
        return byte_count

    monkeypatch.setattr(path.meter, "count_bytes", count_bytes)
    monkeypatch.setattr(path.meter, "read_queue_seconds", lambda: queue_seconds)
    monkeypatch.setattr(stream_count, "get_monotonic_time", lambda: time_seconds)
    monkeypatch.setattr(stream_count, "MIN_INTERVAL_SECONDS", 0.005)

    assert recorder.run(True) == {}
    assert sorted(recorder.items) == sorted([*range(2000)] * 4)
    path.uploads.reset_count(0, is_sent_by_relay=False)  # discards a step that is not yet confirmed
    assert (path.uploads.stream_count, recorder.peak_count) == (expected_count, expected_peak)


@each_mode
@pytest.mark.parametrize(("window_mib", "expected_count"), [(2, 8), (9.1, 12), (100, 32)])
def test_transfer_starts_with_a_stream_count_for_the_last_window(
    tmp_path, monkeypatch, window_mib, expected_count, is_streamed
):
    monkeypatch.setattr(stream_count, "MIN_INTERVAL_SECONDS", 60)
    recorder = Recorder(tmp_path, 4)
    recorder.groups = dict.fromkeys(recorder.groups, range(2000))
    path = recorder.network.pool.path
    path.handshake_seconds, rate = 0.3, window_mib * 2**20 / 0.15
    monkeypatch.setattr(path.meter, "count_bytes", lambda: rate * get_monotonic_time())

    def measure_stream_count(is_streamed):
        recorder.peak_count = 0
        assert recorder.run(is_streamed) == {}
        return recorder.peak_count

    assert measure_stream_count(is_streamed) == stream_count.INITIAL_STREAM_COUNT
    rate = 1  # the opposite direction is slow, which only its own first transfer shows
    assert measure_stream_count(not is_streamed) == expected_count
    assert measure_stream_count(not is_streamed) == stream_count.INITIAL_STREAM_COUNT
    assert measure_stream_count(is_streamed) == expected_count


@each_mode
@pytest.mark.parametrize("round_trip_seconds", [0.06, 0.3])
@pytest.mark.parametrize("relay", ["gateway", "proxy", "excluded proxy"])
def test_relay_sends_over_fewer_streams_unless_the_round_trip_is_long(
    tmp_path, monkeypatch, relay, round_trip_seconds, is_streamed
):
    monkeypatch.setenv("https_proxy", "proxy.invalid" if "proxy" in relay else "")
    monkeypatch.setenv("no_proxy", "*" if relay == "excluded proxy" else "")
    monkeypatch.setattr(stream_count, "MIN_INTERVAL_SECONDS", 60)
    gateway = ("gateway.invalid", 1) if relay == "gateway" else None
    recorder = Recorder(tmp_path, 4, gateway=gateway, use_environment_proxy=True)
    recorder.network.pool.path.handshake_seconds = 2 * round_trip_seconds
    is_reduced = relay == ("proxy" if is_streamed else "gateway") and round_trip_seconds == 0.06

    assert recorder.run(is_streamed) == {}
    assert sorted(recorder.items) == list(range(128))
    assert recorder.peak_count == (4 if is_reduced else 8)


@pytest.mark.parametrize(("probed_seconds", "expected_counts"), [(0, [8, 4]), (0.05, [])])
def test_probed_queue_prevents_further_streams(monkeypatch, probed_seconds, expected_counts):
    monkeypatch.setattr(stream_count, "MIN_INTERVAL_SECONDS", 0.001)
    controller, counts = stream_count.StreamCountController(), []
    controller.reset_count(0, is_sent_by_relay=True)
    probe = AsyncMock(side_effect=[probed_seconds, EOFError])
    meter = stream_count.TrafficMeter()

    with pytest.raises(EOFError):
        asyncio.run(controller.run(meter, 0, probe, lambda: counts.append(controller.stream_count)))

    assert counts == expected_counts


def test_handshake_measures_a_queue_unless_connections_are_limited(tmp_path):
    async def run():
        async with start_pair(tmp_path) as pair, Relay(pair.address) as relay:
            pool = pair.network.pool
            await send_request(pair.network, relay.address, "call")
            pool.path.handshake_seconds, relay.delay_seconds = 0, 0.1
            assert await pool.measure_queue_seconds(relay.address) >= 0.05
            assert len(relay.first_messages) == 2

            pool.limiter.set_limit(4)
            assert await pool.measure_queue_seconds(relay.address) == math.inf
            assert len(relay.first_messages) == 2

    asyncio.run(run())


def test_short_path_has_one_stream_for_each_worker(tmp_path):
    recorder = Recorder(tmp_path, 2, round_trip_seconds=0.0002)

    assert recorder.run(False) == {}
    assert recorder.peak_count == 2


@pytest.mark.parametrize(("limit", "expected_count"), [(1, 1), (2, 2), (4, 3)])
def test_streams_stay_within_the_connection_limit(tmp_path, limit, expected_count):
    recorder = Recorder(tmp_path, 4)
    recorder.network.pool.limiter.set_limit(limit)

    assert recorder.run(True) == {}
    assert sorted(recorder.items) == list(range(128))
    assert recorder.peak_count == expected_count


@each_mode
def test_refused_streams_leave_their_items_to_the_others(tmp_path, is_streamed):
    recorder = Recorder(tmp_path, 1)

    async def refuse_third_stream(address):
        if recorder.stream_counts[address] > 2:
            raise RequestError(ErrorCode.RATE_LIMITED, "too many streams")

    recorder.check_stream = refuse_third_stream

    assert recorder.run(is_streamed) == {}
    assert sorted(recorder.items) == list(range(128))


@each_mode
def test_one_timeout_ends_every_stream_of_its_worker_only(tmp_path, is_streamed):
    recorder = Recorder(tmp_path, 2)
    stalled_address, other_address = recorder.groups
    error = RequestTimeoutError(ErrorCode.UNREACHABLE, "no progress")

    async def stall_stream(address):
        if address == stalled_address:
            await asyncio.sleep(0.01 if recorder.stream_counts[address] == 1 else 60)
            raise error

    recorder.check_stream = stall_stream

    assert recorder.run(is_streamed) == {stalled_address: error}
    assert sorted(recorder.items) == list(recorder.groups[other_address])


@each_mode
def test_only_the_tail_of_an_upload_restarts_bandwidth_probing(tmp_path, monkeypatch, is_streamed):
    recorder, item_counts = Recorder(tmp_path, 64), []

    async def delay_one_worker(address):
        await asyncio.sleep(0.2 if address.node == "worker-0" else 0)

    recorder.check_stream = delay_one_worker
    monkeypatch.setattr(
        recorder.network.pool.path.meter,
        "restart_bandwidth_probing",
        lambda: item_counts.append(len(recorder.items)),
    )
    recorder.groups = {address: items[:1] for address, items in recorder.groups.items()}

    assert recorder.run(is_streamed) == {}
    assert bool(item_counts) == is_streamed
    assert all(count > 64 - stream_count.INITIAL_STREAM_COUNT for count in item_counts)

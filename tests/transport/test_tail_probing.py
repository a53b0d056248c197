import asyncio
from contextlib import contextmanager
from types import SimpleNamespace

import pytest

from blockfed.transport.http import request_handler
from blockfed.transport.links import tail_probing
from blockfed.transport.links.tail_probing import restart_probing_on_drain
from blockfed.transport.sockets import TcpStatistics
from tests.transport.harness import send_request, start_pair


class ScriptedStream:
    """A stream with given statistics, and the event loop's timers for it."""

    def __init__(self):
        self.statistics = TcpStatistics(0.06, 0, 0, 0, 0, 0, unsent_bytes=1)
        self.transferred_bytes = self.restart_count = 0
        self.timers = []

    def read_statistics(self):
        return self.statistics

    def restart_bandwidth_probing(self):
        self.restart_count += 1

    def call_later(self, delay, callback, *arguments):
        self.timers.append(lambda: callback(*arguments))

    def run_samples(self, queue_delays, **fields):
        for queue_seconds in queue_delays:
            self.statistics = self.statistics._replace(queue_seconds=queue_seconds, **fields)
            if self.timers:
                self.timers.pop()()


@pytest.fixture
def stream(monkeypatch):
    stream = ScriptedStream()
    monkeypatch.setattr(tail_probing, "asyncio", SimpleNamespace(get_running_loop=lambda: stream))
    return stream


@pytest.mark.parametrize(
    ("queue_delays", "expected_count"),
    [
        pytest.param([0.05, 0.03, 0.06, 0.02], 0, id="full"),
        pytest.param([0, 0.005, 0, None], 0, id="never-full"),
        pytest.param([0.05, 0.03, 0.002, 0, 0], 1, id="drained"),
        pytest.param([0.05, 0] * 10, tail_probing.MAX_RESTARTS_PER_REPLY, id="bounded"),
    ],
)
def test_only_a_drained_queue_restarts_probing(stream, queue_delays, expected_count):
    with restart_probing_on_drain(stream):
        stream.run_samples(queue_delays)

    assert stream.restart_count == expected_count


@pytest.mark.parametrize(
    ("unsent_bytes", "later_bytes", "expected_count"), [(1, 0, 1), (0, 0, 0), (1, 1, 0)]
)
def test_sampling_lasts_until_the_reply_has_left_the_send_buffer(
    stream, unsent_bytes, later_bytes, expected_count
):
    with restart_probing_on_drain(stream):
        stream.run_samples([0.05])
    stream.transferred_bytes += later_bytes
    stream.run_samples([0], unsent_bytes=unsent_bytes)

    assert stream.restart_count == len(stream.timers) == expected_count


@pytest.mark.parametrize("statistics", [None, TcpStatistics(0.001, 0, 0, 0, 0, 0)])
def test_closed_stream_or_short_path_has_no_timer(stream, statistics):
    stream.statistics = statistics

    with restart_probing_on_drain(stream):
        assert not stream.timers


@pytest.mark.parametrize("kind", ["call", "upload", "download"])
def test_server_samples_only_downloads(tmp_path, monkeypatch, kind):
    streams = []

    @contextmanager
    def record_stream(stream):
        streams.append(stream)
        yield

    async def run():
        async with start_pair(tmp_path) as pair:
            await send_request(pair.network, pair.address, kind)

    monkeypatch.setattr(request_handler, "restart_probing_on_drain", record_stream)
    asyncio.run(run())

    assert len(streams) == (kind == "download")

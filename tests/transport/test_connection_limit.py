"""A client behind a middlebox that allows few concurrent connections."""

import asyncio
import math
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from blockfed.concurrency import cancel_tasks, run_all
from blockfed.model.record import Record
from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.relay import RELAY, RelayReply
from blockfed.protocol.rounds import RoundRequest
from blockfed.protocol.rpc import Call, Role
from blockfed.testing.ports import PortReservations
from blockfed.transport.http import pool
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.leader import LeaderClient
from blockfed.transport.links import limit_estimate
from tests.support import wait_until_async
from tests.transport.harness import (
    CALL,
    EXPECTED_RESULTS,
    WORKER,
    Relay,
    Text,
    issue_credentials,
    make_router,
    send_request,
    start_pair,
    wait_forever,
)


class Poll(Record):
    poll_seconds: float = 60


POLL = Call("/poll", [Role.SITE], Poll, Text)
ROUND_POLL = Call("/round", [Role.SITE], RoundRequest, Text)


class LimitingRelay(Relay):
    """Resets each connection above `limit`, or with `is_silent` never answers it."""

    def __init__(self, address, limit, is_silent=False):
        super().__init__(address)
        self.limit, self.is_silent, self.open_count = limit, is_silent, 0
        self.failure_count = 0  # of the next connections, which fail whatever the limit

    async def _relay(self, index, reader, writer):
        if self.open_count >= self.limit or self.failure_count:
            self.failure_count = max(0, self.failure_count - 1)
            try:
                if self.is_silent:
                    await reader.read()
            finally:
                writer.transport.abort()
            return
        self.open_count += 1
        try:
            await super()._relay(index, reader, writer)
        finally:
            self.open_count -= 1


@pytest.fixture(autouse=True)
def shorten_stalls(monkeypatch):
    monkeypatch.setattr(pool, "STALL_SECONDS", 0.5)


@asynccontextmanager
async def start_limited_pair(directory, limit, is_silent=False):
    async with (
        start_pair(directory) as pair,
        LimitingRelay(pair.address, limit, is_silent) as relay,
    ):
        await send_request(pair.network, relay.address, "call")
        yield pair.network, relay


async def send_concurrent_requests(network, address):
    kinds = list(EXPECTED_RESULTS) * 4
    results = await run_all(send_request(network, address, kind) for kind in kinds)
    assert results == [EXPECTED_RESULTS[kind] for kind in kinds]


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("limit", [1, 2, 4])
def test_no_request_fails_and_the_limit_is_found(tmp_path, limit, is_silent):
    async def run():
        async with start_limited_pair(tmp_path, limit, is_silent) as (network, relay):
            for _ in range(3):
                await send_concurrent_requests(network, relay.address)
            return network.pool.limiter.get_limit()

    assert asyncio.run(run()) == limit


def test_limit_expires(tmp_path, monkeypatch):
    monkeypatch.setattr(limit_estimate, "MIN_LIFETIME_SECONDS", 0.5)

    async def run():
        async with start_limited_pair(tmp_path, 1) as (network, relay):
            await send_concurrent_requests(network, relay.address)
            relay.limit = 100
            await asyncio.sleep(2)
            await send_concurrent_requests(network, relay.address)
            return relay.open_count

    assert asyncio.run(run()) == 12


def test_failed_server_sets_no_limit(tmp_path):
    async def run(port):
        async with start_pair(tmp_path) as pair:
            await send_request(pair.network, pair.address, "call")
            with pytest.raises(RequestError, match="connection_refused"):
                await send_request(pair.network, pair.address.replace(port=port), "call")
            return pair.network.pool.limiter.get_limit()

    ports = PortReservations()
    assert asyncio.run(run(ports.reserve_port())) == math.inf
    ports.close()


@pytest.mark.parametrize("is_silent", [False, True])
def test_outage_sets_no_limit(tmp_path, is_silent):
    async def run():
        async with start_limited_pair(tmp_path, 1, is_silent) as (network, relay):
            relay.limit = 0
            with pytest.raises(RequestError, match="unreachable"):
                await send_request(network, relay.address.replace(node="other"), "call", 1.5)
            return network.pool.limiter.get_limit()

    assert asyncio.run(run()) == math.inf


@asynccontextmanager
async def start_poll_server(directory, answer_poll, answer_relay=wait_forever):
    """Yield a network that has found its limit of one connection, and the server's address."""
    router, credentials = make_router(), issue_credentials(directory, WORKER)
    router.add_call(POLL, answer_poll)
    router.add_call(RELAY, answer_relay)
    router.add_call(ROUND_POLL, wait_forever)
    async with (
        start_pair(directory, credentials) as pair,
        serve_router(router, credentials, "127.0.0.1", 0) as port,
        LimitingRelay(pair.address.replace(port=port), 1) as relay,
    ):
        await send_request(pair.network, relay.address, "call")
        await send_concurrent_requests(pair.network, relay.address)
        yield pair.network, relay.address


def test_long_poll_yields_the_only_connection_and_still_gets_its_reply(tmp_path):
    async def run():
        is_polling, has_reply = asyncio.Event(), asyncio.Event()

        async def answer_poll(peer, request):
            is_polling.set()
            await has_reply.wait()
            return Text(text="reply")

        async with start_poll_server(tmp_path, answer_poll) as (network, address):
            network.pool.limiter.set_limit(math.inf)  # the poll starts before the discovery
            poll = asyncio.create_task(network.call(address, POLL, Poll(), 60))
            await is_polling.wait()
            started_at = time.monotonic()
            await send_concurrent_requests(network, address)
            assert time.monotonic() - started_at < 20
            assert not poll.done()
            has_reply.set()
            assert (await poll).text == "reply"

    asyncio.run(run())


def test_relayed_poll_yields_the_only_connection(tmp_path):
    async def redirect_poll(peer, request):
        raise RequestError(ErrorCode.NOT_LEADER, "the leader is unreachable", node="leader")

    async def run():
        is_polling, has_reply = asyncio.Event(), asyncio.Event()

        async def answer_relay(peer, request):
            is_polling.set()
            await has_reply.wait()
            return RelayReply(message_json=Text(text="reply").model_dump_json())

        async with start_poll_server(tmp_path, redirect_poll, answer_relay) as (network, address):
            network.pool.limiter.set_limit(1)
            leader = LeaderClient(network, [address])
            leader._relayed_until["leader"] = math.inf
            poll = asyncio.create_task(leader.call(POLL, Poll(), timeout=3600))
            await is_polling.wait()
            await asyncio.wait_for(send_concurrent_requests(network, address), 60)
            has_reply.set()
            assert (await poll).text == "reply"

    asyncio.run(run())


@pytest.mark.parametrize(
    ("endpoint", "competing_request", "max_attempt_count"),
    [(ROUND_POLL, RoundRequest(after=0), 1), (ROUND_POLL, RoundRequest(), 4), (CALL, Text(), 4)],
    ids=["round_poll", "other_poll", "calls"],
)
def test_slow_reply_arrives_beside_repeated_requests(
    tmp_path, endpoint, competing_request, max_attempt_count
):
    attempts = []

    async def answer_slowly(peer, request):
        attempts.append(request)
        await asyncio.sleep(0.6)
        return Text(text="reply")

    async def repeat_request(network, address):
        while True:
            await network.call(address, endpoint, competing_request, 60)
            await asyncio.sleep(0.1)

    async def run():
        async with start_poll_server(tmp_path, answer_slowly) as (network, address):
            task = asyncio.create_task(repeat_request(network, address))
            reply = await asyncio.wait_for(network.call(address, POLL, Poll(), 60), 20)
            assert not task.done()
            await cancel_tasks([task])
            return reply.text

    assert asyncio.run(run()) == "reply"
    assert len(attempts) <= max_attempt_count


@pytest.mark.parametrize(("limit", "idle_timeout"), [(4, 3600), (12, 0.5)])
def test_idle_client_releases_its_connections(tmp_path, monkeypatch, limit, idle_timeout):
    """The 12 requests fill a limit of 12 without discovering it."""
    monkeypatch.setattr(pool, "LIMITED_IDLE_TIMEOUT_SECONDS", 0.4)
    monkeypatch.setattr(pool, "IDLE_TIMEOUT_SECONDS", idle_timeout)

    async def run():
        async with start_limited_pair(tmp_path, limit) as (network, relay):
            await send_concurrent_requests(network, relay.address)
            await wait_until_async(lambda: relay.open_count == 0)
            async with HttpNetwork(network.credentials) as second_network:
                await send_request(second_network, relay.address, "call")

    asyncio.run(run())


def test_brief_failure_of_several_connections_sets_no_limit(tmp_path, caplog):
    """An attempt and its probe fail, as when two nodes restart. The next attempt succeeds."""

    async def run():
        async with start_limited_pair(tmp_path, 100) as (network, relay):
            relay.failure_count = 2
            await run_all(send_request(network, relay.address, "call") for _ in range(2))
            assert relay.failure_count == 0
            return network.pool.limiter.get_limit()

    caplog.set_level("INFO")
    assert asyncio.run(run()) == math.inf
    assert "concurrent connections" not in caplog.text


def test_lifetime_doubles_for_a_rediscovered_limit_until_it_is_exceeded(monkeypatch):
    clock, estimate = SimpleNamespace(seconds=0), limit_estimate.LimitEstimate()
    monkeypatch.setattr(limit_estimate, "time", SimpleNamespace(monotonic=lambda: clock.seconds))

    def measure_lifetime(set_limit):
        started_at = clock.seconds
        set_limit(4)
        while estimate.get_limit() == 4:
            clock.seconds += 1
        return clock.seconds - 1 - started_at

    assert [measure_lifetime(estimate.propose_limit) for _ in range(2)] == [30, 30]
    assert measure_lifetime(estimate.confirm_limit) == 30
    assert [measure_lifetime(estimate.propose_limit) for _ in range(2)] == [60, 120]
    estimate.record_open_count(5)
    assert measure_lifetime(estimate.confirm_limit) == 30


def test_attempt_at_a_silent_server_frees_the_only_slot_before_its_poll_would_end(monkeypatch):
    monkeypatch.setattr(pool, "STALL_SECONDS", 0.01)

    async def open_stream(_, timeout):
        await asyncio.sleep(timeout)
        raise RequestTimeoutError(ErrorCode.UNREACHABLE, "no handshake")

    async def run_attempt():
        connections = pool.ConnectionPool(open_stream, discovers_limit=True)
        connections.limiter.set_limit(1)
        async with asyncio.timeout(20):
            with pytest.raises(RequestTimeoutError):
                await connections.open_stream(None, 70, pool.Priority.BACKGROUND)
            await connections.limiter.acquire_slot(pool.Priority.CALL)

    asyncio.run(run_attempt())

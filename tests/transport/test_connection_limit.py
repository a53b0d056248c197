"""A client behind a middlebox that allows few concurrent connections."""

import asyncio
import math
import time
from contextlib import asynccontextmanager

import pytest

from blockfed.concurrency import run_all
from blockfed.model.record import Record
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Call, Role
from blockfed.testing.ports import PortReservations
from blockfed.transport import connection_limit, pool
from blockfed.transport.server import serve_router
from tests.transport.harness import (
    EXPECTED_RESULTS,
    WORKER,
    Relay,
    Text,
    issue_credentials,
    make_router,
    send_request,
    start_pair,
)


class Poll(Record):
    poll_seconds: float = 60


POLL = Call("/poll", [Role.SITE], Poll, Text)


class LimitingRelay(Relay):
    """Resets each connection above `limit`, or with `is_silent` never answers it."""

    def __init__(self, address, limit, is_silent=False):
        super().__init__(address)
        self.limit, self.is_silent, self.open_count = limit, is_silent, 0

    async def _relay(self, index, reader, writer):
        if self.open_count >= self.limit:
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
    monkeypatch.setattr(connection_limit, "MIN_LIFETIME_SECONDS", 0.5)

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


def test_long_poll_yields_the_only_connection_and_still_gets_its_reply(tmp_path):
    async def run():
        is_polling, has_reply = asyncio.Event(), asyncio.Event()

        async def answer_poll(peer, request):
            is_polling.set()
            await has_reply.wait()
            return Text(text="reply")

        router, credentials = make_router(), issue_credentials(tmp_path, WORKER)
        router.add_call(POLL, answer_poll)
        async with (
            start_pair(tmp_path, credentials) as pair,
            serve_router(router, credentials, "127.0.0.1", 0) as port,
            LimitingRelay(pair.address.replace(port=port), 1) as relay,
        ):
            await send_request(pair.network, relay.address, "call")
            poll = asyncio.create_task(pair.network.call(relay.address, POLL, Poll(), 60))
            await is_polling.wait()
            started_at = time.monotonic()
            await send_concurrent_requests(pair.network, relay.address)
            assert time.monotonic() - started_at < 20
            assert not poll.done()
            has_reply.set()
            assert (await poll).text == "reply"

    asyncio.run(run())

"""A slow etcd gets one status request at a time, because each further one needs a TLS handshake."""

import asyncio
from unittest import mock

import pytest

from blockfed.server.metadata import etcd
from blockfed.server.metadata.messages import Header, RangeReply, StatusReply
from blockfed.server.metadata.store import StoreUnavailableError
from tests.virtual_time import run_in_virtual_time

READER_COUNT = 6


class SlowGateway:
    url = "https://127.0.0.1:1"

    def __init__(self):
        self.pending_count = self.max_pending_count = self.cancelled_count = 0
        self.error = None

    async def get_status(self):
        self.pending_count += 1
        self.max_pending_count = max(self.max_pending_count, self.pending_count)
        try:
            await asyncio.sleep(0.8)
        except asyncio.CancelledError:
            self.cancelled_count += 1
            raise
        finally:
            self.pending_count -= 1
        if self.error:
            raise self.error
        return StatusReply(header=Header(), version="3.5.6")

    async def read_range(self, request):
        await asyncio.sleep(0.7)
        return RangeReply(header=Header())


@pytest.fixture
def gateway(monkeypatch):
    gateway = SlowGateway()
    monkeypatch.setattr(etcd, "EtcdGateway", lambda *_: gateway)
    monkeypatch.setattr(etcd, "create_session", lambda _: mock.AsyncMock())
    return gateway


def test_slow_requests_share_one_status_request_and_never_cancel_it(gateway):
    async def read_keys():
        async with etcd.EtcdStore([gateway.url], None) as store:
            await asyncio.gather(*(store.get("key") for _ in range(READER_COUNT)))

            assert (gateway.max_pending_count, gateway.cancelled_count) == (1, 0)
            assert gateway.pending_count == 1
        assert gateway.pending_count == 0

    run_in_virtual_time(read_keys())


def test_failed_status_request_fails_only_its_current_callers(gateway):
    async def read_keys():
        async with etcd.EtcdStore([gateway.url], None, is_single_member=True) as store:
            gateway.error = StoreUnavailableError("no reply")
            reads = (store.get("key") for _ in range(READER_COUNT))
            errors = await asyncio.gather(*reads, return_exceptions=True)
            gateway.error = None

            assert all(isinstance(error, StoreUnavailableError) for error in errors)
            assert await store.get("key") is None

    run_in_virtual_time(read_keys())

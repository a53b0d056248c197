"""Silent replicas delay the dashboard's view by a bounded time."""

import asyncio

import pytest

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.activity import DashboardView, SiteFilter
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address
from blockfed.server.dashboard.forwarder import Forwarder
from blockfed.server.dashboard.service import LEADER_TIMEOUT_SECONDS
from tests.virtual_time import run_in_virtual_time


class ReplicaNetwork:
    async def call(self, address, endpoint, request, timeout):
        if address.node.startswith("silent"):
            await asyncio.sleep(timeout)
            raise RequestError(ErrorCode.UNREACHABLE, "no answer")
        has_leader = address.node == "healthy"
        await asyncio.sleep(1 if has_leader else LEADER_TIMEOUT_SECONDS)
        return DashboardView(has_leader=has_leader, regions={})


@pytest.mark.parametrize(
    ("names", "has_leader", "max_seconds"),
    [
        (("silent", "isolated", "healthy"), True, 3),
        (("isolated", "silent", "healthy"), True, 3),
        (("silent-0", "silent-1", "isolated"), False, 7),
    ],
)
def test_view_does_not_wait_for_silent_replicas(names, has_leader, max_seconds):
    async def fetch_view():
        replicas = [Address(node=name, host="127.0.0.1", port=1) for name in names]
        started_at = get_monotonic_time()
        view = await Forwarder(ReplicaNetwork(), replicas)._fetch_view(SiteFilter())
        assert view.has_leader == has_leader
        assert get_monotonic_time() - started_at <= max_seconds

    run_in_virtual_time(fetch_view())

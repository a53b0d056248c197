import asyncio

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Empty
from blockfed.protocol.sites import GET_PROFILE
from blockfed.transport import outage
from blockfed.transport.leader import Backoff, LeaderClient


class RefusingNetwork:
    """Each call takes a simulated second, and fails until `outage_seconds`."""

    def __init__(self, outage_seconds):
        self.now = 0
        self._outage_seconds = outage_seconds

    async def call(self, address, endpoint, request, timeout):
        self.now += 1
        if self.now <= self._outage_seconds:
            raise RequestError(ErrorCode.UNREACHABLE, "the proxy answered 407")


def list_messages(outage_seconds, monkeypatch, caplog):
    network = RefusingNetwork(outage_seconds)
    monkeypatch.setattr(outage, "get_monotonic_time", lambda: network.now)
    monkeypatch.setattr(Backoff, "sleep", lambda _: asyncio.sleep(0))
    leader = LeaderClient(network, [Address(node="replica-0", host="localhost", port=1)])
    asyncio.run(leader.call(GET_PROFILE, Empty()))
    return caplog.messages


def test_failover_is_not_logged(monkeypatch, caplog):
    assert list_messages(4, monkeypatch, caplog) == []


def test_outage_is_logged_each_minute_with_its_cause_and_its_end(monkeypatch, caplog):
    cause = "replica-0: unreachable: the proxy answered 407"

    assert list_messages(100, monkeypatch, caplog) == [
        f"no leader has answered for 5 s; retrying: {cause}",
        f"no leader has answered for 65 s; retrying: {cause}",
        "the leader answers again after 100 s",
    ]

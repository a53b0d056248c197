"""A site ranks the regions, and its update reaches only those that its policy allows."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.regions import RegionChoice, RegionInfo, RegionList
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import VersionOffer
from blockfed.transport import regions
from blockfed.transport.regions import MAX_REFRESH_SECONDS, MIN_REFRESH_SECONDS, RegionSelector


class Federation:
    """Each request to a worker advances the clock by the round trip to its region."""

    def __init__(self):
        self.now = 0.0
        self.round_trips = {"asia": 0.25, "eu": 0.01, "us": 0.08}
        self.blocked_nodes, self.lost_regions = set(), set()
        self.request_count = 0
        self.selector = RegionSelector(self, self.list_regions)
        self.offer_regions(self.round_trips)

    def offer_regions(self, names):
        self.selector.record_reply(VersionOffer(digest="0" * 64, region_names=list(names)))

    def list_addresses(self, name):
        indexes = () if name in self.lost_regions else range(2)
        return [Address(node=f"{name}-{index}", host="127.0.0.1", port=1) for index in indexes]

    async def list_regions(self):
        return RegionList(
            regions=[
                RegionInfo(name=n, probe_addresses=self.list_addresses(n), replica_names=[f"r-{n}"])
                for n in self.round_trips
            ]
        )

    @asynccontextmanager
    async def download(self, address, *_):
        self.request_count += 1
        if address.node in self.blocked_nodes:
            raise RequestError(ErrorCode.UNREACHABLE, "timed out")
        self.now += self.round_trips[address.node.split("-")[0]]
        yield SimpleNamespace(read_header=self.read_header)

    async def read_header(self):
        return None

    def build_choice(self, is_upload=True, delay_seconds=0):
        """Return the choice after the ranking that a request starts, if any."""

        async def build_twice():
            await self.selector.build_choice(is_upload=is_upload)
            await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
            return await self.selector.build_choice(is_upload=is_upload)

        self.now += delay_seconds
        return asyncio.run(build_twice())


@pytest.fixture
def federation(monkeypatch):
    federation = Federation()
    monkeypatch.setattr(regions, "get_monotonic_time", lambda: federation.now)
    return federation


def test_first_request_has_the_nearest_region_first(federation):
    federation.selector.record_reply(VersionOffer())  # a poll without news

    choice = asyncio.run(federation.selector.build_choice(is_upload=True))

    assert choice == RegionChoice(preferred=("eu", "us", "asia"))
    assert federation.selector.list_local_replica_names() == ("r-eu",)


@pytest.mark.parametrize("names", [(), ("eu",)])
def test_federation_with_at_most_one_region_is_not_probed(federation, names):
    federation.offer_regions(names)

    assert (federation.build_choice(), federation.request_count) == (None, 0)


def test_allowed_regions_restrict_only_uploads(federation):
    federation.selector.get_allowed_names = lambda: ("asia", "us")

    assert federation.build_choice() == RegionChoice(
        preferred=("us", "asia"), allowed=("asia", "us")
    )
    assert federation.build_choice(is_upload=False) == RegionChoice(preferred=("us", "asia", "eu"))


def test_later_ranking_corrects_one_under_load_and_ignores_later_load(federation):
    federation.round_trips["eu"] = 0.1
    assert federation.build_choice().preferred[0] == "us"

    for federation.round_trips["eu"] in (0.01, 0.1):
        assert federation.build_choice(delay_seconds=MAX_REFRESH_SECONDS).preferred[0] == "eu"


@pytest.mark.parametrize("is_lost", [False, True], ids=["firewall", "lost"])
def test_unreachable_region_is_omitted_while_the_leader_would_use_it(federation, is_lost):
    federation.build_choice()
    for node, expected_name in (("eu-0", "eu"), ("eu-1", "us")):
        federation.blocked_nodes.add(node)
        asyncio.run(federation.selector.verify_region("eu"))
        assert (
            federation.build_choice(delay_seconds=MIN_REFRESH_SECONDS + 1).preferred[0]
            == expected_name
        )

    if is_lost:
        federation.lost_regions.add("eu")
    else:
        federation.blocked_nodes.clear()

    assert federation.build_choice(delay_seconds=2 * MIN_REFRESH_SECONDS).preferred[0] == "eu"

"""Which of the announced rounds a simulated site takes part in."""

import asyncio
from unittest import mock

import pytest

from blockfed.model.manifest import VersionId
from blockfed.protocol.sites import Outcome
from blockfed.simulation.control import RoundStart
from blockfed.simulation.population import build_sites
from blockfed.simulation.site import SimulatedSite
from blockfed.simulation.workload import load_workload
from tests.virtual_time import run_in_virtual_time


@pytest.mark.parametrize("is_cold", [False, True])
def test_site_skips_the_round_that_counted_its_late_update(is_cold):
    plan = build_sites(load_workload("single-block").replace(is_cold=is_cold))[0]
    connection, results = mock.Mock(close=mock.AsyncMock()), []
    connection.network.uplink.byte_count = connection.network.downlink.byte_count = 0
    clock = mock.Mock(sleep_until=mock.AsyncMock(), get_time=lambda: 0)
    table = mock.Mock(encoding="lossless")
    site = SimulatedSite(plan, connection, mock.Mock(), table, clock, results.append)
    version = VersionId(number=0, digest="0" * 64)
    manifest = mock.Mock(number=0)
    outcome = Outcome(version_number=2, counted_blocks=[], held_blocks=[])

    async def run_rounds():
        task = asyncio.create_task(site.run())
        for number in (1, 2, 3):
            site.announce_round(RoundStart(number=number, start_at=0))
            await asyncio.sleep(0.1)
        task.cancel()

    with mock.patch.multiple(
        "blockfed.simulation.site",
        DigestSink=lambda *_: mock.Mock(list_digests=dict),
        VersionFetcher=lambda *_: mock.AsyncMock(
            **{"fetch_version.return_value": (version, manifest)}
        ),
        UpdateSender=lambda *_: mock.AsyncMock(**{"wait_until_committed.return_value": outcome}),
    ):
        site.set_initial_version(version, mock.Mock(), None)
        run_in_virtual_time(run_rounds())

    assert [result.round_number for result in results if result.is_done] == [1, 3]
    assert connection.close.await_count == 2 * is_cold

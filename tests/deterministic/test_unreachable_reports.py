"""Two sites' reports suspend an idle worker, so that their updates need no foreign-chunk memory."""

import asyncio

from blockfed.model.config import ClusterConfig, RoundConfig, Settings
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS
from tests.deterministic.config import BASE_PROBE, Config
from tests.deterministic.schedule import run_schedule
from tests.deterministic.test_accepted_updates import close_round
from tests.deterministic.test_persistence import accept_all_sites, get_context, set_paused
from tests.deterministic.test_regressions import block_links

PROBE = BASE_PROBE.replace(site_count=9, chunk_bytes=2048)
UPDATE_BYTES = 4 * (PROBE.chunk_count + 1) * PROBE.chunk_bytes


def test_two_of_nine_sites_are_accepted_without_a_route_to_one_worker():
    accepted_sites = set()

    async def scenario(simulation):
        number, sites = await accept_all_sites(simulation), simulation.workload.sites
        for site in sites:
            site.node.crash()
        await close_round(simulation, number)
        await asyncio.sleep(TRANSFER_TIMEOUT_SECONDS)  # the workers are then idle
        for site in sites[:2]:
            block_links(simulation, site.node, simulation.cluster.workers[:1])
            site.node.start()

        await asyncio.sleep(6 * TRANSFER_TIMEOUT_SECONDS)

        accepted_sites.update(get_context(simulation).state_store.round.updates)
        simulation.cluster.fabric.blocked_until.clear()
        for site in sites[2:]:
            site.node.start()
        await set_paused(simulation, False)

    config = Config(
        probe=PROBE,
        settings=Settings(
            rounds=RoundConfig(duration_seconds=4, min_contributors=2, max_staleness=3)
        ),
        cluster=ClusterConfig(chunk_bytes=PROBE.chunk_bytes),
        worker_count=2,
        staging_memory_bytes=UPDATE_BYTES // 4,
        staging_disk_bytes=100 * UPDATE_BYTES,
        max_clock_drift=1,
    )
    result = run_schedule(0, features=(), config=config, scenario=scenario)

    assert not result.failures, result.format_report()
    assert accepted_sites == {"site-0", "site-1"}

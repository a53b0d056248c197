"""Sites' reports suspend a worker only if a third of the active sites cannot reach it."""

import asyncio

import pytest

from blockfed.model.config import ClusterConfig, RoundConfig, Settings
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS
from tests.deterministic.config import BASE_PROBE, Config
from tests.deterministic.schedule import run_schedule
from tests.deterministic.test_accepted_updates import close_round
from tests.deterministic.test_persistence import accept_all_sites, get_context, set_paused
from tests.deterministic.test_region_blame import list_placed_nodes
from tests.deterministic.test_regressions import block_links

SITE_COUNT = 15
PROBE = BASE_PROBE.replace(site_count=SITE_COUNT, chunk_bytes=2048)
UPDATE_BYTES = 4 * (PROBE.chunk_count + 1) * PROBE.chunk_bytes


def run_scenario(scenario, staged_update_count):
    config = Config(
        probe=PROBE,
        settings=Settings(
            rounds=RoundConfig(duration_seconds=4, min_contributors=2, max_staleness=3)
        ),
        cluster=ClusterConfig(chunk_bytes=PROBE.chunk_bytes),
        worker_count=3,
        staging_memory_bytes=staged_update_count * UPDATE_BYTES // 3,
        staging_disk_bytes=0,
        max_clock_drift=1,
    )
    result = run_schedule(0, features=(), config=config, scenario=scenario)
    assert not result.failures, result.format_report()


async def start_blocked_sites(simulation, count):
    """Have only `count` sites upload in a round, without a route to the first worker."""
    number, programs = await accept_all_sites(simulation), simulation.workload.sites
    for site in programs:
        site.node.crash()
    await close_round(simulation, number)
    await asyncio.sleep(TRANSFER_TIMEOUT_SECONDS)  # the workers are then idle
    for site in programs[:count]:
        block_links(simulation, site.node, simulation.cluster.workers[:1])
        site.node.start()
    uploads = get_context(simulation).updates.uploads_by_site
    await simulation.wait_until(lambda: uploads, "an upload is declared")


async def end_fault(simulation):
    simulation.cluster.fabric.blocked_until.clear()
    for site in simulation.workload.sites:
        if not site.node.is_running:
            site.node.start()
    await set_paused(simulation, False)


@pytest.mark.parametrize(("count", "is_suspended"), [(2, False), (4, False), (5, True)])
def test_idle_worker_is_suspended_by_a_third_of_the_sites(count, is_suspended):
    async def scenario(simulation):
        await start_blocked_sites(simulation, count)

        updates = get_context(simulation).state_store.round.updates
        await simulation.wait_until(lambda: len(updates) == count, "the sites are accepted")

        assert ("worker-0" not in list_placed_nodes(simulation)) == is_suspended
        await end_fault(simulation)

    run_scenario(scenario, staged_update_count=100)


def test_admitted_sites_suspend_a_worker_after_one_timeout_while_the_others_wait():
    async def scenario(simulation):
        await start_blocked_sites(simulation, SITE_COUNT)
        started_at = simulation.scheduler.now

        await simulation.wait_until(
            lambda: "worker-0" not in list_placed_nodes(simulation), "the suspension"
        )

        assert simulation.scheduler.now - started_at < 1.5 * TRANSFER_TIMEOUT_SECONDS
        await end_fault(simulation)

    run_scenario(scenario, staged_update_count=2)

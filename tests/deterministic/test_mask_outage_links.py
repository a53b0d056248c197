"""The link between eu and asia is cut, while us, which reaches both, misses the mask service."""

import asyncio
import math

import pytest

from blockfed.model.ledger import HoldReason
from tests.deterministic.regions import REGIONS, WORKER_REGIONS
from tests.deterministic.test_accepted_updates import close_round
from tests.deterministic.test_group_faults import get_context, list_workers
from tests.deterministic.test_region_blame import block_links
from tests.deterministic.test_region_conflicts import list_hold_reasons
from tests.deterministic.test_voided_resends import run_scenario, wait_for_all_sites

pytestmark = pytest.mark.usefixtures("failing_tunnels")

DURATION_SECONDS = 600  # the default


async def inject_faults(simulation, outage_seconds=math.inf):
    """Inject both faults once round 2 has accepted every site."""
    await close_round(simulation, 1)
    await wait_for_all_sites(simulation)
    simulation.auditor.faulty_regions.update(("eu", "asia"))  # the assertions count the voids
    us_nodes, *link_ends = (list_workers(simulation, region) for region in REGIONS)
    simulation.region_injector.block_links(us_nodes, simulation.cluster.mask_nodes, outage_seconds)
    block_links(simulation, *link_ends)


async def measure_commit_seconds(simulation):
    started_at = simulation.scheduler.now
    async with asyncio.timeout(2 * DURATION_SECONDS):
        await close_round(simulation, 2)
    return simulation.scheduler.now - started_at


def run_masked_scenario(scenario, duration_seconds=DURATION_SECONDS, **options):
    async def run_and_repair(simulation):
        await scenario(simulation)
        simulation.cluster.fabric.blocked_until.clear()
        for site in simulation.workload.sites:
            if not site.node.is_running:
                site.node.start()
        await wait_for_all_sites(simulation)
        simulation.workload.is_stopping = True
        await close_round(simulation, get_context(simulation).state_store.round.number)

    options = {"worker_locations": REGIONS} | options
    run_scenario(run_and_repair, duration_seconds=duration_seconds, is_masked=True, **options)


@pytest.mark.parametrize(
    ("locations", "outage_seconds"),
    [(REGIONS, 70), (REGIONS, 550), (WORKER_REGIONS, 200)],
    ids=["short outage", "more failures than a group's limit", "several machines"],
)
def test_outage_within_a_rounds_duration_loses_no_update(locations, outage_seconds):
    async def scenario(simulation):
        await inject_faults(simulation, outage_seconds)
        for site in simulation.workload.sites:
            if site.node.region != "us":
                site.node.crash()

        assert await measure_commit_seconds(simulation) < outage_seconds + 30
        assert simulation.auditor.void_count == 0
        assert HoldReason.SEALED_UPDATE_LOST not in list_hold_reasons(simulation)

    run_masked_scenario(scenario, worker_locations=locations)


def test_permanent_outage_delays_the_commit_by_one_duration():
    duration_seconds = 100

    async def scenario(simulation):
        await inject_faults(simulation)

        assert await measure_commit_seconds(simulation) < duration_seconds + 90
        assert HoldReason.SEALED_UPDATE_LOST not in list_hold_reasons(simulation)

    run_masked_scenario(scenario, duration_seconds)


@pytest.mark.parametrize("fault", ["link", "power"])
def test_region_is_not_awaited_once_it_cannot_add_the_sums(fault):
    async def scenario(simulation):
        async def inject_third_fault():
            await asyncio.sleep(70)
            if fault == "power":
                simulation.auditor.faulty_regions.add("us")
                list_workers(simulation, "us")[0].crash()
            else:
                block_links(simulation, *(list_workers(simulation, r) for r in ("us", "asia")))

        await inject_faults(simulation)

        seconds, _ = await asyncio.gather(measure_commit_seconds(simulation), inject_third_fault())

        assert seconds < DURATION_SECONDS / 2
        simulation.region_injector.heal_region("us")

    run_masked_scenario(scenario)

"""A third region's replica relays what a cut link would carry, where the sites' policies allow."""

import asyncio
from dataclasses import replace

import pytest

from blockfed.protocol import workers
from tests.deterministic import test_mask_outage_links as mask_outage
from tests.deterministic.regions import REGIONS, create_region_config, run_with_regions
from tests.deterministic.test_accepted_updates import close_round
from tests.deterministic.test_group_faults import accept_all_sites, get_context, list_workers
from tests.deterministic.test_masked_rounds import get_hold_reasons
from tests.deterministic.test_operator_commands import wait_for_record
from tests.deterministic.test_persistence import set_paused
from tests.deterministic.test_region_blame import block_links, list_uncounted_sites
from tests.deterministic.test_regions import run_scenario


def list_servers(simulation, region):
    nodes = (*simulation.cluster.replicas, *simulation.cluster.workers)
    return [node for node in nodes if node.region == region]


async def measure_commit_seconds(simulation, number):
    started_at = simulation.scheduler.now
    record = await close_round(simulation, number)
    assert len(record.ledger.updates) == len(simulation.workload.sites)
    return simulation.scheduler.now - started_at


@pytest.mark.parametrize("has_leader_at_one_end", [False, True])
def test_cut_link_between_regions_delays_the_commit_by_under_two_seconds(has_leader_at_one_end):
    async def scenario(simulation):
        healthy_seconds = await measure_commit_seconds(
            simulation, await accept_all_sites(simulation)
        )
        await set_paused(simulation, False)
        number, leader = await accept_all_sites(simulation), simulation.cluster.find_leader()
        others = [region for region in REGIONS if region != leader.region]
        ends = (leader.region, others[1]) if has_leader_at_one_end else others
        block_links(simulation, *(list_servers(simulation, region) for region in ends))
        await asyncio.sleep(5)

        assert await measure_commit_seconds(simulation, number) < healthy_seconds + 2
        assert len(get_context(simulation).list_members()) == len(simulation.cluster.workers)

        await asyncio.sleep(45)
        assert simulation.cluster.find_leader().region not in ends
        simulation.cluster.fabric.blocked_until.clear()
        await set_paused(simulation, False)

    assert run_scenario(scenario).counts["voided_rounds"] == 0


@pytest.mark.parametrize(
    ("allowed_regions", "is_relayed"),
    [
        ({"site-2": ("eu",)}, True),
        ({"site-2": ("eu",), "site-6": ("asia", "eu", "us")}, True),
        ({"site-2": ("eu",), "site-6": ("asia", "eu")}, False),
    ],
)
def test_sum_passes_a_relay_only_in_a_region_that_may_receive_it(allowed_regions, is_relayed):
    """`site-6` is alone in asia, and only eu may add the blocks of `site-2`."""
    relay_names = set()

    def observe_step(step, is_reply, _caller, _callee, message):
        if step == workers.FINALIZE.path and not is_reply:
            sources = (source for sums in message.remote_sums for source in sums.sources)
            relay_names.update(s.relay_name for s in sources if s.worker.region == "asia")

    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        simulation.auditor.faulty_regions.update(("eu", "asia"))
        simulation.cluster.fabric.step_observers.append(observe_step)
        block_links(simulation, list_workers(simulation, "eu"), list_workers(simulation, "asia"))
        await set_paused(simulation, False)
        await wait_for_record(simulation, number)
        simulation.cluster.fabric.blocked_until.clear()

    result = run_scenario(scenario, allowed_regions=allowed_regions, worker_locations=REGIONS)

    assert relay_names - {None} == ({"replica-0"} if is_relayed else set())
    assert (result.counts["voided_rounds"] == 0) == is_relayed


def test_restricted_updates_at_both_ends_of_a_cut_link_count():
    allowed_regions = {"site-2": ("eu",), "site-3": ("us",)}

    assert list_uncounted_sites(allowed_regions, worker_locations=REGIONS) == []


def test_crashed_sites_at_the_suspended_end_of_a_cut_link_count():
    options = {"worker_locations": REGIONS, "crashing_sites": ("site-3", "site-4")}

    assert list_uncounted_sites({"site-2": ("eu",)}, **options) == []


def test_cut_link_voids_no_region_during_the_third_regions_mask_outage():
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        us_nodes, *link_ends = (list_workers(simulation, region) for region in REGIONS)
        simulation.auditor.faulty_regions.update(("eu", "asia"))  # the assertion counts the voids
        block_links(simulation, us_nodes, simulation.cluster.mask_nodes)
        block_links(simulation, *link_ends)
        await set_paused(simulation, False)
        await asyncio.sleep(70)
        simulation.cluster.fabric.blocked_until.clear()
        await wait_for_record(simulation, number)

    result = run_scenario(scenario, is_masked=True, worker_locations=REGIONS)

    assert result.counts["voided_rounds"] == 0


def test_restricted_sites_advance_a_block_beside_a_cut_link_and_a_permanent_mask_outage():
    hold_reasons = []  # of the trunk, in two consecutive rounds

    async def scenario(simulation):
        versions = simulation.auditor.versions
        await mask_outage.inject_faults(simulation)
        await simulation.wait_until(lambda: len(versions) > 3, "two rounds commit", timeout=900)
        hold_reasons.extend(get_hold_reasons(record).get("trunk") for record in versions[2:4])

    allowed_regions = {"site-1": ("us",), "site-2": ("eu",), "site-6": ("asia",)}
    mask_outage.run_masked_scenario(scenario, 60, allowed_regions=allowed_regions)

    assert None in hold_reasons


def test_cut_link_spares_the_only_region_that_reaches_the_mask_service():
    commit_counts = []

    async def scenario(simulation):
        await mask_outage.inject_faults(simulation)
        block_links(simulation, list_workers(simulation, "eu"), simulation.cluster.mask_nodes)
        await asyncio.sleep(400)
        commit_counts.append(len(simulation.auditor.versions) - 2)
        simulation.cluster.fabric.blocked_until.clear()
        await wait_for_record(simulation, 2)

    mask_outage.run_masked_scenario(scenario, 10)

    assert commit_counts[0] > 0


def test_long_round_trip_is_no_cut_link_at_a_short_worker_timeout():
    config = create_region_config()
    config = replace(config, cluster=config.cluster.replace(worker_timeout_seconds=1.5))

    async def scenario(simulation):
        await simulation.wait_for_progress()
        await simulation.wait_for_progress()

    result = run_with_regions(0, config, scenario)

    assert not result.failures, result.format_report()
    assert not [event for event in result.trace if "cannot reach each other" in str(event)]

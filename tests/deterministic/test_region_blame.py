"""A fault of one machine or link voids no group, and one that cannot work stops no other."""

import asyncio
from dataclasses import replace
from unittest.mock import AsyncMock

import pytest

from blockfed.protocol import membership, workers
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.regions import GET_REGIONS
from blockfed.protocol.rpc import Empty
from blockfed.server.coordinator.records import PLACEMENT_PREFIX
from blockfed.server.coordinator.workers.group_links import GroupLinks
from blockfed.server.coordinator.workers.restarts import CRASH_LOOP_RESTART_COUNT
from tests.deterministic.regions import (
    REGIONS,
    WORKER_REGIONS,
    create_region_config,
    run_with_regions,
)
from tests.deterministic.test_group_faults import accept_all_sites, get_context, list_workers
from tests.deterministic.test_operator_commands import wait_for_record
from tests.deterministic.test_persistence import set_paused
from tests.deterministic.test_region_updates import exit_sites, list_counted_ids, list_sites
from tests.deterministic.test_regions import run_scenario, select_region
from tests.deterministic.test_regressions import connect_operator

pytestmark = pytest.mark.usefixtures("failing_tunnels")

SUBGROUP_LOCATIONS = ("us/a", "us/a", "us/b", "us/b", "eu", "eu")


def block_links(simulation, nodes, others):
    simulation.region_injector.block_links(nodes, others)
    simulation.region_injector.block_links(others, nodes)


def list_placed_nodes(simulation):
    assignments = get_context(simulation).list_assignments()
    return {worker.address.node for a in assignments for worker in a.placement.workers}


@pytest.mark.parametrize("region", REGIONS)
def test_machine_without_a_route_to_other_regions_is_suspended(region):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        node, *_ = list_workers(simulation, region)
        block_links(
            simulation, [node], [n for n in simulation.cluster.workers if n.region != region]
        )

        await set_paused(simulation, False)
        record = await wait_for_record(simulation, number)

        assert len(record.ledger.updates) == len(simulation.workload.sites)
        assert node.name not in list_placed_nodes(simulation)
        simulation.region_injector.heal_region(region)

    assert run_scenario(scenario).counts["voided_rounds"] == 0


def test_group_whose_only_machine_has_no_route_is_suspended_although_it_has_more_updates():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        simulation.auditor.faulty_regions.add("us")
        node, *others = simulation.cluster.workers
        block_links(simulation, [node], others)

        await simulation.wait_for_progress()
        simulation.region_injector.heal_region("us")

    assert run_scenario(scenario, worker_locations=REGIONS).counts["voided_rounds"] > 0


@pytest.mark.parametrize("is_masked", [False, True], ids=["plaintext", "masked"])
@pytest.mark.parametrize("common_end", REGIONS)
def test_third_region_adds_the_sums_although_its_link_failed_in_an_earlier_round(
    common_end, is_masked
):
    async def scenario(simulation):
        nodes = list_workers(simulation, common_end)
        for region in (region for region in REGIONS if region != common_end):
            await simulation.wait_for_progress()
            block_links(simulation, nodes, list_workers(simulation, region))
            await simulation.wait_for_progress()
            await simulation.wait_for_progress()
            simulation.cluster.fabric.blocked_until.clear()

    result = run_scenario(scenario, is_masked=is_masked, worker_locations=REGIONS)

    assert result.counts["voided_rounds"] == 0


def list_uncounted_sites(
    allowed_regions, exiting_region=None, crashing_sites=(), ends=("us", "eu"), **options
):
    """Return the sites whose updates become stale while two regions cannot exchange sums."""
    uncounted_sites = []

    async def scenario(simulation):
        simulation.workload.is_calm = True
        number = await accept_all_sites(simulation)
        updates = list(get_context(simulation).state_store.round.updates.values())
        await exit_sites(simulation, programs := list_sites(simulation, exiting_region))
        for site in simulation.workload.sites:
            if site.name in crashing_sites:
                site.node.crash()
                programs.append(site)
        simulation.auditor.faulty_regions.update(ends)
        block_links(simulation, *(list_workers(simulation, region) for region in ends))

        await set_paused(simulation, False)
        for offset in range(create_region_config().settings.rounds.max_staleness + 1):
            await wait_for_record(simulation, number + offset)

        counted_ids = list_counted_ids(simulation)
        uncounted_sites.extend(u.site for u in updates if u.update_id not in counted_ids)
        for site in programs:
            site.node.start()
        simulation.region_injector.heal_region("eu")

    run_scenario(scenario, allowed_regions=allowed_regions, **options)
    return uncounted_sites


@pytest.mark.parametrize(
    "locations", [WORKER_REGIONS, REGIONS], ids=["several machines", "one machine each"]
)
def test_cut_link_suspends_the_group_whose_updates_can_be_resent_elsewhere(locations):
    assert list_uncounted_sites({"site-2": ("eu",)}, worker_locations=locations) == []


def test_cut_link_spares_the_persisted_updates_of_more_exited_sites():
    sites = list_uncounted_sites({"site-2": ("eu",)}, "us", worker_locations=REGIONS)

    assert set(sites) <= {"site-2"}


@pytest.mark.parametrize("site", ["site-2", "site-5"], ids=["restricted", "unrestricted"])
def test_cut_link_spares_a_crashed_site_at_the_end_with_a_restricted_update(site):
    options = {"worker_locations": REGIONS, "crashing_sites": (site,)}

    assert list_uncounted_sites({"site-2": ("eu",)}, **options) == []


@pytest.mark.parametrize("seed", range(3))
def test_leader_resigns_for_the_follower_that_reaches_every_region(seed):
    async def scenario(simulation):
        number, injector = await accept_all_sites(simulation), simulation.region_injector
        regions = [select_region(simulation, has_leader) for has_leader in (True, False)]
        block_links(simulation, *map(injector.list_nodes, regions))

        await asyncio.sleep(60)
        await set_paused(simulation, False)
        record = await wait_for_record(simulation, number)

        assert simulation.cluster.find_leader().region not in regions
        assert len(record.ledger.updates) == len(simulation.workload.sites)
        injector.heal_region(regions[0])

    assert run_scenario(scenario, seed).counts["voided_rounds"] == 0


def test_region_that_returns_behind_a_failed_link_is_used_again():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        injector, region = simulation.region_injector, select_region(simulation, False)
        injector.inject_fault("cut_region_power", region, 20)
        regions = region, select_region(simulation, True)
        block_links(simulation, *map(injector.list_nodes, regions))
        await asyncio.sleep(80)

        assert len(list_placed_nodes(simulation)) == len(simulation.cluster.workers)
        injector.heal_region(region)

    run_scenario(scenario)


def test_rounds_commit_while_a_regions_workers_crash_in_each_commit():
    async def scenario(simulation):
        def crash_workers(step, is_reply, _caller, callee, _message):
            if step == workers.FINALIZE.path and not is_reply and callee.region == "eu":
                for node in list_workers(simulation, "eu"):
                    if node.is_running:
                        simulation.injector.crash_node(node, 0.2)

        await simulation.wait_for_progress()
        simulation.auditor.faulty_regions.add("eu")
        simulation.cluster.fabric.step_observers.append(crash_workers)
        await simulation.wait_for_progress()
        simulation.cluster.fabric.step_observers.remove(crash_workers)

    assert run_scenario(scenario).counts["voided_rounds"] <= CRASH_LOOP_RESTART_COUNT + 1


@pytest.mark.parametrize("regions", [("eu",), ("us", "eu")], ids=["one region", "two regions"])
def test_other_region_unmasks_the_sums_of_one_that_cannot_reach_the_mask_service(regions):
    async def scenario(simulation):
        await simulation.wait_for_progress()
        nodes = [node for region in regions for node in list_workers(simulation, region)]
        block_links(simulation, nodes, simulation.cluster.mask_nodes)

        await simulation.wait_for_progress()
        await simulation.wait_for_progress()

        simulation.region_injector.heal_region("eu")

    assert run_scenario(scenario, is_masked=True).counts["voided_rounds"] == 0


def test_region_adds_the_sums_of_a_cut_link_after_its_mask_failure_has_ended():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        block_links(simulation, list_workers(simulation, "us"), simulation.cluster.mask_nodes)
        await simulation.wait_for_progress()
        await simulation.wait_for_progress()
        simulation.cluster.fabric.blocked_until.clear()

        block_links(simulation, list_workers(simulation, "eu"), list_workers(simulation, "asia"))
        await simulation.wait_for_progress()
        await simulation.wait_for_progress()

        simulation.region_injector.heal_region("eu")

    result = run_scenario(scenario, is_masked=True, worker_locations=REGIONS)

    assert result.counts["voided_rounds"] == 0


@pytest.mark.parametrize("direction_count", [1, 2])
def test_third_region_is_retried_after_one_mask_failure(monkeypatch, direction_count):
    failed_regions, reverse_errors, record_failure = set(), {}, GroupLinks.record_failure

    def record_both_directions(links, error, open_round):
        """Simulate both ends' errors arriving before either cancels the other's request."""
        record_failure(links, error, open_round)
        if "us" in failed_regions:
            record_failure(links, reverse_errors[error.node], open_round)
        reverse_errors[error.caller.worker_id] = error

    monkeypatch.setattr(GroupLinks, "_probe_groups", AsyncMock())  # it would avoid the failures
    if direction_count == 2:
        monkeypatch.setattr(GroupLinks, "record_failure", record_both_directions)

    async def scenario(simulation):
        fabric, number = simulation.cluster.fabric, await accept_all_sites(simulation)
        us_nodes, *link_ends = (list_workers(simulation, region) for region in REGIONS)

        def fail_one_mask_attempt(step, is_reply, _caller, callee, message):
            if step != workers.FINALIZE.path:
                return
            if isinstance(message, RequestError):
                if callee.region != "us" or message.code is ErrorCode.NO_QUORUM:
                    failed_regions.add(callee.region)
                if failed_regions == {"eu", "asia"}:
                    block_links(simulation, us_nodes, simulation.cluster.mask_nodes)
            elif "us" in failed_regions and callee.region == "eu" and not is_reply:
                fabric.blocked_until.clear()  # at the start of the next attempt
                block_links(simulation, *link_ends)

        fabric.step_observers.append(fail_one_mask_attempt)
        block_links(simulation, *link_ends)

        await set_paused(simulation, False)
        await wait_for_record(simulation, number)

        fabric.step_observers.remove(fail_one_mask_attempt)
        fabric.blocked_until.clear()

    result = run_scenario(scenario, is_masked=True, worker_locations=REGIONS)

    assert failed_regions == set(REGIONS)
    assert result.counts["voided_rounds"] == 0


def test_rounds_commit_while_the_third_region_of_a_cut_link_cannot_reach_the_mask_service():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        simulation.auditor.faulty_regions.update(("eu", "asia"))
        block_links(simulation, list_workers(simulation, "us"), simulation.cluster.mask_nodes)
        block_links(simulation, list_workers(simulation, "eu"), list_workers(simulation, "asia"))

        await simulation.wait_for_progress()
        await simulation.wait_for_progress()

        simulation.cluster.fabric.blocked_until.clear()

    run_scenario(scenario, is_masked=True, worker_locations=REGIONS)


def test_sites_avoid_a_region_whose_budgets_are_too_small():
    async def scenario(simulation):
        cluster = simulation.cluster
        await wait_for_record(simulation, 1)
        simulation.auditor.faulty_regions.add("eu")
        cluster.config = replace(cluster.config, staging_memory_bytes=64, staging_disk_bytes=64)
        for node in list_workers(simulation, "eu"):
            simulation.injector.crash_node(node, 0.2)
        await asyncio.sleep(45)  # until the sites prefer eu again

        await simulation.wait_for_progress()

    run_scenario(scenario)


def test_site_leaves_a_subgroup_that_it_cannot_reach():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        nodes = [node for node in simulation.cluster.workers if node.location == "us/a"]
        block_links(simulation, [simulation.workload.sites[1].node], nodes)

        await simulation.wait_for_progress()
        await simulation.wait_for_progress()

    run_scenario(scenario, worker_locations=SUBGROUP_LOCATIONS, allowed_regions={"site-1": ("us",)})


@pytest.mark.parametrize("has_placement", [True, False], ids=["reboot", "as after a restore"])
def test_region_with_an_unrevoked_worker_is_not_forgotten(has_placement):
    async def scenario(simulation):
        operator, cluster = connect_operator(simulation), simulation.cluster
        await simulation.wait_for_progress()
        simulation.auditor.faulty_regions.add("eu")
        rebooting_node, revoked_node = list_workers(simulation, "eu")
        rebooting_node.crash()
        await asyncio.sleep(10)
        revoked_node.crash()
        request = membership.Revocation(name=revoked_node.name, credential_id=revoked_node.name)
        await operator.call(membership.REVOKE_CREDENTIAL, request)
        await asyncio.sleep(30)
        if not has_placement:
            simulation.injector.crash_node(cluster.find_leader(), 1)
            cluster.consensus.values.pop(PLACEMENT_PREFIX + "eu", None)

        reply = await operator.call(GET_REGIONS, Empty())

        assert [region.name for region in reply.regions] == sorted(REGIONS)
        rebooting_node.start()
        revoked_node.start()  # else the final check counts the memory of its crashed process
        await simulation.wait_for_progress()

    run_scenario(scenario)


def test_region_is_retired_once_its_workers_move_to_other_addresses_and_regions():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        simulation.auditor.faulty_regions.add("asia")
        for node in list_workers(simulation, "asia"):
            node.location, node.address = "eu", node.address.replace(port=2)
            simulation.injector.crash_node(node, 1)
        await asyncio.sleep(60)

        assert get_context(simulation).list_worker_regions() == {"us", "eu"}

    run_scenario(scenario)


@pytest.mark.parametrize(
    ("locations", "expected_regions"),
    [({"replica-2": "africa"}, {*REGIONS, "africa"}), ({"worker-0": ""}, {*REGIONS, None})],
    ids=["region with only a replica", "worker without a region"],
)
def test_leader_lists_the_region_of_every_server(locations, expected_regions):
    async def scenario(simulation):
        await wait_for_record(simulation, 1)

        reply = await connect_operator(simulation).call(GET_REGIONS, Empty())

        assert set(reply.server_regions) == expected_regions

    config = create_region_config()
    config = replace(config, locations=config.locations | locations)
    assert run_with_regions(0, config, scenario).failures == []

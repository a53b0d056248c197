"""What a fault of one group, or of a link between two, costs the other groups."""

import asyncio
from dataclasses import replace
from unittest import mock

import pytest

from blockfed.protocol import control, membership
from blockfed.server.coordinator.records import PLACEMENT_PREFIX
from blockfed.server.coordinator.rules.worker_groups import record_workers
from blockfed.server.coordinator.workers.admission import Admission
from tests.deterministic import test_operator_commands
from tests.deterministic.regions import create_region_config, run_with_regions
from tests.deterministic.test_operator_commands import run_until_checked, wait_for_record
from tests.deterministic.test_regions import run_scenario
from tests.deterministic.test_regressions import connect_operator


def get_context(simulation):
    return simulation.cluster.find_leader().service.coordinator.context


def list_workers(simulation, region):
    return [node for node in simulation.cluster.workers if node.region == region]


async def set_paused(simulation, is_paused):
    request = control.PauseRequest(is_paused=is_paused)
    await connect_operator(simulation).call(control.SET_PAUSED, request)


async def accept_all_sites(simulation):
    """Return the number of a paused round that has every site's update."""
    await simulation.wait_for_progress()
    await set_paused(simulation, True)
    state_store, site_count = get_context(simulation).state_store, len(simulation.workload.sites)
    await simulation.wait_until(
        lambda: len(state_store.round.updates) == site_count, "every site is accepted"
    )
    simulation.region_auditor.staged_frame_counts.clear()
    return state_store.round.number


def list_resending_sites(simulation):
    return {site for site, _, _ in simulation.region_auditor.staged_frame_counts}


def test_new_leader_keeps_the_other_groups_sums_after_a_void():
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        simulation.auditor.faulty_regions.add("eu")
        for node in list_workers(simulation, "eu"):
            simulation.injector.crash_node(node, 1)
        open_round = get_context(simulation).state_store.round
        await simulation.wait_until(lambda: "eu" not in open_round.last_batch_ids, "eu is voided")

        simulation.injector.crash_node(simulation.cluster.find_leader(), 1)
        await asyncio.sleep(30)

        assert list_resending_sites(simulation) == {"site-2", "site-5"}
        await set_paused(simulation, False)
        record = await wait_for_record(simulation, number)
        assert len(record.ledger.updates) == len(simulation.workload.sites)

    run_scenario(scenario)


def test_lost_groups_sites_queue_behind_the_open_rounds_uploads(monkeypatch):
    compute_demand, cohorts = Admission._compute_demand, {}

    def record_cohort(admission, upload, *arguments):
        demand = compute_demand(admission, upload, *arguments)
        cohorts[upload.site] = demand.priority[0]
        return demand

    async def scenario(simulation):
        await accept_all_sites(simulation)
        simulation.auditor.faulty_regions.add("asia")
        for node in list_workers(simulation, "asia"):
            simulation.injector.crash_node(node, 20)

        await simulation.wait_until(lambda: list_resending_sites(simulation), "site-6 resends")

        assert cohorts.pop("site-6") > max(cohorts.values())
        await set_paused(simulation, False)

    monkeypatch.setattr(Admission, "_compute_demand", record_cohort)
    run_scenario(scenario)


def test_revocation_voids_only_the_sites_group(monkeypatch):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        simulation.auditor.faulty_regions.add("eu")
        simulation.workload.sites[5].node.crash()

        request = membership.SiteName(name="site-5")
        await connect_operator(simulation).call(membership.REVOKE_SITE, request)
        await asyncio.sleep(15)

        assert list_resending_sites(simulation) == {"site-2"}
        await set_paused(simulation, False)
        ledger = (await wait_for_record(simulation, number)).ledger
        assert {s.name for s in simulation.workload.sites} - {*ledger.updates_by_site} == {"site-5"}
        assert ledger.blocks["trunk"].contributor_count == len(ledger.updates)

    monkeypatch.setattr(test_operator_commands, "run_scenario", run_scenario)
    run_until_checked(scenario)


@pytest.mark.parametrize(
    ("unreachable_regions", "is_voided"),
    [
        pytest.param(["us"], False, id="eu becomes the root"),
        pytest.param(["us", "eu"], True, id="no root reaches every sum"),
    ],
)
def test_rounds_commit_while_only_the_leader_reaches_a_group(unreachable_regions, is_voided):
    async def scenario(simulation):
        injector, asia_workers = simulation.region_injector, list_workers(simulation, "asia")
        await simulation.wait_for_progress()
        simulation.auditor.faulty_regions.add("asia")
        for region in unreachable_regions:
            injector.block_links(asia_workers, list_workers(simulation, region))

        await simulation.wait_for_progress()
        injector.heal_region("asia")

    assert bool(run_scenario(scenario).counts["voided_rounds"]) == is_voided


def test_group_is_retired_once_its_workers_are_revoked():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        simulation.auditor.faulty_regions.add("asia")
        key, consensus = PLACEMENT_PREFIX + "asia", simulation.cluster.consensus
        for node in list_workers(simulation, "asia"):
            node.crash()
        await asyncio.sleep(30)
        assert consensus.read_prefix(key)

        for node in list_workers(simulation, "asia"):
            request = membership.Revocation(name=node.name, credential_id=node.peer.credential_id)
            await connect_operator(simulation).call(membership.REVOKE_CREDENTIAL, request)

        await simulation.wait_until(lambda: not consensus.read_prefix(key), "asia is retired")
        assert {group.name for group in get_context(simulation).list_known_groups()} == {"eu", "us"}

    run_scenario(scenario)


@pytest.mark.parametrize("has_worker_groups", [True, False], ids=["level 5", "level 4"])
def test_lost_group_is_kept_while_another_group_has_its_workers_node_name(has_worker_groups):
    async def scenario(simulation):
        await wait_for_record(simulation, 1)
        simulation.auditor.faulty_regions.add("asia")
        for node in list_workers(simulation, "asia"):
            node.crash()
        context = get_context(simulation)
        await simulation.wait_until(lambda: not context.groups["asia"].is_active, "asia is lost")
        await wait_for_record(simulation, context.state_store.round.number)
        placements = context.state_store.placements
        placement, live_address = placements["asia"], placements["us"].workers[0].address

        def can_retire_with_address(address):
            workers = tuple(worker.replace(address=address) for worker in placement.workers)
            state = context.state_store.state.replace(worker_groups={})
            if has_worker_groups:  # asia's workers register, and later the running ones
                state = record_workers(state, workers)
                state = record_workers(state, [member.info for member in context.list_members()])
            with (
                mock.patch.dict(placements, asia=placement.replace(workers=workers)),
                mock.patch.object(context.state_store, "state", state),
            ):
                return context.can_retire_group("asia")

        assert can_retire_with_address(live_address)
        assert not can_retire_with_address(live_address.replace(host="127.0.0.2"))
        simulation.region_injector.heal_region("asia")

    run_scenario(scenario)


def test_group_that_registers_late_after_the_leaders_own_outage_is_not_voided():
    async def scenario(simulation):
        await accept_all_sites(simulation)
        context, leader = get_context(simulation), simulation.cluster.find_leader()

        simulation.injector.stop_store(leader, 3.5)
        simulation.region_injector.block_links(list_workers(simulation, "asia"), [leader], 5)
        await asyncio.sleep(10)

        assert get_context(simulation) is context
        assert list_resending_sites(simulation) == set()
        await set_paused(simulation, False)

    config = create_region_config()
    cluster = config.cluster.replace(worker_timeout_seconds=1.5, leader_timeout_seconds=5)
    assert run_with_regions(0, replace(config, cluster=cluster), scenario).failures == []

"""Conflicting policies hold no block, and a void makes no running site's update stale."""

import asyncio

import pytest

from blockfed.server.coordinator.updates import submission
from tests.deterministic.test_group_faults import accept_all_sites, get_context, list_workers
from tests.deterministic.test_masked_rounds import get_hold_reasons
from tests.deterministic.test_operator_commands import wait_for_record
from tests.deterministic.test_persistence import set_paused
from tests.deterministic.test_region_blame import SUBGROUP_LOCATIONS
from tests.deterministic.test_region_updates import exit_sites, list_sites, permit_deferral_voids
from tests.deterministic.test_regions import run_scenario

# Each is the only site with the image block in its region.
CONFLICTING_POLICIES = {"site-2": ("eu",), "site-6": ("asia",)}


def list_refusals(simulation):
    return list(
        filter(None, (getattr(e, "refusal_reason", None) for e in simulation.workload.events))
    )


def list_hold_reasons(simulation):
    return [r for record in simulation.auditor.versions for r in get_hold_reasons(record).values()]


@pytest.fixture
def uncertain_attendance(monkeypatch):
    """As if absent sites could bring each region to K, so that no update is refused."""
    monkeypatch.setattr(submission, "check_residency", lambda *_: None)


@pytest.mark.usefixtures("uncertain_attendance")
def test_sites_with_conflicting_policies_take_turns(monkeypatch):
    async def scenario(simulation):
        simulation.workload.is_calm = True
        permit_deferral_voids(simulation, monkeypatch, CONFLICTING_POLICIES)

        await wait_for_record(simulation, 5)

        assert "region_policy" not in list_hold_reasons(simulation)
        ledgers = [record.ledger for record in simulation.auditor.versions[2:6]]
        turns = [CONFLICTING_POLICIES.keys() & ledger.updates_by_site for ledger in ledgers]
        assert turns[:2] == turns[2:]
        assert sorted(map(list, turns[:2])) == [["site-2"], ["site-6"]]
        assert all("site-5" in ledger.updates_by_site for ledger in ledgers)  # it resends
        assert list_refusals(simulation) == []

    run_scenario(scenario, allowed_regions=CONFLICTING_POLICIES)


def test_restricted_sites_of_a_region_share_one_subgroup():
    async def scenario(simulation):
        await accept_all_sites(simulation)

        members = get_context(simulation).updates.members
        assert len({members[site].group_name for site in policies}) == 1
        await set_paused(simulation, False)

    policies = dict.fromkeys(["site-0", "site-1", "site-3", "site-4"], ("us",))
    run_scenario(scenario, worker_locations=SUBGROUP_LOCATIONS, allowed_regions=policies)


def test_worker_that_moves_to_an_excluded_region_deletes_a_persisted_update():
    async def scenario(simulation):
        await accept_all_sites(simulation)
        simulation.auditor.faulty_regions.add("eu")
        await exit_sites(simulation, list_sites(simulation, "eu")[:1])
        node, _ = list_workers(simulation, "eu")
        assert list(node.disk.directory.glob("persisted/*"))

        node.location = "us"
        simulation.injector.crash_node(node, 1)
        await asyncio.sleep(20)

        assert list(node.disk.directory.glob("persisted/*")) == []
        await set_paused(simulation, False)
        list_sites(simulation, "eu")[0].node.start()

    run_scenario(scenario, allowed_regions={"site-2": ("eu",)})


def test_round_awaits_a_lost_regions_update_that_would_be_stale_in_the_next(monkeypatch):
    async def scenario(simulation):
        (site,) = list_sites(simulation, "asia")
        simulation.workload.is_calm = True
        monkeypatch.setattr(site, "_submit_update", delay_submission(simulation, site))
        await simulation.wait_until(lambda: site.updates, "the site has trained")
        (update,) = site.updates
        await wait_for_record(simulation, update.base.number + 3)
        await set_paused(simulation, True)
        open_round = get_context(simulation).state_store.round
        await simulation.wait_until(lambda: site.name in open_round.updates, "it is accepted")
        await asyncio.sleep(15)  # past the deadline

        simulation.auditor.faulty_regions.add("asia")
        for node in list_workers(simulation, "asia"):
            simulation.injector.crash_node(node, 30)
        await asyncio.sleep(1.5)
        await set_paused(simulation, False)
        await simulation.wait_until(lambda: update.outcome, "the update is final")

        assert update.is_committed

    def delay_submission(simulation, site):
        submit_update = site._submit_update

        async def submit_late(service, update):
            if update is site.updates[0]:
                await wait_for_record(simulation, update.base.number + 3)  # max_staleness
            await submit_update(service, update)

        return submit_late

    run_scenario(scenario)

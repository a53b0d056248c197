"""Neither a retry nor another update of its site displaces a voided or a persisted update."""

import asyncio
import math
from unittest import mock

import pytest

from blockfed.protocol import control, persistence, sites
from blockfed.security.grants import sign_grant
from blockfed.server.coordinator.persistence import replay
from tests.deterministic.test_accepted_updates import change_site, close_round, void_round
from tests.deterministic.test_operator_commands import run_until_checked
from tests.deterministic.test_persistence import accept_all_sites, get_context, set_paused
from tests.deterministic.test_regressions import connect_operator
from tests.deterministic.workload import SiteProgram


async def change_settings(simulation, values):
    change = control.SettingsChange(values=values)
    await connect_operator(simulation).call(control.CHANGE_SETTINGS, change)


async def fetch_version(simulation, site):
    await simulation.wait_until(lambda: site.node.service, "the site starts")
    task = site.node.loop.create_task(site.node.service.fetch_version())
    await simulation.wait_until(task.done, "the fetch ends")
    return task.result()


async def submit_update(simulation, site, update):
    update.declaration = None
    site.node.loop.create_task(site._submit_update(site.node.service, update))
    await simulation.wait_until(lambda: update.declaration, "the update is in the outbox")
    return update


async def wait_for_acceptance(simulation, site):
    state_store = get_context(simulation).state_store
    await simulation.wait_until(lambda: site.name in state_store.round.updates, "the acceptance")


async def restart_and_expect_commit(simulation, site, update):
    site.node.start()
    await set_paused(simulation, False)
    await simulation.wait_until(lambda: update.outcome, "the update has an outcome")
    assert update.is_committed


@pytest.mark.parametrize(
    "values", [{"encodings.upload": ["int8"]}, {"frozen.encoder.image": True}], ids=str
)
def test_retry_under_other_settings_keeps_the_acceptance(values):
    async def scenario(simulation):
        await accept_all_sites(simulation)
        site, simulation.workload.is_stopping = simulation.workload.sites[0], True
        await change_settings(simulation, values)
        await fetch_version(simulation, site)
        update = await submit_update(simulation, site, site.updates[-1])
        site.node.crash()
        state_store = get_context(simulation).state_store
        accepted = state_store.round.updates[site.name]
        await change_site(simulation, is_read_only=True)
        await void_round(simulation)

        await restart_and_expect_commit(simulation, site, update)

        ledger = simulation.auditor.versions[update.outcome.version_number].ledger
        assert ledger.updates_by_site[site.name] == accepted

    run_until_checked(scenario)


async def void_update_beside_twin(simulation):
    """Return a stopped site, its voided update, and a twin with an unsent one of a lower base."""
    number, site = await accept_all_sites(simulation), simulation.workload.sites[0]
    simulation.workload.is_stopping = True
    twin = SiteProgram(simulation.workload, "twin-0", site.name)
    await close_round(simulation, number)
    twin_update = twin._create_update(await fetch_version(simulation, twin))
    await close_round(simulation, number + 1)
    update = site._create_update(await fetch_version(simulation, site))
    await submit_update(simulation, site, update)
    await wait_for_acceptance(simulation, site)
    site.node.crash()
    await asyncio.sleep(2 * sites.POLL_SECONDS)  # its last poll ends
    await void_round(simulation)
    return site, update, twin, twin_update


@pytest.mark.parametrize("has_failover", [False, True])
def test_void_of_an_update_with_a_lower_base_keeps_both_acceptances(has_failover):
    async def scenario(simulation):
        site, update, twin, twin_update = await void_update_beside_twin(simulation)
        await submit_update(simulation, twin, twin_update)
        await wait_for_acceptance(simulation, twin)
        await change_site(simulation, is_read_only=True)

        await void_round(simulation, has_failover)

        await restart_and_expect_commit(simulation, site, update)
        assert twin_update.is_committed

    run_until_checked(scenario)


def test_upload_with_a_grant_of_an_earlier_leader_does_not_overtake_a_voided_update():
    async def scenario(simulation):
        site, update, twin, _ = await void_update_beside_twin(simulation)
        rival = twin._create_update(await fetch_version(simulation, twin))
        await submit_update(simulation, twin, rival)
        await asyncio.sleep(5)  # the restarted workers enter the stored placement
        simulation.injector.crash_node(simulation.cluster.find_leader(), 1)
        claims = sites.GrantClaims(
            upload_id=(1 << 20, 1), site=site.name, declaration=rival.declaration
        )
        grant = sign_grant(claims, simulation.auditor.state.grant_key)
        simulation.cluster.workers[0].service.staging.open_upload(grant)

        await asyncio.sleep(30)

        await restart_and_expect_commit(simulation, site, update)

    run_until_checked(scenario)


@pytest.mark.parametrize("is_rival_persisted", [False, True])
def test_later_update_of_the_same_base_waits_for_a_persisted_unaccepted_one(is_rival_persisted):
    async def scenario(simulation):
        number, site = await accept_all_sites(simulation), simulation.workload.sites[0]
        simulation.workload.is_stopping, blocked_ids = True, None
        await close_round(simulation, number)

        def drop_message(step, _is_reply, _caller, _callee, message):
            is_blocked = isinstance(message, sites.SubmitRequest) and (
                blocked_ids is None or message.declaration.update_id in blocked_ids
            )
            return math.inf if is_blocked or step == persistence.RESTAGE.path else None

        async def submit_new_update(is_persisted):
            update = site._create_update(await fetch_version(simulation, site))
            await submit_update(simulation, site, update)
            if is_persisted:  # a process persists the unaccepted updates that it has resumed
                site.node.crash()
                site.node.start()
                await fetch_version(simulation, site)
                task = site.node.loop.create_task(site.persist_updates())
                await simulation.wait_until(task.done, "the update is persisted")
                assert task.result()
            return update

        simulation.cluster.fabric.step_observers.append(drop_message)
        update = await submit_new_update(is_persisted=True)
        await submit_new_update(is_rival_persisted)
        with mock.patch.object(replay, "_is_replayable", return_value=False):
            simulation.injector.crash_node(simulation.cluster.find_leader(), 1)
            blocked_ids = {update.declaration.update_id}
            await asyncio.sleep(60)
        simulation.cluster.fabric.step_observers.remove(drop_message)
        site.node.crash()

        await restart_and_expect_commit(simulation, site, update)

    run_until_checked(scenario)


def test_lower_multiplier_does_not_turn_the_retry_of_a_refused_masked_update_into_an_acceptance():
    async def scenario(simulation):
        number, site = await accept_all_sites(simulation), simulation.workload.sites[0]
        simulation.workload.is_stopping = True
        await close_round(simulation, number)
        update = site._create_update(await fetch_version(simulation, site))
        await change_site(simulation, is_read_only=True)
        await submit_update(simulation, site, update)
        await simulation.wait_until(lambda: update.outcome, "the refusal")
        await change_site(simulation, is_read_only=False, weight_multiplier=0.9)
        update.outcome = None

        await submit_update(simulation, site, update)

        await set_paused(simulation, False)
        await simulation.wait_until(lambda: update.outcome, "the retry has an outcome")
        assert update.outcome.refusal_reason == "block_not_permitted"

    run_until_checked(scenario, is_masked=True)

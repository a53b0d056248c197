"""An accepted update keeps its validation, its weight and its precedence through a void."""

import asyncio
import math

import pytest

from blockfed.protocol import control, membership, operators, persistence, sites
from blockfed.protocol.errors import RequestError
from blockfed.security.grants import sign_grant
from blockfed.server.coordinator.rules.schedule import MIN_EXTENSION_SECONDS
from tests.deterministic.masked import get_mask_site
from tests.deterministic.test_masked_rounds import LARGE_SITE, SITES, change_roster
from tests.deterministic.test_operator_commands import run_until_checked, wait_for_record
from tests.deterministic.test_persistence import (
    accept_all_sites,
    exit_sites,
    get_context,
    kill_workers,
    set_paused,
)
from tests.deterministic.test_regressions import connect_operator

SITE_CHANGES = {
    "read_only": {"is_read_only": True},
    "modalities": {"modalities": ()},
    "multiplier": {"weight_multiplier": 0.25},
}


async def change_site(simulation, **changes):
    request = membership.SiteChange(name="site-0", **changes)
    await connect_operator(simulation).call(membership.UPDATE_SITE, request)


async def void_round(simulation, has_failover=False):
    """With `has_failover`, the leader crashes between the void and the first resend."""
    void_count = simulation.auditor.void_count

    def crash_leader(_transaction):
        if has_failover and simulation.auditor.void_count > void_count and leader.is_running:
            simulation.cluster.consensus.write_observers.remove(crash_leader)
            simulation.injector.crash_node(leader, 1)

    leader = simulation.cluster.find_leader()
    simulation.cluster.consensus.write_observers.append(crash_leader)
    await kill_workers(simulation)
    await simulation.wait_until(lambda: simulation.auditor.void_count > void_count, "the void")


async def close_round(simulation, number):
    request = operators.VersionNumber(number=number)
    while (await connect_operator(simulation).call(operators.CLOSE_ROUND, request)).number is None:
        pass
    return await wait_for_record(simulation, number)


async def run_on_leader(simulation, coroutine):
    task = simulation.cluster.find_leader().loop.create_task(coroutine)
    await simulation.wait_until(task.done, "the leader's request ends")
    return task.result()


def index_weights(updates):
    return {update.update_id: update.weights for update in updates}


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize(
    ("change", "is_masked"),
    [
        *((name, False) for name in SITE_CHANGES),
        ("multiplier", True),
        ("roster", True),
        ("weight_limit", True),
    ],
)
def test_later_change_does_not_apply_to_a_voided_update(change, is_masked, has_failover):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        await exit_sites(simulation)
        expected = index_weights(get_context(simulation).state_store.round.updates.values())
        if change == "roster":
            await change_roster(simulation, [LARGE_SITE])
        elif change == "weight_limit":
            site = get_mask_site(simulation, "site-0")
            await change_roster(simulation, [site.replace(weight_limit=5)])
        else:
            await change_site(simulation, **SITE_CHANGES[change])

        await void_round(simulation, has_failover)

        assert index_weights((await close_round(simulation, number)).ledger.updates) == expected

    run_until_checked(scenario, is_masked=is_masked)


async def void_round_in_mask_outage(simulation, outage_seconds, has_failover=False):
    """Return after the outage, during which the round becomes due."""
    for node in simulation.cluster.mask_nodes:
        node.crash()
    await void_round(simulation, has_failover)
    await set_paused(simulation, False)
    await asyncio.sleep(outage_seconds)
    for node in simulation.cluster.mask_nodes:
        node.start()


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("outage_seconds", [8, 20, 60])
def test_mask_outage_does_not_consume_the_extension_of_a_void(outage_seconds, has_failover):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        await exit_sites(simulation)
        expected = index_weights(get_context(simulation).state_store.round.updates.values())
        await change_roster(simulation, [LARGE_SITE])

        await void_round_in_mask_outage(simulation, outage_seconds, has_failover)

        assert index_weights((await wait_for_record(simulation, number)).ledger.updates) == expected

    run_until_checked(scenario, is_masked=True)


def test_round_with_an_offline_voided_site_ends_despite_repeated_mask_outages():
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        simulation.workload.sites[0].node.crash()
        await void_round_in_mask_outage(simulation, 20)

        for _ in range(10):
            await asyncio.sleep(MIN_EXTENSION_SECONDS / 2)
            for node in simulation.cluster.mask_nodes:
                simulation.injector.crash_node(node, 3)
            with pytest.raises(RequestError, match="unavailable"):
                await run_on_leader(
                    simulation, get_context(simulation).aggregation.masks.fetch_limits()
                )
            await asyncio.sleep(4)
            await run_on_leader(
                simulation, get_context(simulation).aggregation.masks.fetch_limits()
            )

        assert simulation.auditor.state.latest.number >= number

    run_until_checked(scenario, is_masked=True)


@pytest.mark.parametrize("pause_seconds", [9, 10, 11, 12, 13])
def test_mask_service_pause_does_not_refuse_persisted_updates(pause_seconds):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        await exit_sites(simulation)
        await change_roster(simulation, [LARGE_SITE])
        await void_round(simulation)
        for node in simulation.cluster.mask_nodes:
            simulation.injector.pause_node(node, pause_seconds)
        await set_paused(simulation, False)

        records = [await wait_for_record(simulation, number + index) for index in range(3)]
        assert {site for record in records for site in record.ledger.updates_by_site} == SITES

    run_until_checked(scenario, is_masked=True)


def test_voided_update_counts_in_a_later_round_after_a_registration():
    async def scenario(simulation):
        number, site = await accept_all_sites(simulation), simulation.workload.sites[0]
        update = site.updates[-1]
        site.node.crash()
        await change_roster(simulation, [LARGE_SITE])
        await void_round(simulation)
        await close_round(simulation, number)

        site.node.start()
        await set_paused(simulation, False)

        await simulation.wait_until(lambda: update.outcome, "the update has an outcome")
        assert update.is_committed

    run_until_checked(scenario, is_masked=True)


def test_voided_update_keeps_its_acceptance_in_a_later_round():
    async def scenario(simulation):
        number, site = await accept_all_sites(simulation), simulation.workload.sites[0]
        accepted = get_context(simulation).state_store.round.updates[site.name]
        site.node.crash()
        await change_site(simulation, is_read_only=True, weight_multiplier=0.25)
        await void_round(simulation)
        await close_round(simulation, number)

        site.node.start()
        state_store = get_context(simulation).state_store
        await simulation.wait_until(lambda: site.name in state_store.round.updates, "the resend")

        update = (await close_round(simulation, number + 1)).ledger.updates_by_site[site.name]
        assert update.update_id == accepted.update_id
        assert update.weight_factor == pytest.approx((1 + number - update.base_version) ** -0.5)
        await close_round(simulation, number + 2)
        assert simulation.cluster.consensus.read_prefix("acceptances/") == {}

    run_until_checked(scenario)


async def persist_stale_update(simulation):
    """Return a round's number, an exited site, its stale accepted update, and a later one."""
    number, site = await accept_all_sites(simulation), simulation.workload.sites[0]
    simulation.workload.is_stopping = True
    service = site.node.service

    async def submit_update(base):
        update = site._create_update(base)
        site.node.loop.create_task(site._submit_update(service, update))
        await simulation.wait_until(lambda: update.declaration, "the update is in the outbox")

    async def fetch_version():
        task = site.node.loop.create_task(service.fetch_version())
        await simulation.wait_until(task.done, "the fetch ends")
        return task.result()

    await close_round(simulation, number)
    base = await fetch_version()
    await close_round(simulation, number + 1)
    await submit_update(base)
    state_store = get_context(simulation).state_store
    await simulation.wait_until(lambda: site.name in state_store.round.updates, "the acceptance")
    task = site.node.loop.create_task(service.persist_updates())
    await simulation.wait_until(task.done, "the update is persisted")
    first = site.updates[-1].declaration
    site.node.crash()
    await asyncio.sleep(2 * sites.POLL_SECONDS)  # its last poll ends
    base_id = state_store.state.latest
    return number + 2, site, first, first.replace(update_id="0" * 32, base=base_id)


async def poll_update(simulation, site, declaration):
    """Return the state that the leader reports to a process without the first update."""
    leader = simulation.cluster.find_leader()
    router = leader.service.router
    _, handler = router.routes[sites.SUBMIT_UPDATE.path]
    request = sites.SubmitRequest(declaration=declaration, wait_while=(sites.UpdateState.WAITING,))
    task = leader.loop.create_task(handler(site.node.peer, request))
    await simulation.wait_until(task.done, "the poll ends")
    return task.result().state


def test_lower_max_staleness_does_not_apply_to_a_voided_update():
    async def scenario(simulation):
        number, site, first, _ = await persist_stale_update(simulation)
        change = control.SettingsChange(values={"rounds.max_staleness": 0})
        await connect_operator(simulation).call(control.CHANGE_SETTINGS, change)

        await void_round(simulation, has_failover=True)

        record = await close_round(simulation, number)
        assert record.ledger.updates_by_site[site.name].update_id == first.update_id

    run_until_checked(scenario)


@pytest.mark.parametrize("are_copies_lost", [False, True])
def test_second_update_waits_for_a_voided_one_until_that_is_counted_or_stale(are_copies_lost):
    async def scenario(simulation):
        number, site, first, second = await persist_stale_update(simulation)
        observers = simulation.cluster.fabric.step_observers
        observers.append(
            lambda step, *_: math.inf if step == persistence.LIST_PERSISTED.path else None
        )
        await void_round(simulation)

        assert await poll_update(simulation, site, second) == "waiting"

        if not are_copies_lost:
            observers.pop()
        record = await close_round(simulation, number)
        expected_ids = [] if are_copies_lost else [first.update_id]
        assert [u.update_id for u in record.ledger.updates if u.site == site.name] == expected_ids
        max_staleness = simulation.auditor.state.settings.rounds.max_staleness
        stale_number = first.base.number + max_staleness + 2
        for next_number in range(number + 1, stale_number) if are_copies_lost else ():
            assert await poll_update(simulation, site, second) == "waiting"
            await close_round(simulation, next_number)
        assert await poll_update(simulation, site, second) == "uploading"

    run_until_checked(scenario)


@pytest.mark.parametrize("base_offset", [0, 1])
def test_update_from_a_copy_of_the_directory_does_not_overtake_an_accepted_one(base_offset):
    async def scenario(simulation):
        number, site = await accept_all_sites(simulation), simulation.workload.sites[0]
        state_store = get_context(simulation).state_store
        first_id = state_store.round.updates[site.name].update_id
        first = next(u.declaration for u in site.updates if u.declaration.update_id == first_id)
        site.node.crash()
        await asyncio.sleep(2 * sites.POLL_SECONDS)  # its last poll ends
        await void_round(simulation)
        await close_round(simulation, number)
        base = state_store.state.latest if base_offset else first.base
        second = first.replace(update_id="0" * 32, base=base)

        assert await poll_update(simulation, site, second) == "waiting"
        await close_round(simulation, number + 1)
        assert await poll_update(simulation, site, second) == "waiting"

        site.node.start()
        await simulation.wait_until(lambda: site.name in state_store.round.updates, "the resend")
        record = await close_round(simulation, number + 2)
        assert record.ledger.updates_by_site[site.name].update_id == first_id

    run_until_checked(scenario)


def test_retrained_update_from_the_same_base_does_not_displace_a_voided_one():
    async def scenario(simulation):
        _, site, first, _ = await persist_stale_update(simulation)
        simulation.cluster.fabric.step_observers.append(
            lambda step, *_: math.inf if step == persistence.LIST_PERSISTED.path else None
        )
        await void_round(simulation)

        assert await poll_update(simulation, site, first.replace(update_id="0" * 32)) == "waiting"

    run_until_checked(scenario)


def test_masked_upload_keeps_the_multiplier_that_it_was_masked_with():
    async def scenario(simulation):
        number, site = await accept_all_sites(simulation), simulation.workload.sites[0]

        def drop_declaration(step, _is_reply, caller, _callee, message):
            is_new = isinstance(message, sites.SubmitRequest) and caller is site.node
            return math.inf if is_new and message.declaration.base.number == number else None

        simulation.cluster.fabric.step_observers.append(drop_declaration)
        await close_round(simulation, number)
        await simulation.wait_until(
            lambda: site.updates[-1].base.number == number and site.updates[-1].declaration,
            "the update is masked",
        )
        await change_site(simulation, weight_multiplier=0.9)
        simulation.injector.crash_node(simulation.cluster.find_leader(), 1)
        simulation.cluster.fabric.step_observers.remove(drop_declaration)
        await asyncio.sleep(30)

        assert site.name in (await close_round(simulation, number + 1)).ledger.updates_by_site

    run_until_checked(scenario, is_masked=True)


def test_void_at_the_end_of_an_extension_starts_another_one():
    async def scenario(simulation):
        number, offline_site = await accept_all_sites(simulation), simulation.workload.sites[3]
        offline_site.node.crash()
        await void_round(simulation)
        await asyncio.sleep(0.5)
        await set_paused(simulation, False)
        await asyncio.sleep(MIN_EXTENSION_SECONDS - 2)
        for node in simulation.cluster.workers:
            simulation.injector.crash_node(node, 3)

        record = await wait_for_record(simulation, number)

        assert record.ledger.updates_by_site.keys() == SITES - {offline_site.name}

    run_until_checked(scenario)


def test_norms_of_absent_sites_leave_the_ledger():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        simulation.workload.sites[3].node.crash()

        for _ in range(2):  # the sample becomes old, and then expires
            record = await wait_for_record(simulation, simulation.auditor.state.latest.number + 25)

        assert record.ledger.latest_norms["trunk"].keys() == SITES - {"site-3"}

    run_until_checked(scenario)


def test_new_leader_ignores_a_staged_upload_with_a_block_that_the_history_has_lost():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        state, staging = simulation.auditor.state, simulation.cluster.workers[0].service.staging
        declaration = sites.Declaration(
            update_id="0" * 32, base=state.latest, example_counts={"lost": 1}
        )
        claims = sites.GrantClaims(upload_id=(1, 1 << 40), site="offline", declaration=declaration)
        staging.open_upload(sign_grant(claims, state.grant_key))

        simulation.injector.crash_node(simulation.cluster.find_leader(), 1)

        await simulation.wait_for_progress()

    run_until_checked(scenario)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may only be offline")
def test_second_update_does_not_wait_for_one_that_is_lost_everywhere():
    states = []

    async def scenario(simulation):
        number, site, _, second = await persist_stale_update(simulation)
        for node in simulation.cluster.workers:
            simulation.injector.crash_node(node, 1, image={})
        await asyncio.sleep(15)
        await close_round(simulation, number)
        states.append(await poll_update(simulation, site, second))

    run_until_checked(scenario)

    assert states == ["uploading"]

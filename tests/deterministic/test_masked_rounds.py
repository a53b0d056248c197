"""Faults and operator commands around the seal of a masked round."""

import asyncio
import functools
import math
import random
from collections import Counter

import pytest

from blockfed.protocol import (
    control,
    masks,
    membership,
    operators,
    persistence,
    replicas,
    sites,
    workers,
)
from blockfed.protocol.mask_administration import MaskSite
from blockfed.protocol.rpc import Empty
from blockfed.server.coordinator.rules import schedule
from blockfed.server.coordinator.state.masking_hints import MaskingHints
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.masks.rules import Seal
from blockfed.server.masks.store import SEAL_KEY
from tests.deterministic.masked import SEAL_STEPS, MaskAuditor, run_masked_schedule
from tests.deterministic.test_operator_commands import (
    delay_commit,
    run_until_checked,
    wait_for_record,
)
from tests.deterministic.test_regressions import connect_operator, run_scenario

MIN_SCHEDULE_COUNT, MAX_SCHEDULE_COUNT = 16, 80
REQUIRED_EVENTS = {
    "released_sets",
    "resent_members",
    "lost_members",
    "partial_sums",
    "compactions",
    "registrations",
    "lowered_limits",
}
SITES = {"site-0", "site-1", "site-2", "site-3"}
LARGE_SITE = MaskSite(name="large", signing_key="0" * 64, weight_limit=1 << 20)
LAST_SITE_BLOCKS = ("trunk", "encoder.text")

run_with_history = functools.partial(run_scenario, is_masked=True)
run_without_history = functools.partial(run_until_checked, is_masked=True)


def get_hold_reasons(record):
    return {name: h.hold_reason for name, h in record.ledger.blocks.items() if h.hold_reason}


def get_open_round(simulation):
    return simulation.cluster.find_leader().service.coordinator.context.state_store.round


def crash_workers(simulation):
    simulation.auditor.is_void_justified = True
    for node in simulation.cluster.workers:
        simulation.injector.crash_node(node, 1)


async def set_paused(simulation, is_paused):
    request = control.PauseRequest(is_paused=is_paused)
    await connect_operator(simulation).call(control.SET_PAUSED, request)


async def pause_complete_round(simulation):
    """Return the number of an open round that has accepted every site."""
    await simulation.wait_for_progress()
    await wait_for_record(simulation, get_open_round(simulation).number)
    await set_paused(simulation, True)
    await simulation.wait_until(
        lambda: get_open_round(simulation).updates.keys() == SITES, "every site is accepted"
    )
    return get_open_round(simulation).number


async def replace_leader_after_release(simulation, on_crash=lambda: None):
    """Return the record of a round whose new leader also has the upload of a fourth site."""
    await simulation.wait_for_progress()
    late_node, cluster = simulation.workload.sites[3].node, simulation.cluster
    late_node.crash()
    released = asyncio.get_running_loop().create_future()

    def observe_step(step, is_reply, leader, *_):
        if step == replicas.VOTE.path and not is_reply and not released.done():
            open_round = get_open_round(simulation)
            if open_round.updates.keys() == SITES - {late_node.name}:
                released.set_result(open_round.number)
                simulation.injector.crash_node(leader, 1)

    cluster.fabric.step_observers.append(observe_step)
    number = await released
    on_crash()
    for node in cluster.replicas:  # to the new leader, the deadline has not passed
        node.clock_skew_seconds = -60
    late_node.start()
    return await wait_for_record(simulation, number)


def test_masked_schedules_keep_every_promise():
    counts = Counter()
    for seed in range(MAX_SCHEDULE_COUNT):
        if seed >= MIN_SCHEDULE_COUNT and counts.keys() >= REQUIRED_EVENTS:
            break
        result = run_masked_schedule(seed)
        assert result.failures == [], f"seed {seed} of `python -m tests.deterministic --masked`"
        counts += result.counts

    assert counts.keys() >= REQUIRED_EVENTS


@pytest.mark.parametrize("seed", range(100, 104))
def test_schedules_with_wide_and_narrow_updates_keep_every_promise(monkeypatch, seed):
    generator = random.Random(seed)

    def draw_wide_chunks(*_):
        return generator.choice(["", "5" * 64, "f" * 64, "f" * 64])

    monkeypatch.setattr(MaskingHints, "refresh_wide_chunks", draw_wide_chunks)

    assert run_masked_schedule(seed).failures == []


def test_new_leader_commits_exactly_the_sealed_members():
    async def scenario(simulation):
        MaskAuditor(simulation)

        record = await replace_leader_after_release(simulation)

        assert record.ledger.updates_by_site.keys() == SITES - {"site-3"}
        assert get_hold_reasons(record) == {}

    run_with_history(scenario)


@pytest.fixture
def volatile_seal(monkeypatch):
    """Keep the coordinator's seal in the leader's memory only."""
    record_batch = StateStore.record_batch

    async def record_unless_seal(state_store, batch, *arguments):
        if not batch.sealed_sections:
            return await record_batch(state_store, batch, *arguments)
        state_store.round.append_batch(batch, {})
        return True

    monkeypatch.setattr(StateStore, "record_batch", record_unless_seal)


@pytest.mark.usefixtures("volatile_seal")
def test_without_the_durable_seal_a_new_leader_loses_the_released_updates():
    with pytest.raises(pytest.fail.Exception, match=r"voiding round \d+: the mask service refuses"):
        test_new_leader_commits_exactly_the_sealed_members()


@pytest.mark.usefixtures("volatile_seal")
@pytest.mark.parametrize("kind", ["requested", "released"])
def test_without_both_seals_an_update_is_in_two_sets(monkeypatch, kind):
    async def scenario(simulation):
        MaskAuditor(simulation)

        def erase_service_seal():
            del simulation.cluster.mask_consensus.values[SEAL_KEY]
            for node in simulation.cluster.mask_nodes:
                simulation.injector.crash_node(node, 1)

        await replace_leader_after_release(simulation, erase_service_seal)

    if kind == "released":  # the request fails the run first
        monkeypatch.setattr(MaskAuditor, "_observe_step", lambda *_: None)
    with pytest.raises(pytest.fail.Exception, match=f"is in two {kind} sets"):
        run_with_history(scenario)


def test_round_that_the_service_has_sealed_differently_commits_with_held_blocks():
    async def scenario(simulation):
        number, node = await pause_complete_round(simulation), simulation.cluster.mask_nodes[0]

        async def store_other_seal(store):
            seal = await store.read_seal()
            other_seal = Seal(round_number=number, last_bases=seal.last_bases)
            assert await store.replace_seal(seal, other_seal)

        task = node.loop.create_task(store_other_seal(node.service.store))
        await simulation.wait_until(task.done, "the service has the seal of an earlier history")
        await set_paused(simulation, False)

        record = await wait_for_record(simulation, number)

        assert get_hold_reasons(record) == dict.fromkeys(record.ledger.blocks, "mask_sum_withheld")
        assert get_hold_reasons(await wait_for_record(simulation, number + 1)) == {}

    run_without_history(scenario)


@pytest.mark.parametrize("step", SEAL_STEPS)
def test_members_resend_after_the_loss_of_sealed_accumulators(step):
    async def scenario(simulation):
        auditor, number = MaskAuditor(simulation), await delay_commit(simulation, step)

        crash_workers(simulation)

        assert get_hold_reasons(await wait_for_record(simulation, number)) == {}
        assert auditor.counts["resent_members"] == len(SITES)

    run_with_history(scenario)


@pytest.mark.parametrize("is_persisted", [False, True])
def test_lost_update_of_an_offline_member_holds_its_blocks_unless_it_is_persisted(is_persisted):
    async def scenario(simulation):
        MaskAuditor(simulation)
        number = await delay_commit(simulation, masks.SEAL_ROUND.path)
        node = simulation.workload.sites[3].node
        if is_persisted:
            task = node.loop.create_task(node.service.persist_updates())
            await simulation.wait_until(task.done, "the update is persisted")

        node.crash()
        crash_workers(simulation)
        assert simulation.auditor.state.latest.number < number

        record = await wait_for_record(simulation, number)
        held_blocks = () if is_persisted else LAST_SITE_BLOCKS
        assert get_hold_reasons(record) == dict.fromkeys(held_blocks, "sealed_update_lost")
        assert record.ledger.updates_by_site.keys() == SITES
        node.start()

    run_with_history(scenario)


async def void_sealed_round(simulation, is_persisted=True, delay_seconds=math.inf, site_index=3):
    """Return the number and the void time of a round in which one site resends late."""
    MaskAuditor(simulation)
    await simulation.wait_for_progress()
    change = control.SettingsChange(values={"rounds.duration_seconds": 60})  # extended by 12 s
    await connect_operator(simulation).call(control.CHANGE_SETTINGS, change)
    number = await pause_complete_round(simulation)
    node, scheduler = simulation.workload.sites[site_index].node, simulation.scheduler
    if is_persisted:
        task = node.loop.create_task(node.service.persist_updates())
        await simulation.wait_until(task.done, "the update is persisted")
        node.crash()

    def drop_request(step, _is_reply, caller, *_):
        if step == workers.FINALIZE.path and not crash_times:
            crash_times.append(scheduler.now)
            crash_workers(simulation)
        is_resend = step == sites.STAGE_CHUNKS.path and caller is node
        is_delayed = crash_times and scheduler.now < crash_times[0] + delay_seconds
        is_dropped = is_delayed and (is_resend or step == persistence.LIST_PERSISTED.path)
        return math.inf if is_dropped else None

    crash_times = []
    simulation.cluster.fabric.step_observers.append(drop_request)
    await set_paused(simulation, False)
    await simulation.wait_until(lambda: crash_times, "the round is sealed")
    return number, crash_times[0]


@pytest.mark.parametrize("delay_seconds", [40, math.inf])
@pytest.mark.parametrize("is_persisted", [False, True])
def test_sealed_round_waits_for_a_slow_member_for_one_duration(is_persisted, delay_seconds):
    async def scenario(simulation):
        number, voided_at = await void_sealed_round(simulation, is_persisted, delay_seconds)

        record = await wait_for_record(simulation, number)
        held_blocks = LAST_SITE_BLOCKS if math.isinf(delay_seconds) else ()
        assert get_hold_reasons(record) == dict.fromkeys(held_blocks, "sealed_update_lost")
        assert simulation.scheduler.now - voided_at < 80

    run_without_history(scenario)


def test_new_leader_waits_for_a_member_for_the_rest_of_the_duration():
    async def scenario(simulation):
        number, _ = await void_sealed_round(simulation, delay_seconds=50)
        await asyncio.sleep(15)

        simulation.injector.crash_node(simulation.cluster.find_leader(), 1)

        assert get_hold_reasons(await wait_for_record(simulation, number)) == {}

    run_without_history(scenario)


@pytest.mark.parametrize(("duration_seconds", "max_seconds"), [(20, 40), (600, 80)])
def test_only_a_lower_duration_changes_the_wait_for_a_member(duration_seconds, max_seconds):
    async def scenario(simulation):
        number, voided_at = await void_sealed_round(simulation)
        await asyncio.sleep(15)
        operator = connect_operator(simulation)
        assert "'site-3'" in (await operator.call(operators.GET_STATUS, Empty())).waiting_for

        change = control.SettingsChange(values={"rounds.duration_seconds": duration_seconds})
        await operator.call(control.CHANGE_SETTINGS, change)

        await wait_for_record(simulation, number)
        assert simulation.scheduler.now - voided_at < max_seconds

    run_without_history(scenario)


@pytest.mark.parametrize("holds_all_blocks", [False, True])
def test_member_is_not_awaited_if_a_revocation_holds_all_of_its_blocks(holds_all_blocks):
    async def scenario(simulation):
        number, voided_at = await void_sealed_round(simulation, delay_seconds=40, site_index=2)
        site = simulation.workload.sites[0 if holds_all_blocks else 3]  # site-3 has no images
        site.node.crash()

        request = membership.SiteName(name=site.name)
        await connect_operator(simulation).call(membership.REVOKE_SITE, request)

        record = await wait_for_record(simulation, number)
        assert set(get_hold_reasons(record).values()) == {"sealed_site_revoked"}
        assert (simulation.scheduler.now - voided_at < 40) == holds_all_blocks

    run_without_history(scenario)


def test_failover_does_not_restart_the_wait_for_a_member():
    wait_seconds = []

    async def scenario(simulation):
        number, voided_at = await void_sealed_round(simulation)
        await asyncio.sleep(40)

        simulation.injector.crash_node(simulation.cluster.find_leader(), 1)

        await wait_for_record(simulation, number)
        wait_seconds.append(simulation.scheduler.now - voided_at)

    run_without_history(scenario)
    assert wait_seconds[0] < 80


@pytest.mark.parametrize("step", [masks.SEAL_ROUND.path, masks.READ_MASK_SUMS.path])
def test_commit_waits_for_the_mask_service_with_an_alert(step):
    async def scenario(simulation):
        MaskAuditor(simulation)
        number = await delay_commit(simulation, step)
        for node in simulation.cluster.mask_nodes:
            simulation.injector.crash_node(node, 65)
        await asyncio.sleep(60)

        status = await connect_operator(simulation).call(operators.GET_STATUS, Empty())

        assert status.latest.number == number - 1
        assert status.waiting_for == "the mask service to seal the round"
        assert "overdue: it waits for the mask service" in status.alerts[0]
        assert "mask-2 of the mask service is unavailable" in status.alerts[-1]
        assert not any("is suspended" in str(entry) for entry in simulation.scheduler.trace)
        crash_workers(simulation)  # long after the end of the round's first extension
        assert get_hold_reasons(await wait_for_record(simulation, number)) == {}

    run_with_history(scenario)


def test_rollback_discards_a_sealed_round_without_the_mask_service():
    async def scenario(simulation):
        MaskAuditor(simulation)
        number = await delay_commit(simulation, masks.READ_MASK_SUMS.path)
        for node in simulation.cluster.mask_nodes:
            node.crash()

        operator = simulation.workload.operator
        assert await operator.roll_back(connect_operator(simulation), 0, number - 1) == number

        for node in simulation.cluster.mask_nodes:
            node.start()
        await simulation.wait_for_progress()

    run_with_history(scenario)


def test_longer_duration_does_not_delay_a_sealed_round():
    async def scenario(simulation):
        number = await delay_commit(simulation, masks.READ_MASK_SUMS.path)

        change = control.SettingsChange(values={"rounds.duration_seconds": 30})
        await connect_operator(simulation).call(control.CHANGE_SETTINGS, change)
        await asyncio.sleep(20)

        assert simulation.auditor.state.latest.number == number
        assert get_hold_reasons(await wait_for_record(simulation, number)) == {}

    run_without_history(scenario)


def test_pause_after_the_seal_starts_with_the_next_round():
    async def scenario(simulation):
        MaskAuditor(simulation)
        number = await delay_commit(simulation, masks.READ_MASK_SUMS.path)

        await set_paused(simulation, True)
        await asyncio.sleep(30)

        assert simulation.auditor.state.latest.number == number
        assert get_open_round(simulation).updates.keys() == SITES
        await set_paused(simulation, False)
        assert get_hold_reasons(await wait_for_record(simulation, number)) == {}

    run_with_history(scenario)


def test_enrollment_after_the_seal_does_not_reopen_a_complete_round():
    async def scenario(simulation):
        operator = connect_operator(simulation)
        values = {"rounds.close_when_complete": True, "rounds.duration_seconds": 600}
        await operator.call(control.CHANGE_SETTINGS, control.SettingsChange(values=values))
        number = await delay_commit(simulation, masks.READ_MASK_SUMS.path)

        site = membership.SiteRecord(name="new", credential_id="new", modalities=("text",))
        await operator.call(membership.ADD_SITES, membership.SiteBatch(sites=[site]))

        assert get_hold_reasons(await wait_for_record(simulation, number)) == {}

    run_without_history(scenario)


@pytest.mark.parametrize("step", [masks.SEAL_ROUND.path, replicas.VOTE.path])
def test_revocation_after_the_seal_holds_the_blocks_of_the_site(step):
    async def scenario(simulation):
        MaskAuditor(simulation)
        number = await delay_commit(simulation, step)
        simulation.workload.sites[3].node.crash()

        request = membership.SiteName(name="site-3")
        await connect_operator(simulation).call(membership.REVOKE_SITE, request)

        record = await wait_for_record(simulation, number)
        assert get_hold_reasons(record) == dict.fromkeys(LAST_SITE_BLOCKS, "sealed_site_revoked")
        status = await connect_operator(simulation).call(operators.GET_STATUS, Empty())
        assert any("sealed_site_revoked" in alert for alert in status.alerts)

    run_without_history(scenario)


def test_revocation_in_a_paused_sealed_round_returns_and_reports_no_rebuild():
    async def scenario(simulation):
        number = await delay_commit(simulation, replicas.VOTE.path)
        simulation.workload.sites[3].node.crash()
        await set_paused(simulation, True)

        request = membership.SiteName(name="site-3")
        revocation = connect_operator(simulation).call(membership.REVOKE_SITE, request)

        assert await asyncio.wait_for(revocation, 60) == membership.RevocationResult()
        await set_paused(simulation, False)
        record = await wait_for_record(simulation, number)
        assert get_hold_reasons(record) == dict.fromkeys(LAST_SITE_BLOCKS, "sealed_site_revoked")

    run_without_history(scenario)


def test_revoked_member_is_not_awaited_and_is_enrolled_again_only_after_the_commit(monkeypatch):
    monkeypatch.setattr(schedule, "MIN_EXTENSION_SECONDS", schedule.MAX_EXTENSION_SECONDS)

    async def scenario(simulation):
        number = await delay_commit(simulation, masks.SEAL_ROUND.path)
        started_at = simulation.scheduler.now
        simulation.auditor.is_void_justified = True
        simulation.workload.sites[3].node.crash()
        crash_workers(simulation)
        await simulation.wait_until(
            lambda: get_open_round(simulation).has_lost_updates, "the accumulators are discarded"
        )
        context = simulation.cluster.find_leader().service.coordinator.context
        # A new placement does this for each complete upload, also for one of the next round.
        context.schedule.extend_for_sites(["non-member"], context.schedule.deadline)
        operator = connect_operator(simulation)
        await operator.call(membership.REVOKE_SITE, membership.SiteName(name="site-3"))

        site = membership.SiteRecord(name="site-3", credential_id="new", modalities=("text",))
        await operator.call(membership.ADD_SITES, membership.SiteBatch(sites=[site]))

        assert simulation.scheduler.now - started_at < schedule.MAX_EXTENSION_SECONDS / 2
        record = await wait_for_record(simulation, number)
        assert get_hold_reasons(record) == dict.fromkeys(LAST_SITE_BLOCKS, "sealed_site_revoked")

    run_without_history(scenario)


def test_settings_after_the_seal_only_hold_blocks():
    async def scenario(simulation):
        MaskAuditor(simulation)
        number = await delay_commit(simulation, replicas.VOTE.path)

        change = control.SettingsChange(values={"rounds.min_contributors": 3, "frozen.trunk": True})
        await connect_operator(simulation).call(control.CHANGE_SETTINGS, change)

        reasons = get_hold_reasons(await wait_for_record(simulation, number))
        assert reasons == {"trunk": "frozen", "encoder.image": "too_few_contributors"}

    run_without_history(scenario)


def test_lower_min_contributors_after_the_seal_applies_from_the_next_round():
    async def scenario(simulation):
        async def set_min_contributors(count):
            change = control.SettingsChange(values={"rounds.min_contributors": count})
            await connect_operator(simulation).call(control.CHANGE_SETTINGS, change)

        MaskAuditor(simulation)
        await simulation.wait_for_progress()
        await set_min_contributors(3)
        number = await delay_commit(simulation, replicas.VOTE.path)

        await set_min_contributors(2)

        reasons = get_hold_reasons(await wait_for_record(simulation, number))
        assert reasons == {"encoder.image": "too_few_contributors"}

    run_without_history(scenario)


async def change_roster(simulation, new_sites=(), removed_names=()):
    node = simulation.cluster.mask_nodes[0]
    task = node.loop.create_task(node.service.store.change_roster(new_sites, removed_names))
    await simulation.wait_until(task.done, "the roster changes")
    task.result()


def test_site_that_leaves_the_roster_is_refused_before_the_seal():
    async def scenario(simulation):
        number = await pause_complete_round(simulation)
        simulation.auditor.is_void_justified = True
        simulation.workload.sites[3].node.crash()

        await change_roster(simulation, removed_names=["site-3"])
        await set_paused(simulation, False)

        record = await wait_for_record(simulation, number)
        assert record.ledger.updates_by_site.keys() == SITES - {"site-3"}
        assert get_hold_reasons(record) == {}

    run_without_history(scenario)


def test_registration_does_not_refuse_the_accepted_updates():
    async def scenario(simulation):
        number = await pause_complete_round(simulation)

        await change_roster(simulation, [LARGE_SITE])
        await set_paused(simulation, False)

        record = await wait_for_record(simulation, number)
        assert (record.ledger.updates_by_site.keys(), get_hold_reasons(record)) == (SITES, {})

    run_without_history(scenario)


def test_updates_from_before_and_after_a_registration_share_a_round():
    async def scenario(simulation):
        number, site = await pause_complete_round(simulation), simulation.workload.sites[3]
        other_nodes = [other.node for other in simulation.workload.sites[:3]]
        for node in other_nodes:
            node.crash()
        request = operators.VersionNumber(number=number)
        await connect_operator(simulation).call(operators.CLOSE_ROUND, request)
        await simulation.wait_until(
            lambda: get_open_round(simulation).updates.keys() == {site.name}, "one is accepted"
        )

        await change_roster(simulation, [LARGE_SITE])
        for node in other_nodes:
            node.start()
        await asyncio.sleep(10)
        await set_paused(simulation, False)

        record = await wait_for_record(simulation, number + 1)
        assert record.ledger.updates_by_site["site-0"].base_version == number
        assert (record.ledger.updates_by_site.keys(), get_hold_reasons(record)) == (SITES, {})

    run_with_history(scenario)


def test_registration_does_not_refuse_an_update_that_is_not_accepted_yet():
    async def scenario(simulation):
        await pause_complete_round(simulation)
        delayed = asyncio.get_running_loop().create_future()
        site = simulation.workload.sites[3]

        def delay_upload(step, is_reply, caller, *_):
            if step == sites.STAGE_CHUNKS.path and caller is site.node and not delayed.done():
                delayed.set_result(site.updates[-1])
                simulation.injector.pause_node(site.node, 8)

        simulation.cluster.fabric.step_observers.append(delay_upload)
        await set_paused(simulation, False)
        update = await delayed

        await change_roster(simulation, [LARGE_SITE])

        await simulation.wait_until(lambda: update.outcome, "the update has an outcome")
        assert update.is_committed

    run_without_history(scenario)

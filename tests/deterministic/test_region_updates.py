"""Persisted, masked and restricted updates in three regions."""

import asyncio
from unittest import mock

import pytest

from blockfed.protocol import masks, persistence, replicas, sites, workers
from blockfed.server.coordinator.rounds import reduction
from blockfed.server.coordinator.voiding import discard_accumulators
from blockfed.transport.regions import RegionSelector
from tests.deterministic.regions import create_region_config, run_with_regions
from tests.deterministic.test_masked_rounds import get_hold_reasons
from tests.deterministic.test_operator_commands import wait_for_record
from tests.deterministic.test_persistence import accept_all_sites, get_context, set_paused


def run_scenario(scenario, seed=0, **options):
    result = run_with_regions(seed, create_region_config(**options), scenario)
    if result.failures:
        lines = [*result.format_trace(is_verbose=False), *result.failures]
        pytest.fail("\n".join(lines), pytrace=False)


def list_sites(simulation, region):
    return [site for site in simulation.workload.sites if site.node.region == region]


def get_update_ids(simulation, programs):
    updates = get_context(simulation).state_store.round.updates
    return {updates[site.name].update_id for site in programs}


def list_counted_ids(simulation):
    return [u.update_id for record in simulation.auditor.versions for u in record.ledger.updates]


async def exit_sites(simulation, programs):
    tasks = [site.node.loop.create_task(site.persist_updates()) for site in programs]
    await simulation.wait_until(lambda: all(task.done() for task in tasks), "the sites persist")
    assert all(task.result() for task in tasks)
    for site in programs:
        site.node.crash()


async def commit_round(simulation, number):
    await set_paused(simulation, False)
    return await wait_for_record(simulation, number)


async def restart_region(simulation, region):
    simulation.region_injector.heal_region(region)
    for site in list_sites(simulation, region):
        if not site.node.is_running:
            site.node.start()
    await simulation.wait_for_progress()


@pytest.mark.parametrize("is_masked", [False, True], ids=["plaintext", "masked"])
def test_persisted_update_counts_once_its_region_returns(is_masked):
    async def scenario(simulation):
        number, programs = await accept_all_sites(simulation), list_sites(simulation, "eu")
        update_ids = get_update_ids(simulation, programs)
        await exit_sites(simulation, programs)

        simulation.region_injector.inject_fault("cut_region_power", "eu")
        record = await commit_round(simulation, number)

        assert len(record.ledger.updates) == len(simulation.workload.sites) - len(programs)
        simulation.region_injector.heal_region("eu")
        await simulation.wait_until(
            lambda: update_ids <= set(list_counted_ids(simulation)), "the updates are replayed"
        )
        assert not simulation.region_auditor.cross_region_bytes[persistence.READ_PERSISTED.path]
        await restart_region(simulation, "eu")

    run_scenario(scenario, is_masked=is_masked, allowed_regions={"site-2": ("eu",)})


def test_restarted_site_resends_the_update_that_its_lost_region_has_persisted():
    async def scenario(simulation):
        number, programs = await accept_all_sites(simulation), list_sites(simulation, "eu")
        update_ids = get_update_ids(simulation, programs)
        await exit_sites(simulation, programs)
        simulation.region_injector.inject_fault("cut_region_power", "eu")
        await commit_round(simulation, number)

        for site in programs:
            site.node.start()
        await simulation.wait_for_progress()

        assert update_ids <= set(list_counted_ids(simulation))
        await restart_region(simulation, "eu")

    run_scenario(scenario)


@pytest.mark.parametrize("region", ["us", "asia"])
def test_site_that_exits_during_its_regions_loss_persists_in_another(region):
    async def scenario(simulation):
        number, programs = await accept_all_sites(simulation), list_sites(simulation, region)
        update_ids = get_update_ids(simulation, programs)
        loss = simulation.region_injector.inject_at_step(
            persistence.PERSIST_CHUNKS.path, False, "cut_region_power", lambda *_: region
        )

        await asyncio.gather(loss, exit_sites(simulation, programs))
        for node in simulation.cluster.workers:  # only the persisted copies remain
            if node.is_running:
                simulation.injector.crash_node(node, 1)
        await commit_round(simulation, number)

        await simulation.wait_until(
            lambda: update_ids <= set(list_counted_ids(simulation)), "the updates are replayed"
        )
        await restart_region(simulation, region)

    run_scenario(scenario)


def test_restricted_site_waits_for_its_region_and_still_fetches():
    async def scenario(simulation):
        number, site = await accept_all_sites(simulation), simulation.workload.sites[2]
        (update_id,) = get_update_ids(simulation, [site])
        simulation.region_injector.inject_fault("cut_region_power", "eu")
        await commit_round(simulation, number)

        fetch = site.node.loop.create_task(site.node.service.fetch_version())
        await simulation.wait_until(fetch.done, "the site fetches from another region")

        assert fetch.result().number >= number
        assert update_id not in list_counted_ids(simulation)
        await restart_region(simulation, "eu")
        assert update_id in list_counted_ids(simulation)

    run_scenario(scenario, allowed_regions={"site-2": ("eu",)})


def test_upload_stays_in_its_group_while_no_preferred_region_is_active(monkeypatch):
    monkeypatch.setattr(RegionSelector, "list_preferred_names", lambda _: ["retired"])

    async def scenario(simulation):
        await simulation.wait_for_progress()

        assert set(simulation.region_auditor.staged_frame_counts.values()) == {1}

    run_scenario(scenario)


MASKED_STEPS = (
    sites.STAGE_CHUNKS.path,
    workers.FOLD.path,
    masks.SEAL_ROUND.path,
    workers.READ_ACCUMULATORS.path,
    masks.READ_MASK_SUMS.path,
    replicas.VOTE.path,
)


@pytest.mark.parametrize("step", MASKED_STEPS)
def test_masked_round_keeps_its_sealed_members_after_a_regions_loss(step):
    seed = MASKED_STEPS.index(step)
    region = ("us", "eu", "asia")[seed % 3]

    async def scenario(simulation):
        await simulation.wait_for_progress()
        frame_counts = simulation.region_auditor.staged_frame_counts
        frame_counts.clear()

        await simulation.region_injector.inject_at_step(
            step, False, "cut_region_power", lambda *_: region
        )
        await simulation.wait_for_progress()

        records, nodes = simulation.auditor.versions, simulation.cluster.fabric.nodes
        reasons = {reason for record in records for reason in get_hold_reasons(record).values()}
        assert "sealed_update_lost" not in reasons
        if step in (sites.STAGE_CHUNKS.path, workers.FOLD.path):
            assert {nodes[key[0]].region for key, n in frame_counts.items() if n > 1} <= {region}
        await restart_region(simulation, region)

    run_scenario(scenario, seed, is_masked=True)


def test_sealed_members_that_cannot_use_another_region_hold_their_blocks():
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        loss = simulation.region_injector.inject_at_step(
            masks.SEAL_ROUND.path, False, "cut_region_power", lambda *_: "eu"
        )

        _, record = await asyncio.gather(loss, commit_round(simulation, number))

        blocks = simulation.cluster.probe.get_permitted_blocks("site-5")
        assert get_hold_reasons(record) == dict.fromkeys(blocks, "sealed_update_lost")
        await restart_region(simulation, "eu")

    run_scenario(scenario, is_masked=True, allowed_regions={"site-5": ("eu",)})


def run_two_sealed_voids(region):
    """Void asia, whose site resends to us, then `region`. Return holds and failures."""
    hold_reasons = {}

    async def scenario(simulation):
        def delay_commit(step, is_reply, *_):
            return 1000 if step == masks.SEAL_ROUND.path and not is_reply else 0

        async def void_group(name):
            group = context.groups[name]
            nodes = [node for node in simulation.cluster.workers if node.region == name]
            for node in nodes:
                node.crash()
            await simulation.wait_until(lambda: not group.is_active, "the group is lost")
            for node in nodes:
                node.start()
            await simulation.wait_until(lambda: group.is_active, "the group returns")
            await simulation.wait_until(lambda: not open_round.has_lost_updates, "the resends")

        number, context = await accept_all_sites(simulation), get_context(simulation)
        open_round, observers = context.state_store.round, simulation.cluster.fabric.step_observers
        simulation.auditor.faulty_regions.update(("asia", "us"))
        observers.append(delay_commit)
        await set_paused(simulation, False)
        await simulation.wait_until(lambda: open_round.is_sealed, "the seal")
        await void_group("asia")

        await void_group(region)

        observers.remove(delay_commit)
        hold_reasons.update(get_hold_reasons(await wait_for_record(simulation, number)))

    result = run_with_regions(0, create_region_config(is_masked=True), scenario)
    return hold_reasons, result.failures


@pytest.mark.parametrize("region", ["asia", "us"], ids=["previous group", "new group"])
def test_sealed_member_that_changed_its_group_counts_once_after_a_second_void(region):
    hold_reasons, failures = run_two_sealed_voids(region)

    assert not failures
    assert hold_reasons == {}


def permit_deferral_voids(simulation, monkeypatch, policies):
    """Justify only a void that defers one site of `policies`, after all of them are accepted."""

    async def discard_deferred_group(context, group_names, cause):
        assert policies.keys() <= context.state_store.round.updates.keys()
        (region,) = group_names
        assert (region,) in policies.values()
        with mock.patch.object(simulation.auditor, "faulty_regions", {region}):
            await discard_accumulators(context, group_names, cause)

    monkeypatch.setattr(reduction, "discard_accumulators", discard_deferred_group)


def test_site_is_told_before_its_upload_that_no_region_can_add_its_sum(monkeypatch):
    """Each of the two sites is the only one with the image block in its region."""

    async def scenario(simulation):
        simulation.workload.is_calm = True
        # The checker knows no policy, so to it every such refusal is unjustified.
        simulation.checked_promises = {f"P{number}" for number in range(1, 11)} - {"P7"}
        permit_deferral_voids(simulation, monkeypatch, policies)  # both may upload at once
        await wait_for_record(simulation, 4)

        updates = [u for index in (2, 6) for u in simulation.workload.sites[index].updates]
        refused = [u for u in updates if u.outcome and u.outcome.refusal_reason]
        staged_ids = {key[1] for key in simulation.region_auditor.staged_frame_counts}
        assert {u.outcome.refusal_reason for u in refused} == {"block_not_permitted"}
        assert staged_ids.isdisjoint(u.declaration.update_id for u in refused)
        assert any("encoder.image" in u.outcome.counted_blocks for u in updates if u.is_committed)
        for record in simulation.auditor.versions:
            assert get_hold_reasons(record).get("encoder.image") != "region_policy"

    policies = {"site-2": ("eu",), "site-6": ("asia",)}
    run_scenario(scenario, allowed_regions=policies)

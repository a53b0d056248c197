"""An accepted update counts after its site has exited, whatever voids the round."""

import asyncio
import dataclasses
import itertools
import math

import pytest

from blockfed.protocol import control, membership, persistence, rounds, sites, workers
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.server.coordinator.api import persistence as handler
from blockfed.server.coordinator.api import versions
from blockfed.server.coordinator.state import persisted
from blockfed.server.worker.persistence import PersistedChunks
from blockfed.site.submission.persistence import OUTAGE_TIMEOUT_SECONDS
from tests.deterministic.schedule import run_schedule
from tests.deterministic.test_operator_commands import run_until_checked, wait_for_record
from tests.deterministic.test_regressions import (
    connect_operator,
    delay_next_request,
    run_scenario,
)


async def set_paused(simulation, is_paused):
    request = control.PauseRequest(is_paused=is_paused)
    await connect_operator(simulation).call(control.SET_PAUSED, request)


def get_context(simulation):
    return simulation.cluster.find_leader().service.coordinator.context


async def accept_all_sites(simulation):
    """Return the number of a paused round that has accepted every site."""
    await simulation.wait_for_progress()
    await set_paused(simulation, True)
    state_store = get_context(simulation).state_store
    await simulation.wait_until(
        lambda: len(state_store.round.updates) == len(state_store.sites), "every site is accepted"
    )

    def has_learned(site):
        update_id = state_store.round.updates[site.name].update_id
        update = site.node.service.pending_updates.get(update_id)
        return update and update.accepted_or_done.is_set()

    await simulation.wait_until(
        lambda: all(map(has_learned, simulation.workload.sites)), "every site knows it"
    )
    simulation.auditor.is_void_justified = True
    return state_store.round.number


def start_persisting(simulation):
    nodes = [site.node for site in simulation.workload.sites]
    return [node.loop.create_task(node.service.persist_updates()) for node in nodes]


async def exit_sites(simulation, tasks=None):
    tasks = tasks or start_persisting(simulation)
    await simulation.wait_until(lambda: all(task.done() for task in tasks), "the sites persist")
    assert all(task.result() for task in tasks)
    for site in simulation.workload.sites:
        site.node.crash()


async def assert_sites_are_counted(simulation, number, sites):
    await set_paused(simulation, False)
    record = await wait_for_record(simulation, number)
    assert record.ledger.updates_by_site.keys() == {site.name for site in sites}
    assert simulation.auditor.void_count > 0


async def cut_all_power(simulation):
    simulation.injector.cut_all_power(None, 5)


async def kill_workers(simulation):
    for node in simulation.cluster.workers:
        simulation.injector.crash_node(node, 1)


async def drain_workers(simulation):
    for node in simulation.cluster.workers:
        simulation.injector.drain_worker(node, 1)


async def cut_all_power_and_erase_a_disk(simulation):
    simulation.injector.crash_node(simulation.cluster.workers[0], 1, image={})
    await cut_all_power(simulation)


async def kill_workers_and_corrupt_a_disk(simulation):
    for path in (simulation.cluster.workers[0].disk.directory / "persisted").iterdir():
        with path.open("r+b") as file:
            file.write(b"\x01" * simulation.cluster.federation.layout.size)
    await kill_workers(simulation)


async def cut_all_power_during_replay(simulation):
    await cut_all_power(simulation)
    await delay_next_request(simulation, persistence.READ_PERSISTED.path, 0)
    await cut_all_power(simulation)


async def kill_a_worker_during_replayed_fold(simulation):
    await kill_workers(simulation)
    await delay_next_request(simulation, workers.FOLD.path, 0)
    simulation.injector.crash_node(simulation.cluster.workers[0], 20)


@pytest.mark.parametrize(
    "inject_fault",
    [
        cut_all_power,
        kill_workers,
        drain_workers,
        cut_all_power_and_erase_a_disk,
        kill_workers_and_corrupt_a_disk,
        cut_all_power_during_replay,
        kill_a_worker_during_replayed_fold,
    ],
)
def test_round_counts_exited_sites_after_the_loss_of_its_accumulators(inject_fault):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        await exit_sites(simulation)

        await inject_fault(simulation)
        await simulation.wait_until(lambda: simulation.auditor.void_count, "the round is voided")

        await assert_sites_are_counted(simulation, number, simulation.workload.sites)
        for site in simulation.workload.sites:
            site.node.start()

    run_scenario(scenario)


@pytest.mark.parametrize(("worker_count", "owner"), [(4, 0), (4, 3), (5, 1), (5, 2), (5, 4)])
def test_round_counts_exited_sites_while_an_owner_and_its_backup_stay_down(worker_count, owner):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        await exit_sites(simulation)
        placement = get_context(simulation).state_store.placements[DEFAULT_GROUP_NAME]
        machines = {placement.workers[i].machine for i in (owner, placement.backups[owner])}
        nodes = [node for node in simulation.cluster.workers if node.name in machines]

        for node in nodes:
            node.crash()
        await simulation.wait_until(lambda: simulation.auditor.void_count, "the round is voided")

        await assert_sites_are_counted(simulation, number, simulation.workload.sites)
        for node in [*nodes, *(site.node for site in simulation.workload.sites)]:
            node.start()

    run_scenario(scenario, worker_count=worker_count)


async def wait_until_persisted(simulation):
    tasks = start_persisting(simulation)
    await simulation.wait_until(lambda: all(task.done() for task in tasks), "the sites persist")
    assert all(task.result() for task in tasks)
    return set(get_context(simulation).persisted.list_ids(None))


def damage_files(simulation, node, damage):
    for path in node.disk.directory.glob("persisted/*"):
        if damage == "delete":
            path.unlink()
        else:
            with path.open("r+b") as file:
                file.write(b"\x01" * simulation.cluster.federation.layout.size)


@pytest.mark.parametrize("damage", ["delete", "corrupt"])
@pytest.mark.parametrize("disk_count", [0, 1, 3])
def test_second_close_persists_again_exactly_if_a_copy_is_lost(damage, disk_count):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        first_ids = await wait_until_persisted(simulation)
        for node in simulation.cluster.workers[:disk_count]:
            damage_files(simulation, node, damage)

        second_ids = await wait_until_persisted(simulation)

        assert first_ids & second_ids == (set() if disk_count else first_ids)
        await exit_sites(simulation)
        await kill_workers(simulation)
        await simulation.wait_until(lambda: simulation.auditor.void_count, "the round is voided")
        await assert_sites_are_counted(simulation, number, simulation.workload.sites)

    run_until_checked(scenario, worker_count=4)  # three machines would have a third copy


def test_chunks_that_are_lost_before_the_completion_are_not_confirmed():
    async def scenario(simulation):
        await accept_all_sites(simulation)
        lost_ids = []

        def delete_files(step, is_reply, _caller, _callee, message):
            is_request = step == persistence.PERSIST_UPDATE.path and not is_reply
            if is_request and message.completion and not lost_ids:
                lost_ids.append(message.completion.upload_id)
                for node in simulation.cluster.workers:
                    for path in node.disk.directory.glob("persisted/{}-{}-*".format(*lost_ids[0])):
                        path.unlink()

        simulation.cluster.fabric.step_observers.append(delete_files)
        persisted_ids = await wait_until_persisted(simulation)

        assert len(persisted_ids - {lost_ids[0]}) == len(simulation.workload.sites)

    run_until_checked(scenario)


@pytest.mark.parametrize("frame_number", [0, 30, 50])
def test_chunk_that_is_corrupted_before_its_write_is_not_confirmed(monkeypatch, frame_number):
    write_frames, frame_numbers = PersistedChunks.write_frames, itertools.count()

    async def corrupt_frame(frames):
        async for frame in frames:
            payload = bytearray(frame.payload)
            payload[0] ^= next(frame_numbers) == frame_number
            yield frame._replace(payload=memoryview(payload))

    def write_corrupted_frames(chunks, persisted_id, frames, **options):
        written_ids.add(persisted_id)
        return write_frames(chunks, persisted_id, corrupt_frame(frames), **options)

    written_ids = set()
    monkeypatch.setattr(PersistedChunks, "write_frames", write_corrupted_frames)

    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        await exit_sites(simulation)
        assert len(written_ids) == len(simulation.workload.sites) + 1

        await kill_workers(simulation)
        await simulation.wait_until(lambda: simulation.auditor.void_count, "the round is voided")
        await assert_sites_are_counted(simulation, number, simulation.workload.sites)

    run_until_checked(scenario)


@pytest.mark.parametrize("has_backlog", [False, True], ids=["slow links", "slow disks"])
def test_sites_queue_only_while_a_disk_has_a_backlog(monkeypatch, has_backlog):
    monkeypatch.setattr(persisted, "MAX_FAST_TRANSFERS", 1)
    if has_backlog:
        monkeypatch.setattr(handler, "MAX_PENDING_DISK_ACCESSES", -1)

    async def scenario(simulation):
        await accept_all_sites(simulation)
        transfers, sending_counts = get_context(simulation).persisted.transfers.values(), []
        site_nodes = [site.node for site in simulation.workload.sites]

        def delay_stream(step, is_reply, caller, *_):
            sending_counts.append(sum(transfer.is_sending for transfer in transfers))
            is_stream = step == persistence.PERSIST_CHUNKS.path and not is_reply
            return 15 if is_stream and caller in site_nodes else None

        simulation.cluster.fabric.step_observers.append(delay_stream)
        started_at = simulation.scheduler.now
        await wait_until_persisted(simulation)

        assert max(sending_counts) == (1 if has_backlog else len(site_nodes))
        assert (simulation.scheduler.now - started_at > 1.5 * OUTAGE_TIMEOUT_SECONDS) == has_backlog

    run_until_checked(scenario)


def test_revocation_drops_only_the_revoked_sites_persisted_update():
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        await exit_sites(simulation)
        revoked_site, *other_sites = simulation.workload.sites

        request = membership.SiteName(name=revoked_site.name)
        result = await connect_operator(simulation).call(membership.REVOKE_SITE, request)

        assert result == membership.RevocationResult(is_update_dropped=True, replayed_count=3)
        await assert_sites_are_counted(simulation, number, other_sites)
        await simulation.wait_until(lambda: not simulation.auditor.count_soft_state(), "removal")

    run_until_checked(scenario)


def test_sites_wait_for_the_commit_while_the_workers_disks_are_full():
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        for node in simulation.cluster.workers:
            simulation.injector.fill_disk(node, math.inf)

        tasks = start_persisting(simulation)
        await asyncio.sleep(3 * OUTAGE_TIMEOUT_SECONDS)
        assert not any(task.done() for task in tasks)
        await set_paused(simulation, False)

        await simulation.wait_until(lambda: all(task.done() for task in tasks), "the sites exit")
        assert all(task.result() for task in tasks)
        assert len((await wait_for_record(simulation, number)).ledger.updates) == len(tasks)

    run_scenario(scenario)


def test_stalled_persistence_does_not_delay_the_commit():
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        simulation.cluster.fabric.step_observers.append(
            lambda step, *_: 15 if step == persistence.PERSIST_CHUNKS.path else None
        )
        start_persisting(simulation)
        await asyncio.sleep(4)

        await set_paused(simulation, False)
        started_at = simulation.scheduler.now
        await wait_for_record(simulation, number)

        assert simulation.scheduler.now - started_at < 2

    run_scenario(scenario)


def test_site_stops_waiting_after_an_outage():
    async def scenario(simulation):
        await accept_all_sites(simulation)
        for node in simulation.cluster.replicas:
            simulation.injector.crash_node(node, OUTAGE_TIMEOUT_SECONDS + 5)

        tasks = start_persisting(simulation)
        await asyncio.sleep(OUTAGE_TIMEOUT_SECONDS + 2)

        assert [task.result() for task in tasks] == [False] * len(tasks)
        await set_paused(simulation, False)

    run_scenario(scenario)


@pytest.mark.parametrize("first_seed", [0, 10])
def test_schedules_with_exiting_sites_keep_every_promise(first_seed):
    features = ["exit_sites", "cut_all_power", "crash_node", "fill_disk", "reset", "duplication"]
    steps = [workers.FOLD.path, persistence.PERSIST_CHUNKS.path, persistence.RESTAGE.path]

    for seed in range(first_seed, first_seed + 10):
        result = run_schedule(seed, features, steps)
        if result.failures:
            pytest.fail(result.format_report(), pytrace=False)


def test_site_of_a_large_federation_needs_no_second_connection_to_the_leader(monkeypatch):
    monkeypatch.setattr(versions, "choose_poll_seconds", lambda _: 20)

    async def scenario(simulation):
        await accept_all_sites(simulation)
        nodes = [site.node for site in simulation.workload.sites]
        steps = {node: [] for node in nodes if len(node.service.pending_updates) == 1}

        def record_step(step, is_reply, caller, *_):
            if caller in steps and step in (
                sites.SUBMIT_UPDATE.path,
                persistence.PERSIST_UPDATE.path,
            ):
                steps[caller].append((step, is_reply))

        simulation.cluster.fabric.step_observers.append(record_step)
        await wait_until_persisted(simulation)

        persist_call = [(persistence.PERSIST_UPDATE.path, is_reply) for is_reply in (False, True)]
        expected = ((sites.SUBMIT_UPDATE.path, True), *persist_call, *persist_call)
        assert {tuple(site_steps[:5]) for site_steps in steps.values()} == {expected}

    run_until_checked(scenario)


def test_retry_with_another_mask_is_not_persisted_under_the_first_envelope():
    async def scenario(simulation):
        await accept_all_sites(simulation)
        site, context = simulation.workload.sites[0], get_context(simulation)
        first = site.updates[-1].declaration
        retry = first.replace(envelope=first.envelope.replace(encrypted_seed="0" * 160))
        leader, plans = simulation.cluster.find_leader(), []
        for declaration in (first, retry, retry):
            request = persistence.PersistRequest(declaration=declaration)
            task = leader.loop.create_task(handler.persist_update(context, site.node.peer, request))
            await simulation.wait_until(task.done, "the leader replies")
            plans.append(task.result().plan)

        assert plans[-1].grant.declaration.envelope.encrypted_seed == "0" * 160

    run_until_checked(scenario, is_masked=True)


def test_wide_updates_count_after_a_restart_with_budgets_for_a_narrow_one():
    async def scenario(simulation):
        number, cluster = await accept_all_sites(simulation), simulation.cluster
        await exit_sites(simulation)

        size = cluster.federation.layout.size
        cluster.config = dataclasses.replace(
            cluster.config, staging_memory_bytes=size // 2, staging_disk_bytes=size // 2
        )
        await kill_workers(simulation)
        await simulation.wait_until(lambda: simulation.auditor.void_count, "the round is voided")

        await assert_sites_are_counted(simulation, number, simulation.workload.sites)

    run_until_checked(scenario, is_masked=True, worker_count=1)


def test_copies_of_wide_updates_replace_the_original_files():
    async def scenario(simulation):
        number, nodes = await accept_all_sites(simulation), simulation.cluster.workers
        await exit_sites(simulation)

        for node in nodes:
            simulation.injector.crash_node(node, 1, image={})
            await asyncio.sleep(30)
        await kill_workers(simulation)
        await simulation.wait_until(lambda: simulation.auditor.void_count, "the round is voided")

        await assert_sites_are_counted(simulation, number, simulation.workload.sites)

    run_until_checked(scenario, is_masked=True)


def test_upload_stagger_counts_wide_chunks():
    async def scenario(simulation):
        await accept_all_sites(simulation)
        assignment = get_context(simulation).groups[DEFAULT_GROUP_NAME].assignment

        status = await connect_operator(simulation).call(rounds.GET_ROUND, rounds.RoundRequest())

        size = status.ingest_seconds * assignment.balancer.ingest_bytes_per_second
        assert size == pytest.approx(2 * assignment.admission.round_bytes)

    run_until_checked(scenario, is_masked=True)

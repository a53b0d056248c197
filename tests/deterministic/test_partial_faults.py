"""A broken link, a blocked disk or a replaced machine does not stop the rounds."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest

from blockfed.protocol import operators, workers
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import POLL_SECONDS, STAGE_CHUNKS, SubmitRequest, UpdateState
from blockfed.server.coordinator.api import persistence
from blockfed.server.coordinator.rules.health import Suspension
from blockfed.server.coordinator.rules.uploads import PendingUpload
from blockfed.server.coordinator.updates.submission import _advance_upload
from tests.deterministic import cluster
from tests.deterministic.test_accepted_updates import close_round, void_round
from tests.deterministic.test_masked_rounds import SITES, get_hold_reasons
from tests.deterministic.test_operator_commands import run_until_checked, wait_for_record
from tests.deterministic.test_persistence import (
    accept_all_sites,
    exit_sites,
    get_context,
    set_paused,
    start_persisting,
)
from tests.deterministic.test_regressions import block_links, connect_operator, run_scenario

RECOVERY_TIMEOUT_SECONDS = 40


class ReadOnlyStore:
    """An election with this store observes the leader, but never takes over."""

    def __init__(self, store):
        self.get = store.get

    async def transact(self, _transaction):
        return SimpleNamespace(succeeded=False)


async def measure_progress_seconds(simulation):
    started_at = simulation.scheduler.now
    await simulation.wait_for_progress()
    return simulation.scheduler.now - started_at


def suspend_worker(simulation, member):
    """Run on the leader's loop, because each node's clock has another origin."""
    monitor = get_context(simulation).groups[DEFAULT_GROUP_NAME].pool.monitor
    suspend = partial(monitor.suspend_workers, [member], "a crash loop", min_seconds=600)
    simulation.cluster.find_leader().loop.call_soon(suspend)


async def list_counted_sites(simulation, number):
    return (await close_round(simulation, number)).ledger.updates_by_site.keys()


def test_broken_link_between_machines_with_many_processes_suspends_one_machine(monkeypatch):
    def create_info(**fields):
        index = int(fields["machine"].removeprefix("worker-"))
        return workers.WorkerInfo(**fields | {"machine": f"machine-{index // 6}"})

    monkeypatch.setattr(cluster, "WorkerInfo", create_info)

    async def scenario(simulation):
        await simulation.wait_for_progress()
        for node in simulation.cluster.workers[:6]:
            block_links(simulation, node, simulation.cluster.workers[6:])

        for _ in range(15):  # until after the first suspensions have expired
            assert await measure_progress_seconds(simulation) < RECOVERY_TIMEOUT_SECONDS

    run_until_checked(scenario, worker_count=12)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("healthy_process_count", "is_joining"), [(1, True), (4, False)])
def test_machine_that_reaches_no_other_worker_is_suspended_without_a_void(
    monkeypatch, healthy_process_count, is_joining, seed
):
    healthy_count = 4 * healthy_process_count

    def create_info(**fields):
        index = int(fields["machine"].removeprefix("worker-"))
        machine = f"machine-{min(index // healthy_process_count, 4)}"
        return workers.WorkerInfo(**fields | {"machine": machine})

    monkeypatch.setattr(cluster, "WorkerInfo", create_info)

    async def scenario(simulation):
        number, nodes = await accept_all_sites(simulation), simulation.cluster.workers
        void_count, context = simulation.auditor.void_count, get_context(simulation)
        for _ in range(8):
            simulation.cluster.add_worker()
            if is_joining:
                block_links(simulation, nodes[-1], nodes[:healthy_count])
        await asyncio.sleep(5)
        for node in nodes[healthy_count:]:
            block_links(simulation, node, nodes[:healthy_count])
        await close_round(simulation, number)
        await simulation.wait_until(
            lambda: context.state_store.round.updates.keys() == SITES, "every site is accepted"
        )

        await asyncio.sleep(200)

        machines = {
            worker.machine for worker in context.state_store.placements[DEFAULT_GROUP_NAME].workers
        }
        assert machines >= {f"machine-{index}" for index in range(4)}
        assert await list_counted_sites(simulation, number + 1) == SITES
        assert simulation.auditor.void_count == void_count
        await set_paused(simulation, False)

    run_scenario(scenario, worker_count=healthy_count, seed=seed)


@pytest.mark.parametrize("is_voided", [False, True])
def test_broken_link_keeps_the_only_holder_of_accumulators_and_persisted_chunks(is_voided):
    async def scenario(simulation):
        await simulation.wait_for_progress()
        block_links(simulation, simulation.cluster.workers[0], simulation.cluster.workers[1:])
        await simulation.wait_for_progress()
        number = await accept_all_sites(simulation)
        await exit_sites(simulation)
        void_count = simulation.auditor.void_count
        if is_voided:
            await void_round(simulation)

        await asyncio.sleep(150)

        assert await list_counted_sites(simulation, number) == SITES
        assert simulation.auditor.void_count == void_count + is_voided

    run_until_checked(scenario, worker_count=2)


@pytest.mark.parametrize("is_masked", [False, True])
def test_site_that_alone_cannot_reach_a_worker_is_counted_and_persists(is_masked):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        block_links(simulation, simulation.workload.sites[0].node, simulation.cluster.workers[:1])
        await close_round(simulation, number)

        state_store = get_context(simulation).state_store
        await simulation.wait_until(lambda: state_store.round.updates.keys() == SITES, "all count")

        assert len(state_store.placements[DEFAULT_GROUP_NAME].workers) == len(
            simulation.cluster.workers
        )
        await asyncio.sleep(2 * POLL_SECONDS)  # every site learns of its acceptance
        await assert_sites_persist(simulation)
        simulation.cluster.fabric.blocked_until.clear()
        await set_paused(simulation, False)

    run_scenario(scenario, is_masked=is_masked)


@pytest.mark.parametrize("is_masked", [False, True])
@pytest.mark.parametrize(("worker_count", "blocked_count"), [(2, 1), (4, 1), (4, 3)])
def test_site_persists_although_a_link_fails_after_its_upload(
    worker_count, blocked_count, is_masked
):
    async def scenario(simulation):
        number, nodes = await accept_all_sites(simulation), simulation.cluster.workers
        block_links(simulation, simulation.workload.sites[0].node, nodes[:blocked_count])

        await exit_sites(simulation)

        assert len(get_context(simulation).persisted.updates) == len(SITES)
        await void_round(simulation)
        assert await list_counted_sites(simulation, number) == SITES

    run_until_checked(scenario, worker_count=worker_count, is_masked=is_masked)


def test_site_persists_through_a_repaired_link_after_the_other_one_has_failed():
    async def scenario(simulation):
        await accept_all_sites(simulation)
        site, nodes = simulation.workload.sites[0].node, simulation.cluster.workers
        block_links(simulation, site, nodes)
        task = start_persisting(simulation)[0]
        await asyncio.sleep(25)
        assert not task.done()
        simulation.cluster.fabric.blocked_until.clear()
        block_links(simulation, site, nodes[1:])

        await simulation.wait_until(task.done, "the site persists")

        assert task.result()

    run_until_checked(scenario)


def test_stall_check_returns_the_routing_that_avoids_an_unreachable_worker():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        context = get_context(simulation)
        await simulation.wait_until(
            lambda: context.updates.queues[DEFAULT_GROUP_NAME].by_upload_id, "a site has a grant"
        )
        grant = next(iter(context.updates.queues[DEFAULT_GROUP_NAME].by_upload_id.values())).grant
        upload = PendingUpload(grant.site, grant.declaration, active_at=0, grant=grant)
        stall_check = SubmitRequest(declaration=grant.declaration)
        retry = stall_check.replace(wait_while=(UpdateState.WAITING,))
        report = retry.replace(
            unreachable_workers=context.groups[DEFAULT_GROUP_NAME].routing.addresses[:1]
        )

        routings = [
            _advance_upload(context, upload, request).plan.routing
            for request in (report, stall_check, retry, stall_check)
        ]

        assert routings[0] == routings[1] != context.groups[DEFAULT_GROUP_NAME].routing
        assert routings[2] == routings[3] == context.groups[DEFAULT_GROUP_NAME].routing

    run_until_checked(scenario)


@pytest.mark.parametrize("is_masked", [False, True])
@pytest.mark.parametrize("cut_replica_count", [1, 2])
def test_leader_that_reaches_one_of_four_workers_does_not_void_the_round(
    cut_replica_count, is_masked
):
    async def scenario(simulation):
        number, nodes = await accept_all_sites(simulation), simulation.cluster
        void_count, leader = simulation.auditor.void_count, nodes.find_leader()
        await exit_sites(simulation)
        for node in sorted(nodes.replicas, key=lambda node: node is not leader)[:cut_replica_count]:
            block_links(simulation, node, nodes.workers[:3])

        await asyncio.sleep(100)

        assert await list_counted_sites(simulation, number) == SITES
        assert simulation.auditor.void_count == void_count

    run_until_checked(scenario, worker_count=4, is_masked=is_masked)


def test_leader_that_reaches_no_copy_of_a_persisted_chunk_is_replaced():
    async def scenario(simulation):
        number, nodes = await accept_all_sites(simulation), simulation.cluster
        await exit_sites(simulation)
        leader, placement = (
            nodes.find_leader(),
            get_context(simulation).state_store.placements[DEFAULT_GROUP_NAME],
        )
        holders = (placement.workers[0], placement.select_mirror(0))
        block_links(simulation, leader, [nodes.fabric.nodes[w.machine] for w in holders])
        await asyncio.sleep(30)
        assert nodes.find_leader() is leader  # it has found every accumulator

        await void_round(simulation)
        await asyncio.sleep(30)

        assert await list_counted_sites(simulation, number) == SITES

    run_until_checked(scenario, worker_count=4)


def test_leader_keeps_its_term_if_no_replica_reaches_the_accumulators():
    async def scenario(simulation):
        number, nodes = await accept_all_sites(simulation), simulation.cluster
        context = get_context(simulation)
        for node in nodes.replicas:
            block_links(simulation, node, nodes.workers[:3])

        await asyncio.sleep(40)

        assert await list_counted_sites(simulation, number) == SITES
        assert simulation.auditor.void_count > 0
        assert get_context(simulation) is context

    run_until_checked(scenario, worker_count=4)


def test_round_is_voided_if_no_follower_that_reaches_the_accumulators_takes_over():
    async def scenario(simulation):
        number, nodes = await accept_all_sites(simulation), simulation.cluster
        leader = nodes.find_leader()
        for node in nodes.replicas:
            if node is not leader:
                node.service.coordinator.election._store = ReadOnlyStore(node.service._store)
        block_links(simulation, leader, nodes.workers[:3])

        await asyncio.sleep(150)

        assert await list_counted_sites(simulation, number) == SITES
        assert simulation.auditor.void_count > 0

    run_until_checked(scenario, worker_count=4)


async def assert_sites_persist(simulation):
    tasks = start_persisting(simulation)
    await simulation.wait_until(lambda: all(task.done() for task in tasks), "the sites persist")
    assert all(task.result() for task in tasks)
    assert len(get_context(simulation).persisted.updates) == len(tasks)


def test_sites_persist_although_an_owner_cannot_reach_its_mirror():
    async def scenario(simulation):
        await accept_all_sites(simulation)
        placement, nodes = (
            get_context(simulation).state_store.placements[DEFAULT_GROUP_NAME],
            simulation.cluster.workers,
        )
        block_links(
            simulation,
            nodes[0],
            [simulation.cluster.fabric.nodes[placement.select_mirror(0).machine]],
        )

        await assert_sites_persist(simulation)

    run_until_checked(scenario, worker_count=4)


def test_sites_persist_although_one_disk_blocks(monkeypatch):
    to_thread = asyncio.to_thread

    async def block_first_disk(function, *arguments, **options):
        is_sync = getattr(getattr(function, "func", None), "__name__", "") == "_finish_file"
        if is_sync and asyncio.get_running_loop().node.name == "worker-0":
            await asyncio.Event().wait()
        return await to_thread(function, *arguments, **options)

    monkeypatch.setattr(asyncio, "to_thread", block_first_disk)

    async def scenario(simulation):
        await accept_all_sites(simulation)

        await assert_sites_persist(simulation)

    run_until_checked(scenario, worker_count=4)


async def erase_disks_in_turn(simulation):
    for node in simulation.cluster.workers:
        simulation.injector.crash_node(node, 1, image={})
        await asyncio.sleep(20)


async def migrate_to_new_machines(simulation):
    for node in list(simulation.cluster.workers):
        simulation.cluster.add_worker()
        await asyncio.sleep(2)
        simulation.cluster.drain_worker(node, lambda: None)
        await simulation.wait_until(lambda n=node: not n.is_running, "the drain ends")
    del simulation.cluster.workers[:2]


async def migrate_at_once(simulation):
    old_nodes = list(simulation.cluster.workers)
    for _ in old_nodes:
        simulation.cluster.add_worker()
    await asyncio.sleep(5)
    for node in old_nodes:
        simulation.cluster.drain_worker(node, lambda: None)
    await simulation.wait_until(lambda: not any(n.is_running for n in old_nodes), "the drains end")
    del simulation.cluster.workers[: len(old_nodes)]


async def lose_two_machines(simulation):
    for node in simulation.cluster.workers[:2]:
        node.crash(image={})
    del simulation.cluster.workers[:2]
    await asyncio.sleep(20)


@pytest.mark.parametrize(
    ("change_machines", "worker_count"),
    [
        (erase_disks_in_turn, 2),
        (erase_disks_in_turn, 4),
        (migrate_to_new_machines, 2),
        (migrate_at_once, 2),
        (lose_two_machines, 3),
    ],
)
def test_persisted_update_outlives_the_machines_of_its_first_copies(change_machines, worker_count):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        await exit_sites(simulation)

        await change_machines(simulation)
        await void_round(simulation)

        assert await list_counted_sites(simulation, number) == SITES

    run_until_checked(scenario, worker_count=worker_count)


def test_single_persisted_copy_gets_a_second_one_when_a_machine_returns():
    async def scenario(simulation):
        number, (first, second) = await accept_all_sites(simulation), simulation.cluster.workers
        second.crash()
        await asyncio.sleep(5)
        await exit_sites(simulation)
        second.start()
        await asyncio.sleep(10)

        simulation.injector.crash_node(first, 1, image={})
        await asyncio.sleep(10)
        await void_round(simulation)

        assert await list_counted_sites(simulation, number) == SITES

    run_until_checked(scenario, worker_count=2)


def test_suspended_one_of_two_machines_gets_the_second_persisted_copy():
    async def scenario(simulation):
        number, context = await accept_all_sites(simulation), get_context(simulation)
        suspended, serving = context.state_store.placements[DEFAULT_GROUP_NAME].workers
        member = context.groups[DEFAULT_GROUP_NAME].pool.members[suspended.worker_id]
        suspend_worker(simulation, member)
        await simulation.wait_until(
            lambda: context.groups[DEFAULT_GROUP_NAME].assignment.placement.workers == (serving,),
            "one machine serves",
        )
        await exit_sites(simulation)

        simulation.injector.crash_node(
            simulation.cluster.fabric.nodes[serving.machine], 1, image={}
        )
        await asyncio.sleep(10)
        await void_round(simulation)

        assert await list_counted_sites(simulation, number) == SITES

    run_until_checked(scenario, worker_count=2)


def test_crash_loop_of_every_worker_raises_an_alert_until_it_ends():
    async def count_alerts(simulation):
        status = await connect_operator(simulation).call(operators.GET_STATUS, Empty())
        return sum("out-of-memory" in alert for alert in status.alerts)

    async def scenario(simulation):
        alert_counts = []
        await accept_all_sites(simulation)
        for _ in range(4):
            await void_round(simulation)
            await asyncio.sleep(5)
            alert_counts.append(await count_alerts(simulation))
        await asyncio.sleep(60)

        assert alert_counts == [0, 0, 2, 2]
        assert await count_alerts(simulation) == 0

    run_until_checked(scenario, worker_count=2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no placement fits in memory")
def test_workers_that_all_crash_in_each_upload_stop_getting_uploads():
    crash_times = []

    async def scenario(simulation):
        await simulation.wait_for_progress()
        started_at = simulation.scheduler.now

        def crash_workers(step, *_):
            for node in simulation.cluster.workers if step == STAGE_CHUNKS.path else ():
                if node.is_running and simulation.scheduler.now < started_at + 90:
                    crash_times.append(simulation.scheduler.now - started_at)
                    simulation.auditor.is_void_justified = True
                    simulation.injector.crash_node(node, 1)

        simulation.cluster.fabric.step_observers.append(crash_workers)
        await asyncio.sleep(100)
        await simulation.wait_for_progress()

    run_until_checked(scenario, worker_count=2)

    assert max(crash_times) < 60


LARGE_MODEL_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a repaired link would need as long"
)


@pytest.mark.parametrize("is_large", [False, pytest.param(True, marks=LARGE_MODEL_MARK)])
def test_sites_do_not_wait_for_a_copy_over_a_broken_link(monkeypatch, is_large):
    if is_large:  # as if the model took minutes to copy
        monkeypatch.setattr(persistence, "MIN_COMMAND_BYTES_PER_SECOND", 1)
    wait_seconds = []

    async def scenario(simulation):
        await simulation.wait_for_progress()
        nodes, context = simulation.cluster.workers, get_context(simulation)
        block_links(simulation, nodes[0], nodes[1:])
        await simulation.wait_for_progress()
        await accept_all_sites(simulation)
        (serving,) = context.state_store.placements[DEFAULT_GROUP_NAME].workers
        (suspended_id,) = context.groups[DEFAULT_GROUP_NAME].pool.members.keys() - {
            serving.worker_id
        }
        context.groups[DEFAULT_GROUP_NAME].pool.table.suspensions[suspended_id] = Suspension(
            simulation.scheduler.now + 10**6, 600
        )
        started_at = simulation.scheduler.now

        await assert_sites_persist(simulation)

        wait_seconds.append(simulation.scheduler.now - started_at)
        await asyncio.sleep(20)
        assert len(context.persisted.list_unchecked_updates()) == len(SITES)
        simulation.cluster.fabric.blocked_until.clear()
        await simulation.wait_until(
            lambda: not context.persisted.list_unchecked_updates(), "the copies are repaired"
        )

    run_until_checked(scenario, worker_count=2)

    assert wait_seconds[0] < 4


def test_leader_forgets_the_drop_of_an_update_that_is_declared_again():
    async def scenario(simulation):
        await accept_all_sites(simulation)
        context = get_context(simulation)
        updates = list(map(context.updates.get_member, SITES))
        for update in updates:
            update.is_withdrawn = True

        await simulation.wait_until(
            lambda: not any(update.is_withdrawn for update in updates), "every site polls"
        )

    run_until_checked(scenario)


def test_leader_learns_of_the_drain_of_a_suspended_worker():
    async def scenario(simulation):
        await accept_all_sites(simulation)
        context, node = get_context(simulation), simulation.cluster.workers[0]
        member = context.groups[DEFAULT_GROUP_NAME].pool.members[node.service.info.worker_id]
        suspend_worker(simulation, member)
        await asyncio.sleep(10)
        report = member.report
        while member.report is report:  # the next reconcile is then a second away
            await asyncio.sleep(0.01)

        simulation.injector.drain_worker(node, 1)

        await simulation.wait_until(member.lost.is_set, "the process ends")
        assert member.report.is_draining

    run_until_checked(scenario)


@pytest.mark.parametrize("role", ["worker", "leader"])
def test_rounds_continue_while_one_node_cannot_reach_the_mask_service(role):
    async def scenario(simulation):
        number, nodes = await accept_all_sites(simulation), simulation.cluster
        node = nodes.workers[0] if role == "worker" else nodes.find_leader()
        block_links(simulation, node, nodes.mask_nodes)
        await set_paused(simulation, False)

        record = await wait_for_record(simulation, number)

        assert (record.ledger.updates_by_site.keys(), get_hold_reasons(record)) == (SITES, {})
        await simulation.wait_for_progress()

    run_until_checked(scenario, is_masked=True)


def test_outage_of_the_mask_service_does_not_age_the_waiting_updates():
    async def scenario(simulation):
        number, leader = await accept_all_sites(simulation), simulation.cluster.find_leader()
        await close_round(simulation, number)
        for node in simulation.cluster.mask_nodes[:2]:
            simulation.injector.crash_node(node, 100)
        await set_paused(simulation, False)

        await asyncio.sleep(60)

        assert simulation.auditor.state.latest.number == number
        assert simulation.cluster.find_leader() is leader
        await simulation.wait_for_progress()

    run_scenario(scenario, is_masked=True)

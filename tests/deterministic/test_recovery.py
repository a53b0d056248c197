"""Lost records, an etcd that goes back in time, and what a replica then reports."""

import asyncio

import pytest

from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS
from blockfed.protocol import control, sites
from blockfed.protocol.evaluation import GET_EVALUATION, REPORT_EVALUATION
from blockfed.protocol.operators import CLOSE_ROUND, GET_LATEST, VersionNumber
from blockfed.protocol.replicas import VOTE
from blockfed.protocol.rpc import Empty, Role
from blockfed.server.coordinator.records import INCARNATION_PREFIX, VERSION_LOSS_KEY
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.metadata.store import StoreUnavailableError
from blockfed.site.evaluation import build_evaluation_request
from blockfed.transport.leader import LeaderClient
from tests.deterministic.cluster import Node
from tests.deterministic.network import SimulatedNetwork
from tests.deterministic.test_regressions import connect_operator, run_scenario
from tests.deterministic.test_witnesses import copy_replicas, crash_replicas, start_replicas


def connect_site(simulation, index):
    cluster = simulation.cluster
    node = Node(cluster, Role.SITE, f"evaluator-{index}", None, cluster.probe.site_names[index])
    node.loop = simulation.node.loop
    return LeaderClient(SimulatedNetwork(cluster.fabric, node), cluster.replica_addresses)


async def close_rounds(simulation, count):
    operator = connect_operator(simulation)
    for _ in range(count):
        request = VersionNumber(number=simulation.auditor.state.latest.number + 1)
        async with asyncio.timeout(120):
            while (await operator.call(CLOSE_ROUND, request)).number is None:
                pass


@pytest.mark.parametrize(
    ("lost_offset", "round_count"),
    [(0, 3), (2, 4), (MAX_REPORT_DELAY_ROUNDS, MAX_REPORT_DELAY_ROUNDS + 2)],
    ids=["best version", "ledger before a pending report", "ledger with the final means"],
)
def test_rounds_continue_without_a_record(lost_offset, round_count):
    async def scenario(simulation):
        cluster, operator = simulation.cluster, connect_operator(simulation)
        await simulation.wait_for_progress()
        version = await operator.call(GET_LATEST, Empty())
        request = build_evaluation_request(version, {"auc": 0.5}, 7)
        await connect_site(simulation, 0).call(REPORT_EVALUATION, request)
        await close_rounds(simulation, round_count)
        await operator.call(control.SET_PAUSED, control.PauseRequest(is_paused=True))
        receipt = await connect_site(simulation, 1).call(REPORT_EVALUATION, request)
        await asyncio.sleep(5)
        simulation.auditor.is_void_justified = True
        await crash_replicas(cluster)
        values, images = copy_replicas(cluster)
        prefix = f"versions/{version.number + lost_offset:08d}-"
        (path,) = (path for path in images[0] if path.startswith(prefix))
        await start_replicas(cluster, values, [image | {path: b""} for image in images])

        await close_rounds(simulation, 1)
        await asyncio.sleep(30)  # the scrub finds the file
        await close_rounds(simulation, 2)

        reply = await operator.call(GET_EVALUATION, VersionNumber(number=version.number))
        assert reply.metrics["auc"].site_count == (1 if receipt.refusal else 2)
        assert version.number in simulation.auditor.state.best_versions
        alerts = cluster.replicas[0].service.get_status().alerts
        assert any(f"[{version.number + lost_offset}]" in alert for alert in alerts), alerts
        await crash_replicas(cluster)  # the final checks require every file
        values, later_images = copy_replicas(cluster)
        await start_replicas(
            cluster, values, [a | b for a, b in zip(later_images, images, strict=True)]
        )
        await operator.call(control.SET_PAUSED, control.PauseRequest(is_paused=False))

    run_scenario(scenario, recent_versions=3)


def test_running_replicas_keep_the_versions_that_etcd_has_lost():
    async def scenario(simulation):
        cluster, auditor = simulation.cluster, simulation.auditor
        await simulation.wait_for_progress()
        old_values = dict(cluster.consensus.values)
        await simulation.wait_for_progress()
        await connect_operator(simulation).call(
            control.SET_PAUSED, control.PauseRequest(is_paused=True)
        )
        await asyncio.sleep(5)
        auditor.is_void_justified = True
        values, cluster.consensus.values = cluster.consensus.values, old_values

        await asyncio.sleep(30)

        assert VERSION_LOSS_KEY in cluster.consensus.values
        assert all(map(auditor.is_disk_complete, cluster.replicas))
        await crash_replicas(cluster)
        await start_replicas(cluster, values, copy_replicas(cluster)[1])
        await connect_operator(simulation).call(
            control.SET_PAUSED, control.PauseRequest(is_paused=False)
        )

    run_scenario(scenario)


def test_replica_is_not_caught_up_until_it_has_the_retained_versions():
    async def scenario(simulation):
        cluster = simulation.cluster
        await simulation.wait_for_progress()
        node = next(node for node in cluster.replicas if node is not cluster.find_leader())

        def delay_chunks(name, is_reply, caller, *_):
            return 1000 if name == sites.READ_CHUNKS.path and caller is node else None

        cluster.fabric.step_observers.append(delay_chunks)
        for _ in range(3):
            await simulation.wait_for_progress()
        await close_rounds(simulation, 1)
        await asyncio.sleep(1)
        assert not simulation.auditor.is_disk_complete(node)
        assert "catching up" in node.service.get_status().list_faults()
        cluster.fabric.step_observers.remove(delay_chunks)
        await simulation.wait_until(lambda: node.service.get_status().is_caught_up, "it catches up")

    run_scenario(scenario)


def test_replicas_are_not_healthy_before_the_leader_serves():
    async def scenario(simulation):
        cluster = simulation.cluster

        def is_serving():
            statuses = [node.service.get_status() for node in cluster.replicas if node.service]
            is_healthy = len(statuses) == 3 and not any(s.list_faults() for s in statuses)
            assert cluster.find_leader() or not is_healthy
            return is_healthy

        for _ in range(2):  # the first start, and a restart of all nodes
            while not is_serving():
                await asyncio.sleep(0.01)
            await simulation.wait_for_progress()
            simulation.auditor.is_void_justified = True
            await crash_replicas(cluster)
            await start_replicas(cluster, *copy_replicas(cluster))
            await asyncio.sleep(0.01)

    run_scenario(scenario)


def test_leader_that_accepts_no_connection_is_replaced():
    async def scenario(simulation):
        cluster = simulation.cluster
        await simulation.wait_for_progress()
        leader = cluster.find_leader()

        def drop_requests(name, is_reply, caller, callee, _message):
            if caller is leader and callee in cluster.replicas and not is_reply:
                leader.service.router.check_peer(callee.peer)  # as the real transport does
            return 1000 if callee is leader and caller is not leader and not is_reply else None

        cluster.fabric.step_observers.append(drop_requests)
        await asyncio.sleep(25)

        assert cluster.find_leader() not in (None, leader)
        await simulation.wait_for_progress()
        cluster.fabric.step_observers.remove(drop_requests)

    run_scenario(scenario)


def test_replicas_register_again_after_etcd_has_lost_their_processes():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        for node in simulation.cluster.replicas:
            simulation.cluster.consensus.values[INCARNATION_PREFIX + node.name] = b"earlier"
        await close_rounds(simulation, 2)

    run_scenario(scenario)


def test_leader_that_reaches_etcd_but_no_majority_of_voters_is_replaced():
    async def scenario(simulation):
        cluster = simulation.cluster
        await simulation.wait_for_progress()
        leader = cluster.find_leader()

        def drop_votes(name, is_reply, caller, callee, _message):
            is_dropped = name == VOTE.path and not is_reply and caller is leader is not callee
            return 1000 if is_dropped else None

        cluster.fabric.step_observers.append(drop_votes)
        await simulation.wait_for_progress()

        assert cluster.find_leader() is not leader
        cluster.fabric.step_observers.remove(drop_votes)

    run_scenario(scenario)


@pytest.mark.parametrize("failure_count", [1, 2, 100])
def test_failed_read_at_the_start_of_a_term_costs_no_leader_timeout(monkeypatch, failure_count):
    """A replica whose reads keep failing must still yield to another one."""
    load_state, attempts = StateStore.load_state, []

    async def scenario(simulation):
        await simulation.wait_for_progress()
        simulation.auditor.is_void_justified = True

        async def fail_load(store, leadership, *arguments):
            attempts.append((leadership.replica, simulation.scheduler.now))
            if leadership.replica == attempts[0][0] and len(attempts) <= failure_count:
                raise StoreUnavailableError("etcdserver: no leader")
            return await load_state(store, leadership, *arguments)

        monkeypatch.setattr(StateStore, "load_state", fail_load)
        await crash_replicas(simulation.cluster)
        await start_replicas(simulation.cluster, *copy_replicas(simulation.cluster))
        await simulation.wait_for_progress()

        names, times = zip(*attempts, strict=True)
        if failure_count < 100:
            assert names == (names[0],) * (failure_count + 1)
            assert times[-1] - times[0] < 1
        else:
            assert names[-1] != names[0]
        monkeypatch.undo()

    run_scenario(scenario)

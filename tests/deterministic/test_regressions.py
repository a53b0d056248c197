"""Scripted schedules for the bugs that random ones found. None depends on its seed."""

import asyncio
import contextlib
import math
from unittest import mock

import pytest

from blockfed.client.leases import lease_versions
from blockfed.model.config import (
    ClusterConfig,
    ModalityConfig,
    RetentionConfig,
    RoundConfig,
    Settings,
)
from blockfed.protocol import operators, replicas, sites, workers
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty
from blockfed.server.coordinator.home import routes
from blockfed.server.coordinator.workers.admission import find_expired_uploads
from blockfed.transport.leader import RELAY_SECONDS, LeaderClient
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS
from tests.deterministic.config import BASE_PROBE, Config
from tests.deterministic.schedule import run_schedule


def run_scenario(
    scenario, recent_versions=None, worker_count=3, is_masked=False, seed=0, batch_size=25
):
    rounds = RoundConfig(duration_seconds=4, min_contributors=2, max_staleness=3)
    config = Config(
        probe=BASE_PROBE.replace(is_masked=is_masked),
        settings=Settings(
            rounds=rounds,
            modalities={"rare": ModalityConfig(min_contributors=BASE_PROBE.rare_site_count)},
            retention=RetentionConfig(recent_versions=recent_versions, daily_versions=0),
        ),
        cluster=ClusterConfig(chunk_bytes=BASE_PROBE.chunk_bytes, batch_size=batch_size),
        worker_count=worker_count,
        staging_memory_bytes=1 << 20,
        staging_disk_bytes=0,
        max_clock_drift=1,
    )
    result = run_schedule(seed, features=(), config=config, scenario=scenario)
    if result.failures:
        pytest.fail("\n".join([*result.format_trace(is_verbose=False), *result.failures]))


async def delay_next_request(simulation, step, seconds):
    """Return once a request of `step` has been sent, which arrives after `seconds`."""
    sent = asyncio.get_running_loop().create_future()

    def observe_step(name, is_reply, *_):
        if name == step and not is_reply and not sent.done():
            sent.set_result(None)
            return seconds
        return None

    simulation.cluster.fabric.step_observers.append(observe_step)
    await sent


def block_links(simulation, node, others):
    for other in others:
        simulation.cluster.fabric.blocked_until[node, other] = math.inf
        simulation.cluster.fabric.blocked_until[other, node] = math.inf


def connect_operator(simulation):
    return LeaderClient(simulation.node.network, simulation.cluster.replica_addresses)


def test_fetch_avoids_a_worker_that_only_this_site_cannot_reach():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        site = simulation.workload.sites[0]
        await delay_next_request(simulation, workers.FINALIZE.path, 0)
        block_links(simulation, site.node, simulation.cluster.workers[:1])
        number = simulation.auditor.state.latest.number

        async def fetch_version():
            return await site.node.service.fetch_version(after=number)

        fetch_task = site.node.loop.create_task(fetch_version())
        await simulation.wait_until(fetch_task.done, "the fetch ends", TRANSFER_TIMEOUT_SECONDS + 2)

        assert fetch_task.result().number > number
        simulation.cluster.fabric.blocked_until.clear()

    run_scenario(scenario)


@pytest.mark.parametrize("seed", range(24))
def test_sites_report_an_unreachable_worker_although_their_grants_expire_first(seed):
    async def scenario(simulation):
        await simulation.wait_for_progress()
        worker = simulation.cluster.workers[0]

        def drop_upload(step, _is_reply, _caller, callee, _message):
            return math.inf if step == sites.STAGE_CHUNKS.path and callee is worker else None

        simulation.cluster.fabric.step_observers.append(drop_upload)
        await simulation.wait_for_progress()
        simulation.cluster.fabric.step_observers.remove(drop_upload)

        outcomes = [event for event in simulation.workload.events if event.kind == "outcome"]
        assert "stale_base_version" not in {outcome.refusal_reason for outcome in outcomes}

    def expire_early(uploads, now, *_):  # as if others waited, with upload_stall_seconds = 3
        return find_expired_uploads(uploads, now, stall_seconds=3, expiry_seconds=0)

    with mock.patch(
        "blockfed.server.coordinator.group_scheduler.find_expired_uploads", expire_early
    ):
        run_scenario(scenario, seed=seed)


def test_leader_that_no_site_can_reach_counts_their_updates_through_another_replica(monkeypatch):
    monkeypatch.setattr(routes, "supports_feature", lambda *_: False)  # no site has a home worker

    async def scenario(simulation):
        await simulation.wait_for_progress()
        leader, versions = simulation.cluster.find_leader(), simulation.auditor.versions
        block_links(simulation, leader, [site.node for site in simulation.workload.sites])

        for _ in range(2):  # the second time, sites have tried the direct link again
            await asyncio.sleep(RELAY_SECONDS)
            start = len(versions)
            await asyncio.sleep(20)
            assert any(record.ledger.updates for record in versions[start:])

        assert simulation.cluster.find_leader() is leader
        simulation.cluster.fabric.blocked_until.clear()

    run_scenario(scenario)


async def start_relaying(simulation):
    """Return an operator that cannot reach the leader, and the leader."""
    await simulation.wait_for_progress()
    operator, leader = connect_operator(simulation), simulation.cluster.find_leader()
    block_links(simulation, leader, [simulation.node])
    await operator.call(operators.GET_LATEST, Empty())
    assert operator.presumed_leader.node != leader.name
    return operator, leader


def test_lease_is_released_through_the_relaying_replica():
    async def scenario(simulation):
        operator, _ = await start_relaying(simulation)
        old_keys = set(simulation.auditor.state.leases)

        async with lease_versions(operator, [simulation.auditor.state.latest.number]):
            [key] = simulation.auditor.state.leases.keys() - old_keys

        assert key not in simulation.auditor.state.leases
        simulation.cluster.fabric.blocked_until.clear()

    run_scenario(scenario)


def test_relayed_call_reports_a_lost_quorum():
    async def scenario(simulation):
        operator, _ = await start_relaying(simulation)
        for node in simulation.cluster.replicas:
            block_links(simulation, node, set(simulation.cluster.replicas) - {node})

        with pytest.raises(TimeoutError):
            await asyncio.wait_for(operator.call(operators.GET_LATEST, Empty()), 4)

        assert "no_quorum" in str(operator.describe_errors())
        simulation.cluster.fabric.blocked_until.clear()

    run_scenario(scenario)


def test_relayed_call_follows_a_new_leader_before_its_timeout():
    async def scenario(simulation):
        operator, leader = await start_relaying(simulation)
        block_links(simulation, leader, set(simulation.cluster.replicas) - {leader})

        await asyncio.wait_for(operator.call(operators.GET_LATEST, Empty(), timeout=60), 10)

        simulation.cluster.fabric.blocked_until.clear()

    run_scenario(scenario)


def test_rollback_is_dropped_if_a_commit_ends_the_retention_of_its_target():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        await delay_next_request(simulation, workers.FINALIZE.path, 1)
        latest = simulation.auditor.state.latest.number

        operator = simulation.workload.operator
        number = await operator.roll_back(connect_operator(simulation), latest, after=latest)

        assert number is None
        await simulation.wait_for_progress()

    run_scenario(scenario, recent_versions=1)


def test_vote_repairs_a_corrupt_chunk_that_the_candidate_reuses():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        record = simulation.auditor.versions[-1]
        await asyncio.sleep(1)  # until every replica has stored it
        for node in simulation.cluster.replicas[1:]:
            for digest in sorted(record.chunk_digests):
                node.disk.corrupt_chunk(digest)

        # The auditor fails this commit unless a majority of the disks holds it intact.
        number, operator = record.manifest.number, simulation.workload.operator
        assert await operator.roll_back(connect_operator(simulation), number, after=number)

    run_scenario(scenario)


def test_retried_rollback_is_recognized_after_another_rollback():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        leader, operator = connect_operator(simulation), simulation.workload.operator
        latest = simulation.auditor.state.latest.number
        number = await operator.roll_back(leader, latest, after=latest)
        await operator.roll_back(leader, latest - 1, after=number)

        assert await operator.roll_back(leader, latest, after=latest) == number

    run_scenario(scenario)


def test_first_leader_resigns_if_it_reaches_no_worker():
    async def scenario(simulation):
        cluster = simulation.cluster
        for node in cluster.replicas:
            block_links(simulation, node, cluster.workers)
        await simulation.wait_until(cluster.find_leader, "a replica leads")
        cluster.fabric.blocked_until.clear()
        block_links(simulation, cluster.find_leader(), cluster.workers)

        await simulation.wait_for_progress()

    run_scenario(scenario)


def test_write_of_a_disconnected_caller_fails_without_an_unretrieved_exception():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        cluster = simulation.cluster
        cluster.fabric.cancellation_probability = 1
        cluster.consensus.unavailable_until = simulation.scheduler.now + 10
        request = operators.VersionNumber(number=simulation.auditor.state.latest.number + 1)
        with contextlib.suppress(RequestError):
            address = cluster.find_leader().address
            await simulation.node.network.call(address, operators.CLOSE_ROUND, request, timeout=1)

        await simulation.wait_for_progress()

    run_scenario(scenario)


def test_former_leaders_take_over_within_one_leader_timeout():
    async def scenario(simulation):
        cluster, former_leaders = simulation.cluster, set()
        timeout = cluster.config.cluster.leader_timeout_seconds
        while len(former_leaders) < len(cluster.replicas):
            await simulation.wait_until(lambda: len(cluster.list_leaders()) == 1, "one leads")
            former_leaders.add(cluster.find_leader())
            simulation.injector.pause_node(cluster.find_leader(), 3 * timeout)
            await asyncio.sleep(4 * timeout)
        await asyncio.sleep(60)

        simulation.injector.crash_node(cluster.find_leader(), 10)

        await simulation.wait_until(cluster.find_leader, "another replica leads", 1.5 * timeout)

    run_scenario(scenario)


def test_version_that_expires_during_a_catch_up_raises_no_alert():
    async def scenario(simulation):
        cluster, auditor = simulation.cluster, simulation.auditor
        for _ in range(4):
            await simulation.wait_for_progress()
        node = next(node for node in cluster.replicas if node is not cluster.find_leader())

        def delay_chunk_reads(name, is_reply, sender, *_):
            return 5 if name == sites.READ_CHUNKS.path and sender is node and not is_reply else None

        node.crash(image={})
        await asyncio.sleep(1)
        cluster.fabric.step_observers.append(delay_chunk_reads)
        node.start()
        await asyncio.sleep(1)
        oldest_number = auditor.state.oldest_recent_version
        # Its reads are slower than the rounds, so its status says `catching up` until they are not.
        await simulation.wait_until(lambda: node.service._is_caught_up, "its first pass ends")
        cluster.fabric.step_observers.remove(delay_chunk_reads)

        assert auditor.state.oldest_recent_version > oldest_number
        await simulation.wait_until(lambda: node.service.get_status().is_caught_up, "it catches up")

    with mock.patch("blockfed.server.replica.service.logger") as logger:
        run_scenario(scenario, recent_versions=3)

    logger.error.assert_not_called()


def test_lost_vote_is_repeated_while_a_replica_cannot_catch_up():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        leader = simulation.cluster.find_leader()
        full_node, voter = (node for node in simulation.cluster.replicas if node is not leader)
        simulation.injector.fill_disk(full_node, math.inf)
        simulation.injector.replace_disk(full_node, 0.1)
        await delay_next_request(simulation, workers.FINALIZE.path, 0)
        simulation.injector.crash_node(voter, 1)

        await simulation.wait_for_progress()
        full_node.disk.full_until = 0

    run_scenario(scenario)


def test_workers_and_replicas_refuse_every_command_of_an_older_leader():
    worker_endpoints = [workers.RECONCILE, workers.ASSIGN, workers.PREPARE, workers.FOLD]
    endpoints = {e.path: e for e in [*worker_endpoints, workers.FINALIZE, replicas.VOTE]}

    async def scenario(simulation):
        cluster, commands = simulation.cluster, {}

        def record_command(path, is_reply, _caller, callee, message):
            if path in endpoints and not is_reply:
                commands[path, callee] = message

        cluster.fabric.step_observers.append(record_command)
        await simulation.wait_for_progress()
        cluster.fabric.step_observers.remove(record_command)
        old_leader = cluster.find_leader()
        old_leader.crash()
        await simulation.wait_for_progress()

        network = simulation.node.network
        assert {path for path, _ in commands} == endpoints.keys()
        with mock.patch.object(simulation.node, "peer", old_leader.peer):
            for (path, node), command in commands.items():
                if node is not old_leader:
                    with pytest.raises(RequestError) as error:
                        await network.call(node.address, endpoints[path], command, 5)
                    assert error.value.code is ErrorCode.STALE_COMMAND, path
        old_leader.start()

    run_scenario(scenario)

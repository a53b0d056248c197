"""A leader that resigns for a follower is succeeded by that follower."""

import asyncio
from dataclasses import replace

import pytest

from blockfed.server.metadata.leadership import LEADER_KEY, LeaderRecord
from tests.deterministic.regions import create_region_config, run_with_regions
from tests.deterministic.test_group_faults import accept_all_sites, get_context, set_paused
from tests.deterministic.test_operator_commands import wait_for_record
from tests.deterministic.test_region_blame import block_links

pytestmark = pytest.mark.usefixtures("failing_tunnels")


def run_with_five_replicas(scenario, is_masked=False):
    config = create_region_config(is_masked)
    locations = {"replica-3": "us", "replica-4": "eu"}
    config = replace(
        config, probe=config.probe.replace(replica_count=5), locations=config.locations | locations
    )
    result = run_with_regions(0, config, scenario)
    assert not result.failures, result.format_report()


def test_only_follower_that_reaches_every_group_leads_the_next_term():
    async def scenario(simulation):
        number, cluster = await accept_all_sites(simulation), simulation.cluster
        for _ in range(2):  # the second successor has led before, so it prefers the others
            leader, epoch = cluster.find_leader(), get_context(simulation).leadership.epoch
            successor = (
                previous[-1] if previous else next(n for n in cluster.replicas if n is not leader)
            )
            others = [node for node in cluster.replicas if node is not successor]
            cluster.fabric.blocked_until.clear()
            block_links(simulation, others, [n for n in cluster.workers if n.region == "asia"])

            await asyncio.sleep(30)

            assert cluster.find_leader() is successor
            assert get_context(simulation).leadership.epoch == epoch + 1
            previous.append(leader)
        cluster.fabric.blocked_until.clear()
        await set_paused(simulation, False)
        record = await wait_for_record(simulation, number)
        assert len(record.ledger.updates) == len(simulation.workload.sites)

    previous = []
    run_with_five_replicas(scenario)


def test_only_follower_that_reaches_the_mask_service_leads_the_next_term():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        cluster = simulation.cluster
        for offset in (1, 2, 3):
            epoch = get_context(simulation).leadership.epoch
            successor = cluster.replicas[cluster.replicas.index(cluster.find_leader()) - offset]
            others = [node for node in cluster.replicas if node is not successor]
            block_links(simulation, others, cluster.mask_nodes)

            await simulation.wait_for_progress()

            assert cluster.find_leader() is successor
            assert get_context(simulation).leadership.epoch == epoch + 1
            cluster.fabric.blocked_until.clear()

    run_with_five_replicas(scenario, is_masked=True)


def test_another_replica_leads_if_the_successor_crashes():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        cluster, leader = simulation.cluster, simulation.cluster.find_leader()
        successor = next(node for node in cluster.replicas if node is not leader)

        def crash_successor(transaction):
            value = transaction.puts.get(LEADER_KEY)
            if value and LeaderRecord.decode(value).replica == successor.name:
                cluster.consensus.write_observers.remove(crash_successor)
                cluster.fabric.blocked_until.clear()
                successor.crash()

        cluster.consensus.write_observers.append(crash_successor)
        others = [node for node in cluster.replicas if node is not successor]
        block_links(simulation, others, [n for n in cluster.workers if n.region == "asia"])
        await simulation.wait_until(lambda: not successor.is_running, "the successor is named")

        await simulation.wait_for_progress()
        successor.start()

    run_with_five_replicas(scenario)


def test_only_follower_that_reaches_a_majority_of_voters_leads_the_next_term():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        cluster = simulation.cluster

        def drop_messages(_path, _is_reply, caller, callee, _message):
            return 1000 if caller is not callee and {caller, callee} <= others else None

        for offset in (1, 2, 3):
            epoch = get_context(simulation).leadership.epoch
            successor = cluster.replicas[cluster.replicas.index(cluster.find_leader()) - offset]
            others = {node for node in cluster.replicas if node is not successor}
            cluster.fabric.step_observers.append(drop_messages)

            await asyncio.sleep(60)

            assert cluster.find_leader() is successor
            assert get_context(simulation).leadership.epoch == epoch + 1
            await simulation.wait_for_progress()
            cluster.fabric.step_observers.remove(drop_messages)
            await simulation.wait_for_progress()

    run_with_five_replicas(scenario)

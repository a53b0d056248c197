"""The term moves to a replica with a clearly better score, once."""

import asyncio

import pytest

from blockfed.storage.disk_monitor import DiskMonitor
from tests.deterministic.regions import create_region_config, run_with_regions
from tests.deterministic.test_connection_probes import get_epoch, start_term
from tests.deterministic.test_regressions import run_scenario


@pytest.fixture
def slow_disks(monkeypatch):
    """Syncs of the disks in this list take 0.5 s."""
    disks = []
    monkeypatch.setattr(DiskMonitor, "sync_seconds", property(lambda disk: 0.5 * (disk in disks)))
    return disks


def test_leader_with_slow_syncs_is_replaced_by_the_follower_with_a_fast_disk(slow_disks):
    async def scenario(simulation):
        leader, (slow_follower, fast_follower), _, epoch = await start_term(simulation)
        slow_disks.extend(node.service.disk for node in (leader, slow_follower))

        await simulation.wait_until(
            lambda: simulation.cluster.find_leader() is fast_follower, "the term moves", 5
        )
        await asyncio.sleep(30)

        assert get_epoch(simulation) == epoch + 1

    run_scenario(scenario)


def test_slow_disk_that_follows_the_leader_ends_each_replicas_term_once(slow_disks):
    async def scenario(simulation):
        *_, epoch = await start_term(simulation)

        for _ in range(60):
            if leader := simulation.cluster.find_leader():
                slow_disks[:] = [leader.service.disk]
            await asyncio.sleep(1)

        assert epoch + 2 <= get_epoch(simulation) <= epoch + 3

    run_scenario(scenario)


def test_follower_with_a_fast_disk_replaces_a_lost_leader(slow_disks):
    async def scenario(simulation):
        cluster = simulation.cluster
        for _ in range(4):
            leader, (slow_follower, fast_follower), _, epoch = await start_term(simulation)
            slow_disks[:] = [slow_follower.service.disk]
            await asyncio.sleep(5)

            simulation.injector.crash_node(leader, 10)
            await asyncio.sleep(12)

            assert (cluster.find_leader(), get_epoch(simulation)) == (fast_follower, epoch + 1)

    run_scenario(scenario)


def test_leader_far_from_a_majority_is_replaced_once():
    async def scenario(simulation):
        cluster = simulation.cluster
        cluster.fabric.max_latency_seconds = 1e-3
        leader, followers, _, epoch = await start_term(simulation)
        round_trips = cluster.fabric.round_trip_seconds
        round_trips.clear()
        round_trips |= {(leader.region, node.region): 0.2 for node in followers}
        round_trips[followers[0].region, followers[1].region] = 0.05
        for node in followers:  # which ends their measurements of the previous round trips
            simulation.injector.crash_node(node, 1)
            await asyncio.sleep(1)
        simulation.injector.crash_node(leader, 0.1)

        await simulation.wait_until(lambda: cluster.find_leader() in followers, "the term moves")
        epoch = get_epoch(simulation)
        await asyncio.sleep(90)

        assert get_epoch(simulation) == epoch

    result = run_with_regions(0, create_region_config(False), scenario)
    assert not result.failures, result.format_report()
    assert sum("much closer to a majority" in str(event) for event in result.trace) == 1

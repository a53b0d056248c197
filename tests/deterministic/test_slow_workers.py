"""A worker with a slow link loses its chunks, and later gets a share that fits its rate."""

import asyncio

import pytest

from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.server.coordinator.rules import blame
from blockfed.server.coordinator.workers import peer_probes
from tests.deterministic.degraded import run_degraded_schedule
from tests.deterministic.test_accepted_updates import close_round
from tests.deterministic.test_persistence import accept_all_sites, get_context, set_paused
from tests.deterministic.test_regressions import run_scenario


def get_placement(simulation):
    return get_context(simulation).state_store.placements[DEFAULT_GROUP_NAME]


def test_schedules_with_slow_and_lossy_machines_keep_every_promise():
    results = [run_degraded_schedule(seed) for seed in range(12)]

    assert [failure for result in results for failure in result.failures] == []
    assert sum(result.counts["slow_workers"] for result in results) > 0


@pytest.mark.parametrize("has_failover", [False, True])
def test_slow_worker_keeps_a_small_share_until_its_link_is_repaired(monkeypatch, has_failover):
    # The model is tiny, and has few sites.
    monkeypatch.setattr(blame, "MIN_QUEUED_STREAM_COUNT", 0.1)
    monkeypatch.setattr(peer_probes, "MAX_PROBE_BYTES", 1 << 20)

    async def scenario(simulation):
        cluster = simulation.cluster
        cluster.fabric.max_latency_seconds = 1e-3
        await simulation.wait_for_progress()
        rates, node = cluster.fabric.ingress_rates, cluster.workers[0]
        slow_id, void_count = node.service.info.worker_id, simulation.auditor.void_count
        rates |= dict.fromkeys(cluster.workers, 2e6) | {node: 2e3}

        await simulation.wait_until(
            lambda: slow_id not in get_placement(simulation).worker_ids, "its chunks move", 15
        )
        assert len(get_placement(simulation).workers) == 4
        rates[node] = 4e5
        await close_round(simulation, await accept_all_sites(simulation))
        await simulation.wait_until(
            lambda: slow_id in get_placement(simulation).shares, "it has a share", 700
        )
        assert get_placement(simulation).shares == {slow_id: pytest.approx(0.15, abs=0.06)}
        assert slow_id not in get_placement(simulation).backup_ids.values()
        if has_failover:
            simulation.injector.crash_node(cluster.find_leader(), 1)
            await asyncio.sleep(10)
            assert slow_id in get_placement(simulation).shares
        await set_paused(simulation, False)
        await simulation.wait_for_progress()

        rates[node] = 2e6
        await accept_all_sites(simulation)
        await simulation.wait_until(
            lambda: not get_placement(simulation).shares, "it has a full share", 700
        )
        assert len(get_placement(simulation).workers) == 5
        assert simulation.auditor.void_count == void_count
        await set_paused(simulation, False)

    run_scenario(scenario, worker_count=5)

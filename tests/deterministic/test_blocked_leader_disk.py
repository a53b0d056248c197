"""A leader whose disk blocks resigns, unless the other replicas' disks block too."""

import asyncio

import pytest

from blockfed.storage.disk_monitor import DiskMonitor
from tests.deterministic.test_persistence import get_context
from tests.deterministic.test_regressions import run_scenario


@pytest.mark.parametrize(
    ("blocked_count", "seconds", "must_resign"), [(1, 31, True), (1, 6, True), (3, 31, False)]
)
def test_leader_resigns_only_for_a_block_of_its_own_disk(
    monkeypatch, blocked_count, seconds, must_resign
):
    blocked_disks = []
    probe_seconds = property(lambda disk: seconds if disk in blocked_disks else 0)
    monkeypatch.setattr(DiskMonitor, "pending_probe_seconds", probe_seconds)

    async def scenario(simulation):
        await simulation.wait_for_progress()
        leadership = get_context(simulation).leadership
        nodes = sorted(simulation.cluster.replicas, key=lambda n: n.name != leadership.replica)
        blocked_disks.extend(node.service.disk for node in nodes[:blocked_count])

        await asyncio.sleep(20)

        assert leadership.is_lost == must_resign
        assert (get_context(simulation).leadership.replica != leadership.replica) == must_resign
        await simulation.wait_for_progress()
        blocked_disks.clear()

    run_scenario(scenario)


def test_leader_with_a_blocked_disk_resigns_although_a_follower_has_an_unrelated_alert(monkeypatch):
    blocked_disks, results = [], []
    probe_seconds = property(lambda disk: 31 if disk in blocked_disks else 0)
    monkeypatch.setattr(DiskMonitor, "pending_probe_seconds", probe_seconds)

    async def scenario(simulation):
        await simulation.wait_for_progress()
        leadership = get_context(simulation).leadership
        nodes = sorted(simulation.cluster.replicas, key=lambda n: n.name != leadership.replica)
        blocked_disks.append(nodes[0].service.disk)
        nodes[1].service._alerts["records"] = "cannot copy old records"
        await asyncio.sleep(20)
        results.append(leadership.is_lost)
        blocked_disks.clear()

    run_scenario(scenario)

    assert results == [True]

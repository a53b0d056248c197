"""A leader names no successor, although one could commit. See docs/known-issues.md."""

import asyncio
import math

import pytest

from blockfed.protocol.replicas import ConnectionReport
from blockfed.server.coordinator.recovery.connection_probes import select_successor
from tests.deterministic.test_connection_probes import close_port, start_term
from tests.deterministic.test_group_faults import get_context
from tests.deterministic.test_leadership_transfer import run_with_five_replicas
from tests.deterministic.test_regressions import run_scenario

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def test_followers_with_one_way_links_have_a_successor():
    targets = {"a": ("c", "d"), "b": ("d", "a"), "c": ("a", "b"), "d": ("b", "c")}
    reports = {name: ConnectionReport(connected_names=names) for name, names in targets.items()}

    assert select_successor("leader", reports, replica_count=5) is not None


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


def test_replica_that_nobody_calls_leads_if_no_other_can_commit():
    async def scenario(simulation):
        _, (closed, full), sites, _ = await start_term(simulation)
        others = [node for node in simulation.cluster.replicas if node is not closed]
        open_port = close_port(simulation, closed, others + sites)
        full.disk.full_until = math.inf
        await asyncio.sleep(20)
        version_count = len(simulation.auditor.versions)

        await asyncio.sleep(200)

        commit_counts.append(len(simulation.auditor.versions) - version_count)
        full.disk.full_until = 0
        open_port()

    commit_counts = []
    run_scenario(scenario)

    assert commit_counts[0] > 0

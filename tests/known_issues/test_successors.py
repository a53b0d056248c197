"""A leader names no successor, although one could commit. See docs/known-issues.md."""

import asyncio
import math

import pytest

from blockfed.protocol.replicas import ConnectionReport
from blockfed.server.coordinator.recovery.connection_probes import list_successors
from tests.deterministic.test_connection_probes import close_port, start_term
from tests.deterministic.test_regressions import run_scenario

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def test_followers_with_one_way_links_have_a_successor():
    targets = {"a": ("c", "d"), "b": ("d", "a"), "c": ("a", "b"), "d": ("b", "c")}
    reports = {name: ConnectionReport(connected_names=names) for name, names in targets.items()}

    assert list_successors("leader", reports, replica_count=5)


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

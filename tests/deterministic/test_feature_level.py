"""A worker that is down holds the feature level, also after a change of the leader."""

import asyncio
from types import SimpleNamespace

import pytest

from blockfed.protocol.control import GET_SNAPSHOT
from blockfed.protocol.membership import REVOKE_CREDENTIAL, Revocation
from blockfed.protocol.rpc import Empty
from blockfed.protocol.versioning import MIN_PROTOCOL_VERSION, PROTOCOL_VERSION
from blockfed.server.cluster.restore import _build_values
from blockfed.server.coordinator.records import (
    OBSERVATION_PREFIX,
    PLACEMENT_KEY,
    STATE_KEY,
    ClusterState,
)
from tests.deterministic.test_persistence import get_context
from tests.deterministic.test_regressions import connect_operator, run_scenario
from tests.deterministic.test_witnesses import copy_replicas, crash_replicas, start_replicas

LOST_WORKER_MARK = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="release 0.2.0 stores no lost worker"
)
LATE_WORKER_MARK = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a snapshot of release 0.3.0 lists no workers"
)


@pytest.mark.parametrize(
    ("stored_level", "has_observations"),
    [
        *((level, True) for level in (1, *range(MIN_PROTOCOL_VERSION, PROTOCOL_VERSION))),
        pytest.param(1, False, marks=LOST_WORKER_MARK),
    ],
)
def test_stopped_worker_holds_the_feature_level_until_it_is_revoked(stored_level, has_observations):
    async def scenario(simulation):
        cluster, auditor = simulation.cluster, simulation.auditor
        level = max(stored_level, MIN_PROTOCOL_VERSION)
        await simulation.wait_for_progress()
        auditor.is_void_justified = True
        (worker := cluster.workers.pop()).crash()
        await asyncio.sleep(20)
        await crash_replicas(cluster)
        values, images = copy_replicas(cluster)
        values[STATE_KEY] = auditor.state.replace(feature_level=stored_level).encode()
        if not has_observations:
            values = {k: v for k, v in values.items() if not k.startswith(OBSERVATION_PREFIX)}

        await start_replicas(cluster, values, images)
        await simulation.wait_for_progress()
        await asyncio.sleep(10)

        assert auditor.state.feature_level == level
        revocation = Revocation(name=worker.name, credential_id=worker.peer.credential_id)
        await connect_operator(simulation).call(REVOKE_CREDENTIAL, revocation)
        await simulation.wait_until(lambda: auditor.state.feature_level > level, "the level rises")

    run_scenario(scenario)


@pytest.mark.parametrize(
    ("has_worker_list", "stopped_count"),
    [(False, 3), (True, 1), pytest.param(False, 1, marks=LATE_WORKER_MARK)],
    ids=["of 0.3.0", "of 0.3.1", "of 0.3.0, one late worker"],
)
@pytest.mark.parametrize("level", range(MIN_PROTOCOL_VERSION, PROTOCOL_VERSION))
def test_restored_snapshot_keeps_the_feature_level_until_the_workers_start(
    has_worker_list, stopped_count, level
):
    async def scenario(simulation):
        cluster, auditor = simulation.cluster, simulation.auditor
        await simulation.wait_for_progress()
        auditor.is_void_justified = True
        state_store = get_context(simulation).state_store
        state = state_store.state
        state_store.state = state.replace(feature_level=level)
        snapshot = await connect_operator(simulation).call(GET_SNAPSHOT, Empty())
        restored = _build_values(
            snapshot, SimpleNamespace(sites={}, state=state_store.state, changed_values={})
        )
        stopped_workers = cluster.workers[:stopped_count]
        for worker in stopped_workers:
            worker.crash()
        await crash_replicas(cluster)
        values, images = copy_replicas(cluster)
        prefixes = OBSERVATION_PREFIX, PLACEMENT_KEY
        values = {k: v for k, v in values.items() if not k.startswith(prefixes)}
        if has_worker_list:
            values |= {k: v.encode() for k, v in restored.items() if k.startswith(prefixes)}
        values[STATE_KEY] = auditor.state.replace(feature_level=level).encode()

        await start_replicas(cluster, values, images)
        await asyncio.sleep(20)

        assert cluster.list_leaders()
        assert ClusterState.decode(cluster.consensus.values[STATE_KEY]).feature_level == level
        for worker in stopped_workers:
            worker.start()
        await simulation.wait_for_progress()
        await simulation.wait_until(lambda: auditor.state.feature_level > level, "the level rises")

    run_scenario(scenario)

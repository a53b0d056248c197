"""The leader crashes after each write of a publication."""

import random

import pytest

from blockfed.client.code_bundles import fetch_bundle
from blockfed.protocol.code.endpoints import PUBLISH_BUNDLE, Publication
from blockfed.protocol.code.records import PART_BYTES
from blockfed.server.coordinator.records import CODE_PREFIX, STATE_KEY, ClusterState
from blockfed.server.coordinator.state.code_archives import list_part_keys
from tests.code_delivery.harness import build_bundle
from tests.deterministic.store import Consensus
from tests.deterministic.test_persistence import get_context
from tests.deterministic.test_regressions import connect_operator, run_scenario

BUNDLE = build_bundle("", table=random.Random(0).randbytes(PART_BYTES))  # two parts


@pytest.mark.parametrize("write_count", [1, 2, 3])  # both parts, then the state
def test_listed_bundle_is_always_whole_and_logged_once(write_count, monkeypatch):
    async def scenario(simulation):
        await simulation.wait_for_progress()
        simulation.auditor.is_void_justified = True
        leader, apply, writes = simulation.cluster.find_leader(), Consensus.apply, []
        action_count = get_context(simulation).state_store.action_count

        def apply_and_crash(consensus, transaction):
            result = apply(consensus, transaction)
            state = ClusterState.decode(consensus.read_prefix(STATE_KEY)[STATE_KEY])
            listed_keys = {key for bundle in state.code_bundles for key in list_part_keys(bundle)}
            assert listed_keys <= consensus.read_prefix(CODE_PREFIX).keys()
            if any(BUNDLE.digest.encode() in k.encode() + v for k, v in transaction.puts.items()):
                writes.append(transaction)
                if len(writes) == write_count:
                    leader.crash()
            return result

        monkeypatch.setattr(Consensus, "apply", apply_and_crash)
        operator = connect_operator(simulation)
        publication = Publication(digest=BUNDLE.digest, archive=BUNDLE.encode_archive())

        await operator.call(PUBLISH_BUNDLE, publication)

        assert not leader.is_running
        assert await fetch_bundle(operator, BUNDLE.digest) == BUNDLE
        assert get_context(simulation).state_store.action_count == action_count + 1
        leader.start()

    run_scenario(scenario)

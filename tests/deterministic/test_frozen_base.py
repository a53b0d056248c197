"""Schedules whose model has a frozen base, which a vote reads again only after a change."""

from dataclasses import replace
from random import Random
from unittest import mock

import pytest

from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.frozen_base import FrozenBaseStore
from blockfed.testing.history.probe import FROZEN_TENSOR
from tests.deterministic.config import draw_config
from tests.deterministic.masked import run_masked_schedule
from tests.deterministic.schedule import run_schedule
from tests.deterministic.test_step_chains import FAULTS


def run_frozen_schedule(seed, features=None, **arguments):
    config = draw_config(Random(seed))
    config = replace(config, probe=config.probe.replace(has_frozen_base=True))
    return run_schedule(seed, features, config=config, **arguments).failures


def list_frozen_digests(simulation):
    return simulation.cluster.federation.layout.schema.frozen_base[FROZEN_TENSOR]


@pytest.mark.parametrize("features", [None, (*FAULTS, "rollback")], ids=["random", "disk"])
@pytest.mark.parametrize("seed", range(4))
def test_faults_leave_every_version_whole(seed, features):
    assert run_frozen_schedule(seed, features) == []


def test_masked_rounds():
    assert run_masked_schedule(0, has_frozen_base=True).failures == []


def test_vote_without_the_frozen_base_is_detected(monkeypatch):
    monkeypatch.setattr(FrozenBaseStore, "verify_chunks", mock.AsyncMock())

    assert "P1: version 0 is committed, but only on" in str(run_frozen_schedule(0, ()))


@pytest.mark.parametrize("detects_changes", [True, False])
def test_no_replica_votes_with_a_damaged_frozen_chunk(monkeypatch, detects_changes):
    async def scenario(simulation):
        await simulation.wait_for_progress()
        digest = list_frozen_digests(simulation)[1]
        for node in simulation.cluster.replicas[1:]:
            simulation.auditor.record_corruption(node, f"chunks/{digest}")
            node.disk.corrupt_chunk(digest)
        await simulation.wait_for_progress()

    if not detects_changes:
        monkeypatch.setattr(ChunkStore, "read_change_times", lambda *_: {})

    failures = run_frozen_schedule(0, (), scenario=scenario)

    assert failures == [] if detects_changes else "is committed, but only on" in str(failures)


def test_later_rounds_read_no_frozen_chunk(monkeypatch):
    read_chunk, digests = ChunkStore.read_chunk, set()

    def record_read(store, digest, *arguments):
        digests.add(digest)
        return read_chunk(store, digest, *arguments)

    async def scenario(simulation):
        await simulation.wait_for_progress()
        assert digests.issuperset(list_frozen_digests(simulation))
        digests.clear()
        await simulation.wait_for_progress()
        assert digests.isdisjoint(list_frozen_digests(simulation))

    monkeypatch.setattr(ChunkStore, "read_chunk", record_read)
    assert run_frozen_schedule(0, (), scenario=scenario) == []


def test_scrub_finds_damage_and_a_peer_repairs_it():
    async def scenario(simulation):
        node, auditor = simulation.cluster.replicas[1], simulation.auditor
        await simulation.wait_for_progress()
        digest = list_frozen_digests(simulation)[1]
        auditor.record_corruption(node, f"chunks/{digest}")
        node.disk.corrupt_chunk(digest)
        assert digest not in auditor.read_intact_files(node)
        await simulation.wait_until(lambda: digest in auditor.read_intact_files(node), "a repair")

    assert run_frozen_schedule(0, (), scenario=scenario) == []

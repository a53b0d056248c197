"""Replicas reclaim the space of their packs, and the auditor notices if they do not."""

import asyncio
from dataclasses import replace
from random import Random
from unittest import mock

import pytest

from blockfed.model.capacity import MAX_STEPS_PER_CHUNK
from blockfed.model.config import EncodingConfig, RetentionConfig
from blockfed.protocol.control import SET_PINNED, PinRequest
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.version_store import VersionStore
from tests.deterministic.config import draw_config
from tests.deterministic.schedule import run_schedule
from tests.deterministic.test_recovery import close_rounds
from tests.deterministic.test_regressions import connect_operator

RECENT_VERSION_COUNT = 2
# A step is needed until its chain ends, and then until that version is no longer retained.
PACK_LIFETIME_ROUNDS = MAX_STEPS_PER_CHUNK + RECENT_VERSION_COUNT


def run_scenario(scenario, seed):
    config = draw_config(Random(0))
    retention = RetentionConfig(recent_versions=RECENT_VERSION_COUNT, daily_versions=0)
    config = replace(
        config,
        probe=config.probe.replace(encodings=EncodingConfig(download="int8")),
        settings=config.settings.replace(retention=retention),
    )
    return run_schedule(seed, features=(), config=config, scenario=scenario).failures


async def train_until_version(simulation, number):
    simulation.workload.is_calm = True
    await simulation.wait_until(
        lambda: len(simulation.auditor.versions) > number, f"version {number} commits"
    )


@pytest.mark.parametrize("compacts_packs", [True, False])
def test_no_pack_stays_sparse_after_the_training(monkeypatch, compacts_packs):
    sparse_names = set()

    async def scenario(simulation):
        workload, auditor = simulation.workload, simulation.auditor
        await train_until_version(simulation, PACK_LIFETIME_ROUNDS)
        workload.is_stopping = True
        await simulation.wait_until(
            lambda: all(update.outcome for site in workload.sites for update in site.updates),
            "every update has a final outcome",
        )
        for _ in range(PACK_LIFETIME_ROUNDS + 2):
            await close_rounds(simulation, 1)
            await asyncio.sleep(1)  # in which each replica reads the commit
        sparse_names.update(*map(auditor.list_sparse_packs, simulation.cluster.replicas))

    if not compacts_packs:
        monkeypatch.setattr(ChunkStore, "compact_packs", lambda *_: None)

    assert run_scenario(scenario, 0) == []  # with this seed, packs also have the snapshots
    assert bool(sparse_names) != compacts_packs


@pytest.mark.parametrize("writes_snapshots", [True, False])
def test_disk_is_minimal_only_if_a_pinned_version_needs_no_steps(monkeypatch, writes_snapshots):
    async def scenario(simulation):
        await train_until_version(simulation, 3)
        number = simulation.auditor.state.latest.number
        await connect_operator(simulation).call(
            SET_PINNED, PinRequest(number=number, is_pinned=True)
        )
        await train_until_version(simulation, number + RECENT_VERSION_COUNT)

    if not writes_snapshots:
        monkeypatch.setattr(VersionStore, "_write_snapshots", mock.AsyncMock(return_value=False))

    failures = run_scenario(scenario, 1)

    assert failures == [] if writes_snapshots else "has no garbage" in str(failures)


def test_chunk_bytes_are_flat_without_a_wait_for_the_snapshots():
    sizes = {}  # the largest of any replica, by the latest version

    async def scenario(simulation):
        def measure_disks():
            number = len(simulation.auditor.versions) - 1
            for node in simulation.cluster.replicas:
                size = sum(path.stat().st_size for path in node.disk.directory.glob("chunks/*"))
                sizes[number] = max(size, sizes.get(number, 0))
            return number >= 3 * PACK_LIFETIME_ROUNDS

        simulation.workload.is_calm = True
        await simulation.wait_until(measure_disks, "the last version commits", timeout=3600)

    assert run_scenario(scenario, 1) == []
    early_size = max(size for number, size in sizes.items() if number <= PACK_LIFETIME_ROUNDS)
    assert max(sizes.values()) <= 1.25 * early_size  # one more pack in each round would triple it

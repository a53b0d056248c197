"""Schedules of disk faults that last until the snapshots of several chains have expired."""

from dataclasses import replace
from random import Random

import pytest

from blockfed.model.config import EncodingConfig, RetentionConfig
from blockfed.server.replica.pack_index import PackIndex
from tests.deterministic.cluster import SYNC_STEP
from tests.deterministic.config import draw_config
from tests.deterministic.schedule import run_schedule

FAULTS = ("corrupt_file", "replace_disk", "fill_disk", "slow_disk", "cut_power", "cut_all_power")


def run_chained_schedule(seed, scenario):
    config = draw_config(Random(seed))
    retention = RetentionConfig(recent_versions=2, daily_versions=seed % 2, initial_version=False)
    config = replace(
        config,
        probe=config.probe.replace(encodings=EncodingConfig(download="int8")),
        settings=config.settings.replace(retention=retention),
    )
    return run_schedule(seed, features=(*FAULTS, "rollback"), config=config, scenario=scenario)


@pytest.mark.parametrize("seed", range(4))
def test_disk_faults_break_no_chain(seed):
    async def scenario(simulation):
        while len(simulation.auditor.versions) < 12:
            await simulation.injector.inject_faults(8)
            await simulation.wait_for_progress()

    assert run_chained_schedule(seed, scenario).failures == []


@pytest.mark.parametrize("keeps_bases", [True, False], ids=["product", "mutation"])
def test_collection_removes_no_retained_chunk(monkeypatch, keeps_bases):
    """A peer would repair it at once, so each disk is compared with its state at the last sync."""
    retain_chains, held_digests, lost_digests = PackIndex.retain_chains, {}, set()
    if not keeps_bases:
        monkeypatch.setattr(
            PackIndex,
            "retain_chains",
            lambda index, kept, *rest: retain_chains(index, kept, *rest) & kept,
        )

    async def scenario(simulation):
        auditor, cluster = simulation.auditor, simulation.cluster

        def compare_disk(step, _is_reply, node, *_):
            if step == SYNC_STEP and node in cluster.replicas and auditor.state:
                digests = auditor.read_intact_files(node).keys()
                required_digests = auditor._list_required_digests()
                lost_digests.update(required_digests & held_digests.get(node, set()) - digests)
                held_digests[node] = digests - auditor._candidates.keys()

        cluster.fabric.step_observers.append(compare_disk)
        while len(auditor.versions) < 7:
            await simulation.wait_for_progress()

    failures = run_chained_schedule(2, scenario).failures

    assert (lost_digests == set()) == keeps_bases
    assert failures == [] or not keeps_bases

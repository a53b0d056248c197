"""Wrong steps, decayed sectors and power losses around a commit whose vote rebuilds no chunk."""

import asyncio
import math
from dataclasses import replace
from random import Random

import pytest

from blockfed.codec.kernels import decode_values, encode_values, view_bytes, view_values
from blockfed.model.record import compute_digest
from blockfed.protocol import replicas, workers
from blockfed.server.replica import chunk_writer
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.version_copy import VersionCopy
from blockfed.server.replica.version_store import VersionStore
from blockfed.server.worker import finalizer
from blockfed.server.worker.cache import DeferredChunk
from blockfed.server.worker.step_verifier import StepVerifier
from tests.deterministic.config import draw_config
from tests.deterministic.invariants import Auditor
from tests.deterministic.residuals import COMMIT_STEPS, select_download
from tests.deterministic.schedule import run_schedule


@pytest.fixture(autouse=True)
def defer_snapshots(monkeypatch):
    monkeypatch.setattr(chunk_writer, "SMALL_CHUNK_BYTES", 0)


@pytest.fixture
def silent_decay(monkeypatch):
    """Make a flipped bit leave its file's times unchanged, and audit P1 as it is worded for that.

    A voter need not notice a bit that flips after the commit of the candidate's parent.
    """
    read_change_times, record_corruption = ChunkStore.read_change_times, Auditor.record_corruption
    observe_step, flips = Auditor._observe_step, []

    def record_flip(auditor, node, path):
        flips.append((node, len(auditor.versions), (path, node.disk.read_durable_image()[path])))
        record_corruption(auditor, node, path)

    def exempt_flips(auditor, step, is_reply, caller, callee, message):
        observe_step(auditor, step, is_reply, caller, callee, message)
        if step == replicas.VOTE.path and not is_reply:
            key = callee, message.record.manifest.number
            files = [file for node, number, file in flips if (node, number) == key]
            auditor._exempt_files[callee][message.record.digest] += files

    monkeypatch.setattr(
        ChunkStore, "read_change_times", lambda *a: dict.fromkeys(read_change_times(*a), 0)
    )
    monkeypatch.setattr(Auditor, "record_corruption", record_flip)
    monkeypatch.setattr(Auditor, "_observe_step", exempt_flips)


def run_scenario(
    scenario, download="int8", worker_count=3, seed=0, features=(), steps=COMMIT_STEPS
):
    config = select_download(draw_config(Random(0)), download)
    config = replace(config, probe=config.probe.replace(replica_count=3), worker_count=worker_count)
    return run_schedule(seed, features, steps, config=config, scenario=scenario)


def negate_step(step):
    """Return `step` with the payload of its negation, and the same values."""
    values = decode_values(step.encoded_step)
    payload = encode_values(-values, step.encoded_step.encoding)
    return step._replace(encoded_step=payload) if values.any() else None


def inject_wrong_steps(monkeypatch, is_faulty):
    """Return the digests of the wrong steps, which a worker computes while `is_faulty()`."""
    advance_chunk, digests = finalizer.advance_chunk, set()

    def advance_wrongly(*arguments):
        step = advance_chunk(*arguments)
        if step and step.encoded_step and is_faulty(digests) and (wrong := negate_step(step)):
            digests.add(compute_digest(wrong.encoded_step.content))
            return wrong
        return step

    monkeypatch.setattr(finalizer, "advance_chunk", advance_wrongly)
    return digests


def list_published_digests(simulation, digests):
    return [d for d in digests if any(d in v.manifest_json for v in simulation.auditor.versions)]


def test_vote_rebuilds_no_chunk_that_a_second_worker_verifies(monkeypatch):
    rebuild_revision, rebuilds = VersionCopy._rebuild_revision, []

    def record_rebuild(copy, rebuild):
        rebuilds.append(rebuild)
        return rebuild_revision(copy, rebuild)

    async def scenario(simulation):
        await simulation.wait_for_progress()
        monkeypatch.setattr(VersionCopy, "_rebuild_revision", record_rebuild)
        await simulation.wait_for_progress()
        assert '"int8"' in simulation.auditor.versions[-1].manifest_json

    assert run_scenario(scenario).failures == []
    assert rebuilds == []


@pytest.mark.parametrize("download", ["int8", "lossless"])
@pytest.mark.parametrize("verifier", ["worker", "replicas", "failed worker"])
def test_wrong_step_stops_the_commit_until_it_is_recomputed(monkeypatch, download, verifier):
    digests = inject_wrong_steps(monkeypatch, lambda digests: not digests)

    async def scenario(simulation):
        def delay_verification(step, *_):
            return math.inf if step == workers.VERIFY_STEPS.path else None

        if verifier == "failed worker":
            simulation.cluster.fabric.step_observers.append(delay_verification)
        await simulation.wait_for_progress()
        assert digests
        assert list_published_digests(simulation, digests) == []

    result = run_scenario(scenario, download, 1 if verifier == "replicas" else 3)

    assert result.failures == []
    cause = "does not get the digest" if verifier == "worker" else "does not rebuild its digest"
    assert any(cause in line for line in result.format_trace(is_verbose=False))


def test_auditor_reports_a_wrong_step_that_nobody_rebuilds(monkeypatch):
    inject_wrong_steps(monkeypatch, lambda _: True)
    monkeypatch.setattr(StepVerifier, "_verify_step", lambda *_: True)

    result = run_scenario(lambda simulation: simulation.wait_for_progress())

    assert "P1: version" in str(result.failures)


def test_worker_that_always_computes_wrong_steps_is_suspended(monkeypatch):
    def is_faulty(_):
        return asyncio.get_running_loop().node.name == "worker-1"

    digests = inject_wrong_steps(monkeypatch, is_faulty)

    async def scenario(simulation):
        await simulation.wait_for_progress()
        assert digests
        assert list_published_digests(simulation, digests) == []

    assert run_scenario(scenario).failures == []


@pytest.mark.parametrize("holder", ["owner", "verifier"])
def test_base_that_changes_in_a_workers_memory_enters_no_version(holder):
    """The history checker compares every committed value with the sites' updates."""

    def corrupt_content(content):
        return view_bytes(view_values(content) + 1)

    async def scenario(simulation):
        await simulation.wait_for_progress()
        for worker in (node.service for node in simulation.cluster.workers):
            for cache in [worker._cache._pinned] if holder == "owner" else ():
                for digest, entry in cache.items():
                    if isinstance(entry, DeferredChunk):
                        cache[digest] = entry._replace(base=corrupt_content(entry.base))
            for index, copy in worker._verifier._copies.items() if holder == "verifier" else ():
                worker._verifier._copies[index] = copy._replace(
                    content=corrupt_content(copy.content)
                )
        await simulation.wait_for_progress()

    result = run_scenario(scenario)

    assert result.failures == []
    assert any("was corrupt" in line for line in result.format_trace(is_verbose=False))


@pytest.mark.usefixtures("silent_decay")
@pytest.mark.parametrize("reads_disk", [True, False], ids=["product", "mutation"])
def test_base_that_decays_before_its_round_is_repaired_before_the_vote(monkeypatch, reads_disk):
    if not reads_disk:
        monkeypatch.setattr(ChunkStore, "verify_chain", lambda _, chain, *__: bool(chain))
    # Neither the scrub nor a snapshot finds the damage first.
    monkeypatch.setattr(ChunkStore, "verify_file", lambda *_: 0)
    monkeypatch.setattr(VersionStore, "_write_snapshots", lambda *_: asyncio.sleep(0))

    async def scenario(simulation):
        cluster, versions, decayed_digests = simulation.cluster, simulation.auditor.versions, []

        def decay_last_steps(_):
            """The observer follows the auditor, which has just checked this commit."""
            if versions and '"int8"' in versions[-1].manifest_json and not decayed_digests:
                blocks = versions[-1].manifest.blocks.values()
                decayed_digests.extend(c.digest for block in blocks for c in block.chunks)
                holders = [n for n in cluster.replicas if simulation.auditor.is_disk_complete(n)]
                for node in [n for n in cluster.replicas if n is not holders[0]]:
                    for digest in sorted(set(decayed_digests)):
                        node.disk.corrupt_chunk(digest)

        cluster.consensus.write_observers.append(decay_last_steps)
        await simulation.wait_for_progress()
        await simulation.wait_for_progress()
        assert decayed_digests

    failures = run_scenario(scenario).failures

    assert failures == [] if reads_disk else "P1: version" in str(failures)


@pytest.mark.usefixtures("silent_decay")
@pytest.mark.parametrize("seed", range(6))
def test_power_losses_decay_and_wrong_steps_lose_no_version(monkeypatch, seed):
    random = Random(seed)
    digests = inject_wrong_steps(monkeypatch, lambda d: len(d) < 3 and random.random() < 0.1)

    async def scenario(simulation):
        simulation.auditor.is_void_justified = True  # two wrong steps in a row suspend a worker
        while len(simulation.auditor.versions) < 8:
            await simulation.injector.inject_faults(8)
            await simulation.wait_for_progress()
        assert list_published_digests(simulation, digests) == []

    features = ("corrupt_file", "cut_power", "cut_all_power", "slow_disk")
    download = ["int8", "lossless"][seed % 2]

    assert run_scenario(scenario, download, seed=seed, features=features).failures == []


def test_cut_link_to_the_second_worker_delays_a_commit_by_two_seconds():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        cluster, scheduler, cuts = simulation.cluster, simulation.scheduler, []
        versions = simulation.auditor.versions

        def cut_link(step, is_reply, _caller, verifier, command):
            if step == workers.VERIFY_STEPS.path and not is_reply and not cuts:
                owner = cluster.fabric.nodes[next(iter(command.owners.values())).address.node]
                cluster.fabric.blocked_until[owner, verifier] = scheduler.now + 10
                cuts.append((scheduler.now, len(versions)))

        cluster.fabric.step_observers.append(cut_link)
        await simulation.wait_until(lambda: cuts and len(versions) > cuts[0][1], "the commit")
        assert scheduler.now - cuts[0][0] < 3
        await simulation.wait_for_progress()

    result = run_scenario(scenario)

    assert result.failures == []
    assert any("is suspended" in line for line in result.format_trace(is_verbose=False))

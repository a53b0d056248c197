"""The vote before the deadline, which the probe model is too small to trigger by itself."""

from types import SimpleNamespace

import pytest

from blockfed.model.config import Settings
from blockfed.protocol.replicas import VOTE
from blockfed.protocol.sites import SequenceId
from blockfed.server.coordinator.rounds import prefetch as early_vote
from blockfed.server.coordinator.rules.schedule import Schedule
from blockfed.server.coordinator.rules.uploads import PendingUpload
from blockfed.simulation.federation import build_layout
from blockfed.simulation.workload import load_workload
from tests.deterministic.schedule import run_schedule
from tests.deterministic.test_regressions import run_scenario


@pytest.mark.parametrize("first_seed", [0, 15])
def test_schedules_with_early_votes_keep_every_promise(first_seed, monkeypatch):
    early_records = []
    store_candidate = early_vote.store_candidate

    async def record_early_vote(context, record, **options):
        early_records.append(record)
        return await store_candidate(context, record, **options)

    monkeypatch.setattr(early_vote, "store_candidate", record_early_vote)
    monkeypatch.setattr(early_vote, "REPLICA_BYTES_PER_SECOND", 3000)
    monkeypatch.setattr(early_vote, "MIN_COPY_SECONDS", 0)

    for seed in range(first_seed, first_seed + 15):
        result = run_schedule(seed)
        if result.failures:
            pytest.fail(result.format_report(), pytrace=False)

    assert len(early_records) > 15


def test_complete_block_is_stored_early_and_the_others_near_the_deadline():
    first, second = SequenceId(1, 1), SequenceId(1, 2)
    layout = build_layout(load_workload("tuvara"))
    rare = max(layout.blocks, key=lambda name: len(layout.blocks[name].chunks))
    open_round = SimpleNamespace(
        last_batch_ids={"": {rare: first, "fusion": first}},
        contributor_counts={rare: 13, "fusion": 13},
    )
    state_store = SimpleNamespace(
        round=open_round,
        site_counts={rare: 14, "fusion": 400},
        state=SimpleNamespace(is_paused=False, settings=Settings()),
    )
    voter = early_vote.CandidatePrefetcher(
        SimpleNamespace(
            layout=layout,
            aggregation=SimpleNamespace(can_finalize_early=True),
            state_store=state_store,
            schedule=Schedule(0, 600, 600),
            updates=SimpleNamespace(uploads_by_site=(uploads := {})),
            list_assignments=list,
            spans_regions=False,
        )
    )
    assert voter.select_last_batch_ids(now=100) == {}

    open_round.last_batch_ids[""] = {rare: second, "fusion": second}
    open_round.contributor_counts = {rare: 14, "fusion": 14}

    assert voter.select_last_batch_ids(now=100) == {rare: second}
    assert voter.select_last_batch_ids(now=590) == open_round.last_batch_ids[""]

    # An upload without a grant defers only its own blocks, and only while others are left.
    declaration = SimpleNamespace(example_counts={"fusion": 1})
    uploads["waiting"] = PendingUpload("waiting", declaration, active_at=590)
    assert voter.select_last_batch_ids(now=590) == {rare: second}
    declaration.example_counts[rare] = 1
    assert voter.select_last_batch_ids(now=590) == open_round.last_batch_ids[""]


def test_final_vote_repairs_chunks_that_were_corrupted_after_an_early_vote(monkeypatch):
    monkeypatch.setattr(early_vote, "REPLICA_BYTES_PER_SECOND", 3000)
    monkeypatch.setattr(early_vote, "MIN_COPY_SECONDS", 0)

    async def scenario(simulation):
        await simulation.wait_for_progress()
        versions, corrupted_digests = simulation.auditor.versions, []

        def corrupt_early_chunks(step, is_reply, _caller, node, request):
            if step == VOTE.path and not is_reply and not request.is_early:
                digests = request.record.chunk_digests.difference(
                    *(v.chunk_digests for v in versions)
                )
                for digest in sorted(digests & simulation.auditor.read_intact_files(node).keys()):
                    corrupted_digests.append(digest)
                    node.disk.corrupt_chunk(digest)

        simulation.cluster.fabric.step_observers.append(corrupt_early_chunks)
        await simulation.wait_for_progress()  # the auditor checks each commit against the disks
        simulation.cluster.fabric.step_observers.remove(corrupt_early_chunks)
        assert corrupted_digests

    run_scenario(scenario)

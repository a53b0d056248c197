import pytest

from blockfed.model.manifest import BlockEntry, Manifest, StoredChunk
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import Outcome
from blockfed.simulation.control import SiteResult
from blockfed.simulation.history import HistoryChecker, observe_blocks
from blockfed.simulation.population import build_sites
from blockfed.simulation.workload import load_workload
from blockfed.testing.history.events import Fetch

WORKLOAD = load_workload("single-block")
SITES = build_sites(WORKLOAD)
OLD_DIGEST, NEW_DIGEST = "a" * 64, "b" * 64
COUNTED = Outcome(version_number=20, counted_blocks=["model"], held_blocks=[])


def make_manifest(number, revision, digest):
    entry = BlockEntry(revision=revision, contributor_count=3, chunks=(StoredChunk(digest=digest),))
    return Manifest.model_construct(number=number, blocks={"model": entry})


def make_result(site_index, held_digest=NEW_DIGEST, fetched_number=20, **fields):
    manifest = make_manifest(fetched_number, fetched_number, held_digest)
    fetch = Fetch(
        actor=SITES[site_index].name,
        started_at=2,
        finished_at=4,
        number=fetched_number,
        blocks=observe_blocks(manifest, {"model": [held_digest]}),
        is_latest=True,
    )
    defaults = {"round_number": 20, "base_version": 19, "outcome": COUNTED, "outcome_at": 1}
    return SiteResult(site_index=site_index, submitted_at=0, fetch=fetch, **defaults | fields)


def make_refusal(reason, base_version):
    return make_result(3, base_version=base_version, outcome=None, refusal_reason=reason)


def check_results(results, new_digest=NEW_DIGEST, final_number=20):
    checker = HistoryChecker(WORKLOAD, SITES, replica_count=3)
    checker.add_version(make_manifest(19, 19, OLD_DIGEST))
    checker.add_version(make_manifest(20, 20, new_digest))
    counted = [result for result in results if result.outcome]
    checker.add_contributions(20, counted, {"model"} if len(counted) >= 3 else set())
    events = checker.build_events(results, dict.fromkeys(range(4), "process"), final_number)
    return "\n".join(map(str, checker.check_events(events)))


FRESH = [make_result(index) for index in range(3)]


def test_consistent_history_passes():
    assert check_results([*FRESH, make_result(3, base_version=7)]) == ""
    assert check_results([*FRESH, make_refusal(RefusalReason.STALE_BASE_VERSION, 2)]) == ""


@pytest.mark.parametrize(
    ("result", "expected_message"),
    [
        (make_result(0, round_number=19, base_version=18), "P3: update 19 of simulated-00000"),
        (make_result(3, base_version=6), "with staleness 13"),
        (make_result(3, held_digest=OLD_DIGEST), "P2: version 20 as fetched by simulated-00003"),
        (make_result(3, OLD_DIGEST, 19), "P1: simulated-00003 read 19 as the latest"),
        (make_result(3, outcome=None), "has no final outcome"),
        (make_refusal(RefusalReason.STALE_BASE_VERSION, 19), "P4: update 20 of simulated-00003"),
        (make_refusal(RefusalReason.NORM_OUTLIER, 2), "wrongly refused as norm_outlier"),
    ],
    ids=["double_count", "above_s", "old_chunk", "old_read", "no_outcome", "not_stale", "refusal"],
)
def test_inconsistent_result_fails(result, expected_message):
    assert expected_message in check_results([*FRESH, result])


def test_block_that_advances_below_k_fails():
    assert "but the values show counted []" in check_results(FRESH[:2])


def test_block_that_is_held_with_k_contributors_fails():
    assert "holds model with 3 contributors" in check_results(FRESH, new_digest=OLD_DIGEST)


def test_lost_version_fails():
    assert "the final version is 19, but 20 was" in check_results(FRESH, final_number=19)

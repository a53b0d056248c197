import pytest

from blockfed.model.ledger import AcceptedUpdate, Ledger
from blockfed.model.manifest import VersionId
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import Outcome
from blockfed.simulation.audit import check_outcomes, check_site_result
from blockfed.simulation.control import SiteResult
from blockfed.simulation.population import build_sites
from blockfed.simulation.report import compute_timings
from blockfed.simulation.workload import load_workload, resize_sites

WORKLOAD = resize_sites(load_workload("single-block"), 200)
SITES = build_sites(WORKLOAD)
FRESH = [(0, 19), (1, 19), (2, 19)]  # (site index, base version) in version 20


def make_result(site_index, base_version=19, **fields):
    return SiteResult(site_index=site_index, round_number=20, base_version=base_version, **fields)


def check_updates(told_updates, recorded_updates):
    outcome = Outcome(version_number=20, counted_blocks=["model"], held_blocks=[])
    results = [make_result(*update, outcome=outcome) for update in told_updates]
    updates = tuple(
        AcceptedUpdate.model_construct(site=SITES[index].name, base_version=base_version)
        for index, base_version in recorded_updates
    )
    return " ".join(check_outcomes(WORKLOAD, SITES, 20, results, Ledger(updates=updates)))


def test_consistent_outcomes_pass():
    assert check_updates([*FRESH, (3, 7)], [*FRESH, (3, 7)]) == ""


@pytest.mark.parametrize(
    ("told_updates", "recorded_updates", "expected_message"),
    [
        pytest.param(FRESH, [*FRESH, (3, 19)], "disagree on simulated-00003", id="extra_entry"),
        pytest.param(FRESH, FRESH[1:], "disagree on simulated-00000", id="missing_entry"),
        pytest.param([*FRESH, (0, 18)], [*FRESH, (0, 18)], "counted 2 times", id="double_count"),
        pytest.param([*FRESH, (3, 6)], [*FRESH, (3, 6)], "staleness=13", id="above_s"),
        pytest.param(FRESH[:2], FRESH[:2], "expected_blocks=[]", id="below_k"),
    ],
)
def test_inconsistent_outcomes_fail(told_updates, recorded_updates, expected_message):
    assert expected_message in check_updates(told_updates, recorded_updates)


@pytest.mark.parametrize(
    ("result", "expected_error_count"),
    [
        (make_result(0, 2, refusal_reason=RefusalReason.STALE_BASE_VERSION), 0),
        (make_result(0, 19, refusal_reason=RefusalReason.STALE_BASE_VERSION), 1),
        (make_result(0, 2, refusal_reason=RefusalReason.NORM_OUTLIER), 1),
        (make_result(0, fetched_version=VersionId(number=20, digest="a" * 64)), 0),
        (make_result(0, fetched_version=VersionId(number=20, digest="b" * 64)), 1),
    ],
    ids=["stale", "falsely_stale", "other_refusal", "verified_version", "other_version"],
)
def test_check_site_result(result, expected_error_count):
    versions = {20: VersionId(number=20, digest="a" * 64)}

    assert len(list(check_site_result(WORKLOAD, result, versions, 20))) == expected_error_count


def test_turnaround_runs_from_the_common_start_to_each_sites_last_chunk():
    results = [
        make_result(index, accepted_at=105 + index / 199, outcome_at=108, fetched_at=110 + index)
        for index in range(200)
    ]

    assert compute_timings(SITES, results, start_at=100, committed_at=108.5) == {
        "turnaround_p99_seconds": 207,
        "turnaround_max_seconds": 209,
        "upload_seconds": 6,
        "commit_seconds": 2,
        "download_seconds": 201,
    }

from dataclasses import replace

import pytest

from blockfed.model.ledger import AcceptedUpdate, Ledger
from blockfed.protocol.sites import Outcome
from blockfed.simulation.audit import check_ledger
from blockfed.simulation.control import SiteResult
from blockfed.simulation.links import Link
from blockfed.simulation.population import build_sites
from blockfed.simulation.report import compute_timings
from blockfed.simulation.workload import load_workload, resize_sites
from blockfed.testing.history.events import Fetch

WORKLOAD = resize_sites(load_workload("single-block"), 200)
SITES = build_sites(WORKLOAD)
FRESH = [(0, 19), (1, 19), (2, 19)]  # (site index, base version) in version 20


def make_result(site_index, base_version=19, **fields):
    return SiteResult(
        site_index=site_index,
        round_number=20,
        base_version=base_version,
        submitted_at=100,
        **fields,
    )


def make_fetch(finished_at):
    return Fetch(actor="site", number=20, blocks={}, finished_at=finished_at)


def check_updates(told_updates, recorded_updates):
    outcome = Outcome(version_number=20, counted_blocks=["model"], held_blocks=[])
    results = [make_result(*update, outcome=outcome) for update in told_updates]
    updates = tuple(
        AcceptedUpdate.model_construct(site=SITES[index].name, base_version=base_version)
        for index, base_version in recorded_updates
    )
    return " ".join(check_ledger(SITES, 20, results, Ledger(updates=updates)))


def test_consistent_outcomes_pass():
    assert check_updates([*FRESH, (3, 7)], [*FRESH, (3, 7)]) == ""


@pytest.mark.parametrize(
    ("told_updates", "recorded_updates", "expected_message"),
    [
        pytest.param(FRESH, [*FRESH, (3, 19)], "disagree on simulated-00003", id="extra_entry"),
        pytest.param(FRESH, FRESH[1:], "disagree on simulated-00000", id="missing_entry"),
    ],
)
def test_inconsistent_outcomes_fail(told_updates, recorded_updates, expected_message):
    assert expected_message in check_updates(told_updates, recorded_updates)


def test_turnaround_runs_from_the_common_start_to_each_sites_last_chunk():
    results = [
        make_result(index, sent_at=105 + index / 199, outcome_at=108, fetch=make_fetch(110 + index))
        for index in range(200)
    ]

    assert compute_timings(SITES, results, start_at=100, committed_at=108.5) == {
        "turnaround_p99_seconds": 207,
        "turnaround_max_seconds": 209,
        "upload_seconds": 6,
        "commit_seconds": 2,
        "download_seconds": 201,
    }


def test_delays_exclude_the_time_that_each_link_needs():
    link = Link(
        bytes_per_second=SITES[0].update_bytes * SITES[0].wire_fraction / 10, round_trip_seconds=0
    )
    sites = [replace(site, link=link) for site in SITES]
    results = [
        make_result(0, sent_at=110, accepted_at=111, fetch=make_fetch(132)),
        make_result(1, sent_at=114, accepted_at=115, fetch=make_fetch(136)),
    ]

    timings = compute_timings(sites, results, start_at=100, committed_at=120)

    assert timings["mean_upload_delay_seconds"] == pytest.approx(3)
    assert timings["mean_download_delay_seconds"] == pytest.approx(4)

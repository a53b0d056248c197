"""The arithmetic of `benchmarks.time_breakdown`, on measurements with known results."""

import pytest

from benchmarks.time_breakdown.arithmetic import (
    compute_best_rate,
    compute_percentile,
    compute_rate,
    compute_site_shares,
    compute_state_shares,
    group_overlapping,
    split_tail,
)
from benchmarks.time_breakdown.machines import shift_times
from benchmarks.time_breakdown.sampling import classify_frames
from benchmarks.time_breakdown.tables import build_site


def build_samples(states, cpu_rate, queue_rate):
    return [
        {"time": t, "state": state, "cpu_seconds": cpu_rate * t, "queue_seconds": queue_rate * t}
        for t, state in enumerate(states)
    ]


def test_percentiles_and_tail_use_the_nearest_rank():
    values = range(400, 0, -1)
    assert [compute_percentile(values, f) for f in (0.5, 0.9, 0.99, 1)] == [200, 360, 396, 400]
    assert split_tail(values, int) == ([*range(1, 361)], [*range(361, 401)])
    assert split_tail([3, 1, 2], int) == ([1, 2, 3], [])


def test_rate_is_interpolated_and_zero_outside_the_samples():
    samples = [{"time": 10, "count": 100}, {"time": 12, "count": 108}]
    assert compute_rate(samples, "count", (10.5, 11)) == 4
    assert compute_rate(samples, "count", (8, 12)) == 2
    assert compute_rate(samples, "count", (11, 11)) == compute_rate([], "count", (0, 1)) == 0


def test_state_shares_separate_run_queue_from_sleep():
    processes = [
        {"samples": build_samples("SRRDSR", 0.375, 0.125)},
        {"samples": build_samples("SSSSSS", 0, 0)},
    ]
    expected = {"running": 1.5 / 8, "queued": 0.5 / 8, "blocked": 1 / 8, "asleep": 5 / 8}
    assert compute_state_shares(processes, (0.5, 4.5)) == pytest.approx(expected)


def test_site_timeline_counts_only_its_round():
    def build_event(path, start, end, **fields):
        return {"path": path, "start": start, "end": end, "pid": 1, **fields}

    events = [
        build_event("/v1/update (admission)", 1, 2, state="waiting"),  # of the previous round
        build_event("/v1/update (admission)", 10, 11, state="waiting"),
        build_event("/v1/update (admission)", 11, 12, state="uploading"),
        build_event("/v1/staging/put", 12, 13, error="unreachable"),
        build_event("/v1/update (admission)", 13, 14, state="uploading"),
        build_event("/v1/staging/put", 14, 15),
        build_event("/v1/leader", 14, 15, error="CancelledError"),
        build_event("/v1/chunks", 19, 21),
    ]
    result = {"submitted_at": 10, "accepted_at": 16, "fetched_at": 22}
    site = build_site(result | {"uploaded_bytes": 0, "downloaded_bytes": 0}, events, 18)
    assert site["timeline"] == [10, 12, 15, 16, 18, 19, 22]
    assert (site["deferral_count"], site["retry_count"], site["error_count"]) == (1, 1, 1)
    shares = compute_site_shares([site["timeline"]], (10, 20))
    expected = {"admission": 0.2, "upload": 0.3, "acceptance": 0.1, "commit": 0.2}
    assert +shares == pytest.approx(expected | {"manifest": 0.1, "download": 0.1})


def test_kernel_sample_is_classified_by_its_callers():
    copy = "ff _copy_to_iter ([kernel.kallsyms])"
    assert classify_frames([copy, "ff tcp_recvmsg ([kernel.kallsyms])"]) == "socket"
    assert classify_frames([copy, "ff filemap_read ([kernel.kallsyms])"]) == "file I/O"
    assert classify_frames(["7f add_values_avx512 (/lib/_lossless.abi3.so)"]) == "fold and codec"


def test_best_rate_is_that_of_the_machines_together():
    def build_series(*counts):
        return [{"time": 2 * index, "count": count} for index, count in enumerate(counts)]

    series = [build_series(0, 10, 10, 16, 16), build_series(0, 0, 10, 16, 16)]

    assert compute_best_rate(series, "count", 2) == 6


def test_overlapping_requests_form_one_step():
    events = [{"start": start, "end": end} for start, end in [(5, 6), (0, 4), (1, 2), (3, 5)]]

    assert [[e["start"] for e in group] for group in group_overlapping(events)] == [[0, 1, 3], [5]]


def test_only_times_move_to_the_wall_clock():
    record = {"start": 1, "accepted_at": 2, "fetched_at": None, "link_seconds": 3}

    assert shift_times(record, 10) == record | {"start": 11, "accepted_at": 12}

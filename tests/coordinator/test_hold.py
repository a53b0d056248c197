import math

import pytest

from blockfed.model.config import ClusterConfig
from blockfed.protocol.sites import UpdateState
from blockfed.protocol.workers import WorkerReport
from blockfed.server.coordinator.rules.hold import BurstHold
from blockfed.server.coordinator.rules.uploads import MAX_BATCH_UPDATES, UploadQueue
from blockfed.server.coordinator.workers.admission import Admission
from blockfed.server.coordinator.workers.ingest_rate import IngestRate
from blockfed.server.coordinator.workers.placement import place_chunks
from tests.coordinator.test_admission_order import build_upload
from tests.coordinator.test_placement import SITE_COUNTS, build_layout, build_workers

CONFIG = ClusterConfig()


def build_queue(complete_count=1, uploading_count=100, waiting_count=0):
    """The complete uploads have completed at time 0."""
    queue = UploadQueue()
    for state, count in (
        (UpdateState.COMPLETE, complete_count),
        (UpdateState.UPLOADING, uploading_count),
        (UpdateState.WAITING, waiting_count),
    ):
        for index in range(count):
            upload = build_upload(f"{state}-{index}", "report", None, state=state)
            queue.by_site[upload.site], queue.by_state[state][upload] = upload, None
    return queue


def complete_uploads(queue, count, now):
    for upload in list(queue.by_state[UpdateState.UPLOADING])[:count]:
        del queue.by_state[UpdateState.UPLOADING][upload]
        queue.by_state[UpdateState.COMPLETE][upload], upload.completed_at = None, now


def build_report(bytes_per_second, staged_bytes=0):
    return WorkerReport(
        is_draining=False,
        active_upload_ids=(),
        grants=(),
        ingest_bytes_per_second=bytes_per_second,
        staged_memory_bytes=staged_bytes,
        staged_disk_bytes=0,
    )


def is_held(hold, now, remaining_seconds):
    hold.renew_hold(now, remaining_seconds)
    return hold.is_active(now)


@pytest.mark.parametrize(
    ("counts", "now", "remaining_seconds", "expected"),
    [
        pytest.param({}, 1, 10, True, id="burst"),
        pytest.param({"uploading_count": 1, "waiting_count": 99}, 1, 10, True, id="window"),
        pytest.param({"uploading_count": 24}, 1, 0.1, False, id="few_uploads"),
        pytest.param({}, 1, math.inf, True, id="no_report_yet"),
        pytest.param({}, 4, math.inf, False, id="stalled_uploads"),
        pytest.param({}, 11, 10, False, id="burst_outlasts_the_acceptance_deadline"),
        pytest.param({"complete_count": MAX_BATCH_UPDATES + 1}, 1, 1, False, id="full_batch"),
    ],
)
def test_hold_starts_only_in_a_burst_that_it_can_cover(counts, now, remaining_seconds, expected):
    assert is_held(BurstHold(build_queue(**counts), CONFIG), now, remaining_seconds) == expected


def test_hold_ends_at_the_acceptance_deadline_of_the_oldest_upload():
    hold = BurstHold(build_queue(), CONFIG)

    assert is_held(hold, 19.9, 0.01)
    assert not is_held(hold, 20, 0)


def test_hold_ends_once_an_urgent_upload_is_complete():
    hold = BurstHold(queue := build_queue(), CONFIG)
    next(iter(queue.by_state[UpdateState.UPLOADING])).is_urgent = True
    assert is_held(hold, 1, 5)

    complete_uploads(queue, 1, 1.1)

    assert not is_held(hold, 1.1, 5)


@pytest.mark.parametrize(("slow_count", "expected"), [(5, True), (6, False)])
def test_hold_keeps_uploads_from_staging_space_only_while_the_links_are_full(slow_count, expected):
    hold = BurstHold(queue := build_queue(uploading_count=30, waiting_count=300), CONFIG)
    queue.is_blocked = True
    assert is_held(hold, 10, 30)

    for upload in list(queue.by_state[UpdateState.UPLOADING])[:slow_count]:
        upload.is_slow = True

    assert hold.is_active(10) == expected


def test_hold_covers_the_last_uploads_while_they_progress():
    hold = BurstHold(queue := build_queue(), CONFIG)
    assert is_held(hold, 1, 5)
    complete_uploads(queue, 97, 2)

    assert is_held(hold, 2.5, 1)
    assert is_held(hold, 4, math.inf)
    assert not is_held(hold, 4.5, math.inf)
    assert not is_held(hold, 4.6, 1)


def test_hold_covers_the_resends_after_a_new_assignment():
    hold = BurstHold(build_queue(), CONFIG)
    assert not is_held(hold, 10, math.inf)

    hold.assigned_at = 10

    assert is_held(hold, 11, math.inf)


def test_hold_ends_with_the_last_upload():
    hold = BurstHold(queue := build_queue(), CONFIG)
    assert is_held(hold, 1, 5)

    complete_uploads(queue, 100, 1.5)

    assert not hold.is_active(1.5)


def test_remaining_bytes_exclude_the_complete_uploads_and_the_staged_chunks():
    layout = build_layout(dict.fromkeys(SITE_COUNTS, 100))
    admission = Admission(
        layout, place_chunks(layout, build_workers(2), SITE_COUNTS, None), SITE_COUNTS
    )
    size = layout.compute_transfer_size(["report"], layout.schema.encodings.upload)
    states = [UpdateState.WAITING, UpdateState.UPLOADING, UpdateState.COMPLETE]
    uploads = [build_upload(state, "report", None, state=state) for state in states]
    admission.select_uploads(uploads, 0, 600, [])
    report = build_report(0, staged_bytes=(3 * size - (160 << 20)) // 2)

    assert admission.estimate_remaining_bytes([report] * 2) == 160 << 20


def test_ingest_rate_is_the_mean_of_the_last_second():
    ingest_rate, actual_rates = IngestRate(), []

    for now, rate in [(0, 400), (0.25, 0), (0.5, 100), (1, 100), (5, 0), (6, 0)]:
        ingest_rate.record_reports([build_report(rate)] * 2, now)
        actual_rates.append(ingest_rate.bytes_per_second)

    assert actual_rates == [0, 200, 200, 300, 200, 0]

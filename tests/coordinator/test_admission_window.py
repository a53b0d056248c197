import itertools

import pytest

from blockfed.protocol.sites import UpdateState
from blockfed.server.coordinator.workers.admission import Admission
from blockfed.server.coordinator.workers.admission_window import MIN_SLOT_COUNT, AdmissionWindow
from blockfed.server.coordinator.workers.placement import place_chunks
from tests.coordinator.test_admission_order import build_upload
from tests.coordinator.test_placement import SITE_COUNTS, build_layout, build_workers

UPLOAD_BYTES = 150e6
SERVER_RATE = 10e9
STEP_SECONDS = 0.05


def run_burst(window, site_rate, start=0, seconds_to_deadline=600, congestion_factor=1):
    """Return the duration and the most concurrent uploads, if they share the links evenly."""
    waiting = [build_upload(f"site-{index}", "report", None) for index in range(400)]
    remaining_bytes, max_count, step_index, reported_rate, received_bytes = {}, 0, 0, 0, []
    while waiting or remaining_bytes:
        now = start + step_index * STEP_SECONDS
        if step_index % 5 == 0:  # the mean of the workers' reports
            reported_rate = sum(received_bytes[-20:])
        window.start_pass(now, seconds_to_deadline, reported_rate, len(waiting))
        while waiting and window.acquire_slot(waiting[-1], UPLOAD_BYTES, now):
            waiting[-1].state = UpdateState.UPLOADING
            remaining_bytes[waiting.pop()] = UPLOAD_BYTES
        max_count, step_index = max(max_count, len(remaining_bytes)), step_index + 1
        count = len(remaining_bytes)
        server_rate = SERVER_RATE * (congestion_factor if count > 100 else 1)
        step_bytes = min(site_rate, server_rate / count) * STEP_SECONDS
        received_bytes.append(step_bytes * count)
        for upload in list(remaining_bytes):
            remaining_bytes[upload] -= step_bytes
            if remaining_bytes[upload] <= 0:
                upload.state = UpdateState.COMPLETE
                del remaining_bytes[upload]
    for seconds in (0, 1):
        window.start_pass(now + seconds, 600, 0, 0)
    return step_index * STEP_SECONDS, max_count


@pytest.mark.parametrize("congestion_factor", [1, 0.6])
@pytest.mark.parametrize("seconds_to_deadline", [600, 10])
def test_window_stays_small_if_the_workers_limit_the_rate(congestion_factor, seconds_to_deadline):
    window = AdmissionWindow()
    run_burst(window, 1e9, congestion_factor=congestion_factor)

    seconds, max_count = run_burst(window, 1e9, 600, seconds_to_deadline, congestion_factor)

    assert seconds < 1.05 * 400 * UPLOAD_BYTES / SERVER_RATE
    assert max_count <= 1.5 * MIN_SLOT_COUNT


@pytest.mark.parametrize("site_rate", [10e6, 20e6, 40e6, 50e6, 60e6, 75e6, 100e6])
def test_window_grows_if_the_sites_links_limit_the_rate(site_rate):
    window = AdmissionWindow()
    unlimited_seconds, _ = run_burst(AdmissionWindow(), site_rate, seconds_to_deadline=0)

    delays = [run_burst(window, site_rate, 600 * i)[0] - unlimited_seconds for i in range(4)]

    assert delays[0] < 5
    assert max(delays[1:]) < (2.1 if UPLOAD_BYTES / site_rate < 3 else 1)


def test_window_shrinks_after_a_burst_whose_first_rate_was_low():
    """The largest size admits every upload, so no probe can measure it."""
    window = AdmissionWindow()
    uploads = (build_upload(f"site-{index}", "report", None) for index in itertools.count())
    for now, rate in [(0, 0), (0.1, 0), (2.1, SERVER_RATE / 2), (3.4, SERVER_RATE), (4, 0), (5, 0)]:
        window.start_pass(now, 600, rate, waiting_count=400)
        while now < 4 and window.acquire_slot(upload := next(uploads), UPLOAD_BYTES, now):
            upload.state = UpdateState.UPLOADING if now < 3 else UpdateState.COMPLETE
    window.start_pass(100, 600, 0, 0)
    window.start_pass(101, 600, 0, 0)

    _, max_count = run_burst(window, 1e9, start=600)

    assert max_count <= 1.5 * MIN_SLOT_COUNT


def test_trial_that_admits_the_rest_of_a_burst_is_not_repeated():
    window = AdmissionWindow()
    window.set_worker_count(29)

    max_counts = [run_burst(window, 1e9, 600 * index)[1] for index in range(6)]

    assert max_counts[0] > 2 * 116
    assert max(max_counts[1:]) <= 1.5 * 116


def test_window_grows_once_the_sites_links_have_become_slower():
    window = AdmissionWindow()
    run_burst(window, site_rate=1e9)

    durations = [run_burst(window, 20e6, 600 * index)[0] for index in range(1, 4)]

    assert durations[-1] < UPLOAD_BYTES / 20e6 + 1


def test_unmeasured_window_delays_no_upload_near_the_deadline():
    _, max_count = run_burst(AdmissionWindow(), site_rate=1e9, seconds_to_deadline=30)

    assert max_count == 400


def test_window_also_limits_uploads_that_are_declared_one_by_one():
    window, waiting_count = AdmissionWindow(), 0
    for index in range(400):
        upload = build_upload(f"site-{index}", "report", None, state=UpdateState.UPLOADING)
        window.start_pass(index / 1000, 600, 0, waiting_count + 1)
        waiting_count += not window.acquire_slot(upload, UPLOAD_BYTES, index / 1000)

    assert waiting_count == 400 - MIN_SLOT_COUNT


def test_window_starts_larger_with_many_workers():
    window = AdmissionWindow()
    window.set_worker_count(30)
    window.start_pass(0, 600, 0, waiting_count=400)
    uploads = (build_upload(f"site-{index}", "report", None) for index in range(400))

    assert sum(window.acquire_slot(upload, UPLOAD_BYTES, 0) for upload in uploads) == 120


@pytest.mark.parametrize(
    ("site_count", "block_mib", "expected_count", "expected_fit"),
    [(100, 4, 64, True), (400, 24, 43, False), (400, 48, 32, False), (400, 128, 16, False)],
)
def test_large_uploads_leave_half_of_the_memory_free(
    site_count, block_mib, expected_count, expected_fit
):
    layout = build_layout(dict.fromkeys(SITE_COUNTS, block_mib))  # each worker has 1 GiB
    placement = place_chunks(layout, build_workers(2), SITE_COUNTS, None)
    admission, window = Admission(layout, placement, SITE_COUNTS), AdmissionWindow()
    uploads = [build_upload(f"site-{index}", "report", None) for index in range(site_count)]
    window.start_pass(0, 600, 0, site_count)

    selected = admission.select_uploads(uploads, 0, 600, [], window=window)

    assert (len(selected), admission.fits_waiting_uploads()) == (expected_count, expected_fit)


def test_window_ignores_one_stall():
    window = AdmissionWindow()
    run_burst(window, site_rate=1e9)
    uploads = [
        build_upload(f"site-{index}", "report", None, state=UpdateState.UPLOADING)
        for index in range(400)
    ]

    for now, rate in [(600, 0), (600.1, 0), (602.1, SERVER_RATE), (603.4, 0)]:
        window.start_pass(now, 600, rate, len(uploads))
        slot_count = sum(window.acquire_slot(upload, UPLOAD_BYTES, now) for upload in uploads)

    assert slot_count <= MIN_SLOT_COUNT


def test_window_does_not_grow_while_only_the_staging_space_delays_uploads():
    window = AdmissionWindow()
    uploads = (build_upload(f"site-{index}", "report", None) for index in range(400))

    for now in range(100):
        window.start_pass(now, 600, 0, waiting_count=400, is_blocked=True)

    assert sum(window.acquire_slot(upload, UPLOAD_BYTES, 100) for upload in uploads) == 64


def test_stalled_uploads_lose_their_slots():
    window = AdmissionWindow()
    uploads = [
        build_upload(f"site-{index}", "report", None, state=UpdateState.UPLOADING)
        for index in range(MIN_SLOT_COUNT + 1)
    ]
    window.start_pass(0, 600, 0, waiting_count=200)
    results = [window.acquire_slot(upload, UPLOAD_BYTES, 0) for upload in uploads]
    assert results == [True] * MIN_SLOT_COUNT + [False]

    window.start_pass(4, 600, 0, waiting_count=200)

    assert all(window.acquire_slot(upload, UPLOAD_BYTES, 4) for upload in uploads[1:])


@pytest.mark.parametrize(
    ("rate", "is_urgent"), [(1e5, False), (None, True)], ids=["slow", "urgent"]
)
def test_full_window_delays_no_slow_or_urgent_upload(rate, is_urgent):
    layout = build_layout(dict.fromkeys(SITE_COUNTS, 10))
    admission = Admission(
        layout, place_chunks(layout, build_workers(2), SITE_COUNTS, None), SITE_COUNTS
    )
    uploads = [build_upload(f"fast-{index}", "report", None) for index in range(100)]
    uploads.append(build_upload("last", "report", rate, base_number=1, is_urgent=is_urgent))
    window = AdmissionWindow()
    window.start_pass(0, 600, 0, waiting_count=200)

    selected = admission.select_uploads(uploads, 0, 600, [], window=window)

    assert (len(selected), selected[-1]) == (MIN_SLOT_COUNT + 1, uploads[-1])
    assert window.is_delaying


def test_tiny_uploads_wait_for_no_slot():
    window = AdmissionWindow()
    uploads = [build_upload(f"site-{index}", "report", None) for index in range(4000)]
    window.start_pass(0, 600, 0, len(uploads))

    assert all(window.acquire_slot(upload, 16_000, 0) for upload in uploads)

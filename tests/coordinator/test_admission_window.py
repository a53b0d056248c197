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


def run_burst(window, site_rate, site_count=400, start=0, seconds_to_deadline=600):
    """Return the duration and the most concurrent uploads, if they share the links evenly."""
    waiting = [build_upload(f"site-{index}", "report", None) for index in range(site_count)]
    remaining_bytes, max_count, step_index, reported_rate, received_bytes = {}, 0, 0, 0, 0
    while waiting or remaining_bytes:
        now = start + step_index * STEP_SECONDS
        if step_index % 20 == 10:  # the workers report once in a second
            reported_rate, received_bytes = received_bytes, 0
        window.start_pass(now, seconds_to_deadline, reported_rate, len(waiting))
        while waiting and window.acquire_slot(waiting[-1], UPLOAD_BYTES, 0, now):
            waiting[-1].state = UpdateState.UPLOADING
            remaining_bytes[waiting.pop()] = UPLOAD_BYTES
        max_count, step_index = max(max_count, len(remaining_bytes)), step_index + 1
        step_bytes = min(site_rate, SERVER_RATE / len(remaining_bytes)) * STEP_SECONDS
        for upload in list(remaining_bytes):
            received_bytes += step_bytes
            remaining_bytes[upload] -= step_bytes
            if remaining_bytes[upload] <= 0:
                upload.state = UpdateState.COMPLETE
                del remaining_bytes[upload]
    return step_index * STEP_SECONDS, max_count


def test_window_keeps_saturated_links_full_with_half_of_the_uploads():
    window = AdmissionWindow()
    run_burst(window, site_rate=1e9)

    seconds, max_count = run_burst(window, site_rate=1e9, start=600)

    assert seconds < 1.05 * 400 * UPLOAD_BYTES / SERVER_RATE
    assert max_count <= 200


@pytest.mark.parametrize("site_rate", [20e6, 40e6, 50e6, 75e6])
@pytest.mark.parametrize("is_first_burst", [True, False])
def test_window_grows_while_the_sites_links_limit_the_rate(site_rate, is_first_burst):
    window = AdmissionWindow()
    if not is_first_burst:
        run_burst(window, site_rate)
    unlimited_seconds, _ = run_burst(AdmissionWindow(), site_rate, seconds_to_deadline=0)

    seconds, _ = run_burst(window, site_rate, start=600)

    assert seconds <= unlimited_seconds + (3.1 if is_first_burst else 0.3)


def test_no_upload_waits_near_the_deadline():
    _, max_count = run_burst(AdmissionWindow(), site_rate=1e9, seconds_to_deadline=30)

    assert max_count == 400


def test_window_also_limits_uploads_that_are_declared_one_by_one():
    window, waiting_count = AdmissionWindow(), 0
    for index in range(400):
        upload = build_upload(f"site-{index}", "report", None, state=UpdateState.UPLOADING)
        window.start_pass(index / 1000, 600, 0, waiting_count + 1)
        waiting_count += not window.acquire_slot(upload, 1, 0, index / 1000)

    assert waiting_count == 400 - MIN_SLOT_COUNT


def test_stalled_uploads_lose_their_slots():
    window = AdmissionWindow()
    uploads = [
        build_upload(f"site-{index}", "report", None, state=UpdateState.UPLOADING)
        for index in range(MIN_SLOT_COUNT + 1)
    ]
    window.start_pass(0, 600, 0, waiting_count=200)
    results = [window.acquire_slot(upload, 1, 0, 0) for upload in uploads]
    assert results == [True] * MIN_SLOT_COUNT + [False]

    window.start_pass(4, 600, 0, waiting_count=200)

    assert all(window.acquire_slot(upload, 1, 0, 4) for upload in uploads)


def test_full_window_delays_no_site_with_a_slow_link():
    layout = build_layout(dict.fromkeys(SITE_COUNTS, 10))
    admission = Admission(
        layout, place_chunks(layout, build_workers(2), SITE_COUNTS, None), SITE_COUNTS
    )
    uploads = [build_upload(f"fast-{index}", "report", None) for index in range(100)]
    uploads.append(slow_upload := build_upload("slow", "report", 1e5, base_number=1))
    window = AdmissionWindow()
    window.start_pass(0, 600, 0, waiting_count=200)

    selected = admission.select_uploads(uploads, 0, 600, [], window=window)

    assert (len(selected), selected[-1]) == (MIN_SLOT_COUNT + 1, slow_upload)
    assert window.is_delaying

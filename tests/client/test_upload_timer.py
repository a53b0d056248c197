import random
import time
from unittest import mock

import pytest

from blockfed.protocol.rounds import RoundStatus
from blockfed.site.rounds import RoundInfo, UploadTimer


def sample_seconds_left(ingest_seconds, queue_seconds=0):
    random.seed(0)  # as every site's training script may do
    status = RoundStatus(
        latest_version=0,
        seconds_to_deadline=6000,
        duration_seconds=6000,
        is_paused=False,
        close_when_complete=False,
        max_staleness=1,
        min_base_version=0,
        ingest_seconds=ingest_seconds,
        queue_seconds=queue_seconds,
    )
    info, timer = RoundInfo(status, time.monotonic()), UploadTimer(download_seconds=0)
    timer.record_upload(60, info)
    return timer.compute_seconds_left(info, 0)


@pytest.mark.parametrize(("ingest_seconds", "window_seconds"), [(0, 0), (2000, 2000), (9000, 3600)])
def test_uploads_spread_over_the_ingest_time(ingest_seconds, window_seconds):
    starts = sorted(sample_seconds_left(ingest_seconds) for _ in range(4000))

    assert starts[-1] == pytest.approx(5900, abs=50)
    assert starts[2000] == pytest.approx(5900 - window_seconds / 2, abs=250)
    assert starts[0] == pytest.approx(5900 - window_seconds, abs=50)


@pytest.mark.parametrize(
    ("ingest_seconds", "queue_seconds", "latest_start", "earliest_start"),
    [(0, 500, 5400, 4900), (2000, 500, 5400, 3400), (9000, 9000, 4100, 2300)],
)
def test_uploads_start_before_the_leaders_queue_and_spread_over_it(
    ingest_seconds, queue_seconds, latest_start, earliest_start
):
    starts = [sample_seconds_left(ingest_seconds, queue_seconds) for _ in range(2000)]

    assert (max(starts), min(starts)) == pytest.approx((latest_start, earliest_start), abs=50)


@pytest.mark.parametrize(("upload_seconds", "lead_seconds"), [(150, 235), (600, 310), (1, 100)])
def test_next_job_starts_from_the_last_estimate(tmp_path, upload_seconds, lead_seconds):
    info = mock.Mock(status=mock.Mock(duration_seconds=600))
    UploadTimer(0, tmp_path).record_upload(upload_seconds, info)

    assert UploadTimer(0, tmp_path).compute_lead_seconds(600) == lead_seconds
    (tmp_path / "upload-seconds").write_text("")
    assert UploadTimer(0, tmp_path).compute_lead_seconds(600) == 100

"""Admission when many sites arrive together, on workers of any speed."""

import pytest

from blockfed.model.record import compute_digest
from blockfed.protocol.workers import WorkerReport
from blockfed.server.coordinator.workers.admission import Admission
from blockfed.server.coordinator.workers.placement import place_chunks
from tests.coordinator.test_admission_order import build_upload, grant_upload
from tests.coordinator.test_placement import SITE_COUNTS, build_layout, build_workers

IDLE = WorkerReport.model_construct(ingest_bytes_per_second=1e6, cpu_utilization=0.01)


def build_admission():
    """Return an admission with memory for 20 uploads."""
    layout = build_layout({"report": 102})
    return Admission(layout, place_chunks(layout, build_workers(2), SITE_COUNTS, None), SITE_COUNTS)


def build_uploads(count):
    uploads = [build_upload(str(index), "report", None) for index in range(count)]
    for upload in uploads:
        update_id = compute_digest(upload.site.encode())[:32]
        upload.declaration = upload.declaration.replace(update_id=update_id)
    return uploads


def test_sites_that_declare_back_to_back_are_not_admitted_together():
    selected = build_admission().select_uploads(build_uploads(200), 0, 600, [])

    machine_indexes = {int(upload.site) // 20 for upload in selected}
    assert len(selected) == 20
    assert len(machine_indexes) >= 6


@pytest.mark.parametrize(
    ("earlier_report", "is_slow_expected"),
    [
        pytest.param(IDLE, True, id="idle"),
        pytest.param(IDLE.replace(ingest_bytes_per_second=200e6), False, id="dip_in_ingest"),
        pytest.param(IDLE.replace(cpu_utilization=0.5), False, id="slow_machine"),
    ],
)
def test_long_upload_moves_to_the_disk_budget_only_on_idle_workers(
    earlier_report, is_slow_expected
):
    admission, uploads = build_admission(), build_uploads(1)
    grant_upload(uploads[0], 0)
    admission.select_uploads(uploads, 9, 600, [earlier_report] * 2)

    admission.select_uploads(uploads, 11, 600, [IDLE] * 2)

    assert uploads[0].is_slow == is_slow_expected

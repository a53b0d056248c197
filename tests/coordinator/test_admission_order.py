import pytest

from blockfed.model.codec import Encoding
from blockfed.model.manifest import VersionId
from blockfed.protocol.sites import Declaration
from blockfed.server.coordinator.admission import Admission
from blockfed.server.coordinator.placement import place_chunks
from blockfed.server.coordinator.uploads import PendingUpload
from tests.coordinator.test_placement import SITE_COUNTS, build_layout, build_workers


def build_upload(site, block, bytes_per_second):
    base = VersionId(number=0, digest="0" * 64)
    declaration = Declaration(update_id="0" * 32, base=base, example_counts={block: 1})
    return PendingUpload(site, declaration, active_at=0, bytes_per_second=bytes_per_second)


def test_rare_blocks_are_admitted_first_and_then_long_transfers():
    layout = build_layout(dict.fromkeys(SITE_COUNTS, 100))
    placement = place_chunks(layout, build_workers(2), SITE_COUNTS, None)
    uploads = [
        build_upload("fast-report", "report", 1e9),
        build_upload("fast-mri", "mri", 1e9),
        build_upload("slow-report", "report", 1e6),
        build_upload("fast-pathology", "pathology", 1e9),
    ]

    selected = Admission(layout, placement, SITE_COUNTS).select_uploads(uploads, 0, 600, [])

    expected_sites = ["fast-pathology", "slow-report", "fast-mri", "fast-report"]
    assert [upload.site for upload in selected] == expected_sites


def test_slow_uploads_are_admitted_within_the_memory_if_a_disk_is_unusable():
    layout = build_layout(dict.fromkeys(SITE_COUNTS, 800))  # 400 MiB for each worker, of 1 GiB
    placement = place_chunks(layout, build_workers(2), SITE_COUNTS, None)

    def count_admitted(use_disks):
        uploads = [build_upload(f"site-{index}", "report", 1e7) for index in range(5)]
        admission = Admission(layout, placement, SITE_COUNTS)
        return len(admission.select_uploads(uploads, 0, 600, [], use_disks=use_disks))

    assert (count_admitted(True), count_admitted(False)) == (5, 2)


@pytest.mark.parametrize(
    ("encoding", "expected_count"),
    [(Encoding.LOSSLESS, 2), (Encoding.INT8, 9), (Encoding.INT4, 19)],
)
def test_admission_reserves_the_size_of_the_declared_encoding(encoding, expected_count):
    layout = build_layout(dict.fromkeys(SITE_COUNTS, 800))  # 400 MiB for each worker, of 1 GiB
    placement = place_chunks(layout, build_workers(2), SITE_COUNTS, None)
    uploads = [build_upload(f"site-{index}", "report", None) for index in range(30)]
    for upload in uploads:
        upload.declaration = upload.declaration.replace(encoding=encoding)

    selected = Admission(layout, placement, SITE_COUNTS).select_uploads(uploads, 0, 600, [])

    assert len(selected) == expected_count


def test_order_follows_changed_rates_and_omits_removed_uploads():
    layout = build_layout(dict.fromkeys(SITE_COUNTS, 100))
    placement = place_chunks(layout, build_workers(2), SITE_COUNTS, None)
    admission = Admission(layout, placement, SITE_COUNTS)
    slow, medium, fast = (build_upload(str(rate), "report", rate) for rate in (1e8, 2e8, 3e8))
    assert admission.select_uploads([fast, medium, slow], 0, 600, []) == [slow, medium, fast]

    slow.bytes_per_second = 4e8

    assert admission.select_uploads([slow, fast], 1, 600, []) == [fast, slow]

import random
from types import SimpleNamespace

import pytest

from blockfed.model.codec import Encoding
from blockfed.model.manifest import VersionId
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.protocol.sites import Declaration, UpdateState
from blockfed.server.coordinator.rules.lifecycle import UpdateTable
from blockfed.server.coordinator.rules.uploads import CompactedUploads, PendingUpload
from blockfed.server.coordinator.workers.admission import Admission
from blockfed.server.coordinator.workers.placement import place_chunks
from tests.coordinator.test_placement import SITE_COUNTS, build_layout, build_workers


def build_upload(site, block, bytes_per_second, base_number=0, state=UpdateState.WAITING, **fields):
    base = VersionId(number=base_number, digest="0" * 64)
    declaration = Declaration(update_id="0" * 32, base=base, example_counts={block: 1})
    return PendingUpload(
        site, declaration, active_at=0, state=state, bytes_per_second=bytes_per_second, **fields
    )


def grant_upload(upload, now):
    upload.grant, upload.granted_at, upload.progressed_at = object(), now, now
    upload.state = UpdateState.UPLOADING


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

    slow.bytes_per_second, medium.state = 4e8, None

    assert admission.select_uploads([slow, medium], 1, 600, []) == [fast, slow]


def build_admission(memory_count, disk_count):
    """Return an admission for one worker, whose budgets hold these numbers of `report` blocks."""
    layout = build_layout(dict.fromkeys(SITE_COUNTS, 100))
    size = layout.compute_transfer_size(["report"], Encoding.FLOAT32)
    budgets = {"memory_bytes": int(memory_count * size), "disk_bytes": int(disk_count * size)}
    workers = [worker.replace(**budgets) for worker in build_workers(1)]
    return Admission(layout, place_chunks(layout, workers, SITE_COUNTS, None), SITE_COUNTS)


def build_large_upload():
    upload = build_upload("large", "pathology", None)
    counts = {"pathology": 1, "mri": 1}
    upload.declaration = upload.declaration.replace(example_counts=counts)
    return upload


def test_upload_that_needs_both_budgets_leaves_no_memory_to_another():
    uploads = [build_large_upload(), build_upload("small", "report", None)]

    assert build_admission(1.5, 0.6).select_uploads(uploads, 0, 600, []) == uploads[:1]


def test_upload_that_cannot_fit_without_disks_does_not_precede_those_that_can():
    uploads = [build_large_upload(), build_upload("small", "report", None)]

    selected = build_admission(1.5, 9).select_uploads(uploads, 0, 600, [], use_disks=False)

    assert selected == uploads[1:]


def test_stalled_uploads_beyond_the_budgets_lose_their_grants_newest_first():
    admission = build_admission(2, 9)
    uploads = [build_upload(f"site-{index}", "report", 1e3) for index in range(4)]
    for now, upload in enumerate(uploads):
        grant_upload(upload, now)
    uploads[2].progressed_at = 59
    admission.select_uploads(uploads, 60, 600, [])

    assert admission.find_excess_uploads(uploads, 60) == []
    assert admission.find_excess_uploads(uploads, 60, use_disks=False) == uploads[3:]


def test_round_bytes_include_the_sites_that_enroll_later():
    layout, site_counts = build_layout({"report": 10}), {"report": 1}
    placement = place_chunks(layout, build_workers(2), site_counts, None)
    admission = Admission(layout, placement, site_counts)
    first_bytes = admission.round_bytes

    site_counts["report"] = 400

    assert admission.round_bytes == 400 * first_bytes


@pytest.mark.parametrize(
    ("memory_count", "disk_count", "expected_count"), [(4, 0, 2), (1, 0, 1), (0.5, 1, 1)]
)
def test_wide_upload_reserves_twice_its_size_or_all_budgets(
    memory_count, disk_count, expected_count
):
    uploads = [build_upload(f"site-{index}", "report", None) for index in range(5)]
    for upload in uploads:
        upload.declaration = upload.declaration.replace(
            encoding=Encoding.MASKED, wide_chunks="f" * 256
        )

    selected = build_admission(memory_count, disk_count).select_uploads(uploads, 0, 600, [])

    assert len(selected) == expected_count


def test_confirmed_updates_are_admitted_first_and_then_those_of_earlier_rounds():
    uploads = [
        build_upload("confirmed", "report", None, base_number=5, is_confirmed=True),
        build_upload("round-4", "report", None, base_number=3),
        build_upload("round-6-rare", "pathology", None, base_number=5),
        build_upload("round-5", "report", None, base_number=4),
        build_upload("round-6-long", "report", 1e8, base_number=5),
        build_upload("round-6-stale", "report", 1e9, base_number=1, declared_staleness=4),
    ]

    assert build_admission(6, 0).select_uploads(uploads[::-1], 0, 600, []) == uploads


def test_waiting_upload_gains_precedence_once_it_is_persisted():
    admission = build_admission(1, 0)
    first, second = build_upload("first", "report", 1e8), build_upload("second", "report", None)
    assert admission.select_uploads([first, second], 0, 600, []) == [first]

    second.is_confirmed = True

    assert admission.select_uploads([first, second], 1, 600, []) == [second]


@pytest.mark.parametrize(("base_number", "is_admitted"), [(0, True), (1, False)])
def test_later_round_leaves_the_disks_to_an_upload_that_exceeds_the_memory(
    base_number, is_admitted
):
    running, large = build_upload("running", "report", 1e6), build_upload("large", "report", None)
    grant_upload(running, 0)
    running.is_slow = True
    large.declaration = large.declaration.replace(example_counts={"report": 1, "xray": 1})
    small = build_upload("small", "report", 1e6, base_number)

    selected = build_admission(1, 2.5).select_uploads([running, large, small], 0, 600, [])

    assert selected == [small] * is_admitted


@pytest.mark.parametrize("seed", range(5))
def test_running_totals_select_the_same_uploads_as_new_accounts(seed):
    generator, table, admission = random.Random(seed), UpdateTable(), build_admission(4.5, 4.5)
    queue, grant_count = table.queues[DEFAULT_GROUP_NAME], 0
    for index in range(200):
        site = str(generator.randrange(20))
        upload = queue.by_site.get(site)
        if upload is None:
            rate, block = (
                generator.choice([None, 1e9, 1e6, 1e3]),
                generator.choice(["report", "mri"]),
            )
            table.start_upload(build_upload(site, block, rate, generator.randrange(2), None))
        elif generator.random() < 0.4:
            table.remove_upload(upload)
        elif upload.state is UpdateState.UPLOADING:
            table.complete_upload(upload, object(), 0)
        elif upload.state is UpdateState.COMPLETE and not upload.compaction:
            group = generator.choice([CompactedUploads(index), *queue.list_compactions()])
            queue.add_to_compaction(upload, group, None)
            queue.set_summed_fraction(upload, generator.choice([0.5, 1]))
        arguments, use_disks = (0, 600 if index % 50 < 25 else 60, []), generator.random() < 0.9
        expected = build_admission(4.5, 4.5).select_uploads(
            queue.by_site.values(), *arguments, use_disks=use_disks
        )

        changed_uploads, queue.changed = queue.changed, {}
        assert (
            admission.select_uploads(changed_uploads, *arguments, use_disks=use_disks) == expected
        )

        for upload in expected:
            grant_count += 1
            table.grant_upload(upload, SimpleNamespace(upload_id=grant_count), 0)
    assert grant_count > 10


def test_deferred_upload_reserves_no_memory():
    layout = build_layout(dict.fromkeys(SITE_COUNTS, 800))  # 400 MiB for each worker, of 1 GiB
    admission = Admission(
        layout, place_chunks(layout, build_workers(2), SITE_COUNTS, None), SITE_COUNTS
    )
    deferred = [build_upload(f"remote-{index}", "pathology", None) for index in range(2)]
    own = [build_upload(f"own-{index}", "report", None) for index in range(2)]

    selected = admission.select_uploads(
        deferred + own, 0, 600, [], is_deferred=deferred.__contains__
    )

    assert selected == own

"""The uploads that the leader sums in one group."""

from types import SimpleNamespace

from blockfed.model.config import ClusterConfig
from blockfed.server.coordinator.driver import Driver
from blockfed.server.coordinator.uploads import MIN_GROUP_SIZE, Group, UploadTable
from tests.coordinator.test_admission_load import build_uploads


def build_table():
    """Return the table and its complete uploads, which alternate between two capacities."""
    table, (waiting_upload, *uploads) = UploadTable(), build_uploads(2 * MIN_GROUP_SIZE + 1)
    table.add_upload(waiting_upload)
    for index, upload in enumerate(uploads):
        header = SimpleNamespace(weight_capacity=1024 << index % 2)
        envelope = SimpleNamespace(header=header, encode=bytes)
        upload.declaration = upload.declaration.replace(envelope=envelope)
        upload.grant, upload.completion = SimpleNamespace(upload_id=(1, index)), object()
        table.add_upload(upload)
    return table, uploads


def test_group_has_one_weight_capacity():
    table, uploads = build_table()

    assert table.select_compaction() == uploads[::2]


def test_earlier_leaders_group_with_two_capacities_is_dissolved():
    table, uploads = build_table()
    mixed_group, uniform_group, dissolved_groups = Group((1, 100)), Group((1, 101)), []
    for index, group in {
        0: mixed_group,
        1: mixed_group,
        2: uniform_group,
        4: uniform_group,
    }.items():
        group.add_member(uploads[index], None)
    context = SimpleNamespace(
        uploads=table,
        federation=SimpleNamespace(cluster=ClusterConfig()),
        dissolve_groups=dissolved_groups.extend,
    )
    driver = SimpleNamespace(_context=context, _get_cutoff=lambda _: None)

    Driver._dissolve_stalled_groups(driver, 0)

    assert dissolved_groups == [mixed_group]

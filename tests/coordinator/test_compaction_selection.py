"""The uploads that the leader sums in one group."""

from types import SimpleNamespace

from blockfed.server.coordinator.uploads import MIN_GROUP_SIZE, UploadTable
from tests.coordinator.test_admission_load import build_uploads


def test_group_has_one_weight_capacity():
    table, (waiting_upload, *uploads) = UploadTable(), build_uploads(2 * MIN_GROUP_SIZE + 1)
    table.add_upload(waiting_upload)
    for index, upload in enumerate(uploads):
        header = SimpleNamespace(weight_capacity=1024 << index % 2)
        envelope = SimpleNamespace(header=header, encode=bytes)
        upload.declaration = upload.declaration.replace(envelope=envelope)
        upload.grant, upload.completion = SimpleNamespace(upload_id=(1, index)), object()
        table.add_upload(upload)

    assert table.select_compaction() == uploads[::2]

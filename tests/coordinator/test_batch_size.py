import pytest

from blockfed.model.codec import Encoding
from blockfed.model.config import ClusterConfig
from blockfed.protocol.sites import UpdateState
from blockfed.server.coordinator.rules.uploads import UploadQueue
from tests.coordinator.test_admission_order import build_upload


def build_queue(encoding, complete_count, waiting_count=0):
    """Return a queue in which 200 further sites are uploading."""
    queue = UploadQueue()
    for state, count in (
        (UpdateState.COMPLETE, complete_count),
        (UpdateState.WAITING, waiting_count),
    ):
        for index in range(count):
            upload = build_upload(f"{state}-{index}", "report", None, state=state)
            upload.declaration = upload.declaration.replace(encoding=encoding)
            queue.by_state[state][upload] = None
    queue.by_upload_id, queue.is_blocked = dict.fromkeys(range(complete_count + 200)), True
    return queue


@pytest.mark.parametrize(
    ("encoding", "group_size", "batch_size"),
    [(Encoding.LOSSLESS, 8, 25), (Encoding.BFLOAT16, 16, 50), (Encoding.INT4, 64, 100)],
)
def test_smaller_uploads_form_larger_groups_and_batches(encoding, group_size, batch_size):
    assert not build_queue(encoding, group_size - 1, 1).select_compaction()
    assert len(build_queue(encoding, group_size, 1).select_compaction()) == group_size
    assert not build_queue(encoding, batch_size - 1).is_batch_due(ClusterConfig(), 0)
    assert build_queue(encoding, batch_size).is_batch_due(ClusterConfig(), 0)


@pytest.mark.parametrize(
    ("batch_seconds", "worker_fraction", "expected_seconds"),
    [
        pytest.param(5, 1, 2, id="one group"),
        pytest.param(0.1, 0.125, 2, id="short batches"),
        pytest.param(1, 0.125, 8, id="long batches"),
        pytest.param(5, 0.125, 16, id="limited by the worker fraction"),
    ],
)
def test_small_group_waits_longer_for_a_batch(batch_seconds, worker_fraction, expected_seconds):
    queue, config = build_queue(Encoding.LOSSLESS, 3), ClusterConfig()

    queue.scale_batch_delay(config, batch_seconds, worker_fraction)

    assert not queue.is_batch_due(config, expected_seconds - 0.1)
    assert queue.is_batch_due(config, expected_seconds)

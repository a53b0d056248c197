"""A site that has itself dropped a voided update does not wait for that update's resend."""

import threading
import time

import numpy as np
import pytest
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.errors import BlockfedError
from blockfed.protocol.sites import POLL_SECONDS
from blockfed.site.submission.refused_updates import DROPPED_FILE_NAME, record_refused_update
from blockfed.testing import LocalCluster
from blockfed.testing.faults.experiment import wait_until

CONFIG = """
name = "dropped"
rounds = { duration_seconds = 50, min_contributors = 1 }
blocks = [{ name = "trunk", tensors = ["*"] }]
"""
TIMEOUT_SECONDS = 120


def start_update(client, example_count, **options):
    base = client.fetch_version(timeout=TIMEOUT_SECONDS)
    tensors = {"weight": base.tensors["weight"] + 1}
    return client.start_update(base, tensors, {"trunk": example_count}, **options)


@pytest.fixture
def cluster(tmp_path):
    config_path, model_path = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    config_path.write_text(CONFIG)
    save_file({"weight": np.zeros(100, np.float32)}, model_path)
    with LocalCluster(config_path, model_path, tmp_path / "cluster", 1, 1) as cluster:
        cluster.operator.pause_rounds(TIMEOUT_SECONDS)
        yield cluster


def void_round(cluster):
    cluster.workers[0].kill()
    cluster.workers[0].start()
    wait_until(
        lambda: not cluster.operator.get_status(TIMEOUT_SECONDS).update_counts["accepted"],
        "the void",
    )


def test_next_update_is_accepted_after_the_policy_has_withdrawn_a_voided_one(cluster):
    directory = cluster.enroll_site("site")
    with Client(directory) as client:
        first = start_update(client, 100)
        first.wait_until_accepted(TIMEOUT_SECONDS)
        (directory / "policy.toml").write_text("min_example_count = 500\n")
        cluster.workers[0].kill()
        cluster.workers[0].start()
        with pytest.raises(BlockfedError, match="no longer allows"):
            first.wait(TIMEOUT_SECONDS)

        second = start_update(client, 1000)
        second.wait_until_accepted(TIMEOUT_SECONDS)

        cluster.close_round()
        assert second.wait(TIMEOUT_SECONDS).version_number == 1


def test_next_update_is_accepted_after_a_voided_one_has_a_corrupt_record(cluster):
    directory = cluster.enroll_site("site")
    client = Client(directory)
    start_update(client, 100).wait_until_accepted(TIMEOUT_SECONDS)
    client.close(persist=False)
    (path,) = directory.glob("outbox/*.json")
    path.write_text(path.read_text().replace('"trunk":100', '"trunk":101'))
    time.sleep(POLL_SECONDS)  # the leader's handler of the last poll must not declare it again
    void_round(cluster)

    with Client(directory) as client:
        second = start_update(client, 1000)
        second.wait_until_accepted(TIMEOUT_SECONDS)

        cluster.close_round()
        assert second.wait(TIMEOUT_SECONDS).version_number == 1


def test_update_that_was_dropped_and_submitted_again_is_not_overtaken(cluster):
    directory = cluster.enroll_site("site")
    client = Client(directory)
    with Client(directory) as other_client:
        other_client.fetch_version(timeout=TIMEOUT_SECONDS)  # it resumes no later entry
        start_update(client, 100).wait_until_accepted(TIMEOUT_SECONDS)
        client.close(persist=False)
        (path,) = directory.glob("outbox/*.json")
        record_refused_update(directory, path.stem, DROPPED_FILE_NAME)
        time.sleep(POLL_SECONDS)
        void_round(cluster)

        with pytest.raises(TimeoutError):
            start_update(other_client, 1000).wait_until_accepted(3 * POLL_SECONDS)


def test_failing_progress_callback_does_not_stop_the_resend_of_an_accepted_update(cluster):
    is_closed = threading.Event()

    def report_progress(_completed_bytes, _total_bytes):
        if is_closed.is_set():
            raise ValueError("the progress bar is closed")

    with Client(cluster.enroll_site("site")) as client:
        submission = start_update(client, 100, on_progress=report_progress)
        submission.wait_until_accepted(TIMEOUT_SECONDS)
        is_closed.set()
        cluster.workers[0].kill()
        cluster.workers[0].start()

        cluster.close_round()

        assert submission.wait(TIMEOUT_SECONDS).counted_blocks == ["trunk"]

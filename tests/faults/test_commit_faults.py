"""Wrong steps, decayed sectors and crashes around a commit, on real processes."""

import os
from pathlib import Path

import numpy as np
import pytest

from blockfed import Client
from blockfed.testing import LocalCluster
from blockfed.testing.faults import disks
from blockfed.testing.faults.chunk_files import corrupt_chunk, list_intact_digests
from tests.support import wait_until, write_init_inputs

CONFIG = """
name = "commit"
rounds = { duration_seconds = 3600, min_contributors = 1, close_when_complete = false }
cluster = { chunk_bytes = 131072, batch_delay_seconds = 0.1 }
encodings = { upload = "lossless", download = "int4" }
blocks = [{ name = "trunk", tensors = ["weight"] }]
"""
VALUE_COUNT = 6 * 32768
DELTA = np.random.default_rng(1).uniform(-1e-3, 1e-3, VALUE_COUNT).astype(np.float32)
TIMEOUT = 120


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("commit")
    weight = np.random.default_rng(0).uniform(0.1, 0.2, VALUE_COUNT).astype(np.float32)
    inputs = write_init_inputs(directory, CONFIG, {"weight": weight})
    with pytest.MonkeyPatch.context() as patch:
        hook_directory = Path(__file__).with_name("faulty_hardware")
        patch.setenv("PYTHONPATH", str(hook_directory), prepend=os.pathsep)
        patch.setenv("WRONG_STEP_PATH", str(directory / "wrong-step"))
        with (
            LocalCluster(*inputs, directory, 3, 2, partitionable=False) as cluster,
            Client(cluster.enroll_site("site")) as cluster.client,
        ):
            yield cluster


def commit_delta(cluster):
    """Return the new version's record, and the values that it must have."""
    base = cluster.client.fetch_version(timeout=TIMEOUT)
    expected = base.tensors["weight"] + DELTA
    cluster.client.submit_update(base, {"weight": expected}, {"trunk": 1}, timeout=TIMEOUT)
    return cluster.operator.get_record(cluster.close_round(TIMEOUT), TIMEOUT), expected


def assert_version_survives_a_crash(cluster, record, expected):
    for node in cluster.nodes:
        node.kill()
    number = record.manifest.number
    holders = [disks.list_stored_digests(node.data_directory, number) for node in cluster.replicas]
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_ready()

    assert sum(record.digest in digests for digests in holders) >= 2
    with Client(cluster.enroll_site(f"reader-{number}")) as reader:
        version = reader.fetch_version(timeout=TIMEOUT)
    assert version.number == number
    np.testing.assert_allclose(version.tensors["weight"], expected, 0, 1e-3 / 13)


def test_wrong_step_is_computed_again(cluster):
    commit_delta(cluster)
    (path := Path(os.environ["WRONG_STEP_PATH"])).touch()

    record, expected = commit_delta(cluster)

    assert path.with_suffix(".digest").read_text() not in record.manifest_json
    assert_version_survives_a_crash(cluster, record, expected)


def test_decayed_base_is_repaired_in_the_next_round(cluster):
    record, _ = commit_delta(cluster)
    directories = [node.data_directory for node in cluster.replicas]

    def have_version(record):
        return all(record.chunk_digests <= list_intact_digests(path) for path in directories)

    wait_until(lambda: have_version(record), TIMEOUT)
    for directory in directories[1:]:
        for digest in record.chunk_digests:
            corrupt_chunk(directory, digest)

    commit_delta(cluster)  # its round may have verified the bases before their decay

    assert_version_survives_a_crash(cluster, *commit_delta(cluster))


@pytest.mark.parametrize("killed_count", [1, 2])
def test_residual_is_lost_only_with_both_of_its_workers(cluster, killed_count):
    stall_path = Path(os.environ["WRONG_STEP_PATH"]).with_suffix(".stalled")
    cluster.operator.change_settings({"encodings.download": "ternary"}, TIMEOUT)
    cluster.wait_until_ready()
    stall_path.touch()
    record, exact_values = commit_delta(cluster)
    for node in cluster.replicas:
        assert record.residual_digests.isdisjoint(list_intact_digests(node.data_directory))
    for node in cluster.workers[:killed_count]:
        node.kill()
    stall_path.unlink()
    for node in cluster.workers:
        node.start()
    cluster.operator.change_settings({"encodings.download": "lossless"}, TIMEOUT)

    record, values_without_residual = commit_delta(cluster)

    is_lost = killed_count == 2
    assert record.ledger.lost_residuals == ({"trunk": tuple(range(6))} if is_lost else {})
    np.testing.assert_allclose(
        cluster.client.fetch_version(timeout=TIMEOUT).tensors["weight"],
        values_without_residual if is_lost else exact_values + DELTA,
        0,
        1e-7,
    )

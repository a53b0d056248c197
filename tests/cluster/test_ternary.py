"""Ternary transfers beside the other features, on real processes."""

from contextlib import ExitStack

import numpy as np
import pytest

from blockfed import Client, UpdateRefusedError
from blockfed.codec.kernels import decode_values, encode_values
from blockfed.errors import ConfigurationError
from blockfed.model.codec import Encoding
from blockfed.model.config import parse_config
from blockfed.protocol.errors import RequestError
from blockfed.testing import LocalCluster
from tests.cluster.federation import TIMEOUT
from tests.cluster.test_encoding_settings import read_upload_size, set_encodings
from tests.support import run_blockfed, write_init_inputs

CONFIG = """
name = "ternary"
rounds = { duration_seconds = 3600, min_contributors = 1, max_norm_ratio = inf }
cluster = { chunk_bytes = 8192, batch_delay_seconds = 0.1 }
encodings = { upload = "ternary", download = "ternary" }
blocks = [{ name = "trunk", tensors = ["trunk.*"] }, { name = "head", tensors = ["head"] }]
"""
SIZES = {"trunk.frozen": 3000, "trunk.weight": 5001, "trunk.running_var": 10, "head": 300}
WEIGHT = "trunk.weight"
DELTA = np.random.default_rng(1).normal(0, 1e-3, SIZES[WEIGHT]).astype(np.float32)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    directory, generator = tmp_path_factory.mktemp("ternary"), np.random.default_rng(0)
    tensors = {name: generator.uniform(0.1, 0.2, size).astype("f4") for name, size in SIZES.items()}
    inputs = write_init_inputs(directory, CONFIG, tensors)
    with (
        LocalCluster(*inputs, directory, 1, 2, partitionable=False) as cluster,
        Client(cluster.enroll_site("site")) as cluster.client,
    ):
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    set_encodings(shared_cluster, "ternary", "ternary")
    shared_cluster.operator.roll_back(0, TIMEOUT)
    return shared_cluster


def fetch_tensors(cluster):
    return {n: t.copy() for n, t in cluster.client.fetch_version(timeout=TIMEOUT).tensors.items()}


def commit_deltas(cluster, deltas, block="trunk"):
    base = cluster.client.fetch_version(timeout=TIMEOUT)
    tensors = {name: tensor + deltas.get(name, 0) for name, tensor in base.tensors.items()}
    cluster.client.submit_update(base, tensors, {block: 1}, timeout=TIMEOUT)
    return cluster.close_round(TIMEOUT)


def get_chunks(cluster, number, block="trunk"):
    return cluster.operator.get_record(number).manifest.blocks[block].chunks


def test_both_directions_shrink_while_frozen_tensors_and_buffers_stay_exact(cluster):
    old = fetch_tensors(cluster)

    number = commit_deltas(cluster, {WEIGHT: DELTA, "trunk.running_var": DELTA[:10]})

    new, record = fetch_tensors(cluster), cluster.operator.get_record(number)
    assert record.ledger.updates[0].encoding == "ternary"
    assert sum(s.size for c in get_chunks(cluster, number) for s in c.steps) < DELTA.nbytes / 12
    assert new["trunk.frozen"].tobytes() == old["trunk.frozen"].tobytes()
    assert np.array_equal(new["trunk.running_var"], old["trunk.running_var"] + DELTA[:10])
    delta = np.pad(old[WEIGHT] + DELTA - old[WEIGHT], (3000, 0))
    expected = old[WEIGHT] + decode_values(encode_values(delta, Encoding.TERNARY))[3000:]
    assert new[WEIGHT].tobytes() == expected.tobytes()


@pytest.mark.parametrize("optimizer", ["nesterov", "adam", "none"])
def test_lossless_round_adds_all_that_ternary_steps_deferred(cluster, optimizer):
    values = {"blocks.trunk.optimizer": optimizer, "blocks.trunk.learning_rate": 1}
    cluster.operator.change_settings(values, TIMEOUT)

    def train_weights(downloads):
        cluster.operator.roll_back(0, TIMEOUT)
        for shift, download in enumerate(downloads):
            set_encodings(cluster, "lossless", download)
            number = commit_deltas(cluster, {WEIGHT: np.roll(DELTA, shift)})
            has_residual = any(chunk.residual_digest for chunk in get_chunks(cluster, number))
            assert has_residual == (download == "ternary")
        return fetch_tensors(cluster)[WEIGHT]

    actual = train_weights(["ternary", "ternary", "lossless"])

    np.testing.assert_allclose(
        actual, train_weights(["lossless"] * 3), 0, 1e-6 if optimizer != "adam" else 1e-4
    )


def test_hold_keeps_the_residual_and_a_rollback_clears_it(cluster):
    number = commit_deltas(cluster, {WEIGHT: DELTA})
    chunks = get_chunks(cluster, number)

    assert sum(bool(chunk.residual_digest) for chunk in chunks) == 3  # not the frozen chunk
    assert get_chunks(cluster, commit_deltas(cluster, {"head": DELTA[:300]}, "head")) == chunks
    restored = get_chunks(cluster, cluster.operator.roll_back(number, TIMEOUT))
    assert list(restored) == [chunk.replace(residual_digest=None) for chunk in chunks]


def test_fixed_upload_size_does_not_depend_on_frozen_tensors(cluster):
    directory = cluster.enroll_site("fixed")
    (directory / "policy.toml").write_text("fixed_upload_size = true")
    with Client(directory) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        tensors = {**base.tensors, WEIGHT: base.tensors[WEIGHT] + DELTA}
        submission = client.submit_update(base, tensors, {"trunk": 1}, timeout=TIMEOUT)

        assert read_upload_size(client, submission) == Encoding.TERNARY.get_payload_size(8001) + 40
        cluster.close_round(TIMEOUT)


def test_norm_guard_refuses_an_outlier(cluster):
    def submit_delta(name, factor):
        client = stack.enter_context(Client(cluster.enroll_site(name)))
        base = client.fetch_version(timeout=TIMEOUT)
        tensors = {**base.tensors, WEIGHT: base.tensors[WEIGHT] + factor * DELTA}
        client.submit_update(base, tensors, {"trunk": 1}, timeout=TIMEOUT)

    cluster.operator.change_settings({"rounds.max_norm_ratio": 100}, TIMEOUT)
    with ExitStack() as stack:
        for name in "abcde":
            submit_delta(name, 1)
        cluster.close_round(TIMEOUT)

        with pytest.raises(UpdateRefusedError, match="norm"):
            submit_delta("outlier", 1000)


def test_ternary_uploads_are_refused_with_secure_aggregation(tmp_path):
    config = CONFIG + "secure_aggregation.enabled = true"
    with pytest.raises(ConfigurationError, match=r"set only encodings\.download"):
        parse_config(config)
    tensors = {name: np.ones(size, np.float32) for name, size in SIZES.items()}
    inputs = write_init_inputs(tmp_path, config.replace('upload = "ternary", ', ""), tensors)
    with (
        LocalCluster(*inputs, tmp_path, 1, 1, partitionable=False) as cluster,
        pytest.raises(RequestError, match=r"set only encodings\.download"),
    ):
        set_encodings(cluster, ["lossless", "ternary"])


def test_restore_after_an_extension_keeps_every_residual(cluster, tmp_path):
    config = CONFIG.replace("blocks = [", 'blocks = [{ name = "new", tensors = ["new"] }, ')
    set_encodings(cluster, "lossless", "ternary")
    expected = fetch_tensors(cluster)[WEIGHT] + DELTA + DELTA
    commit_deltas(cluster, {WEIGHT: DELTA})
    inputs = write_init_inputs(tmp_path, config, {"new": np.zeros_like(DELTA)})
    cluster.operator.extend_model(*inputs, TIMEOUT)
    number, [replica] = commit_deltas(cluster, {"new": DELTA}, "new"), cluster.replicas
    backup = tmp_path / "backup"
    run_blockfed("backup", backup, "--directory", cluster.federation_directory, check=True)
    for node in cluster.nodes:
        node.kill()
    replica.data_directory.rename(tmp_path / "lost")
    run_blockfed("restore", backup, replica.directory, f"--highest-version={number}", check=True)
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_ready()

    assert cluster.operator.get_settings(TIMEOUT).encodings.download == "ternary"
    set_encodings(cluster, "lossless")
    commit_deltas(cluster, {WEIGHT: DELTA})
    commit_deltas(cluster, {"new": DELTA}, "new")
    np.testing.assert_allclose(fetch_tensors(cluster)[WEIGHT], expected, 0, 1e-7)
    np.testing.assert_allclose(fetch_tensors(cluster)["new"], 2 * DELTA, 0, 1e-7)


def test_restore_without_a_residual_records_its_loss(cluster, tmp_path):
    set_encodings(cluster, "lossless", "ternary")
    number, [replica] = commit_deltas(cluster, {WEIGHT: DELTA}), cluster.replicas
    expected, chunks = fetch_tensors(cluster)[WEIGHT] + DELTA, get_chunks(cluster, number)
    positions = tuple(index for index, chunk in enumerate(chunks) if chunk.residual_digest)
    backup = tmp_path / "backup"
    run_blockfed("backup", backup, "--directory", cluster.federation_directory, check=True)
    for index in positions:
        (backup / "chunks" / chunks[index].residual_digest).unlink()
    for node in cluster.nodes:
        node.kill()
    replica.data_directory.rename(tmp_path / "lost")
    run_blockfed("restore", backup, replica.directory, f"--highest-version={number}", check=True)
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_ready()

    set_encodings(cluster, "lossless")
    number = commit_deltas(cluster, {WEIGHT: DELTA})

    assert cluster.operator.get_record(number).ledger.lost_residuals == {"trunk": positions}
    np.testing.assert_allclose(fetch_tensors(cluster)[WEIGHT], expected, 0, 1e-7)

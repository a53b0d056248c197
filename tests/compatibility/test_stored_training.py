"""A job continues from the outbox, saved progress and privacy ledger that a release stored."""

import json

import numpy as np
import pytest

from blockfed import Client
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import GET_VERSION_NAMES
from blockfed.testing import LocalCluster
from tests.compatibility.test_stored_formats import (
    connect_stored_site,
    extract_fixture,
    restart_on_stored_data,
)
from tests.compatibility.write_training_fixture import TIMEOUT, train_privately, train_steps
from tests.support import wait_until


@pytest.mark.parametrize(
    "fixture_name", ["training-0.3.0", "training-0.3.1", "training-0.4.0", "training-0.4.1"]
)
def test_stored_updates_progress_and_charges_count_once(tmp_path, fixture_name):
    stored = extract_fixture(fixture_name, tmp_path / "stored")
    expected = json.loads((stored / "expected.json").read_text())
    inputs = stored / "federation.toml", stored / "model.safetensors"

    with LocalCluster(*inputs, tmp_path, replica_count=1, worker_count=2) as cluster:
        restart_on_stored_data(cluster, stored)
        for name, credential_id in expected["credential_ids"].items():
            connect_stored_site(cluster, stored / name, name, credential_id)
        with Client(stored / "steps") as client, Client(stored / "private") as private_client:
            (submission,) = client.pending_submissions
            (private_submission,) = private_client.pending_submissions
            get_status = cluster.operator.get_status
            wait_until(lambda: get_status(TIMEOUT).update_counts["accepted"] == 2, TIMEOUT)
            number = cluster.close_round(TIMEOUT)
            assert submission.wait(TIMEOUT).version_number == number
            assert private_submission.wait(TIMEOUT).version_number == number
            tensors = client.fetch_version(timeout=TIMEOUT).tensors
            assert tensors["steps"].tolist() == [1, 1, 0, 0, 0, 0, 0, 0]
            np.testing.assert_allclose(tensors["linear.weight"], expected["weight"], atol=1e-6)

        train_steps(stored / "steps", [4])
        initial_epsilon, epsilon, _ = train_privately(stored / "private")
        cluster.close_round(TIMEOUT)

        assert initial_epsilon == pytest.approx(expected["epsilon"], rel=1e-3)
        assert epsilon > initial_epsilon > 0
        with Client(stored / "steps") as client:
            # A merge halves the steps that were taken during an exchange.
            tensors = client.fetch_version(timeout=TIMEOUT).tensors
            assert tensors["steps"].tolist() == [1, 1, 0.5, 0.5, 1, 0, 0, 0]
        assert cluster.operator.call(GET_VERSION_NAMES, Empty(), TIMEOUT).numbers == {"first": 1}

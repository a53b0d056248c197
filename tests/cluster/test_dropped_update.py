"""A site that has itself dropped a voided update does not wait for that update's resend."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.errors import BlockfedError
from blockfed.testing import LocalCluster

CONFIG = """
name = "dropped"
rounds = { duration_seconds = 50, min_contributors = 1 }
blocks = [{ name = "trunk", tensors = ["*"] }]
"""
TIMEOUT_SECONDS = 120


def start_update(client, example_count):
    base = client.fetch_version(timeout=TIMEOUT_SECONDS)
    tensors = {"weight": base.tensors["weight"] + 1}
    return client.start_update(base, tensors, {"trunk": example_count})


def test_next_update_is_accepted_after_the_policy_has_withdrawn_a_voided_one(tmp_path):
    config_path, model_path = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    config_path.write_text(CONFIG)
    save_file({"weight": np.zeros(100, np.float32)}, model_path)
    with LocalCluster(config_path, model_path, tmp_path / "cluster", 1, 1) as cluster:
        cluster.operator.pause_rounds(TIMEOUT_SECONDS)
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

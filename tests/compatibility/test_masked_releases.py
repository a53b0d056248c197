"""Masked sums with the sites and the mask nodes of the previous release."""

import os
import subprocess
import sys

import numpy as np
import pytest

from blockfed import Client
from blockfed.testing import LocalCluster
from tests.compatibility import programs
from tests.compatibility.previous_release import write_previous_release
from tests.compatibility.programs import TIMEOUT
from tests.support import write_init_inputs

CONFIG = """
name = "masked"
rounds = { duration_seconds = 3600 }
cluster = { chunk_bytes = 4096, batch_delay_seconds = 0.1 }
blocks = [{ name = "shared", tensors = ["*"] }]
secure_aggregation = { enabled = true }
"""
UNIT = 2**-14 / 100  # of a delta with 100 examples, at a weight capacity of 2^16


def test_sums_of_both_releases_survive_a_void(tmp_path, tmp_path_factory, monkeypatch):
    source = str(write_previous_release(tmp_path_factory.mktemp("source")))
    inputs = write_init_inputs(tmp_path, CONFIG, {"weight": np.zeros(5000, np.float32)})
    with LocalCluster(*inputs, tmp_path, 1, 2) as cluster:
        *directories, old_directory = [cluster.enroll_site(f"site-{i}") for i in range(4)]
        cluster.operator.pause_rounds(TIMEOUT)
        cluster.operator.set_weight_capacity(2**16, TIMEOUT)
        cluster.operator.resume_rounds(TIMEOUT)
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", source)
            for node in cluster.mask_nodes:
                node.stop()
            for node in cluster.mask_nodes:
                node.start()

        def commit_step(delta):
            """Only the workers' persisted copies can restore the updates."""
            for directory in directories:
                base = programs.submit_delta(directory, delta)
            for node in cluster.workers:
                node.kill()
            for node in cluster.workers:
                node.start()
            number = cluster.close_round(TIMEOUT)
            with Client(directories[0]) as client:
                return client.fetch_version(number, timeout=TIMEOUT).tensors["weight"] - base

        np.testing.assert_allclose(commit_step(0.3 * UNIT), 0.3 * UNIT, rtol=1e-4)

        arguments = "submit_delta", old_directory, str(20 * UNIT)
        subprocess.run(
            [sys.executable, "-P", programs.__file__, *arguments],
            env=os.environ | {"PYTHONPATH": source},
            timeout=TIMEOUT,
            check=True,
        )
        np.testing.assert_allclose(commit_step(8 * UNIT), 11 * UNIT, rtol=0, atol=UNIT / 2)


def submit_large_delta(directory):
    with Client(directory) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        trained = {"weight": base.tensors["weight"] + np.float32(2**-10)}
        client.submit_update(base, trained, {"shared": 4000}, timeout=TIMEOUT)


@pytest.mark.parametrize("old_units", [0.4, 0])
def test_older_member_adds_no_noise_to_small_values(tmp_path, tmp_path_factory, old_units):
    source = str(write_previous_release(tmp_path_factory.mktemp("source")))
    config = CONFIG.replace("chunk_bytes = 4096, ", "")
    inputs = write_init_inputs(tmp_path, config, {"weight": np.zeros(300_000, np.float32)})
    with LocalCluster(*inputs, tmp_path, 1, 2) as cluster:
        old_directory, *directories = [cluster.enroll_site(f"site-{i}") for i in range(4)]
        cluster.operator.pause_rounds(TIMEOUT)
        cluster.operator.set_weight_capacity(2**16, TIMEOUT)
        cluster.operator.resume_rounds(TIMEOUT)
        for directory in directories:  # large deltas permit narrow chunks
            submit_large_delta(directory)
        cluster.close_round(TIMEOUT)

        arguments = "submit_delta", old_directory, str(old_units * UNIT)
        subprocess.run(
            [sys.executable, "-P", programs.__file__, *arguments],
            env=os.environ | {"PYTHONPATH": source},
            timeout=TIMEOUT,
            check=True,
        )
        for directory in directories[:2]:
            base = programs.submit_delta(directory, 0.6 * UNIT)
        with Client(directories[0]) as client:
            version = client.fetch_version(cluster.close_round(TIMEOUT), timeout=TIMEOUT)

    np.testing.assert_allclose(
        version.tensors["weight"] - base, (old_units + 1.2) * UNIT / 3, rtol=0.01
    )

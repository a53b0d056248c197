"""Masked sums with the sites and the mask nodes of the previous release."""

import os
import subprocess
import sys

import numpy as np

from blockfed import Client
from blockfed.testing import LocalCluster
from tests.compatibility import programs
from tests.compatibility.previous_release import write_previous_release
from tests.compatibility.programs import TIMEOUT
from tests.support import wait_until, write_init_inputs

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

        def count_release_alerts():
            alerts = cluster.operator.get_status(TIMEOUT).alerts
            return sum("of the mask service has release" in alert for alert in alerts)

        wait_until(lambda: count_release_alerts() == len(cluster.mask_nodes), TIMEOUT)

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

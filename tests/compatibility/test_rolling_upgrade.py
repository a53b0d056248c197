"""Upgrades real nodes, one at a time, while sites of this release keep training."""

import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from blockfed import Client
from blockfed.model.record import compute_digest
from blockfed.protocol.versioning import PROTOCOL_VERSION, RELEASE
from blockfed.server.coordinator.feature_level import CHECK_INTERVAL_SECONDS
from blockfed.testing import LocalCluster
from tests.compatibility.later_release import (
    ADDED_FIELD,
    LATER_PROTOCOL_VERSION,
    LATER_RELEASE,
    write_later_release,
)
from tests.support import build_command, wait_until, write_init_inputs

TIMEOUT = 120
CONFIG = """
name = "upgrade"
rounds = { duration_seconds = 3600, min_contributors = 3, close_when_complete = true }
cluster = { chunk_bytes = 65536, batch_delay_seconds = 0.1 }
blocks = [{ name = "shared", tensors = ["weight"] }]
"""
STEPS = {"a": 1, "b": 2, "c": 3}  # by site. Each round adds their mean.


def train_until_stopped(directory, step, stop, counted_numbers):
    with Client(directory) as client:
        while not stop.is_set():
            base = client.fetch_version(timeout=TIMEOUT)
            np.testing.assert_array_equal(base.tensors["weight"], 2 * base.number)
            trained = {"weight": base.tensors["weight"] + np.float32(step)}
            submission = client.submit_update(base, trained, {"shared": 10}, timeout=TIMEOUT)
            if outcome := wait_for_outcome(submission, stop):
                assert outcome.counted_blocks == ["shared"]
                counted_numbers.append(outcome.version_number)


def wait_for_outcome(submission, stop):
    while not stop.is_set():
        try:
            return submission.wait(0.5)
        except TimeoutError:
            continue
    return None


def run_command(*arguments):
    command = build_command(*arguments)
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT, check=False)


def test_old_sites_are_counted_in_every_round_of_a_rolling_upgrade(tmp_path, monkeypatch):
    later_directory = write_later_release(tmp_path / "later")
    inputs = write_init_inputs(tmp_path, CONFIG, {"weight": np.zeros(500_000, np.float32)})
    stop, counted_numbers = threading.Event(), {name: [] for name in STEPS}

    with (
        LocalCluster(*inputs, tmp_path, worker_count=2, partitionable=False) as cluster,
        ThreadPoolExecutor(len(STEPS)) as executor,
    ):
        sites = {name: cluster.enroll_site(name) for name in STEPS}
        futures = [
            executor.submit(train_until_stopped, sites[name], step, stop, counted_numbers[name])
            for name, step in STEPS.items()
        ]

        def get_status():
            return cluster.operator.get_status(TIMEOUT)

        def wait_for_rounds(round_count):
            target_count = len(counted_numbers["a"]) + round_count
            wait_until(
                lambda: len(counted_numbers["a"]) >= target_count or any(f.done() for f in futures),
                TIMEOUT,
            )
            assert not any(future.result() is None for future in futures if future.done())

        def start_later_release(node):
            with monkeypatch.context() as patch:
                patch.setenv("PYTHONPATH", str(later_directory))
                node.start()

        def upgrade_node(node):
            node.stop()
            start_later_release(node)
            cluster.wait_until_ready(all_replicas=True)
            wait_for_rounds(2)

        try:
            wait_for_rounds(1)
            # An old leader commands a new worker, and then a new leader commands an old one.
            leader, (first_worker, last_worker) = cluster.get_leader(), cluster.workers
            upgrade_node(first_worker)
            for replica in sorted(cluster.replicas, key=lambda node: node is leader):
                upgrade_node(replica)
            status = get_status()
            assert {replica.release for replica in status.replicas.values()} == {LATER_RELEASE}
            assert {worker.release for worker in status.workers} == {RELEASE, LATER_RELEASE}
            assert status.sites_by_release == {RELEASE: list(STEPS)}
            output = run_command("status", "--directory", cluster.federation_directory).stdout
            assert (output.count(RELEASE), output.count(LATER_RELEASE)) == (2, 4)

            last_worker.stop()
            time.sleep(
                3 * CHECK_INTERVAL_SECONDS
            )  # an old worker that is down also holds the level
            wait_for_rounds(2)
            assert get_status().feature_level == PROTOCOL_VERSION
            start_later_release(last_worker)
            wait_until(lambda: "level is now" in "".join(n.read_log() for n in cluster.replicas))
            wait_for_rounds(3)
        finally:
            stop.set()
        for future in futures:
            future.result()

        for numbers in counted_numbers.values():
            assert numbers == list(range(1, len(numbers) + 1))
            assert len(numbers) >= len(counted_numbers["a"]) - 1
        (manifest_path, *_) = (sites["a"] / "cache").glob("*.manifest")
        assert ADDED_FIELD in json.loads(manifest_path.read_bytes())
        assert compute_digest(manifest_path.read_bytes()) == manifest_path.stem
        assert ADDED_FIELD in (sites["a"] / "attestation.json").read_text()

        # From now on, only sites may run the old release.
        advice = f"upgrade it to blockfed {LATER_RELEASE}"
        assert advice in run_command("status", "--directory", cluster.federation_directory).stderr
        for node in (last_worker, leader):
            node.stop()
            node.start()
        wait_until(lambda: advice in last_worker.read_log(), TIMEOUT)
        wait_until(lambda: leader.exit_status == 2, TIMEOUT)
        assert f"has feature level {LATER_PROTOCOL_VERSION}, but" in leader.read_log()

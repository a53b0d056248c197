"""Times an update's upload, its persistence at `close`, and its replay after a voided round."""

import argparse
import json
import tempfile
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.testing import LocalCluster

TIMEOUT_SECONDS = 300
CONFIG = """
name = "persisted"
[rounds]
duration_seconds = 3600
min_contributors = 1
[[blocks]]
name = "model"
tensors = ["*"]
"""


def wait_for_accepted_count(cluster: LocalCluster, expected_count: int) -> None:
    while cluster.operator.get_status(TIMEOUT_SECONDS).update_counts["accepted"] != expected_count:
        time.sleep(0.02)


def measure_round(cluster: LocalCluster, index: int) -> dict[str, float]:
    with Client(cluster.enroll_site(f"site-{index}", [])) as client:
        base = client.fetch_version(timeout=TIMEOUT_SECONDS)
        delta = np.random.default_rng(index).normal(0, 0.01, base.tensors["weight"].size)
        expected = base.tensors["weight"] + delta.astype(np.float32)
        started_at = time.monotonic()
        client.submit_update(base, {"weight": expected}, {"model": 1}, timeout=TIMEOUT_SECONDS)
        accepted_at = time.monotonic()
    closed_at = time.monotonic()

    for worker in cluster.workers:
        worker.kill()
    for worker in cluster.workers:
        worker.start()
    wait_for_accepted_count(cluster, 0)
    voided_at = time.monotonic()
    wait_for_accepted_count(cluster, 1)
    replayed_at = time.monotonic()

    cluster.close_round(TIMEOUT_SECONDS)
    with Client(cluster.enroll_site(f"observer-{index}", [])) as observer:
        actual = observer.fetch_version(timeout=TIMEOUT_SECONDS).tensors["weight"]
        np.testing.assert_allclose(actual, expected, rtol=0, atol=1e-6)
    return {
        "submit_seconds": round(accepted_at - started_at, 2),
        "close_seconds": round(closed_at - accepted_at, 2),
        "replay_seconds": round(replayed_at - voided_at, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=240)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        config_path, model_path, directory = (Path(name, n) for n in ("config", "model", "cluster"))
        config_path.write_text(CONFIG)
        save_file({"weight": np.zeros(arguments.megabytes * 250_000, np.float32)}, model_path)
        with LocalCluster(config_path, model_path, directory, 1, 4, partitionable=False) as cluster:
            for index in range(arguments.repeats):
                print(json.dumps(measure_round(cluster, index)), flush=True)


if __name__ == "__main__":
    main()

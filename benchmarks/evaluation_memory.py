"""The leader's memory, a backup and a failover while many sites report per-class metrics.

Usage: python -m benchmarks.evaluation_memory DIRECTORY [--sites N] [--metrics N] [--rounds N]
Every version is retained, and each site skips 5% of them.
"""

import argparse
import contextlib
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import psutil
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.testing import LocalCluster

TIMEOUT_SECONDS = 300
CONFIG = """
name = "evaluations"
rounds = { min_contributors = 1, duration_seconds = 3600 }
retention = { recent_versions = 80 }
blocks = [{ name = "trunk", tensors = ["trunk.*"] }]
"""


def report_metrics(metric_count, version, client):
    if random.random() < 0.95:
        metrics = {f"finding_{i}_auc": random.uniform(0.7, 0.9) for i in range(metric_count)}
        counts = dict(zip(metrics, random.sample(range(100, 5000), metric_count), strict=True))
        client.report_evaluation(version, metrics, counts, timeout=TIMEOUT_SECONDS)


def measure_call(cluster, name, function):
    started_at = time.monotonic()
    function()
    seconds = time.monotonic() - started_at
    megabytes = psutil.Process(cluster.get_leader().pid).memory_info().rss / 1e6  # without etcd
    print(f"{name}: {seconds:.1f} s, and the leader has {megabytes:.0f} MB", flush=True)


def measure_cluster(cluster, clients, arguments):
    operator = cluster.operator

    def run_round():
        version = operator.get_status(TIMEOUT_SECONDS).latest
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(partial(report_metrics, arguments.metrics, version), clients))
        cluster.close_round()

    def replace_leader():
        cluster.get_leader().kill()
        operator.get_status(TIMEOUT_SECONDS)

    def find_best_version():
        print("best:", operator.find_best_version("finding_0_auc", timeout=TIMEOUT_SECONDS))

    for number in range(arguments.rounds):
        measure_call(cluster, f"round {number + 1}", run_round)
    measure_call(cluster, "--best", find_best_version)
    backup = [sys.executable, "-m", "blockfed", "backup", arguments.directory / "backup"]
    backup += ["--directory", cluster.federation_directory]
    measure_call(cluster, "backup", partial(subprocess.run, backup, check=True))
    measure_call(cluster, "failover", replace_leader)
    measure_call(cluster, "round after the failover", run_round)
    measure_call(cluster, "--best after the failover", find_best_version)
    operator.revoke_site("site-0", timeout=TIMEOUT_SECONDS)
    measure_call(cluster, "--best after a revocation", find_best_version)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    for name, default in (("--sites", 400), ("--metrics", 120), ("--rounds", 36)):
        parser.add_argument(name, type=int, default=default)
    arguments = parser.parse_args()
    (directory := arguments.directory).mkdir(parents=True)
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(CONFIG)
    save_file({"trunk.weight": np.zeros(1024, np.float32)}, model_path)
    print(f"docs/sizing.md allows {206 + arguments.sites / 4:.0f} MB")
    options = {"worker_count": 1, "partitionable": False}
    with (
        LocalCluster(config_path, model_path, directory / "cluster", **options) as cluster,
        contextlib.ExitStack() as stack,
    ):
        sites = {f"site-{index}": () for index in range(arguments.sites)}
        paths = cluster.operator.enroll_sites(sites, directory / "sites", timeout=TIMEOUT_SECONDS)
        clients = [stack.enter_context(Client(path)) for path in paths.values()]
        measure_cluster(cluster, clients, arguments)


if __name__ == "__main__":
    main()

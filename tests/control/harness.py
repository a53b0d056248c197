"""A small federation on a real local cluster."""

import subprocess
import sys
import time

import numpy as np
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.testing import LocalCluster

CONFIG = """
name = "control"

[rounds]
min_contributors = 2
max_staleness = 1

[retention]
daily_versions = 0

[cluster]
batch_delay_seconds = 0.02
leader_timeout_seconds = {leader_timeout_seconds}

[[blocks]]
name = "trunk"
tensors = ["trunk"]

[[blocks]]
name = "encoder.xray"
tensors = ["xray"]
modalities = ["xray"]
"""
TENSOR_NAMES = {"trunk": "trunk", "encoder.xray": "xray"}
TIMEOUT_SECONDS = 60


def write_federation_files(directory, leader_timeout_seconds=3):
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(CONFIG.format(leader_timeout_seconds=leader_timeout_seconds))
    save_file({name: np.zeros(8, np.float32) for name in TENSOR_NAMES.values()}, model_path)
    return config_path, model_path


def create_cluster(directory, replica_count=3, leader_timeout_seconds=3):
    paths = write_federation_files(directory, leader_timeout_seconds)
    return LocalCluster(*paths, directory, replica_count=replica_count, worker_count=1)


def submit_increment(site_directory, example_counts, metrics=None):
    """Add 1 to every value of the latest version, and return once the update is accepted."""
    with Client(site_directory) as client:
        base = client.fetch_version(timeout=TIMEOUT_SECONDS)
        tensors = {name: values + 1 for name, values in base.tensors.items()}
        client.submit_update(
            base, tensors, example_counts, metrics=metrics, timeout=TIMEOUT_SECONDS
        )


def run_command(cluster, *arguments, expected_status=0):
    """Return the standard output, or the standard error if the command must fail."""
    directory_option = f"--directory={cluster.federation_directory}"
    result = subprocess.run(
        [sys.executable, "-m", "blockfed", *map(str, arguments), directory_option],
        capture_output=True,
        text=True,
    )
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stderr if expected_status else result.stdout


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, f"no result within {TIMEOUT_SECONDS} s"
        time.sleep(0.05)
    return result

"""A small federation on a real local cluster."""

import numpy as np

from blockfed import Client
from blockfed.testing import LocalCluster
from tests.support import run_blockfed, write_init_inputs

CONFIG = """
name = "control"

[rounds]
min_contributors = 2
max_staleness = 1

[retention]
recent_versions = 2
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
    config = CONFIG.format(leader_timeout_seconds=leader_timeout_seconds)
    tensors = {name: np.zeros(8, np.float32) for name in TENSOR_NAMES.values()}
    return write_init_inputs(directory, config, tensors)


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
    result = run_blockfed(*arguments, f"--directory={cluster.federation_directory}")
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stderr if expected_status else result.stdout

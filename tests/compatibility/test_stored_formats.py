"""What each release stored must open, whole, in this code."""

import shutil
import tarfile
from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.numpy import load_file

from blockfed import Client
from blockfed.client.connection import Connection
from blockfed.protocol.rpc import Peer, Role
from blockfed.protocol.versioning import PROTOCOL_VERSION
from blockfed.security.authority import CertificateAuthority
from blockfed.storage.records import read_record, write_record
from blockfed.testing import LocalCluster
from blockfed.torch.boundaries.storage import PrivateStore
from tests.support import wait_until

TIMEOUT = 120
# The stored steps of 1, 2 and 4 under Nesterov momentum 0.5, summed.
EXPECTED_OFFSETS = [0, 1.5, 4.75, 11.375]


def extract_fixture(name, directory):
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    return directory


def restart_on_stored_data(cluster, stored):
    """Give the cluster's nodes the stored data. Only their keys and ports are new."""
    for node in cluster.nodes:
        node.kill()
        shutil.copy(stored / "federation.json", node.directory)
    shutil.rmtree(cluster.replicas[0].data_directory)
    shutil.move(stored / "data", cluster.replicas[0].data_directory)
    for worker in cluster.workers:
        if (stored / worker.name).exists():
            shutil.copytree(stored / worker.name, worker.data_directory, dirs_exist_ok=True)
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_ready()


def connect_stored_site(cluster, directory, name, credential_id):
    authority = CertificateAuthority(cluster.federation_directory / "authority")
    authority.issue_credentials(Peer(Role.SITE, name, credential_id), directory)
    connection = read_record(directory / "connection.json", Connection)
    replicas = cluster.operator.connection.replicas
    write_record(directory / "connection.json", connection.replace(replicas=replicas))


@pytest.mark.parametrize(
    "fixture_name",
    [
        "format-1",
        "release-0.2.0",
        "release-0.3.0",
        "release-0.3.1",
        "release-0.4.0",
        "release-0.4.1",
    ],
)
def test_stored_directories_open_whole(tmp_path, fixture_name):
    """From 0.2.0 on, version 3 is right only if the update on the workers' disks counts too."""
    stored = extract_fixture(fixture_name, tmp_path / "stored")
    inputs = stored / "federation.toml", stored / "model.safetensors"

    with LocalCluster(*inputs, tmp_path, replica_count=1, worker_count=2) as cluster:
        restart_on_stored_data(cluster, stored)
        credential_id = (stored / "credential-id").read_text()
        connect_stored_site(cluster, stored / "site", "st-anne", credential_id)
        status = cluster.operator.get_status(TIMEOUT)
        assert (status.latest.number, status.is_paused) == (2, True)
        assert status.update_counts["refused"] == 1
        with Client(stored / "site") as client:
            (pending,) = client.pending_submissions
            progress = []
            client.fetch_version(timeout=TIMEOUT, on_progress=lambda *sizes: progress.append(sizes))
            assert progress[0][0] == progress[0][1], "the cache must supply every chunk"
            cluster.close_round(TIMEOUT)
            assert pending.wait(TIMEOUT).version_number == 3

        for number, offset in enumerate(EXPECTED_OFFSETS):
            cluster.operator.export_version(tmp_path / "export", number, timeout=TIMEOUT)
            tensors = load_file(tmp_path / "export")
            np.testing.assert_array_equal(tensors["shared.weight"], np.arange(300) + offset)
            assert tensors["shared.count"] == 7
        ledger = cluster.operator.get_record(1, TIMEOUT).ledger
        assert (ledger.updates[0].site, ledger.metrics) == ("st-anne", {"loss": 0.5})
        assert len(ledger.actions) >= 2
        get_status = cluster.operator.get_status
        wait_until(lambda: get_status(TIMEOUT).feature_level == PROTOCOL_VERSION, TIMEOUT)

    private_tensors = {"local.weight": torch.zeros(4)}
    PrivateStore(stored / "site").restore_tensors(private_tensors)
    assert private_tensors["local.weight"].tolist() == [1] * 4

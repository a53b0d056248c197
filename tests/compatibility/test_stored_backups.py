"""A backup that a release wrote must restore, whole, in this code."""

import json
import shutil
import tarfile
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

from blockfed.operator.audit import verify_history
from blockfed.protocol.evaluation import GET_EVALUATION
from blockfed.protocol.membership import LIST_SITES
from blockfed.protocol.operators import VersionNumber
from blockfed.protocol.rpc import Empty
from blockfed.server.cluster.backup import write_backup
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.deployment.federation import Federation
from blockfed.storage.records import read_record
from blockfed.testing import LocalCluster

TIMEOUT = 120


@pytest.mark.parametrize(
    "fixture_name",
    [
        "backup-0.1.0",
        "release-0.2.0",
        "release-0.3.0",
        "release-0.3.1",
        "release-0.4.0",
        "release-0.4.1",
    ],
)
def test_backup_restores_whole(tmp_path, fixture_name):
    """It has Nesterov steps of 1 and 2, an evaluation, a pin, a revocation and a setting."""
    stored = tmp_path / "stored"
    with tarfile.open(Path(__file__).with_name(f"{fixture_name}.tar.xz")) as archive:
        archive.extractall(stored, filter="data")
    inputs = stored / "federation.toml", stored / "model.safetensors"

    with LocalCluster(*inputs, tmp_path, replica_count=1, worker_count=1) as cluster:
        operator, data_directory = cluster.operator, cluster.replicas[0].data_directory
        for node in cluster.nodes:
            node.kill()
            shutil.copy(stored / "federation.json", node.directory)
        shutil.rmtree(data_directory)
        federation = read_record(stored / "federation.json", Federation)
        restored_number, new_number = restore_backup(
            stored / "backup", federation, data_directory, 2
        )
        for node in cluster.nodes:
            node.start()
        cluster.wait_until_ready()

        assert restored_number == 2
        digests = [operator.get_record(number, TIMEOUT).digest for number in range(3)]
        assert digests == json.loads((stored / "digests.json").read_text())
        for number, offset in ((1, 1.5), (new_number, 4.75)):
            operator.export_version(tmp_path / "export", number, timeout=TIMEOUT)
            weight = load_file(tmp_path / "export")["shared.weight"]
            np.testing.assert_array_equal(weight, np.arange(300) + offset)
        status = operator.get_status(TIMEOUT)
        assert (status.pinned_versions, status.settings.rounds.max_staleness) == ((1,), 3)
        states = {site.name: site.state for site in operator.call(LIST_SITES, Empty()).sites}
        assert states == {"b": "enrolled", "revoked": "revoked", "st-anne": "enrolled"}
        evaluation = operator.call(GET_EVALUATION, VersionNumber(number=1))
        assert evaluation.metrics["accuracy"].mean == 0.25
        assert not any(verify_history(operator, TIMEOUT).faults.values())
        assert write_backup(operator, stored / "backup", TIMEOUT).number == new_number

"""The operator's commands on versions that a replica holds only as steps."""

import numpy as np
from safetensors.numpy import load_file

from blockfed import Client
from blockfed.server.cluster.backup import write_backup
from blockfed.testing import LocalCluster
from blockfed.testing.faults.chunk_files import corrupt_chunk
from tests.control.harness import CONFIG, TENSOR_NAMES
from tests.control.test_restore import TIMEOUT, move_data_aside, restore_cluster
from tests.support import write_init_inputs

SETTINGS = {"rounds.min_contributors": 1, "encodings.download": "int4"}


def test_chained_versions_are_exported_rolled_back_and_restored(tmp_path):
    generator = np.random.default_rng(0)
    tensors = {name: np.zeros(20_000, np.float32) for name in TENSOR_NAMES.values()}
    paths = write_init_inputs(tmp_path, CONFIG.format(leader_timeout_seconds=3), tensors)

    def assert_exports(numbers):
        for number in numbers:
            operator.export_version(tmp_path / "export.safetensors", number, timeout=TIMEOUT)
            assert load_file(tmp_path / "export.safetensors")["trunk"].tobytes() == expected[number]
            (tmp_path / "export.safetensors").unlink()

    with LocalCluster(*paths, tmp_path, replica_count=1, worker_count=1) as cluster:
        operator, expected = cluster.operator, {}
        operator.change_settings(SETTINGS, TIMEOUT)
        with Client(cluster.enroll_site("site")) as client:
            version = client.fetch_version(timeout=TIMEOUT)
            for _ in range(4):
                trunk = version.tensors["trunk"] + generator.standard_normal(20_000, np.float32)
                client.submit_update(version, {"trunk": trunk}, {"trunk": 1}, timeout=TIMEOUT)
                version = client.fetch_version(cluster.close_round(), timeout=TIMEOUT)
                expected[version.number] = version.tensors["trunk"].tobytes()
        expected[operator.roll_back(3, TIMEOUT)] = expected[3]
        digest = operator.get_record(4, TIMEOUT).manifest.blocks["trunk"].chunks[0].digest
        snapshot_path = cluster.replicas[0].data_directory / "chunks" / digest
        assert not snapshot_path.exists()
        assert_exports([4, 5])
        write_backup(operator, tmp_path / "backup", TIMEOUT)

        initial_digest = operator.get_record(0, TIMEOUT).manifest.blocks["trunk"].chunks[0].digest
        survivor = move_data_aside(cluster, tmp_path / "survivor")
        corrupt_chunk(survivor, initial_digest)  # its steps then need the backup's copy

        restore_cluster(cluster, 5, survivor)
        assert not snapshot_path.exists()
        assert_exports([4, 5])

        move_data_aside(cluster, tmp_path / "unused")
        restore_cluster(cluster, 7)
        assert_exports([5])

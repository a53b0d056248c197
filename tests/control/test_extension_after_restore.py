"""Sites pin an extension, even one that a restore loses."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from blockfed.operator.extension import ExtensionRefusedError
from blockfed.server.cluster.backup import write_backup
from tests.control.harness import create_cluster
from tests.control.test_restore import TIMEOUT, move_data_aside, restore_cluster

BLOCK = '\n[[blocks]]\nname = "ecg"\ntensors = ["ecg.*"]\nmodalities = ["ecg"]\n'


def test_lost_block_returns_only_with_the_same_tensors(tmp_path):
    def extend_model(size):
        save_file({"ecg.weight": np.ones(size, np.float32)}, path := tmp_path / "new.safetensors")
        return cluster.operator.extend_model(config_path, path, TIMEOUT)

    with create_cluster(tmp_path, replica_count=1) as cluster:
        config = (cluster.federation_directory / "federation.toml").read_text()
        (config_path := tmp_path / "new.toml").write_text(config + BLOCK)
        write_backup(cluster.operator, tmp_path / "backup", TIMEOUT)
        extend_model(10)
        move_data_aside(cluster, tmp_path / "lost")
        restore_cluster(cluster, 5)

        with pytest.raises(ExtensionRefusedError, match=r"lost other blocks .*ecg"):
            extend_model(20)
        assert extend_model(10) > 5

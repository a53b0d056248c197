"""Sites pin an extension, even one that a restore loses."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from blockfed import Operator
from blockfed.operator.extension import ExtensionRefusedError
from blockfed.server.cluster.backup import write_backup
from tests.control.harness import create_cluster, run_command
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


def append_blocks(cluster, operator, directory, sizes):
    config = (cluster.federation_directory / "federation.toml").read_text()
    blocks = "".join(BLOCK.replace("ecg", name) for name in sizes)
    (config_path := directory / "new.toml").write_text(config + blocks)
    tensors = {f"{name}.weight": np.ones(size, np.float32) for name, size in sizes.items()}
    save_file(tensors, model_path := directory / "new.safetensors")
    return operator.extend_model(config_path, model_path, TIMEOUT)


@pytest.fixture
def restored_cluster(tmp_path):
    """The restore has lost a named operator's block `ecg` of 10 values."""
    with create_cluster(tmp_path, replica_count=1) as cluster:
        run_command(cluster, "operator", "add", "ann", tmp_path / "named", "--role", "operator")
        write_backup(cluster.operator, tmp_path / "backup", TIMEOUT)
        with Operator(tmp_path / "named") as operator:
            append_blocks(cluster, operator, tmp_path, {"ecg": 10})
        move_data_aside(cluster, tmp_path / "lost")
        restore_cluster(cluster, 5)
        yield cluster


def test_conflict_of_the_running_model_refuses_no_other_block(restored_cluster, tmp_path):
    number = append_blocks(restored_cluster, restored_cluster.operator, tmp_path, {"ecg": 20})

    with Operator(tmp_path / "named") as operator:
        assert append_blocks(restored_cluster, operator, tmp_path, {"ecg": 20, "mri": 5}) > number


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="docs/known-issues.md")
def test_lost_block_of_another_directory_returns_only_with_the_same_tensors(
    restored_cluster, tmp_path
):
    with pytest.raises(ExtensionRefusedError):
        append_blocks(restored_cluster, restored_cluster.operator, tmp_path, {"ecg": 20})

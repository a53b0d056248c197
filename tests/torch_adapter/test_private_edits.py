"""A private buffer that a new module has edited is not lost."""

import torch
from safetensors.torch import load_file
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import (
    join_federation,
    write_initial_model,
)
from tests.torch_adapter.step_model import TIMEOUT

PRIVATE_CONFIG = """
name = "private"
blocks = [
    { name = "shared", tensors = ["0.*"] },
    { name = "local", tensors = ["1.*"], private = true },
]
"""


def has_saved_tensor(directory, name, expected):
    """A progress file has a prefix before each name."""
    return any(
        key.endswith(name) and torch.equal(value, expected)
        for path in directory.glob("*.safetensors")
        for key, value in load_file(path).items()
    )


def test_private_edit_in_another_module_is_preserved(tmp_path):
    def run_job():
        for _ in join_federation(model, directory, timeout=TIMEOUT):
            model(torch.randn(8, 4)).tanh().sum().backward()
            torch.optim.SGD(model.parameters(), lr=0.01).step()
            break

    model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
    paths = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    paths[0].write_text(PRIVATE_CONFIG)
    write_initial_model(model, paths[1], paths[0])
    with LocalCluster(*paths, tmp_path / "cluster", replica_count=1, worker_count=1) as servers:
        directory = servers.enroll_site("site", [])
        run_job()
        assert has_saved_tensor(directory, "1.running_mean", model[1].running_mean)
        model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
        expected = model[1].running_mean.fill_(7).clone()
        for _ in join_federation(model, directory, timeout=TIMEOUT):
            break

    assert has_saved_tensor(directory, "1.running_mean", expected)

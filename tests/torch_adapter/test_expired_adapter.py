"""An adapter's merge in the last round of a hold that expires."""

import contextlib

import torch
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, write_initial_model
from tests.torch_adapter.step_model import COUNTS, TIMEOUT

CONFIG = """
name = "adapter"
rounds = { min_contributors = 1, max_staleness = 2, duration_seconds = 3600, max_norm_ratio = inf }
modalities.rare = { min_contributors = 2, has_tokens = false }
blocks = [
    { name = "common", tensors = ["head.*"] },
    { name = "rare", tensors = ["base.*", "down.*", "up.*"], modalities = ["rare"] },
]
"""


class AdaptedModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.base, self.head = nn.Linear(16, 16, bias=False), nn.Linear(16, 1)
        self.down, self.up = nn.Linear(16, 4, bias=False), nn.Linear(4, 16, bias=False)

    def forward(self, inputs):
        return self.head(self.base(inputs) + self.up(self.down(inputs)))

    @torch.no_grad()
    def compute_weight(self):
        return self.base.weight + self.up.weight @ self.down.weight

    @torch.no_grad()
    def restart_adapter(self):
        """Like ReLoRA, it preserves `compute_weight()`."""
        self.base.weight.copy_(self.compute_weight())
        self.up.weight.zero_()
        self.down.reset_parameters()


def test_expiry_after_an_adapter_restart_keeps_the_version_function(tmp_path):
    torch.manual_seed(0)
    paths = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(model := AdaptedModel(), paths[1], paths[0])
    version_weight, optimizer = model.compute_weight(), torch.optim.SGD(model.parameters(), 0.002)
    with LocalCluster(*paths, tmp_path / "cluster", replica_count=1, worker_count=1) as cluster:
        directory = cluster.enroll_site("site", modalities=["rare"])
        with contextlib.closing(join_federation(model, directory, timeout=TIMEOUT)) as loop:
            for round_index in range(3):
                (training_round := next(loop)).resume_progress()
                for inputs in torch.randn(5, 32, 16):
                    optimizer.zero_grad()
                    (model(inputs) - inputs[:, :1]).square().mean().backward()
                    optimizer.step()
                    training_round.finish_step(COUNTS, example_count=32)
                if round_index == 2:
                    model.restart_adapter()
                assert training_round.submit(COUNTS)
                cluster.close_round(TIMEOUT)
                training_norm = (model.compute_weight() - version_weight).norm()
            next(loop).resume_progress()

            assert (model.compute_weight() - version_weight).norm() <= training_norm

"""In each layout, the layer that reads tokens is held with few reports and advances with many."""

import re

import pytest
import torch
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, record_batch, write_initial_model

CONFIG = """
name = "layouts"
cluster = { batch_delay_seconds = 0.02 }
blocks = [
    { name = "frozen", tensors = ["frozen.*"], modalities = ["report"] },
    { name = "prompt", tensors = ["prompt.*"], modalities = ["report"] },
    { name = "encoder", tensors = ["first.*", "lstm.*"], modalities = ["report"] },
    { name = "slide", tensors = ["slide.*", "sex.*"], modalities = ["pathology"] },
    { name = "head", tensors = ["head.*"], modalities = ["pathology", "report"] },
    { name = "fusion", tensors = ["fusion.*"] },
]
"""
# The reports of each site, the sites that train the first layer, and the held blocks.
ROUNDS = [
    (16, 3, {"prompt", "encoder", "head", "fusion"}),
    (4096, 3, {"prompt", "encoder"}),
    (8192, 1, {"encoder"}),
    (8192, 3, set()),
]


class MixedModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.frozen = nn.Sequential(nn.Embedding(256, 4), nn.Linear(4, 4)).requires_grad_(False)
        self.prompt, self.sex = nn.Embedding(2, 4), nn.Embedding(2, 64)
        self.first, self.lstm = nn.Linear(4, 4), nn.LSTM(4, 64)  # with 256 gate rows
        self.slide, self.fusion, self.head = nn.Linear(4, 64), nn.Linear(64, 4), nn.Linear(4, 1)

    def forward(self, report_count):
        tokens = self.frozen(torch.randint(256, (2, report_count))) + self.prompt.weight[:, None]
        slides = self.slide(torch.randn(report_count, 4)) + self.sex.weight[0]
        return self.head(self.fusion(self.lstm(self.first(tokens))[0][-1] + slides))


@pytest.mark.parametrize("has_modalities", [True, False])
def test_held_blocks_advance_at_their_thresholds(tmp_path, has_modalities):
    torch.manual_seed(0)
    model, config_text, modalities = MixedModel(), CONFIG, ["pathology", "report"]
    if not has_modalities:
        config_text, modalities = re.sub(r", modalities = \[.*\]", "", CONFIG), []
    config_path, model_path = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    config_path.write_text(config_text)
    write_initial_model(model, model_path, config_path)
    with LocalCluster(
        config_path, model_path, tmp_path, replica_count=1, worker_count=1
    ) as cluster:
        sites = [cluster.enroll_site(f"site-{index}", modalities) for index in range(3)]
        for report_count, trainer_count, expected_blocks in ROUNDS:
            for index, site in enumerate(sites):
                (site / "progress.safetensors").unlink(missing_ok=True)  # of the held blocks
                for training_round in join_federation(model, site, timeout=60):
                    model.first.requires_grad_(index < trainer_count)
                    record_batch(
                        model, {"report": [True] * report_count, "pathology": [True] * 20000}
                    )
                    model.zero_grad()
                    (model(report_count) - 1).square().mean().backward()
                    torch.optim.SGD(model.parameters(), lr=0.01).step()
                    assert training_round.submit({"report": report_count, "pathology": 20000})
                    break

            blocks = cluster.operator.get_record(cluster.close_round()).ledger.blocks

            del blocks["frozen"]
            if not has_modalities and report_count < 8192:
                expected_blocks = set(blocks)
            assert {name for name in blocks if not blocks[name].step_norm} == expected_blocks
            assert all(blocks[name].hold_reason == "too_few_examples" for name in expected_blocks)

"""`AmbiguousTrainingError` at the end of a continuous job loses no block's steps."""

import sys

import pytest
import torch
from safetensors.torch import load_file
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import AmbiguousTrainingError, join_continuously, write_initial_model
from tests.support import wait_until
from tests.torch_adapter.step_model import TIMEOUT

CONFIG = """
name = "ambiguous"
rounds = { min_contributors = 1, duration_seconds = 3600, max_norm_ratio = inf }
blocks = [
    { name = "report_encoder", tensors = ["report.*"], modalities = ["report"] },
    { name = "slide_encoder", tensors = ["slide.*"], modalities = ["slide"] },
    { name = "fusion", tensors = ["fusion.*"], modalities = ["report", "slide"] },
]
"""
COUNTS = {"report": 100, "slide": 100}
STEP_COUNT = 4


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.report, self.slide, self.fusion = nn.Linear(8, 8), nn.Linear(8, 8), nn.Linear(8, 8)

    def forward(self, reports, slides):
        return self.fusion(self.report(reports) + self.slide(slides))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("ambiguous")
    paths = directory / "federation.toml", directory / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(Model(), paths[1], paths[0])
    with LocalCluster(*paths, directory / "cluster", replica_count=1, worker_count=1) as cluster:
        yield cluster


def train_on_zero_slides(model, directory, cause):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    model.slide.compile(backend="eager")
    options = {"steps_per_round": STEP_COUNT if cause == "snapshot" else None, "timeout": TIMEOUT}
    with join_continuously(model, directory, COUNTS, **options) as site:
        for _ in range(STEP_COUNT):
            optimizer.zero_grad()
            model(torch.randn(8, 8), torch.zeros(8, 8)).square().mean().backward()
            optimizer.step()
            site.finish_step()
        if cause == "snapshot":
            wait_until(site.finish_step, TIMEOUT)
        elif cause == "exit":
            sys.exit(0)


@pytest.mark.parametrize("cause", ["exit", "end_of_block", "snapshot"])
def test_ambiguous_blocks_are_saved_and_the_others_are_sent(cluster, cause):
    model, directory = Model(), cluster.enroll_site(cause, list(COUNTS))
    with pytest.raises(SystemExit if cause == "exit" else AmbiguousTrainingError):
        train_on_zero_slides(model, directory, cause)
    updates = cluster.operator.get_record(cluster.close_round(TIMEOUT)).ledger.updates

    assert [list(update.example_counts) for update in updates] == [["report_encoder"]]
    saved = load_file(directory / "unsubmitted.safetensors")
    assert torch.equal(saved["slide.bias"], model.slide.bias)
    assert torch.equal(saved["fusion.weight"], model.fusion.weight)
    assert not torch.equal(saved["report.weight"], model.report.weight)  # it would count twice


def test_fusion_block_omits_no_encoder_of_its_other_modality(cluster):
    model, directory = Model(), cluster.enroll_site("fixed_row", list(COUNTS))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    with (  # noqa: PT012
        pytest.raises(AmbiguousTrainingError) as error_info,
        join_continuously(model, directory, COUNTS, timeout=TIMEOUT) as site,
    ):
        for _ in range(12):
            optimizer.zero_grad()
            model(torch.randn(1, 8), torch.arange(8.0)[None]).square().mean().backward()
            optimizer.step()
            site.finish_step(example_count=1)

    assert error_info.value.blocks == ["fusion", "slide_encoder"]
    assert cluster.operator.get_status().update_counts.get("accepted") == 1
    (update,) = cluster.operator.get_record(cluster.close_round(TIMEOUT)).ledger.updates
    assert list(update.example_counts) == ["report_encoder"]

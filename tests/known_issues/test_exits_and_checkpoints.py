"""Values that a job drops, and real data that raises. See README.md and docs/known-issues.md."""

import contextlib
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.utils.checkpoint import checkpoint

from blockfed.testing import LocalCluster
from blockfed.torch import (
    AmbiguousTrainingError,
    join_continuously,
    join_federation,
    write_initial_model,
)
from blockfed.torch.declarations.declaration import BlockSelector
from tests.torch_adapter.models import observe_round
from tests.torch_adapter.step_model import TIMEOUT
from tests.torch_adapter.test_ambiguous_exit import COUNTS, Model, cluster  # noqa: F401
from tests.torch_adapter.test_layer_inputs import ALL_BLOCKS, Site

ENCODER_CONFIG = """
name = "encoder"
blocks = [
    { name = "report", tensors = ["report.*"], modalities = ["report"] },
    { name = "xray", tensors = ["xray.*"], modalities = ["xray"] },
]
"""
PRIVATE_CONFIG = """
name = "private"
blocks = [
    { name = "shared", tensors = ["0.*"] },
    { name = "local", tensors = ["1.*"], private = true },
]
"""


def expect_failure(reason, error_type=AssertionError):
    return pytest.mark.xfail(strict=True, raises=error_type, reason=reason)


def has_saved_tensor(directory, name, expected):
    """A progress file has a prefix before each name."""
    return any(
        key.endswith(name) and torch.equal(value, expected)
        for path in directory.glob("*.safetensors")
        for key, value in load_file(path).items()
    )


@expect_failure("a file with the ambiguous block would contain the pending update too")
def test_exit_beside_a_pending_update_saves_an_ambiguous_block(cluster):  # noqa: F811
    model, directory = Model(), cluster.enroll_site("pending", list(COUNTS))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    model.slide.compile(backend="eager")
    with join_continuously(model, directory, COUNTS, steps_per_round=4, timeout=TIMEOUT) as site:
        for step in range(8):  # the snapshot after step 4 has only the report encoder
            optimizer.zero_grad()
            reports, slides = torch.randn(8, 8), torch.zeros(8, 8)
            outputs = model.report(reports) if step < 4 else model(reports, slides)
            outputs.square().mean().backward()
            optimizer.step()
            site.finish_step()

    if not has_saved_tensor(directory, "report.bias", model.report.bias):
        pytest.fail("the exit did not save the steps of report_encoder")
    assert has_saved_tensor(directory, "slide.bias", model.slide.bias)


@expect_failure("only a reused module's parameters are recognized")
def test_private_buffer_edit_between_two_jobs_is_preserved(tmp_path):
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
        if not has_saved_tensor(directory, "1.running_mean", model[1].running_mean):
            pytest.fail("the first job did not save running_mean")
        expected = model[1].running_mean.fill_(7).clone()
        for _ in join_federation(model, directory, timeout=TIMEOUT):
            is_kept = torch.equal(model[1].running_mean, expected)
            break

    assert is_kept or has_saved_tensor(directory, "1.running_mean", expected)


class PositionEncoder(nn.Module):
    def __init__(self):
        super().__init__()
        self.position, self.dropout, self.norm = nn.Linear(1, 8), nn.Dropout(0.1), nn.LayerNorm(8)
        self.attention = nn.TransformerEncoderLayer(8, 2, 16, batch_first=True)
        self.output = nn.Linear(8, 8)

    def forward(self, series):
        features = self.dropout(series + self.position(torch.linspace(0, 1, 5).view(1, 5, 1)))
        features = checkpoint(self.attention, features, use_reentrant=True)
        return self.output(self.norm(features)).mean(1)


class RecurrentEncoder(nn.Module):
    def __init__(self):
        super().__init__()
        self.initial_state, self.cell = nn.Linear(8, 8), nn.GRUCell(8, 8)

    def forward(self, series):
        state = self.initial_state(torch.ones(len(series), 8))
        for rows in series.unbind(1):
            state = self.cell(rows, state)
        return state


@expect_failure("a reentrant checkpoint's inputs are not followed", AmbiguousTrainingError)
def test_data_in_nested_checkpoints_is_declared():
    def train_model(model):
        optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
        for _ in range(10):
            optimizer.zero_grad()
            series = torch.randn(8, 5, 8, requires_grad=True)
            outputs = checkpoint(model.xray, series, use_reentrant=False)
            outputs = model.report(torch.randn(8, 8)) + outputs
            (outputs - torch.randn(8, 8)).square().mean().backward()
            optimizer.step()

    torch.manual_seed(0)
    model = nn.ModuleDict({"report": nn.Linear(8, 8), "xray": PositionEncoder()})
    with contextlib.closing(BlockSelector()) as selector:
        options = {"selector": selector, "example_count": 100}
        blocks = observe_round(model, train_model, ENCODER_CONFIG, **options)

    assert blocks == {"report", "xray"}


def declare_compiled_blocks():
    torch.manual_seed(0)
    site = Site(encoder := RecurrentEncoder())
    encoder.compile(backend="aot_eager")
    return site.declare_blocks(lambda x, _: encoder(x), torch.randn(10, 8, 5, 8))


@expect_failure("a compiled layer's constant input resembles a placeholder", AmbiguousTrainingError)
def test_compiled_cell_with_a_constant_initial_state_is_declared():
    """In a new process, because an earlier test's unclosed selector can fail the compilation."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        assert executor.submit(declare_compiled_blocks).result() == ALL_BLOCKS

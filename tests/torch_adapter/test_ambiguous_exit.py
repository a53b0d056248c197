"""`AmbiguousTrainingError` at the end of a continuous job loses no block's steps."""

import copy
import sys

import pytest
import torch
from safetensors.torch import load_file
from torch import nn

from blockfed import Client
from blockfed.testing import LocalCluster
from blockfed.torch import AmbiguousTrainingError, join_continuously, write_initial_model
from blockfed.torch.loops.progress import PROGRESS_FILE_NAME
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


@pytest.mark.parametrize("mode", ["compile", "dropout"])
def test_exit_sends_no_other_encoder_that_was_not_seen_to_read_data(tmp_path, mode):
    """The fusion block is ambiguous by the zeros of "xray". No sign shows the row of "slide"."""

    class FusionModel(nn.ModuleDict):
        def forward(self, report, slide, xray):
            slide = self.slide_head(nn.functional.dropout(self.slide(slide), 0.2))
            return self.fusion(self.report(report) + slide + self.xray_head(self.xray(xray).tanh()))

    modalities = ["report", "slide", "xray"]
    blocks = {x: [x] for x in modalities} | {f"{x}_head": [x] for x in modalities[1:]}
    config = CONFIG.partition("blocks")[0] + "".join(
        f'[[blocks]]\nname = "{name}_block"\ntensors = ["{name}.*"]\nmodalities = {keys}\n'
        for name, keys in (blocks | {"fusion": modalities}).items()
    )
    torch.manual_seed(0)
    model = FusionModel({name: nn.Linear(8, 8) for name in (*blocks, "fusion")})
    forward = torch.compile(model, backend="eager") if mode == "compile" else model
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    paths = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    paths[0].write_text(config)
    write_initial_model(model, paths[1], paths[0])
    with LocalCluster(*paths, tmp_path / "cluster", replica_count=1, worker_count=1) as servers:
        directory, counts = servers.enroll_site("site", modalities), dict.fromkeys(modalities, 100)
        with (  # noqa: PT012
            pytest.raises(AmbiguousTrainingError) as error_info,
            join_continuously(model, directory, counts, timeout=TIMEOUT) as site,
        ):
            for _ in range(12):
                optimizer.zero_grad()
                inputs = torch.randn(1, 8), torch.arange(8.0)[None] / 8, torch.zeros(1, 8)
                forward(*inputs).square().mean().backward()
                optimizer.step()
                site.finish_step(example_count=1)
        with Client(directory) as client:
            update_count = len(client.pending_submissions)

        assert "fusion_block" in error_info.value.blocks
        assert update_count == (mode == "dropout")
        if update_count:
            (update,) = servers.operator.get_record(servers.close_round(TIMEOUT)).ledger.updates
            assert list(update.example_counts) == ["report_block"]
    saved = load_file(directory / "unsubmitted.safetensors")
    assert torch.equal(saved["slide.weight"], model.slide.weight)


@pytest.mark.parametrize("is_merged", [False, True])
def test_ambiguous_blocks_beside_a_pending_update_are_saved(cluster, is_merged):
    model, directory = Model(), cluster.enroll_site(f"pending_{int(is_merged)}", list(COUNTS))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    model.slide.compile(backend="eager")
    with join_continuously(model, directory, COUNTS, steps_per_round=4, timeout=TIMEOUT) as site:
        base = copy.deepcopy(model.state_dict())
        for step_index in range(8):  # the snapshot after step 4 has only the report encoder
            optimizer.zero_grad()
            reports, slides = torch.randn(8, 8), torch.zeros(8, 8)
            outputs = model.report(reports) if step_index < 4 else model(reports, slides)
            outputs.square().mean().backward()
            optimizer.step()
            site.finish_step()
        expected = copy.deepcopy(model.state_dict())
        if is_merged:
            site.wait_for_upload()
            number = cluster.close_round(TIMEOUT)
            wait_until(lambda: site.finish_step() or site.base_version == number, TIMEOUT)
    if not is_merged:
        progress = load_file(directory / PROGRESS_FILE_NAME)
        saved_biases = [value for key, value in progress.items() if key.endswith("report.bias")]
        assert any(torch.equal(value, expected["report.bias"]) for value in saved_biases)
        cluster.close_round(TIMEOUT)
        with join_continuously(model, directory, COUNTS, timeout=TIMEOUT):
            pass  # it sends the steps that the first job has carried
    (update,) = cluster.operator.get_record(cluster.close_round(TIMEOUT)).ledger.updates

    assert list(update.example_counts) == ["report_encoder"]
    saved = load_file(directory / "unsubmitted.safetensors")
    assert torch.equal(saved["slide.bias"], expected["slide.bias"])
    assert torch.equal(saved["fusion.weight"], expected["fusion.weight"])
    assert torch.equal(saved["report.weight"], base["report.weight"])  # it would count twice

"""An evaluation, in `on_version` or elsewhere, leaves training as it would be without it."""

import contextlib
import signal
import time
import uuid

import pytest
import torch
from schedulefree import ScheduleFreeWrapper, SGDScheduleFree
from torch import distributed, nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.testing import assert_close

from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, write_initial_model
from blockfed.torch.module.evaluation_state import preserve_training_state
from tests.torch_adapter.models import copy_state
from tests.torch_adapter.step_model import TIMEOUT, wait_for_merge
from tests.torch_adapter.test_federation import fetch_state

CONFIG = """
name = "evaluation"
model = { frozen_statistics = ["*"] }
rounds = { min_contributors = 1, max_norm_ratio = inf }
blocks = [{ name = "all", tensors = ["*"] }]
"""
STEP_COUNT = 4


class MergingLinear(nn.Linear):
    """Like `loralib.Linear`, it adds its adapter to the frozen weight in evaluation mode."""

    def __init__(self):
        super().__init__(4, 8)
        self.adapter = nn.Parameter(torch.full_like(self.weight, 0.5))
        self.weight.requires_grad_(False)
        self.is_merged = False

    def train(self, mode=True):
        if self.is_merged == mode:
            self.weight.data += -self.adapter.data if mode else self.adapter.data
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, inputs):
        return super().forward(inputs) + (0 if self.is_merged else inputs @ self.adapter.T)


def build_model():
    torch.manual_seed(0)
    model = nn.Sequential(MergingLinear(), nn.BatchNorm1d(8), nn.Linear(8, 1))
    model(3 * torch.randn(16, 4))  # pretrained statistics
    model.register_buffer("scale", torch.rand(4), persistent=False)
    return model


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("evaluation")
    paths = directory / "federation.toml", directory / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(build_model(), paths[1], paths[0])
    with LocalCluster(*paths, directory / "cluster", replica_count=1, worker_count=1) as cluster:
        yield cluster


def train_two_versions(cluster, create_optimizer, evaluate_model):
    """Return the last version, and the module's values in its evaluation."""
    cluster.close_round(TIMEOUT)
    cluster.operator.roll_back(0, TIMEOUT)
    model, inputs, evaluated = build_model(), torch.randn(16, 4), {}
    optimizer, directory = create_optimizer(model), cluster.enroll_site(uuid.uuid4().hex)

    def evaluate_version(site):
        evaluate_model(model, optimizer)
        evaluated.update(copy_state(model))

    with join_continuously(
        model,
        directory,
        {"all": 16},
        steps_per_round=STEP_COUNT,
        on_version=evaluate_version if evaluate_model else None,
        timeout=TIMEOUT,
    ) as site:
        for _ in range(2):
            for _ in range(STEP_COUNT):
                getattr(optimizer, "train", model.train)()  # as the Hugging Face Trainer does
                optimizer.zero_grad()
                model(inputs * model.scale).square().mean().backward()
                optimizer.step()
                site.finish_step()
            site.wait_for_upload()
            wait_for_merge(site, cluster.close_round(TIMEOUT))
    assert model[1].training
    return fetch_state(cluster.enroll_site(uuid.uuid4().hex)), evaluated


def create_sgd(model):
    return torch.optim.SGD([x for x in model.parameters() if x.requires_grad], lr=0.1)


def evaluate_in_bfloat16(model, optimizer):
    model.bfloat16().float()


@pytest.mark.parametrize(
    "evaluate_model", [lambda model, _: model.eval(), evaluate_in_bfloat16], ids=["mode", "cast"]
)
def test_modes_and_buffers_are_restored(cluster, evaluate_model):
    expected, _ = train_two_versions(cluster, create_sgd, None)

    actual, _ = train_two_versions(cluster, create_sgd, evaluate_model)

    assert_close(actual, expected)


@pytest.mark.parametrize(
    "create_optimizer",
    [
        lambda model: SGDScheduleFree(create_sgd(model).param_groups[0]["params"], lr=0.1),
        lambda model: ScheduleFreeWrapper(create_sgd(model)),
    ],
    ids=["optimizer", "wrapper"],
)
def test_schedule_free_optimizer_evaluates_the_version_and_repeats_nothing(
    cluster, create_optimizer
):
    expected, _ = train_two_versions(cluster, create_optimizer, None)

    actual, evaluated = train_two_versions(cluster, create_optimizer, lambda _, x: x.eval())

    assert_close(actual, expected)
    assert_close(evaluated["2.weight"], actual["2.weight"])


def test_forward_pass_leaves_no_module_unsharded(tmp_path):
    """The next load would take the optimizer's shards, which are then in no module, for masters."""
    with contextlib.ExitStack() as stack:
        distributed.init_process_group("gloo", f"file://{tmp_path}/store", rank=0, world_size=1)
        stack.callback(distributed.destroy_process_group)
        model = fully_shard(build_model(), mesh=init_device_mesh("cpu", (1,)))
        shard_ids = list(map(id, model.parameters()))

        with preserve_training_state(model), torch.no_grad():
            model(torch.randn(16, 4))
            assert list(map(id, model.parameters())) != shard_ids

        assert list(map(id, model.parameters())) == shard_ids


def train_step(model):
    optimizer = create_sgd(model.train())
    optimizer.zero_grad()
    model(torch.randn(16, 4)).square().mean().backward()
    optimizer.step()


def validate_model(model, phase):
    model.train(phase == "entry")
    if phase == "sigterm":
        signal.raise_signal(signal.SIGTERM)
        time.sleep(TIMEOUT)  # until SystemExit


def run_round(model, directory, phase, has_copy):
    with contextlib.closing(join_federation(model, directory, timeout=TIMEOUT)) as rounds:
        training_round = next(rounds)
        train_step(model)
        if has_copy:
            training_round.copy_progress()
        validate_model(model, phase)
        training_round.submit({"all": 16})


def run_block(model, directory, phase, has_copy):
    with join_continuously(model, directory, {"all": 16}, timeout=TIMEOUT) as site:
        train_step(model)
        site.finish_step()
        if has_copy:
            site.copy_progress()
        validate_model(model, phase)


@pytest.mark.parametrize("has_copy", [False, True])
@pytest.mark.parametrize("run_job", [run_round, run_block])
@pytest.mark.parametrize("phase", ["entry", "exit", "sigterm"])
def test_merged_adapter_enters_no_update(cluster, run_job, phase, has_copy):
    cluster.close_round(TIMEOUT)
    cluster.operator.roll_back(0, TIMEOUT)
    model, directory = build_model(), cluster.enroll_site(uuid.uuid4().hex)
    initial = copy_state(model)

    with contextlib.suppress(SystemExit):
        run_job(model.train(phase != "entry"), directory, phase, has_copy)
    assert model[0].is_merged == (phase != "entry")
    with join_continuously(build_model(), directory, {"all": 16}, timeout=TIMEOUT):
        pass  # it sends saved progress
    cluster.close_round(TIMEOUT)

    state = fetch_state(directory)
    assert_close(state["0.weight"], initial["0.weight"])
    is_dropped = phase == "sigterm" and not has_copy  # unmerging leaves rounding errors
    assert torch.equal(state["0.adapter"], initial["0.adapter"]) == is_dropped


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_torchscript_module_keeps_its_buffers():
    model = torch.jit.script(nn.BatchNorm1d(4))
    buffer = model.running_var

    with preserve_training_state(model):
        model.eval().double().float()

    assert model.training
    assert model.running_var is buffer

"""Training that a loop loses, or lets a program undo. See docs/known-issues.md."""

import contextlib

import pytest
import torch

from blockfed.errors import ConfigurationError
from blockfed.torch import StaleWeightsError, join_federation, register_load_hook
from blockfed.torch.tensors.constants import ConstantCheck
from tests.torch_adapter.conftest import federation, shared_federation  # noqa: F401
from tests.torch_adapter.optimizers import Lookahead
from tests.torch_adapter.step_model import StepModel, train_steps
from tests.torch_adapter.test_interruptions import (
    FINISHED_VALUES,
    commit_values,
    interrupt_job,
    join_interrupted_job,
    signal_handlers,  # noqa: F401
    swap_average,
)
from tests.torch_adapter.test_program_edits import (
    COUNTS,
    STEP_SIZE,
    EditFederation,
    create_model,
    enter_round,
    run_two_rounds,
    take_steps,
)
from tests.torch_adapter.test_resume import run_round
from tests.torch_adapter.test_schedule_free import PRIVATE_BLOCKS, create_trainer, take_weight_steps

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


@pytest.mark.parametrize("is_custom_step", [False, True])
def test_loss_that_pulls_toward_old_weights_undoes_no_version(tmp_path, is_custom_step):
    class ProximalSGD(torch.optim.Optimizer):
        def step(self):
            model.weight.data.sub_(model.weight.grad, alpha=0.01).lerp_(old_weight, 0.02)

    model = create_model(weight=(16, 16))
    old_weight = model.weight.detach().clone()
    with EditFederation(tmp_path, model) as edits:
        with enter_round(model, edits.cluster.enroll_site("other", ["report"])) as training_round:
            take_steps(model.weight, 100)
            training_round.submit(COUNTS)
        edits.commit_steps()
        with (
            contextlib.suppress(StaleWeightsError),
            enter_round(model, edits.site_directory) as training_round,
        ):
            optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
            optimizer = ProximalSGD(model.parameters(), {}) if is_custom_step else optimizer
            for _ in range(100):
                optimizer.zero_grad()
                penalty = 0 if is_custom_step else (model.weight - old_weight).square()
                (penalty - STEP_SIZE * model.weight).sum().backward()
                optimizer.step()
            training_round.submit(COUNTS)

        assert edits.commit_steps()["weight"].mean() > 90


def test_steps_without_an_optimizer_keep_the_held_training(tmp_path):
    model = create_model(weight=(16, 16))

    steps = run_two_rounds(tmp_path, model, lambda _: model.weight.data.add_(4 * STEP_SIZE))

    assert steps == {"weight": 8}


def test_average_of_a_tiny_tensor_keeps_its_held_training(tmp_path):
    def train_model(is_held):
        start = model.bias.detach().clone()
        take_steps(model.weight, 4)
        take_steps(model.bias, 4)
        if not is_held:
            model.bias.data.lerp_(start, 0.5)

    model = create_model(weight=(16, 16), bias=(2,))

    with contextlib.suppress(ConfigurationError):
        assert run_two_rounds(tmp_path, model, train_model) == {"weight": 8, "bias": 6}


def test_older_average_beside_a_load_hook_keeps_the_held_training(tmp_path):
    def train_model(is_held):
        start = model.weight.detach().clone()
        take_steps(model.weight, 4)
        if not is_held:
            model.weight.data.lerp_(start, 0.5)

    register_load_hook(model := create_model(weight=(16, 16)), lambda *_: None)

    with contextlib.suppress(ConfigurationError):
        assert run_two_rounds(tmp_path, model, train_model) == {"weight": 6}


def test_older_average_beside_slow_weights_keeps_the_held_training(tmp_path):
    def train_model(is_held):
        start = model.weight.detach().clone()
        take_steps(model.weight, 4, optimizer)
        if not is_held:
            model.weight.data.lerp_(start, 0.5)

    model = create_model(weight=(16, 16))
    optimizer = Lookahead([model.weight], STEP_SIZE)
    optimizer.alpha = 1  # so that each step has the full size

    with contextlib.suppress(ConfigurationError):
        assert run_two_rounds(tmp_path, model, train_model) == {"weight": 6}


def test_checkpoint_in_a_part_of_the_iterate_undoes_no_version(tmp_path):
    model, optimizer = create_trainer(20)
    optimizer.train()
    checkpoint = (iterate := optimizer.state[model.weight]["z"]).clone()
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as edits:
        with enter_round(model, edits.site_directory) as training_round:
            take_weight_steps(model, optimizer, 50)
            training_round.submit(COUNTS | {"trunk": 100})
        earlier_steps = edits.commit_steps()["weight"]
        with (
            contextlib.suppress(ConfigurationError, StaleWeightsError),
            enter_round(model, edits.site_directory) as training_round,
        ):
            iterate[:4] = checkpoint[:4]
            take_weight_steps(model, optimizer, 5)
            training_round.submit(COUNTS | {"trunk": 100})

        assert (edits.commit_steps()["weight"] >= earlier_steps).all()


def test_undone_merges_of_a_long_round_are_no_change():
    """PEFT's layer for `nn.MultiheadAttention` merges its adapter in each forward pass."""
    torch.manual_seed(0)
    layer = torch.nn.Linear(128, 128, dtype=torch.bfloat16).requires_grad_(False)
    (check := ConstantCheck(layer, ["weight"])).record_load(())
    for _ in range(1000):
        delta = layer.weight.std() * torch.randn_like(layer.weight)
        layer.weight.add_(delta).sub_(delta)
        check.count_step()
        check.count_rewrites()

    assert not check.list_changes()


@pytest.mark.xfail(strict=True, raises=StaleWeightsError, reason="docs/known-issues.md")
def test_centering_in_16_bits_is_not_stale(tmp_path):
    def train_model(_):
        optimizer = torch.optim.SGD([model.weight], 0.01)
        for _ in range(40):
            model.weight.grad = gradient
            optimizer.step()
            model.weight.data -= model.weight.data.mean(1, keepdim=True)

    model = create_model(weight=(16, 16))
    model.weight.data -= model.weight.data.mean(1, keepdim=True)
    gradient = -(1 + model.weight.data.sign() + torch.rand(16, 16)).bfloat16()

    assert run_two_rounds(tmp_path, model, train_model, dtype=torch.bfloat16)


def test_held_steps_within_max_staleness_outlast_the_oldest(federation):  # noqa: F811
    directory = federation.enroll_site()
    for index in range(3):  # step 0 then exceeds `max_staleness`, and step 1 does not
        run_round(directory, [index])
        federation.commit_updates()

    with contextlib.closing(join_federation(model := StepModel(), directory)) as loop:
        next(loop).resume_progress()

        assert model.rare[1] != 0


def test_sigterm_in_a_validation_that_swaps_weights_keeps_the_steps(federation):  # noqa: F811
    model, directory = StepModel(), federation.enroll_site()
    model.rare.requires_grad_(False)
    with join_interrupted_job(model, directory) as site:
        train_steps(site, model, [0, 1])
        swap_average(model)
        interrupt_job("SIGTERM")

    assert commit_values(federation, directory) == (FINISHED_VALUES, FINISHED_VALUES)

"""A schedule-free optimizer's `train` and `eval` move the weights, but lose no training."""

import contextlib
import sys

import pytest
import torch
from safetensors.torch import load_file
from schedulefree import AdamWScheduleFree

from blockfed.torch import join_continuously
from tests.torch_adapter.step_model import TIMEOUT
from tests.torch_adapter.test_program_edits import (
    COUNTS,
    STEP_SIZE,
    EditFederation,
    create_model,
    enter_round,
    take_steps,
)

PRIVATE_BLOCKS = """
    { name = "trunk", tensors = ["weight"], modalities = ["report"] },
    { name = "local", tensors = ["local"], private = true },
"""


def create_trainer(earlier_step_count, momentum=0.9):
    """The distance between the modes grows with `earlier_step_count`."""
    model = create_model(weight=(16, 16), local=(16,))
    optimizer = AdamWScheduleFree(model.parameters(), lr=STEP_SIZE, betas=(momentum, 0.999))
    model.local.grad = torch.ones(16)
    train_round(model, optimizer, earlier_step_count)
    return model, optimizer


def train_round(model, optimizer, step_count):
    optimizer.train()
    take_steps(model.weight, step_count, optimizer)
    optimizer.eval()


LOW_MOMENTUM = pytest.mark.xfail(raises=AssertionError, strict=True, reason="it exceeds MAX_SHARE")


@pytest.mark.parametrize(
    ("earlier_step_count", "momentum"),
    [(20, 0.9), (600, 0.9), pytest.param(600, 0.6, marks=LOW_MOMENTUM)],
)
def test_held_rounds_equal_uninterrupted_training(tmp_path, caplog, earlier_step_count, momentum):
    model, optimizer = create_trainer(earlier_step_count, momentum)
    with EditFederation(tmp_path, model, 2, PRIVATE_BLOCKS) as federation:
        for step_count, is_held in [(10, True), (0, True), (10, False)]:
            with enter_round(model, federation.site_directory) as training_round:
                train_round(model, optimizer, step_count)
                training_round.submit(COUNTS)
            if not is_held:
                federation.submit_peer_update()
            steps = federation.commit_steps()

    start, end = (
        create_trainer(earlier_step_count + n, momentum)[0].weight.detach() for n in (0, 20)
    )
    assert torch.allclose(2 * steps["weight"], (end - start) / STEP_SIZE, atol=0.05)
    assert "uncounted training" not in caplog.text


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the loop reads the current mode")
@pytest.mark.parametrize("ending", ["return", "exit", "snapshot"])
def test_evaluation_mode_sends_no_backward_step(tmp_path, ending):
    model, optimizer = create_trainer(600)
    optimizer.train()
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        directory, start = federation.site_directory, model.weight.detach().clone()
        options = {"steps_per_round": 1 if ending == "snapshot" else None, "timeout": TIMEOUT}
        with (
            contextlib.suppress(SystemExit),
            join_continuously(model, directory, COUNTS, **options) as site,
        ):
            take_steps(model.weight, 10, optimizer)
            expected_steps = (model.weight.detach() - start) / STEP_SIZE
            optimizer.eval()
            evaluated_weight = model.weight.detach().clone()
            site.finish_step()
            if ending == "exit":
                sys.exit(0)
        steps = federation.commit_steps()

    assert torch.allclose(steps["weight"], expected_steps, atol=0.01)
    assert torch.allclose(model.weight, evaluated_weight, atol=1e-6)
    assert torch.equal(load_file(directory / "private.safetensors")["local"], model.local)


def test_replaced_optimizer_stays_in_evaluation_mode(tmp_path):
    model, optimizer = create_trainer(600)
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        start = model.weight.detach().clone()
        with join_continuously(model, federation.site_directory, COUNTS, timeout=TIMEOUT) as site:
            train_round(model, optimizer, 1)
            take_steps(model.weight, 10, _later_optimizer := torch.optim.SGD([model.weight], 0.01))
            site.finish_step()
            expected_steps = (model.weight.detach() - start) / STEP_SIZE

        assert torch.allclose(federation.commit_steps()["weight"], expected_steps, atol=0.01)

"""Edits beyond `max_local_epochs` never lift the limit, and count no step twice."""

import pytest
import torch

from blockfed.errors import ConfigurationError
from tests.torch_adapter.step_model import TIMEOUT
from tests.torch_adapter.test_program_edits import (
    COUNTS,
    STEP_SIZE,
    EditFederation,
    create_adapter_model,
    enter_round,
)


def merge_adapter(model, index):
    """The sum of the base and the adapter stays the same."""
    if index % 4 == 1:
        model.base.data += model.adapter.data
        model.adapter.data.zero_()


def merge_with_a_new_nonzero_adapter(model, index):
    if index % 4 == 1:
        new_values = 0.1 * torch.randn_like(model.adapter)
        model.base.data += model.adapter.data - new_values
        model.adapter.data.copy_(new_values)


def update_teacher(model, index):
    model.base.data[12:].lerp_(model.adapter.data[12:], 0.01)


def train_round(model, training_round, edit_model, loop_kind):
    """Step `i` trains row `i` through master weights, and the limit is 3 steps."""
    master = model.adapter.detach().clone().requires_grad_()
    optimizer = torch.optim.SGD([master], lr=STEP_SIZE)
    for index in range(10):
        if loop_kind == "skips limited blocks" and training_round.limited_blocks:
            break
        master.data.copy_(model.adapter)
        master.grad = torch.zeros_like(master)
        master.grad[index] = -1
        optimizer.step()
        model.adapter.data.copy_(master)
        if loop_kind == "edits before finish_step":
            edit_model(model, index)
        training_round.finish_step(COUNTS, example_count=34)
        if loop_kind != "edits before finish_step":
            edit_model(model, index)


@pytest.mark.parametrize(
    "edit_model", [merge_adapter, merge_with_a_new_nonzero_adapter, update_teacher]
)
@pytest.mark.parametrize("loop_kind", ["skips limited blocks", "edits before finish_step"])
def test_edits_beyond_the_limit_raise_until_the_loop_follows_a_remedy(
    tmp_path, edit_model, loop_kind
):
    with EditFederation(tmp_path, model := create_adapter_model()) as federation:
        federation.cluster.operator.change_settings({"training.max_local_epochs": 1}, TIMEOUT)
        with enter_round(model, federation.site_directory) as training_round:
            train_round(model, training_round, edit_model, "edits after finish_step")
            with pytest.raises(ConfigurationError, match="limited_blocks"):
                training_round.submit(COUNTS)
        with enter_round(model := create_adapter_model(), federation.site_directory) as next_round:
            train_round(model, next_round, edit_model, loop_kind)
            next_round.submit(COUNTS)
        steps = sum(federation.commit_steps().values())

    assert steps.mean(1)[:12].round().tolist() == [1] * 3 + [0] * 9

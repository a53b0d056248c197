"""Undoing a step beyond `max_local_epochs` does not undo a part of an adapter's merge."""

import pytest
import torch

from tests.torch_adapter.step_model import TIMEOUT
from tests.torch_adapter.test_program_edits import (
    COUNTS,
    STEP_SIZE,
    EditFederation,
    create_adapter_model,
    enter_round,
)


def run_limited_round(tmp_path, model, edit_model, is_edit_in_step):
    """Step `i` trains row `i` through master weights, and the limit is 3 steps."""
    with EditFederation(tmp_path, model) as federation:
        federation.cluster.operator.change_settings({"training.max_local_epochs": 1}, TIMEOUT)
        with enter_round(model, federation.site_directory) as training_round:
            master = model.adapter.detach().clone().requires_grad_()
            optimizer = torch.optim.SGD([master], lr=STEP_SIZE)
            for index in range(12):
                master.grad = torch.zeros_like(master)
                master.grad[index] = -1
                optimizer.step()
                model.adapter.data.copy_(master)
                if is_edit_in_step:
                    edit_model(index, master)
                training_round.finish_step(COUNTS, example_count=34)
                if not is_edit_in_step:
                    edit_model(index, master)
            model.adapter.data[-1] += STEP_SIZE
            training_round.submit(COUNTS)
        return {name: x.mean(1)[:12].round() for name, x in federation.commit_steps().items()}


@pytest.mark.parametrize("is_adapter_zero", [True, False])
@pytest.mark.parametrize("is_edit_in_step", [False, True])
def test_periodic_merges_count_no_step_twice(tmp_path, is_edit_in_step, is_adapter_zero):
    def merge_adapter(index, master):
        if index % 4 == 3:
            model.base.data += model.adapter.data - start
            model.adapter.data.copy_(start)
            master.data.copy_(start)

    start = (model := create_adapter_model(is_adapter_zero)).adapter.detach().clone()

    steps = run_limited_round(tmp_path, model, merge_adapter, is_edit_in_step)

    expected_steps = [int(x < 3 or (is_edit_in_step and x % 4 == 3)) for x in range(12)]
    assert (steps["base"] + steps["adapter"]).tolist() == expected_steps


@pytest.mark.parametrize("is_edit_in_step", [False, True])
def test_update_of_a_teacher_does_not_lift_the_limit(tmp_path, is_edit_in_step):
    def update_teacher(*_):
        model.base.data.lerp_(model.adapter.data, 0.01)

    model = create_adapter_model()

    steps = run_limited_round(tmp_path, model, update_teacher, is_edit_in_step)

    assert steps["adapter"].tolist() == [1] * 3 + [0] * 9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_merge_with_a_new_nonzero_adapter_counts_no_step_twice(tmp_path):
    def merge_adapter(index, master):
        """The sum of the base and the adapter stays the same."""
        if index % 4 == 3:
            new_values = start + index * STEP_SIZE
            model.base.data += model.adapter.data - new_values
            model.adapter.data.copy_(new_values)
            master.data.copy_(new_values)

    start = (model := create_adapter_model(False)).adapter.detach().clone()

    steps = run_limited_round(tmp_path, model, merge_adapter, is_edit_in_step=True)

    assert set((steps["base"] + steps["adapter"]).tolist()) <= {0, 1}

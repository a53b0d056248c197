"""Optimizers skip the blocks that are at their limit."""

from functools import partial

import pytest
from torch.optim import LBFGS, SGD, AdamW

from blockfed.torch import join_continuously
from blockfed.torch.loops import step_mask
from blockfed.torch.loops.step_mask import mask_steps
from tests.torch_adapter.step_model import TIMEOUT, StepModel

BLOCKS = {name: name for name in ("common", "rare", "local")}
STEP_CALLS = {
    "no closure": lambda optimizer, closure: (closure(), optimizer.step())[0],
    "positional closure": lambda optimizer, closure: optimizer.step(closure),
    "keyword closure": lambda optimizer, closure: optimizer.step(closure=closure),
}


def train_step(model, optimizer, call="no closure"):
    def compute_gradients():
        optimizer.zero_grad()
        (loss := model(0)).backward()
        return loss

    return STEP_CALLS[call](optimizer, compute_gradients)


def test_steps_beyond_the_limit_leave_the_optimizer_state_unchanged(federation):
    optimizer = AdamW((model := StepModel()).parameters())
    directory, options = federation.enroll_site(), {"steps_per_round": 1, "timeout": TIMEOUT}
    with join_continuously(model, directory, {"rare": 8}, **options) as site:
        for _ in range(7):
            train_step(model, optimizer)
            site.finish_step()
    train_step(model, optimizer)  # the exit ends the limit
    federation.commit_updates()

    step_counts = {name: optimizer.state[value]["step"] for name, value in model.named_parameters()}
    assert step_counts == {"common": 4, "rare": 4, "local": 8}


@pytest.mark.parametrize("call", STEP_CALLS)
@pytest.mark.parametrize("masked_blocks", [{"rare"}, set(BLOCKS)], ids=["one", "all"])
@pytest.mark.parametrize("options", [{}, {"foreach": True}, {"fused": True}], ids=str)
def test_masked_block_keeps_its_values_and_its_gradient(call, masked_blocks, options):
    optimizer = AdamW((model := StepModel()).parameters(), **options)
    with mask_steps(model, BLOCKS, lambda: masked_blocks):
        assert train_step(model, optimizer, call) == 0

    for name, parameter in model.named_parameters():
        assert parameter.grad[0] == -1
        assert bool(parameter[0]) == (parameter in optimizer.state) == (name not in masked_blocks)


def test_reusable_id_of_a_replaced_parameter_is_not_masked():
    with mask_steps(model := StepModel(), BLOCKS, lambda: {"common", "rare"}):
        model.rare = StepModel().rare

        assert step_mask._masks[-1]() == {id(model.common)}


class CustomOptimizer(SGD):
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.data -= parameter.grad


def create_optimizer_with_hook(register_hook, parameters):
    def clip_gradients(optimizer, *_):
        for parameter in optimizer.param_groups[0]["params"]:
            parameter.grad.clamp_(-1, 1)

    register_hook(optimizer := SGD(parameters), clip_gradients)
    return optimizer


@pytest.mark.parametrize(
    "create_optimizer",
    [
        CustomOptimizer,
        partial(create_optimizer_with_hook, SGD.register_step_pre_hook),
        partial(create_optimizer_with_hook, SGD.register_step_post_hook),
        LBFGS,
    ],
)
def test_optimizer_that_may_need_every_gradient_is_not_masked(create_optimizer):
    optimizer = create_optimizer((model := StepModel()).parameters())
    call = "positional closure" if create_optimizer is LBFGS else "no closure"
    with mask_steps(model, BLOCKS, lambda: {"rare"}):
        train_step(model, optimizer, call)

    assert model.rare[0] > 0

"""A program's own weight average, which it copies into the module before it submits."""

import contextlib

import pytest
import torch
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn

from blockfed.torch import StaleWeightsError, register_load_hook
from blockfed.torch.declarations.declaration import BlockSelector
from tests.torch_adapter.test_weight_copies import Site


def train_and_load_average(site, average, optimizer, step_count, compute_loss=None):
    for _ in range(step_count):
        site.train(optimizer, 1, compute_loss)
        average.update_parameters(site.model)
    site.model.load_state_dict(average.module.state_dict())


@pytest.mark.parametrize("is_continuous", [False, True])
def test_average_with_a_small_stale_share_raises_unless_a_hook_restarts_it(is_continuous):
    site = Site(is_continuous)
    optimizer = torch.optim.Adam(site.model.parameters(), lr=3e-3)
    average = AveragedModel(site.model, multi_avg_fn=get_ema_multi_avg_fn(0.9))

    def restart_average(name, change):
        average.module.state_dict()[name].copy_(site.model.state_dict()[name])

    with register_load_hook(site.model, restart_average):
        for _ in range(3):
            site.load_version(0.05)
            train_and_load_average(site, average, optimizer, 21)
            site.verify()

    site.load_version(0.1)
    train_and_load_average(site, average, optimizer, 21)  # 11% of the average precedes the load
    with pytest.raises(StaleWeightsError, match="register_load_hook"):
        site.verify()


def test_average_of_the_steps_since_the_load_passes():
    site = Site(is_continuous=False)
    optimizer, optimum = torch.optim.SGD(site.model.parameters(), lr=0.3), site.copy_state()
    version = site.load_version()
    targets = iter([optimum] * 20 + [version] * 20)

    def compute_loss():
        target = next(targets)
        return sum(
            (x - target[name]).square().sum() / 2 for name, x in site.model.named_parameters()
        )

    train_and_load_average(site, AveragedModel(site.model), optimizer, 40, compute_loss)

    site.verify()


@pytest.mark.parametrize("edit", [lambda x: x.clamp(-0.1, 0.1), lambda x: 0.5 * x])
def test_shrinking_the_weights_in_every_round_passes(edit):
    site = Site(is_continuous=False)
    optimizer = torch.optim.Adam(site.model.parameters(), lr=1e-4)
    for _ in range(4):
        site.load_version()
        site.train(optimizer, 5)
        site.model.load_state_dict({name: edit(x) for name, x in site.copy_state().items()})
        site.verify()


@pytest.mark.parametrize("is_stale", [False, True])
def test_scaling_differs_from_a_jump_to_a_state_with_smaller_elements(is_stale):
    site = Site(is_continuous=False)
    earlier_state = site.load_version()
    version = {name: x * (1.2 + 0.1 * torch.rand_like(x)) for name, x in earlier_state.items()}
    site.load_state(version)
    site.train(torch.optim.Adam(site.model.parameters(), lr=1e-4), 5)
    site.model.load_state_dict(
        {
            name: x.lerp(earlier_state[name], 0.5) if is_stale else 0.9 * x
            for name, x in site.copy_state().items()
        }
    )

    with pytest.raises(StaleWeightsError) if is_stale else contextlib.nullcontext():
        site.verify()


def test_stale_average_with_a_short_lag_raises():
    site = Site(is_continuous=False)
    optimizer = torch.optim.Adam(site.model.parameters(), lr=1e-4)
    average = AveragedModel(site.model, multi_avg_fn=get_ema_multi_avg_fn(0.6))
    site.load_version(0.05)
    train_and_load_average(site, average, optimizer, 8)
    site.verify()
    site.load_version(0.05)
    train_and_load_average(site, average, optimizer, 8)

    with pytest.raises(StaleWeightsError):
        site.verify()


def test_handwritten_momentum_toward_the_local_optimum_passes():
    site = Site(is_continuous=False)
    optimizer, version = torch.optim.SGD(site.model.parameters(), lr=1e-2), site.load_version()
    for _ in range(3):
        for _ in range(8):
            start = site.copy_state()
            site.train(optimizer, 1)
            for name, value in site.model.state_dict().items():
                value.lerp_(start[name], -0.5)
        site.verify()
        state = site.copy_state()
        version = site.load_state({name: x.lerp(state[name], 0.25) for name, x in version.items()})


@pytest.mark.parametrize(("scale", "is_declared"), [(0, False), (1e-4, True)])
def test_frozen_block_is_declared_only_beyond_accumulated_rounding(scale, is_declared):
    site, selector = Site(is_continuous=False), BlockSelector()
    version = site.load_version()
    for value in site.model.requires_grad_(False).parameters():
        average = value.clone()
        for _ in range(50):
            average = 0.999 * average + (1 - 0.999) * value
        value.copy_(average + scale * torch.randn_like(value))

    with contextlib.closing(selector):
        selector.start_round(site.binding)
        selection = selector.select_blocks(site.binding, version.__getitem__, {"all": 1})

    assert bool(selection.example_counts) == is_declared

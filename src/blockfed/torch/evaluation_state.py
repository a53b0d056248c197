"""Undoes what an evaluation in `on_version` leaves in a module and its optimizers."""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor, nn

from blockfed.torch.dp_guard import allow_changes
from blockfed.torch.optimizers import find_mode_switches
from blockfed.torch.statistics import get_requested_mode


@contextlib.contextmanager
def preserve_training_state(model: nn.Module) -> Iterator[None]:
    """The body loads and evaluates a version. A load must follow, because a mode moves weights.

    Schedule-free optimizers start the body in evaluation mode, so that a call of their `eval`
    leaves the version in the module.
    """
    modes = [(module, get_requested_mode(module)) for module in model.modules()]
    buffers = [(module, *item) for module, _ in modes for item in module._buffers.items()]
    optimizer_modes = [(x, _get_optimizer_mode(x)) for x in find_mode_switches(model)]
    for optimizer, _ in optimizer_modes:
        _set_optimizer_mode(model, optimizer, False)
    try:
        yield
    finally:
        for module, _ in modes:
            if hasattr(module, "_get_fsdp_state"):  # a forward pass leaves FSDP2's root unsharded
                module.reshard()  # type: ignore[operator]
        for module, name, buffer in buffers:
            _restore_buffer(module, name, buffer)
        for module, is_training in modes:  # parents first, because `train` recurses
            if get_requested_mode(module) != is_training:
                module.train(is_training)  # an override may unmerge an adapter or clear a cache
            if get_requested_mode(module) != is_training:
                module.training = is_training
        for optimizer, is_training in optimizer_modes:
            _set_optimizer_mode(model, optimizer, is_training)


@torch.no_grad()
def _restore_buffer(module: nn.Module, name: str, original: Tensor | None) -> None:
    """A cast or a move replaces each buffer, while loads and captured graphs use the original."""
    current = module._buffers.get(name)
    if original is None or current is None or current is original:
        return
    if all(getattr(current, key) == getattr(original, key) for key in ("shape", "dtype", "device")):
        dtypes = (torch.bfloat16, torch.float16) if original.is_floating_point() else ()
        casts = (original.to(dtype).to(current) for dtype in (original.dtype, *dtypes))
        if not any(torch.equal(current, values) for values in casts):
            original.copy_(current)
        module._buffers[name] = original


def _get_optimizer_mode(optimizer: Any) -> bool:
    return bool(vars(optimizer).get("train_mode", optimizer.param_groups[0].get("train_mode")))


def _set_optimizer_mode(model: nn.Module, optimizer: Any, is_training: bool) -> None:
    if _get_optimizer_mode(optimizer) != is_training:
        with allow_changes(model):
            optimizer.train() if is_training else optimizer.eval()

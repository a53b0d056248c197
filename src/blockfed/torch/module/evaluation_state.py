"""Keeps what an evaluation leaves in a module and its optimizers out of loads and updates."""

import contextlib
import functools
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Any, TypeVar, cast

import torch
from torch import Tensor, nn

from blockfed.torch.module.statistics import get_requested_mode
from blockfed.torch.optim.schedule_free import enter_modes

Item = TypeVar("Item")
Method = TypeVar("Method", bound=Callable[..., Any])


@contextlib.contextmanager
def enter_training_mode(model: nn.Module) -> Iterator[None]:
    """Put the layers that override `train` into training mode, while blockfed uses their tensors.

    In evaluation mode, such a layer may have merged an adapter into its weight, or cached a result.
    """
    layers = [
        module
        for module in model.modules()
        if type(module).train is not nn.Module.train and list(module.parameters(recurse=False))
        if not get_requested_mode(module)
    ]
    modes = [(module, get_requested_mode(module)) for x in layers for module in x.modules()]
    try:
        for layer in layers:
            layer.train(True)
        yield
    finally:
        _restore_modes(modes)


def use_training_mode(method: Method) -> Method:
    """Run a method of an object with a `_model` inside `enter_training_mode`."""

    @functools.wraps(method)
    def run_method(self: Any, *args: Any, **kwargs: Any) -> Any:
        with enter_training_mode(self._model):
            return method(self, *args, **kwargs)

    return cast(Method, run_method)


def advance_in_training_mode(
    model: nn.Module, items: Generator[Item, None, None]
) -> Generator[Item, None, None]:
    """Yield `items`, whose generator runs and closes inside `enter_training_mode`."""
    try:
        while True:
            with enter_training_mode(model):
                item = next(items, None)
            if item is None:
                return
            yield item
    finally:
        with enter_training_mode(model):
            items.close()


@contextlib.contextmanager
def preserve_training_state(model: nn.Module) -> Iterator[None]:
    """The body loads and evaluates a version. A load must follow, because a mode moves weights.

    Schedule-free optimizers start the body in evaluation mode, so that a call of their `eval`
    leaves the version in the module.
    """
    modes = [(module, get_requested_mode(module)) for module in model.modules()]
    buffers = [(module, *item) for module, _ in modes for item in module._buffers.items()]
    try:
        with enter_modes(model, False, set(map(id, model.parameters()))):
            yield
    finally:
        for module, _ in modes:
            if hasattr(module, "_get_fsdp_state"):  # a forward pass leaves FSDP2's root unsharded
                module.reshard()  # type: ignore[operator]
        for module, name, buffer in buffers:
            _restore_buffer(module, name, buffer)
        _restore_modes(modes)


def _restore_modes(modes: Iterable[tuple[nn.Module, bool]]) -> None:
    for module, is_training in modes:  # parents first, because `train` recurses
        if get_requested_mode(module) != is_training:
            module.train(is_training)  # an override may unmerge an adapter or clear a cache
        if get_requested_mode(module) != is_training:
            module.training = is_training


@torch.no_grad()
def _restore_buffer(module: nn.Module, name: str, original: Tensor | None) -> None:
    """A cast or a move replaces each buffer, while loads and captured graphs use the original."""
    current = dict(module._buffers.items()).get(name)  # TorchScript's mapping has no `get`
    if original is None or current is None or current is original:
        return
    if all(getattr(current, key) == getattr(original, key) for key in ("shape", "dtype", "device")):
        dtypes = (torch.bfloat16, torch.float16) if original.is_floating_point() else ()
        casts = (original.to(dtype).to(current) for dtype in (original.dtype, *dtypes))
        if not any(torch.equal(current, values) for values in casts):
            original.copy_(current)
        module._buffers[name] = original

"""Keeps the steps beyond a block's limit out of the optimizer's state.

Restoring the block's values is not enough: Adam's moments of those steps would scale the steps that
count in the next round. See journal/overtraining.md.

PyTorch's optimizers skip a parameter without a gradient, so the gradient is removed during `step`.
"""

import contextlib
import weakref
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import LBFGS
from torch.optim.optimizer import (
    Optimizer,
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)

from blockfed.torch.module.binding import ModelBinding
from blockfed.torch.optim.optimizers import is_builtin_optimizer
from blockfed.torch.optim.steps import is_capturing_graph, list_parameters

_Arguments = tuple[tuple[Any, ...], dict[str, Any]]

_masks: list[Callable[[], set[int]]] = []  # each returns the IDs of the parameters to skip
_removed_gradients: weakref.WeakKeyDictionary[Optimizer, list[tuple[Tensor, Tensor | None]]] = (
    weakref.WeakKeyDictionary()
)


def find_parameter_blocks(binding: ModelBinding) -> dict[str, str]:
    """Return the block of each shared parameter, by its path in the module."""
    tensors = binding.schema.tensors
    blocks = {id(value): tensors[name].block for name, value in binding.shared_tensors.items()}
    parameters = binding.model.named_parameters()
    return {path: blocks[id(value)] for path, value in parameters if id(value) in blocks}


@contextlib.contextmanager
def mask_steps(
    model: nn.Module, blocks_by_path: Mapping[str, str], get_blocks: Callable[[], Collection[str]]
) -> Iterator[None]:
    """Make optimizers skip the blocks in `get_blocks()`, which must be equal on all ranks."""
    blocks = {id(value): blocks_by_path.get(path) for path, value in model.named_parameters()}
    # Another parameter may reuse the ID of one that the program has replaced.
    live = weakref.WeakValueDictionary({id(value): value for value in model.parameters()})

    def list_masked_ids() -> set[int]:
        masked_blocks = get_blocks()
        return {key for key in live if blocks[key] in masked_blocks} if masked_blocks else set()

    _masks.append(list_masked_ids)
    try:
        yield
    finally:
        _masks.remove(list_masked_ids)


def is_elementwise_optimizer(optimizer: Optimizer) -> bool:
    return is_builtin_optimizer(optimizer) and not isinstance(optimizer, LBFGS)


def can_skip_parameters(optimizer: Optimizer) -> bool:
    """Other code may need every gradient, and a captured step would skip in all its replays."""
    has_hooks = optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks
    return is_elementwise_optimizer(optimizer) and not has_hooks and not is_capturing_graph()


def _start_step(
    optimizer: Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]
) -> _Arguments | None:
    if torch.compiler.is_compiling():
        return None
    _removed_gradients.pop(optimizer, None)  # of a step that raised
    masked_ids = {key for list_masked_ids in tuple(_masks) for key in list_masked_ids()}
    if not masked_ids or not can_skip_parameters(optimizer):
        return None

    def remove_gradients(loss: object = None) -> object:
        parameters = [value for value in list_parameters(optimizer) if id(value) in masked_ids]
        _removed_gradients[optimizer] = [(parameter, parameter.grad) for parameter in parameters]
        for parameter in parameters:
            parameter.grad = None
        return loss

    if closure := (args[1] if len(args) > 1 else kwargs.get("closure")):  # computes the gradients
        return args[:1], kwargs | {"closure": lambda: remove_gradients(closure())}
    remove_gradients()
    return None


def _restore_gradients(optimizer: Optimizer, *_: object) -> None:
    if not torch.compiler.is_compiling():
        for parameter, gradient in _removed_gradients.pop(optimizer, ()):
            parameter.grad = gradient


register_optimizer_step_pre_hook(_start_step)
register_optimizer_step_post_hook(_restore_gradients)

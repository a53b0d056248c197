"""Shows that ranks whose calls are unknown had this rank's placeholder too.

A weight's gradient is a product with its layer's input. It is averaged over the ranks, and so it is
a matrix of rank 1 only if they all had the same input in every example.
"""

import torch
from torch import Tensor
from torch.optim.optimizer import Optimizer

from blockfed.torch.declarations.inputs import BlockCalls, InputKind, InputLog
from blockfed.torch.optim.steps import is_capturing_graph, observe_steps

MAX_RESIDUAL = 0.01  # relative to the gradient's norm; above the rounding of bfloat16


class FixedGradients:
    """It reads one gradient of a block in each step, until this rank has data for that block."""

    def __init__(self, input_log: InputLog) -> None:
        self._input_log = input_log
        self._has_variation: dict[str, Tensor] = {}  # by block; reading synchronizes the device
        observe_steps(self)

    def start_round(self) -> None:
        self._has_variation = {}

    def is_fixed(self, block: str) -> bool:
        has_variation = self._has_variation.get(block, True)
        return _has_only_fixed_inputs(self._input_log.blocks[block]) and not has_variation

    @torch.no_grad()
    def record_step(self, _: Optimizer) -> None:
        if not self._input_log.has_other_ranks or is_capturing_graph():
            return
        for block, calls in list(self._input_log.blocks.items()):
            if _has_only_fixed_inputs(calls) and (matrix := _find_gradient(calls)) is not None:
                flag = _has_several_directions(matrix)
                self._has_variation[block] = flag | self._has_variation.get(block, flag).to(flag)


def _has_only_fixed_inputs(calls: BlockCalls) -> bool:
    return max(calls.input_kinds, default=InputKind.DATA) < InputKind.ACTIVATION


def _find_gradient(calls: BlockCalls) -> Tensor | None:
    """Return that of the first trainable matrix, with a row for each of several input channels."""
    parameters = (x for module in calls.modules.values() for x in module.parameters())
    gradient = next((x.grad for x in parameters if x.requires_grad and x.ndim > 1), None)
    if type(gradient) is not Tensor or gradient.is_sparse or not gradient.numel():
        return None
    matrix = (gradient.transpose(0, 1) if gradient.shape[1] > 1 else gradient).flatten(1)
    return matrix.float() if min(matrix.shape) > 1 else None


def _has_several_directions(matrix: Tensor) -> Tensor:
    squared_norms = matrix.square().sum(1)
    row = matrix.index_select(0, squared_norms.argmax().view(1))
    projections: Tensor = (matrix * (row / row.norm())).sum(1)
    return projections.square().sum() < (1 - MAX_RESIDUAL**2) * squared_norms.sum()

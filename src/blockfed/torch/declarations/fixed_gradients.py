"""Shows that ranks whose calls are unknown had this rank's placeholder too.

A weight's gradient is a product with its layer's input. It is averaged over the ranks, and so it is
a matrix of rank 1 if they all had the same input in every example. Its input direction then also
stays the same, unlike that of a rank 1 that only the output's gradient causes.
"""

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.torch.declarations.inputs import BlockCalls, InputKind, InputLog
from blockfed.torch.optim.steps import is_capturing_graph, observe_steps

MAX_RESIDUAL = 0.01  # relative to the gradient's norm; above the rounding of bfloat16
MAX_DIRECTION_CHANGE = 0.1  # the sine of the angle between two steps' inputs


class FixedGradients:
    """It reads one gradient of a block in each step, until this rank has data for that block."""

    def __init__(self, input_log: InputLog) -> None:
        self._input_log = input_log
        self._has_variation: dict[str, Tensor] = {}  # by block; reading synchronizes the device
        self._directions: dict[str, Tensor] = {}  # by block, of its last step's input
        observe_steps(self)

    def start_round(self) -> None:
        self._has_variation, self._directions = {}, {}

    def is_fixed(self, block: str) -> bool:
        has_variation = self._has_variation.get(block, True)
        return _has_only_fixed_inputs(self._input_log.blocks[block]) and not has_variation

    @torch.no_grad()
    def record_step(self, _: Optimizer) -> None:
        if not self._input_log.has_other_ranks or is_capturing_graph():
            return
        for block, calls in list(self._input_log.blocks.items()):
            if _has_only_fixed_inputs(calls) and (matrix := _find_gradient(calls)) is not None:
                flag, direction = _fit_direction(matrix)
                if (previous := self._directions.get(block, direction)).shape == direction.shape:
                    cosine = (previous.to(direction) * direction).sum()
                    flag |= cosine.square() < 1 - MAX_DIRECTION_CHANGE**2
                self._directions[block] = direction
                self._has_variation[block] = flag | self._has_variation.get(block, flag).to(flag)


def _has_only_fixed_inputs(calls: BlockCalls) -> bool:
    return max(calls.input_kinds, default=InputKind.DATA) < InputKind.ACTIVATION


def _find_gradient(calls: BlockCalls) -> Tensor | None:
    """Return that of the first trainable matrix, with a row for each input channel or index."""
    for module in (x for called in calls.modules.values() for x in called.modules()):
        for parameter in module.parameters(recurse=False):
            if not parameter.requires_grad or sum(size > 1 for size in parameter.shape) < 2:
                continue  # such as a class token
            gradient = parameter.grad
            if type(gradient) is not Tensor or gradient.is_sparse:
                return None
            if isinstance(module, nn.Embedding | nn.EmbeddingBag):
                return gradient.float()
            if gradient.shape[1] > 1:
                return gradient.transpose(0, 1).flatten(1).float()
            return gradient.flatten(1).T.float()
    return None


def _fit_direction(matrix: Tensor) -> tuple[Tensor, Tensor]:
    """Return whether the rank of `matrix` is above 1, and the unit vector of its columns."""
    squared_norms = matrix.square().sum(1)
    row = matrix.index_select(0, squared_norms.argmax().view(1))
    projections: Tensor = (matrix * (row / row.norm())).sum(1)
    has_residual = projections.square().sum() < (1 - MAX_RESIDUAL**2) * squared_norms.sum()
    return has_residual, projections / projections.norm()

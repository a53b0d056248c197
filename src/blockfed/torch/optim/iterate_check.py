"""Finds a checkpoint that was copied into a schedule-free optimizer's existing iterates.

It changes most elements of an iterate. Clamping changes few, and pruning zeroes the parameter too.
"""

import torch
from torch import Tensor
from torch.optim.optimizer import Optimizer

from blockfed.torch.optim.optimizers import WeightCopy
from blockfed.torch.optim.weight_copies import register_copies
from blockfed.torch.tensors.arrays import get_local_values

TENSOR_COUNT = 16  # a checkpoint replaces every iterate, so the largest few suffice
ELEMENT_COUNT = 251
MIN_EDIT_COUNT = 8  # clamping may change all elements of a smaller tensor


class IterateCheck:
    """Samples of this rank's iterates, which each load shifts as it does the iterates."""

    def __init__(self) -> None:
        self._samples: list[WeightCopy] = []
        self._has_edit: Tensor | bool = False  # reading a tensor synchronizes its device
        register_copies(self, self._samples)

    @property
    def has_samples(self) -> bool:
        return bool(self._samples)

    @property
    def has_edit(self) -> bool:
        return bool(self._has_edit)

    def select_samples(self, pairs: list[tuple[Tensor, Tensor]]) -> None:
        """`pairs` has parameters with their iterates."""
        self._samples.clear()
        for parameter, iterate in sorted(pairs, key=lambda x: -x[0].numel())[:TENSOR_COUNT]:
            values = get_local_values(iterate).reshape(-1)
            stride = len(values) // ELEMENT_COUNT + 1
            self._samples.append(WeightCopy(parameter, values[::stride].clone(), True, 0, stride))

    def record_samples(self, optimizer: Optimizer) -> None:
        for sample, values in self._read_samples(optimizer):
            sample.values.copy_(values)

    def compare_samples(self, optimizer: Optimizer) -> None:
        for sample, values in self._read_samples(optimizer):
            is_equal = torch.isclose(sample.values, values.to(sample.values), 0, 0, equal_nan=True)
            weights = sample.select_elements(get_local_values(sample.parameter))
            edit_count = (~is_equal & ((values != 0) | (weights != 0))).count_nonzero()
            has_edit = edit_count >= max(len(values) // 2 + 1, MIN_EDIT_COUNT)
            self._has_edit = has_edit | _move_flag(self._has_edit, has_edit)

    def _read_samples(self, optimizer: Optimizer) -> list[tuple[WeightCopy, Tensor]]:
        states = ((x, optimizer.state.get(x.parameter, {})) for x in self._samples)
        return [
            (sample, sample.select_elements(get_local_values(state["z"])))
            for sample, state in states
            if "z" in state
        ]


def _move_flag(flag: Tensor | bool, target: Tensor) -> Tensor | bool:
    return flag.to(target.device) if isinstance(flag, Tensor) else flag

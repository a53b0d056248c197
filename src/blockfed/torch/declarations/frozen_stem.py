"""Identifies by value a frozen stem's output in an activation, whose graph has no edge to it."""

from typing import Any

import torch
from torch import Tensor

from blockfed.torch.declarations.arguments import is_readable
from blockfed.torch.declarations.observed_graph import (
    find_operand_parameters,
    mark_single_operand_observed,
)
from blockfed.torch.tensors.arrays import compute_checksum

FLOAT_DTYPES = (torch.float16, torch.bfloat16, torch.float32, torch.float64)


class FrozenOutput:
    """The output of a call that had only constant arguments and no trainable parameter."""

    def __init__(self, block: str, value: Tensor) -> None:
        self.block, self._value, self._checksum = block, value, compute_checksum(value)
        self._is_matched = False

    def mark_activation(self, activation: Any) -> bool:
        """Mark this output as an observed operand of `activation`, and return whether one matched.

        Each row must be exactly the learned tokens followed by this output's row, plus at most one
        position parameter, as in a vision transformer. An earlier match, before dropout, counts.
        """
        self._is_matched = self._is_matched or (
            self._is_only_input(activation) and mark_single_operand_observed(activation)
        )
        return self._is_matched

    def _is_only_input(self, activation: Any) -> bool:
        if not (_is_float_batch(activation) and activation.shape[0] == self._value.shape[0]):
            return False
        parameters = list(find_operand_parameters([activation]))
        tensors = self._value, *parameters
        return (
            bool(parameters)
            and all(_has_float_values(x) and x.device == activation.device for x in tensors)
            and self._has_only_tokens(activation.detach().flatten(1), parameters)
            and int(compute_checksum(self._value)) == int(self._checksum)
        )

    def _has_only_tokens(self, rows: Tensor, parameters: list[torch.nn.Parameter]) -> bool:
        patches = self._value.detach().flatten(1)
        size, parameter_size = patches.shape[1], sum(x.numel() for x in parameters)
        suffix, prefix_size = rows[:, -size:], rows.shape[1] - size
        if parameter_size == prefix_size:
            return torch.equal(suffix, patches.to(suffix))
        return any(
            torch.equal(suffix, (patches + x.detach().flatten()[-size:]).to(suffix))
            for x in parameters
            if x.numel() in (size, rows.shape[1]) and parameter_size - x.numel() == prefix_size
        )


def is_frozen_output(value: Any) -> bool:
    return _is_float_batch(value) and not value.requires_grad


def _is_float_batch(value: Any) -> bool:
    return _has_float_values(value) and bool(value.ndim > 1)


def _has_float_values(value: Any) -> bool:
    """FSDP2 frees the storage of a gathered parameter after its module's call."""
    is_float = is_readable(value) and value.dtype in FLOAT_DTYPES
    return is_float and value.numel() > 0 and value.untyped_storage().size() > 0

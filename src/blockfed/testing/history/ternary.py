"""Checks ternary steps in float64, without the codec or the server's stored residual.

A step is a function of its target: the round's mean plus the residual. The residual follows from
the versions, as the sum of the earlier means minus the sum of the earlier steps.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.model.codec import GROUP_SIZE
from blockfed.model.layout import Layout
from blockfed.model.ledger import Ledger
from blockfed.model.schema import TensorKind

Array = NDArray[np.float64]

ZERO_THRESHOLD = 0.7
SCALE_BITS = 8  # the significant bits of bfloat16


class Residual:
    """What the steps of one chunk have deferred, and a bound on its error."""

    def __init__(self) -> None:
        self.values: Array | float = 0.0
        self.tolerance: Array | float = 0.0

    def add_round(
        self, mean: Array, mean_tolerance: Array | float, actual_step: Array
    ) -> tuple[Array, Array]:
        """Return the expected step and its tolerance, and keep what `actual_step` leaves over.

        `actual_step` decides only the code of a value within the tolerance of the threshold.
        """
        targets, self.tolerance = self.values + mean, self.tolerance + mean_tolerance
        self.values, magnitudes = targets - actual_step, np.abs(targets)
        error = _reduce_groups(np.maximum, np.broadcast_to(self.tolerance, targets.shape))
        excess = magnitudes - ZERO_THRESHOLD * _average_groups(magnitudes, np.ones_like(targets))
        is_kept = np.where(np.abs(excess) <= 2 * error, actual_step != 0, excess > 0).astype(float)
        scales = _average_groups(magnitudes, is_kept)
        low, high = _round_scales(np.maximum(scales - error, 0)), _round_scales(scales + error)
        has_known_sign = magnitudes > error
        expected = is_kept * has_known_sign * np.sign(targets) * (low + high) / 2
        return expected, is_kept * np.where(has_known_sign, (high - low) / 2, high)


def list_lost_chunks(layout: Layout, ledger: Ledger) -> frozenset[tuple[str, int]]:
    """Return `ledger.lost_residuals` as the chunks of a `ResidualLoss`."""
    return frozenset(
        (block, sum(c.kind is TensorKind.PARAMETER for c in layout.blocks[block].chunks[:position]))
        for block, positions in ledger.lost_residuals.items()
        for position in positions
    )


def _reduce_groups(function: np.ufunc, values: NDArray[Any]) -> Array:
    """Return, for each value, the reduction of its group."""
    results: Array = function.reduceat(values, np.arange(0, len(values), GROUP_SIZE))
    return np.repeat(results, GROUP_SIZE)[: len(values)]


def _average_groups(values: Array, weights: Array) -> Array:
    counts: Array = _reduce_groups(np.add, weights).clip(1)
    return _reduce_groups(np.add, values * weights) / counts


def _round_scales(scales: Array) -> Array:
    fractions, exponents = np.frexp(scales)
    rounded: Array = np.ldexp(np.rint(fractions * 2**SCALE_BITS), exponents - SCALE_BITS)
    return rounded

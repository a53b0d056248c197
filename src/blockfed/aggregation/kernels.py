"""The arithmetic that touches every uploaded byte."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

Values = NDArray[np.float32]

_TILE_ELEMENTS = 1 << 15  # the result and one product stay in the L2 cache


def view_values(payload: memoryview) -> Values:
    return np.frombuffer(payload, np.float32)


def view_bytes(values: Values) -> memoryview:
    return values.data.cast("B")


def compute_squared_norm(values: Values) -> float:
    """Return the sum of squares. It is finite if and only if every value is."""
    with np.errstate(all="ignore"):
        squared_norm = float(np.dot(values, values))
        if math.isinf(squared_norm):  # a finite value's square may overflow float32
            squared_norm = float(np.square(values, dtype=np.float64).sum())
    return squared_norm


def fold_chunks(
    parent: Values | None, payloads: Sequence[memoryview], weights: Sequence[float]
) -> Values:
    """Return a new array: `parent` plus the weighted sum of `payloads`."""
    inputs = [view_values(payload) for payload in payloads]
    result = np.zeros_like(inputs[0]) if parent is None else parent.copy()
    with np.errstate(all="ignore"):  # an overflow holds the block at finalization
        for start in range(0, len(result), _TILE_ELEMENTS):
            tile = slice(start, start + _TILE_ELEMENTS)
            result_tile = result[tile]
            for values, weight in zip(inputs, weights, strict=True):
                result_tile += values[tile] * np.float32(weight)
    return result

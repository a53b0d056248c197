"""Summarizes a feature so that no small group of examples shows. See journal/data-check.md."""

import itertools
import numbers
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.errors import BlockfedError
from blockfed.protocol.statistics import (
    MAX_MAGNITUDE,
    MISSING_CELL,
    PRESENT_CELL,
    FeatureSummary,
    Moments,
)

MAX_DISCRETE_VALUE_COUNT = 10
MAX_VARIANCE_SHARE = 0.9  # of one example; above it, the moments give that example's value


class StatisticsError(BlockfedError, ValueError):
    """A feature's values or bins are invalid. The message has none of the values."""


def summarize_feature(
    name: str, values: NDArray[Any], edges: Sequence[float] | None, min_cell_count: int
) -> FeatureSummary:
    """`values` is a result of `convert_values`, with at least `min_cell_count` elements."""
    moments = None
    if values.dtype == object:
        if edges is not None:
            raise StatisticsError(f"feature {name!r} has bins, but its values are not numbers")
        cells = dict(sorted(Counter(values).items()))
    else:
        present_values = values[np.isfinite(values)]
        cells = _count_bins(name, present_values, () if edges is None else edges)
        cells[MISSING_CELL] = len(values) - len(present_values)
        if _allows_moments(present_values, len(cells), min_cell_count):
            moments = Moments(mean=present_values.mean(), standard_deviation=present_values.std())
    cells = suppress_cells(cells, min_cell_count)
    suppressed_count = len(values) - sum(cells.values())
    return FeatureSummary(cells=cells, suppressed_count=suppressed_count, moments=moments)


def convert_values(name: str, values: Any) -> NDArray[Any]:
    """Return float64 with NaN for a missing number, or else objects that are category names."""
    array = np.asarray(values.tolist() if hasattr(values, "tolist") else values, object)
    if array.ndim != 1:
        raise StatisticsError(
            f"feature {name!r} has the shape {array.shape}; give one value for each example, such "
            "as the mean of each image"
        )
    items = array.tolist()
    if not (types := set(map(type, items)) - {type(None)}) <= {int, float}:
        items = [None if _is_missing(item) else item for item in items]
        types = set(map(type, items)) - {type(None)}
    if types and all(issubclass(item_type, str | bool | np.bool_) for item_type in types):
        return np.array([MISSING_CELL if item is None else str(item) for item in items], object)
    if not all(issubclass(item_type, numbers.Real) for item_type in types):
        raise StatisticsError(
            f"feature {name!r} has values of the types {sorted(t.__name__ for t in types)}; give "
            "only numbers, or only strings, with None or NaN for a missing value"
        )
    result = np.array(items, np.float64)
    if (np.abs(result[np.isfinite(result)]) > MAX_MAGNITUDE).any():
        raise StatisticsError(f"feature {name!r} has a magnitude above {MAX_MAGNITUDE:g}")
    return result


def suppress_cells(cells: Mapping[str, int], min_cell_count: int) -> dict[str, int]:
    """Return the cells that may be sent together with the total of all.

    With a small cell, large ones are suppressed too, until the remainder fits every small count.
    They are taken in order, because a choice by size would bound the small cell.
    """
    large_cells = {label: count for label, count in cells.items() if count >= min_cell_count}
    if suppressed_count := sum(cells.values()) - sum(large_cells.values()):
        for label in list(large_cells):
            suppressed_count += large_cells.pop(label)
            if suppressed_count >= 2 * min_cell_count - 1:
                break
    return large_cells


def _is_missing(item: object) -> bool:
    return item is None or (isinstance(item, float | np.floating) and bool(np.isnan(item)))


def _count_bins(name: str, values: NDArray[np.float64], edges: Sequence[float]) -> dict[str, int]:
    """Each bin includes its lower edge. The first and the last are unbounded."""
    edge_array = convert_values(f"bins of {name}", edges)
    if edge_array.dtype == object or not (np.diff([-np.inf, *edge_array, np.inf]) > 0).all():
        raise StatisticsError(f"bins[{name!r}] must be finite numbers in increasing order")
    texts = ["", *(repr(edge).removesuffix(".0") for edge in edge_array.tolist()), ""]
    labels = [f"{lower}..{upper}" for lower, upper in itertools.pairwise(texts)]
    counts = np.bincount(np.digitize(values, edge_array), minlength=len(labels))
    return dict(zip(labels if len(edges) else [PRESENT_CELL], counts.tolist(), strict=True))


def _allows_moments(values: NDArray[np.float64], cell_count: int, min_cell_count: int) -> bool:
    """The moments of few distinct values, such as class labels, determine their counts."""
    _, counts = np.unique(values, return_counts=True)
    is_discrete = len(counts) <= max(MAX_DISCRETE_VALUE_COUNT, cell_count, min_cell_count)
    if len(values) < min_cell_count or (is_discrete and counts.min() < min_cell_count):
        return False
    squares = np.square(values - values.mean())
    return min_cell_count == 1 or bool(squares.max() <= MAX_VARIANCE_SHARE * squares.sum())

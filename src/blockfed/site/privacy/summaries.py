"""Summarizes a feature so that no small group of examples shows. See journal/data-check.md."""

import itertools
import math
import numbers
import unicodedata
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from blockfed.errors import BlockfedError
from blockfed.protocol.statistics import (
    MAX_MAGNITUDE,
    MISSING_CELL,
    PRESENT_CELL,
    FeatureSummary,
    Moments,
)
from blockfed.site.privacy.policy import SitePolicy

MAX_DISCRETE_VALUE_COUNT = 10
MAX_VARIANCE_SHARE = 0.9  # of one example; above it, the moments give that example's value


class StatisticsError(BlockfedError, ValueError):
    """A feature's values or bins are invalid. The message has none of the values."""


def summarize_feature(
    values: NDArray[Any], edges: Sequence[float], policy: SitePolicy, is_rounded: bool = False
) -> FeatureSummary:
    """`values` and `edges` are converted, and `values` fills at least the smallest cell.

    With `is_rounded`, the moments are rounded although this summary conceals no count.
    """
    minimum, moments = policy.get_min_cell_count(), None
    if values.dtype == object:
        cells = dict(sorted(Counter(values).items()))
    else:
        present_values = values[np.isfinite(values)]
        cells = _count_bins(present_values, edges)
        cells[MISSING_CELL] = len(values) - len(present_values)
        if _allows_moments(present_values, len(cells), minimum):
            moments = Moments(mean=present_values.mean(), standard_deviation=present_values.std())
    # The pooled mean needs the count of the present values, so their cells conceal one another.
    if minimum <= (missing_count := cells.get(MISSING_CELL, 0)) <= len(values) - minimum:
        del cells[MISSING_CELL]
        cells = suppress_cells(cells, minimum) | {MISSING_CELL: missing_count}
    else:
        cells = suppress_cells(cells, minimum)
    suppressed_count = len(values) - sum(cells.values())
    if moments and (is_rounded or suppressed_count or policy.round_counts_to > 1):
        moments = _round_moments(moments, len(present_values))
    return FeatureSummary(
        cells={label: round_count(count, policy) for label, count in cells.items()},
        suppressed_count=round_count(suppressed_count, policy),
        moments=moments,
    )


def round_count(count: int, policy: SitePolicy) -> int:
    return count - count % policy.round_counts_to if count >= policy.get_min_cell_count() else 0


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
        labels = (MISSING_CELL if item is None else str(item) for item in items)
        return np.array([unicodedata.normalize("NFC", label) for label in labels], object)
    if not all(issubclass(item_type, numbers.Real) for item_type in types):
        raise StatisticsError(
            f"feature {name!r} has values of the types {sorted(t.__name__ for t in types)}; give "
            "only numbers, or only strings, with None or NaN for a missing value"
        )
    result = np.array(items, np.float64)
    if (np.abs(result[np.isfinite(result)]) > MAX_MAGNITUDE).any():
        raise StatisticsError(f"feature {name!r} has a magnitude above {MAX_MAGNITUDE:g}")
    return result


def parse_categories(labels: Collection[str]) -> NDArray[np.float64] | None:
    """Return the numbers that `labels` spell, with NaN if missing, or None if one is text."""
    numbers = {MISSING_CELL: math.nan, "False": 0.0, "True": 1.0}
    try:
        numbers |= {x: float(x.replace(",", ".")) for x in set(labels) - numbers.keys()}
    except ValueError:
        return None
    return np.array([numbers[label] for label in labels], np.float64)


def convert_edges(
    name: str, values: NDArray[Any], edges: Sequence[float] | None
) -> tuple[float, ...]:
    if edges is None:
        return ()
    if values.dtype == object:
        raise StatisticsError(f"feature {name!r} has bins, but its values are not numbers")
    edge_array = convert_values(f"bins of {name}", edges)
    if edge_array.dtype == object or not (np.diff([-np.inf, *edge_array, np.inf]) > 0).all():
        raise StatisticsError(f"bins[{name!r}] must be finite numbers in increasing order")
    return tuple(edge_array.tolist())


@np.errstate(over="ignore")
def find_bins(values: NDArray[np.float64], edges: ArrayLike) -> NDArray[np.intp]:
    """Return each present value's bin, which includes its lower edge at the values' precision."""
    values = values[np.isfinite(values)]
    dtype = np.float32 if np.array_equal(values, values.astype(np.float32)) else np.float64
    return np.digitize(values, np.asarray(edges, dtype))


def list_bin_labels(edges: Sequence[float]) -> list[str]:
    """The first and the last bin are unbounded."""
    texts = ["", *(repr(edge).removesuffix(".0") for edge in edges), ""]
    labels = [f"{lower}..{upper}" for lower, upper in itertools.pairwise(texts)]
    return labels if len(edges) else [PRESENT_CELL]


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


def _count_bins(values: NDArray[np.float64], edges: Sequence[float]) -> dict[str, int]:
    counts = np.bincount(find_bins(values, edges), minlength=len(edges) + 1)
    return dict(zip(list_bin_labels(edges), counts.tolist(), strict=True))


def _allows_moments(values: NDArray[np.float64], cell_count: int, min_cell_count: int) -> bool:
    """The moments of few distinct values, such as class labels, determine their counts."""
    _, counts = np.unique(values, return_counts=True)
    is_discrete = len(counts) <= max(MAX_DISCRETE_VALUE_COUNT, cell_count, min_cell_count)
    if len(values) < min_cell_count or (is_discrete and counts.min() < min_cell_count):
        return False
    squares = np.square(values - values.mean())
    return min_cell_count == 1 or bool(squares.max() <= MAX_VARIANCE_SHARE * squares.sum())


def _round_moments(moments: Moments, value_count: int) -> Moments:
    """Round to the power of two above the standard error.

    Exact moments of whole numbers are fractions, whose denominator is the concealed `value_count`.
    """
    error = max(moments.standard_deviation / math.sqrt(value_count), abs(moments.mean) * 2**-40)
    step = math.ldexp(1, math.frexp(error)[1])
    return Moments(**{key: round(value / step) * step for key, value in moments})

"""Finds a small cell that two features' summaries determine, if one is computed from the other.

See journal/bugs/statistics-under-another-name.md.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.protocol.statistics import MISSING_CELL, FeatureSummary
from blockfed.site.privacy.summaries import find_bins, list_bin_labels

SUPPRESSED_INDEX, MISSING_INDEX = 0, 1

Node = tuple[int, int]  # the feature, 0 or 1, and the index of its cell


def assign_cells(
    values: NDArray[Any], edges: Sequence[float], summary: FeatureSummary
) -> NDArray[np.intp]:
    """Return the index of each example's cell in `summary`. The suppressed cells are one."""
    indexes = {label: index for index, label in enumerate(summary.cells, MISSING_INDEX + 1)}
    if MISSING_CELL in indexes:
        indexes[MISSING_CELL] = MISSING_INDEX
    if values.dtype == object:
        return np.array([indexes.get(label, SUPPRESSED_INDEX) for label in values], np.intp)
    bin_indexes = np.array([indexes.get(x, SUPPRESSED_INDEX) for x in list_bin_labels(edges)])
    cells = np.full(len(values), indexes.get(MISSING_CELL, SUPPRESSED_INDEX), np.intp)
    cells[np.isfinite(values)] = bin_indexes[find_bins(values, edges)]
    return cells


def determines_small_cell(first: NDArray[np.intp], second: NDArray[np.intp], minimum: int) -> bool:
    """Return whether two results of `assign_cells` determine a count of 1 to `minimum` - 1.

    Their cells are the nodes of a graph, and each pair of cells with a common example is an edge.
    A reader who knows the edges can compute the examples of a bridge from the cells' counts.
    An edge to a missing cell is no group of patients: tests are often missing together.
    """
    width = int(second.max()) + 1
    counts = np.bincount(first * width + second, minlength=(first.max() + 1) * width).reshape(
        -1, width
    )
    has_examples = counts > 0
    is_small = has_examples & (counts < minimum)
    is_small[MISSING_INDEX : MISSING_INDEX + 1] = is_small[:, MISSING_INDEX : MISSING_INDEX + 1] = (
        False
    )
    if not is_small.any():
        return False
    return any(is_small[edge] for edge in _find_bridges(np.argwhere(has_examples).tolist()))


def _find_bridges(edges: Sequence[Sequence[int]]) -> set[tuple[int, int]]:
    """Return the edges in no cycle: those of a spanning forest that no other edge's path covers."""
    neighbors: dict[Node, list[Node]] = defaultdict(list)
    for row, column in edges:
        neighbors[0, row].append((1, column))
        neighbors[1, column].append((0, row))
    parents: dict[Node, Node] = {}
    depths: dict[Node, int] = {}
    for root in neighbors:
        if root not in depths:
            depths[root], queue = 0, [root]
            for node in queue:
                children = [other for other in neighbors[node] if other not in depths]
                parents |= dict.fromkeys(children, node)
                depths |= dict.fromkeys(children, depths[node] + 1)
                queue += children
    uncovered = dict(parents)
    for row, column in edges:
        first, second = (0, row), (1, column)
        if parents.get(first) != second and parents.get(second) != first:
            while first != second:
                first, second = sorted((first, second), key=depths.__getitem__)
                uncovered.pop(second, None)
                second = parents[second]
    return {(min(edge)[1], max(edge)[1]) for edge in uncovered.items()}

"""Turns scores into histograms that conceal small cells. See journal/pooled-results.md.

Every count is a multiple of the minimum, so no sum or difference of counts is a small cell.
"""

import logging
import math
from bisect import bisect
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from blockfed.errors import BlockfedError
from blockfed.model.schema import format_names
from blockfed.model.scores import (
    MAX_SUBGROUP_COUNT,
    NO_SUBGROUP,
    ClassHistograms,
    Histogram,
    ScoreReport,
    convert_to_positions,
)
from blockfed.site.privacy.policy import PolicyFile, TooFewExamplesError

MAX_NAME_LENGTH = 80
# The widths double from each end, so there are at most 2 * 5 further bins, and 32 are allowed.
INNER_BIN_COUNT = 20
OUTER_WIDTH_RATIO = 16
# In a grid position. The steps tell examples apart, and are wider than float32's rounding errors.
FINE_STEP_COUNT = 128

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ScoredExamples:
    """A validated copy of the arguments of `report_scores`."""

    finding: str
    fine_positions: NDArray[Any]  # `FINE_STEP_COUNT` in each position of the grid
    labels: NDArray[Any]  # bool
    subgroups: NDArray[Any]  # str

    @property
    def positions(self) -> NDArray[Any]:
        return np.asarray(self.fine_positions // FINE_STEP_COUNT)

    @classmethod
    def parse_arguments(cls, name: str, scores: Any, labels: Any, subgroups: Any = None) -> Self:
        """No message has a value, since an exception may be logged outside the site."""
        if not (isinstance(name, str) and 0 < len(name) <= MAX_NAME_LENGTH and name.isprintable()):
            raise BlockfedError(f"name must have 1 to {MAX_NAME_LENGTH} printable characters")
        values, classes = _convert_column("scores", scores), _convert_column("labels", labels)
        names = np.full(len(values), NO_SUBGROUP)
        if subgroups is not None:
            names = np.char.strip(_convert_column("subgroups", subgroups, str))
        for parameter, column in (("labels", classes), ("subgroups", names)):
            if len(column) != len(values):
                raise BlockfedError(
                    f"{name!r}: scores has length {len(values)}, but {parameter} has {len(column)}"
                )
        lengths = np.char.str_len(names)
        faults = {
            "scores are NaN": np.isnan(values),
            "scores are outside 0 to 1; apply a sigmoid to logits": (values < 0) | (values > 1),
            "labels are neither 0 nor 1": ~np.isin(classes, (0, 1)),
            "subgroups are empty; give them a name such as 'unknown'": (
                (lengths == 0) & (subgroups is not None)
            ),
            f"subgroups have over {MAX_NAME_LENGTH} characters": lengths > MAX_NAME_LENGTH,
        }
        for fault, mask in faults.items():
            if mask.any():
                raise BlockfedError(f"{name!r}: {mask.sum()} of {len(mask)} {fault}")
        return cls(name, convert_to_positions(values, FINE_STEP_COUNT), classes.astype(bool), names)


def build_score_report(examples: ScoredExamples, policy_file: PolicyFile) -> ScoreReport:
    """Raises `PolicyError` if the policy allows no histogram of `examples`."""
    policy_file.check_study()
    policy_file.check_metrics([examples.finding])
    multiple = policy_file.policy.round_counts_to
    minimum = math.ceil(policy_file.policy.get_min_cell_count() / multiple) * multiple
    if not (subgroups := build_histograms(examples, minimum)):
        policy_file.refuse_egress(
            f"the scores of {examples.finding!r} need {2 * minimum} examples, in one subgroup",
            "Use more examples, or lower min_cell_count",
            TooFewExamplesError,
        )
    return ScoreReport(min_cell_count=minimum, subgroups=subgroups)


def build_histograms(examples: ScoredExamples, minimum: int) -> dict[str, ClassHistograms]:
    """Only its size decides whether a subgroup is sent, so an omission says nothing of labels."""
    names, sizes = np.unique(examples.subgroups, return_counts=True)
    sent_names = names[sizes >= 2 * minimum].tolist()
    if len(sent_names) > MAX_SUBGROUP_COUNT:
        raise BlockfedError(
            f"{examples.finding!r} has {len(sent_names)} subgroups, above {MAX_SUBGROUP_COUNT}"
        )
    if sent_names and (omitted_count := len(names) - len(sent_names)):
        message = "the scores of %r omit %d subgroups with under %d examples, and keep %s"
        logger.warning(
            message, examples.finding, omitted_count, 2 * minimum, format_names(sent_names)
        )
    masks = {name: examples.subgroups == name for name in sent_names}
    return {
        name: _build_classes(examples.positions[mask], examples.labels[mask], minimum)
        for name, mask in masks.items()
    }


def _convert_column(parameter: str, values: Any, dtype: type = float) -> NDArray[Any]:
    try:  # `tolist` also converts a tensor on any device, with any dtype
        column: NDArray[Any] = np.array(
            values.tolist() if hasattr(values, "tolist") else values, dtype
        )
    except (TypeError, ValueError, RuntimeError, OverflowError):
        raise BlockfedError(f"{parameter} must be a sequence of {dtype.__name__} values") from None
    if column.ndim == 0 or column.shape[1:] not in ((), (1,)):
        raise BlockfedError(
            f"{parameter} must have one value for each example, but its shape is {column.shape}; "
            "report each finding separately"
        )
    return column.ravel()


def _build_classes(positions: NDArray[Any], labels: NDArray[Any], minimum: int) -> ClassHistograms:
    classes = {"negative": positions[~labels], "positive": positions[labels]}
    classes = {name: values for name, values in classes.items() if len(values) >= minimum}
    if len(classes) == 2:
        return ClassHistograms(
            **{k: _build_histogram(x, len(x) // minimum, 1, minimum) for k, x in classes.items()}
        )
    # The subgroup's size may be known, and would give the omitted count by subtraction. So the
    # other class counts as that size. Any two units have `minimum` examples, whatever is omitted.
    unit_count = len(positions) // minimum
    return ClassHistograms(
        **{name: _build_histogram(x, unit_count, 2, minimum) for name, x in classes.items()}
    )


def _build_histogram(
    positions: NDArray[Any], unit_count: int, min_unit_count: int, minimum: int
) -> Histogram:
    """Count `positions` as `unit_count` units of `minimum`, in bins of `min_unit_count` or more."""
    values, counts = np.unique(positions, return_counts=True)
    ranks = np.append(0, counts.cumsum())
    levels = ranks * (unit_count / len(positions))
    units = np.rint(levels).astype(int)
    inner_width = math.ceil(unit_count / INNER_BIN_COUNT)
    outer_width = max(min_unit_count, math.ceil(inner_width / OUTER_WIDTH_RATIO))

    def is_bin_allowed(start: int, stop: int) -> bool:
        distance = min(units[start], unit_count - units[stop])
        width = max(outer_width, min(inner_width, distance))
        return bool(units[stop] - units[start] >= width and ranks[stop] - ranks[start] >= minimum)

    # The tails decide the AUC, so their edges are selected first, and their bins are narrower.
    cuts = [0, len(values)]  # indexes in `values`
    for cut in np.lexsort((abs(levels - units), units, np.minimum(units, unit_count - units))):
        index = bisect(cuts, cut, 1, len(cuts) - 1)
        if is_bin_allowed(cuts[index - 1], cut) and is_bin_allowed(cut, cuts[index]):
            cuts.insert(index, int(cut))
    modes, spans = {}, list(pairwise(cuts))
    for index, (start, stop) in enumerate(spans):
        largest = start + counts[start:stop].argmax()
        if counts[largest] >= minimum and 2 * counts[largest] > ranks[stop] - ranks[start]:
            modes[index] = int(values[largest])
    return Histogram(
        edges=tuple(_select_edge(int(values[i - 1]), int(values[i])) for i in cuts[1:-1]),
        counts=tuple(int(units[stop] - units[start]) * minimum for start, stop in spans),
        modes=modes,
    )


def _select_edge(below: int, above: int) -> int:
    """Return the edge between two positions with the most trailing zero bits, to conceal both."""
    shift = (below ^ above).bit_length() - 1
    return above >> shift << shift

"""Estimates results over all examples from the sites' histograms. See journal/pooled-results.md."""

import math
import sys
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import accumulate
from statistics import NormalDist, median
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from blockfed.model.scores import (
    GRID_SIZE,
    NO_SUBGROUP,
    STEPS_PER_LOGIT,
    CalibrationPoint,
    Histogram,
    PooledEstimate,
    PooledResult,
    ScoreReport,
    ScoreSamples,
    compute_auc,
    compute_placements,
    convert_to_scores,
    count_positions,
)

QUANTILE_COUNT = 160  # the points of equal weight that stand for a histogram
SAMPLE_STRIDE = 5  # the leader keeps 32 of them
MAX_POOLED_SUBGROUP_COUNT = 64
CALIBRATION_BIN_COUNT = 10
MIN_CALIBRATION_COUNT = 11
ROC_POINT_COUNT = 51
DISTANT_Z = 10  # beyond every quantile

_normal = NormalDist()
_LEVELS = (np.arange(QUANTILE_COUNT) + 0.5) / QUANTILE_COUNT
_Z_VALUES = np.array([_normal.inv_cdf(level) for level in _LEVELS])
_CONFIDENCE_Z = _normal.inv_cdf(0.975)


class _Row(NamedTuple):
    site: str
    subgroup: str
    label: bool
    histogram: Histogram
    weight: float


class ScorePool:
    """The reports on one finding and version. `weights` has each site's limited example count."""

    def __init__(self, reports: Mapping[str, ScoreReport], weights: Mapping[str, int]) -> None:
        self._reports = {site: reports[site] for site in sorted(weights)}
        factors = {site: weights[site] / x.example_count for site, x in self._reports.items()}
        self._rows = [
            _Row(site, subgroup, label, histogram, sum(histogram.counts) * factors[site])
            for site, report in self._reports.items()
            for subgroup, classes in report.subgroups.items()
            for label, histogram in ((False, classes.negative), (True, classes.positive))
            if histogram
        ]
        self._labels = np.array([row.label for row in self._rows], bool)
        self._weights = np.array([row.weight for row in self._rows])
        self._is_located = np.array([_is_located(row.histogram) for row in self._rows], bool)
        self._positions = np.zeros((len(self._rows), QUANTILE_COUNT), np.uint16)
        for mask in (self._labels, ~self._labels):
            self._estimate_class(mask)

    def compute_auc(self) -> float | None:
        counts = self._count_classes(np.ones_like(self._labels))
        return compute_auc(*counts) if counts else None

    def pack_samples(self) -> ScoreSamples:
        return ScoreSamples(
            tuple(sys.intern(row.site) for row in self._rows),
            self._labels.tobytes(),
            self._weights.astype(np.float32).tobytes(),
            self._positions[:, SAMPLE_STRIDE // 2 :: SAMPLE_STRIDE].tobytes(),
        )

    def list_results(self, finding: str, specificity: float) -> list[PooledResult]:
        """Return the result over all examples, and then those of the most common subgroups."""
        counts = Counter(x for r in self._reports.values() for x in r.subgroups if x != NO_SUBGROUP)
        names = sorted(name for name, _ in counts.most_common(MAX_POOLED_SUBGROUP_COUNT))
        return [self._build_result(finding, name, specificity) for name in (None, *names)]

    def _estimate_class(self, mask: NDArray[Any]) -> None:
        """A histogram with one edge takes the others' spread, and one without their quantiles."""
        if not (is_located := mask & self._is_located).any():
            return
        histograms = {i: self._rows[i].histogram for i in np.flatnonzero(is_located).tolist()}
        z_values = {index: _compute_z_values(x) for index, x in histograms.items()}
        spreads = [
            (x.edges[-1] - x.edges[0]) / (z_values[index][-1] - z_values[index][0])
            for index, x in histograms.items()
            if len(x.edges) > 1
        ]
        spread = median(spreads or [STEPS_PER_LOGIT])
        for index, histogram in histograms.items():
            self._positions[index] = _estimate_quantiles(histogram, z_values[index], spread)
        totals = count_positions(self._positions[is_located], self._weights[is_located]).cumsum()
        self._positions[mask & ~is_located] = totals.searchsorted(_LEVELS * totals[-1])

    def _count_classes(self, mask: NDArray[Any]) -> list[NDArray[Any]]:
        """Return the negatives and the positives by position, or nothing if either is unknown."""
        masks = mask & ~self._labels, mask & self._labels
        if not all(self._is_located[x].any() for x in masks):
            return []
        return [count_positions(self._positions[x], self._weights[x]) for x in masks]

    def _build_result(self, finding: str, subgroup: str | None, specificity: float) -> PooledResult:
        mask = np.array([subgroup in (None, row.subgroup) for row in self._rows], bool)
        rows = [row for row in self._rows if subgroup in (None, row.subgroup)]
        groups = [
            (site, classes)
            for site, report in self._reports.items()
            for name, classes in report.subgroups.items()
            if subgroup in (None, name)
        ]
        counts = self._count_classes(mask)
        return PooledResult(
            finding=finding,
            subgroup=subgroup,
            site_count=len({site for site, _ in groups}),
            negative_count=round(sum(row.weight for row in rows if not row.label)),
            positive_count=round(sum(row.weight for row in rows if row.label)),
            omitted_negative_site_count=len({site for site, x in groups if not x.negative}),
            omitted_positive_site_count=len({site for site, x in groups if not x.positive}),
            estimate=_build_estimate(counts[0], counts[1], rows, specificity) if counts else None,
        )


def _is_located(histogram: Histogram) -> bool:
    return bool(histogram.edges or histogram.modes)


def _compute_z_values(histogram: Histogram) -> list[float]:
    """Return the normal quantile of the fraction below each edge."""
    *totals, total = accumulate(histogram.counts)
    return [_normal.inv_cdf(count / total) for count in totals]


def _estimate_quantiles(histogram: Histogram, z_values: list[float], spread: float) -> NDArray[Any]:
    """Assume normal logits in each bin. An outer bin has the spread of the adjacent bins."""
    edges, positions = histogram.edges, np.zeros(QUANTILE_COUNT)
    if edges:
        lower = upper = spread
        if span := min(len(edges) // 2, 3):
            lower = (edges[span] - edges[0]) / (z_values[span] - z_values[0])
            upper = (edges[-1] - edges[-1 - span]) / (z_values[-1] - z_values[-1 - span])
        positions = np.interp(
            _Z_VALUES,
            [z_values[0] - DISTANT_Z, *z_values, z_values[-1] + DISTANT_Z],
            [edges[0] - DISTANT_Z * lower, *edges, edges[-1] + DISTANT_Z * upper],
        )
    for index, position in histogram.modes.items():
        positions[np.searchsorted(z_values, _Z_VALUES) == index] = position
    return np.minimum(np.maximum(positions, 0), GRID_SIZE - 1)


def _count_extremes(rows: Sequence[_Row], label: bool) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return a class's counts if each score is at the start of its bin, and if it is at the end."""
    starts, ends = np.zeros((2, GRID_SIZE + 1))
    for row in rows:
        if row.label == label:
            counts, boundaries = np.array(row.histogram.counts), list(row.histogram.boundaries)
            starts[boundaries[:-1]] += (weights := counts * (row.weight / counts.sum()))
            ends[boundaries[1:]] += weights
    return starts, ends


def _compute_roc(
    negatives: NDArray[Any], positives: NDArray[Any]
) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return the false and the true positive rates, for descending thresholds."""
    rates = [np.append(0, x[::-1].cumsum() / x.sum()).round(12) for x in (negatives, positives)]
    return rates[0], rates[1]


def _compute_interval(
    auc: float, negatives: NDArray[Any], positives: NDArray[Any]
) -> tuple[float, float]:
    """Return Wilson's interval for DeLong's variance, which stays within 0 and 1."""
    terms = (
        (compute_placements(negatives), positives),
        (1 - compute_placements(positives), negatives),
    )
    variance = sum(np.average((x - auc) ** 2, weights=n) / n.sum() for x, n in terms)
    if variance > 1e-20:
        ratio = _CONFIDENCE_Z**2 * variance / (auc * (1 - auc))
    else:  # separated classes, or equal scores
        ratio = _CONFIDENCE_Z**2 / min(negatives.sum(), positives.sum())
    center, radius = auc + ratio / 2, math.sqrt(ratio * auc * (1 - auc) + ratio**2 / 4)
    return max(0, (center - radius) / (1 + ratio)), min(1, (center + radius) / (1 + ratio))


def _list_calibration(negatives: NDArray[Any], positives: NDArray[Any]) -> list[CalibrationPoint]:
    scores, counts = convert_to_scores(np.arange(GRID_SIZE) + 0.5), negatives + positives
    bins = (scores * CALIBRATION_BIN_COUNT).astype(int)
    sums = (np.bincount(bins, x) for x in (counts, counts * scores, positives))
    return [
        CalibrationPoint(
            mean_score=score_sum / n, positive_fraction=positive_count / n, example_count=round(n)
        )
        for n, score_sum, positive_count in zip(*sums, strict=True)
        if n >= MIN_CALIBRATION_COUNT
    ]


def _build_estimate(
    negatives: NDArray[Any], positives: NDArray[Any], rows: Sequence[_Row], specificity: float
) -> PooledEstimate:
    auc, (false_rates, true_rates) = (
        compute_auc(negatives, positives),
        _compute_roc(negatives, positives),
    )
    low_negatives, high_negatives = _count_extremes(rows, False)
    low_positives, high_positives = _count_extremes(rows, True)
    extremes = (high_negatives, low_positives), (low_negatives, high_positives)
    sensitivities = [np.interp(1 - specificity, *_compute_roc(*pair)) for pair in extremes]
    position = np.interp(1 - specificity, false_rates, np.arange(GRID_SIZE, -1, -1))
    rates = np.linspace(0, 1, ROC_POINT_COUNT) ** 2  # the curve is steepest near 0
    curve = np.column_stack([rates, np.interp(rates, false_rates, true_rates)]).round(4)
    return PooledEstimate(
        auc=auc,
        confidence_interval=_compute_interval(auc, negatives, positives),
        binning_range=(compute_auc(*extremes[0]), compute_auc(*extremes[1])),
        specificity=specificity,
        sensitivity=float(np.interp(1 - specificity, false_rates, true_rates)),
        sensitivity_binning_range=(float(sensitivities[0]), float(sensitivities[1])),
        threshold=float(convert_to_scores(np.asarray(position))),
        roc=curve.tolist(),
        calibration=tuple(_list_calibration(negatives, positives)),
    )

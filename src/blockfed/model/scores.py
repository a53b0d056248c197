"""Histograms of a site's scores, and the results of pooling them. See journal/pooled-results.md."""

from itertools import pairwise
from typing import Annotated, Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray
from pydantic import Field, StringConstraints, model_validator

from blockfed.model.record import EMPTY_DICT, OMIT_IF_EMPTY, OMIT_IF_NONE, Record

# The grid divides the logits from -16 to 16 evenly, since a rare finding's scores are near 0.
GRID_SIZE = 1024
STEPS_PER_LOGIT = 32
MAX_BIN_COUNT = 32
MAX_SUBGROUP_COUNT = 16  # in one report
MAX_SCORE_COUNT = 10**10  # in one bin
NO_SUBGROUP = ""
POOLED_SUFFIX = ".pooled_auc"
DEFAULT_SPECIFICITY = 0.9

FindingName = Annotated[str, StringConstraints(min_length=1, max_length=80)]
SubgroupName = Annotated[str, StringConstraints(max_length=80)]
BinCount = Annotated[int, Field(strict=True, gt=0, le=MAX_SCORE_COUNT)]


def get_pooled_name(finding: str) -> str:
    """Return the metric name by which a finding's pooled AUC selects, stops and is excluded."""
    return finding + POOLED_SUFFIX


def convert_to_positions(scores: NDArray[Any], step_count: int = 1) -> NDArray[Any]:
    """`step_count` divides each position of the grid into that many."""
    with np.errstate(divide="ignore"):
        logits = np.log(scores) - np.log1p(-scores)
    positions = (logits * STEPS_PER_LOGIT + GRID_SIZE // 2) * step_count
    return np.asarray(positions.clip(0, GRID_SIZE * step_count - 1), int)


def convert_to_scores(positions: NDArray[Any]) -> NDArray[Any]:
    return np.asarray(1 / (1 + np.exp((GRID_SIZE // 2 - positions) / STEPS_PER_LOGIT)))


class Histogram(Record):
    """The bins cover the whole grid, so they show no extreme score."""

    edges: tuple[int, ...]  # the first grid position of each bin after the first
    counts: Annotated[tuple[BinCount, ...], Field(min_length=1, max_length=MAX_BIN_COUNT)]
    # By bin: a position that has most of its scores, and at least `min_cell_count`.
    modes: Annotated[dict[int, int], OMIT_IF_EMPTY] = EMPTY_DICT

    @property
    def boundaries(self) -> tuple[int, ...]:
        return 0, *self.edges, GRID_SIZE

    @model_validator(mode="after")
    def validate_bins(self) -> Self:
        ranges = dict(enumerate(range(*pair) for pair in pairwise(self.boundaries)))
        if len(ranges) != len(self.counts) or not all(ranges.values()):
            raise ValueError(f"edges must ascend from 1 to {GRID_SIZE - 1}, between the counts")
        if any(position not in ranges.get(index, ()) for index, position in self.modes.items()):
            raise ValueError("each of modes must be a position in its bin")
        return self


class ClassHistograms(Record):
    """A class is None if it has fewer than `min_cell_count` examples, or none."""

    negative: Annotated[Histogram | None, OMIT_IF_NONE] = None
    positive: Annotated[Histogram | None, OMIT_IF_NONE] = None

    @model_validator(mode="after")
    def validate_classes(self) -> Self:
        if not (self.negative or self.positive):
            raise ValueError("a subgroup needs the histogram of at least one class")
        return self


class ScoreReport(Record):
    """One site's scores of one finding on one version."""

    min_cell_count: BinCount  # every count is a multiple of it
    subgroups: Annotated[
        dict[SubgroupName, ClassHistograms], Field(min_length=1, max_length=MAX_SUBGROUP_COUNT)
    ]

    @property
    def example_count(self) -> int:
        histograms = (h for x in self.subgroups.values() for h in (x.negative, x.positive) if h)
        return sum(sum(histogram.counts) for histogram in histograms)

    @model_validator(mode="after")
    def validate_partition(self) -> Self:
        if NO_SUBGROUP in self.subgroups and len(self.subgroups) > 1:
            raise ValueError("a report has either subgroups or their total")
        return self


class ScoreSamples(NamedTuple):
    """Estimated quantiles of each histogram, packed, to pool any subset of the sites again."""

    sites: tuple[str, ...]  # by histogram, like the other fields
    labels: bytes  # bool
    weights: bytes  # float32
    positions: bytes  # uint16, equally many for each histogram

    def compute_auc(self, sites: set[str]) -> float | None:
        """Return None if `sites` lack a class."""
        is_selected = np.array([site in sites for site in self.sites])
        labels, weights = np.frombuffer(self.labels, bool), np.frombuffer(self.weights, np.float32)
        positions = np.frombuffer(self.positions, np.uint16).reshape(len(labels), -1)
        masks = is_selected & ~labels, is_selected & labels
        if not all(mask.any() for mask in masks):
            return None
        return compute_auc(*(count_positions(positions[mask], weights[mask]) for mask in masks))


def count_positions(positions: NDArray[Any], weights: NDArray[Any]) -> NDArray[Any]:
    """Return the weight at each grid position. A row of `positions` shares one of `weights`."""
    column_count = positions.shape[1]
    return np.bincount(positions.ravel(), weights.repeat(column_count) / column_count, GRID_SIZE)


def compute_placements(counts: NDArray[Any]) -> NDArray[Any]:
    """Return the fraction of `counts` below each position. A tie counts half."""
    return np.asarray((counts.cumsum() - counts / 2) / counts.sum())


def compute_auc(negatives: NDArray[Any], positives: NDArray[Any]) -> float:
    return min(1.0, float(np.average(compute_placements(negatives), weights=positives)))


class CalibrationPoint(Record):
    mean_score: float
    positive_fraction: float
    example_count: int


class PooledEstimate(Record):
    auc: float
    confidence_interval: tuple[float, float]  # 95%, for independent examples, without binning
    binning_range: tuple[float, float]  # of the AUC, wherever the scores are in their bins
    specificity: float
    sensitivity: float  # at `specificity`
    sensitivity_binning_range: tuple[float, float]
    threshold: float  # the score at `specificity`
    roc: tuple[tuple[float, float], ...]  # false and true positive rates
    calibration: tuple[CalibrationPoint, ...]


class PooledResult(Record):
    """The result of one finding, over all examples or one subgroup."""

    finding: str
    subgroup: str | None = None
    site_count: int
    negative_count: int
    positive_count: int
    # The sites that omitted the class, in any subgroup of this result.
    omitted_negative_site_count: int
    omitted_positive_site_count: int
    estimate: PooledEstimate | None  # None: the histograms do not locate the scores of a class

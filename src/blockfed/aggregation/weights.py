"""The weight of an update, and the weighted mean of reported metrics."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping


def compute_weight_factor(site_multiplier: float, staleness: int) -> float:
    """Return the factor that turns an update's example counts into its weights."""
    return site_multiplier / math.sqrt(1 + staleness)


def average_metrics(reports: Iterable[tuple[Mapping[str, float], int]]) -> dict[str, float]:
    """Return each metric's mean over the (metrics, example count) reports that include it."""
    means: dict[str, float] = defaultdict(float)
    totals: dict[str, int] = defaultdict(int)
    for metrics, example_count in reports:
        for name, value in metrics.items():
            totals[name] += example_count
            share = example_count / totals[name]
            means[name] = means[name] * (1 - share) + value * share
    return dict(means)

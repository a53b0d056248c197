"""Compares versions by their evaluations. See journal/best-version.md."""

import math
import re
from collections import defaultdict
from collections.abc import Container, Mapping
from itertools import takewhile
from typing import Literal, NamedTuple

from blockfed.errors import ConfigurationError
from blockfed.model.evaluation import MetricSummary, Summaries
from blockfed.model.schema import format_names

MINIMIZED_METRICS = frozenset(
    {"loss", "error", "mse", "rmse", "mae", "nll", "perplexity", "wer", "cer", "ece", "hd95"}
)
MAXIMIZED_METRICS = frozenset(
    {"accuracy", "acc", "auc", "auroc", "auprc", "f1", "dice", "iou", "precision", "recall"}
    | {"sensitivity", "specificity", "bleu", "rouge", "psnr", "ssim", "r2"}
)
INVERTING_WORDS = frozenset({"1", "neg", "negative", "negated", "minus", "inv", "inverse"})
LOSS_WORDS = frozenset({"loss", "logloss", "nll", "perplexity", "entropy", "crossentropy", "bce"})
MIN_COVERAGE = 0.75  # of a metric's typical site count
MIN_RELATIVE_REGRESSION = 0.01

Direction = Literal["max", "min"]
MetricSeries = dict[int, MetricSummary]  # by version, in ascending order


class Regression(NamedTuple):
    """How the latest comparable versions relate to a metric's best one."""

    best_version: int
    best_mean: float
    latest_mean: float
    version_count: int  # of the latest ones that are all significantly worse; may be 0


class _Rank(NamedTuple):
    """The order in which optimal versions fill a limited number of slots."""

    is_discontinued: bool
    has_few_sites: bool
    is_loss: bool
    direction_count: int
    negative_site_count: int
    metric_name: str
    version_number: int


def list_directions(metric_name: str) -> tuple[int, ...]:
    """Return (1,) if higher is better, (-1,) if lower is, and both if the name does not tell."""
    words = _split_words(metric_name)
    if words and INVERTING_WORDS.isdisjoint(words) and not metric_name.startswith("-"):
        if words[-1] in MAXIMIZED_METRICS:
            return (1,)
        if words[-1] in MINIMIZED_METRICS:
            return (-1,)
    return (1, -1)


def is_loss_metric(metric_name: str) -> bool:
    return not LOSS_WORDS.isdisjoint(_split_words(metric_name))


def group_by_metric(summaries: Mapping[int, Summaries]) -> dict[str, MetricSeries]:
    series: dict[str, MetricSeries] = defaultdict(dict)
    for number in sorted(summaries):
        for name, summary in summaries[number].items():
            series[name][number] = summary
    return dict(sorted(series.items()))


def get_series(summaries: Mapping[int, Summaries], metric_name: str) -> MetricSeries:
    if metric_name not in (series := group_by_metric(summaries)):
        detail = f"the metrics are {format_names(series)}" if series else "sites reported none"
        raise ConfigurationError(f"found no evaluation of metric {metric_name!r}; {detail}")
    return series[metric_name]


def select_comparable(series: MetricSeries) -> MetricSeries:
    """Omit the versions with few sites, whose means describe other data. At least one remains.

    The typical site count is a mean over reports, so that neither one version with every site nor
    many versions with one site determine it.
    """
    counts = [summary.site_count for summary in series.values()]
    min_count = MIN_COVERAGE * sum(count**2 for count in counts) / max(sum(counts), 1)
    return {n: summary for n, summary in series.items() if summary.site_count >= min_count}


def find_optimum(series: MetricSeries, sign: int) -> int:
    """Return the version with the largest `sign * mean`; of equal ones, the earliest."""
    return min(series, key=lambda number: (-sign * series[number].mean, number))


def resolve_sign(metric_name: str, direction: Direction | None) -> int:
    """Return 1 if higher is better, or -1. Raises for a metric that must not select a version."""
    if is_loss_metric(metric_name):
        raise ConfigurationError(
            f"metric {metric_name!r} is a loss, which can rise while the predictions still "
            "improve; select by a task metric such as accuracy or AUC, or give a version number"
        )
    if direction is not None:
        if direction not in ("max", "min"):
            raise ConfigurationError(f"direction must be 'max' or 'min'; got {direction!r}")
        return 1 if direction == "max" else -1
    if len(signs := list_directions(metric_name)) > 1:
        raise ConfigurationError(
            f"the name of metric {metric_name!r} does not determine whether higher is better; "
            "set direction (--direction) to max or min"
        )
    return signs[0]


def select_best_versions(
    summaries: Mapping[int, Summaries], current_metric_names: Container[str], max_count: int
) -> set[int]:
    """Return up to `max_count` versions of `summaries` that are optimal in at least one metric.

    Each metric selects among its comparable versions and, with a lower rank, among all.
    """
    ranks = []
    for name, series in group_by_metric(summaries).items():
        site_count = max(summary.site_count for summary in series.values())
        signs = list_directions(name)
        ranks += [
            _Rank(
                is_discontinued=name not in current_metric_names,
                has_few_sites=has_few_sites,
                is_loss=is_loss_metric(name),
                direction_count=len(signs),
                negative_site_count=-site_count,
                metric_name=name,
                version_number=find_optimum(candidates, sign),
            )
            for has_few_sites, candidates in ((False, select_comparable(series)), (True, series))
            for sign in signs
        ]
    return set(list(dict.fromkeys(rank.version_number for rank in sorted(ranks)))[:max_count])


def compute_regressions(
    earlier: Mapping[int, Summaries], recent: Mapping[int, Summaries]
) -> dict[str, Regression]:
    """Compare the `recent` versions with the best of all, in each metric with a known direction.

    Losses are included only if there is no other such metric.
    """
    regressions = {}
    for name, series in group_by_metric({**earlier, **recent}).items():
        series, (sign, *other_signs) = select_comparable(series), list_directions(name)
        if other_signs or recent.keys().isdisjoint(series):
            continue
        best = series[best_number := find_optimum(series, sign)]
        limit = sign * best.mean - _compute_tolerance(best, sign)
        is_worse = (n in recent and sign * series[n].mean < limit for n in reversed(series))
        count = sum(takewhile(bool, is_worse))
        regressions[name] = Regression(best_number, best.mean, series[max(series)].mean, count)
    return {k: v for k, v in regressions.items() if not is_loss_metric(k)} or regressions


def _compute_tolerance(best: MetricSummary, sign: int) -> float:
    """On a plateau every version is below the best, so allow for a score's standard error."""
    variance = best.mean * (1 - best.mean) if sign > 0 and 0 < best.mean < 1 else 0
    standard_error = math.sqrt(variance / max(best.example_count, 1))
    return max(MIN_RELATIVE_REGRESSION * abs(best.mean), standard_error)


def _split_words(metric_name: str) -> list[str]:
    return re.findall(r"[a-z0-9]+", metric_name.lower())

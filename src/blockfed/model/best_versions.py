"""Compares versions by their evaluations. See journal/best-version.md.

Versions that still accept evaluations have `best_versions` slots of their own, as do those that
were best with a revoked site's reports.
"""

import functools
import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Collection, Container, Iterable, Mapping
from itertools import groupby, takewhile
from typing import Literal, NamedTuple

from blockfed.errors import ConfigurationError
from blockfed.model.config import StoppingConfig
from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS, MetricSummary, Summaries
from blockfed.model.metric_names import is_loss_metric, list_directions
from blockfed.model.record import Record
from blockfed.model.schema import format_names
from blockfed.model.site_comparison import VersionComparer

MIN_COVERAGE = 0.75  # of a metric's typical site count, and of its typical example count
MIN_LASTING_ABSENCE = 3  # consecutive evaluated versions with few examples
MIN_RELATIVE_REGRESSION = 0.01
NO_STOPPING = StoppingConfig.model_construct()

Direction = Literal["max", "min"]
MetricSeries = dict[int, MetricSummary]  # by version, in ascending order


class Selection(Record):
    """What `--best` selects in one metric and direction."""

    number: int  # the best retained version
    optimum: int  # the best version, which may be deleted


Selections = dict[str, dict[int, Selection]]  # by metric name and sign


class Regression(NamedTuple):
    """How the latest comparable versions relate to a metric's best one."""

    best_version: int
    best_mean: float
    latest_mean: float
    version_count: int  # of the latest ones that are all significantly worse; may be 0


class _Rank(NamedTuple):
    """The order in which optimal versions fill a limited number of slots."""

    is_secondary: bool  # False for the version that `--best` selects in `stopping.metric`
    alternative_index: int  # 0 for an optimum; otherwise it is selected only after further reports
    is_discontinued: bool
    has_few_sites: bool
    is_loss: bool
    direction_count: int
    negative_site_count: int
    metric_name: str
    version_number: int


def group_by_metric(summaries: Mapping[int, Summaries]) -> dict[str, MetricSeries]:
    series: dict[str, MetricSeries] = defaultdict(dict)
    for number in sorted(summaries):
        for name, summary in summaries[number].items():
            series[name][number] = summary
    return dict(sorted(series.items()))


def get_series(summaries: Mapping[int, Summaries], metric_name: str) -> MetricSeries:
    series = {n: s[metric_name] for n, s in sorted(summaries.items()) if metric_name in s}
    if not series:
        names = group_by_metric(summaries)
        detail = f"the metrics are {format_names(names)}" if names else "sites reported none"
        raise ConfigurationError(f"found no evaluation of metric {metric_name!r}; {detail}")
    return series


def select_comparable(series: MetricSeries) -> MetricSeries:
    """Omit the versions with few sites or examples, whose means describe other data.

    The typical site count is a mean over reports, so that neither one version with every site nor
    many versions with one site determine it. The typical example count is a geometric mean, so that
    a very large site that evaluated one version does not determine it. At least one remains.

    Versions that lack examples for a lasting absence remain, as after a large site has left.
    """
    counts = [summary.site_count for summary in series.values()]
    min_count = MIN_COVERAGE * sum(count**2 for count in counts) / max(sum(counts), 1)
    example_counts = {
        n: max(summary.example_count, 1)
        for n, summary in sorted(series.items())
        if summary.site_count >= min_count
    }
    min_count = MIN_COVERAGE * statistics.geometric_mean(example_counts.values() or [1])
    comparable: MetricSeries = {}
    for has_examples, group in groupby(example_counts, lambda n: example_counts[n] >= min_count):
        numbers = list(group)
        if has_examples or len(numbers) >= MIN_LASTING_ABSENCE:
            comparable |= {n: series[n] for n in numbers}
    return comparable


def select_versions(
    summaries: Mapping[int, Summaries], retained_numbers: Collection[int]
) -> Selections:
    """Apply `--best` to each metric that has a retained comparable version, in both directions."""
    selections: Selections = defaultdict(dict)
    for name, series in group_by_metric(summaries).items():
        numbers = select_comparable(series).keys()
        for sign in () if numbers.isdisjoint(retained_numbers) else (1, -1):
            comparer = VersionComparer(series, sign)
            selections[name][sign] = Selection(
                number=comparer.find_optimum(numbers, retained_numbers),
                optimum=comparer.find_optimum(numbers),
            )
    return dict(selections)


def resolve_sign(
    metric_name: str, direction: Direction | None, stopping: StoppingConfig = NO_STOPPING
) -> int:
    """Return 1 if higher is better, or -1. Raises for a metric that must not select a version."""
    if metric_name == stopping.metric:  # the operator has chosen it, also if it is a loss
        direction = direction or stopping.direction
    elif is_loss_metric(metric_name):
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


def select_retained_versions(
    summaries: Mapping[int, Summaries],
    stored_numbers: Collection[int],
    recent_numbers: Container[int],
    latest_number: int,
    max_count: int,
    stopping: StoppingConfig = NO_STOPPING,
    first_recent_number: float = math.inf,
) -> set[int]:
    """Return the `stored_numbers` that `--best` selects now, or can select after further reports.

    `summaries` has the versions that `--best` compares. The final and the provisional versions each
    get `max_count` slots. `recent_numbers` are retained anyway, so they need none as alternatives.
    The alternatives of `stopping.metric` have further slots, and so do the best plain means,
    because a comparison by site can only estimate an absent site's value.
    A metric is also current if it has a mean from `first_recent_number` on, as before a restore.
    """
    last_final = latest_number - MAX_REPORT_DELAY_ROUNDS
    final_numbers = {n for n in stored_numbers if n <= last_final}
    first_number = min(last_final, first_recent_number)
    metric_names = {name for n, value in summaries.items() if n >= first_number for name in value}

    def list_provisional_alternatives(series: MetricSeries, comparer: VersionComparer) -> list[int]:
        """A later report can lower a provisional mean, so only a final one displaces another."""
        numbers: list[int] = []
        better: list[MetricSummary] = []
        if all(n in final_numbers or n in recent_numbers for n in series):
            return []
        for number in _sort_best_first(series, comparer):
            if number in final_numbers:
                better.append(series[number])
            elif number not in recent_numbers and _has_more_data(series[number], better):
                numbers.append(number)
        return numbers

    metric = stopping.metric or ""
    primary = {n: {metric: value[metric]} for n, value in summaries.items() if metric in value}
    return {
        number
        for variant in (summaries, primary, _remove_samples(summaries), _remove_samples(primary))
        for candidates, list_alternatives in (
            (final_numbers, _list_pareto_front),
            (stored_numbers, list_provisional_alternatives),
        )
        for number in select_best_versions(
            variant, metric_names, max_count, candidates, list_alternatives, stopping
        )
    }


def _remove_samples(summaries: Mapping[int, Summaries]) -> dict[int, Summaries]:
    return {
        number: {
            name: summary.replace(samples=None, score_samples=None)
            for name, summary in value.items()
        }
        for number, value in summaries.items()
    }


def select_best_versions(
    summaries: Mapping[int, Summaries],
    current_metric_names: Container[str],
    max_count: int,
    candidate_numbers: Container[int] | None = None,
    list_alternatives: Callable[[MetricSeries, VersionComparer], list[int]] = lambda *_: [],
    stopping: StoppingConfig = NO_STOPPING,
) -> set[int]:
    """Return up to `max_count` candidates, by default of all `summaries`, that are optimal.

    Each metric selects among its comparable versions and, with a lower rank, among all. The
    results of `list_alternatives(series, comparer)` fill the remaining slots.
    """
    candidate_numbers = summaries if candidate_numbers is None else candidate_numbers
    ranks = []
    for name, all_series in group_by_metric(summaries).items():
        if not (series := {n: s for n, s in all_series.items() if n in candidate_numbers}):
            continue
        comparable = select_comparable(all_series)
        site_count = max(summary.site_count for summary in series.values())
        signs, is_loss = list_directions(name), is_loss_metric(name)
        if name == stopping.metric:
            signs, is_loss = (resolve_sign(name, None, stopping),), False
        for sign in signs:
            comparer = VersionComparer(all_series, sign)
            entries = [
                (0, comparer.find_optimum(compared, series))
                for compared in (comparable, series)
                if compared.keys() & series.keys()
            ]
            primary_number = entries[0][1] if name == stopping.metric else None
            entries += enumerate([] if is_loss else list_alternatives(series, comparer), start=1)
            ranks += [
                _Rank(
                    is_secondary=number != primary_number or index > 0 or number not in comparable,
                    alternative_index=index,
                    is_discontinued=name not in current_metric_names,
                    has_few_sites=number not in comparable,
                    is_loss=is_loss,
                    direction_count=len(signs),
                    negative_site_count=-site_count,
                    metric_name=name,
                    version_number=number,
                )
                for index, number in entries
            ]
    return set(list(dict.fromkeys(rank.version_number for rank in sorted(ranks)))[:max_count])


def _list_pareto_front(series: MetricSeries, comparer: VersionComparer) -> list[int]:
    """Return the versions that are optimal for some minimum coverage, the largest first."""
    numbers: list[int] = []
    for number in _sort_best_first(series, comparer):
        if _has_more_data(series[number], (series[n] for n in numbers)):
            numbers.append(number)
    return numbers[::-1]


def _has_more_data(summary: MetricSummary, others: Iterable[MetricSummary]) -> bool:
    """Return whether `select_comparable` can omit all `others` and keep `summary`."""
    return all(
        summary.site_count > other.site_count or summary.example_count > other.example_count
        for other in others
    )


def _sort_best_first(series: MetricSeries, comparer: VersionComparer) -> list[int]:
    """Sort by `compute_gain`, and equal versions in ascending order."""

    def compare_versions(first: int, second: int) -> int:
        gain = comparer.compute_gain(first, second)
        return (gain < 0) - (gain > 0) or first - second

    return sorted(series, key=functools.cmp_to_key(compare_versions))


def compute_regressions(
    earlier: Mapping[int, Summaries], recent: Mapping[int, Summaries]
) -> dict[str, Regression]:
    """Compare the `recent` versions with the best of all, in each metric with a known direction.

    Losses are included only if there is no other such metric.
    """
    regressions = {}
    for name, all_series in group_by_metric({**earlier, **recent}).items():
        series, (sign, *other_signs) = select_comparable(all_series), list_directions(name)
        if other_signs or recent.keys().isdisjoint(series):
            continue
        comparer = VersionComparer(all_series, sign)
        best = series[best_number := comparer.find_optimum(series)]
        limit = -_compute_tolerance(best, sign)
        is_worse = (
            n in recent and comparer.compute_gain(n, best_number) < limit for n in reversed(series)
        )
        count = sum(takewhile(bool, is_worse))
        regressions[name] = Regression(best_number, best.mean, series[max(series)].mean, count)
    return {k: v for k, v in regressions.items() if not is_loss_metric(k)} or regressions


def _compute_tolerance(best: MetricSummary, sign: int) -> float:
    """On a plateau every version is below the best, so allow for a score's standard error."""
    variance = best.mean * (1 - best.mean) if sign > 0 and 0 < best.mean < 1 else 0
    standard_error = math.sqrt(variance / max(best.example_count, 1))
    return max(MIN_RELATIVE_REGRESSION * abs(best.mean), standard_error)

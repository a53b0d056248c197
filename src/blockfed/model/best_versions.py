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
from blockfed.model.schema import format_names

MIN_COVERAGE = 0.75  # of a metric's typical site count, and of its typical example count
MIN_COMMON_COVERAGE = 0.5  # of the smaller site count, for a comparison at the common sites
MIN_LASTING_ABSENCE = 3  # consecutive evaluated versions with few examples
MIN_RELATIVE_REGRESSION = 0.01
NO_STOPPING = StoppingConfig.model_construct()

Direction = Literal["max", "min"]
MetricSeries = dict[int, MetricSummary]  # by version, in ascending order
Samples = dict[str, tuple[float, int]]  # the value and the weight, by site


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

    Versions that lack examples for a lasting absence remain if they are the latest ones, because a
    site has left, or if `samples` allow a comparison at the same sites.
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
        *_, last_number = numbers = list(group)
        if has_examples or (
            len(numbers) >= MIN_LASTING_ABSENCE
            and (last_number == max(example_counts) or series[last_number].samples)
        ):
            comparable |= {n: series[n] for n in numbers}
    return comparable


def find_optimum(series: MetricSeries, sign: int, candidates: Container[int] | None = None) -> int:
    """Return the best version, or if that is not among `candidates`, the best of those.

    In ascending order, a version replaces the best so far if its `sign * mean` is larger. An absent
    site shifts a mean, so with `samples` it must instead be better at the sites that evaluated
    both, and also if each absent site counts with its last earlier value, as after a real failure.
    From its second absence, it counts with its next value if that is better, as after a repair, and
    not at all if it has none.
    """
    best_number = min(series)
    best_samples: Samples = {}  # the last of each site, up to `best_number`
    last_samples: Samples = {}  # likewise, up to `number`
    entries = sorted(series.items())
    for index, (number, summary) in enumerate(entries):
        last_samples = last_samples.copy()  # `best_samples` may be the same object
        for site in last_samples.keys() - summary.samples.keys():
            if site not in entries[index - 1][1].samples:  # a further absence
                later = (x.samples[site] for _, x in entries[index:] if site in x.samples)
                last_sample = last_samples[site]
                if (next_sample := next(later, None)) is None:
                    del last_samples[site]
                elif sign * next_sample[0] > sign * last_sample[0]:
                    last_samples[site] = next_sample[0], last_sample[1]
        last_samples |= summary.samples
        best = series[best_number]
        if number == best_number or (
            _compare_summaries(summary, best, sign) > 0
            and not (
                _needs_site_comparison(summary, best)
                and sign * _compute_difference(last_samples, best_samples) <= 0
            )
        ):
            best_number, best_samples = number, last_samples
    if candidates is None or best_number in candidates:
        return best_number
    return find_optimum({n: summary for n, summary in series.items() if n in candidates}, sign)


def _compare_summaries(new: MetricSummary, old: MetricSummary, sign: int) -> float:
    """Return a positive number if `new` is better, and a negative one if `old` is."""
    if _needs_site_comparison(new, old):
        return sign * _compute_difference(new.samples, old.samples)
    return sign * (new.mean - old.mean)


def _needs_site_comparison(new: MetricSummary, old: MetricSummary) -> bool:
    """Return whether the sites differ, and enough are common to tell more than the means."""
    min_count = MIN_COMMON_COVERAGE * min(new.site_count, old.site_count)
    new_sites, old_sites = new.samples.keys(), old.samples.keys()
    return new_sites != old_sites and len(new_sites & old_sites) >= min_count


def _compute_difference(new: Samples, old: Samples) -> float:
    """Return a multiple of the mean difference at the common sites, with the weights of `new`."""
    divisor = 2 * sum(weight for _, weight in new.values())  # with the halves, against an overflow
    return math.fsum(
        (value / 2 - old[site][0] / 2) * (weight / divisor)
        for site, (value, weight) in new.items()
        if site in old
    )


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
) -> set[int]:
    """Return the `stored_numbers` that `--best` selects now, or can select after further reports.

    `summaries` has the versions that `--best` compares. The final and the provisional versions each
    get `max_count` slots. `recent_numbers` are retained anyway, so they need none as alternatives.
    The alternatives of `stopping.metric` have further slots.
    """
    last_final = latest_number - MAX_REPORT_DELAY_ROUNDS
    final_numbers = {n for n in stored_numbers if n <= last_final}
    metric_names = {name for n, value in summaries.items() if n >= last_final for name in value}

    def list_provisional_alternatives(series: MetricSeries, sign: int) -> list[int]:
        """A later report can lower a provisional mean, so only a final one displaces another."""
        numbers: list[int] = []
        better: list[MetricSummary] = []
        for number in _sort_best_first(series, sign):
            if number in final_numbers:
                better.append(series[number])
            elif number not in recent_numbers and _has_more_data(series[number], better):
                numbers.append(number)
        return numbers

    metric = stopping.metric or ""
    primary = {n: {metric: value[metric]} for n, value in summaries.items() if metric in value}
    return {
        number
        for variant in (summaries, primary)
        for candidates, list_alternatives in (
            (final_numbers, _list_pareto_front),
            (stored_numbers, list_provisional_alternatives),
        )
        for number in select_best_versions(
            variant, metric_names, max_count, candidates, list_alternatives, stopping
        )
    }


def select_best_versions(
    summaries: Mapping[int, Summaries],
    current_metric_names: Container[str],
    max_count: int,
    candidate_numbers: Container[int] | None = None,
    list_alternatives: Callable[[MetricSeries, int], list[int]] = lambda series, sign: [],
    stopping: StoppingConfig = NO_STOPPING,
) -> set[int]:
    """Return up to `max_count` candidates, by default of all `summaries`, that are optimal.

    Each metric selects among its comparable versions and, with a lower rank, among all. The
    results of `list_alternatives(series, sign)` fill the remaining slots.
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
            entries = [
                (0, find_optimum(compared, sign, series))
                for compared in (comparable, series)
                if compared.keys() & series.keys()
            ]
            primary_number = entries[0][1] if name == stopping.metric else None
            entries += enumerate([] if is_loss else list_alternatives(series, sign), start=1)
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


def _list_pareto_front(series: MetricSeries, sign: int) -> list[int]:
    """Return the versions that are optimal for some minimum coverage, the largest first."""
    numbers: list[int] = []
    for number in _sort_best_first(series, sign):
        if _has_more_data(series[number], (series[n] for n in numbers)):
            numbers.append(number)
    return numbers[::-1]


def _has_more_data(summary: MetricSummary, others: Iterable[MetricSummary]) -> bool:
    """Return whether `select_comparable` can omit all `others` and keep `summary`."""
    return all(
        summary.site_count > other.site_count or summary.example_count > other.example_count
        for other in others
    )


def _sort_best_first(series: MetricSeries, sign: int) -> list[int]:
    """Sort by `_compare_summaries`, and equal versions in ascending order."""

    def compare_versions(first: int, second: int) -> int:
        gain = _compare_summaries(series[first], series[second], sign)
        return (gain < 0) - (gain > 0) or first - second

    return sorted(series, key=functools.cmp_to_key(compare_versions))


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

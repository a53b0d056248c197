"""Pools the sites' statistics, and finds the sites that differ from the others."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping

from blockfed.model.record import Record
from blockfed.protocol.statistics import (
    MISSING_CELL,
    PRESENT_CELL,
    FeatureSummary,
    Moments,
    StatisticsReports,
)

MIN_SITE_COUNT = 3  # for a median that one site cannot move
MAX_MEAN_DEVIATIONS = 3  # in the median site's standard deviations
MAX_DEVIATION_RATIO = 3
MAX_MISSING_EXCESS = 0.25  # of a site's examples, above the median site's share
MAX_UNSHARED_FRACTION = 0.5  # of a site's examples, in cells that no other site has


class PooledFeature(Record):
    site_count: int
    example_count: int
    cells: dict[str, int]  # lower bounds, if any cell is suppressed
    suppressed_count: int
    mean: float | None  # of the sites that sent moments
    standard_deviation: float | None
    sites_without_moments: tuple[str, ...]  # if any other site sent them


class Outlier(Record):
    site: str
    feature: str
    cause: str


class DataCheck(StatisticsReports):
    features: dict[str, PooledFeature]
    outliers: tuple[Outlier, ...]


def build_data_check(reply: StatisticsReports) -> DataCheck:
    summaries = defaultdict[str, dict[str, FeatureSummary]](dict)  # by feature, then by site
    for site, report in reply.reports.items():
        for name, summary in report.features.items():
            if summary.example_count:
                summaries[name][site] = summary
    outliers = (
        Outlier(site=site, feature=name, cause=cause)
        for name, by_site in summaries.items()
        for site, cause in (*_compare_moments(by_site), *_compare_cells(by_site))
    )
    features = {name: _pool_feature(summaries[name]) for name in sorted(summaries)}
    return DataCheck(**dict(reply), features=features, outliers=tuple(outliers))


def _get_moments(summaries: Mapping[str, FeatureSummary]) -> dict[str, Moments]:
    return {site: summary.moments for site, summary in summaries.items() if summary.moments}


def _pool_feature(summaries: Mapping[str, FeatureSummary]) -> PooledFeature:
    cells, moments = Counter[str](), _get_moments(summaries)
    for summary in summaries.values():
        cells.update(summary.cells)
    terms = [
        (summaries[site].example_count - summaries[site].cells.get(MISSING_CELL, 0), values)
        for site, values in moments.items()
    ]
    mean = deviation = None
    if total_count := sum(count for count, _ in terms):
        mean = math.fsum(count * values.mean for count, values in terms) / total_count
        squares = (n * (m.standard_deviation**2 + (m.mean - mean) ** 2) for n, m in terms)
        deviation = math.sqrt(math.fsum(squares) / total_count)
    return PooledFeature(
        site_count=len(summaries),
        example_count=sum(summary.example_count for summary in summaries.values()),
        cells=cells,
        suppressed_count=sum(summary.suppressed_count for summary in summaries.values()),
        mean=mean,
        standard_deviation=deviation,
        sites_without_moments=tuple(site for site in summaries if moments and site not in moments),
    )


def _compare_moments(summaries: Mapping[str, FeatureSummary]) -> Iterator[tuple[str, str]]:
    if len(moments := _get_moments(summaries)) < MIN_SITE_COUNT:
        return
    mean = statistics.median(values.mean for values in moments.values())
    deviation = statistics.median(values.standard_deviation for values in moments.values())
    tolerance = 1e-6 * abs(mean)  # the rounding error of a constant feature
    for site, values in moments.items():
        smaller, larger = sorted([values.standard_deviation, deviation])
        if abs(values.mean - mean) > MAX_MEAN_DEVIATIONS * deviation + tolerance:
            yield site, f"mean {values.mean:.4g}; the sites' median is {mean:.4g}"
        elif larger > MAX_DEVIATION_RATIO * smaller + tolerance:
            value = values.standard_deviation
            yield site, f"standard deviation {value:.4g}; the sites' median is {deviation:.4g}"


def _compare_cells(summaries: Mapping[str, FeatureSummary]) -> Iterator[tuple[str, str]]:
    if len(summaries) < MIN_SITE_COUNT:
        return
    shares = {site: s.cells.get(MISSING_CELL, 0) / s.example_count for site, s in summaries.items()}
    median_share = statistics.median(shares.values())
    site_counts = Counter(label for summary in summaries.values() for label in summary.cells)
    has_shared_cells = max(site_counts.values(), default=0) > 1
    for site, summary in summaries.items():
        labels = {x for x in summary.cells if site_counts[x] == 1} - {MISSING_CELL, PRESENT_CELL}
        fraction = sum(summary.cells[label] for label in labels) / summary.example_count
        if shares[site] > median_share + MAX_MISSING_EXCESS:
            yield site, f"{shares[site]:.0%} missing; the sites' median is {median_share:.0%}"
        elif has_shared_cells and fraction > MAX_UNSHARED_FRACTION:
            yield site, f"{fraction:.0%} in cells that no other site reports, as {min(labels)!r}"

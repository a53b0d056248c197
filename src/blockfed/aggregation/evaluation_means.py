"""The means of the sites' evaluations, whose example counts are limited like those of updates."""

import math
import sys
from array import array
from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Mapping

from blockfed.aggregation.norm_guard import CountLimit, compute_median, is_count_implausible
from blockfed.aggregation.pooled_scores import ScorePool
from blockfed.model.evaluation import (
    MAX_METRICS_PER_VERSION,
    MAX_REPORT_DELAY_ROUNDS,
    EvaluationReport,
    Evaluations,
    MetricSummary,
    ReportExclusion,
    SiteResult,
    SiteSamples,
    SiteValue,
    Summaries,
)
from blockfed.model.metric_names import is_score_metric
from blockfed.model.scores import POOLED_SUFFIX, PooledResult

MAX_SCORES = 1.001, 100.1  # as a fraction and in percent, with an allowance for rounding
MAX_POSSIBLE_COUNT = 10**9  # of one site's examples, unless the other sites count alike
FLOAT32_RANGE = 1e37


def group_by_metric(reports: Iterable[EvaluationReport]) -> dict[str, list[EvaluationReport]]:
    groups = defaultdict(list)
    for report in reports:
        for name in report.metrics:
            groups[name].append(report)
    return groups


def _compute_count_limit(counts: Collection[int], max_count_ratio: float) -> float:
    median = compute_median(counts, min_sample_count=2)
    return CountLimit(counts, median, max_count_ratio).compute_limit() if median else math.inf


def find_outlier_sites(metric_name: str, values: Mapping[str, float]) -> set[str]:
    """Return the sites whose score is impossible in the unit of most, as 80 among fractions.

    Any other value may be a true result, however bad it is.
    """
    nonzero_count = sum(map(bool, values.values()))  # 0 is the same in both units
    for limit in MAX_SCORES if is_score_metric(metric_name) else ():
        sites = {site for site, value in values.items() if value > limit}
        if 2 * len(sites) <= nonzero_count:
            return sites
    return set()


def _select_samples(
    name: str, reports: Collection[EvaluationReport], max_count_ratio: float
) -> tuple[dict[str, tuple[float, int]], set[str]]:
    """Return the value and the weight by site with a possible count, and the outlier sites."""
    counts = [report.get_example_count(name) for report in reports]
    limit = _compute_count_limit(counts, max_count_ratio)
    largest_count = max((count for count in counts if count <= limit), default=0)
    samples = {
        report.site: (report.metrics[name], int(min(count, limit)))
        for report, count in zip(reports, counts, strict=True)
        if count <= MAX_POSSIBLE_COUNT
        or not is_count_implausible(count, largest_count, 1, max_count_ratio)
    }
    return samples, find_outlier_sites(name, {site: value for site, (value, _) in samples.items()})


def _pack_samples(samples: Mapping[str, tuple[float, int]], sites: tuple[str, ...]) -> SiteSamples:
    """Use 6 bytes for each site, unless a value or a weight is outside the range of those types."""
    values, weights = zip(*(samples.get(site, (math.nan, 0)) for site in sites), strict=True)
    needs_double = any(abs(x) > FLOAT32_RANGE or 0 < abs(x) < 1 / FLOAT32_RANGE for x in values)
    codes = ("d" if needs_double else "f") + ("H" if max(weights) < 1 << 16 else "f")
    packed = array(codes[0], values).tobytes(), array(codes[1], weights).tobytes()
    return SiteSamples(sites, *packed, codes)


def _build_pool(
    name: str, reports: Collection[EvaluationReport], max_count_ratio: float
) -> ScorePool:
    reports = [report for report in reports if name in report.scores]
    samples, _ = _select_samples(name, reports, max_count_ratio)
    weights = {site: weight for site, (_, weight) in samples.items()}
    return ScorePool({report.site: report.scores[name] for report in reports}, weights)


def _is_pooled(name: str, reports: Iterable[EvaluationReport]) -> bool:
    return any(name in report.scores for report in reports)


def _summarize_scores(
    name: str, reports: Collection[EvaluationReport], max_count_ratio: float
) -> MetricSummary | None:
    pool = _build_pool(name, reports, max_count_ratio)
    if (auc := pool.compute_auc()) is None:
        return None
    summary = _summarize_metric(name, [r for r in reports if name in r.scores], max_count_ratio, ())
    return summary.replace(
        mean=auc, lowest=None, highest=None, is_pooled=True, score_samples=pool.pack_samples()
    )


def _summarize_metric(
    name: str, reports: Collection[EvaluationReport], max_count_ratio: float, sites: tuple[str, ...]
) -> MetricSummary:
    samples, outliers = _select_samples(name, reports, max_count_ratio)
    empty = MetricSummary(omitted_site_count=len(reports) - len(samples))
    if outliers:
        mean = empty.add_values(samples.values()).mean
        empty = empty.replace(outlier_sites=tuple(sorted(outliers)), mean_with_outliers=mean)
    if values := [(value, site) for site, (value, _) in samples.items() if site not in outliers]:
        lowest, highest = (SiteValue(site=site, value=x) for x, site in (min(values), max(values)))
        empty = empty.replace(lowest=lowest, highest=highest)
    samples = {site: sample for site, sample in samples.items() if site not in outliers}
    limited_sites = (
        r.site
        for r in reports
        if r.site in samples and samples[r.site][1] < r.get_example_count(name)
    )
    summary = empty.replace(
        limited_sites=tuple(sorted(limited_sites)),
        samples=_pack_samples(samples, sites) if sites else None,
    )
    return summary.add_values(samples.values())


def remove_excluded_values(
    reports: Iterable[EvaluationReport], exclusions: Collection[ReportExclusion]
) -> Iterator[EvaluationReport]:
    sites = {exclusion.site for exclusion in exclusions}
    for report in reports:
        if report.site in sites:
            metrics = {
                name: value
                for name, value in report.metrics.items()
                if not any(
                    x.has_value(report.site, report.version_number, name) for x in exclusions
                )
            }
            report = report.replace(metrics=metrics)
        yield report


def summarize_reports(
    reports: Iterable[EvaluationReport],
    max_count_ratio: float,
    revoked_sites: Container[str] = (),
    stopping_metric: str | None = None,
) -> Summaries:
    """Return the means of all `reports` on one version, for the metrics with the most sites."""
    groups = group_by_metric(report for report in reports if report.site not in revoked_sites)
    names = sorted(groups, key=lambda name: (name != stopping_metric, -len(groups[name]), name))
    sites = {report.site for group in groups.values() for report in group}
    shared_sites = tuple(sorted(map(sys.intern, sites)))
    summaries = {
        name: _summarize_scores(name, groups[name], max_count_ratio)
        if _is_pooled(name, groups[name])
        else _summarize_metric(name, groups[name], max_count_ratio, shared_sites)
        for name in names[:MAX_METRICS_PER_VERSION]
    }
    return {name: summary for name, summary in summaries.items() if summary}


def _group_included_reports(
    reports: Iterable[EvaluationReport],
    revoked_sites: Container[str],
    exclusions: Collection[ReportExclusion],
) -> dict[str, list[EvaluationReport]]:
    return group_by_metric(
        remove_excluded_values((r for r in reports if r.site not in revoked_sites), exclusions)
    )


def list_pooled_results(
    reports: Collection[EvaluationReport],
    max_count_ratio: float,
    revoked_sites: Container[str],
    exclusions: Collection[ReportExclusion],
    specificity: float,
) -> list[PooledResult]:
    """Return the results of the `reports` on one version, for the findings with the most sites."""
    groups = _group_included_reports(reports, revoked_sites, exclusions)
    names = [name for name, group in groups.items() if _is_pooled(name, group)]
    names.sort(key=lambda name: (-len(groups[name]), name))
    return [
        result
        for name in sorted(names[:MAX_METRICS_PER_VERSION])
        for result in _build_pool(name, groups[name], max_count_ratio).list_results(
            name.removesuffix(POOLED_SUFFIX), specificity
        )
    ]


def list_site_results(
    reports: Collection[EvaluationReport],
    max_count_ratio: float,
    revoked_sites: Container[str],
    exclusions: Collection[ReportExclusion],
) -> list[SiteResult]:
    """Return every value of the `reports` on one version, by metric and then by site."""
    results = []
    included = _group_included_reports(reports, revoked_sites, exclusions)
    for name, group in sorted(group_by_metric(reports).items()):
        samples, outliers = _select_samples(name, included.get(name, ()), max_count_ratio)
        omissions: dict[str, str | None] = {
            **{r.site: "revoked" if r.site in revoked_sites else "excluded" for r in group},
            **{report.site: "example_count" for report in included.get(name, ())},
            **{site: "scale" if site in outliers else None for site in samples},
        }
        results += [
            SiteResult(
                site=report.site,
                metric=name,
                value=_build_pool(name, [report], max_count_ratio).compute_auc()
                if name in report.scores
                else report.metrics[name],
                example_count=report.get_example_count(name),
                omission=omissions[report.site],
            )
            for report in sorted(group, key=lambda report: report.site)
        ]
    return results


def list_summarized_versions(reports: Iterable[EvaluationReport], ledger_number: int) -> list[int]:
    numbers = {report.version_number for report in reports}
    return sorted(n for n in numbers if ledger_number - n <= MAX_REPORT_DELAY_ROUNDS)


def add_reports(
    evaluations: Evaluations,
    new_reports: Collection[EvaluationReport],
    committed_reports: Iterable[EvaluationReport],
    max_count_ratio: float,
    revoked_sites: Container[str] = (),
    ledger_number: int = 0,
) -> Evaluations:
    """Return `evaluations` with `new_reports`, and with new means of the versions that they name.

    `committed_reports` must include every earlier report on those versions. A version
    beyond its own window, which only a request has reopened, gets no mean in the ledger.
    """
    reports_by_version = defaultdict(list)
    for report in (*committed_reports, *new_reports):
        if not report.scores:  # a ledger stores no pooled metric, which would delay its commit
            reports_by_version[report.version_number].append(report)
    summaries = dict(evaluations.summaries)
    for number in list_summarized_versions(new_reports, ledger_number):
        means = summarize_reports(reports_by_version[number], max_count_ratio, revoked_sites)
        summaries[number] = {name: mean.remove_site_fields() for name, mean in means.items()}
    return Evaluations(reports=tuple(new_reports), summaries=summaries)


def extend_summaries(summaries: Summaries, reports: Iterable[EvaluationReport]) -> Summaries:
    """Return `summaries` with further `reports`, for a version whose earlier reports are lost."""
    summaries = dict(summaries)
    for name, group in group_by_metric(r for r in reports if not r.scores).items():
        if name in summaries or len(summaries) < MAX_METRICS_PER_VERSION:
            samples = [(report.metrics[name], report.get_example_count(name)) for report in group]
            summaries[name] = summaries.get(name, MetricSummary()).add_values(samples)
    return summaries

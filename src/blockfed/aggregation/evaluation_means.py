"""The means of the sites' evaluations, without the reports whose example count is inflated."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from blockfed.aggregation.norm_guard import MIN_SAMPLE_COUNT, CountLimit, compute_median
from blockfed.model.evaluation import EvaluationReport, Evaluations, MetricSummary, Summaries


def group_by_metric(reports: Iterable[EvaluationReport]) -> dict[str, list[EvaluationReport]]:
    groups = defaultdict(list)
    for report in reports:
        for name in report.metrics:
            groups[name].append(report)
    return groups


def compute_count_limits(
    counts: Collection[int], max_count_ratio: float, unreported_site_count: int = 0
) -> dict[int, float]:
    """Return the limit of each of `counts` that exceeds it, by the rule for updates."""
    median = compute_median(counts, MIN_SAMPLE_COUNT if unreported_site_count else 2)
    if median is None:
        return {}
    rule = CountLimit.from_counts(counts, median, max_count_ratio)
    limits = {count: rule.compute_limit(count, unreported_site_count) for count in counts}
    return {count: limit for count, limit in limits.items() if count > limit}


def summarize_reports(reports: Iterable[EvaluationReport], max_count_ratio: float) -> Summaries:
    """Return the means of all `reports` on one version. Their order decides no exclusion."""
    summaries = {}
    for name, group in group_by_metric(reports).items():
        inflated_counts = compute_count_limits([r.example_count for r in group], max_count_ratio)
        summary = MetricSummary()
        for report in group:
            if report.example_count not in inflated_counts:
                summary = summary.add_value(report.metrics[name], report.example_count)
        summaries[name] = summary
    return summaries


def add_reports(
    evaluations: Evaluations,
    new_reports: Collection[EvaluationReport],
    committed_reports: Iterable[EvaluationReport],
    max_count_ratio: float,
) -> Evaluations:
    """Return `evaluations` with `new_reports`, and with new means of the versions that they name.

    `committed_reports` must include every earlier report on those versions.
    """
    reports_by_version = defaultdict(list)
    for report in (*committed_reports, *new_reports):
        reports_by_version[report.version_number].append(report)
    summaries = {
        number: summarize_reports(reports_by_version[number], max_count_ratio)
        for number in sorted({report.version_number for report in new_reports})
    }
    return Evaluations(reports=tuple(new_reports), summaries=evaluations.summaries | summaries)

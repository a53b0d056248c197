"""The means of the sites' evaluations, whose example counts are limited like those of updates."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable

from blockfed.aggregation.norm_guard import CountLimit, compute_median, is_count_implausible
from blockfed.model.evaluation import (
    MAX_METRICS_PER_VERSION,
    EvaluationReport,
    Evaluations,
    MetricSummary,
    Summaries,
)


def group_by_metric(reports: Iterable[EvaluationReport]) -> dict[str, list[EvaluationReport]]:
    groups = defaultdict(list)
    for report in reports:
        for name in report.metrics:
            groups[name].append(report)
    return groups


def _compute_count_limit(counts: Collection[int], max_count_ratio: float) -> float:
    median = compute_median(counts, min_sample_count=2)
    return CountLimit(counts, median, max_count_ratio).compute_limit() if median else math.inf


def summarize_reports(
    reports: Iterable[EvaluationReport], max_count_ratio: float, feature_level: int = 1
) -> Summaries:
    """Return the means of all `reports` on one version, for the metrics with the most sites."""
    groups, summaries = group_by_metric(reports), {}
    for name in sorted(groups, key=lambda name: -len(groups[name]))[:MAX_METRICS_PER_VERSION]:
        counts = [report.example_count for report in groups[name]]
        limit = _compute_count_limit(counts, max_count_ratio)
        largest_count = max(count for count in counts if count <= limit)
        summary = MetricSummary()
        for report in groups[name]:
            count = report.example_count
            if not is_count_implausible(count, largest_count, 1, max_count_ratio):
                summary = summary.add_value(report.metrics[name], int(min(count, limit)))
        if feature_level >= 3:
            summary = summary.replace(omitted_site_count=len(counts) - summary.site_count)
        summaries[name] = summary
    return summaries


def add_reports(
    evaluations: Evaluations,
    new_reports: Collection[EvaluationReport],
    committed_reports: Iterable[EvaluationReport],
    max_count_ratio: float,
    feature_level: int,
) -> Evaluations:
    """Return `evaluations` with `new_reports`, and with new means of the versions that they name.

    `committed_reports` must include every earlier report on those versions.
    """
    reports_by_version = defaultdict(list)
    for report in (*committed_reports, *new_reports):
        reports_by_version[report.version_number].append(report)
    summaries = {
        number: summarize_reports(reports_by_version[number], max_count_ratio, feature_level)
        for number in sorted({report.version_number for report in new_reports})
    }
    return Evaluations(reports=tuple(new_reports), summaries=evaluations.summaries | summaries)


def extend_summaries(summaries: Summaries, reports: Iterable[EvaluationReport]) -> Summaries:
    """Return `summaries` with further `reports`, for a version whose earlier reports are lost."""
    summaries = dict(summaries)
    for name, group in group_by_metric(reports).items():
        if name in summaries or len(summaries) < MAX_METRICS_PER_VERSION:
            for report in group:
                summary = summaries.get(name, MetricSummary())
                summaries[name] = summary.add_value(report.metrics[name], report.example_count)
    return summaries

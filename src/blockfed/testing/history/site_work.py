"""Checks that the cluster keeps what it acknowledged: persisted updates and evaluations."""

import math
from collections import defaultdict
from collections.abc import Iterator

from blockfed.model.evaluation import MetricSummary
from blockfed.protocol.errors import RefusalReason
from blockfed.testing.history.events import Exit, Report, Summary
from blockfed.testing.history.index import History, UpdateKey, Violation


def check_exits(history: History) -> Iterator[Violation]:
    """An update that was accepted and persisted must count before it becomes stale."""
    for event in history.get_events(Exit):
        key = UpdateKey(event.actor, event.sequence)
        outcome = history.outcomes.get(key)
        is_stale = outcome and outcome.refusal_reason is RefusalReason.STALE_BASE_VERSION
        if event.is_persisted and is_stale:
            yield Violation("persistence", f"{key} was persisted, but no round replayed it")


def check_reports(history: History) -> Iterator[Violation]:
    """Each summary counts every acknowledged report once. Its count's bits name the sites."""
    reports: dict[int, dict[str, dict[str, Report]]] = defaultdict(lambda: defaultdict(dict))
    for report in sorted(history.get_events(Report), key=lambda report: report.is_acknowledged):
        reports[report.number][report.metric][report.actor] = report
    for event in history.get_events(Summary):
        for metric in reports[event.number].keys() | event.metrics.keys():
            summary, expected = event.metrics.get(metric, MetricSummary()), MetricSummary()
            for report in reports[event.number][metric].values():
                site_bit = report.example_count & -report.example_count
                if report.is_acknowledged or site_bit & summary.example_count:
                    expected = expected.add_value(report.value, report.example_count)
            are_counts_equal = summary.replace(mean=0) == expected.replace(mean=0)
            if not (are_counts_equal and math.isclose(summary.mean, expected.mean)):
                detail = f"{metric} of version {event.number} has {summary}; expected {expected}"
                yield Violation("evaluation", detail)

"""Checks that the cluster keeps what it acknowledged: persisted updates and evaluations."""

import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Iterator, Sequence

from blockfed.model.evaluation import MetricSummary, SiteValue
from blockfed.protocol.errors import RefusalReason
from blockfed.testing.history.events import Exit, Fault, Report, Summary
from blockfed.testing.history.index import History, UpdateKey, Violation

MAX_COUNT_RATIO = 200  # to the median; the default of `rounds.max_count_ratio`
MIN_MEDIAN_COUNT = 10
MAX_TOTAL_RATIO = 9  # to the other sites' total
RETURN_ROUND_COUNT = 2  # the round that is open at a region's return, and one for its start


def check_exits(history: History) -> Iterator[Violation]:
    """An update that was accepted and persisted must count before it becomes stale.

    Its copies are all in one region, so this promise is suspended while that region is down.
    """
    for event in history.get_events(Exit):
        key = UpdateKey(event.actor, event.sequence)
        outcome = history.outcomes.get(key)
        is_stale = outcome and outcome.refusal_reason is RefusalReason.STALE_BASE_VERSION
        if event.is_persisted and is_stale and not _overlaps_region_loss(history, key):
            yield Violation("persistence", f"{key} was persisted, but no round replayed it")


def _overlaps_region_loss(history: History, key: UpdateKey) -> bool:
    """Return whether the region failed after the submission, and was down until the staleness."""
    update = history.updates[key]
    return any(
        not (fault.precedes(update) or history.outcomes[key].precedes(fault))
        and not history.is_stale(update.base_version, history.find_known_number(fault))
        and history.is_stale(
            update.base_version, history.find_max_latest_number(fault) + RETURN_ROUND_COUNT
        )
        for fault in history.get_events(Fault)
        if key.site in fault.region_sites
    )


def check_reports(history: History) -> Iterator[Violation]:
    """Each summary counts every acknowledged report once, and any other at most once."""
    reports: dict[int, dict[str, dict[str, Report]]] = defaultdict(lambda: defaultdict(dict))
    for report in sorted(history.get_events(Report), key=lambda report: report.is_acknowledged):
        reports[report.number][report.metric][report.actor] = report
    for event in history.get_events(Summary):
        for metric in reports[event.number].keys() | event.metrics.keys():
            summary = event.metrics.get(metric, MetricSummary())
            sent = reports[event.number][metric].values()
            required = [report for report in sent if report.is_acknowledged]
            optional = [report for report in sent if not report.is_acknowledged]
            subsets = itertools.combinations(optional, max(summary.site_count - len(required), 0))
            if not any(
                _matches_summary(summary, expected)
                for expected in (_summarize_reports([*required, *subset]) for subset in subsets)
            ):
                expectation = f"the acknowledged reports give {_summarize_reports(required)}"
                detail = f"{metric} of version {event.number} has {summary}; {expectation}"
                yield Violation("evaluation", detail)


def _matches_summary(actual: MetricSummary, expected: MetricSummary) -> bool:
    is_close = math.isclose(actual.mean, expected.mean)
    return is_close and actual.replace(mean=0) == expected.replace(mean=0)


def _summarize_reports(reports: Sequence[Report]) -> MetricSummary:
    """Apply the documented limit on a count. With up to 14 sites, no count is left out."""
    summary, limit = MetricSummary(), math.inf
    if len(counts := sorted(report.example_count for report in reports)) > 1:
        limit = MAX_COUNT_RATIO * max(statistics.median_low(counts), MIN_MEDIAN_COUNT)
        limit = max(limit, MAX_TOTAL_RATIO * sum(min(count, limit) for count in counts[:-1]))
    if values := sorted((report.value, report.actor) for report in reports):
        lowest, highest = (SiteValue(site=site, value=x) for x, site in (values[0], values[-1]))
        summary = summary.replace(lowest=lowest, highest=highest)
    return summary.add_values((r.value, int(min(r.example_count, limit))) for r in reports)

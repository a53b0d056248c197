"""The sites' evaluations of committed versions, as the ledgers keep them."""

from collections.abc import Iterable
from typing import Self

from blockfed.model.record import Record

EVALUATION_WINDOW = 32  # only this many of the latest versions accept reports
# A report can arrive after the next ledger was built, and then waits for the one after it.
MAX_FILING_DELAY = EVALUATION_WINDOW + 1
MAX_METRICS_PER_VERSION = 256


class EvaluationReport(Record):
    site: str
    version_number: int
    example_count: int
    metrics: dict[str, float]


class MetricSummary(Record):
    mean: float = 0  # weighted by example count
    example_count: int = 0
    site_count: int = 0

    def add(self, value: float, example_count: int) -> Self:
        total_count = self.example_count + example_count
        share = example_count / total_count
        mean = self.mean * (1 - share) + value * share
        return self.replace(mean=mean, example_count=total_count, site_count=self.site_count + 1)


class Evaluations(Record):
    """A site's evaluated versions strictly increase, so it counts once for each version."""

    reports: tuple[EvaluationReport, ...] = ()  # received since those of the parent ledger
    # Cumulative, so that the ledger of version v + MAX_FILING_DELAY has the final means of v.
    summaries: dict[int, dict[str, MetricSummary]] = {}  # by evaluated version, then by metric
    last_versions: dict[str, int] = {}  # by site

    def list_unfiled(self, reports: Iterable[EvaluationReport]) -> list[EvaluationReport]:
        """Return the `reports` that neither this ledger nor an earlier one holds, oldest first."""
        unfiled = (r for r in reports if r.version_number > self.last_versions.get(r.site, -1))
        return sorted(unfiled, key=lambda report: (report.version_number, report.site))

    def advance(self, number: int, reports: Iterable[EvaluationReport]) -> Self:
        """Return the evaluations of the ledger of version `number`, which files `reports`."""
        unfiled = self.list_unfiled(reports)
        summaries = {
            version: dict(summary)
            for version, summary in self.summaries.items()
            if number - version <= MAX_FILING_DELAY
        }
        for report in unfiled:
            summary = summaries.setdefault(report.version_number, {})
            for name, value in report.metrics.items():
                if name in summary or len(summary) < MAX_METRICS_PER_VERSION:
                    previous = summary.get(name, MetricSummary())
                    summary[name] = previous.add(value, report.example_count)
        last_versions = self.last_versions | {r.site: r.version_number for r in unfiled}
        return self.replace(
            reports=tuple(unfiled), summaries=summaries, last_versions=last_versions
        )

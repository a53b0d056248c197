"""The sites' evaluations of committed versions, as the ledgers keep them."""

from collections.abc import Iterable
from typing import Self

from blockfed.model.record import Record

EVALUATION_WINDOW = 32  # only this many of the latest versions accept reports
# A report can arrive after the next ledger was built, and then waits for the one after it.
MAX_REPORT_DELAY_ROUNDS = EVALUATION_WINDOW + 1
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

    def add_value(self, value: float, example_count: int) -> Self:
        total_count = self.example_count + example_count
        share = example_count / total_count
        mean = self.mean * (1 - share) + value * share
        return self.replace(mean=mean, example_count=total_count, site_count=self.site_count + 1)


class Evaluations(Record):
    """A site's evaluated versions strictly increase, so it counts once for each version."""

    reports: tuple[EvaluationReport, ...] = ()  # received since those of the parent ledger
    # Cumulative, so the ledger of version v + MAX_REPORT_DELAY_ROUNDS has the final means of v.
    summaries: dict[int, dict[str, MetricSummary]] = {}  # by evaluated version, then by metric
    last_versions: dict[str, int] = {}  # by site

    def list_new_reports(self, reports: Iterable[EvaluationReport]) -> list[EvaluationReport]:
        """Return the `reports` that neither this ledger nor an earlier one holds, oldest first."""
        new_reports = (r for r in reports if r.version_number > self.last_versions.get(r.site, -1))
        return sorted(new_reports, key=lambda report: (report.version_number, report.site))

    def add_reports(self, number: int, reports: Iterable[EvaluationReport]) -> Self:
        """Return the evaluations of the ledger of version `number`, which includes `reports`."""
        new_reports = self.list_new_reports(reports)
        summaries = {
            version: dict(summary)
            for version, summary in self.summaries.items()
            if number - version <= MAX_REPORT_DELAY_ROUNDS
        }
        for report in new_reports:
            summary = summaries.setdefault(report.version_number, {})
            for name, value in report.metrics.items():
                if name in summary or len(summary) < MAX_METRICS_PER_VERSION:
                    previous = summary.get(name, MetricSummary())
                    summary[name] = previous.add_value(value, report.example_count)
        last_versions = self.last_versions | {r.site: r.version_number for r in new_reports}
        return self.replace(
            reports=tuple(new_reports), summaries=summaries, last_versions=last_versions
        )

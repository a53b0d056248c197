"""The sites' evaluations of committed versions, as the ledgers keep them."""

from collections.abc import Iterable
from functools import cached_property
from typing import Annotated, Self

from blockfed.model.record import OMIT_IF_EMPTY, OMIT_IF_NONE, Record

EVALUATION_WINDOW = 32  # only this many of the latest versions accept reports
# A report can arrive after the next ledger was built, and then waits for the one after it.
MAX_REPORT_DELAY_ROUNDS = EVALUATION_WINDOW + 1
MAX_METRICS_PER_VERSION = 256  # that have a mean; the reports on any others are only recorded
MAX_METRICS_PER_SITE = 120  # of one version; each may take one of an etcd transaction's 128 puts


class EvaluationReport(Record):
    """Metrics of one example count. A site's reports on one version share no metric name."""

    site: str
    version_number: int
    example_count: int
    metrics: dict[str, float]

    @property
    def id(self) -> tuple[int, str, str]:
        return self.version_number, self.site, min(self.metrics)

    @cached_property
    def encoded_size(self) -> int:
        return len(self.encode())


class MetricSummary(Record):
    mean: float = 0  # weighted by example count; an inflated count is limited
    example_count: int = 0
    site_count: int = 0
    # Reports with an implausible count, which are not in the other fields. From feature level 3.
    omitted_site_count: Annotated[int, OMIT_IF_EMPTY] = 0
    # Sites whose value has another scale, and the mean with them. Neither is stored in a ledger.
    outlier_sites: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()
    mean_with_outliers: Annotated[float | None, OMIT_IF_NONE] = None

    def add_values(self, samples: Iterable[tuple[float, int]]) -> Self:
        """Return the summary with one more site for each value and example count."""
        mean, total_count, site_count = self.mean, self.example_count, self.site_count
        for value, example_count in samples:
            total_count, site_count = total_count + example_count, site_count + 1
            share = example_count / total_count
            mean = mean * (1 - share) + value * share
        return self.replace(mean=mean, example_count=total_count, site_count=site_count)

    def remove_outlier_fields(self) -> Self:
        return self.replace(outlier_sites=(), mean_with_outliers=None)


Summaries = dict[str, MetricSummary]  # by metric name


class Evaluations(Record):
    reports: tuple[EvaluationReport, ...] = ()  # received since those of the parent ledger
    # Cumulative, so the ledger of version v + MAX_REPORT_DELAY_ROUNDS has the final means of v.
    summaries: dict[int, Summaries] = {}  # by evaluated version
    last_versions: dict[str, int] = {}  # only in the ledgers of release 0.1.0

    def list_new_reports(self, reports: Iterable[EvaluationReport]) -> list[EvaluationReport]:
        """Return the `reports` that this ledger lacks, sorted. No earlier one may hold any."""
        recorded_ids = {report.id for report in self.reports}
        return sorted((r for r in reports if r.id not in recorded_ids), key=lambda r: r.id)

    def build_successor(self, number: int) -> Self:
        """Return the evaluations of the next ledger, that of version `number`, without reports."""
        summaries = {
            version: summary
            for version, summary in self.summaries.items()
            if number - version <= MAX_REPORT_DELAY_ROUNDS
        }
        return type(self)(summaries=summaries)

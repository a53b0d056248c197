"""The sites' evaluations of committed versions, as the ledgers keep them."""

import math
from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import Annotated, NamedTuple, Self

from pydantic import Field

from blockfed.model.metric_names import list_directions
from blockfed.model.record import EMPTY_DICT, OMIT_IF_EMPTY, OMIT_IF_NONE, Count, Name, Record
from blockfed.model.schema import format_names
from blockfed.model.scores import ScoreReport, ScoreSamples

EVALUATION_WINDOW = 32  # this many of the latest versions accept reports without a request
# A report can arrive after the next ledger was built, and then waits for the one after it.
MAX_REPORT_DELAY_ROUNDS = EVALUATION_WINDOW + 1
MAX_METRICS_PER_VERSION = 256  # that have a mean; the reports on any others are only recorded
MAX_METRICS_PER_SITE = 120  # of one version; each may take one of an etcd transaction's 128 puts


class EvaluationReport(Record):
    """A site's reports on one version share no metric name."""

    site: str
    version_number: int
    example_count: int
    metrics: dict[str, float]
    # The counts that replace `example_count`, by metric.
    example_counts: Annotated[dict[str, int], OMIT_IF_EMPTY] = EMPTY_DICT
    # By the name of a pooled metric. It is also in `metrics`, with the value 0, so that the limits
    # on names and counts, the revocations and the exclusions apply to it.
    scores: Annotated[dict[str, ScoreReport], OMIT_IF_EMPTY] = EMPTY_DICT

    def get_example_count(self, metric_name: str) -> int:
        return self.example_counts.get(metric_name, self.example_count)

    @property
    def id(self) -> tuple[int, str, str]:
        return self.version_number, self.site, min(self.metrics)

    @cached_property
    def encoded_size(self) -> int:
        return len(self.encode())


class RequestedEvaluation(Record):
    """An operator's request, which lets a version accept reports for a further window."""

    request_id: Name
    version_number: int
    after: int  # the latest version at the time of the request
    is_cancelled: Annotated[bool, OMIT_IF_EMPTY] = False  # a restore lacked the version

    def is_open(self, latest_number: int) -> bool:
        return not self.is_cancelled and latest_number - self.after < EVALUATION_WINDOW


class ReportExclusion(Record):
    """The reports of one site that no mean includes. The ledgers still have them."""

    site: Name
    first_version: Count
    last_version: Count
    metric: str | None = None  # None: every metric

    def has_version(self, number: int) -> bool:
        return self.first_version <= number <= self.last_version

    def has_value(self, site: str, number: int, metric: str | None) -> bool:
        return site == self.site and self.has_version(number) and self.metric in (None, metric)


class SiteResult(Record):
    """One site's value of one metric of a version."""

    site: str
    metric: str
    value: float | None  # None: a pooled metric, of which the site alone has no value
    example_count: int
    # Why the mean omits it: "excluded", "revoked", "scale" or "example_count".
    omission: str | None = None


class SiteValue(Record):
    site: str
    value: float


class SiteSamples(NamedTuple):
    """The terms of a mean, packed: a leader may hold millions."""

    sites: tuple[str, ...]
    values: bytes  # NaN for a site that the mean lacks
    weights: bytes
    type_codes: str  # of both, as in `array`


class MetricSummary(Record):
    mean: float = 0  # weighted by example count; an inflated count is limited
    example_count: int = 0
    site_count: int = 0
    # Reports with an impossible count, which are not in the other fields.
    omitted_site_count: Annotated[int, OMIT_IF_EMPTY] = 0
    # No ledger stores the remaining fields.
    # Sites whose score is impossible in the others' unit, and the mean with them.
    outlier_sites: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()
    mean_with_outliers: Annotated[float | None, OMIT_IF_NONE] = None
    # Sites whose example count dwarfs the others', so that their weight is lower.
    limited_sites: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()
    # The extremes of the values in `mean`. None if a ledger with reports is lost.
    lowest: Annotated[SiteValue | None, OMIT_IF_NONE] = None
    highest: Annotated[SiteValue | None, OMIT_IF_NONE] = None
    samples: Annotated[SiteSamples | None, Field(exclude=True)] = None  # only at the leader
    # `mean` is then the AUC over all examples, and `score_samples` replaces `samples`.
    is_pooled: Annotated[bool, OMIT_IF_EMPTY] = False
    score_samples: Annotated[ScoreSamples | None, Field(exclude=True)] = None

    def list_worst_sites(self, metric_name: str, direction: str | None = None) -> list[SiteValue]:
        """Return the worst site, or both extremes if the metric's direction is unknown."""
        signs = {"max": (1,), "min": (-1,)}.get(direction or "") or list_directions(metric_name)
        extremes = (self.lowest if sign > 0 else self.highest for sign in signs)
        return list(dict.fromkeys(filter(None, extremes)))

    def format_omissions(self) -> str:
        return format_omissions(self.outlier_sites, self.omitted_site_count, self.limited_sites)

    def add_values(self, samples: Iterable[tuple[float, int]]) -> Self:
        """Return the summary with one more site for each value and example count."""
        if not (samples := list(samples)):
            return self
        site_count = self.site_count + len(samples)
        samples += [(self.mean, self.example_count)] if self.site_count else []
        total_count, values = sum(count for _, count in samples), [value for value, _ in samples]
        # `fsum` does not depend on the order of the reports. Halves cannot overflow in it.
        mean = 2 * math.fsum(value / 2 * (count / total_count) for value, count in samples)
        mean = min(max(mean, min(values)), max(values))
        return self.replace(mean=mean, example_count=total_count, site_count=site_count)

    def remove_site_fields(self) -> Self:
        values = dict.fromkeys(("mean_with_outliers", "lowest", "highest", "samples"))
        return self.replace(outlier_sites=(), limited_sites=(), **values)

    def remove_site_names(self) -> Self:
        return self.replace(
            outlier_sites=("",) * len(self.outlier_sites),
            limited_sites=("",) * len(self.limited_sites),
            lowest=self.lowest and self.lowest.replace(site=""),
            highest=self.highest and self.highest.replace(site=""),
        )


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


def format_site_values(values: Iterable[SiteValue]) -> str:
    return " to ".join(f"{x.value:.4g} ({x.site})" if x.site else f"{x.value:.4g}" for x in values)


def format_omissions(
    outlier_sites: Sequence[str], omitted_site_count: int, limited_sites: Sequence[str]
) -> str:
    """Describe the reports that a rule, and not the operator, omits from a mean or limits."""
    groups = (outlier_sites, "omitted for the scale"), (limited_sites, "with a limited weight")
    notes = [f"{format_names(x) if all(x) else len(x)} {text}" for x, text in groups if x]
    if omitted_site_count:
        notes.append(f"{omitted_site_count} omitted for the example count")
    return ", ".join(notes)

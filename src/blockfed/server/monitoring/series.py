"""A federation's scalars by version and by site, for an experiment tracker."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS, ReportExclusion, Summaries
from blockfed.model.version import VersionRecord
from blockfed.operator.operator import Operator
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.evaluation import GET_EVALUATION_OVERVIEW
from blockfed.protocol.operators import ClusterStatus
from blockfed.protocol.rpc import Empty

_Series = dict[tuple[str, str], dict[int, float]]  # by site and tag, then by version


class Point(NamedTuple):
    site: str  # empty for the whole federation
    tag: str
    number: int
    value: float
    created_at: float  # of the version, in Unix time


class SeriesReader:
    """After an error, the next `read_points` continues without a gap or a repetition."""

    def __init__(
        self, operator: Operator, first_number: int, by_site: bool, timeout: float | None
    ) -> None:
        self.created_times: dict[int, float] = {}  # by version that was read
        self._operator, self._by_site, self._timeout = operator, by_site, timeout
        self._next_number = first_number
        self._new_values: _Series = defaultdict(dict)
        self._written_values: _Series = defaultdict(dict)
        self._leader_means: dict[int, Summaries] = {}
        self._outdated_numbers: set[int] = set()  # whose means in the ledgers no longer apply
        self._exclusions: set[ReportExclusion] = set()

    def read_points(self) -> Iterator[list[Point]]:
        """Yield batches of what is new. A changed evaluation repeats its series from there on."""
        status = self._operator.get_status(self._timeout)
        for number in range(self._next_number, status.latest.number + 1):
            record, self._next_number = (
                self._operator.find_record(number, self._timeout),
                number + 1,
            )
            if record:
                yield self._read_record(record)
        if status.feature_level >= 4:
            self._read_current_evaluations(status)
        while self._new_values:
            key, values = self._new_values.popitem()
            written = self._written_values[key]
            changes = {
                n: x for n, x in values.items() if n in self.created_times and written.get(n) != x
            }
            if changes:
                written |= changes
                first = min(changes)
                numbers = sorted(n for n in written if n >= first)
                yield [Point(*key, n, written[n], self.created_times[n]) for n in numbers]

    def _read_record(self, record: VersionRecord) -> list[Point]:
        manifest, ledger = record.manifest, record.ledger
        self.created_times[manifest.number] = manifest.created_at
        scalars = {("", f"metrics/{name}"): value for name, value in ledger.metrics.items()}
        for name, health in ledger.blocks.items():
            scalars["", f"contributors/{name}"] = health.contributor_count
            scalars["", f"step_norm/{name}"] = health.step_norm
        for name, setting in manifest.hyperparameters.items():
            if isinstance(setting, int | float):
                scalars["", f"hyperparameters/{name}"] = setting
        for update in ledger.updates if self._by_site else ():
            scalars |= {(update.site, f"metrics/{k}"): v for k, v in update.metrics.items()}
        for number, summaries in ledger.evaluations.summaries.items():
            if number not in self._leader_means:
                self._add_means(number, summaries)
        for report in ledger.evaluations.reports:
            if (number := report.version_number) not in ledger.evaluations.summaries or (
                number in self._leader_means
            ):
                self._outdated_numbers.add(number)
            for name, value in report.metrics.items() if self._by_site else ():
                self._new_values[report.site, f"evaluation/{name}"][number] = value
        return [Point(*key, manifest.number, x, manifest.created_at) for key, x in scalars.items()]

    def _read_current_evaluations(self, status: ClusterStatus) -> None:
        """No ledger has an exclusion's effect, or the reports on a study's final version."""
        operator, timeout = self._operator, self._timeout
        for item in self._exclusions.symmetric_difference(status.report_exclusions):
            self._outdated_numbers.update(range(item.first_version, item.last_version + 1))
        self._exclusions = set(status.report_exclusions)
        means = operator.call(GET_EVALUATION_OVERVIEW, Empty(), timeout).summaries
        for number in sorted(self._outdated_numbers.union(means) & self.created_times.keys()):
            summaries = (
                means[number] if number in means else operator.get_evaluation(number, timeout)
            )
            is_recent = number + MAX_REPORT_DELAY_ROUNDS > status.latest.number
            if summaries != self._leader_means.get(number):
                if (
                    self._by_site
                    and summaries
                    and (is_recent or number in status.requested_versions)
                ):
                    self._read_site_results(number)
                self._leader_means[number] = summaries
                for (site, _), values in self._new_values.items():
                    if not site:
                        values.pop(number, None)
                self._add_means(number, summaries)
            self._outdated_numbers.discard(number)

    def _read_site_results(self, number: int) -> None:
        try:
            for result in self._operator.get_site_results(number, self._timeout):
                self._new_values[result.site, f"evaluation/{result.metric}"][number] = result.value
        except RequestError as error:
            if error.code is not ErrorCode.NOT_FOUND:  # `find_record` has warned of the lost ledger
                raise

    def _add_means(self, number: int, summaries: Summaries) -> None:
        for name, summary in summaries.items():
            self._new_values["", f"evaluation/{name}"][number] = summary.mean
            self._new_values["", f"evaluation_examples/{name}"][number] = summary.example_count

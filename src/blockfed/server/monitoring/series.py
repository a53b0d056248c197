"""A federation's scalars by version and by site, for an experiment tracker."""

import math
import sys
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS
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


class _Mean(NamedTuple):
    value: float = math.nan
    example_count: int = 0
    omitted_count: int = 0  # of the reports with an impossible score or an implausible count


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
        self._means: dict[int, dict[str, _Mean]] = {}  # by version, as last read
        self._evaluated_numbers: set[int] = set()  # by the ledgers
        self._final_numbers: set[int] = set()  # whose means change only with `_revision`
        self._revision = ""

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
        self._read_evaluations(status)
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
            if isinstance(setting, int | float) and abs(setting) <= sys.float_info.max:
                scalars["", f"hyperparameters/{name}"] = setting
        for update in ledger.updates if self._by_site else ():
            scalars |= {(update.site, f"metrics/{k}"): v for k, v in update.metrics.items()}
        for report in ledger.evaluations.reports:
            self._evaluated_numbers.add(number := report.version_number)
            for name, value in (
                report.metrics.items() if self._by_site and not report.scores else ()
            ):
                self._new_values[report.site, f"evaluation/{name}"][number] = value
        return [Point(*key, manifest.number, x, manifest.created_at) for key, x in scalars.items()]

    def _read_evaluations(self, status: ClusterStatus) -> None:
        """Ask the leader, because a ledger's means lack later revocations and exclusions."""
        operator, timeout = self._operator, self._timeout
        overview = operator.call(GET_EVALUATION_OVERVIEW, Empty(), timeout)
        if overview.revision != self._revision:
            self._revision, self._final_numbers = overview.revision, set()
        recent_numbers = range(status.latest.number + 1)[-MAX_REPORT_DELAY_ROUNDS:]
        numbers = self._evaluated_numbers.union(overview.summaries) - self._final_numbers
        for number in sorted(numbers & self.created_times.keys()):
            if (summaries := overview.summaries.get(number)) is None:
                summaries = operator.get_evaluation(number, timeout)
            is_open = number in recent_numbers or number in status.requested_versions
            means = {
                name: _Mean(s.mean, s.example_count, s.omitted_site_count + len(s.outlier_sites))
                for name, s in summaries.items()
            }
            if means != self._means.get(number, {}):
                if self._by_site and summaries and is_open:
                    self._read_site_results(number)
                self._add_means(number, means)
            if not (is_open or number in overview.summaries):
                self._final_numbers.add(number)

    def _read_site_results(self, number: int) -> None:
        try:
            for result in self._operator.get_site_results(number, self._timeout):
                if (value := result.value) is not None:
                    self._new_values[result.site, f"evaluation/{result.metric}"][number] = value
        except RequestError as error:
            if error.code is not ErrorCode.NOT_FOUND:  # `find_record` has warned of the lost ledger
                raise

    def _add_means(self, number: int, means: dict[str, _Mean]) -> None:
        """A tracker cannot delete a value, so NaN replaces a mean whose reports no longer count."""
        old_means, self._means[number] = self._means.get(number, {}), means
        for name in old_means.keys() | means.keys():
            mean = means.get(name, _Mean())
            self._new_values["", f"evaluation/{name}"][number] = mean.value
            self._new_values["", f"evaluation_examples/{name}"][number] = mean.example_count
            if mean.omitted_count or old_means.get(name, _Mean()).omitted_count:
                self._new_values["", f"evaluation_omissions/{name}"][number] = mean.omitted_count

"""The evaluation reports of committed ledgers, as arrays of 10 bytes for most values."""

from array import array
from collections import defaultdict
from collections.abc import Container
from typing import NamedTuple

from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS, EvaluationReport, Evaluations
from blockfed.model.version import VersionRecord
from blockfed.server.coordinator.state.history import VersionHistory

MAX_OLD_LEDGER_COUNT = MAX_REPORT_DELAY_ROUNDS + 2  # consecutive versions then share their reads


class PackedReport(NamedTuple):
    """One ledger's values of one site on one version."""

    site: str
    version_number: int
    names: tuple[str, ...]
    # Of the whole ledger, because many small arrays would fragment the heap.
    values: "array[float]"
    example_counts: "array[int]"
    offset: int
    encoded_report: bytes = b""  # replaces the arrays if it has scores

    def unpack_report(self) -> EvaluationReport:
        if self.encoded_report:
            return EvaluationReport.decode(self.encoded_report)
        span = slice(self.offset, self.offset + len(self.names))
        return EvaluationReport.model_construct(
            site=self.site,
            version_number=self.version_number,
            example_count=0,
            metrics=dict(zip(self.names, self.values[span], strict=True)),
            example_counts=dict(zip(self.names, self.example_counts[span], strict=True)),
        )


class LedgerIndex(NamedTuple):
    reports: dict[int, list[PackedReport]]  # by evaluated version
    summarized_numbers: frozenset[int]  # the recent versions with a report up to this ledger


class ReportCache:
    """Keeps the ledgers that further reports need, and the most recently read other ones."""

    def __init__(self, history: VersionHistory) -> None:
        self._history = history
        self._indexes: dict[int, LedgerIndex] = {}  # by the ledger's version, in order of reading
        self._pinned_numbers: Container[int] = ()

    async def read_index(self, number: int, latest: VersionRecord) -> LedgerIndex:
        if (index := self._indexes.get(number)) is None:
            is_latest = number == latest.manifest.number
            record = latest if is_latest else await self._history.read_version(number)
            index = self._indexes[number] = _build_index(record.ledger.evaluations)
            if not is_latest:
                record.release_large_ledger()
            first_recent = latest.manifest.number - MAX_REPORT_DELAY_ROUNDS
            self._evict_indexes(first_recent, MAX_OLD_LEDGER_COUNT)
        return index

    def release_old_ledgers(self, latest_number: int, pinned_numbers: Container[int]) -> None:
        self._pinned_numbers = pinned_numbers
        self._evict_indexes(latest_number - MAX_REPORT_DELAY_ROUNDS, 0)

    def _evict_indexes(self, first_recent: int, max_count: int) -> None:
        old = [n for n in self._indexes if n < first_recent and n not in self._pinned_numbers]
        for number in old[: max(len(old) - max_count, 0)]:
            del self._indexes[number]


def _build_index(evaluations: Evaluations) -> LedgerIndex:
    groups = defaultdict(list)
    for report in evaluations.reports:
        if not report.scores:
            groups[report.version_number, report.site].append(report)
    ordered = [report for group in groups.values() for report in group]
    values = array("d", [value for report in ordered for value in report.metrics.values()])
    counts = [report.get_example_count(name) for report in ordered for name in report.metrics]
    max_count = max(counts, default=0)
    packed_counts = array(
        "H" if max_count < 1 << 16 else "I" if max_count < 1 << 32 else "q", counts
    )
    reports, offset = defaultdict(list), 0
    shared_names: dict[tuple[str, ...], tuple[str, ...]] = {}  # most sites have the same metrics
    for (number, site), group in groups.items():
        names = tuple(name for report in group for name in report.metrics)
        names = shared_names.setdefault(names, names)
        reports[number].append(PackedReport(site, number, names, values, packed_counts, offset))
        offset += len(names)
    for report in (report for report in evaluations.reports if report.scores):
        number, names = report.version_number, tuple(report.metrics)
        names = shared_names.setdefault(names, names)
        packed = PackedReport(report.site, number, names, values, packed_counts, 0, report.encode())
        reports[number].append(packed)
    return LedgerIndex(dict(reports), frozenset(evaluations.summaries))

"""The evaluations in committed ledgers: each site's reports, and the best versions."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from blockfed.aggregation.evaluation_means import add_reports
from blockfed.model.best_versions import Regression, compute_regressions, select_best_versions
from blockfed.model.evaluation import (
    MAX_REPORT_DELAY_ROUNDS,
    EvaluationReport,
    Evaluations,
    Summaries,
)
from blockfed.model.version import VersionRecord
from blockfed.server.coordinator.history import VersionHistory
from blockfed.server.coordinator.state import ClusterState

_ReportIndex = Mapping[int, Sequence[EvaluationReport]]  # by evaluated version


class EvaluationHistory:
    """Reads a ledger when it is first needed, so that a new leader starts without any."""

    def __init__(self, history: VersionHistory) -> None:
        self._history = history
        self._report_indexes: dict[int, _ReportIndex] = {}  # by the ledger's version
        self._final_summaries: dict[int, Summaries] = {}  # of the best versions

    async def list_reports(self, number: int, latest: VersionRecord) -> list[EvaluationReport]:
        """Return the reports on version `number` in the ledgers up to `latest`."""
        if number not in latest.ledger.evaluations.summaries:
            return []
        reports: list[EvaluationReport] = []
        for ledger_number in range(number + 1, latest.manifest.number + 1):
            if ledger_number not in self._report_indexes:
                ledger = (await self._history.read_version(ledger_number)).ledger
                index = defaultdict(list)
                for report in ledger.evaluations.reports:
                    index[report.version_number].append(report)
                self._report_indexes[ledger_number] = index
            reports += self._report_indexes[ledger_number].get(number, ())
        return reports

    async def build_evaluations(
        self, state: ClusterState, parent: VersionRecord, reports: Sequence[EvaluationReport]
    ) -> Evaluations:
        """Return the evaluations of the ledger after `parent`, with the pending `reports`."""
        committed = parent.ledger.evaluations
        new_reports, committed_reports = committed.list_new_reports(reports), []
        for number in sorted({report.version_number for report in new_reports}):
            committed_reports += await self.list_reports(number, parent)
        return add_reports(
            committed.build_successor(parent.manifest.number + 1),
            new_reports,
            committed_reports,
            state.settings.rounds.max_count_ratio,
        )

    async def read_final_summaries(self, number: int) -> Summaries:
        """Return the means of a version at least `MAX_REPORT_DELAY_ROUNDS` below the latest."""
        if number in self._final_summaries:
            return self._final_summaries[number]
        record = await self._history.read_version(number + MAX_REPORT_DELAY_ROUNDS)
        return record.ledger.evaluations.summaries.get(number, {})

    def find_regressions(self, latest: VersionRecord) -> dict[str, Regression]:
        """Compare the recent versions with the best.

        A new leader knows older versions only after `load_best_summaries` or its first commit.
        """
        return compute_regressions(self._final_summaries, latest.ledger.evaluations.summaries)

    async def load_best_summaries(self, state: ClusterState) -> None:
        for number in state.best_versions:
            if number + MAX_REPORT_DELAY_ROUNDS <= state.latest.number:
                self._final_summaries[number] = await self.read_final_summaries(number)

    async def update_retention(
        self, state: ClusterState, record: VersionRecord, reports: Sequence[EvaluationReport]
    ) -> ClusterState:
        """Return `state` with the best versions as of `record`, which is about to commit."""
        latest = record.manifest.number
        last_final = latest - MAX_REPORT_DELAY_ROUNDS
        recent = record.ledger.evaluations.summaries
        if record.ledger.evaluations.list_new_reports(reports):  # they arrived during the vote
            parent = await self._history.read_record(state.latest)
            recent = (await self.build_evaluations(state, parent, reports)).summaries
        summaries = {n: recent[n] for n in state.retained_versions if n in recent}
        for number in state.best_versions:
            if number < last_final:
                summaries[number] = await self.read_final_summaries(number)
        final_summaries = {n: value for n, value in summaries.items() if n <= last_final}
        metric_names = {name for value in recent.values() for name in value}
        max_count = state.settings.retention.best_versions
        # A later report can lower a provisional mean, so it never displaces a final one.
        best_numbers = select_best_versions(final_summaries, metric_names, max_count)
        best_numbers |= select_best_versions(summaries, metric_names, max_count)
        self._final_summaries = {n: summaries[n] for n in best_numbers if n <= last_final}
        self._report_indexes = {n: i for n, i in self._report_indexes.items() if n > last_final}
        return state.replace(
            best_versions=tuple(sorted(best_numbers)),
            has_recent_evaluations=state.has_recent_evaluations or bool(recent),
        )

"""The evaluations in committed ledgers: each site's reports, and the best versions."""

import time
from collections import defaultdict
from collections.abc import Mapping, Sequence

from blockfed.aggregation.evaluation_means import add_reports, extend_summaries
from blockfed.model.best_versions import Regression, compute_regressions, select_retained_versions
from blockfed.model.evaluation import (
    MAX_REPORT_DELAY_ROUNDS,
    EvaluationReport,
    Evaluations,
    Summaries,
)
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import RequestError
from blockfed.server.coordinator.history import (
    MissingRecordError,
    VersionHistory,
    read_unless_lost,
)
from blockfed.server.coordinator.state import ClusterState

_ReportIndex = Mapping[int, Sequence[EvaluationReport]]  # by evaluated version


class EvaluationHistory:
    """Reads a ledger when it is first needed, so that a new leader starts without any."""

    def __init__(self, history: VersionHistory) -> None:
        self._history = history
        self._report_indexes: dict[int, _ReportIndex] = {}  # by the ledger's version
        self._final_summaries: dict[int, Summaries] = {}  # of the retained versions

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
        incomplete_numbers = []
        for number in sorted({report.version_number for report in new_reports}):
            try:
                committed_reports += await self.list_reports(number, parent)
            except MissingRecordError:
                incomplete_numbers.append(number)
        evaluations = add_reports(
            committed.build_successor(parent.manifest.number + 1),
            new_reports,
            committed_reports,
            state.settings.rounds.max_count_ratio,
            state.feature_level,
        )
        summaries = {  # the parent's means include the reports of the missing ledger
            n: extend_summaries(
                committed.summaries[n], (r for r in new_reports if r.version_number == n)
            )
            for n in incomplete_numbers
        }
        return evaluations.replace(summaries=evaluations.summaries | summaries)

    async def read_final_summaries(self, number: int) -> Summaries:
        """Return the means of a version at least `MAX_REPORT_DELAY_ROUNDS` below the latest.

        If the ledger with the final means is lost, the nearest earlier one supplies them.
        """
        if number in self._final_summaries:
            return self._final_summaries[number]
        for ledger_number in range(number + MAX_REPORT_DELAY_ROUNDS, number, -1):
            if record := await read_unless_lost(self._history, ledger_number):
                return record.ledger.evaluations.summaries.get(number, {})
        return {}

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
        """Return `state` with the best versions as of `record`, its latest or the next version."""
        latest = record.manifest.number
        last_final = latest - MAX_REPORT_DELAY_ROUNDS
        summaries = dict(record.ledger.evaluations.summaries)
        if record.ledger.evaluations.list_new_reports(reports):  # they arrived after the ledger
            parent = await self._history.read_record(state.latest)
            summaries |= (await self.build_evaluations(state, parent, reports)).summaries
        retained_numbers, unknown_numbers = state.retained_versions, set[int]()
        for number in retained_numbers if summaries or state.best_versions else ():
            if number < last_final:
                try:
                    summaries[number] = await self.read_final_summaries(number)
                except RequestError:  # no commit waits for an old record
                    unknown_numbers.add(number)
        max_count = state.settings.retention.best_versions
        recent_numbers = (
            state.replace(latest=record.id).apply_retention(time.time()).recent_versions
        )
        best_numbers = select_retained_versions(
            summaries, set(retained_numbers), recent_numbers, latest, max_count
        )
        best_numbers |= unknown_numbers.intersection(state.best_versions if max_count else ())
        self._final_summaries = {n: value for n, value in summaries.items() if n <= last_final}
        self._report_indexes = {n: i for n, i in self._report_indexes.items() if n > last_final}
        return state.replace(best_versions=tuple(sorted(best_numbers)))

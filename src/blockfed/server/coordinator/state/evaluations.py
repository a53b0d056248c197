"""The evaluations in committed ledgers: each site's reports, and the best versions."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from blockfed.aggregation.evaluation_means import (
    add_reports,
    extend_summaries,
    list_site_results,
    list_summarized_versions,
    remove_excluded_values,
    summarize_reports,
)
from blockfed.model.best_versions import (
    MetricSeries,
    Regression,
    compute_regressions,
    group_by_metric,
    select_retained_versions,
)
from blockfed.model.evaluation import (
    MAX_REPORT_DELAY_ROUNDS,
    EvaluationReport,
    Evaluations,
    ReportExclusion,
    SiteResult,
    Summaries,
)
from blockfed.model.evaluation_changes import EvaluationChanges
from blockfed.model.rollbacks import RollbackIndex
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import SiteRecord, SiteState
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.state.history import (
    MissingRecordError,
    VersionHistory,
    read_unless_lost,
)

COMMIT_READ_TIMEOUT_SECONDS = 0.5  # the next commit continues the reads

_ReportIndex = Mapping[int, Sequence[EvaluationReport]]  # by evaluated version


class _SummaryInputs(NamedTuple):
    revoked_sites: frozenset[str]
    max_count_ratio: float
    window_starts: list[int]
    exclusions: list[ReportExclusion]
    report_count: int | None = None  # None: the version accepts no further report


class EvaluationHistory:
    """Reads a ledger when it is first needed, so that a new leader starts without any."""

    def __init__(self, history: VersionHistory, registry: Mapping[str, SiteRecord]) -> None:
        self._history, self._registry = history, registry
        self._report_indexes: dict[int, _ReportIndex] = {}  # by the ledger's version
        self._summaries: dict[int, tuple[_SummaryInputs, Summaries]] = {}  # by evaluated version
        self._stored_summaries: dict[int, Summaries] = {}  # as in the ledgers
        self._rollbacks = RollbackIndex()

    async def list_reports(
        self, number: int, latest: VersionRecord, changes: EvaluationChanges
    ) -> list[EvaluationReport]:
        """Return the reports on version `number` in the ledgers up to `latest`."""
        if not _is_final(number, latest) and number not in latest.ledger.evaluations.summaries:
            return []
        reports: list[EvaluationReport] = []
        for ledger_number in changes.list_ledgers(number, latest.manifest.number):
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
        for number in list_summarized_versions(new_reports, parent.manifest.number + 1):
            try:
                committed_reports += await self.list_reports(
                    number, parent, state.evaluation_changes
                )
            except MissingRecordError:
                incomplete_numbers.append(number)
        evaluations = add_reports(
            committed.build_successor(parent.manifest.number + 1),
            new_reports,
            committed_reports,
            state.settings.rounds.max_count_ratio,
            self._list_revoked_sites(),
            parent.manifest.number + 1,
        )
        summaries = {  # the parent's means include the reports of the missing ledger
            n: extend_summaries(
                committed.summaries[n], (r for r in new_reports if r.version_number == n)
            )
            for n in incomplete_numbers
        }
        return evaluations.replace(summaries=evaluations.summaries | summaries)

    async def compute_summaries(
        self,
        number: int,
        state: ClusterState,
        latest: VersionRecord,
        reports: Sequence[EvaluationReport],
    ) -> Summaries:
        """Return a version's means, with the pending `reports` and without revoked sites."""
        new_reports = latest.ledger.evaluations.list_new_reports(reports)
        return await self._summarize_version(
            number, state, self._list_revoked_sites(), latest, new_reports
        )

    async def list_site_results(
        self,
        number: int,
        state: ClusterState,
        latest: VersionRecord,
        reports: Sequence[EvaluationReport],
    ) -> list[SiteResult]:
        """Return each site's values on a version, with the pending `reports`."""
        changes, pending = (
            state.evaluation_changes,
            (r for r in reports if r.version_number == number),
        )
        reports = latest.ledger.evaluations.list_new_reports(pending)
        return list_site_results(
            await self.list_reports(number, latest, changes) + reports,
            state.settings.rounds.max_count_ratio,
            self._list_revoked_sites(),
            changes.exclusions,
        )

    async def refresh_summaries(
        self,
        state: ClusterState,
        latest: VersionRecord,
        reports: Sequence[EvaluationReport],
        timeout: float,
    ) -> bool:
        """Cache the retained versions' means and the rollbacks. Returns whether all are known."""
        revoked_sites, is_complete = self._list_revoked_sites(), True
        new_reports = latest.ledger.evaluations.list_new_reports(reports)
        recent_numbers = {*latest.ledger.evaluations.summaries}
        numbers = recent_numbers.union(state.best_versions, (r.version_number for r in new_reports))
        numbers.update(state.evaluation_changes.get_open_requests(state.latest.number))
        try:
            async with asyncio.timeout(timeout):
                await self._index_rollbacks(state)
                for number in sorted(numbers and numbers.union(state.retained_versions))[::-1]:
                    await self._summarize_version(number, state, revoked_sites, latest, new_reports)
        except (TimeoutError, RequestError):
            is_complete = False
        return is_complete

    def get_rollbacks(self, state: ClusterState) -> RollbackIndex | None:
        """Return None until `refresh_summaries` has found every rollback."""
        return self._rollbacks if self._rollbacks.last_number >= state.min_base_version else None

    def find_regressions(self, latest: VersionRecord) -> dict[str, Regression]:
        """Compare the recent versions with the best, as far as `refresh_summaries` has got."""
        summaries = self._select_summaries(latest, self._rollbacks)
        recent = {n: s for n, s in summaries.items() if n in latest.ledger.evaluations.summaries}
        return compute_regressions(
            {n: s for n, s in summaries.items() if _is_final(n, latest)}, recent
        )

    def get_cached_summaries(self) -> dict[int, Summaries]:
        """Return the means by version, as far as `refresh_summaries` has got."""
        return {number: summaries for number, (_, summaries) in self._summaries.items()}

    def get_series(self, metric_name: str, latest: VersionRecord) -> MetricSeries:
        """Return a metric's means in the lineage, as far as `refresh_summaries` has got."""
        return group_by_metric(self._select_summaries(latest, self._rollbacks)).get(metric_name, {})

    async def update_retention(
        self, state: ClusterState, record: VersionRecord, reports: Sequence[EvaluationReport]
    ) -> ClusterState:
        """Return `state` with the best versions as of `record`, its latest or the next version."""
        number, retained_numbers = record.manifest.number, set(state.retained_versions)
        parent = await self._history.read_record(state.latest)
        is_complete = await self.refresh_summaries(
            state, parent, reports, COMMIT_READ_TIMEOUT_SECONDS
        )
        rollbacks = self._rollbacks
        if rollbacks.last_number == number - 1:
            rollbacks = rollbacks.add_version(number, record.manifest.rollback_of, retained_numbers)
        max_count = state.settings.retention.best_versions
        recent_numbers = (
            state.replace(latest=record.id).apply_retention(time.time()).recent_versions
        )
        variants = [self._select_summaries(record, rollbacks)]
        # A site may enroll again, as for a new key, and an exclusion may be undone.
        if self._list_revoked_sites() or state.evaluation_changes.exclusions:
            variants.append({n: self._stored_summaries.get(n, s) for n, s in variants[0].items()})
        best_numbers = set[int]()
        for summaries in variants:
            best_numbers |= select_retained_versions(
                summaries, retained_numbers, recent_numbers, number, max_count
            )
        if max_count and not is_complete:
            best_numbers.update(state.best_versions)
        last_final = number - MAX_REPORT_DELAY_ROUNDS
        self._summaries = {
            n: entry
            for n, entry in self._summaries.items()
            if n >= last_final or n in retained_numbers
        }
        self._stored_summaries = {
            n: s for n, s in self._stored_summaries.items() if n in self._summaries
        }
        changes = state.evaluation_changes
        requested_ledgers = {
            ledger_number
            for request in changes.requests
            if request.after >= last_final
            for ledger_number in changes.list_ledgers(request.version_number, number)
        }
        self._report_indexes = {
            n: index
            for n, index in self._report_indexes.items()
            if n > last_final or n in requested_ledgers
        }
        return state.replace(
            best_versions=tuple(sorted(best_numbers)),
            rollbacks=rollbacks if state.feature_level >= 4 else None,
        )

    def _list_revoked_sites(self) -> frozenset[str]:
        names = (name for name, site in self._registry.items() if site.state is SiteState.REVOKED)
        return frozenset(names)

    def _select_summaries(
        self, latest: VersionRecord, rollbacks: RollbackIndex
    ) -> dict[int, Summaries]:
        """Return the means of the lineage. The ledger supplies those that are not cached."""
        summaries = latest.ledger.evaluations.summaries | self.get_cached_summaries()
        return {n: value for n, value in summaries.items() if not rollbacks.is_discarded(n)}

    async def _summarize_version(
        self,
        number: int,
        state: ClusterState,
        revoked_sites: frozenset[str],
        latest: VersionRecord,
        new_reports: Sequence[EvaluationReport],
    ) -> Summaries:
        changes = state.evaluation_changes
        inputs = _SummaryInputs(
            revoked_sites,
            state.settings.rounds.max_count_ratio,
            changes.list_window_starts(number),
            [exclusion for exclusion in changes.exclusions if exclusion.has_version(number)],
        )
        is_final = changes.is_final(number, latest.manifest.number)
        cached_inputs, summaries = self._summaries.get(number, (None, {}))
        if cached_inputs == inputs:
            return summaries
        reports = [report for report in new_reports if report.version_number == number]
        stored = await self._read_stored_summaries(number, latest)
        self._stored_summaries[number] = stored or {}
        try:
            if stored is not None or inputs.window_starts != [number]:
                reports = await self.list_reports(number, latest, changes) + reports
        except MissingRecordError as error:
            summaries = extend_summaries(stored or {}, reports)
            # A stored mean includes the excluded values.
            metrics = {exclusion.metric for exclusion in inputs.exclusions}
            summaries = {k: v for k, v in summaries.items() if metrics.isdisjoint((k, None))}
            inputs = inputs._replace(report_count=None if error.is_lost and is_final else -1)
        else:
            if not is_final:
                inputs = inputs._replace(report_count=len(reports))
            if inputs != cached_inputs:
                included = remove_excluded_values(reports, inputs.exclusions)
                summaries = summarize_reports(included, inputs.max_count_ratio, revoked_sites)
        self._summaries[number] = inputs, summaries
        return summaries

    async def _read_stored_summaries(self, number: int, latest: VersionRecord) -> Summaries | None:
        """Return the means in the last intact ledger that can have them. None: no reports."""
        if not _is_final(number, latest):
            return latest.ledger.evaluations.summaries.get(number)
        for ledger_number in range(number + MAX_REPORT_DELAY_ROUNDS, number, -1):
            if record := await read_unless_lost(self._history, ledger_number):
                return record.ledger.evaluations.summaries.get(number)
        return None

    async def _index_rollbacks(self, state: ClusterState) -> None:
        """Read the records that the stored index lacks, as after a restore or an upgrade."""
        if state.rollbacks and state.rollbacks.last_number > self._rollbacks.last_number:
            self._rollbacks = state.rollbacks
        retained_numbers = set(state.retained_versions)
        while (rollbacks := self._rollbacks).last_number < state.min_base_version:
            record = await read_unless_lost(self._history, number := rollbacks.last_number + 1)
            if self._rollbacks is rollbacks:  # a concurrent call may have advanced it
                source = record.manifest.rollback_of if record else None
                self._rollbacks = rollbacks.add_version(number, source, retained_numbers)
        if rollbacks.last_number < state.latest.number:
            self._rollbacks = rollbacks.add_version(state.latest.number, None)


def _is_final(number: int, latest: VersionRecord) -> bool:
    """Return whether the ledgers up to `latest` have the last stored means of version `number`."""
    return number + MAX_REPORT_DELAY_ROUNDS <= latest.manifest.number

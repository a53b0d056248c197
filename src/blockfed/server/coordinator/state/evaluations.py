"""The results of each version, from the reports in committed ledgers and in the open round."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple, TypeVar, cast

from blockfed.aggregation.evaluation_means import (
    add_reports,
    extend_summaries,
    list_summarized_versions,
    remove_excluded_values,
    summarize_reports,
)
from blockfed.model.best_versions import (
    Regression,
    Selections,
    compute_regressions,
    select_retained_versions,
    select_versions,
)
from blockfed.model.evaluation import (
    MAX_REPORT_DELAY_ROUNDS,
    EvaluationReport,
    Evaluations,
    ReportExclusion,
    Summaries,
)
from blockfed.model.evaluation_changes import EvaluationChanges
from blockfed.model.record import compute_digest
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
from blockfed.server.coordinator.state.report_cache import PackedReport, ReportCache

COMMIT_READ_TIMEOUT_SECONDS = 0.5  # the reads then continue in the background

Value = TypeVar("Value")


class _SummaryInputs(NamedTuple):
    revoked_sites: frozenset[str]
    max_count_ratio: float
    window_starts: list[int]
    exclusions: list[ReportExclusion]
    stopping_metric: str | None


class _Result(NamedTuple):
    inputs: _SummaryInputs
    summaries: Summaries
    unfiltered_summaries: Summaries  # with the revoked sites and the excluded values
    value_count: int | None  # None: a ledger is missing
    is_final: bool  # no report can follow


class Comparison(NamedTuple):
    """The results of the retained and the recent versions, which `version compare` lists."""

    summaries: dict[int, Summaries]  # by version
    unfiltered_summaries: dict[int, Summaries]
    rollbacks: RollbackIndex | None  # None: not every one is found yet
    unread_numbers: frozenset[int]  # whose ledgers had a read error, or were not read in time
    is_timed_out: bool
    first_recent_number: int  # the lowest of the newest versions, without skipped numbers

    @property
    def is_complete(self) -> bool:
        return self.rollbacks is not None and not self.unread_numbers

    def get_rollbacks(self, state: ClusterState) -> RollbackIndex | None:
        """Return None also if `state` has a rollback that followed the comparison."""
        is_current = self.rollbacks and self.rollbacks.last_number >= state.min_base_version
        return self.rollbacks if is_current else None


class EvaluationHistory:
    """Reads a ledger when it is first needed, so that a new leader starts without any."""

    def __init__(self, history: VersionHistory, registry: Mapping[str, SiteRecord]) -> None:
        self.has_timed_out = asyncio.Event()  # set by `compare_versions`
        self._history, self._registry = history, registry
        self._reports = ReportCache(history)
        self._results: dict[int, _Result] = {}  # by compared version
        self._rollbacks = RollbackIndex()
        self._rollback_sources: dict[int, int | None] = {}  # by version, from its record
        self._last_calls: dict[
            object, tuple[object, object]
        ] = {}  # arguments and result, by function

    async def list_reports(
        self,
        number: int,
        latest: VersionRecord,
        changes: EvaluationChanges,
        site: str | None = None,
    ) -> list[EvaluationReport]:
        """Return the reports on version `number` in the ledgers up to `latest`, or of `site`."""
        reports = await self._list_packed_reports(number, latest, changes)
        return [report.unpack_report() for report in reports if site in (None, report.site)]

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
        revoked_sites = self._list_revoked_sites()
        result = await self._read_result(number, state, revoked_sites, latest, new_reports)
        return {name: summary.replace(samples=None) for name, summary in result.summaries.items()}

    def compute_revision(self, state: ClusterState) -> str:
        """Return a digest of all that can change the means of a version that is not compared."""
        inputs = sorted(self._list_revoked_sites()), state.settings.rounds.max_count_ratio
        return compute_digest(repr(inputs).encode() + state.evaluation_changes.encode())

    async def analyze_reports(
        self,
        analyze: Callable[..., Value],
        number: int,
        state: ClusterState,
        latest: VersionRecord,
        reports: Sequence[EvaluationReport],
    ) -> Value:
        """Call `list_site_results` or the like with a version's reports and the pending ones."""
        changes, pending = (
            state.evaluation_changes,
            (r for r in reports if r.version_number == number),
        )
        reports = latest.ledger.evaluations.list_new_reports(pending)
        return await asyncio.to_thread(
            analyze,
            await self.list_reports(number, latest, changes) + reports,
            state.settings.rounds.max_count_ratio,
            self._list_revoked_sites(),
            changes.exclusions,
        )

    async def compare_versions(
        self,
        state: ClusterState,
        latest: VersionRecord,
        reports: Sequence[EvaluationReport],
        timeout: float | None,
    ) -> Comparison:
        """Return the results that can be read within `timeout` seconds."""
        revoked_sites, numbers = self._list_revoked_sites(), _list_compared_numbers(state)
        new_reports = latest.ledger.evaluations.list_new_reports(reports)
        results: dict[int, _Result] = {}
        is_timed_out, newest_numbers = False, []
        try:
            async with asyncio.timeout(timeout):
                with contextlib.suppress(RequestError):
                    await self._index_rollbacks(state)
                    numbers.update(newest_numbers := await self._list_newest_numbers(state))
                for number in sorted(numbers, reverse=True):
                    with contextlib.suppress(RequestError):
                        results[number] = self._results[number] = await self._read_result(
                            number, state, revoked_sites, latest, new_reports
                        )
        except TimeoutError:
            is_timed_out = True
            self.has_timed_out.set()
        has_rollbacks = self._rollbacks.last_number >= state.min_base_version
        return Comparison(
            {number: result.summaries for number, result in results.items()},
            {number: result.unfiltered_summaries for number, result in results.items()},
            self._rollbacks if has_rollbacks and newest_numbers else None,
            frozenset(numbers - results.keys()),
            is_timed_out,
            min(newest_numbers, default=0),
        )

    def find_regressions(self, latest: VersionRecord) -> dict[str, Regression]:
        """Compare the recent versions with the best, as of the last `compare_versions`."""
        summaries = {number: result.summaries for number, result in self._results.items()}
        summaries = select_lineage(summaries, self._rollbacks)
        recent = {n: s for n, s in summaries.items() if n in latest.ledger.evaluations.summaries}
        final = {n: s for n, s in summaries.items() if _is_final(n, latest)}
        return self._call_cached(compute_regressions, final, recent)

    def select_versions(self, comparison: Comparison, state: ClusterState) -> Selections | None:
        """Return what `--best` selects, or None until `comparison` is complete."""
        if comparison.unread_numbers or not (rollbacks := comparison.get_rollbacks(state)):
            return None
        summaries = select_lineage(comparison.summaries, rollbacks)
        return self._call_cached(select_versions, summaries, set(state.retained_versions))

    def select_best_versions(
        self, comparison: Comparison, state: ClusterState, record: VersionRecord
    ) -> set[int]:
        """Return the versions to keep for their results. `record` is the latest or the next one.

        A version whose result is unknown is kept. After a timeout, so is every evaluated one.
        """
        number, retained_numbers = record.manifest.number, set(state.retained_versions)
        if not (max_count := state.settings.retention.best_versions):
            return set()
        best_numbers = retained_numbers & comparison.unread_numbers
        if comparison.is_timed_out or comparison.rollbacks is None:
            return best_numbers.union(
                n for n in retained_numbers if comparison.unfiltered_summaries.get(n)
            )
        rollbacks = _add_record(comparison.rollbacks, state, record)
        variants = [select_lineage(comparison.summaries, rollbacks)]
        # A site may enroll again, as for a new key, and an exclusion may be undone.
        if comparison.unfiltered_summaries != comparison.summaries:
            variants.append(select_lineage(comparison.unfiltered_summaries, rollbacks))
        recent_numbers = _list_recent_numbers(state, record)
        arguments = retained_numbers, recent_numbers, number, max_count, state.settings.stopping
        return best_numbers | self._call_cached(
            _select_for_variants, variants, *arguments, comparison.first_recent_number
        )

    async def update_retention(
        self, state: ClusterState, record: VersionRecord, reports: Sequence[EvaluationReport]
    ) -> ClusterState:
        """Return `state` with the best versions as of `record`, its latest or the next version."""
        parent = await self._history.read_record(state.latest)
        comparison = await self.compare_versions(
            state, parent, reports, COMMIT_READ_TIMEOUT_SECONDS
        )
        best_numbers = self.select_best_versions(comparison, state, record)
        compared_numbers = comparison.unread_numbers.union(comparison.summaries)
        self._results = {n: self._results[n] for n in self._results.keys() & compared_numbers}
        if not comparison.is_timed_out:
            number, changes = record.manifest.number, state.evaluation_changes
            requested_ledgers = {
                ledger_number
                for request in changes.requests
                if not changes.is_final(request.version_number, number)
                for ledger_number in changes.list_ledgers(request.version_number, number)
            }
            self._reports.release_old_ledgers(number, requested_ledgers)
        rollbacks = _add_record(self._rollbacks, state, record)
        return state.replace(
            best_versions=tuple(sorted(best_numbers)),
            rollbacks=rollbacks,
        )

    def _call_cached(self, function: Callable[..., Value], *arguments: object) -> Value:
        """Each status request repeats these calls, mostly with the same `arguments`."""
        if function not in self._last_calls or self._last_calls[function][0] != arguments:
            self._last_calls[function] = arguments, function(*arguments)
        return cast(Value, self._last_calls[function][1])

    def _list_revoked_sites(self) -> frozenset[str]:
        names = (name for name, site in self._registry.items() if site.state is SiteState.REVOKED)
        return frozenset(names)

    async def _list_packed_reports(
        self, number: int, latest: VersionRecord, changes: EvaluationChanges
    ) -> list[PackedReport]:
        if not _is_final(number, latest) and number not in latest.ledger.evaluations.summaries:
            return []
        reports: list[PackedReport] = []
        for ledger_number in changes.list_ledgers(number, latest.manifest.number):
            index = await self._reports.read_index(ledger_number, latest)
            reports += index.reports.get(number, ())
        return reports

    async def _read_result(
        self,
        number: int,
        state: ClusterState,
        revoked_sites: frozenset[str],
        latest: VersionRecord,
        new_reports: Sequence[EvaluationReport],
    ) -> _Result:
        changes = state.evaluation_changes
        inputs = _SummaryInputs(
            revoked_sites,
            state.settings.rounds.max_count_ratio,
            changes.list_window_starts(number),
            [exclusion for exclusion in changes.exclusions if exclusion.has_version(number)],
            state.settings.stopping.metric,
        )
        previous = self._results.get(number)
        cached = previous if previous and previous.inputs == inputs else None
        if cached and cached.is_final:
            return cached
        is_final = changes.is_final(number, latest.manifest.number)
        reports = [report for report in new_reports if report.version_number == number]
        ledger_number, packed = await self._find_summary_ledger(number, latest), []
        try:
            if ledger_number is not None or inputs.window_starts != [number]:
                packed = await self._list_packed_reports(number, latest, changes)
        except MissingRecordError as error:
            stored = {}
            if ledger_number is not None:
                ledger = (await self._history.read_version(ledger_number)).ledger
                stored = ledger.evaluations.summaries[number]
            unfiltered = extend_summaries(stored, reports)
            # A stored mean includes the excluded values.
            metrics = {exclusion.metric for exclusion in inputs.exclusions}
            summaries = {k: v for k, v in unfiltered.items() if metrics.isdisjoint((k, None))}
            result = _Result(inputs, summaries, unfiltered, None, error.is_lost and is_final)
        else:
            count = sum(len(r.names) for r in packed) + sum(len(r.metrics) for r in reports)
            if cached and cached.value_count == count:
                result = cached._replace(is_final=is_final)
            else:
                if packed and not cached:  # a revocation changes every version at once
                    await asyncio.sleep(0)
                reports += (report.unpack_report() for report in packed)
                reusable = previous if previous and previous.value_count == count else None
                variants = _summarize_variants(reports, inputs, reusable)
                result = _Result(inputs, *variants, count, is_final)
        return result

    async def _find_summary_ledger(self, number: int, latest: VersionRecord) -> int | None:
        """Return the last intact ledger with means of version `number`. None: it has no reports."""
        last_number = min(number + MAX_REPORT_DELAY_ROUNDS, latest.manifest.number)
        for ledger_number in range(last_number, number, -1):
            try:
                index = await self._reports.read_index(ledger_number, latest)
            except MissingRecordError as error:
                if not error.is_lost:
                    raise
            else:
                return ledger_number if number in index.summarized_numbers else None
        return None

    async def _list_newest_numbers(self, state: ClusterState) -> list[int]:
        """Return the newest versions, without the numbers that a restore or a loss has skipped."""
        numbers: list[int] = []
        number = state.latest.number
        while number >= 0 and len(numbers) < MAX_REPORT_DELAY_ROUNDS:
            source = self._rollbacks.sources.get(number)
            if (  # the copies of `source` follow it, and end 2 numbers above the lost ones
                source is not None
                and state.is_loss_accepted(number - 2)
                and await self._read_rollback_source(source + 1) == source
                and await self._read_rollback_source(max(number - 1, source + 1)) == source
            ):
                number = source
            else:
                numbers.append(number)
                number -= 1
        return numbers

    async def _read_rollback_source(self, number: int) -> int | None:
        if number not in self._rollback_sources:
            record = await read_unless_lost(self._history, number)
            self._rollback_sources[number] = record.manifest.rollback_of if record else None
        return self._rollback_sources[number]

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


def select_lineage(
    summaries: Mapping[int, Summaries], rollbacks: RollbackIndex
) -> dict[int, Summaries]:
    return {n: value for n, value in summaries.items() if not rollbacks.is_discarded(n)}


def _select_for_variants(variants: Sequence[Mapping[int, Summaries]], *arguments: Any) -> set[int]:
    return set().union(*(select_retained_versions(variant, *arguments) for variant in variants))


def _list_compared_numbers(state: ClusterState) -> set[int]:
    return {*range(state.latest.number + 1)[-MAX_REPORT_DELAY_ROUNDS:], *state.retained_versions}


def _list_recent_numbers(state: ClusterState, record: VersionRecord) -> set[int]:
    return state.replace(latest=record.id).apply_retention(time.time()).recent_versions


def _add_record(
    rollbacks: RollbackIndex, state: ClusterState, record: VersionRecord
) -> RollbackIndex:
    if rollbacks.last_number != (number := record.manifest.number) - 1:
        return rollbacks
    return rollbacks.add_version(number, record.manifest.rollback_of, state.retained_versions)


def _summarize_variants(
    reports: Sequence[EvaluationReport], inputs: _SummaryInputs, previous: _Result | None
) -> tuple[Summaries, Summaries]:
    """Return the means without the revoked sites and the excluded values, and with them.

    `previous` has the same reports. A copy of its unfiltered means would take 0.5 MB at 400 sites.
    """
    ratio, metric = inputs.max_count_ratio, inputs.stopping_metric
    if previous and inputs == previous.inputs._replace(
        revoked_sites=inputs.revoked_sites, exclusions=inputs.exclusions
    ):
        unfiltered = previous.unfiltered_summaries
    else:
        unfiltered = summarize_reports(reports, ratio, (), metric)
    if not inputs.exclusions and inputs.revoked_sites.isdisjoint(r.site for r in reports):
        return unfiltered, unfiltered
    included = remove_excluded_values(reports, inputs.exclusions)
    return summarize_reports(included, ratio, inputs.revoked_sites, metric), unfiltered

"""The handlers for evaluations, which pass through etcd into the next ledger."""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

from blockfed.aggregation.evaluation_means import list_pooled_results, list_site_results
from blockfed.errors import ConfigurationError
from blockfed.model.capacity import MAX_EVALUATION_BYTES
from blockfed.model.evaluation import (
    EVALUATION_WINDOW,
    MAX_METRICS_PER_SITE,
    EvaluationReport,
    RequestedEvaluation,
)
from blockfed.model.evaluation_changes import EVALUATE_COMMAND, EXCLUDE_COMMAND, EvaluationChanges
from blockfed.model.ledger import Action
from blockfed.model.schema import format_names
from blockfed.model.scores import get_pooled_name
from blockfed.protocol.errors import ErrorCode, RefusalReason, RequestError
from blockfed.protocol.evaluation import (
    EvaluationOrder,
    EvaluationOverview,
    EvaluationReceipt,
    EvaluationRequest,
    EvaluationSummary,
    ExclusionChange,
    PooledResults,
    PoolingRequest,
    SiteResults,
)
from blockfed.protocol.operators import VersionNumber
from blockfed.protocol.rpc import Empty, Peer
from blockfed.protocol.sites import Refusal, build_refusal
from blockfed.protocol.versioning import Feature
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.state.audit import build_action
from blockfed.server.coordinator.state.evaluations import COMMIT_READ_TIMEOUT_SECONDS
from blockfed.server.coordinator.state.history import MissingRecordError
from blockfed.server.coordinator.state.state_store import StateStore, serialize_requests
from blockfed.server.coordinator.term import LeaderTerm

MAX_VALUES_PER_ROUND = 256  # for each site, unless the study is finished or paused
MAX_REPORTS_PER_REQUEST = 4  # a few reports are smaller than one that repeats each metric's name
REPEAT_TOLERANCE = 1e-6  # relative: a repeated evaluation may sum in another order

Result = TypeVar("Result")


async def report_evaluation(
    term: LeaderTerm, peer: Peer, request: EvaluationRequest
) -> EvaluationReceipt:
    site = await term.get_enrolled_site(peer)
    await term.confirm_leadership()  # a deposed leader would refuse the newest version as unknown
    if request.scores:
        term.state_store.state.require_feature(Feature.POOLED_SCORES)
        request = _convert_findings(request)
    return EvaluationReceipt(refusal=await _record_report(term.state_store, site.name, request))


async def get_evaluation(term: LeaderTerm, _: Peer, request: VersionNumber) -> EvaluationSummary:
    """Return the means of every acknowledged report, including those of the open round."""
    await term.confirm_leadership()
    store = term.state_store
    summaries = await store.evaluation_history.compute_summaries(
        request.number, store.state, store.round.parent, store.evaluations
    )
    return EvaluationSummary(metrics=summaries)


async def get_site_results(term: LeaderTerm, _: Peer, request: VersionNumber) -> SiteResults:
    return SiteResults(results=await _analyze_reports(term, request.number, list_site_results))


async def get_pooled_results(term: LeaderTerm, _: Peer, request: PoolingRequest) -> PooledResults:
    analyze = partial(list_pooled_results, specificity=request.specificity)
    return PooledResults(results=await _analyze_reports(term, request.number, analyze))


async def _analyze_reports(
    term: LeaderTerm, number: int, analyze: Callable[..., list[Result]]
) -> tuple[Result, ...]:
    await term.confirm_leadership()
    store = term.state_store
    if number > store.state.latest.number:
        store.state.check_retained(number)
    results = await store.evaluation_history.analyze_reports(
        analyze, number, store.state, store.round.parent, store.evaluations
    )
    return tuple(results)


async def get_overview(term: LeaderTerm, _peer: Peer, _request: Empty) -> EvaluationOverview:
    """Omits the versions whose ledgers are not read yet."""
    await term.confirm_leadership()
    store = term.state_store
    revision = store.evaluation_history.compute_revision(store.state)
    comparison = await store.compare_versions(COMMIT_READ_TIMEOUT_SECONDS)
    selections = store.evaluation_history.select_versions(comparison, store.state)
    return EvaluationOverview(
        summaries=comparison.summaries,
        revision=revision,
        selections=selections or {},
        is_complete=selections is not None,
        unread_numbers=tuple(sorted(comparison.unread_numbers)),
    )


async def request_evaluation(term: LeaderTerm, peer: Peer, order: EvaluationOrder) -> Empty:
    def add_request(state: ClusterState) -> EvaluationChanges:
        state.check_retained(order.number)
        request = RequestedEvaluation(
            request_id=order.request_id, version_number=order.number, after=state.latest.number
        )
        action.arguments.update(request.model_dump())  # known only under the state's lock
        return state.evaluation_changes.add_request(request)

    action = build_action(peer, EVALUATE_COMMAND)
    return await _save_changes(term, add_request, action)


async def set_excluded(term: LeaderTerm, peer: Peer, request: ExclusionChange) -> Empty:
    exclusion = request.exclusion
    if exclusion.first_version > exclusion.last_version:
        detail = f"the first version, {exclusion.first_version}, is above the last one"
        raise RequestError(ErrorCode.BAD_REQUEST, detail)
    if request.is_excluded:  # a misspelled name would exclude nothing
        number = exclusion.last_version
        results = (await get_site_results(term, peer, VersionNumber(number=number))).results
        if not any(exclusion.has_value(x.site, number, x.metric) for x in results):
            subject = f"value of {exclusion.metric!r:.200}" if exclusion.metric else "report"
            detail = f"site {exclusion.site!r} has no {subject} on version {number}"
            raise RequestError(ErrorCode.NOT_FOUND, detail)
    return await _save_changes(
        term,
        lambda state: state.evaluation_changes.set_excluded(exclusion, request.is_excluded),
        build_action(peer, EXCLUDE_COMMAND, **request.model_dump()),
    )


async def _save_changes(
    term: LeaderTerm, build_changes: Callable[[ClusterState], EvaluationChanges], action: Action
) -> Empty:
    def change_state(state: ClusterState) -> ClusterState:
        try:
            return state.replace(evaluation_changes=build_changes(state))
        except ConfigurationError as error:
            raise RequestError(ErrorCode.BAD_REQUEST, str(error)) from None

    await term.confirm_leadership()
    await term.state_store.change_state(change_state, action)
    return Empty()


def _convert_findings(request: EvaluationRequest) -> EvaluationRequest:
    """Return the request with a pooled metric for each finding, as in `EvaluationReport`."""
    scores = {get_pooled_name(finding): report for finding, report in request.scores.items()}
    counts = {name: report.example_count for name, report in scores.items()}
    return request.replace(metrics=dict.fromkeys(scores, 0.0), example_counts=counts, scores=scores)


@serialize_requests
async def _record_report(
    state_store: StateStore, site: str, request: EvaluationRequest
) -> Refusal | None:
    """Record the metrics that `site` has not yet reported, and refuse other values of the rest.

    No refusal depends on another site's reports.
    """
    number, latest = request.version.number, state_store.state.latest.number
    if number > latest or state_store.history.get_digest(number) != request.version.digest:
        detail = f"no version {number} with digest {request.version.digest} was committed"
        return build_refusal(RefusalReason.UNKNOWN_BASE_VERSION, detail)
    changes = state_store.state.evaluation_changes
    if latest - changes.list_window_starts(number)[-1] >= EVALUATION_WINDOW:
        detail = (
            f"only the latest {EVALUATION_WINDOW} versions can be evaluated, not {number}, unless "
            "the operator runs `blockfed version evaluate`"
        )
        return build_refusal(RefusalReason.STALE_BASE_VERSION, detail)
    try:
        committed_reports = await state_store.evaluation_history.list_reports(
            number, state_store.round.parent, changes, site
        )
    except MissingRecordError as error:
        if not error.is_lost:
            raise
        detail = f"version {number} accepts no further report, which could count twice"
        return build_refusal(RefusalReason.STALE_BASE_VERSION, f"{detail}: {error.detail}")
    reports = [
        report
        for report in (*committed_reports, *state_store.evaluations)
        if report.site == site and report.version_number == number
    ]
    reported_names = {name for report in reports for name in report.metrics}
    new_names = [name for name in request.metrics if name not in reported_names]
    free_count = MAX_METRICS_PER_SITE - len(reported_names)
    if names := new_names[:free_count]:
        if not state_store.is_idle:
            _check_rate(state_store, site, len(names))
        elif _is_round_full(state_store):  # no commit would end a wait
            detail = (
                f"the study is finished or paused, and holds its limit of {MAX_EVALUATION_BYTES:,} "
                "bytes of evaluations; report again after the next version"
            )
            return build_refusal(RefusalReason.SCHEMA_MISMATCH, detail)
        await state_store.write_evaluations(_build_reports(site, request, names))
    if excess_names := new_names[free_count:]:
        detail = (
            f"a site can report at most {MAX_METRICS_PER_SITE} metric names on a version; "
            f"version {number} recorded all but {format_names(excess_names)}"
        )
        return build_refusal(RefusalReason.SCHEMA_MISMATCH, detail)
    return _find_conflict(request, reports)


def _check_rate(state_store: StateStore, site: str, new_value_count: int) -> None:
    value_count = sum(
        len(report.metrics) for report in state_store.evaluations if report.site == site
    )
    if value_count + new_value_count > MAX_VALUES_PER_ROUND:
        detail = f"site {site!r} can report {MAX_VALUES_PER_ROUND} metric values in one round"
        raise RequestError(ErrorCode.RATE_LIMITED, detail)
    if _is_round_full(state_store):
        detail = f"the open round holds its limit of {MAX_EVALUATION_BYTES:,} bytes of evaluations"
        raise RequestError(ErrorCode.RATE_LIMITED, detail)


def _is_round_full(state_store: StateStore) -> bool:
    return sum(report.encoded_size for report in state_store.evaluations) >= MAX_EVALUATION_BYTES


def _build_reports(
    site: str, request: EvaluationRequest, names: Sequence[str]
) -> list[EvaluationReport]:
    """Return a report for each example count, or one for all: each takes a key in etcd."""
    metrics_by_count: dict[int, dict[str, float]] = defaultdict(dict)
    for name in names:
        metrics_by_count[request.example_counts[name]][name] = request.metrics[name]
    reports = [
        EvaluationReport(
            site=site,
            version_number=request.version.number,
            example_count=count,
            metrics=metrics,
            scores=request.scores,
        )
        for count, metrics in metrics_by_count.items()
    ]
    if len(reports) <= MAX_REPORTS_PER_REQUEST:
        return reports
    metrics = {name: request.metrics[name] for name in names}
    counts = {name: request.example_counts[name] for name in names}
    return [reports[0].replace(metrics=metrics, example_counts=counts)]


def _find_conflict(
    request: EvaluationRequest, reports: Sequence[EvaluationReport]
) -> Refusal | None:
    names = [
        name
        for report in reports
        for name in report.metrics.keys() & request.metrics.keys()
        if report.get_example_count(name) != request.example_counts[name]
        or report.scores.get(name) != request.scores.get(name)
        or not math.isclose(report.metrics[name], request.metrics[name], rel_tol=REPEAT_TOLERANCE)
    ]
    if not names:
        return None
    detail = (
        f"this site has already reported another value or example count of {format_names(names)} "
        f"for version {request.version.number}, which stays; any other metrics were recorded. "
        "Give each task and each test set its own metric names"
    )
    return build_refusal(RefusalReason.DUPLICATE_UPDATE, detail)

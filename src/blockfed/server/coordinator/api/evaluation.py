"""The handlers for evaluations, which pass through etcd into the next ledger."""

import math
from collections import defaultdict
from collections.abc import Sequence

from blockfed.model.capacity import MAX_EVALUATION_BYTES
from blockfed.model.evaluation import (
    EVALUATION_WINDOW,
    MAX_METRICS_PER_SITE,
    EvaluationReport,
)
from blockfed.model.schema import format_names
from blockfed.protocol.errors import ErrorCode, RefusalReason, RequestError
from blockfed.protocol.evaluation import EvaluationReceipt, EvaluationRequest, EvaluationSummary
from blockfed.protocol.operators import VersionNumber
from blockfed.protocol.rpc import Peer
from blockfed.protocol.sites import Refusal, build_refusal
from blockfed.server.coordinator.state.history import MissingRecordError
from blockfed.server.coordinator.state.state_store import StateStore, serialize_requests
from blockfed.server.coordinator.term import LeaderTerm

MAX_VALUES_PER_ROUND = 256  # for each site
REPEAT_TOLERANCE = 1e-6  # relative: a repeated evaluation may sum in another order


async def report_evaluation(
    term: LeaderTerm, peer: Peer, request: EvaluationRequest
) -> EvaluationReceipt:
    site = await term.get_enrolled_site(peer)
    await term.confirm_leadership()  # a deposed leader would refuse the newest version as unknown
    return EvaluationReceipt(refusal=await _record_report(term.state_store, site.name, request))


async def get_evaluation(term: LeaderTerm, _: Peer, request: VersionNumber) -> EvaluationSummary:
    """Return the means of every acknowledged report, including those of the open round."""
    await term.confirm_leadership()
    store = term.state_store
    summaries = await store.evaluation_history.compute_summaries(
        request.number, store.state, store.round.parent, store.evaluations
    )
    return EvaluationSummary(metrics=summaries)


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
    if latest - number >= EVALUATION_WINDOW:
        detail = f"only the latest {EVALUATION_WINDOW} versions can be evaluated, not {number}"
        return build_refusal(RefusalReason.STALE_BASE_VERSION, detail)
    try:
        committed_reports = await state_store.evaluation_history.list_reports(
            number, state_store.round.parent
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
        _check_rate(state_store, site, len(names))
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
    if sum(report.encoded_size for report in state_store.evaluations) >= MAX_EVALUATION_BYTES:
        detail = f"the open round holds its limit of {MAX_EVALUATION_BYTES:,} bytes of evaluations"
        raise RequestError(ErrorCode.RATE_LIMITED, detail)


def _build_reports(
    site: str, request: EvaluationRequest, names: Sequence[str]
) -> list[EvaluationReport]:
    metrics_by_count: dict[int, dict[str, float]] = defaultdict(dict)
    for name in names:
        metrics_by_count[request.example_counts[name]][name] = request.metrics[name]
    return [
        EvaluationReport(
            site=site, version_number=request.version.number, example_count=count, metrics=metrics
        )
        for count, metrics in metrics_by_count.items()
    ]


def _find_conflict(
    request: EvaluationRequest, reports: Sequence[EvaluationReport]
) -> Refusal | None:
    names = [
        name
        for report in reports
        for name in report.metrics.keys() & request.metrics.keys()
        if report.example_count != request.example_counts[name]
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

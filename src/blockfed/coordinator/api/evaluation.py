"""The handlers for evaluations, which pass through etcd into the next ledger."""

from blockfed.coordinator.recorder import Recorder, serialize_calls
from blockfed.coordinator.term import Term
from blockfed.model.evaluation import EVALUATION_WINDOW, MAX_REPORT_DELAY_ROUNDS, EvaluationReport
from blockfed.protocol.errors import ErrorCode, RefusalReason, RequestError
from blockfed.protocol.evaluation import EvaluationReceipt, EvaluationRequest, EvaluationSummary
from blockfed.protocol.operators import VersionNumber
from blockfed.protocol.rpc import Peer
from blockfed.protocol.sites import Refusal, build_refusal

MAX_REPORTS_PER_ROUND = 4  # for each site


async def report_evaluation(
    term: Term, peer: Peer, request: EvaluationRequest
) -> EvaluationReceipt:
    site = await term.get_enrolled_site(peer)
    await term.confirm_leadership()  # a deposed leader would refuse the newest version as unknown
    return EvaluationReceipt(refusal=await _record_report(term.recorder, site.name, request))


async def get_evaluation(term: Term, _: Peer, request: VersionNumber) -> EvaluationSummary:
    """Return the means of every acknowledged report, including those of the open round."""
    await term.confirm_leadership()
    recorder, final_number = term.recorder, request.number + MAX_REPORT_DELAY_ROUNDS
    if final_number < recorder.round.number:
        evaluations = (await recorder.history.read_version(final_number)).ledger.evaluations
    else:
        committed = recorder.round.parent.ledger.evaluations
        evaluations = committed.add_reports(recorder.round.number, recorder.evaluations)
    return EvaluationSummary(metrics=evaluations.summaries.get(request.number, {}))


@serialize_calls
async def _record_report(
    recorder: Recorder, site: str, request: EvaluationRequest
) -> Refusal | None:
    number, latest = request.version.number, recorder.state.latest.number
    pending_numbers = [
        report.version_number for report in recorder.evaluations if report.site == site
    ]
    committed_number = recorder.round.parent.ledger.evaluations.last_versions.get(site, -1)
    last_number = max(pending_numbers, default=committed_number)
    if number > latest or recorder.history.get_digest(number) != request.version.digest:
        detail = f"no version {number} with digest {request.version.digest} was committed"
        return build_refusal(RefusalReason.UNKNOWN_BASE_VERSION, detail)
    if number == last_number:
        return None
    if latest - number >= EVALUATION_WINDOW:
        detail = f"only the latest {EVALUATION_WINDOW} versions can be evaluated, not {number}"
        return build_refusal(RefusalReason.STALE_BASE_VERSION, detail)
    if number < last_number:
        detail = f"this site has already evaluated version {last_number}, which is above {number}"
        return build_refusal(RefusalReason.DUPLICATE_UPDATE, detail)
    if len(pending_numbers) >= MAX_REPORTS_PER_ROUND:
        detail = f"site {site!r} has reported {MAX_REPORTS_PER_ROUND} evaluations in this round"
        raise RequestError(ErrorCode.RATE_LIMITED, detail)
    await recorder.write_evaluation(
        EvaluationReport(
            site=site,
            version_number=number,
            example_count=request.example_count,
            metrics=request.metrics,
        )
    )
    return None

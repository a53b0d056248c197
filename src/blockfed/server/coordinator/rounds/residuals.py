"""Has the replicas store the latest version's residuals, and finds those that are lost.

A vote omits a residual that two worker machines hold. The next version names the residual that its
own step leaves, or none, so no residual is applied twice. See journal/late-residuals.md.
"""

import asyncio
import contextlib
import logging
from collections.abc import Sequence
from typing import NoReturn

from blockfed.concurrency import run_until_first
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import STORE_RESIDUALS, ResidualReport, StoreResiduals
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.versioning import Feature
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.state.votes import collect_majority, compute_offer_seconds
from blockfed.transport.leader import CALL_TIMEOUT_SECONDS

RETRY_SECONDS = 3

logger = logging.getLogger(__name__)


async def store_residuals(context: LeaderContext) -> NoReturn:
    """Copy each version's residuals until a majority has them, or the next version commits."""

    async def store_version(record: VersionRecord) -> NoReturn:
        delay = compute_offer_seconds(context.layout)
        is_due = bool(record.residual_digests) and _is_supported(context)
        while is_due and context.residual_status.stored_digest != record.digest:
            await asyncio.sleep(delay)
            with contextlib.suppress(RequestError):
                await _collect_reports(context, record)
            delay = RETRY_SECONDS
        while True:
            await asyncio.Event().wait()

    async def wait_for_successor(record: VersionRecord) -> None:
        while context.state_store.round.parent.digest == record.digest:
            await context.version_signal.wait()

    while True:
        record, placements = context.state_store.round.parent, context.state_store.placements
        context.residual_status.workers = [w for p in placements.values() for w in p.workers]
        await run_until_first(store_version(record), wait_for_successor(record))


def record_holders(
    context: LeaderContext, record: VersionRecord, lost: frozenset[Digest] = frozenset()
) -> None:
    """Record that the present owners can supply the residuals of `record`, apart from `lost`."""
    status, parent_digest = context.residual_status, context.state_store.round.parent.digest
    status.holders = {d: entry for d, entry in status.holders.items() if d == parent_digest}
    status.holders[record.digest] = _list_assignment_ids(context), lost


async def find_lost_residuals(
    context: LeaderContext, *, uses_owners: bool = True
) -> frozenset[Digest]:
    """Return the latest version's residuals that no responsive worker and no replica can supply.

    That waits for their copy, unless the caller reads them from their owners, and no chunk has
    moved since their commit.
    """
    record, status = context.state_store.round.parent, context.residual_status
    if not record.residual_digests or not _is_supported(context):
        return frozenset()
    assignment_ids, lost = status.holders.get(record.digest, (None, frozenset()))
    if uses_owners and assignment_ids == _list_assignment_ids(context):
        return lost
    context.set_activity("the replicas to store the residuals of the latest version")
    with context.vote_monitor.monitor_vote():
        reports = await _collect_reports(context, record)
    lost = record.residual_digests.intersection(*(report.missing_digests for report in reports))
    failed_ids = set.intersection(*(set(report.failed_worker_ids) for report in reports))
    for member in _list_responsive_members(context) if lost else ():
        if member.worker_id in failed_ids:
            detail = f"no replica can read the residuals that worker {member.address} may hold"
            raise RequestError(ErrorCode.UNAVAILABLE, detail)
    if lost:
        message = "%d ternary residuals of version %d are lost with both of their workers"
        logger.warning(message, len(lost), record.manifest.number)
    record_holders(context, record, lost)
    return lost


def _is_supported(context: LeaderContext) -> bool:
    return context.state_store.state.supports_feature(Feature.LATE_RESIDUALS)


def _list_assignment_ids(context: LeaderContext) -> list[SequenceId]:
    return [assignment.id for assignment in context.list_assignments()]


def _list_responsive_members(context: LeaderContext) -> list[WorkerInfo]:
    return [m.info for g in context.groups.values() for m in g.pool.list_responsive_members()]


async def _collect_reports(
    context: LeaderContext, record: VersionRecord
) -> Sequence[ResidualReport]:
    """Return the reports of the first majority of replicas to finish. The others keep copying."""
    workers = *context.residual_status.workers, *_list_responsive_members(context)
    request = StoreResiduals(
        sequence_id=context.issue_sequence_id(),
        version=record.id,
        workers=tuple({worker.worker_id: worker for worker in workers}.values()),
    )

    async def request_report(address: Address) -> ResidualReport:
        while True:
            reply = await context.network.call(
                address, STORE_RESIDUALS, request, CALL_TIMEOUT_SECONDS
            )
            if reply.report:
                return reply.report

    replies = await collect_majority(context.replicas, request_report, "stored the residuals")
    reports = list(replies.values())
    if not any(report.missing_digests for report in reports):
        context.residual_status.stored_digest = record.digest
    return reports

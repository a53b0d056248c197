"""Frees the staging memory of complete uploads before their batch. See journal/batch-latency.md.

Workers replace a group's chunks with their weighted sums, which needs no transfer. This changes
only soft state: a batch still validates each update, and the sites resend if it cannot use a group.
"""

import logging
from typing import NoReturn

from blockfed.protocol.errors import RequestError
from blockfed.protocol.workers import COMPACT, Compact
from blockfed.server.coordinator.batch import build_members, measure_uploads, select_staged_uploads
from blockfed.server.coordinator.context import Assignment, LeaderContext
from blockfed.server.coordinator.uploads import Group, PendingUpload, claim_uploads
from blockfed.transport.leader import Backoff

TICK_SECONDS = 0.25

logger = logging.getLogger(__name__)


async def run_compactions(context: LeaderContext) -> NoReturn:
    backoff = Backoff()
    while True:
        # An upload that misses a closing round has other weights in the next one.
        is_enabled = context.state_store.state.feature_level >= 2 and not context.is_closing
        uploads = context.uploads.select_compaction() if is_enabled else []
        if not uploads or context.assignment is None:
            await context.driver_signal.wait(TICK_SECONDS)
            continue
        try:
            with claim_uploads(uploads):
                await _compact_uploads(context, context.assignment, uploads)
        except RequestError as error:
            logger.info("cannot compact %d uploads: %s", len(uploads), error)
            await backoff.sleep()
        else:
            backoff = Backoff()
        context.driver_signal.notify()


async def _compact_uploads(
    context: LeaderContext, assignment: Assignment, uploads: list[PendingUpload]
) -> None:
    context.uploads.record_compaction(uploads)
    staged_uploads = await select_staged_uploads(context, assignment, uploads)
    updates, faults = measure_uploads(context, staged_uploads)
    state, guard = context.state_store.state, context.state_store.round.guard
    verdicts = guard.judge_updates(updates, state.settings, state.feature_level)
    staged_uploads = {
        upload: prepared
        for upload, prepared in staged_uploads.items()
        if upload.site not in faults and upload.site not in verdicts.sites
    }
    if len(staged_uploads) < 2 or context.assignment is not assignment:
        return
    group = Group(context.issue_stamp(), {})
    for upload in staged_uploads:
        upload.group = group
    group.members = members = build_members(staged_uploads, updates)
    workers = assignment.placement.workers
    try:
        await context.send_commands(
            workers,
            COMPACT,
            lambda worker_index, worker: Compact(
                stamp=group.sum_id,
                worker_id=worker.worker_id,
                assignment_id=assignment.id,
                members=tuple(member.build_term(worker_index) for member in members.values()),
            ),
            bytes_per_worker=context.layout.size * len(members) / 10 / len(workers),
        )
    except RequestError:
        for upload in members:
            upload.group = None
        raise
    group.is_summed = True
    context.publish_changes([])  # the next reconcile lists the sums in place of the uploads

"""Frees the staging memory of complete uploads before their batch. See journal/batch-latency.md.

Workers replace the uploads' chunks with their weighted sums, which needs no transfer. This changes
only soft state: a batch still validates each update, and the sites resend if it cannot use a sum.
The sums outlive a leader and an assignment; see journal/compaction-recovery.md.

It runs while uploads wait for staging memory, on complete uploads of at least the size of 8 in
float32. Sites resend only a lost worker's chunks. If a member is refused or does not resend, the
others send their whole updates again.
"""

import logging
from collections.abc import Mapping
from typing import NoReturn

from blockfed.protocol.errors import RequestError
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import COMPACT, Compact
from blockfed.server.coordinator.context import TICK_SECONDS, LeaderContext
from blockfed.server.coordinator.rules.uploads import (
    CompactedUploads,
    FoldTerm,
    PendingUpload,
    claim_uploads,
)
from blockfed.server.coordinator.updates.batch import (
    build_members,
    dissolve_mismatched_compactions,
    select_staged_uploads,
    validate_uploads,
)
from blockfed.server.coordinator.workers.group import Assignment, WorkerGroup
from blockfed.transport.leader import Backoff

logger = logging.getLogger(__name__)


async def run_compactions(context: LeaderContext, group: WorkerGroup) -> NoReturn:
    backoff = Backoff()
    while True:
        # An upload that misses a closing round has other weights in the next one.
        is_enabled = not context.schedule.has_cutoff and (
            context.state_store.round.has_lost_updates or not context.state_store.round.is_sealed
        )
        uploads = group.uploads.select_compaction() if is_enabled else []
        is_deferred = not all(map(context.state_store.round.can_accept_upload, uploads))
        if not uploads or is_deferred or group.assignment is None:
            await context.scheduler_signal.wait(TICK_SECONDS)
            continue
        try:
            with claim_uploads(uploads):
                await _compact_uploads(context, group.assignment, uploads)
        except RequestError as error:
            logger.info("cannot compact %d uploads: %s", len(uploads), error)
            await backoff.sleep()
        else:
            backoff = Backoff()
        context.scheduler_signal.notify()


async def _compact_uploads(
    context: LeaderContext, assignment: Assignment, uploads: list[PendingUpload]
) -> None:
    staged_uploads = await select_staged_uploads(context, assignment, uploads)
    updates, faults = validate_uploads(context, staged_uploads)
    assignment.group.uploads.exclude_from_compactions(u for u in uploads if u.site in faults)
    members = build_members(
        staged_uploads, {site: u for site, u in updates.items() if site not in faults}
    )
    if dissolve_mismatched_compactions(context, staged_uploads, members):
        return
    compactions = {
        upload.compaction for upload in members
    }  # `prepare` may have found an earlier leader's
    if len(compactions) != 1 or assignment.group.assignment is not assignment:
        return
    compaction = compactions.pop() or CompactedUploads(context.issue_sequence_id())
    if not compaction.members and len(members) < 2:
        return
    for upload, member in members.items():
        assignment.group.uploads.add_to_compaction(upload, compaction, member.term.weights)
    await send_compact_commands(context, assignment, compaction.id, members)
    for upload in members:
        assignment.group.uploads.set_summed_fraction(upload, 1)
    assignment.group.admission_signal.notify()


async def send_compact_commands(
    context: LeaderContext,
    assignment: Assignment,
    group_id: SequenceId,
    members: Mapping[PendingUpload, FoldTerm],
    *,
    keeps_payloads: bool = False,
) -> None:
    workers = assignment.placement.workers
    await assignment.group.send_commands(
        workers,
        COMPACT,
        lambda worker_index, worker: Compact(
            sequence_id=context.issue_sequence_id(),
            worker_id=worker.worker_id,
            assignment_id=assignment.id,
            group_id=group_id,
            members=tuple(member.build_term(worker_index) for member in members.values()),
            keeps_payloads=keeps_payloads,
        ),
        bytes_per_worker=context.layout.size * len(members) / 10 / len(workers),
    )

"""Prepares and sums the complete uploads during a hold, so that their batch has little left to do.

Both results are caches. The batch validates each update again, and the payloads stay staged.
See journal/upload-pipeline.md.
"""

from collections.abc import Sequence

from blockfed.protocol.versioning import Feature
from blockfed.server.coordinator.context import TICK_SECONDS, LeaderContext
from blockfed.server.coordinator.rules.uploads import PendingUpload
from blockfed.server.coordinator.updates.batch import (
    build_members,
    select_staged_uploads,
    validate_uploads,
)
from blockfed.server.coordinator.updates.compaction import send_compact_commands
from blockfed.server.coordinator.workers.group import Assignment

MIN_EARLY_SUM_SIZE = 8  # uploads; each step also reads and writes the sums
MAX_STEP_COUNT = 16  # in one burst; each adds one float32 roundoff to the error


def select_early_uploads(
    context: LeaderContext, assignment: Assignment, now: float
) -> list[PendingUpload]:
    """Return the complete uploads that no sum has, once they are enough for a step."""
    state_store, queue = context.state_store, assignment.group.uploads
    if queue.has_waiting_uploads or not state_store.state.supports_feature(Feature.EARLY_SUMS):
        return []  # a compaction also frees their memory
    uploads = [
        upload
        for upload in queue.list_complete_uploads()
        if not (upload.compaction or upload.is_claimed or upload.get_prepared(assignment.id))
        and not upload.delegates
        and state_store.round.can_accept_upload(upload)
    ]
    min_count = max(MIN_EARLY_SUM_SIZE, len(queue.by_site) / MAX_STEP_COUNT)
    if len(uploads) < min_count:
        return []
    # A step would delay the batch, unless the last uploads have stalled.
    is_ending = queue.incomplete_count < min_count and now - uploads[-1].completed_at < TICK_SECONDS
    return [] if is_ending else uploads


async def add_early_sums(
    context: LeaderContext, assignment: Assignment, uploads: Sequence[PendingUpload]
) -> None:
    staged_uploads = await select_staged_uploads(context, assignment, uploads)
    for upload, prepared in staged_uploads.items():
        upload.prepared = assignment.id, prepared
    # `prepare` may have found an earlier leader's compaction.
    staged_uploads = {u: prepared for u, prepared in staged_uploads.items() if not u.compaction}
    updates, faults = validate_uploads(context, staged_uploads)
    valid_updates = {site: update for site, update in updates.items() if site not in faults}
    if members := build_members(staged_uploads, valid_updates):
        sum_id = context.issue_sequence_id()
        await send_compact_commands(context, assignment, sum_id, members, keeps_payloads=True)

"""Finds the one staged copy of each chunk that counts. See journal/work-stealing.md.

A site may stage a chunk at a delegate instead of its owner, and after a retry at several workers.
"""

from collections import defaultdict
from collections.abc import Sequence

from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import PREPARE, Prepare, StagedSummary, WorkerInfo
from blockfed.server.coordinator.context import Assignment, LeaderContext
from blockfed.server.coordinator.uploads import PreparedUpload


async def prepare_uploads(
    context: LeaderContext, assignment: Assignment, upload_ids: Sequence[SequenceId]
) -> list[PreparedUpload]:
    placement = assignment.placement
    delegates: list[dict[int, dict[int, str]]] = [defaultdict(dict) for _ in upload_ids]
    # By worker, then by upload.
    delegated_indexes: dict[int, list[list[int]]] = defaultdict(lambda: [[] for _ in upload_ids])

    async def request_summaries() -> list[tuple[StagedSummary, ...]]:
        stamp = context.issue_stamp()

        def build_command(worker_index: int, worker: WorkerInfo) -> Prepare:
            return Prepare(
                stamp=stamp,
                worker_id=worker.worker_id,
                assignment_id=assignment.id,
                upload_ids=tuple(upload_ids),
                delegated_indexes=tuple(map(tuple, delegated_indexes.get(worker_index, ()))),
            )

        replies = await context.send_commands(placement.workers, PREPARE, build_command)
        return list(zip(*(reply.summaries for reply in replies), strict=True))

    summaries = await request_summaries()
    has_delegates = context.state_store.state.feature_level >= 2
    for upload_index, parts in enumerate(summaries if has_delegates else ()):
        holders = {i: holder for holder, part in enumerate(parts) for i in part.foreign_indexes}
        for index, holder in holders.items():
            for worker_index in (placement.owners[index], holder):
                delegates[upload_index][worker_index][index] = placement.workers[holder].worker_id
                delegated_indexes[worker_index][upload_index].append(index)
    if delegated_indexes:
        summaries = await request_summaries()
    return list(map(PreparedUpload, summaries, delegates))

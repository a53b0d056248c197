"""Has the replicas store blocks while uploads continue. See journal/early-votes.md.

The votes are discarded. The commit's own vote then copies only the blocks that have changed since.

The replicas store a block once all of its sites are accepted, and every changed block in the last
16 s before the deadline (for 2.4 GB; never below 300 MB). There are no early votes across regions.
"""

import asyncio
import logging
from collections.abc import Container

from blockfed.concurrency import cancel_tasks
from blockfed.protocol.errors import RequestError
from blockfed.protocol.workers import LastBatchIds
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.rounds.commit import Candidate, store_candidate

REPLICA_BYTES_PER_SECOND = 150e6  # of a slow one
MIN_COPY_SECONDS = 2  # a smaller model commits quickly enough without early votes
MIN_MODEL_FRACTION = 1 / 16  # that one early vote adds

logger = logging.getLogger(__name__)


class CandidatePrefetcher:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._copy_seconds = context.layout.size / REPLICA_BYTES_PER_SECOND
        self._block_sizes = {
            name: sum(chunk.size for chunk in block.chunks)
            for name, block in context.layout.blocks.items()
        }
        self._last_batch_ids: LastBatchIds = {}  # of the last early candidate
        self._task: asyncio.Task[None] | None = None

    @property
    def is_voting(self) -> bool:
        return self._task is not None and not self._task.done()

    def is_deadline_near(self, now: float) -> bool:
        duration_seconds = self._context.state_store.state.settings.rounds.duration_seconds
        return self._context.schedule.deadline - now <= min(
            self._copy_seconds, duration_seconds / 2
        )

    def select_last_batch_ids(self, now: float) -> LastBatchIds:
        """Return the blocks of the next early candidate, or none if no vote is due.

        A block is ready once every site that may train it is accepted. Near the deadline all are,
        and those go first that no pending upload is about to change.
        """
        state_store = self._context.state_store
        if self._copy_seconds < MIN_COPY_SECONDS or self.is_voting or state_store.state.is_paused:
            return {}
        if not self._context.aggregation.can_finalize_early:
            return {}
        if self._context.spans_regions:
            return {}  # each early candidate would send sums and steps across regions
        counts = state_store.round.contributor_counts
        if not self.is_deadline_near(now):
            return self._extend_last_batch_ids(
                {b for b in counts if counts[b] >= state_store.site_counts[b]}
            )
        uploads = self._context.updates.uploads_by_site.values()
        stable_blocks = set(counts).difference(*(u.declaration.example_counts for u in uploads))
        return self._extend_last_batch_ids(stable_blocks) or self._extend_last_batch_ids(counts)

    def _extend_last_batch_ids(self, ready_blocks: Container[str]) -> LastBatchIds:
        """Return the last batch IDs of the unchanged and ready blocks, if the latter add enough."""
        group_ids = self._context.state_store.round.last_batch_ids.values()
        newest_ids = dict(sorted(item for ids in group_ids for item in ids.items()))
        last_batch_ids = {
            block: head
            for block, head in newest_ids.items()
            if block in ready_blocks or head == self._last_batch_ids.get(block)
        }
        new_bytes = sum(
            self._block_sizes[block]
            for block, _ in last_batch_ids.items() - self._last_batch_ids.items()
        )
        return last_batch_ids if new_bytes >= MIN_MODEL_FRACTION * self._context.layout.size else {}

    def start_vote(self, last_batch_ids: LastBatchIds, candidate: Candidate) -> None:
        self._last_batch_ids = last_batch_ids
        self._task = asyncio.create_task(self._store_candidate(candidate))

    async def cancel_vote(self) -> None:
        """Must precede a commit: a replica keeps only the candidate with the highest ID."""
        await cancel_tasks([self._task] if self._task else [])

    async def _store_candidate(self, candidate: Candidate) -> None:
        try:
            await store_candidate(self._context, candidate, is_early=True)
        except RequestError as error:
            number = candidate.record.manifest.number
            logger.info("an early vote on version %d failed: %s", number, error)
        self._context.scheduler_signal.notify()

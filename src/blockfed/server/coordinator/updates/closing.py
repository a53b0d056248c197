"""Commits a round with its last batches, which have neither a backup nor a record.

Their uploads stay complete and staged until the commit, as between any fold and its record, so a
fault costs what it costs any complete upload. If the commit is slow, the batches are backed up and
recorded beside it. See journal/upload-pipeline.md.
"""

import contextlib
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence

from blockfed.concurrency import Signal, get_monotonic_time, run_all, run_until_first
from blockfed.protocol.errors import RequestError
from blockfed.protocol.versioning import Feature
from blockfed.server.coordinator.context import TICK_SECONDS, LeaderContext
from blockfed.server.coordinator.rules.hold import get_acceptance_deadline
from blockfed.server.coordinator.rules.uploads import PendingUpload, claim_uploads, limit_batch
from blockfed.server.coordinator.updates.batch import (
    ValidatedBatch,
    accept_batch,
    fold_batch,
    record_batch,
    validate_batch,
)
from blockfed.server.coordinator.workers.group import WorkerGroup

MAX_COMMIT_SECONDS = 10  # after which the sites of a closing batch no longer wait for its commit

ClosingUploads = Mapping[WorkerGroup, list[PendingUpload]]

logger = logging.getLogger(__name__)


def select_closing_uploads(context: LeaderContext, cutoff: float | None) -> ClosingUploads:
    """Return the uploads that are complete at `cutoff`, or none if one of them needs a record."""
    state_store, table = context.state_store, context.updates
    if (
        not state_store.state.supports_feature(Feature.CLOSING_BATCH)
        or context.federation.secure_aggregation  # a seal makes its members final
        or state_store.round.may_defer_uploads
        or state_store.round.deferred_sites
        or any(member.allowed_regions for member in table.members.values())  # it may void a group
    ):
        return {}
    # Only a record ends a void, and tells the replay and the study's end that the update counts.
    awaited_sites = {u.site for u in table.voided} | {u.site for u in table.persisted.values()}
    now, uploads_by_group = get_monotonic_time(), {}
    for group in (assignment.group for assignment in context.list_assignments()):
        complete = group.uploads.list_complete_uploads()
        uploads = [u for u in complete if cutoff is None or u.completed_at <= cutoff]
        if (
            any(u.allowed_regions or u.site in awaited_sites for u in uploads)
            or now >= get_acceptance_deadline(uploads)
            or len(limit_batch(uploads)) < len(uploads)
        ):
            return {}
        if uploads:
            uploads_by_group[group] = uploads
    return uploads_by_group


class ClosingStep:
    """One attempt. After a failed or abandoned commit, ordinary batches fold the uploads again."""

    def __init__(self, context: LeaderContext, uploads_by_group: ClosingUploads) -> None:
        self._context = context
        self._uploads_by_group = uploads_by_group
        self._uploads = [upload for uploads in uploads_by_group.values() for upload in uploads]
        self._round = context.state_store.round
        self._has_commit_ended = False
        self._commit_signal = Signal()

    async def run(self, commit: Callable[[Sequence[ValidatedBatch]], Awaitable[None]]) -> None:
        """`commit` publishes the open round with the batches, unless it abandons the attempt."""
        context = self._context
        context.set_closing(True)
        context.set_activity("the workers to fold a batch of updates")
        with claim_uploads(self._uploads), contextlib.ExitStack() as stack:
            results = await run_all(map(self._validate_uploads, self._uploads_by_group))
            batches = [batch for batch in results if batch]
            if sum(len(batch.members) for batch in batches) < len(self._uploads):
                await run_all(map(self._accept_batch, batches))  # a refusal needs a record
                return
            for batch in batches:
                stack.callback(context.publish_changes, batch.sites, batch.assignment.group)
                stack.enter_context(batch.assignment.group.open_batch(batch.record.batch_id))
            await run_all(self._fold_batch(batch, skips_backup=True) for batch in batches)
            if not all(batch.is_still_valid() for batch in batches):
                return
            logger.info(
                "round %d closes with a batch of %d", self._round.number, len(self._uploads)
            )
            # A cancelled write would still apply, after its accumulators are no longer pinned.
            error, *_ = await run_all(
                [self._run_commit(commit(batches)), *map(self._accept_when_due, batches)]
            )
        if error:
            raise error

    async def _validate_uploads(self, group: WorkerGroup) -> ValidatedBatch | None:
        assert group.assignment  # only a step changes it
        with group.reassign_on_error():
            uploads = self._uploads_by_group[group]
            return await validate_batch(self._context, group.assignment, uploads, {})

    async def _accept_batch(self, batch: ValidatedBatch) -> None:
        with batch.assignment.group.reassign_on_error():
            await accept_batch(self._context, batch)

    async def _fold_batch(self, batch: ValidatedBatch, *, skips_backup: bool) -> None:
        with batch.assignment.group.reassign_on_error():
            await fold_batch(self._context, batch, skips_backup=skips_backup)

    async def _run_commit(self, commit: Awaitable[None]) -> RequestError | None:
        context = self._context
        try:
            await commit
        except RequestError as error:
            return error
        finally:
            self._has_commit_ended = True
            self._commit_signal.notify()
        if context.state_store.round is not self._round:
            for upload in self._uploads:
                context.updates.remove_upload(upload)
                context.completion_limiter.refill_bucket(upload.site)
            for group in self._uploads_by_group:
                group.sites = set(group.uploads.by_site)
        return None

    async def _accept_when_due(self, batch: ValidatedBatch) -> None:
        """Back up and record `batch` beside a commit that lasts too long for one of its sites."""
        due_at = get_monotonic_time() + MAX_COMMIT_SECONDS
        while get_monotonic_time() < min(due_at, get_acceptance_deadline(batch.members)):
            if await self._wait_for_commit(TICK_SECONDS):
                return
        try:
            await run_until_first(
                self._fold_batch(batch, skips_backup=False), self._wait_for_commit(None)
            )
            if not self._has_commit_ended:
                await record_batch(self._context, batch)
                self._context.publish_changes(batch.sites, batch.assignment.group)
        except RequestError as error:
            self._context.record_error(error, batch.assignment.group)

    async def _wait_for_commit(self, timeout: float | None) -> bool:
        return await self._commit_signal.wait_until(lambda: self._has_commit_ended, timeout)

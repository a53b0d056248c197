"""The leader's control loops. One step runs at a time: assign, fold a batch, or commit."""

import asyncio
import logging
from typing import NoReturn

from blockfed.concurrency import get_monotonic_time, run_until_first
from blockfed.model.schema import format_names
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import RequestError
from blockfed.protocol.extension import ExtendRequest
from blockfed.protocol.rpc import Peer
from blockfed.protocol.sites import GrantClaims
from blockfed.security.grants import sign_grant
from blockfed.server.coordinator.context import TICK_SECONDS, LeaderContext
from blockfed.server.coordinator.persistence.copies import run_repairs
from blockfed.server.coordinator.persistence.replay import monitor_failed_replays, run_replays
from blockfed.server.coordinator.rounds.assignment import assign_chunks
from blockfed.server.coordinator.rounds.commit import (
    build_rollback,
    commit_candidate,
    finalize_round,
)
from blockfed.server.coordinator.rounds.extension import commit_extension
from blockfed.server.coordinator.rounds.prefetch import CandidatePrefetcher
from blockfed.server.coordinator.rules.optimizer_resets import list_reset_blocks
from blockfed.server.coordinator.rules.seal import RoundSnapshot, seal_round
from blockfed.server.coordinator.rules.uploads import (
    MAX_BATCH_UPDATES,
    PendingUpload,
    claim_uploads,
    select_batch,
)
from blockfed.server.coordinator.state.stopping import is_transition_due
from blockfed.server.coordinator.updates.batch import run_batch
from blockfed.server.coordinator.updates.compaction import run_compactions
from blockfed.server.coordinator.updates.prepare import resume_uploads
from blockfed.server.coordinator.voiding import refuse_revoked_sites
from blockfed.server.coordinator.workers.admission import find_expired_uploads, is_overdue
from blockfed.server.coordinator.workers.group import Assignment
from blockfed.server.metadata.leadership import LeadershipLostError
from blockfed.transport.leader import Backoff

ADMISSION_INTERVAL_SECONDS = 0.005  # coalesces a burst of declarations
ADMISSION_SECONDS_PER_UPLOAD = 2e-5
# Between two checks of all uploads' timeouts, which thus take a constant share of the CPU.
TIMEOUT_CHECK_SECONDS_PER_UPLOAD = 1e-3

logger = logging.getLogger(__name__)


class RoundScheduler:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._prefetcher = CandidatePrefetcher(context)
        self._checked_assignment: Assignment | None = None  # at the last check of the timeouts
        self._checked_at = 0.0

    async def run(self) -> NoReturn:
        """Lead until the term ends, which raises `LeadershipLostError`."""
        context = self._context
        try:
            await run_until_first(
                context.group.pool.run(),
                self._run_steps(),
                self._run_admission(),
                run_replays(context),
                monitor_failed_replays(context),
                run_repairs(context),
                run_compactions(context),
                *context.aggregation.list_control_loops(),
            )
        finally:
            await self._prefetcher.cancel_vote()

    async def _run_steps(self) -> NoReturn:
        await self._recover_uploads()
        backoff = Backoff()
        while True:
            try:
                await self._run_step()
            except RequestError as error:
                logger.warning("round %d: %s", self._context.state_store.round.number, error)
                self._context.record_error(error)
                await backoff.sleep()
            else:
                backoff = Backoff()

    async def _recover_uploads(self) -> None:
        """Learn from the previous placement's workers which uploads are in progress."""
        context, placement = self._context, self._context.state_store.placement
        for worker in placement.workers if placement else ():
            context.group.pool.register_workers([worker], context.prober.measure_silence(worker))
        await context.scheduler_signal.wait_until(
            lambda: all(m.report or m.is_suspect for m in context.group.pool.members.values()),
            2 * context.federation.cluster.worker_timeout_seconds,
        )
        for upload in list(context.uploads.by_site.values()):  # its grant may have been withdrawn
            if context.state_store.find_predecessor(upload.site, upload.declaration):
                context.updates.remove_upload(upload)
        context.end_recovery()

    async def _run_step(self) -> None:
        context = self._context
        if context.rollback_number is not None:
            await self._prefetcher.cancel_vote()
            try:
                await commit_candidate(
                    context, await build_rollback(context, context.rollback_number)
                )
            finally:
                context.set_rollback_number(None)  # after a failure, the operator asks again
            return
        await refuse_revoked_sites(context)
        assignment = await self._ensure_assignment()
        if assignment is None:
            await self._wait_for_workers()
            return
        if context.extension_request:
            await self._extend_model(*context.extension_request)
            return

        now = get_monotonic_time()
        self._evict_unsealed_uploads()
        self._dissolve_stalled_groups(now)
        cutoff = self._get_cutoff(now)
        voter = self._prefetcher
        context.set_closing(cutoff is not None or (voter.is_voting and voter.is_deadline_near(now)))
        uploads = self._list_acceptable_uploads()
        if cutoff is not None:
            uploads = [upload for upload in uploads if upload.completed_at <= cutoff]
        elif last_batch_ids := voter.select_last_batch_ids(now):
            sealed = self._seal_round().restrict_blocks(last_batch_ids)
            voter.start_vote(last_batch_ids, await self._finalize_round(assignment, sealed))
            return
        elif not context.uploads.is_batch_due(context.federation.cluster, now):
            context.set_activity(
                f"the sealed updates of {format_names(members)}, which must be resent or replayed"
                if (members := self._list_missing_members())
                else "the deadline, or sites that must resend their updates"
            )
            timeout = min(TICK_SECONDS, context.federation.cluster.batch_delay_seconds)
            await context.scheduler_signal.wait(timeout)
            return

        if batch := select_batch(uploads):
            with claim_uploads(batch):
                await self._run_batch(assignment, batch)
        elif uploads or cutoff is None:  # a compaction has claimed them
            await context.scheduler_signal.wait(TICK_SECONDS)
        else:
            await self._commit_round(assignment)

    def _list_acceptable_uploads(self) -> list[PendingUpload]:
        open_round = self._context.state_store.round
        max_count = None if open_round.is_sealed else 3 * MAX_BATCH_UPDATES  # some may be claimed
        uploads = self._context.uploads.list_complete_uploads(max_count)
        return [u for u in uploads if open_round.can_accept_update(u.site, u.declaration)]

    def _evict_unsealed_uploads(self) -> None:
        """While members must resend, the next round's uploads must not fill the staging space."""
        context, open_round = self._context, self._context.state_store.round
        for upload in list(context.uploads.by_site.values()) if open_round.has_lost_updates else ():
            if not open_round.has_sealed_update(upload.site, upload.declaration):
                context.updates.remove_upload(upload)
                context.publish_changes([upload.site])

    async def _run_batch(self, assignment: Assignment, batch: list[PendingUpload]) -> None:
        context, faults = self._context, {}
        if not context.state_store.round.is_sealed:
            context.set_activity("the mask service to check a batch's envelopes")
            declarations = {upload.site: upload.declaration for upload in batch}
            faults = await context.aggregation.validate_updates(declarations)
        context.set_activity("the workers to fold a batch of updates")
        with context.group.reassign_on_error():
            await run_batch(context, assignment, batch, faults)

    def _dissolve_stalled_groups(self, now: float) -> None:
        """A member that does not resend its missing chunks must not exclude the others."""
        context, is_closing = self._context, self._get_cutoff(now) is not None
        timeout = context.federation.cluster.worker_timeout_seconds
        context.dissolve_groups(
            group
            for group in context.uploads.list_groups()
            if group.is_stalled(now, timeout) or (is_closing and not group.is_complete)
        )

    def _seal_round(self) -> RoundSnapshot:
        state_store = self._context.state_store
        settings, reset_blocks = state_store.state.settings, list_reset_blocks(state_store.actions)
        return seal_round(state_store.round, settings, state_store.sites, reset_blocks)

    async def _commit_round(self, assignment: Assignment) -> None:
        context, state_store, sealed = self._context, self._context.state_store, self._seal_round()
        sites, finish_reason = set(sealed.round.updates), state_store.state.finish_reason
        if sealed.round.is_sealed:  # the blocks of a member that is already revoked are held
            sites &= state_store.sites.keys()

        def is_still_valid() -> bool:
            """Return False if an operator's command since the seal reopens the round."""
            revoked_credentials = state_store.state.revoked_credentials
            return (
                state_store.state.settings == sealed.settings
                and list_reset_blocks(state_store.actions) == sealed.reset_blocks
                and self._get_cutoff(get_monotonic_time()) is not None
                and sites <= state_store.sites.keys()
                and state_store.state.finish_reason == finish_reason
                and not any(
                    worker.credential_id in revoked_credentials
                    for worker in assignment.placement.workers
                )
            )

        await self._prefetcher.cancel_vote()
        if not await context.aggregation.seal_round(sealed, is_still_valid):
            return
        sealed = await context.aggregation.release_sums(sealed)
        for block, outliers in sealed.outlier_sites.items():
            logger.warning("the guard holds block %s because of %s", block, format_names(outliers))
        candidate = await self._finalize_round(assignment, sealed)

        def may_publish() -> bool:
            """No round follows a final version, to count an update that was persisted meanwhile."""
            is_final = candidate.manifest.finish_reason is not None
            return is_still_valid() and not (is_final and state_store.list_awaited_sites())

        await commit_candidate(context, candidate, may_publish)

    async def _finalize_round(self, assignment: Assignment, sealed: RoundSnapshot) -> VersionRecord:
        context = self._context
        try:
            with context.group.reassign_on_error():
                return await finalize_round(context, assignment, sealed)
        except RequestError as error:
            await context.aggregation.handle_finalize_error(error)
            raise

    def _get_cutoff(self, now: float) -> float | None:
        state_store = self._context.state_store
        accepted_sites, is_paused = state_store.round.updates, state_store.is_idle
        is_complete = is_transition_due(state_store) or (
            state_store.state.settings.rounds.close_when_complete
            and 0 < len(state_store.training_sites) <= len(accepted_sites)
            and accepted_sites.keys() >= state_store.training_sites
        )
        if state_store.round.is_sealed:  # no other site can be accepted
            members = state_store.updates.members
            self._context.schedule.restrict_extension(members.keys() & state_store.sites.keys())
            duration_seconds = state_store.state.settings.rounds.duration_seconds
            self._context.schedule.limit_duration(duration_seconds)
            is_paused, is_complete = False, True  # every other update waits for the commit
        return self._context.schedule.get_cutoff(
            now,
            accepted_sites,
            is_paused=is_paused,
            is_complete=is_complete,
            has_returning_member=self._has_returning_member(now),
        )

    def _list_missing_members(self) -> list[str]:
        """Return the sealed sites with a voided update in a block that no revocation holds."""
        open_round, sites = self._context.state_store.round, self._context.state_store.sites
        if not open_round.has_lost_updates:
            return []
        members = {site: member.update for site, member in open_round.table.members.items()}
        revoked_sites = members.keys() - sites.keys()
        held_blocks = {block for site in revoked_sites for block in members[site].example_counts}
        return [
            site
            for site, update in members.items()
            if site not in open_round.updates and not held_blocks.issuperset(update.example_counts)
        ]

    def _has_returning_member(self, now: float) -> bool:
        """Return whether a voided update of a sealed round is being resent, or is persisted."""
        context, open_round = self._context, self._context.state_store.round
        timeout = context.federation.cluster.upload_stall_seconds
        for site in self._list_missing_members():
            update = context.updates.get_member(site)
            is_active = update.upload and now - update.upload.active_at < timeout
            for source in (update.persisted, update.upload if is_active else None):
                if source and open_round.has_sealed_update(site, source.declaration):
                    return True
        return False

    async def _ensure_assignment(self) -> Assignment | None:
        """Return an assignment to exactly the eligible workers, or None if there is no worker."""
        context, group = self._context, self._context.group
        old = group.assignment
        worker_ids = {worker.worker_id for worker in group.pool.list_eligible_workers()}
        weights = old.balancer.take_weights(get_monotonic_time()) if old else None
        if context.uploads.by_site or context.state_store.round.updates:
            weights = None  # a move would cost resent chunks, or copies of accumulators
        if worker_ids:
            group.eligible_at = get_monotonic_time()
        if group.is_assigned_to(worker_ids) and not weights:
            return old
        with group.reassign_on_error():
            new = None
            if worker_ids:
                group.assignment_attempt_count += 1
                context.set_activity("the workers to take over chunks and their accumulators")
                manifest = context.state_store.round.parent.manifest
                may_copy = group.may_copy_accumulators()
                new = await assign_chunks(context, manifest, weights, may_copy=may_copy)
            group.assignment_attempt_count = 0
            if new:
                await resume_uploads(context, new)
            else:
                context.set_assignment(None)
        return new

    async def _extend_model(self, actor: Peer, request: ExtendRequest) -> None:
        await self._prefetcher.cancel_vote()
        try:
            with self._context.group.reassign_on_error():
                await commit_extension(self._context, actor, request)
        finally:
            self._context.set_extension_request(None)  # after a failure, the operator asks again
        self._prefetcher = CandidatePrefetcher(self._context)

    async def _wait_for_workers(self) -> None:
        context = self._context
        timeout = 2 * context.federation.cluster.worker_timeout_seconds
        if get_monotonic_time() - context.group.eligible_at > timeout:
            raise LeadershipLostError("no worker is reachable; another replica may reach them")
        context.set_activity("a worker: none is reachable")
        await context.scheduler_signal.wait(TICK_SECONDS)

    async def _run_admission(self) -> NoReturn:
        while True:
            scaled_seconds = ADMISSION_SECONDS_PER_UPLOAD * len(self._context.uploads.by_site)
            await asyncio.sleep(max(ADMISSION_INTERVAL_SECONDS, scaled_seconds))
            if self._context.group.assignment:
                self._admit_uploads(self._context.group.assignment)
            self._prioritize_late_fold()
            await self._context.group.admission_signal.wait(TICK_SECONDS)

    def _prioritize_late_fold(self) -> None:
        """Throttle readers if the deadline passes during a fold, which blocks the next step."""
        context = self._context
        is_late = context.group.open_batch_id and get_monotonic_time() >= context.schedule.deadline
        if is_late and not context.state_store.is_idle:
            context.set_closing(True)

    def _admit_uploads(self, assignment: Assignment) -> None:
        context, now, state = self._context, get_monotonic_time(), self._context.state_store.state
        queue, uploads = context.uploads, context.uploads.by_site.values()
        interval_seconds = TIMEOUT_CHECK_SECONDS_PER_UPLOAD * len(uploads)
        is_new = assignment is not self._checked_assignment
        if is_check_due := is_new or now >= self._checked_at + interval_seconds:
            queue.changed |= dict.fromkeys(u for u in uploads if is_new or is_overdue(u, now))
        changed_uploads, queue.changed = queue.changed, {}
        reports = [member.report for member in context.group.pool.members.values() if member.report]
        use_disks = all(map(context.group.pool.has_usable_disk, assignment.placement.workers))
        for upload in assignment.admission.select_uploads(
            changed_uploads, now, context.schedule.deadline - now, reports, use_disks=use_disks
        ):
            claims = GrantClaims(
                upload_id=context.issue_sequence_id(),
                site=upload.site,
                declaration=upload.declaration,
            )
            context.updates.grant_upload(upload, sign_grant(claims, state.grant_key), now)
            context.site_signals[upload.site].notify()
        queue.is_blocked = len(uploads) > len(queue.by_upload_id)
        if not is_check_due:
            return
        self._checked_assignment, self._checked_at = assignment, now
        stall_seconds = context.federation.cluster.upload_stall_seconds
        # Uploads that were admitted to a disk that has since failed can fill the memory and stall.
        expiry_seconds = 2 * state.settings.rounds.duration_seconds if use_disks else 0
        expired = find_expired_uploads(uploads, now, stall_seconds, expiry_seconds)
        expired += assignment.admission.find_excess_uploads(uploads, now, use_disks=use_disks)
        if expired:
            for upload in expired:
                context.updates.remove_upload(upload)
            context.publish_changes(upload.site for upload in expired)

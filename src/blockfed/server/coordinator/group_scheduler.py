"""The control loops of one worker group. It runs one step at a time: assign, or fold a batch.

A group without a worker is voided while another one serves, and its sites move. A cut link between
groups moves the roots. See journal/regions.md.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import NoReturn

from blockfed.concurrency import Signal, get_monotonic_time, run_until_first
from blockfed.protocol.errors import RequestError
from blockfed.protocol.sites import GrantClaims, UpdateState
from blockfed.protocol.workers import WorkerReport
from blockfed.security.grants import sign_grant
from blockfed.server.coordinator.context import TICK_SECONDS, LeaderContext
from blockfed.server.coordinator.rounds.assignment import VOID_DELAY_SECONDS, assign_chunks
from blockfed.server.coordinator.rules.hold import BurstHold
from blockfed.server.coordinator.rules.uploads import (
    MAX_BATCH_UPDATES,
    PendingUpload,
    claim_uploads,
    select_batch,
)
from blockfed.server.coordinator.updates.batch import run_batch
from blockfed.server.coordinator.updates.compaction import run_compactions
from blockfed.server.coordinator.updates.early_sums import add_early_sums, select_early_uploads
from blockfed.server.coordinator.updates.prepare import resume_uploads
from blockfed.server.coordinator.voiding import discard_accumulators
from blockfed.server.coordinator.workers.admission import find_expired_uploads, is_overdue
from blockfed.server.coordinator.workers.admission_window import AdmissionWindow
from blockfed.server.coordinator.workers.group import Assignment, WorkerGroup
from blockfed.server.coordinator.workers.homes import HomeSelector
from blockfed.server.coordinator.workers.ingest_rate import IngestRate
from blockfed.transport.leader import Backoff

REDECLARATION_SECONDS = 5  # for sites to find a new leader
ADMISSION_INTERVAL_SECONDS = 0.005  # coalesces a burst of declarations
ADMISSION_SECONDS_PER_UPLOAD = 2e-5
# Between two checks of all uploads' timeouts, which thus take a constant share of the CPU.
TIMEOUT_CHECK_SECONDS_PER_UPLOAD = 1e-3

logger = logging.getLogger(__name__)


class GroupScheduler:
    """`RoundScheduler` starts each step, so that it can keep all groups idle for a commit."""

    def __init__(self, context: LeaderContext, group: WorkerGroup) -> None:
        self._context, self._group = context, group
        self._step: Callable[[], Awaitable[None]] | None = None
        self._step_signal = Signal()
        self._checked_assignment: Assignment | None = None  # at the last check of the timeouts
        self._checked_at = 0.0
        self._ingest_rate = IngestRate()
        self._window = AdmissionWindow()
        self._hold = BurstHold(group.uploads, context.federation.cluster)
        self._hold_checked_at = -math.inf

    @property
    def is_busy(self) -> bool:
        return self._step is not None or self._group.is_recovering

    async def run(self) -> NoReturn:
        await run_until_first(
            self._group.pool.run(),
            self._run_steps(),
            self._run_admission(),
            run_compactions(self._context, self._group),
        )

    def maintain_assignment(self, now: float) -> None:
        """Start a step unless exactly the eligible workers own the chunks, or the group is lost."""
        context, group = self._context, self._group
        if self.is_busy:
            return
        has_fallback = context.has_fallback(group)
        may_be_cause = context.last_error and group.pool.is_crash_looping(context.failed_at)
        if may_be_cause and now >= group.suspended_until:
            group.suspend_workers()
        is_suspended = has_fallback and now < group.suspended_until
        if workers := [] if is_suspended else group.pool.list_eligible_workers():
            group.eligible_at = now
            weights = group.assignment.balancer.take_weights(now) if group.assignment else None
            if group.uploads.by_site or group.name in context.state_store.round.last_batch_ids:
                weights = None  # a move would cost resent chunks, or copies of accumulators
            if weights or not group.is_assigned_to({worker.worker_id for worker in workers}):
                self._start_step(partial(self._assign_chunks, weights))
        elif group.assignment:
            group.assignment_attempt_count = 0
            context.set_assignment(group, None)
        elif group.is_active and has_fallback and self._is_group_lost(now):
            self._start_step(self._deactivate_group)

    def start_due_batch(self, now: float, cutoff: float | None) -> bool:
        """Return whether uploads are due. If a compaction has claimed them, no batch starts."""
        context, group, open_round = self._context, self._group, self._context.state_store.round
        if cutoff is None and self._is_holding(now):
            if group.assignment and (
                uploads := select_early_uploads(context, group.assignment, now)
            ):
                self._start_claimed_step(partial(self._add_early_sums, group.assignment), uploads)
            return False
        if cutoff is None and not group.uploads.is_batch_due(context.federation.cluster, now):
            return False
        # More than one batch, because some uploads may be claimed.
        max_count = None if open_round.may_defer_uploads else 2 * MAX_BATCH_UPDATES
        uploads = [
            upload
            for upload in group.uploads.list_complete_uploads(max_count)
            if open_round.can_accept_upload(upload)
            and (cutoff is None or upload.completed_at <= cutoff)
        ]
        if group.assignment and (batch := select_batch(uploads)):
            self._start_claimed_step(partial(self._run_batch, group.assignment), batch)
        return bool(uploads)

    def _is_holding(self, now: float) -> bool:
        group = self._group
        interval_seconds = min(TICK_SECONDS, self._context.federation.cluster.batch_delay_seconds)
        # An estimate visits every upload, so it cannot follow each completion.
        if group.assignment and now >= self._hold_checked_at + interval_seconds / 2:
            self._hold_checked_at, admission = now, group.assignment.admission
            rate = self._ingest_rate.bytes_per_second
            remaining_bytes = admission.estimate_remaining_bytes(self._list_reports())
            self._hold.renew_hold(now, remaining_bytes / rate if rate else math.inf)
        return self._hold.is_active(now)

    def _list_reports(self) -> list[WorkerReport]:
        return [member.report for member in self._group.pool.members.values() if member.report]

    def evict_uploads(self, now: float, *, is_closing: bool) -> None:
        """Remove the uploads that keep others from being accepted."""
        context, open_round = self._context, self._context.state_store.round
        # While sealed members must resend, the next round's uploads must not fill the staging.
        for upload in (
            list(self._group.uploads.by_site.values()) if open_round.has_lost_updates else ()
        ):
            if not open_round.has_sealed_update(upload.site, upload.declaration):
                context.updates.remove_upload(upload)
                context.publish_changes([upload.site], self._group)
        # A member of a compaction that does not resend its chunks must not exclude the others.
        timeout = context.federation.cluster.worker_timeout_seconds
        context.dissolve_compactions(
            compaction
            for compaction in self._group.uploads.list_compactions()
            if compaction.is_stalled(now, timeout) or (is_closing and not compaction.is_complete)
        )

    def advance_recovery(self, now: float) -> None:
        """End the recovery once the previous placement's workers have reported their uploads."""
        context, group = self._context, self._group
        if not (group.is_recovering and self._has_all_reports(now)):
            return
        for upload in list(group.uploads.by_site.values()):  # its grant may have been withdrawn
            if context.state_store.find_predecessor(upload.site, upload.declaration):
                context.updates.remove_upload(upload)
        group.is_recovering = False
        context.schedule.extend_for_sites(group.uploads.by_site, now, REDECLARATION_SECONDS)

    def _has_all_reports(self, now: float) -> bool:
        members, seconds = self._group.pool.members.values(), now - self._group.eligible_at
        timeout = self._context.federation.cluster.worker_timeout_seconds
        if seconds >= 2 * timeout or all(m.report or m.is_suspect for m in members):
            return True
        # The region of the previous leader has been silent since before the election.
        is_silent = all(not m.report and m.silent_seconds >= timeout for m in members)
        return (
            is_silent and seconds >= VOID_DELAY_SECONDS and self._context.has_fallback(self._group)
        )

    def _is_group_lost(self, now: float) -> bool:
        """If the leader itself was cut off, the workers get one timeout to register again."""
        timeout = max(self._context.federation.cluster.worker_timeout_seconds, VOID_DELAY_SECONDS)
        usual_time = self._group.eligible_at + VOID_DELAY_SECONDS
        loss_time = max(usual_time, min(self._context.leadership.resumed_at, usual_time) + timeout)
        is_probed = self._group.probed_at >= self._group.eligible_at
        return now >= loss_time and (is_probed or bool(self._group.pool.list_responsive_members()))

    def _start_step(self, step: Callable[[], Awaitable[None]]) -> None:
        self._step = step
        self._step_signal.notify()

    def _start_claimed_step(
        self, step: Callable[[list[PendingUpload]], Awaitable[None]], uploads: list[PendingUpload]
    ) -> None:
        claim = contextlib.ExitStack()
        claim.enter_context(claim_uploads(uploads))  # before a compaction can run

        async def run_step() -> None:
            with claim:
                await step(uploads)

        self._start_step(run_step)

    async def _run_steps(self) -> NoReturn:
        backoff = Backoff()
        while True:
            while self._step is None:
                await self._step_signal.wait()
            try:
                await self._step()
            except RequestError as error:
                self._context.record_error(error, self._group)
                await backoff.sleep()
            else:
                backoff = Backoff()
            self._step = None
            self._context.scheduler_signal.notify()

    async def _assign_chunks(self, weights: Mapping[str, float] | None) -> None:
        context, group, state_store = self._context, self._group, self._context.state_store
        if group.region and not group.is_active:
            await context.record_replica_regions()
        await context.record_worker_groups()
        context.set_activity("the workers to take over chunks and their accumulators")
        with group.reassign_on_error():
            group.assignment_attempt_count += 1
            manifest, may_copy = state_store.round.parent.manifest, group.may_copy_accumulators()
            new = await assign_chunks(context, group, manifest, weights, may_copy=may_copy)
            group.assignment_attempt_count = 0
            if new:
                await resume_uploads(context, new)
                self._window.set_worker_count(len(new.placement.workers))
                self._hold.assigned_at = get_monotonic_time()
            else:
                context.set_assignment(group, None)

    async def _add_early_sums(self, assignment: Assignment, uploads: list[PendingUpload]) -> None:
        self._context.set_activity("the workers to sum the complete uploads")
        with self._group.reassign_on_error():
            await add_early_sums(self._context, assignment, uploads)

    async def _run_batch(self, assignment: Assignment, batch: list[PendingUpload]) -> None:
        context, faults, started_at = self._context, {}, get_monotonic_time()
        if not context.state_store.round.is_sealed:
            context.set_activity("the mask service to check a batch's envelopes")
            declarations = {upload.site: upload.declaration for upload in batch}
            faults = await context.aggregation.validate_updates(declarations)
        context.set_activity("the workers to fold a batch of updates")
        with self._group.reassign_on_error():
            await run_batch(context, assignment, batch, faults)
        self._group.failure_count = 0
        self._group.uploads.scale_batch_delay(
            context.federation.cluster,
            get_monotonic_time() - started_at,
            len(assignment.placement.workers) / len(context.state_store.list_placed_workers()),
        )

    async def _deactivate_group(self) -> None:
        """Continue the round without this group. Its sites start again in another one."""
        context, group, state_store = self._context, self._group, self._context.state_store
        logger.warning("group %r is lost; its sites use the other groups", group.name)
        group.is_active = False
        group.assignment_signal.notify()
        sites = group.sites.union(
            group.uploads.by_site,
            (s for s, member in context.updates.members.items() if member.group_name == group.name),
            (s for s, site in context.observations.sites.items() if site.group_name == group.name),
        )
        group.displaced_sites = sites
        for upload in list(group.uploads.by_site.values()):
            context.updates.remove_upload(upload)
        for transfer in context.persisted.transfers.values():
            if transfer.update.group_name == group.name:
                transfer.task.cancel()
        # The round waits for these sites only if their updates could not count in the next one.
        rounds, now = state_store.state.settings.rounds, get_monotonic_time()
        if rounds.max_staleness and not state_store.round.is_sealed:
            context.schedule.excused_sites[group.name] = sites
            for gate in (g.fallback_gate for g in context.groups.values() if g is not group):
                gate.defer_sites(sites, state_store.round.number, rounds.duration_seconds, now)
        await discard_accumulators(context, [group.name], "none of its workers is available")
        context.await_expiring_updates()
        context.publish_changes(sorted(sites))

    async def _run_admission(self) -> NoReturn:
        while True:
            scaled_seconds = ADMISSION_SECONDS_PER_UPLOAD * len(self._group.uploads.by_site)
            await asyncio.sleep(max(ADMISSION_INTERVAL_SECONDS, scaled_seconds))
            self._record_load()
            if self._group.assignment:
                self._admit_uploads(self._group.assignment)
            self._prioritize_late_fold()
            await self._group.admission_signal.wait(TICK_SECONDS)

    def _record_load(self) -> None:
        state_store = self._context.state_store
        self._group.fallback_gate.record_load(
            self._list_reports(),
            state_store.round.number,
            get_monotonic_time(),
            is_closing=self._context.schedule.has_cutoff,
            has_deadline=not state_store.state.settings.rounds.close_when_complete,
        )

    def _prioritize_late_fold(self) -> None:
        """Throttle readers if the deadline passes during a fold, which blocks the next step."""
        context = self._context
        is_late = self._group.open_batch_id and get_monotonic_time() >= context.schedule.deadline
        if is_late and not context.state_store.is_idle:
            context.set_closing(True)

    def _admit_uploads(self, assignment: Assignment) -> None:
        context, now, state = self._context, get_monotonic_time(), self._context.state_store.state
        queue, uploads = self._group.uploads, self._group.uploads.by_site.values()
        interval_seconds = TIMEOUT_CHECK_SECONDS_PER_UPLOAD * len(uploads)
        is_new = assignment is not self._checked_assignment
        if is_check_due := is_new or now >= self._checked_at + interval_seconds:
            queue.changed |= dict.fromkeys(u for u in uploads if is_new or is_overdue(u, now))
        changed_uploads, queue.changed = queue.changed, {}
        for upload in changed_uploads:
            if upload.may_delegate and upload.state is UpdateState.WAITING:
                avoided_addresses = context.avoided_workers.get(upload.site, ())
                selector = HomeSelector(assignment, upload.site, avoided_addresses)
                upload.delegates = selector.select_delegates(upload.declaration.example_counts)
        use_disks = all(map(self._group.pool.has_usable_disk, assignment.placement.workers))
        gate, reports = self._group.fallback_gate, self._list_reports()
        seconds_to_deadline = context.schedule.deadline - now
        self._ingest_rate.record_reports(reports, now)
        rate = self._ingest_rate.bytes_per_second
        waiting_count = len(uploads) - len(queue.by_upload_id)
        self._window.start_pass(now, seconds_to_deadline, rate, waiting_count, queue.is_blocked)
        for upload in assignment.admission.select_uploads(
            changed_uploads,
            now,
            seconds_to_deadline,
            reports,
            use_disks=use_disks,
            is_deferred=lambda u: u.may_be_deferred and gate.is_deferred(u.site, now),
            window=self._window,
        ):
            claims = GrantClaims(
                upload_id=context.issue_sequence_id(),
                site=upload.site,
                declaration=upload.declaration,
                group_name=self._group.name,
                delegates=upload.delegates,
            )
            context.updates.grant_upload(upload, sign_grant(claims, state.grant_key), now)
            context.site_signals[upload.site].notify()
        # A wait for a slot causes no eviction, and a compaction only if memory will be lacking.
        queue.is_delayed = self._window.is_delaying
        queue.is_blocked = len(uploads) > len(queue.by_upload_id) and not (
            queue.is_delayed and assignment.admission.fits_waiting_uploads()
        )
        if not is_check_due:
            return
        self._checked_assignment, self._checked_at = assignment, now
        stall_seconds = context.federation.cluster.upload_stall_seconds
        # Uploads that were admitted to a disk that has since failed can fill the memory and stall.
        expiry_seconds = 2 * state.settings.rounds.duration_seconds if use_disks else 0
        candidates = queue.by_upload_id.values() if queue.is_delayed else uploads
        expired = find_expired_uploads(candidates, now, stall_seconds, expiry_seconds)
        expired += assignment.admission.find_excess_uploads(uploads, now, use_disks=use_disks)
        if expired:
            for upload in expired:
                context.updates.remove_upload(upload)
            context.publish_changes(upload.site for upload in expired)

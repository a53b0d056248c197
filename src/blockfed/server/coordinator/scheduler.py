"""The leader's control loops. The groups' steps run concurrently, and a commit is a barrier.

A commit is abandoned if a pause, a setting or a revocation has affected the round since its cutoff.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Collection, Sequence
from functools import partial
from typing import NoReturn

from blockfed.concurrency import get_monotonic_time, run_until_first
from blockfed.model.schema import format_names
from blockfed.protocol.errors import RequestError
from blockfed.protocol.extension import ExtendRequest
from blockfed.protocol.rpc import Peer
from blockfed.protocol.sites import UpdateState
from blockfed.protocol.workers import LastBatchIds
from blockfed.server.coordinator.context import TICK_SECONDS, LeaderContext
from blockfed.server.coordinator.group_scheduler import GroupScheduler
from blockfed.server.coordinator.persistence.copies import run_repairs
from blockfed.server.coordinator.persistence.replay import monitor_failed_replays, run_replays
from blockfed.server.coordinator.rounds.commit import (
    Candidate,
    build_rollback,
    commit_candidate,
)
from blockfed.server.coordinator.rounds.extension import commit_extension
from blockfed.server.coordinator.rounds.prefetch import CandidatePrefetcher
from blockfed.server.coordinator.rounds.reachability import monitor_silent_groups
from blockfed.server.coordinator.rounds.reduction import Reducer
from blockfed.server.coordinator.rounds.residuals import store_residuals
from blockfed.server.coordinator.rules.acceptances import Acceptance
from blockfed.server.coordinator.rules.optimizer_resets import list_reset_blocks
from blockfed.server.coordinator.rules.seal import RoundSnapshot, seal_round
from blockfed.server.coordinator.rules.uploads import PendingUpload
from blockfed.server.coordinator.state.stopping import is_transition_due
from blockfed.server.coordinator.updates.batch import ValidatedBatch
from blockfed.server.coordinator.updates.closing import (
    ClosingStep,
    ClosingUploads,
    select_closing_uploads,
)
from blockfed.server.coordinator.voiding import list_revoked_sites, refuse_revoked_sites
from blockfed.server.coordinator.workers.group import WorkerGroup
from blockfed.server.metadata.leadership import LeadershipLostError
from blockfed.transport.leader import Backoff

REGION_CHECK_SECONDS = 10
REGION_RETRY_SECONDS = 2  # a replica without a known region blocks restricted, unmasked updates
MIN_RESEND_DURATION_COUNT = 4  # at a low `max_staleness`; the link to another region is slower
# A pass visits every site, so one for each completion would cost the square of their number.
MAX_UNDELAYED_SITE_COUNT = 1000
PASS_SECONDS_PER_SITE = 5e-6

logger = logging.getLogger(__name__)


class RoundScheduler:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._prefetcher = CandidatePrefetcher(context)
        self._reducer = Reducer(context)
        self._schedulers: dict[WorkerGroup, GroupScheduler] = {}
        self._started_at = get_monotonic_time()
        self._closing_round_number = 0  # of the last `ClosingStep`; a round has one at most

    async def run(self) -> NoReturn:
        """Lead until the term ends, which raises `LeadershipLostError`."""
        context = self._context
        try:
            await run_until_first(
                self._run_groups(),
                self._run_steps(),
                run_replays(context),
                monitor_failed_replays(context),
                run_repairs(context),
                store_residuals(context),
                self._maintain_regions(),
                monitor_silent_groups(context),
                self._reducer.probe_links(),
                *context.aggregation.list_control_loops(),
            )
        finally:
            await self._prefetcher.cancel_vote()

    async def _run_groups(self) -> NoReturn:
        group = await self._context.new_groups.get()
        self._schedulers[group] = GroupScheduler(self._context, group)
        await run_until_first(self._schedulers[group].run(), self._run_groups())

    async def _maintain_regions(self) -> NoReturn:
        context = self._context

        def has_all_regions() -> bool:
            return len(context.state_store.state.replica_regions) >= len(context.replicas)

        while True:
            await asyncio.sleep(REGION_CHECK_SECONDS if has_all_regions() else REGION_RETRY_SECONDS)
            if any(group.region for group in context.groups.values()):
                await context.record_replica_regions()
            await context.record_worker_groups()
            for name in list(filter(context.can_retire_group, context.state_store.placements)):
                await context.state_store.delete_placement(
                    name, partial(context.can_retire_group, name)
                )

    async def _run_steps(self) -> NoReturn:
        context, backoff = self._context, Backoff()
        timeout = min(TICK_SECONDS, context.federation.cluster.batch_delay_seconds)
        while True:
            if (step := self._schedule_steps(get_monotonic_time())) is None:
                await context.scheduler_signal.wait(timeout)
                if (site_count := len(context.state_store.sites)) > MAX_UNDELAYED_SITE_COUNT:
                    await asyncio.sleep(site_count * PASS_SECONDS_PER_SITE)
                continue
            try:
                await step
            except RequestError as error:
                context.record_error(error)
                await backoff.sleep()
            else:
                backoff = Backoff()

    def _schedule_steps(self, now: float) -> Awaitable[None] | None:
        """Start the groups' due steps, or return a step that needs all groups to be idle."""
        context, schedulers = self._context, self._schedulers
        if len(schedulers) < len(context.groups):
            return None
        for scheduler in schedulers.values():
            scheduler.advance_recovery(now)
        is_busy = any(scheduler.is_busy for scheduler in schedulers.values())
        if is_busy and all(scheduler.is_busy for scheduler in schedulers.values()):
            return None
        if context.rollback_number is not None:
            return None if is_busy else self._roll_back(context.rollback_number)
        if list_revoked_sites(context):
            return None if is_busy else refuse_revoked_sites(context)
        if context.aggregation.has_invalid_members():
            return None if is_busy else context.aggregation.refuse_invalid_members()
        for scheduler in schedulers.values():
            scheduler.maintain_assignment(now)
        active = {group: s for group, s in schedulers.items() if group.is_active or s.is_busy}
        if not (ready := [s for group, s in active.items() if group.assignment and not s.is_busy]):
            if not any(scheduler.is_busy for scheduler in active.values()):
                self._check_workers(now)
            return None
        is_idle = len(ready) == len(active)
        if context.extension_request:
            return self._extend_model(*context.extension_request) if is_idle else None
        return self._advance_round(ready, now, is_idle=is_idle)

    def _advance_round(
        self, ready: Sequence[GroupScheduler], now: float, *, is_idle: bool
    ) -> Awaitable[None] | None:
        context, voter = self._context, self._prefetcher
        is_closing = self._get_cutoff(now) is not None
        for scheduler in ready:
            scheduler.evict_uploads(now, is_closing=is_closing)
        cutoff = self._get_cutoff(now)
        context.set_closing(cutoff is not None or (voter.is_voting and voter.is_deadline_near(now)))
        if is_idle and (uploads_by_group := self._select_closing_uploads(now, cutoff)):
            is_compacting = any(u.is_claimed for us in uploads_by_group.values() for u in us)
            return None if is_compacting else self._close_round(uploads_by_group)
        if cutoff is None and is_idle and (last_batch_ids := voter.select_last_batch_ids(now)):
            return self._start_early_vote(last_batch_ids)
        if sum(scheduler.start_due_batch(now, cutoff) for scheduler in ready) or not is_idle:
            return None
        if cutoff is not None:
            return self._commit_round()
        context.set_activity(
            f"the sealed updates of {format_names(members)}, which must be resent or replayed"
            if (members := self._list_missing_members())
            else "the deadline, or sites that must resend their updates"
        )
        return None

    def _select_closing_uploads(self, now: float, cutoff: float | None) -> ClosingUploads:
        """Return the complete uploads, if the round closes with them and they need no record."""
        context, state_store = self._context, self._context.state_store
        queues = context.updates.queues.values()
        complete_count = sum(len(queue.by_state[UpdateState.COMPLETE]) for queue in queues)
        has_all_sites = state_store.state.settings.rounds.close_when_complete and len(
            context.updates.folded
        ) + complete_count >= len(state_store.training_sites)
        is_attempted = self._closing_round_number == state_store.round.number
        if is_attempted or not complete_count or (cutoff is None and not has_all_sites):
            return {}
        uploads_by_group = select_closing_uploads(context, cutoff)
        if cutoff is None:
            sites = [upload.site for uploads in uploads_by_group.values() for upload in uploads]
            cutoff = self._get_cutoff(now, sites)
            context.schedule.clear_cutoff()  # it depends on uploads that may lack chunks
        return {} if cutoff is None else uploads_by_group

    async def _close_round(self, uploads_by_group: ClosingUploads) -> None:
        self._closing_round_number = self._context.state_store.round.number
        await ClosingStep(self._context, uploads_by_group).run(self._commit_round)

    async def _roll_back(self, number: int) -> None:
        context = self._context
        await self._prefetcher.cancel_vote()
        routing = next((a.placement.routing for a in context.list_assignments()), None)
        try:
            await commit_candidate(
                context, Candidate(await build_rollback(context, number), routing)
            )
        finally:
            context.set_rollback_number(None)  # after a failure, the operator asks again

    async def _start_early_vote(self, last_batch_ids: LastBatchIds) -> None:
        sealed = self._seal_round().restrict_blocks(last_batch_ids)
        self._prefetcher.start_vote(last_batch_ids, await self._finalize_round(sealed))

    def _seal_round(self, closing_batches: Sequence[ValidatedBatch] = ()) -> RoundSnapshot:
        state_store, open_round = self._context.state_store, self._context.state_store.round
        if records := [batch.record for batch in closing_batches]:
            open_round = open_round.copy_with_batches(records, state_store.sites)
        settings, reset_blocks = state_store.state.settings, list_reset_blocks(state_store.actions)
        return seal_round(open_round, settings, state_store.sites, reset_blocks)

    async def _commit_round(self, closing_batches: Sequence[ValidatedBatch] = ()) -> None:
        context, state_store = self._context, self._context.state_store
        sealed = self._seal_round(closing_batches)
        closing_sites = [site for batch in closing_batches for site in batch.sites]
        if await self._reducer.defer_conflicting_updates(sealed):
            return
        sites, finish_reason = set(sealed.round.updates), state_store.state.finish_reason
        if sealed.round.is_sealed:  # the blocks of a member that is already revoked are held
            sites &= state_store.sites.keys()

        def is_still_valid() -> bool:
            """Return False if an operator's command since the seal reopens the round."""
            revoked_credentials = state_store.state.revoked_credentials
            return (
                state_store.state.settings == sealed.settings
                and list_reset_blocks(state_store.actions) == sealed.reset_blocks
                and self._get_cutoff(get_monotonic_time(), closing_sites) is not None
                and all(
                    state_store.round.has_batch(batch.record) or batch.is_still_valid()
                    for batch in closing_batches
                )
                and sites <= state_store.sites.keys()
                and state_store.state.finish_reason == finish_reason
                and not any(
                    worker.credential_id in revoked_credentials
                    for assignment in context.list_assignments()
                    for worker in assignment.placement.workers
                )
            )

        await self._prefetcher.cancel_vote()
        if not await context.aggregation.seal_round(sealed, is_still_valid):
            return
        sealed = await context.aggregation.release_sums(sealed)
        for block, outliers in sealed.outlier_sites.items():
            logger.warning("the guard holds block %s because of %s", block, format_names(outliers))
        candidate = await self._finalize_round(sealed)

        def may_publish() -> bool:
            """No round follows a final version, to count an update that was persisted meanwhile."""
            is_final = candidate.record.manifest.finish_reason is not None
            return is_still_valid() and not (is_final and state_store.list_awaited_sites())

        await commit_candidate(context, candidate, may_publish)

    async def _finalize_round(self, sealed: RoundSnapshot) -> Candidate:
        context = self._context
        try:
            return await self._reducer.finalize_round(sealed)
        except RequestError as error:
            await context.aggregation.handle_finalize_error(error)
            raise

    def _get_cutoff(self, now: float, closing_sites: Collection[str] = ()) -> float | None:
        """Return the cutoff of the open round, in which `closing_sites` count as accepted."""
        state_store, is_paused = self._context.state_store, self._context.state_store.is_idle
        accepted_sites: Collection[str] = state_store.round.updates
        if closing_sites:
            accepted_sites = {*accepted_sites, *closing_sites}
        if state_store.round.has_started_reduction or state_store.round.deferred_sites:
            uploads = state_store.updates.uploads_by_site.values()
            self._context.schedule.excused_sites[None] = state_store.round.deferred_sites | {
                upload.site for upload in uploads if not state_store.round.can_accept_upload(upload)
            }
        is_complete = is_transition_due(state_store) or (
            state_store.state.settings.rounds.close_when_complete
            and self._context.schedule.has_all_sites(state_store.training_sites, accepted_sites)
        )
        if state_store.round.is_sealed:  # no other site can be accepted
            members = state_store.updates.members
            self._context.schedule.excused_sites.clear()  # a sealed update has no later round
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
            has_required_resend=partial(self._has_required_resend, now),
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

    def _has_required_resend(self, now: float, waited_seconds: float) -> bool:
        """Return whether a voided update that must count in the open round is being resent.

        It must if it would be stale in the next round, or if a deferral has voided its group.
        The round waits one duration for it, and in the first case longer while it progresses.
        """
        context, open_round = self._context, self._context.state_store.round
        timeout = context.federation.cluster.upload_stall_seconds
        settings = context.state_store.state.settings
        duration_count = waited_seconds / settings.rounds.duration_seconds
        # Its first upload took at most S + 1 rounds.
        if duration_count >= max(settings.rounds.max_staleness + 1, MIN_RESEND_DURATION_COUNT):
            return False

        def is_required(upload: PendingUpload, acceptance: Acceptance) -> bool:
            if open_round.can_wait(acceptance.update.base_version, settings):
                is_current = acceptance.round_number == open_round.number
                return duration_count < 1 and is_current and bool(open_round.deferred_sites)
            queue = context.updates.queues[upload.group_name]
            return duration_count < 1 or queue.is_progressing(upload, now, timeout)

        return any(
            update.upload
            and now - update.upload.active_at < timeout
            and is_required(update.upload, acceptance)
            and context.state_store.is_acceptance_pending(acceptance)
            and not (
                open_round.is_deferred(update.site) or context.schedule.is_excused(update.site)
            )
            for update, acceptance in context.updates.voided.items()
        )

    async def _extend_model(self, actor: Peer, request: ExtendRequest) -> None:
        await self._prefetcher.cancel_vote()
        try:
            with contextlib.ExitStack() as stack:
                for assignment in self._context.list_assignments():
                    stack.enter_context(assignment.group.reassign_on_error())
                await commit_extension(self._context, actor, request)
        finally:
            self._context.set_extension_request(None)  # after a failure, the operator asks again
        self._prefetcher = CandidatePrefetcher(self._context)

    def _check_workers(self, now: float) -> None:
        """End the term if no group has had a worker for too long."""
        context = self._context
        eligible_at = max([self._started_at, *(g.eligible_at for g in context.groups.values())])
        if now - eligible_at > 2 * context.federation.cluster.worker_timeout_seconds:
            raise LeadershipLostError("no worker is reachable; another replica may reach them")
        context.set_activity("a worker: none is reachable")

"""The leader's control loops. One step runs at a time: assign, fold a batch, or commit."""

import asyncio
import logging
from typing import NoReturn

from blockfed.concurrency import get_monotonic_time, run_until_first
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import RequestError
from blockfed.protocol.sites import GrantClaims
from blockfed.security.grants import sign_grant
from blockfed.server.coordinator.admission import find_expired_uploads
from blockfed.server.coordinator.assignment import assign_chunks
from blockfed.server.coordinator.batch import run_batch
from blockfed.server.coordinator.commit import (
    build_rollback,
    commit_candidate,
    finalize_round,
    store_candidate,
)
from blockfed.server.coordinator.replay import run_replays
from blockfed.server.coordinator.term import Assignment, Term
from blockfed.server.coordinator.uploads import limit_batch
from blockfed.server.coordinator.voiding import refuse_early_outliers, refuse_revoked_sites
from blockfed.server.metadata.leadership import LeadershipLostError
from blockfed.transport.leader import Backoff

TICK_SECONDS = 0.25
ADMISSION_INTERVAL_SECONDS = 0.005  # coalesces a burst of declarations
ADMISSION_SECONDS_PER_UPLOAD = 2e-5  # about ten times what a pass costs
REDECLARATION_SECONDS = 5  # for sites to find a new leader
MAX_ASSIGNMENT_ATTEMPTS = 5  # before accumulators that cannot be copied count as lost
EARLY_VOTE_BYTES_PER_SECOND = 150e6  # of a slow replica
MIN_EARLY_VOTE_SECONDS = 2  # a smaller model commits quickly enough without one

logger = logging.getLogger(__name__)


class Driver:
    def __init__(self, term: Term) -> None:
        self._term = term
        self._is_assignment_valid = False
        self._assignment_attempt_count = 0
        self._workers_seen_at = get_monotonic_time()

    async def run(self) -> NoReturn:
        """Lead until the term ends, which raises `LeadershipLostError`."""
        term = self._term
        await run_until_first(
            term.pool.run(), self._run_steps(), self._run_admission(), run_replays(term)
        )

    async def _run_steps(self) -> NoReturn:
        await self._recover_uploads()
        backoff = Backoff()
        while True:
            try:
                await self._run_step()
            except RequestError as error:
                logger.warning("round %d: %s", self._term.recorder.round.number, error)
                self._term.last_error = error
                self._term.schedule.clear_cutoff()
                await backoff.sleep()
            else:
                backoff = Backoff()

    async def _recover_uploads(self) -> None:
        """Learn from the previous placement's workers which uploads are in progress."""
        term, placement = self._term, self._term.recorder.placement
        term.pool.register_workers(placement.workers if placement else ())
        await term.driver_signal.wait_until(
            lambda: all(member.report for member in term.pool.members.values()),
            2 * term.federation.cluster.worker_timeout_seconds,
        )
        term.is_recovering = False
        term.schedule.extend_for_sites(
            term.uploads.by_site, get_monotonic_time(), REDECLARATION_SECONDS
        )

    async def _run_step(self) -> None:
        term = self._term
        if term.rollback_number is not None:
            try:
                await commit_candidate(term, await build_rollback(term, term.rollback_number))
            finally:
                term.rollback_number = None  # after a failure, the operator asks again
            return
        await refuse_revoked_sites(term)
        assignment = await self._ensure_assignment()
        if assignment is None:
            await self._wait_for_workers()
            return
        await refuse_early_outliers(term)

        now = get_monotonic_time()
        cutoff = self._get_cutoff(now)
        uploads = term.uploads.list_complete_uploads()
        if cutoff is not None:
            uploads = [upload for upload in uploads if upload.completed_at <= cutoff]
        elif not uploads and self._is_early_vote_due(now):
            await store_candidate(term, await self._finalize_round(assignment))
            return
        elif not term.uploads.is_batch_due(term.federation.cluster, now):
            timeout = min(TICK_SECONDS, term.federation.cluster.batch_delay_seconds)
            await term.driver_signal.wait(timeout)
            return

        if uploads:
            self._is_assignment_valid = False  # stays so if a worker fails
            await run_batch(term, assignment, limit_batch(uploads))
            self._is_assignment_valid = True
        elif not await refuse_early_outliers(term, is_closing=True):
            await self._commit_round(assignment)

    async def _commit_round(self, assignment: Assignment) -> None:
        term, recorder, state = self._term, self._term.recorder, self._term.recorder.state

        def is_still_valid() -> bool:
            """Return False if an operator's command since the cutoff affects the candidate."""
            revoked_credentials = recorder.state.revoked_credentials
            return (
                recorder.state.settings == state.settings
                and self._get_cutoff(get_monotonic_time()) is not None
                and recorder.round.updates.keys() <= recorder.sites.keys()
                and not any(
                    worker.credential_id in revoked_credentials
                    for worker in assignment.placement.workers
                )
            )

        await commit_candidate(term, await self._finalize_round(assignment), is_still_valid)

    async def _finalize_round(self, assignment: Assignment) -> VersionRecord:
        self._is_assignment_valid = False
        candidate = await finalize_round(self._term, assignment)
        self._is_assignment_valid = True
        return candidate

    def _is_early_vote_due(self, now: float) -> bool:
        """Return whether the replicas should store the round's result so far.

        Its votes are discarded. The vote at the deadline then copies only the blocks that changed.
        """
        term = self._term
        lead_seconds = term.layout.size / EARLY_VOTE_BYTES_PER_SECOND
        return (
            lead_seconds >= MIN_EARLY_VOTE_SECONDS
            and bool(term.recorder.round.updates)
            and not term.recorder.state.is_paused
            and all(upload.grant for upload in term.uploads.by_site.values())  # none needs a batch
            and term.schedule.claim_early_vote(now, lead_seconds)
        )

    def _get_cutoff(self, now: float) -> float | None:
        recorder = self._term.recorder
        accepted_sites = recorder.round.updates
        is_complete = (
            recorder.state.settings.rounds.close_when_complete
            and 0 < len(recorder.sites) <= len(accepted_sites)
            and accepted_sites.keys() >= recorder.sites.keys()
        )
        return self._term.schedule.get_cutoff(
            now, accepted_sites, is_paused=recorder.state.is_paused, is_complete=is_complete
        )

    async def _ensure_assignment(self) -> Assignment | None:
        """Return an assignment to exactly the eligible workers, or None if there is no worker."""
        term, old = self._term, self._term.assignment
        worker_ids = {worker.worker_id for worker in term.pool.list_eligible_workers()}
        weights = old.balancer.take_weights(get_monotonic_time()) if old else None
        if term.uploads.by_site or term.recorder.round.updates:
            weights = None  # a move would cost resent chunks, or copies of accumulators
        is_current = old and self._is_assignment_valid and old.placement.worker_ids == worker_ids
        if is_current and not weights:
            self._workers_seen_at = get_monotonic_time()
            return old
        self._is_assignment_valid = False
        new = None
        if worker_ids:
            self._workers_seen_at = get_monotonic_time()
            self._assignment_attempt_count += 1
            may_copy = self._assignment_attempt_count <= MAX_ASSIGNMENT_ATTEMPTS
            new = await assign_chunks(term, weights, may_copy=may_copy)
        self._assignment_attempt_count = 0
        self._is_assignment_valid = True
        term.assignment = new
        if old and new and old.placement != new.placement:
            # These sites were on time, but must now resend the chunks that moved.
            sites = [upload.site for upload in term.uploads.list_complete_uploads()]
            term.schedule.extend_for_sites(sites, get_monotonic_time())
        if new:
            term.publish_changes(term.uploads.by_site)
        return new

    async def _wait_for_workers(self) -> None:
        term = self._term
        timeout = 2 * term.federation.cluster.worker_timeout_seconds
        if get_monotonic_time() - self._workers_seen_at > timeout:
            raise LeadershipLostError("no worker is reachable; another replica may reach them")
        await term.driver_signal.wait(TICK_SECONDS)

    async def _run_admission(self) -> NoReturn:
        while True:
            scaled_seconds = ADMISSION_SECONDS_PER_UPLOAD * len(self._term.uploads.by_site)
            await asyncio.sleep(max(ADMISSION_INTERVAL_SECONDS, scaled_seconds))
            if self._term.assignment:
                self._admit_uploads(self._term.assignment)
            await self._term.admission_signal.wait(TICK_SECONDS)

    def _admit_uploads(self, assignment: Assignment) -> None:
        term, now, state = self._term, get_monotonic_time(), self._term.recorder.state
        uploads = term.uploads.by_site.values()
        reports = [member.report for member in term.pool.members.values() if member.report]
        use_disks = all(map(term.pool.has_usable_disk, assignment.placement.workers))
        for upload in assignment.admission.select_uploads(
            uploads, now, term.schedule.deadline - now, reports, use_disks=use_disks
        ):
            claims = GrantClaims(
                upload_id=term.issue_stamp(), site=upload.site, declaration=upload.declaration
            )
            upload.set_grant(sign_grant(claims, state.grant_key), now, is_resumed=False)
            term.uploads.add_upload(upload)
            term.site_signals[upload.site].notify()
        stall_seconds = term.federation.cluster.upload_stall_seconds
        # Uploads that were admitted to a disk that has since failed can fill the memory and stall.
        expiry_seconds = 2 * state.settings.rounds.duration_seconds if use_disks else 0
        if expired := find_expired_uploads(uploads, now, stall_seconds, expiry_seconds):
            for upload in expired:
                term.uploads.remove_upload(upload)
            term.publish_changes(upload.site for upload in expired)

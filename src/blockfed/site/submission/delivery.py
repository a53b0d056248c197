"""Sends a site's encoded updates in the background, until each outcome is final."""

import asyncio
import contextlib
import copy
import itertools
import logging
import math
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from pathlib import Path
from typing import NoReturn

from blockfed.client.fetch import Profile
from blockfed.client.progress import ProgressCallback
from blockfed.concurrency import Signal, run_all, run_until_first
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.schema import format_names
from blockfed.model.thresholds import REMEDIES
from blockfed.protocol.errors import RefusalReason, UpdateRefusedError
from blockfed.protocol.sites import (
    FIND_UPDATE,
    MAX_ACCEPTANCE_DELAY_SECONDS,
    POLL_SECONDS,
    SUBMIT_UPDATE,
    CountedUpdate,
    Declaration,
    Outcome,
    Refusal,
    SubmitRequest,
    Telemetry,
    UpdateLookup,
    UploadPlan,
)
from blockfed.site.duty_cycle import DutyCycleMeter
from blockfed.site.pinned_profile import SchemaChangeError
from blockfed.site.privacy.masked_update_ids import (
    is_update_id_assigned,
    release_update_id,
    replace_update_id,
)
from blockfed.site.privacy.policy import (
    PolicyError,
    WithdrawnUpdateError,
    get_policy_path,
    read_policy,
)
from blockfed.site.privacy.residency import check_server_regions
from blockfed.site.submission.egress import EgressGuard
from blockfed.site.submission.equivalent_updates import find_equivalent_ids, find_unrecorded_ids
from blockfed.site.submission.outbox import (
    CorruptOutboxError,
    Outbox,
    OutboxEntry,
    derive_fallback_id,
)
from blockfed.site.submission.persistence import UpdatePersister
from blockfed.site.submission.refused_updates import (
    DROPPED_FILE_NAME,
    list_refused_updates,
    record_refused_update,
)
from blockfed.site.submission.upload import UpdateSender
from blockfed.site.updates.precision import PrecisionSelector, RateSample
from blockfed.transport.leader import Backoff, LeaderClient

RESEND_TIMEOUT_SECONDS = 5
WITHDRAWAL_LOOKUP_TIMEOUT_SECONDS = 5
MAX_RETRY_SECONDS = 2
MISSING_FALLBACK_FAULT = Refusal(
    reason=RefusalReason.INVALID_ENVELOPE,
    detail="the update's fallback is no longer in the outbox; submit the update again",
)

logger = logging.getLogger(__name__)


class PendingUpdate:
    """An update that is being sent in the background."""

    def __init__(self, entry: OutboxEntry, *, is_resumed: bool) -> None:
        self.entry = entry
        self.declaration = entry.declaration
        self.compute_content_id = entry.compute_content_id
        self.is_resumed = is_resumed  # an earlier process submitted it
        self.is_withdrawn = False  # it only asks whether it has already counted
        self.size_ratios: tuple[float, ...] = ()  # of each more exact allowed encoding to its own
        self.sender: UpdateSender | None = None
        self.wait_cause: str | None = None  # why it has no sender
        self.accepted_or_done = asyncio.Event()  # accepted, or ended in any way
        self.urgent = asyncio.Event()  # its acceptance must not wait for other sites' uploads
        self.task: asyncio.Task[Outcome]
        self._local_error: Exception  # the last one
        self._error_signal = Signal()

    def report_error(self, error: Exception) -> None:
        """Raise `error` in the calls that wait now. The update stays pending."""
        self._local_error = error
        self._error_signal.notify()

    def get_outcome(self) -> Outcome:
        """Return or raise the result of the ended task."""
        if isinstance(error := self.task.exception(), UpdateRefusedError | PolicyError):
            raise copy.copy(error)  # the task's own would keep the caller's frames and version
        return self.task.result()

    async def wait_until_accepted(self, timeout: float | None = None) -> None:
        """The update becomes urgent well before `timeout`, which the caller enforces."""
        waits = [] if timeout is None else [self._expedite_before(timeout)]
        await run_until_first(self.accepted_or_done.wait(), self._raise_next_error(), *waits)
        if self.task.done():
            self.get_outcome()

    async def wait_until_committed(self) -> Outcome:
        await run_until_first(asyncio.wait([self.task]), self._raise_next_error())
        return self.get_outcome()

    async def _expedite_before(self, timeout: float) -> None:
        await asyncio.sleep(timeout - MAX_ACCEPTANCE_DELAY_SECONDS)
        self.urgent.set()
        await self.accepted_or_done.wait()

    async def _raise_next_error(self) -> NoReturn:
        await self._error_signal.wait()
        raise copy.copy(self._local_error)


class UpdateDelivery:
    """An entry leaves the outbox with the leader's outcome, its withdrawal or its corruption."""

    def __init__(
        self,
        site_directory: Path,
        leader: LeaderClient,
        outbox: Outbox,
        egress: EgressGuard,
        selector: PrecisionSelector,
        get_profile: Callable[[], Awaitable[Profile]],
        refresh_profile: Callable[[], Awaitable[Profile]],
    ) -> None:
        self.pending_updates: dict[str, PendingUpdate] = {}  # by update ID
        self.duty_cycle_meter = DutyCycleMeter()
        self._is_exiting = False
        self._directory = site_directory
        self._leader = leader
        self._outbox = outbox
        self._egress = egress
        leader.regions.get_allowed_names = egress.read_allowed_regions
        self._selector = selector
        self._get_profile = get_profile
        self._refresh_profile = refresh_profile

    async def resume_updates(self, below_base: float = math.inf) -> None:
        """Start to send the updates that other processes have left in the outbox."""
        known_ids = set(self.pending_updates)  # these may end during the scan
        for entry in await asyncio.to_thread(
            self._outbox.load_entries, self._record_dropped_update
        ):
            declaration = entry.declaration
            if declaration.update_id not in known_ids and declaration.base.number < below_base:
                self.start_update(entry, None)

    async def wait_for_fallbacks(self) -> None:
        """Wait until no fallback can replace an update, and with it the ID that a retry needs."""
        for update_id, update in list(self.pending_updates.items()):
            if update.is_resumed and await asyncio.to_thread(self._outbox.has_fallback, update_id):
                with contextlib.suppress(BlockfedError, OSError):  # those concern only that update
                    await update.wait_until_accepted()

    async def wait_for_replaced_keys(self) -> None:
        """Wait for the withdrawal of each resumed update whose mask key is no longer pinned."""
        for update in list(self.pending_updates.values()):
            if update.is_resumed and (envelope := update.declaration.envelope):
                policy = await asyncio.to_thread(read_policy, self._directory)
                if envelope.header.service_key != policy.mask_service_key:
                    with contextlib.suppress(BlockfedError, OSError):  # those of that update
                        await update.wait_until_accepted()

    async def wait_for_withdrawals(self) -> None:
        """A retry may have the ID of a withdrawn update, and must not share its error."""
        if tasks := [u.task for u in self.pending_updates.values() if u.is_withdrawn]:
            await asyncio.wait(tasks)

    def expedite_updates(self) -> None:
        """Make the pending and all later updates urgent."""
        self._is_exiting = True
        for update in self.pending_updates.values():
            update.urgent.set()

    def list_updates_to_persist(self) -> list[PendingUpdate]:
        updates = sorted(self.pending_updates.copy().values(), key=_get_base_number)
        return [u for u in updates if u.is_resumed or u.accepted_or_done.is_set()]

    async def persist_updates(self) -> bool:
        """Persist the accepted and the resumed updates, in the order of their bases."""
        for _, group in itertools.groupby(self.list_updates_to_persist(), _get_base_number):
            if not all(await run_all(map(self._persist_update, group))):
                return False  # a replay of a later base would make this update a duplicate
        return True

    def start_update(
        self,
        entry: OutboxEntry,
        on_progress: ProgressCallback | None,
        storing: asyncio.Task[OutboxEntry] | None = None,
    ) -> PendingUpdate:
        update_id = entry.declaration.update_id
        if update_id in self.pending_updates:
            return self.pending_updates[update_id]
        update = self.pending_updates[update_id] = PendingUpdate(entry, is_resumed=storing is None)
        if self._is_exiting:
            update.urgent.set()

        def finish_update(task: asyncio.Task[Outcome]) -> None:
            del self.pending_updates[update.declaration.update_id]
            update.accepted_or_done.set()
            if storing is None or storing.done():  # a `Submission` must not keep disk space
                update.entry.replace_file(None)
            if not task.cancelled() and (error := task.exception()):
                is_unnoticed = update.is_resumed or isinstance(error, PolicyError)
                level = logging.WARNING if is_unnoticed else logging.INFO
                logger.log(level, "update %s failed: %s", update_id, error)

        update.task = asyncio.create_task(self._send_update(update, on_progress, storing))
        update.task.add_done_callback(finish_update)
        return update

    async def _persist_update(self, update: PendingUpdate) -> bool:
        async def wait_until_final() -> bool:
            await asyncio.wait([update.task])
            return True

        if update.task.done() or update.is_withdrawn:
            return True
        accepted, authorize = update.accepted_or_done, partial(self._authorize_update, update)
        persister = UpdatePersister(self._leader, authorize, update.entry, accepted)
        update_id = update.declaration.update_id
        async with contextlib.AsyncExitStack() as stack:
            # A second connection from each of thousands of exiting sites would overload the leader.
            if update.sender and self._leader.poll_seconds > POLL_SECONDS:
                await stack.enter_async_context(update.sender.suspend_polls())
            if not await run_until_first(wait_until_final(), persister.persist_update()):
                return update.task.done() or update.is_withdrawn
        with contextlib.suppress(TimeoutError):  # a replay could miss a round that closes now
            await asyncio.wait_for(accepted.wait(), RESEND_TIMEOUT_SECONDS)
        return update.declaration.update_id == update_id or await self._persist_update(update)

    async def _authorize_update(
        self, update: PendingUpdate, plan: UploadPlan | None = None
    ) -> Profile:
        profile, entry = await self._get_profile(), update.entry
        await asyncio.to_thread(self._egress.authorize_update, profile, entry, update.is_resumed)
        if entry.declaration.trained_counts:
            try:
                await asyncio.to_thread(self._egress.check_verified_minimum, entry.record)
            except WithdrawnUpdateError:  # an accepted update counts, even if it is deleted here
                counted = await self._find_counted_update(update)
                if entry.declaration.update_id not in (counted.update_id, *counted.voided_ids):
                    raise
        names, regions = self._egress.allowed_regions, self._leader.regions
        if names is not None and not await regions.has_any_region(names):
            raise ConfigurationError(
                f"the federation has none of the allowed_regions {format_names(names)}; "
                f"it has {format_names(regions.regions) or 'no regions'}. The update stays in the "
                f"outbox until that or {get_policy_path(self._directory)} changes"
            )
        # A resumed update's first request may only learn that it was accepted or committed.
        is_sending = plan or update.wait_cause or not update.is_resumed
        if names is not None and is_sending and not entry.declaration.envelope:
            await check_server_regions(self._directory, regions)
        if plan and (plan.region or names is not None):
            await asyncio.to_thread(self._egress.authorize_region, entry, plan.region)
        return profile

    async def _send_update(
        self,
        update: PendingUpdate,
        on_progress: ProgressCallback | None,
        storing: asyncio.Task[OutboxEntry] | None,
    ) -> Outcome:
        async def wait_until_stored() -> None:
            if storing:
                await asyncio.shield(storing)

        duty_cycle = None if update.is_resumed else self.duty_cycle_meter.end_interval()
        if storing and update.declaration.envelope:  # a sealed round takes no second mask
            update.entry = await asyncio.shield(storing)
        await self._wait_for_lower_bases(update)
        send = partial(self._retry_update, update, on_progress, wait_until_stored, duty_cycle)
        try:
            outcome = await self._send_unless_counted(update, send)
        except SchemaChangeError:
            raise
        except (UpdateRefusedError, CorruptOutboxError, PolicyError) as error:
            update.is_withdrawn = isinstance(error, WithdrawnUpdateError)
            await wait_until_stored()
            update_id = update.declaration.update_id
            if isinstance(error, UpdateRefusedError):
                await asyncio.to_thread(record_refused_update, self._directory, update_id)
            else:  # the leader may still expect a resend
                await asyncio.to_thread(self._record_dropped_update, update_id)
            if update.declaration.envelope and _depends_on_masking(error):
                await asyncio.to_thread(release_update_id, self._directory, update_id)
            self._remove_entry(update.entry, is_corrupt=isinstance(error, CorruptOutboxError))
            if update.is_withdrawn:
                with contextlib.suppress(TimeoutError, BlockfedError, OSError):
                    async with asyncio.timeout(WITHDRAWAL_LOOKUP_TIMEOUT_SECONDS):
                        counted = await self._find_counted_update(update)
                    if counted.outcome and counted.update_id == update_id:
                        return counted.outcome
            raise
        await wait_until_stored()
        if outcome.outlier_blocks:  # the next job must not offer that progress again
            update_id = update.declaration.update_id
            await asyncio.to_thread(record_refused_update, self._directory, update_id)
        await asyncio.to_thread(self._remove_entry, update.entry)
        if outcome.blocks_below_threshold:
            logger.warning(
                "version %d held blocks %s: their sites are below the example threshold. %s",
                outcome.version_number,
                format_names(outcome.blocks_below_threshold),
                REMEDIES,
            )
        return outcome

    async def _send_unless_counted(
        self, update: PendingUpdate, send: Callable[[], Awaitable[Outcome]]
    ) -> Outcome:
        """An update shares its outcome with each one of the same content and another ID."""
        update_id = update.declaration.update_id
        ids = await asyncio.to_thread(find_equivalent_ids, self._directory, update_id)
        if outcome := await self._wait_for_equivalent_update(update, ids):
            return outcome
        try:
            return await send()
        except UpdateRefusedError:
            ids = await asyncio.to_thread(find_equivalent_ids, self._directory, update_id)
            if update.compute_content_id:
                arguments = self._directory, update.declaration.base, update.compute_content_id
                ids |= await asyncio.to_thread(find_unrecorded_ids, *arguments)
            if outcome := await self._wait_for_equivalent_update(update, ids):
                return outcome
            raise

    async def _wait_for_equivalent_update(
        self, update: PendingUpdate, ids: Collection[str]
    ) -> Outcome | None:
        """Return None once none of the updates `ids` is accepted or committed.

        Such an acceptance is not that of `update`: the site may be unable to resend the other one.
        """
        waits_for_commit = False
        while ids:
            counted = await self._find_counted_update(update, waits_for_commit)
            if counted.update_id not in ids:
                break
            if counted.outcome:
                return counted.outcome
            update.wait_cause = "the update waits for the commit of one with the same content"
            waits_for_commit = True
        update.wait_cause = None
        return None

    async def _find_counted_update(
        self, update: PendingUpdate, waits_for_commit: bool = False
    ) -> CountedUpdate:
        """Send only the base's number: the policy may forbid the declaration and its ID."""
        request = UpdateLookup(
            base_number=_get_base_number(update), waits_for_commit=waits_for_commit
        )
        return await self._leader.call(FIND_UPDATE, request)

    def _remove_entry(self, entry: OutboxEntry, *, is_corrupt: bool = False) -> None:
        """A disk error must not replace the outcome. The next client removes what remains."""
        try:
            self._outbox.remove_entry(entry, is_corrupt=is_corrupt)
        except OSError as error:
            logger.warning("update %s stays in the outbox: %s", entry.declaration.update_id, error)

    def _record_dropped_update(self, update_id: str) -> None:
        record_refused_update(self._directory, update_id, DROPPED_FILE_NAME)

    def _list_dropped_updates(self) -> list[str]:
        """Omit those that were submitted again: the same content has the same update ID."""
        update_ids = list_refused_updates(self._directory, DROPPED_FILE_NAME)
        return [update_id for update_id in update_ids if not self._outbox.has_entry(update_id)]

    async def _wait_for_lower_bases(self, update: PendingUpdate) -> None:
        """Once a base has counted, the leader refuses the site's lower ones as duplicates."""
        while earlier_updates := [
            other
            for other in self.pending_updates.values()
            if _get_base_number(other) < _get_base_number(update) and not other.task.done()
        ]:
            update.wait_cause = "the update waits for the outcome of the site's earlier one"
            await asyncio.wait([other.task for other in earlier_updates])
        update.wait_cause = None

    async def _retry_update(
        self,
        update: PendingUpdate,
        on_progress: ProgressCallback | None,
        wait_until_stored: Callable[[], Awaitable[None]],
        duty_cycle: float | None,
    ) -> Outcome:
        """Send the update, and start again after each fault that the site can repair."""
        backoff = Backoff(max_seconds=MAX_RETRY_SECONDS)
        was_corrupt = has_callback_failed = False
        last_cause = None

        def report_progress(completed_bytes: int, total_bytes: int) -> None:
            nonlocal has_callback_failed, on_progress
            try:
                if on_progress:
                    on_progress(completed_bytes, total_bytes)
            except BaseException as error:
                if not (isinstance(error, Exception) and update.accepted_or_done.is_set()):
                    has_callback_failed = True
                    raise
                logger.exception("on_progress failed in a resend, which continues without it")
                on_progress = None

        while True:
            try:
                profile = await self._authorize_update(update)
                if update.entry.matches_layout(profile.layout):
                    update.wait_cause = None
                    return await self._attempt_update(
                        update, profile, report_progress, wait_until_stored, duty_cycle
                    )
                if outcome := await self._query_outcome(update.entry.declaration):
                    return outcome
                await self._refresh_profile()
            except UpdateRefusedError as error:
                if error.reason is not RefusalReason.INVALID_ENVELOPE:
                    raise
                if not await self._adopt_fallback(update):
                    if outcome := await self._query_fallback_outcome(update):
                        return outcome
                    raise
            except CorruptOutboxError:  # confirmed only by a second read, of the stored file
                await wait_until_stored()
                entry = await asyncio.to_thread(self._outbox.reopen_entry, update.entry)
                if was_corrupt or entry is None:
                    raise
                update.entry, was_corrupt = entry, True
            except (ConfigurationError, OSError) as error:
                await wait_until_stored()  # raises the error of a failed sync
                if has_callback_failed:
                    raise
                update.sender, update.wait_cause = None, str(error)
                update.report_error(error)
                if last_cause != (last_cause := update.wait_cause):
                    logger.warning("update %s is retried: %s", update.declaration.update_id, error)
                entry = await asyncio.to_thread(self._outbox.reopen_entry, update.entry)
                update.entry = entry or update.entry
            await backoff.sleep()

    async def _adopt_fallback(self, update: PendingUpdate) -> bool:
        """Replace a refused update of release 0.3.1 with its fallback, if it has one."""
        old_entry, old_id = update.entry, update.declaration.update_id
        if (entry := await asyncio.to_thread(self._outbox.promote_fallback, old_entry)) is None:
            return False
        new_id = entry.declaration.update_id
        await asyncio.to_thread(replace_update_id, self._directory, old_id, new_id)
        if new_id in self.pending_updates:  # an earlier process promoted it, and then crashed
            return False
        self.pending_updates[new_id] = self.pending_updates.pop(old_id)
        update.entry, update.declaration, update.sender = entry, entry.declaration, None
        await asyncio.to_thread(self._outbox.remove_entry, old_entry)
        logger.info("update %s missed its round, and is sent as %s", old_id, new_id)
        return True

    async def _query_fallback_outcome(self, update: PendingUpdate) -> Outcome | None:
        """Return the outcome of a fallback that another process has sent and then removed."""
        old_id = update.declaration.update_id
        new_id = derive_fallback_id(old_id)
        # The request would refuse a fallback that is pending, or that can be submitted again.
        if (
            new_id in self.pending_updates
            or not await asyncio.to_thread(is_update_id_assigned, self._directory, new_id)
            or new_id in await asyncio.to_thread(self._list_dropped_updates)
        ):
            return None
        declaration = update.entry.declaration.replace(update_id=new_id)
        outcome = await self._query_outcome(declaration, MISSING_FALLBACK_FAULT)
        if outcome and new_id not in self.pending_updates:
            self.pending_updates[new_id] = self.pending_updates.pop(old_id)
            update.declaration = declaration
        return outcome

    async def _query_outcome(
        self, declaration: Declaration, fault: Refusal | None = None
    ) -> Outcome | None:
        """Let the leader judge an update that it cannot receive, as after a restore."""
        if fault:
            declaration = declaration.replace(wide_chunks="")
        request = SubmitRequest(declaration=declaration, fault=fault)
        status = await self._leader.call(SUBMIT_UPDATE, request)
        if status.refusal:
            raise UpdateRefusedError(status.refusal.reason, status.refusal.detail)
        return status.outcome

    async def _attempt_update(
        self,
        update: PendingUpdate,
        profile: Profile,
        on_progress: ProgressCallback,
        wait_until_stored: Callable[[], Awaitable[None]],
        duty_cycle: float | None,
    ) -> Outcome:
        entry, layout = update.entry, profile.layout
        # The sender's rate counts the bytes of the schema's encoding, and a sample those sent.
        schema_bytes = sum(layout.chunks[i].max_upload_bytes for i in entry.record.checksums)
        sent_bytes, sample = entry.estimate_size(layout), self._selector.sample
        estimated_rate = None
        if sample and sample.predicts_duration(sent_bytes):
            estimated_rate = schema_bytes / sample.estimate_seconds(sent_bytes) or None

        def get_measured_sample() -> RateSample | None:
            rate = sender.bytes_per_second
            if not rate or rate == estimated_rate:
                return None
            return RateSample(sent_bytes, schema_bytes / rate)

        def build_telemetry() -> Telemetry | None:
            measured = get_measured_sample()
            link_rate = sent_bytes / measured.seconds if measured and sent_bytes else None
            return self._egress.build_telemetry(entry.declaration, duty_cycle, link_rate)

        sender = update.sender = UpdateSender(
            self._leader,
            layout,
            entry,
            on_progress,
            estimated_rate,
            wait_until_stored,
            entry.record.checksums,
            partial(self._authorize_update, update),
            build_telemetry,
            self._egress.is_rate_allowed,
            self._list_dropped_updates,
            update.urgent,
            profile.feature_level,
        )
        await sender.wait_until_accepted()
        self._selector.sample = get_measured_sample() or self._selector.sample
        update.accepted_or_done.set()
        return await sender.wait_until_committed()


def _depends_on_masking(error: Exception) -> bool:
    """Return whether other masking parameters can avoid `error`. Any other refusal stays final."""
    if isinstance(error, UpdateRefusedError):
        return error.reason in (RefusalReason.INVALID_ENVELOPE, RefusalReason.INVALID_EXAMPLE_COUNT)
    return isinstance(error, PolicyError)


def _get_base_number(update: PendingUpdate) -> int:
    return update.declaration.base.number

"""Sends a site's encoded updates in the background, until each outcome is final."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from blockfed.client.fetch import Profile
from blockfed.client.progress import ProgressCallback
from blockfed.concurrency import run_until_first
from blockfed.model.schema import format_names
from blockfed.model.thresholds import REMEDIES
from blockfed.protocol.errors import RefusalReason, UpdateRefusedError
from blockfed.protocol.sites import (
    POLL_SECONDS,
    Outcome,
    Telemetry,
)
from blockfed.site.duty_cycle import DutyCycleMeter
from blockfed.site.egress import EgressGuard
from blockfed.site.outbox import CorruptOutboxError, Outbox, OutboxEntry
from blockfed.site.persistence import UpdatePersister
from blockfed.site.policy import PolicyError
from blockfed.site.precision import PrecisionSelector, RateSample
from blockfed.site.upload import UpdateSender
from blockfed.transport.leader import LeaderClient

RESEND_TIMEOUT_SECONDS = 5

logger = logging.getLogger(__name__)


class PendingUpdate:
    """An update that is being sent in the background."""

    def __init__(self, entry: OutboxEntry, *, is_resumed: bool) -> None:
        self.entry = entry
        self.declaration = entry.declaration
        self.is_resumed = is_resumed  # an earlier process submitted it
        self.size_ratios: tuple[float, ...] = ()  # of each more exact allowed encoding to its own
        self.sender: UpdateSender | None = None
        self.accepted_or_done = asyncio.Event()  # accepted, or ended in any way
        self.task: asyncio.Task[Outcome]

    async def wait_until_accepted(self) -> None:
        await self.accepted_or_done.wait()
        if self.task.done():
            self.task.result()

    async def wait_until_committed(self) -> Outcome:
        return await asyncio.shield(self.task)


class UpdateDelivery:
    def __init__(
        self,
        leader: LeaderClient,
        outbox: Outbox,
        egress: EgressGuard,
        selector: PrecisionSelector,
        get_profile: Callable[[], Awaitable[Profile]],
        get_cached_profile: Callable[[], Profile | None],
    ) -> None:
        self.pending_updates: dict[str, PendingUpdate] = {}  # by update ID
        self.duty_cycle_meter = DutyCycleMeter()
        self._leader = leader
        self._outbox = outbox
        self._egress = egress
        self._selector = selector
        self._get_profile = get_profile
        self._get_cached_profile = get_cached_profile

    async def persist_update(self, update: PendingUpdate) -> bool:
        async def wait_until_final() -> bool:
            await asyncio.wait([update.task])
            return True

        async def authorize_update() -> Profile:
            profile = await self._get_profile()
            self._egress.authorize_update(profile, update.entry, update.is_resumed)
            return profile

        accepted = update.accepted_or_done
        persister = UpdatePersister(self._leader, authorize_update, update.entry, accepted)
        async with contextlib.AsyncExitStack() as stack:
            # A second connection from each of thousands of exiting sites would overload the leader.
            if update.sender and self._leader.poll_seconds > POLL_SECONDS:
                await stack.enter_async_context(update.sender.suspend_polls())
            if not await run_until_first(wait_until_final(), persister.persist_update()):
                return False
        with contextlib.suppress(TimeoutError):  # a replay could miss a round that closes now
            await asyncio.wait_for(accepted.wait(), RESEND_TIMEOUT_SECONDS)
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

        def finish_update(task: asyncio.Task[Outcome]) -> None:
            del self.pending_updates[update_id]
            update.accepted_or_done.set()
            if not task.cancelled() and (error := task.exception()):
                level = logging.WARNING if isinstance(error, PolicyError) else logging.INFO
                logger.log(level, "update %s failed: %s", update_id, error)

        update.task = asyncio.create_task(self._send_update(update, entry, on_progress, storing))
        update.task.add_done_callback(finish_update)
        return update

    async def _send_update(
        self,
        update: PendingUpdate,
        entry: OutboxEntry,
        on_progress: ProgressCallback | None,
        storing: asyncio.Task[OutboxEntry] | None,
    ) -> Outcome:
        async def wait_until_stored() -> None:
            if storing:
                await asyncio.shield(storing)

        if storing and entry.declaration.envelope:  # a sealed round takes no second mask
            entry = update.entry = await asyncio.shield(storing)

        def authorize_update() -> None:
            self._egress.authorize_update(
                self._get_cached_profile() or profile, entry, update.is_resumed
            )

        profile = await self._get_profile()
        layout = profile.layout
        if max(entry.record.checksums, default=-1) >= len(layout.chunks):
            self._outbox.remove_entry(entry)
            detail = "a restore has removed the model extension that the update belongs to"
            raise UpdateRefusedError(RefusalReason.UNKNOWN_BASE_VERSION, detail)
        # The sender's rate counts the bytes of the schema's encoding, and a sample those sent.
        schema_bytes = sum(layout.chunks[i].max_upload_bytes for i in entry.record.checksums)
        sent_bytes, sample = entry.estimate_size(layout), self._selector.sample
        estimated_rate = None
        if sample and sample.predicts_duration(sent_bytes):
            estimated_rate = schema_bytes / sample.estimate_seconds(sent_bytes) or None
        duty_cycle = None if update.is_resumed else self.duty_cycle_meter.end_interval()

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
            authorize_update,
            build_telemetry,
        )
        try:
            authorize_update()
            await sender.wait_until_accepted()
            self._selector.sample = get_measured_sample() or self._selector.sample
            update.accepted_or_done.set()
            outcome = await sender.wait_until_committed()
        except (UpdateRefusedError, CorruptOutboxError, PolicyError):
            await wait_until_stored()
            self._outbox.remove_entry(entry)
            raise
        await wait_until_stored()
        await asyncio.to_thread(self._outbox.remove_entry, entry)
        if outcome.blocks_below_threshold:
            logger.warning(
                "version %d held blocks %s: their sites are below the example threshold. %s",
                outcome.version_number,
                format_names(outcome.blocks_below_threshold),
                REMEDIES,
            )
        return outcome

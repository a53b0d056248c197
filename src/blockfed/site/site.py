"""One site's state and operations, for asyncio. `Client` is its blocking interface."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Collection, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

from blockfed.client.fetch import Profile, VersionFetcher, VersionUnavailableError, fetch_profile
from blockfed.client.progress import ProgressCallback
from blockfed.client.version_cache import CorruptBaseError, Version, VersionCache
from blockfed.concurrency import cancel_tasks, run_all, run_until_first
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.codec import Encoding
from blockfed.model.layout import Layout
from blockfed.model.manifest import VersionId
from blockfed.model.schema import format_names
from blockfed.model.thresholds import REMEDIES
from blockfed.protocol.errors import RefusalReason, UpdateRefusedError
from blockfed.protocol.evaluation import REPORT_EVALUATION, EvaluationRequest
from blockfed.protocol.sites import (
    POLL_SECONDS,
    SUBMIT_UPDATE,
    Declaration,
    Outcome,
    Refusal,
    SubmitRequest,
    Telemetry,
    select_refusal,
)
from blockfed.site.attestation import read_attestation
from blockfed.site.budget import BudgetLedger
from blockfed.site.delta import DeltaEncoder
from blockfed.site.duty_cycle import DutyCycleMeter
from blockfed.site.egress import EgressGuard
from blockfed.site.highest_version import read_highest_version, record_version
from blockfed.site.masking import fetch_masking_parameters
from blockfed.site.outbox import CorruptOutboxError, Outbox, OutboxEntry
from blockfed.site.persistence import UpdatePersister
from blockfed.site.policy import PolicyError, read_policy, write_default_policy
from blockfed.site.precision import PrecisionSelector, RateSample, list_precisions
from blockfed.site.update_builder import UpdateBuilder
from blockfed.site.upload import UpdateSender
from blockfed.transport.leader import LeaderClient

FAULT_REPORT_TIMEOUT_SECONDS = 5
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


class Site:
    def __init__(
        self,
        directory: Path,
        leader: LeaderClient,
        on_layout: Callable[[Layout], None] = lambda _: None,
    ) -> None:
        self.pending_updates: dict[str, PendingUpdate] = {}  # by update ID
        self.duty_cycle_meter = DutyCycleMeter()
        self._directory = directory
        self._leader = leader
        leader.attestation = read_attestation(directory)
        self._on_layout = on_layout
        self._outbox = Outbox(directory / "outbox")
        self._egress = EgressGuard(directory)
        with contextlib.suppress(OSError):  # the default also applies without the file
            write_default_policy(directory)
        with contextlib.suppress(ConfigurationError):  # it is raised before anything is sent
            read_policy(directory)  # marks a policy with limits as required
        self._ledger: BudgetLedger | None = None
        self._profile: Profile | None = None
        self._fetcher: VersionFetcher | None = None
        self._selector = PrecisionSelector(leader)

    async def resume_updates(self) -> None:
        for entry in self._outbox.load_entries():
            self._start_update(entry, None)

    async def persist_updates(self) -> bool:
        """Return True once no accepted or resumed update needs this process any longer."""
        updates = self.pending_updates.values()
        updates_to_persist = [u for u in updates if u.is_resumed or u.accepted_or_done.is_set()]
        return all(await run_all(map(self._persist_update, updates_to_persist)))

    async def close(self) -> None:
        await cancel_tasks(update.task for update in self.pending_updates.values())

    async def get_profile(self) -> Profile:
        if self._profile is None:
            profile = await fetch_profile(self._leader)
            self._egress.check_profile(profile)
            self._profile = self._profile or profile  # a concurrent fetch may have a newer one
            self._on_layout(self._profile.layout)
        return self._profile

    async def attach_ledger(self, ledger: BudgetLedger) -> None:
        await ledger.synchronize_charges(self._leader, (await self.get_profile()).feature_level)
        self._ledger = ledger

    async def fetch_version(
        self,
        *,
        number: int | None = None,
        after: int | None = None,
        site_blocks_only: bool = False,
        on_progress: ProgressCallback | None = None,
    ) -> Version:
        profile = await self.get_profile()

        def select_blocks(layout: Layout) -> list[str]:
            if site_blocks_only:
                return layout.get_permitted_blocks(profile.modalities)
            return list(layout.blocks)

        self._fetcher = fetcher = self._fetcher or VersionFetcher(self._leader, profile)
        while True:
            fetcher.highest_seen = read_highest_version(self._directory)
            cache = VersionCache(self._directory / "cache", profile.layout)
            try:
                version, manifest = await fetcher.fetch_version(
                    cache, select_blocks, number=number, after=after, on_progress=on_progress
                )
            except BaseException:
                cache.close_files()
                raise
            layout = profile.layout.select_extensions(manifest.extensions)
            self._profile = profile = replace(
                profile,
                layout=self._select_newest_layout(layout, version.number),
                feature_level=fetcher.feature_level,
                upload_encodings=fetcher.upload_encodings,
                frozen_blocks=fetcher.frozen_blocks,
            )
            if fetcher.modalities != profile.modalities:  # an operator has changed them
                self._profile = profile = replace(profile, modalities=fetcher.modalities)
                continue
            self._egress.check_profile(profile)
            attestation = self._leader.attestation
            # A concurrent fetch, even by another process, may have exposed a higher version.
            if await asyncio.to_thread(record_version, self._directory, version, attestation):
                block_names = select_blocks(layout)
                return await asyncio.to_thread(cache.open_version, version, manifest, block_names)

    async def reopen_version(
        self, version: VersionId, on_progress: ProgressCallback | None = None
    ) -> Version:
        """Return the site's blocks of a version that it fetched earlier, as an update's base."""
        seen = read_highest_version(self._directory)
        unknown_base = UpdateRefusedError(
            RefusalReason.UNKNOWN_BASE_VERSION,
            f"this site never fetched version {version.number} with digest {version.digest}",
        )
        if seen is None or version.number > seen.number:
            raise unknown_base
        profile = await self.get_profile()

        def select_blocks(layout: Layout) -> list[str]:
            return layout.get_permitted_blocks(profile.modalities)

        cache = VersionCache(self._directory / "cache", profile.layout)
        actual, manifest = version, cache.find_manifest(version)
        layout = profile.layout.select_extensions(manifest.extensions if manifest else ())
        chunks = [chunk for name in select_blocks(layout) for chunk in layout.blocks[name].chunks]
        if manifest is None or await cache.begin_version(version, manifest, chunks):
            try:  # with a new fetcher, which allows a number below the highest one seen
                actual, manifest = await VersionFetcher(self._leader, profile).fetch_version(
                    cache, select_blocks, number=version.number, on_progress=on_progress
                )
            except VersionUnavailableError as error:
                detail = f"{error}; fetch the latest version and retrain"
                raise UpdateRefusedError(RefusalReason.STALE_BASE_VERSION, detail) from None
        if actual != version or manifest.number != version.number:
            raise unknown_base
        layout = profile.layout.select_extensions(manifest.extensions)
        newest_layout = self._select_newest_layout(layout, version.number)
        self._profile = replace(await self.get_profile(), layout=newest_layout)
        return await asyncio.to_thread(cache.open_version, version, manifest, select_blocks(layout))

    async def submit_update(
        self,
        base: Version,
        tensors: Mapping[str, Any],
        example_counts: Mapping[str, int],
        metrics: Mapping[str, float] | None = None,
        on_progress: ProgressCallback | None = None,
        buffer_only_blocks: Collection[str] = (),
        lookup_tables: Collection[str] = (),
        step_count: int | None = None,
        trained_counts: Mapping[str, int] | None = None,
    ) -> PendingUpdate:
        """Put the update in the outbox and start to send it. Raises if its tensors have a fault."""
        profile = await self.get_profile()
        layout = profile.layout
        builder = UpdateBuilder(
            self._directory,
            profile,
            tensors,
            example_counts,
            metrics,
            buffer_only_blocks,
            lookup_tables,
            step_count,
            trained_counts,
        )
        masking = await fetch_masking_parameters(self._directory, self._leader, profile)
        if self._ledger:
            await self._ledger.synchronize_charges(self._leader, profile.feature_level)

        def encode_update(precision: Encoding) -> tuple[DeltaEncoder, OutboxEntry, Path]:
            return builder.encode_update(self._outbox, base, precision, masking)

        async def write_draft(precision: Encoding) -> tuple[OutboxEntry, Path]:
            nonlocal base
            if base.file is None:
                base = await self.reopen_version(base.id)
            try:
                encoder, entry, temporary_path = await asyncio.to_thread(encode_update, precision)
            except CorruptBaseError as error:
                logger.warning("%s; downloading it again", error.strerror)
                base = await self.reopen_version(base.id)
                encoder, entry, temporary_path = await asyncio.to_thread(encode_update, precision)
            if fault := select_refusal(encoder.faults):
                refusal = await self._report_fault(entry.declaration, fault)
                raise UpdateRefusedError(refusal.reason, refusal.detail)
            return entry, temporary_path

        # Only the encoded update shows what compression and unchanged tensors save.
        precisions = [Encoding.MASKED] if masking else list_precisions(profile)
        entry, temporary_path = await write_draft(precision := precisions[0])
        sizes = {other: entry.estimate_size(layout, other) for other in precisions}
        if len(set(sizes.values())) > 1:
            precision = await self._selector.select_precision(sizes)
        if precision is not precisions[0]:
            await asyncio.to_thread(self._outbox.discard_draft, temporary_path)
            entry, temporary_path = await write_draft(precision)
        try:
            if self._ledger:
                await asyncio.to_thread(self._ledger.record_update, entry.declaration.update_id)
            if masking:  # the log has to name the stored mask, which a retry's draft lacks
                self._egress.check_update(entry.record)
            elif entry.declaration.update_id not in self.pending_updates:  # a retry sends nothing
                await asyncio.to_thread(self._egress.authorize_update, profile, entry)
        except BlockfedError:
            self._outbox.discard_draft(temporary_path)
            raise
        # The upload overlaps the sync, but reports its completion only after it.
        storing = asyncio.create_task(
            asyncio.to_thread(self._outbox.store_entry, entry, temporary_path)
        )
        update = self._start_update(entry, on_progress, storing)
        size = max(sizes[precision], 1)
        update.size_ratios = tuple(other / size for other in sizes.values() if other > size)
        await asyncio.shield(storing)
        return update

    async def report_evaluation(self, request: EvaluationRequest) -> None:
        request = self._egress.authorize_evaluation(request)
        if refusal := (await self._leader.call(REPORT_EVALUATION, request)).refusal:
            raise UpdateRefusedError(refusal.reason, refusal.detail)

    def describe_wait(self) -> str | None:
        """Return the last reason why an operation could not proceed."""
        senders = [update.sender for update in self.pending_updates.values() if update.sender]
        errors = [owner.last_error for owner in (self._fetcher, *senders) if owner]
        causes = [*filter(None, errors), *(f"the update is {sender.state}" for sender in senders)]
        return str(causes[0]) if causes else None

    def _select_newest_layout(self, layout: Layout, version_number: int) -> Layout:
        """Return `layout`, unless the profile has an extension after version `version_number`."""
        known = self._profile.layout if self._profile else layout
        return known if any(e.version_number > version_number for e in known.extensions) else layout

    async def _persist_update(self, update: PendingUpdate) -> bool:
        async def wait_until_final() -> bool:
            await asyncio.wait([update.task])
            return True

        async def authorize_update() -> Profile:
            profile = await self.get_profile()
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

    def _start_update(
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
            self._egress.authorize_update(self._profile or profile, entry, update.is_resumed)

        profile = await self.get_profile()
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

    async def _report_fault(self, declaration: Declaration, fault: Refusal) -> Refusal:
        """Let the coordinator record the refusal, and name a fault of higher precedence."""
        report = fault
        if fault.reason is RefusalReason.SCHEMA_MISMATCH:  # an unknown key may be the site's data
            report = fault.replace(detail="a name, shape or dtype differs; see the site's error")
        elif fault.reason is RefusalReason.VALUE_OUT_OF_RANGE:  # only a masking site finds this
            report = fault.replace(detail="a value is out of range; see the site's error")
        request = SubmitRequest(declaration=declaration, fault=report)
        with contextlib.suppress(TimeoutError, PolicyError):  # the caller still learns the fault
            await asyncio.to_thread(self._egress.authorize_fault, declaration, report)
            async with asyncio.timeout(FAULT_REPORT_TIMEOUT_SECONDS):
                refusal = (await self._leader.call(SUBMIT_UPDATE, request)).refusal
                if refusal and refusal != report:
                    return refusal
        return fault

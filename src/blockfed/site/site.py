"""One site's state and operations, for asyncio. `Client` is its blocking interface."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Collection, Coroutine, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from blockfed.client.fetch import Profile, VersionFetcher, VersionUnavailableError, fetch_profile
from blockfed.client.frozen_base import FrozenBaseReader
from blockfed.client.progress import ProgressCallback
from blockfed.client.site_directory import SiteDirectory
from blockfed.client.verified_chunks import VerifiedChunks
from blockfed.client.version_cache import CorruptBaseError, Version, VersionCache
from blockfed.concurrency import cancel_tasks
from blockfed.errors import ConfigurationError
from blockfed.model.codec import Encoding
from blockfed.model.layout import Layout
from blockfed.model.manifest import VersionId
from blockfed.protocol.errors import RefusalReason, UpdateRefusedError
from blockfed.protocol.evaluation import REPORT_EVALUATION, EvaluationRequest
from blockfed.protocol.sites import (
    SUBMIT_UPDATE,
    Declaration,
    MaskingParameters,
    Refusal,
    SubmitRequest,
    select_refusal,
)
from blockfed.protocol.versioning import Feature, supports_feature
from blockfed.site.attestation import read_attestation
from blockfed.site.highest_version import read_highest_version, record_version
from blockfed.site.pinned_profile import fetch_pinned_profile, pin_profile, read_pinned_profile
from blockfed.site.privacy.budget import BudgetLedger
from blockfed.site.privacy.masking import fetch_masking_parameters
from blockfed.site.privacy.policy import (
    PolicyError,
    check_participation,
    read_policy,
    write_default_policy,
)
from blockfed.site.privacy.threshold_consent import OmissionLog
from blockfed.site.rounds import PauseLog
from blockfed.site.submission.cancellation import UpdateCancelledError, run_until_cancelled
from blockfed.site.submission.delivery import PendingUpdate, UpdateDelivery
from blockfed.site.submission.egress import EgressGuard
from blockfed.site.submission.equivalent_updates import record_content
from blockfed.site.submission.missing_base import create_base_error, list_sent_blocks
from blockfed.site.submission.outbox import Outbox, OutboxEntry
from blockfed.site.submission.update_builder import UpdateBuilder
from blockfed.site.updates.delta import DeltaEncoder
from blockfed.site.updates.frozen_base import list_inexact_tensors, validate_rounding
from blockfed.site.updates.precision import PrecisionSelector, list_precisions
from blockfed.transport.leader import LeaderClient

FAULT_REPORT_TIMEOUT_SECONDS = 5
STORE_GRACE_SECONDS = 1  # after a timeout or a close, for an encoded update to reach the outbox

logger = logging.getLogger(__name__)


class Site:
    def __init__(
        self,
        directory: Path,
        leader: LeaderClient,
        on_layout: Callable[[Layout], None] = lambda _: None,
        script_digest: str | None = None,
    ) -> None:
        self._script_digest = script_digest
        self._directory = directory
        self._leader = leader
        leader.attestation = read_attestation(directory)
        leader.on_pause_state = PauseLog().record_state
        self._on_layout = on_layout
        self._outbox = Outbox(directory / "outbox")
        self._accepts_scores = False  # True once the feature level is known to allow them
        self._egress = EgressGuard(directory)
        self.omission_log = OmissionLog(directory)
        with contextlib.suppress(OSError):  # the default also applies without the file
            write_default_policy(directory)
        with contextlib.suppress(ConfigurationError):  # it is raised before anything is sent
            read_policy(directory)  # marks a policy with limits as required
        self._ledger: BudgetLedger | None = None
        self._profile: Profile | None = None
        self._fetched_number = -1  # the highest version that this client has fetched
        self._fetcher: VersionFetcher | None = None
        self._frozen_base: FrozenBaseReader | None = None
        self._verified = VerifiedChunks()
        self._storing_tasks: set[asyncio.Task[PendingUpdate]] = set()
        self._is_closed = False
        self._selector = PrecisionSelector(leader)
        self._delivery = UpdateDelivery(
            directory,
            leader,
            self._outbox,
            self._egress,
            self._selector,
            self.get_profile,
            self._refresh_profile,
        )
        self.pending_updates = self._delivery.pending_updates
        self.expedite_updates = self._delivery.expedite_updates
        self.list_updates_to_persist = self._delivery.list_updates_to_persist
        self.duty_cycle_meter = self._delivery.duty_cycle_meter

    async def resume_updates(self) -> None:
        await self._delivery.resume_updates()

    async def persist_updates(self) -> bool:
        """Return True once no accepted or resumed update needs this process any longer."""
        return await self._delivery.persist_updates()

    async def close(self) -> None:
        self._is_closed = True
        if self._fetcher:
            self._fetcher.connector.stop_waiting()
        if self._verified.preloader:
            self._verified.preloader.stop()
        if self._storing_tasks:
            await asyncio.wait(self._storing_tasks, timeout=STORE_GRACE_SECONDS)
        await cancel_tasks(self._storing_tasks)
        await cancel_tasks(update.task for update in self.pending_updates.values())

    async def get_profile(self) -> Profile:
        if self._profile is None:
            profile = await fetch_pinned_profile(self._directory, self._leader)
            self._profile = self._profile or profile  # a concurrent fetch may have a newer one
            self._on_layout(self._profile.layout)
        return self._profile

    async def attach_ledger(self, ledger: BudgetLedger) -> None:
        await ledger.synchronize_charges(self._leader)
        self._ledger = ledger

    async def prepare_fetch(self) -> None:
        """Start what a fetch does while it waits for the next version."""
        if self._verified.preloader:
            self._verified.preloader.start()
        if self._fetcher:
            self._fetcher.connector.start_waiting()

    async def fetch_version(
        self,
        *,
        number: int | None = None,
        after: int | None = None,
        site_blocks_only: bool = False,
        with_frozen_base: bool = True,
        on_progress: ProgressCallback | None = None,
    ) -> Version:
        profile = await self.get_profile()

        def select_blocks(layout: Layout) -> list[str]:
            if site_blocks_only:
                return layout.get_permitted_blocks(profile.modalities)
            return list(layout.blocks)

        self._fetcher = fetcher = self._fetcher or VersionFetcher(self._leader, profile)
        self._leader.on_upload_complete = fetcher.prefetch_offer
        while True:
            fetcher.highest_seen = read_highest_version(self._directory)
            cache = VersionCache(self._directory / "cache", profile.layout, self._verified)
            try:
                cache.take_preloader(is_waiting=after is not None)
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
                thresholds=fetcher.thresholds,
            )
            if fetcher.modalities != profile.modalities:  # an operator has changed them
                self._profile = profile = replace(profile, modalities=fetcher.modalities)
            elif await asyncio.to_thread(self._record_fetch, profile, version):
                self._fetched_number = max(self._fetched_number, version.number)
                block_names = select_blocks(layout)
                result = await asyncio.to_thread(cache.open_version, version, manifest, block_names)
                self._verified = cache.verified
                if with_frozen_base:
                    return await self.get_frozen_base(profile).complete_version(result)
                return result
            cache.close_files()

    async def fetch_frozen_tensor(self, name: str) -> NDArray[Any]:
        profile = await self.get_profile()
        if name not in profile.layout.schema.frozen_base:
            raise ConfigurationError(f"the frozen base has no tensor {name!r:.200}")
        return await self.get_frozen_base(profile).read_tensor(name)

    async def reopen_version(
        self, version: VersionId, on_progress: ProgressCallback | None = None
    ) -> Version:
        """Return the site's blocks of a version that it fetched earlier, as an update's base."""
        seen = read_highest_version(self._directory)
        is_seen = seen is not None and version.number <= seen.number
        refusal = UpdateRefusedError(
            RefusalReason.UNKNOWN_BASE_VERSION,
            f"this site never fetched version {version.number} with digest {version.digest}",
        )
        await self.get_profile()
        profile = await self._adopt_stored_profile(version.number)
        # A retry needs its update's blocks, even if the site has lost a modality since.
        sent_blocks = await asyncio.to_thread(list_sent_blocks, self._directory, version)

        def select_blocks(layout: Layout) -> list[str]:
            names = sent_blocks.union(layout.get_permitted_blocks(profile.modalities))
            return [name for name in layout.blocks if name in names]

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
                if is_seen:
                    detail = f"{error}; fetch the latest version and retrain"
                    refusal = UpdateRefusedError(RefusalReason.STALE_BASE_VERSION, detail)
                manifest = None
        if manifest is None or actual != version or manifest.number != version.number:
            cache.close_files()
            raise await create_base_error(self._directory, self._leader, version, refusal)
        if not is_seen:  # the site has lost its record of the highest version
            await asyncio.to_thread(
                record_version, self._directory, version, self._leader.attestation
            )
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
        is_cancelled: Callable[[], bool] | None = None,
    ) -> PendingUpdate:
        """Put the update in the outbox and start to send it. Raises if its tensors have a fault."""
        await run_until_cancelled(self.get_profile(), is_cancelled)
        if self._fetcher:
            self._fetcher.connector.connect_for_upload()
        if absent_blocks := example_counts.keys() - base.block_revisions.keys():
            absent_blocks &= await asyncio.to_thread(list_sent_blocks, self._directory, base.id)
        if base.file is None or absent_blocks:
            base = await run_until_cancelled(self.reopen_version(base.id), is_cancelled)
        adoption = self._adopt_stored_profile(base.number, base.block_revisions)
        profile = await run_until_cancelled(adoption, is_cancelled)
        layout = profile.layout
        if layout.schema.frozen_base:
            for name in await asyncio.to_thread(list_inexact_tensors, layout.schema, tensors):
                expected = await run_until_cancelled(self.fetch_frozen_tensor(name), is_cancelled)
                await asyncio.to_thread(validate_rounding, name, tensors, expected)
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
            self._script_digest,
        )
        masking = await run_until_cancelled(self._prepare_privacy(profile), is_cancelled)
        await self._delivery.wait_for_withdrawals()
        if masking:
            await run_until_cancelled(self._delivery.wait_for_replaced_keys(), is_cancelled)
            await run_until_cancelled(self._delivery.wait_for_fallbacks(), is_cancelled)

        async def write_draft(precision: Encoding) -> tuple[OutboxEntry, Path]:
            nonlocal base

            def encode_update(precision: Encoding) -> tuple[DeltaEncoder, OutboxEntry, Path]:
                return builder.encode_update(self._outbox, base, precision, masking)

            try:
                encoder, entry, temporary_path = await asyncio.to_thread(encode_update, precision)
            except CorruptBaseError as error:
                logger.warning("%s; downloading it again", error.strerror)
                base = await run_until_cancelled(self.reopen_version(base.id), is_cancelled)
                encoder, entry, temporary_path = await asyncio.to_thread(encode_update, precision)
            if fault := select_refusal(encoder.faults):
                refusal = await self._report_fault(entry.declaration, fault)
                raise UpdateRefusedError(refusal.reason, refusal.detail)
            return entry, temporary_path

        async def store_draft() -> PendingUpdate:
            try:
                await self._delivery.resume_updates(below_base=base.number)
                update_id = entry.declaration.update_id
                content_digest = builder.compute_content_digest(entry)
                await asyncio.to_thread(record_content, self._directory, update_id, content_digest)
                if self._ledger:
                    study = SiteDirectory(self._directory).further_study_name
                    await asyncio.to_thread(self._ledger.record_update, update_id, study)
                if masking:  # the log has to name the stored mask, which a retry's draft lacks
                    self._egress.check_update(entry.record)
                elif update_id not in self.pending_updates:  # a retry sends nothing
                    await asyncio.to_thread(self._egress.authorize_update, profile, entry)
            except BaseException:
                discard_draft()
                raise
            # The upload overlaps the sync, but reports its completion only after it.
            storing = asyncio.create_task(
                asyncio.to_thread(self._outbox.store_entry, entry, temporary_path)
            )
            update = self._delivery.start_update(entry, on_progress, storing)
            size = max(sizes[precision], 1)
            update.size_ratios = tuple(other / size for other in sizes.values() if other > size)
            await asyncio.shield(storing)
            return update

        def discard_draft() -> None:
            entry.replace_file(None)
            self._outbox.discard_draft(temporary_path)

        # Only the encoded update shows what compression and unchanged tensors save.
        precisions = [Encoding.MASKED] if masking else list_precisions(profile)
        entry, temporary_path = await write_draft(precision := precisions[0])
        sizes = {other: entry.estimate_size(layout, other) for other in precisions}
        try:
            if len(set(sizes.values())) > 1:
                with contextlib.suppress(UpdateCancelledError):  # the draft is stored as it is
                    selection = self._selector.select_precision(sizes)
                    precision = await run_until_cancelled(selection, is_cancelled)
        except BaseException as error:
            if isinstance(error, asyncio.CancelledError) and not self._is_closed:  # a timeout
                await asyncio.wait(
                    [self._start_storing(store_draft())], timeout=STORE_GRACE_SECONDS
                )
            else:
                discard_draft()
            raise
        if precision is not precisions[0]:
            await asyncio.to_thread(discard_draft)
            entry, temporary_path = await write_draft(precision)
        task = self._start_storing(store_draft())
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:  # so that `pending_updates` has it when the caller returns
            await asyncio.wait([task], timeout=STORE_GRACE_SECONDS)
            raise
        try:
            return task.result()
        finally:
            del task  # its error's traceback would keep the caller's tensors in a cycle

    async def report_evaluation(self, request: EvaluationRequest) -> None:
        if request.scores and not self._accepts_scores:
            level = (await fetch_profile(self._leader)).feature_level
            self._accepts_scores = supports_feature(level, Feature.POOLED_SCORES)
            if not self._accepts_scores:  # a refusal, so that a loop continues
                detail = f"the servers are at feature level {level}, and accept no scores yet"
                raise UpdateRefusedError(RefusalReason.SCHEMA_MISMATCH, detail)
        request = await asyncio.to_thread(self._egress.authorize_evaluation, request)

        async def check_request(request: EvaluationRequest) -> EvaluationRequest:
            return await asyncio.to_thread(self._egress.check_evaluation, request)

        reply = await self._leader.call(REPORT_EVALUATION, request, None, check_request)
        if refusal := reply.refusal:
            raise UpdateRefusedError(refusal.reason, refusal.detail)

    def describe_wait(self) -> str | None:
        """Return the last reason why an operation could not proceed."""
        updates = self.pending_updates.values()
        senders = [update.sender for update in updates if update.sender]
        owners = self._fetcher, self._frozen_base, *senders
        errors = [owner.last_error for owner in owners if owner]
        causes = [
            *filter(None, [*errors, *(update.wait_cause for update in updates)]),
            *(f"the update is {sender.state}" for sender in senders),
        ]
        return str(causes[0]) if causes else None

    def _start_storing(
        self, coroutine: Coroutine[Any, Any, PendingUpdate]
    ) -> asyncio.Task[PendingUpdate]:
        """The caller's timeout does not cancel this task, and `close` waits for it."""
        self._storing_tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._storing_tasks.discard)
        task.add_done_callback(lambda task: task.cancelled() or task.exception())
        return task

    def get_frozen_base(self, profile: Profile) -> FrozenBaseReader:
        if self._frozen_base is None:
            schema = profile.layout.initial_schema
            self._frozen_base = FrozenBaseReader(self._leader, schema, self._directory)
        return self._frozen_base

    async def _refresh_profile(self) -> Profile:
        self._profile = await fetch_pinned_profile(self._directory, self._leader)
        return self._profile

    async def _adopt_stored_profile(
        self, base_number: int, block_names: Collection[str] = ()
    ) -> Profile:
        """Return a profile that is at least as new as an update's base, whoever fetched that."""
        if base_number > self._fetched_number:
            seen = await asyncio.to_thread(read_highest_version, self._directory)
            if seen is None or base_number > seen.number:  # a named or a retained version
                return await self._refresh_profile()
            stored = await asyncio.to_thread(read_pinned_profile, self._directory)
            if stored and base_number > self._fetched_number:
                layout = (await self.get_profile()).layout
                has_blocks = layout.blocks.keys() >= set(block_names)
                self._profile = replace(stored, layout=layout) if has_blocks else stored
        return await self.get_profile()

    def _record_fetch(self, profile: Profile, version: VersionId) -> bool:
        """Return False if a concurrent fetch, even another process's, has exposed a higher one."""
        check_participation(self._directory)
        self._egress.check_profile(profile)
        if not record_version(self._directory, version, self._leader.attestation):
            return False
        pin_profile(self._directory, profile, version.number)
        self.omission_log.list_omitted_blocks(profile)
        return True

    async def _prepare_privacy(self, profile: Profile) -> MaskingParameters | None:
        """Read what a masked or differentially private update needs from the leader."""
        masking = await fetch_masking_parameters(self._directory, self._leader, profile)
        if self._ledger:
            await self._ledger.synchronize_charges(self._leader)
        return masking

    def _select_newest_layout(self, layout: Layout, version_number: int) -> Layout:
        """Return `layout`, unless the profile has an extension after version `version_number`."""
        known = self._profile.layout if self._profile else layout
        return known if any(e.version_number > version_number for e in known.extensions) else layout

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

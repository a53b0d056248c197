"""Drives one update through the protocol, from its declaration to its final outcome."""

import asyncio
import contextlib
import logging
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping
from functools import partial
from typing import Protocol

from blockfed.client.progress import Progress, ProgressCallback
from blockfed.client.threads import short_switch_interval
from blockfed.concurrency import Signal, get_monotonic_time, run_until_first
from blockfed.model.checksum import add_checksums, compute_chunk_checksum
from blockfed.model.codec import Payload
from blockfed.model.layout import Chunk, Layout
from blockfed.protocol.errors import ErrorCode, RequestError, UpdateRefusedError
from blockfed.protocol.rpc import Address, Frame, Network
from blockfed.protocol.sites import (
    LIST_STAGED_CHUNKS,
    STAGE_CHUNKS,
    SUBMIT_UPDATE,
    Completion,
    Declaration,
    Outcome,
    SubmitRequest,
    Telemetry,
    UpdateState,
    UploadPlan,
)
from blockfed.protocol.versioning import MIN_PROTOCOL_VERSION, Feature, supports_feature
from blockfed.transport.leader import CALL_TIMEOUT_FACTOR, Backoff, LeaderClient
from blockfed.transport.transfers import (
    STALL_CHECK_SECONDS,
    TRANSFER_TIMEOUT_SECONDS,
    run_transfers,
)

MIN_STREAM_BYTES = 256 << 10  # a smaller upload gains nothing from a further stream
STALL_CHECK_TIMEOUT_SECONDS = 3
# The leader delays its reply to a report of unreachable workers, and a proxy may end the connection
# first. So the retries after this time omit the report.
MAX_REPORT_SECONDS = 5
MAX_SUSPENSION_SECONDS = 100  # below the extension of a voided round of ten minutes

logger = logging.getLogger(__name__)

# Transfer threads share it. Keys compare by identity, so each insertion and deletion is atomic.
OpenStreams = dict[object, Address]


class UpdateSource(Protocol):
    """An update whose chunks can be read again until its outcome is final."""

    @property
    def declaration(self) -> Declaration: ...

    async def read_payload(self, chunk: Chunk) -> Payload: ...


def group_by_owner(plan: UploadPlan, chunks: Iterable[Chunk]) -> dict[Address, list[Chunk]]:
    groups: dict[Address, list[Chunk]] = defaultdict(list)
    for chunk in chunks:
        groups[plan.routing.get_address(chunk.index)].append(chunk)
    return groups


def list_unreachable_workers(errors: Mapping[Address, RequestError]) -> list[Address]:
    codes = (ErrorCode.UNREACHABLE, ErrorCode.CONNECTION_REFUSED)
    return [address for address, error in errors.items() if error.code in codes]


class UpdateSender:
    """Sends one update. Every method resumes where an earlier attempt or process stopped."""

    def __init__(
        self,
        leader: LeaderClient,
        layout: Layout,
        source: UpdateSource,
        on_progress: ProgressCallback | None = None,
        bytes_per_second: float | None = None,
        before_completion: Callable[[], Awaitable[None]] | None = None,
        checksums: Mapping[int, int] | None = None,  # by chunk index, if `source` verifies them
        # It runs until the declaration has arrived and before each upload, and may raise.
        authorize_update: Callable[[UploadPlan | None], Awaitable[object]] | None = None,
        build_telemetry: Callable[[], Telemetry | None] = lambda: None,
        is_rate_allowed: Callable[[], bool] = lambda: True,
        list_dropped_updates: Callable[[], list[str]] = list,
        urgent: asyncio.Event | None = None,  # set if the acceptance must not wait for a burst
        feature_level: int = MIN_PROTOCOL_VERSION,  # until a plan has the current one
    ) -> None:
        self.bytes_per_second = bytes_per_second  # an estimate, replaced by a measurement
        self.state = UpdateState.WAITING
        self.last_error: RequestError | None = None
        self.batch_wait_seconds = 0.0  # from its last byte to its acceptance
        self._sent_at: float | None = None
        self._leader = leader
        self._source = source
        self._before_completion = before_completion
        self._authorize_update = authorize_update
        self._is_rate_allowed = is_rate_allowed
        self._list_dropped_updates = list_dropped_updates
        self._is_declared = False
        self._urgent = urgent
        self._supports_urgency = supports_feature(feature_level, Feature.URGENT_UPDATES)
        self._build_telemetry = build_telemetry
        self._chunks = layout.get_trainable_chunks(
            source.declaration.example_counts, source.declaration.buffer_only_blocks
        )
        self._total_bytes = sum(chunk.max_upload_bytes for chunk in self._chunks)
        self._progress = Progress(self._total_bytes, on_progress)
        self._checksums = dict(checksums or {})
        self._last_plan: UploadPlan | None = None
        self._staged_addresses: dict[int, Address] = {}  # by chunk index, under that plan's grant
        self._outcome: Outcome | None = None
        self._is_suspended = False
        self._polling_changed = Signal()

    async def wait_until_accepted(self) -> None:
        """Return once the update is accepted or committed. Raises `UpdateRefusedError`."""
        await self._advance_update((UpdateState.WAITING, UpdateState.COMPLETE))
        if self._sent_at is not None:
            self.batch_wait_seconds = get_monotonic_time() - self._sent_at

    async def wait_until_committed(self) -> Outcome:
        """Return the outcome, and resend if the round is voided. Raises `UpdateRefusedError`."""
        while self._outcome is None:
            await self._polling_changed.wait_until(
                lambda: not self._is_suspended, MAX_SUSPENSION_SECONDS
            )
            await self._advance_update(
                (UpdateState.WAITING, UpdateState.COMPLETE, UpdateState.ACCEPTED)
            )
            self._polling_changed.notify()
        return self._outcome

    @contextlib.asynccontextmanager
    async def suspend_polls(self) -> AsyncIterator[None]:
        """Wait for the running poll's end, so that the caller can reuse its connection."""
        self._is_suspended = True
        try:
            await self._polling_changed.wait(self._leader.poll_seconds * CALL_TIMEOUT_FACTOR)
            yield
        finally:
            self._is_suspended = False
            self._polling_changed.notify()

    async def _advance_update(self, wait_while: tuple[UpdateState, ...]) -> None:
        backoff = Backoff()
        completion: Completion | None = None
        unreachable_workers: list[Address] = []
        dropped_id = ""
        while True:
            request = SubmitRequest(
                declaration=self._source.declaration,
                completion=completion,
                wait_while=wait_while,
                poll_seconds=self._leader.poll_seconds,
                upload_bytes_per_second=self.bytes_per_second,
                unreachable_workers=tuple(unreachable_workers),
                dropped_update_id=dropped_id,
            )
            authorize = partial(self._authorize_request, created_at=get_monotonic_time())
            call = self._leader.call(SUBMIT_UPDATE, request, None, authorize)
            if self._may_become_urgent(request):
                if (status := await run_until_first(call, self._wait_until_urgent())) is None:
                    continue
            else:
                status = await call
            self.state, self._is_declared, unreachable_workers = status.state, True, []
            dropped_id = status.awaited_update_id
            if dropped_id and dropped_id not in await asyncio.to_thread(self._list_dropped_updates):
                dropped_id = ""
            if status.refusal:
                raise UpdateRefusedError(status.refusal.reason, status.refusal.detail)
            if status.outcome or status.state is UpdateState.ACCEPTED:
                self._outcome = status.outcome
                return
            if status.plan:
                level = status.plan.feature_level
                self._supports_urgency = supports_feature(level, Feature.URGENT_UPDATES)
                if self._authorize_update:
                    await self._authorize_update(status.plan)
                open_streams: OpenStreams = {}
                with short_switch_interval:
                    completion = await run_until_first(
                        self._upload_chunks(status.plan, open_streams, unreachable_workers),
                        self._wait_until_obsolete(status.plan, open_streams, unreachable_workers),
                    )
                if unreachable_workers:
                    await self._leader.regions.verify_region(status.plan.region)
                if completion is None:
                    await backoff.sleep()
                elif self._before_completion:
                    await self._before_completion()
                self._sent_at = get_monotonic_time() if completion else None

    def _may_become_urgent(self, request: SubmitRequest) -> bool:
        """Return whether `request` can wait for a burst, and so may have to be replaced."""
        is_possible = self._supports_urgency and self._urgent and not self._urgent.is_set()
        return bool(is_possible) and UpdateState.ACCEPTED not in request.wait_while

    async def _wait_until_urgent(self) -> None:
        assert self._urgent
        await self._urgent.wait()

    async def _authorize_request(
        self, request: SubmitRequest, created_at: float = math.inf
    ) -> SubmitRequest:
        if get_monotonic_time() > created_at + MAX_REPORT_SECONDS:
            request = request.replace(unreachable_workers=())
        if self._authorize_update and not self._is_declared:
            await self._authorize_update(None)
        if self._supports_urgency and self._urgent and self._urgent.is_set():
            request = request.replace(is_urgent=True)
        if request.completion:
            request = request.replace(telemetry=self._build_telemetry())
        return request if self._is_rate_allowed() else request.replace(upload_bytes_per_second=None)

    async def _upload_chunks(
        self, plan: UploadPlan, open_streams: OpenStreams, unreachable: list[Address]
    ) -> Completion | None:
        """Send what the workers lack. Returns None, and extends `unreachable`, on failure."""
        self._progress.reset_count()
        started_at = get_monotonic_time()

        def list_alternates(chunk: Chunk) -> list[Address]:
            return plan.routing.list_alternates(chunk.index)

        async def send_chunks(address: Address, chunks: Iterable[Chunk], network: Network) -> None:
            stream_key = object()
            open_streams[stream_key] = address
            try:
                await self._send_chunks(plan, staged_indexes, address, chunks, network)
            finally:
                del open_streams[stream_key]

        staged_indexes: set[int] = set()
        errors = await run_transfers(
            self._leader.network,
            group_by_owner(plan, self._select_chunks(plan)),
            send_chunks,
            is_streamed=True,
            streams_per_worker=1 + self._total_bytes // MIN_STREAM_BYTES,
            list_alternates=list_alternates,
        )
        for address, error in errors.items():
            logger.info("upload to %s failed: %s", address, error)
            self.last_error = error
        unreachable.extend(list_unreachable_workers(errors))
        if errors:
            return None
        self.last_error = None
        self._leader.on_upload_complete()
        elapsed_seconds = get_monotonic_time() - started_at
        if not plan.is_resumed and elapsed_seconds > 0 and self._total_bytes:
            self.bytes_per_second = self._total_bytes / elapsed_seconds
        checksum = add_checksums(self._checksums.values())
        return Completion(upload_id=plan.grant.upload_id, checksum=checksum)

    def _select_chunks(self, plan: UploadPlan) -> list[Chunk]:
        """After a change of the routing, omit the chunks that their owners have confirmed.

        The same routing again means that some chunk is missing, so every owner is then asked.
        """
        last_plan, self._last_plan = self._last_plan, plan
        if not last_plan or last_plan.grant != plan.grant or last_plan.routing == plan.routing:
            self._staged_addresses.clear()
            return list(self._chunks)
        chunks = []
        for chunk in self._chunks:
            if self._staged_addresses.get(chunk.index) == plan.routing.get_address(chunk.index):
                self._progress.add_chunk(chunk.index, chunk.max_upload_bytes)
            else:
                self._staged_addresses.pop(chunk.index, None)
                chunks.append(chunk)
        return chunks

    async def _wait_until_obsolete(
        self, plan: UploadPlan, open_streams: OpenStreams, unreachable: list[Address]
    ) -> None:
        """Ask the leader while no chunk moves, and return once it has another plan.

        A machine may fail with both a worker and the leader. This overlaps their timeouts.
        """
        request = SubmitRequest(
            declaration=self._source.declaration, upload_bytes_per_second=self.bytes_per_second
        )
        while True:
            await self._progress.wait_for_stall(STALL_CHECK_SECONDS * self._leader.load_factor)
            timeout = STALL_CHECK_TIMEOUT_SECONDS * self._leader.load_factor
            status = await self._leader.call(
                SUBMIT_UPDATE, request, timeout, self._authorize_request
            )
            new_plan = status.plan or plan
            if new_plan.routing != plan.routing:
                return
            if new_plan.grant != plan.grant:  # every grant may expire before a stream's timeout
                unreachable.extend(dict.fromkeys(open_streams.copy().values()))
                return

    async def _send_chunks(
        self,
        plan: UploadPlan,
        staged_indexes: set[int],  # extended by those at `address`
        address: Address,
        chunks: Iterable[Chunk],
        network: Network,
    ) -> None:
        timeout = TRANSFER_TIMEOUT_SECONDS * self._leader.load_factor
        if plan.is_resumed:
            reply = await network.call(address, LIST_STAGED_CHUNKS, plan.grant, timeout)
            staged_indexes.update(reply.chunk_indexes)

        indexes = []

        async def generate_frames() -> AsyncIterator[Frame]:
            for chunk in chunks:
                indexes.append(chunk.index)
                if chunk.index not in staged_indexes:
                    yield plan.build_frame(chunk.index, await self._read_payload(chunk))
                elif chunk.index not in self._checksums:  # staged by an earlier process
                    await self._read_payload(chunk)
                self._progress.add_chunk(chunk.index, chunk.max_upload_bytes)

        await network.upload(address, STAGE_CHUNKS, plan.grant, generate_frames(), timeout)
        self._staged_addresses.update(dict.fromkeys(indexes, address))

    async def _read_payload(self, chunk: Chunk) -> Payload:
        payload = await self._source.read_payload(chunk)
        if chunk.index not in self._checksums:
            self._checksums[chunk.index] = compute_chunk_checksum(chunk.index, payload.content)
        return payload

"""One worker: its handlers, and its contact with the coordinator."""

import asyncio
import contextlib
import itertools
import logging
import math
from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from typing import NoReturn

from blockfed.codec.kernels import view_bytes, view_values
from blockfed.concurrency import Signal, get_monotonic_time, run_until_first
from blockfed.model.codec import Encoding, Payload
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind
from blockfed.protocol import persistence, sites, workers
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import (
    Address,
    Empty,
    Frame,
    FrameHeader,
    FrameReader,
    Network,
    Peer,
    Role,
    Router,
)
from blockfed.protocol.sites import ChunkIndexes, ChunkRequest, Grant, SequenceId
from blockfed.protocol.witnesses import REPORT_ATTESTATION, Attestation, WitnessReport
from blockfed.protocol.workers import Command, Reconcile, ShardCommand, StagedSummary, WorkerInfo
from blockfed.security.chunk_reads import add_chunk_route
from blockfed.security.grants import is_grant_authentic
from blockfed.security.revocation import check_revocation
from blockfed.server.deployment.federation import Federation
from blockfed.server.worker.accumulators import Accumulators
from blockfed.server.worker.cache import CHUNKS_PER_READ, ChunkCache
from blockfed.server.worker.finalizer import Finalizer
from blockfed.server.worker.persistence import PersistedChunks
from blockfed.server.worker.shard import Shard
from blockfed.server.worker.staging import StagedUpload, Staging, check_encoding
from blockfed.storage.disk_monitor import DiskMonitor
from blockfed.transport.download import ChunkDownloader

RECONCILE_TIMEOUT_SECONDS = 2  # without a reconcile, after which the worker registers again
REGISTRATION_INTERVAL_SECONDS = 0.2
PERSISTED_DIRECTORY_NAME = "persisted"
MAX_STREAMS_PER_UPLOAD = 8  # each holds one chunk outside the staging budget

logger = logging.getLogger(__name__)


class Worker:
    def __init__(
        self,
        info: WorkerInfo,
        federation: Federation,
        replicas: Sequence[Address],
        network: Network,
        spill_directory: Path,
        get_cpu_seconds: Callable[[], float] = lambda: 0,
        foreign_bytes: int = 0,  # staging memory beyond `info`'s, for other workers' chunks
    ) -> None:
        self.info = info
        self._layout = federation.layout
        self._replicas = replicas
        self._network = network
        self._timeout = federation.cluster.worker_timeout_seconds
        self.disk = DiskMonitor(spill_directory)
        self.staging = Staging(info.memory_bytes, info.disk_bytes, self.disk, foreign_bytes)
        self._accumulators = Accumulators(self._layout)
        self._persisted = PersistedChunks(
            self._layout, spill_directory / PERSISTED_DIRECTORY_NAME, self._get_grant_key
        )
        self._downloader = ChunkDownloader(network, replicas, self._timeout)
        self._cache = ChunkCache(self._downloader)
        self._finalizer = Finalizer(self._layout, self._accumulators, self._cache)
        self._shard: Shard | None = None
        self._mirror: WorkerInfo | None = None
        self._epoch = 0
        self._reconcile: Reconcile | None = None  # the newest one
        self._reconciled_at = -math.inf
        self._attestation: Attestation | None = None  # of the highest version
        # A grant below this stamp is valid only if it is among the live IDs.
        self._live_stamp = SequenceId(0, 0)
        self._live_upload_ids: frozenset[SequenceId] = frozenset()
        self._active_upload_ids: set[SequenceId] = set()
        self._ingested_bytes = 0
        self._served_bytes = 0
        self._get_cpu_seconds = get_cpu_seconds
        self._reported_cpu_seconds = 0.0
        self._reported_at = -math.inf
        self._is_draining = False
        self._logged_refusals: set[str] = set()
        self._changed = Signal()

        self.router = router = Router(self._check_peer)
        router.add_upload(sites.STAGE_CHUNKS, self._stage_chunks)
        router.add_call(sites.LIST_STAGED_CHUNKS, self._list_staged_chunks)
        add_chunk_route(router, self._read_chunks)
        router.add_call(workers.RECONCILE, self._apply_reconcile)
        router.add_call(workers.LIST_ACCUMULATORS, self._list_accumulators)
        router.add_call(workers.ASSIGN, self._assign_shard)
        router.add_call(workers.PREPARE, self._prepare_uploads)
        router.add_call(workers.COMPACT, self._compact_uploads)
        router.add_call(workers.FOLD, self._fold_batch)
        router.add_call(workers.FINALIZE, self._finalize_chunks)
        router.add_upload(workers.BACK_UP_ACCUMULATORS, self._store_backup)
        router.add_download(workers.READ_PARTIAL_SUMS, self._read_partial_sums)
        router.add_download(workers.READ_ACCUMULATORS, self._read_accumulators)
        router.add_upload(persistence.PERSIST_CHUNKS, self._persist_chunks)
        router.add_call(persistence.LIST_PERSISTED, self._list_persisted_chunks)
        router.add_download(persistence.READ_PERSISTED, self._read_persisted_chunks)
        router.add_call(persistence.RESTAGE, self._restage_chunks)

    async def run(self) -> NoReturn:
        await run_until_first(
            *map(self._maintain_registration, self._replicas),
            self._warm_cache(),
            self._persisted.run(self._is_persisted_obsolete),
        )

    async def drain_shard(self, timeout: float) -> None:
        """Return once the other workers have taken over this one's chunks, or after `timeout`."""
        self._is_draining = True
        deadline = get_monotonic_time() + timeout
        while self.has_leader() and get_monotonic_time() < deadline:
            await self._changed.wait(REGISTRATION_INTERVAL_SECONDS)
            if self._reconcile and not self._reconcile.is_needed:
                return

    def has_leader(self) -> bool:
        return get_monotonic_time() - self._reconciled_at < RECONCILE_TIMEOUT_SECONDS

    async def _maintain_registration(self, replica: Address) -> NoReturn:
        while True:
            is_ahead = self._reconcile and self._reconcile.attestation is not self._attestation
            if is_ahead or not self.has_leader():
                await self._send_registration(replica)
            await asyncio.sleep(REGISTRATION_INTERVAL_SECONDS)

    async def _send_registration(self, replica: Address) -> None:
        """Also notes whether `replica` answers, so that a lost leader costs no second timeout."""
        self._downloader.unresponsive_replicas.add(replica)
        report = WitnessReport(attestation=self._attestation)
        try:
            await self._network.call(replica, REPORT_ATTESTATION, report, self._timeout)
            await self._network.call(replica, workers.REGISTER_WORKER, self.info, self._timeout)
        except RequestError as error:
            if error.code is ErrorCode.UNREACHABLE:
                return
            if error.is_permanent and error.detail not in self._logged_refusals:
                logger.error("cannot register with %s: %s", replica, error)
                self._logged_refusals.add(error.detail)
        self._downloader.unresponsive_replicas.discard(replica)

    async def _warm_cache(self) -> NoReturn:
        """Read newly owned chunks before a site or `finalize` needs them."""
        while True:
            missing = self._cache.list_missing_digests()[:CHUNKS_PER_READ]
            with contextlib.suppress(RequestError):
                if missing and await self._cache.load_chunks(missing):
                    continue
            await self._changed.wait()

    # Requests from sites.

    def _check_peer(self, peer: Peer) -> None:
        revoked_credentials = self._reconcile.revoked_credentials if self._reconcile else None
        check_revocation(peer, revoked_credentials, get_monotonic_time() - self._reconciled_at)

    async def _stage_chunks(self, peer: Peer, grant: Grant, frames: FrameReader) -> Empty:
        upload = self._open_upload(peer, grant)
        if upload.stream_count >= MAX_STREAMS_PER_UPLOAD:
            detail = f"an upload may use {MAX_STREAMS_PER_UPLOAD} streams for each worker"
            raise RequestError(ErrorCode.RATE_LIMITED, detail)
        upload.stream_count += 1
        try:
            for _ in range(len(self._layout.chunks) + 1):
                if not (header := await frames.read_header()):
                    return Empty()
                await self._stage_chunk(upload, header, frames)
        finally:
            upload.stream_count -= 1
        raise RequestError(ErrorCode.TOO_LARGE, "the request has more chunks than the model")

    async def _stage_chunk(
        self, upload: StagedUpload, header: FrameHeader, frames: FrameReader
    ) -> None:
        chunk, encoding = self._validate_header(upload.grant, header)
        upload_id = upload.grant.upload_id

        def is_foreign() -> bool:
            return self._shard is None or chunk.index not in self._shard.chunks

        def check_ownership() -> None:
            if self.staging.uploads.get(upload_id) is not upload:
                raise RequestError(ErrorCode.STALE_GRANT, "the grant has ended")
            if is_foreign() and not self.staging.has_foreign_space(header.size):
                detail = f"{self.info.address} does not own chunk {chunk.index}"
                raise RequestError(ErrorCode.STALE_GRANT, detail)

        check_ownership()
        payload = Payload(encoding, chunk.value_count, await frames.read_payload())
        if chunk.index not in upload.chunks:
            self._active_upload_ids.add(upload_id)
            self._ingested_bytes += header.size
        await self.staging.add_chunk(
            upload, chunk, payload, check_ownership, is_foreign=is_foreign()
        )

    def _validate_header(self, grant: Grant, header: FrameHeader) -> tuple[Chunk, Encoding]:
        if header.index >= len(self._layout.chunks):
            raise RequestError(ErrorCode.BAD_REQUEST, f"the model has no chunk {header.index}")
        chunk = self._layout.chunks[header.index]
        if chunk.block not in grant.declaration.example_counts:
            detail = f"chunk {chunk.index} belongs to the undeclared block {chunk.block!r}"
        elif chunk.is_parameter_of(grant.declaration.buffer_only_blocks):
            detail = f"chunk {chunk.index} holds parameters of a block declared with buffers only"
        elif chunk.kind is TensorKind.CONSTANT:
            detail = f"chunk {chunk.index} holds constants, which are never uploaded"
        else:
            return chunk, check_encoding(chunk, grant.declaration.encoding, header)
        raise RequestError(ErrorCode.BAD_REQUEST, detail)

    async def _list_staged_chunks(self, peer: Peer, grant: Grant) -> ChunkIndexes:
        return ChunkIndexes(chunk_indexes=tuple(self._open_upload(peer, grant).chunks))

    def _open_upload(self, peer: Peer, grant: Grant) -> StagedUpload:
        self._check_grant(peer, grant)
        if self._is_upload_obsolete(grant.upload_id):
            raise RequestError(ErrorCode.STALE_GRANT, "the grant has ended")
        return self.staging.open_upload(grant)

    def _check_grant(self, peer: Peer, grant: Grant) -> None:
        is_authentic = self._reconcile and is_grant_authentic(grant, self._reconcile.grant_key)
        if not is_authentic or (peer.role is Role.SITE and grant.site != peer.name):
            raise RequestError(ErrorCode.FORBIDDEN, f"the grant was not issued to {peer.name!r}")

    def _is_upload_obsolete(self, upload_id: SequenceId) -> bool:
        return upload_id < self._live_stamp and upload_id not in self._live_upload_ids

    async def _read_chunks(self, peer: Peer, request: ChunkRequest) -> AsyncIterator[Frame]:
        async for frame in self._cache.stream_frames(request.digests):
            yield frame
            if peer.role is Role.SITE:
                self._served_bytes += frame.payload.nbytes

    # The updates of sites that exit.

    async def _persist_chunks(self, peer: Peer, grant: Grant, frames: FrameReader) -> Empty:
        """Reply once the chunks are synced here and, if a site sent them, on the mirror."""
        self._check_grant(peer, grant)
        shard = self._shard if peer.role is Role.SITE else None

        async def read_frames() -> AsyncIterator[Frame]:
            while header := await frames.read_header():
                chunk, _ = self._validate_header(grant, header)
                is_owned = peer.role is Role.WORKER or (shard and chunk.index in shard.chunks)
                if not is_owned or self._is_persisted_obsolete(grant.upload_id):
                    raise RequestError(ErrorCode.STALE_GRANT, "the plan has ended")
                yield Frame(chunk.index, await frames.read_payload(), header.encoding)

        written_frames = self._persisted.write_frames(
            grant.upload_id, read_frames(), encrypt=grant.claims.encrypt_files
        )
        async with contextlib.aclosing(written_frames):
            if shard and self._mirror:
                endpoint, address = persistence.PERSIST_CHUNKS, self._mirror.address
                await self._network.upload(
                    address, endpoint, grant, written_frames, persistence.SYNC_TIMEOUT_SECONDS
                )
            else:
                async for _ in written_frames:
                    pass
        return Empty()

    async def _list_persisted_chunks(
        self, _: Peer, command: persistence.ListPersisted
    ) -> persistence.PersistedListing:
        self._fence_command(command)
        return await self._persisted.list_chunks(
            command.persisted_id, verify_checksums=command.verify_checksums
        )

    def _read_persisted_chunks(
        self, _: Peer, request: persistence.ReadPersisted
    ) -> AsyncIterator[Frame]:
        self._fence_command(request)
        return self._persisted.read_frames(request.persisted_id, request.chunk_indexes)

    async def _restage_chunks(self, peer: Peer, command: persistence.Restage) -> Empty:
        self._get_shard(command)
        upload = self._open_upload(peer, command.grant)
        for source in command.sources:
            indexes = tuple(i for i in source.request.chunk_indexes if i not in upload.chunks)
            if not indexes:
                continue
            request = source.request.replace(chunk_indexes=indexes)
            with contextlib.suppress(RequestError):  # `prepare` finds what no source supplied
                async with self._network.download(
                    source.address, persistence.READ_PERSISTED, request, self._timeout
                ) as frames:
                    while header := await frames.read_header():
                        await self._stage_chunk(upload, header, frames)
        return Empty()

    def _get_grant_key(self) -> str:
        if self._reconcile is None:
            raise RequestError(ErrorCode.UNAVAILABLE, "this worker has not reached the cluster yet")
        return self._reconcile.grant_key

    def _is_persisted_obsolete(self, persisted_id: SequenceId) -> bool:
        if self._reconcile is None or persisted_id > self._reconcile.stamp:
            return False
        return persisted_id not in self._reconcile.persisted_id_set

    # Commands from the coordinator, and from other workers on its behalf.

    def _fence_command(self, command: Command) -> None:
        if command.worker_id != self.info.worker_id:
            raise RequestError(ErrorCode.STALE_COMMAND, "the command is for an earlier process")
        if command.stamp.epoch < self._epoch:
            detail = f"epoch {command.stamp.epoch} is older than epoch {self._epoch}"
            raise RequestError(ErrorCode.STALE_COMMAND, detail)
        self._epoch = command.stamp.epoch

    def _get_shard(self, command: ShardCommand) -> Shard:
        self._fence_command(command)
        if self._shard is None or self._shard.id != command.assignment_id:
            detail = f"assignment {command.assignment_id} is not the current one"
            raise RequestError(ErrorCode.MISSING_STATE, detail)
        return self._shard

    async def _apply_reconcile(self, _: Peer, command: Reconcile) -> workers.WorkerReport:
        self._fence_command(command)
        if self._reconcile is None or command.stamp > self._reconcile.stamp:
            self._reconcile, self._reconciled_at = command, get_monotonic_time()
            if command.attestation.supersedes(self._attestation):
                self._attestation = command.attestation
            self._accumulators.remove_obsolete(command)
            self.router.throttle.set_enabled(command.is_closing)
            if command.live_upload_ids is not None:
                self._live_stamp = command.stamp
                self._live_upload_ids = frozenset(command.live_upload_ids)
                self.staging.remove_uploads(self._is_upload_obsolete)
            self._changed.notify()
        return self._build_report(with_grants=command.live_upload_ids is None)

    def _build_report(self, *, with_grants: bool) -> workers.WorkerReport:
        now = get_monotonic_time()
        elapsed_seconds, cpu_seconds = max(now - self._reported_at, 1e-3), self._get_cpu_seconds()
        ingest_rate = self._ingested_bytes / elapsed_seconds
        cpu_utilization = (cpu_seconds - self._reported_cpu_seconds) / elapsed_seconds
        served_bytes, self._served_bytes = self._served_bytes, 0
        self._reported_cpu_seconds = cpu_seconds
        self._ingested_bytes, self._reported_at = 0, now
        active_upload_ids, self._active_upload_ids = self._active_upload_ids, set()
        uploads = self.staging.uploads.values() if with_grants else ()
        return workers.WorkerReport(
            is_draining=self._is_draining,
            active_upload_ids=tuple(sorted(active_upload_ids)),
            grants=tuple(upload.grant for upload in uploads),
            ingest_bytes_per_second=ingest_rate,
            cpu_utilization=cpu_utilization,
            served_bytes=served_bytes,
            staged_memory_bytes=self.staging.memory_bytes,
            staged_disk_bytes=self.staging.disk_bytes,
            is_disk_usable=self.disk.find_fault() is None,
            disk_alert=self.disk.find_alert(),
            pending_disk_accesses=self._persisted.pending_access_count,
        )

    async def _list_accumulators(self, _: Peer, command: workers.ListAccumulators) -> ChunkIndexes:
        self._fence_command(command)
        return ChunkIndexes(chunk_indexes=tuple(self._accumulators.list_chunks(command.heads)))

    async def _assign_shard(self, _: Peer, command: workers.Assign) -> Empty:
        self._fence_command(command)
        if self._shard and command.stamp < self._shard.id:
            raise RequestError(ErrorCode.STALE_COMMAND, "a newer assignment is in force")
        shard = Shard(command, self._layout, self._network, self._timeout, self._accumulators)
        self._shard, self._mirror = shard, command.mirror
        self.staging.remove_moved_chunks(shard.chunks)
        self._cache.pin_chunks(self._layout, command.owned_chunks)
        self._changed.notify()
        await shard.restore_accumulators()
        return Empty()

    async def _prepare_uploads(self, _: Peer, command: workers.Prepare) -> workers.PrepareReply:
        owned_indexes = self._get_shard(command).chunks
        uploads = map(self.staging.uploads.get, command.upload_ids)
        return workers.PrepareReply(
            summaries=tuple(
                upload.summarize_chunks(owned_indexes, set(indexes or ()))
                if upload
                else StagedSummary()
                for upload, indexes in itertools.zip_longest(uploads, command.delegated_indexes)
            )
        )

    def _read_partial_sums(self, _: Peer, request: workers.ReadPartialSums) -> AsyncIterator[Frame]:
        return self._get_shard(request).compute_partial_sums(request, self.staging)

    async def _compact_uploads(self, _: Peer, command: workers.Compact) -> Empty:
        await self._get_shard(command).compact_uploads(command, self.staging)
        return Empty()

    async def _fold_batch(self, _: Peer, command: workers.Fold) -> Empty:
        await self._get_shard(command).fold_batch(command, self.staging)
        return Empty()

    async def _finalize_chunks(self, _: Peer, command: workers.Finalize) -> workers.FinalizeReply:
        chunks = self._get_shard(command).chunks.values()
        return await self._finalizer.finalize_chunks(command, chunks)

    async def _store_backup(self, _: Peer, command: Command, frames: FrameReader) -> Empty:
        self._fence_command(command)
        while header := await frames.read_header():
            values = view_values(await frames.read_payload())
            self._accumulators.store_values(header.index, command.stamp, values)
        return Empty()

    async def _read_accumulators(
        self, _: Peer, request: workers.ReadAccumulators
    ) -> AsyncIterator[Frame]:
        self._fence_command(request)
        for index in request.chunk_indexes:
            chunk = self._layout.chunks[index]
            yield Frame(
                index, view_bytes(self._accumulators.get_values(chunk, request.heads[chunk.block]))
            )

"""One worker: its routes, its registration, and the coordinator's commands."""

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
from blockfed.model.layout import MutableLayout
from blockfed.protocol import persistence, sites, workers
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.home.messages import CALL_HOME
from blockfed.protocol.rpc import Address, Empty, Frame, FrameReader, Network, Peer, Role, Router
from blockfed.protocol.sites import ChunkIndexes, ChunkRequest
from blockfed.protocol.witnesses import REPORT_ATTESTATION, WitnessReport
from blockfed.protocol.workers import Command, Reconcile, StagedSummary, WorkerInfo
from blockfed.security.chunk_reads import add_chunk_route
from blockfed.server.deployment.federation import Federation
from blockfed.server.worker.accumulators import Accumulators
from blockfed.server.worker.aggregators import create_aggregator
from blockfed.server.worker.attestation import persist_attestations, read_worker_attestation
from blockfed.server.worker.cache import CHUNKS_PER_READ, ChunkCache
from blockfed.server.worker.distribution import Distributor
from blockfed.server.worker.finalizer import Finalizer
from blockfed.server.worker.home import HomeService
from blockfed.server.worker.persistence import PersistedChunks
from blockfed.server.worker.persistence_handlers import PersistenceHandlers
from blockfed.server.worker.probes import IngressMeter, add_probe_routes
from blockfed.server.worker.residuals import HeldResiduals
from blockfed.server.worker.shard import Shard
from blockfed.server.worker.staging import Staging
from blockfed.server.worker.state import WorkerState
from blockfed.server.worker.step_verifier import StepVerifier
from blockfed.server.worker.upload_handlers import UploadHandlers
from blockfed.storage.disk_monitor import DiskMonitor
from blockfed.transport.download import ChunkDownloader
from blockfed.transport.rerouting import OpenTunnel, ReroutingNetwork

FAILOVER_GRACE_SECONDS = 8.0
REGISTRATION_INTERVAL_SECONDS = 0.2
PERSISTED_DIRECTORY_NAME = "persisted"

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
        open_tunnel: OpenTunnel | None = None,
    ) -> None:
        self.info = info
        self.machine_memory_bytes = 0  # unknown
        self._state = WorkerState(info)
        self._state.attestation = read_worker_attestation(spill_directory)
        self._layout = MutableLayout(federation.layout.schema)
        self._replicas = replicas
        self._network = network
        self._timeout = federation.cluster.worker_timeout_seconds
        self._tunnels = {r.node: open_tunnel(r) for r in replicas if open_tunnel and info.region}
        mask_network = ReroutingNetwork(network, self._tunnels) if self._tunnels else network
        self._aggregator = create_aggregator(federation, mask_network)
        self.disk = DiskMonitor(spill_directory)
        self.staging = Staging(info.memory_bytes, info.disk_bytes, self.disk, foreign_bytes)
        self._accumulators = Accumulators(self._layout)
        self._persisted = PersistedChunks(
            self._layout, spill_directory / PERSISTED_DIRECTORY_NAME, self._state.get_grant_key
        )
        self._uploads = UploadHandlers(self._layout, self._state, self.staging)
        self._downloader = ChunkDownloader(network, replicas, self._timeout)
        self._cache = ChunkCache(self._downloader)
        self._residuals = HeldResiduals()
        self._finalizer = Finalizer(self._layout, self._accumulators, self._cache, self._residuals)
        self._ingress = IngressMeter()
        self._verifier = StepVerifier(self._layout, network, self._timeout, self._residuals)
        self._served_bytes = 0
        self._get_cpu_seconds = get_cpu_seconds
        self._reported_cpu_seconds = 0.0
        self._reported_at = -math.inf
        self._is_draining = False
        self._logged_refusals: set[str] = set()
        self._changed = Signal()
        self._distributor = Distributor(self._layout, self._cache, self._downloader)
        self._home = HomeService(info.worker_id, network, replicas)

        self.router = router = Router(self._state.check_peer)
        router.study_name = federation.study_name or router.study_name
        router.get_revoked_ids = self._state.get_revoked_ids
        add_probe_routes(router, network)
        measure_ingress = self._ingress.measure_handler
        router.add_upload(sites.STAGE_CHUNKS, measure_ingress(self._uploads.stage_chunks))
        router.add_call(CALL_HOME, self._home.answer_call)
        router.add_call(sites.LIST_STAGED_CHUNKS, self._uploads.list_staged_chunks)
        add_chunk_route(router, self._read_chunks, self._state.is_reader_registered)
        router.add_call(workers.RECONCILE, self._apply_reconcile)
        router.add_call(workers.LIST_ACCUMULATORS, self._list_accumulators)
        router.add_call(workers.ASSIGN, self._assign_shard)
        router.add_call(workers.PREPARE, self._prepare_uploads)
        router.add_call(workers.COMPACT, self._compact_uploads)
        router.add_call(workers.FOLD, self._fold_batch)
        router.add_call(workers.FINALIZE, self._finalize_chunks)
        router.add_call(workers.VERIFY_STEPS, self._verify_steps)
        router.add_call(workers.DISTRIBUTE, self._distribute_chunks)
        router.add_call(workers.MEASURE_AGREEMENT, self._uploads.samples.measure_agreement)
        router.add_upload(workers.BACK_UP_ACCUMULATORS, measure_ingress(self._store_backup))
        router.add_download(workers.READ_RESIDUALS, self._read_residuals)
        router.add_download(workers.READ_RESULTS, self._read_results)
        router.add_download(workers.READ_PARTIAL_SUMS, self._read_partial_sums)
        router.add_download(workers.READ_ACCUMULATORS, self._read_accumulators)
        self._persistence_handlers = handlers = PersistenceHandlers(
            self._state, self._uploads, self._persisted, network, self._timeout
        )
        router.add_upload(persistence.PERSIST_CHUNKS, handlers.persist_chunks)
        router.add_call(persistence.LIST_PERSISTED, handlers.list_persisted_chunks)
        router.add_download(persistence.READ_PERSISTED, handlers.read_persisted_chunks)
        router.add_call(persistence.COPY_PERSISTED, handlers.copy_chunks)
        router.add_call(persistence.RESTAGE, handlers.restage_chunks)

    async def run(self) -> NoReturn:
        await run_until_first(
            *map(self._maintain_registration, self._replicas),
            self._warm_cache(),
            self._home.run(),
            self._distributor.run(),
            self._persistence_handlers.monitor_mirror(),
            persist_attestations(self.disk.directory, self._state, self._changed),
            self._persisted.run(self._state.is_persisted_obsolete),
        )

    async def drain_shard(self, timeout: float) -> None:
        """Return once the other workers have taken over this one's chunks, or after `timeout`.

        Without a leader, only a holder of residuals waits, and only for the length of a failover.
        """
        self._is_draining = True
        deadline = get_monotonic_time() + timeout
        grace_seconds = 0 if self._residuals.is_empty else FAILOVER_GRACE_SECONDS
        while self._state.has_leader(grace_seconds) and get_monotonic_time() < deadline:
            await self._changed.wait(REGISTRATION_INTERVAL_SECONDS)
            if self._state.reconcile and not self._state.reconcile.is_needed:
                return

    def has_leader(self) -> bool:
        return self._state.has_leader()

    async def _maintain_registration(self, replica: Address) -> NoReturn:
        while True:
            is_ahead = (
                self._state.reconcile
                and self._state.reconcile.attestation is not self._state.attestation
            )
            if is_ahead or not self.has_leader():
                await self._send_registration(replica)
            await asyncio.sleep(REGISTRATION_INTERVAL_SECONDS)

    async def _send_registration(self, replica: Address) -> None:
        """Also notes whether `replica` answers, so that a lost leader costs no second timeout."""
        self._downloader.unresponsive_replicas.add(replica)
        report = WitnessReport(attestation=self._state.attestation)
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
            if missing or not await self._verifier.load_next_bases():
                await self._changed.wait()

    async def _read_chunks(self, peer: Peer, request: ChunkRequest) -> AsyncIterator[Frame]:
        async for frame in self._cache.stream_frames(request.digests):
            yield frame
            if peer.role is Role.SITE:
                self._served_bytes += frame.payload.nbytes

    # Commands from the coordinator, and from other workers on its behalf.

    async def _apply_reconcile(self, peer: Peer, command: Reconcile) -> workers.WorkerReport:
        self._state.fence_command(command)
        if self._state.record_reconcile(command):
            self._home.record_leader(peer.name, command.sequence_id.epoch)
            self._accumulators.remove_obsolete(command)
            self._residuals.remove_versions_below(command.attestation.claims.version.number)
            self.router.throttle.set_enabled(command.is_closing)
            if command.live_upload_ids is not None:
                self.staging.remove_uploads(self._state.is_upload_obsolete)
            self._changed.notify()
        return self._build_report(with_grants=command.live_upload_ids is None)

    def _build_report(self, *, with_grants: bool) -> workers.WorkerReport:
        now = get_monotonic_time()
        elapsed_seconds, cpu_seconds = max(now - self._reported_at, 1e-3), self._get_cpu_seconds()
        ingest_rate = self._uploads.ingested_bytes / elapsed_seconds
        cpu_utilization = (cpu_seconds - self._reported_cpu_seconds) / elapsed_seconds
        served_bytes, self._served_bytes = self._served_bytes, 0
        self._reported_cpu_seconds = cpu_seconds
        self._uploads.ingested_bytes, self._reported_at = 0, now
        self._uploads.record_partial_progress()
        active_upload_ids, self._uploads.active_upload_ids = self._uploads.active_upload_ids, set()
        uploads = self.staging.uploads.values() if with_grants else ()
        handlers = self._persistence_handlers
        unreachable_mirror_id, handlers.unreachable_mirror_id = handlers.unreachable_mirror_id, ""
        return workers.WorkerReport(
            is_draining=self._is_draining,
            active_upload_ids=tuple(sorted(active_upload_ids)),
            grants=tuple(upload.grant for upload in uploads),
            ingest_bytes_per_second=ingest_rate,
            cpu_utilization=cpu_utilization,
            served_bytes=served_bytes,
            staged_memory_bytes=self.staging.memory_bytes,
            staged_disk_bytes=self.staging.disk_bytes,
            is_disk_usable=self.disk.find_fault() is None and not self._persisted.is_disk_blocked(),
            disk_alert=self.disk.find_alert(),
            machine_memory_bytes=self.machine_memory_bytes,
            pending_disk_accesses=self._persisted.pending_access_count,
            unreachable_mirror_id=unreachable_mirror_id,
            reader_list_id=self._state.reader_list_id,
            ingress=self._ingress.read_counters(),
        )

    async def _list_accumulators(self, _: Peer, command: workers.ListAccumulators) -> ChunkIndexes:
        self._state.fence_command(command)
        return ChunkIndexes(
            chunk_indexes=tuple(self._accumulators.list_chunks(command.last_batch_ids))
        )

    async def _assign_shard(self, _: Peer, command: workers.Assign) -> Empty:
        self._state.fence_command(command)
        if self._state.shard and command.sequence_id < self._state.shard.id:
            raise RequestError(ErrorCode.STALE_COMMAND, "a newer assignment is in force")
        self._layout.set_extensions(command.extensions)
        shard = Shard(
            command,
            self._layout,
            self._network,
            self._timeout,
            self._accumulators,
            self._aggregator.sum_encoding,
            self._tunnels,
        )
        self._state.shard, self._state.mirror = shard, command.mirror
        self.staging.remove_moved_chunks(shard.chunks)
        self._downloader.local_replica_names = command.local_replica_names
        self._downloader.has_remote_replicas = self.info.region is not None
        self._cache.pin_chunks(self._layout, command.owned_chunks)
        self._verifier.set_shards(command.verified_shards)
        self._changed.notify()
        await shard.restore_accumulators()
        return Empty()

    async def _prepare_uploads(self, _: Peer, command: workers.Prepare) -> workers.PrepareReply:
        self._state.get_shard(command)
        factors = itertools.zip_longest(command.upload_ids, command.weight_factors)
        await self.staging.measure_uploads(dict(factors))
        owned_indexes = self._state.get_shard(command).chunks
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
        return self._state.get_shard(request).compute_partial_sums(request, self.staging)

    async def _compact_uploads(self, _: Peer, command: workers.Compact) -> Empty:
        await self._state.get_shard(command).compact_uploads(command, self.staging)
        return Empty()

    async def _fold_batch(self, _: Peer, command: workers.Fold) -> Empty:
        await self._state.get_shard(command).fold_batch(command, self.staging)
        return Empty()

    async def _finalize_chunks(self, _: Peer, command: workers.Finalize) -> workers.FinalizeReply:
        shard = self._state.get_shard(command)
        return await self._finalizer.finalize_chunks(command, shard, self._aggregator)

    def _read_results(self, _: Peer, request: workers.ReadResults) -> AsyncIterator[Frame]:
        self._state.fence_command(request)
        return self._finalizer.stream.stream_frames(request)

    def _read_residuals(self, _: Peer, request: workers.ReadResiduals) -> AsyncIterator[Frame]:
        self._state.fence_command(request)
        return self._residuals.stream_frames(request)

    async def _verify_steps(self, _: Peer, command: workers.VerifySteps) -> ChunkIndexes:
        self._state.fence_command(command)
        return await self._verifier.verify_steps(command)

    async def _distribute_chunks(self, _: Peer, command: workers.Distribute) -> Empty:
        self._state.get_shard(command)
        self._distributor.start_download(command)
        return Empty()

    async def _store_backup(self, _: Peer, command: Command, frames: FrameReader) -> Empty:
        self._state.fence_command(command)
        while header := await frames.read_header():
            values = view_values(await frames.read_payload())
            self._accumulators.store_values(header.index, command.sequence_id, values)
        return Empty()

    async def _read_accumulators(
        self, _: Peer, request: workers.ReadAccumulators
    ) -> AsyncIterator[Frame]:
        self._state.fence_command(request)
        for index in request.chunk_indexes:
            chunk = self._layout.chunks[index]
            yield Frame(
                index,
                view_bytes(
                    self._accumulators.get_values(chunk, request.last_batch_ids[chunk.block])
                ),
            )

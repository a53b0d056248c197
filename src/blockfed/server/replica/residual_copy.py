"""Copies a committed version's residuals from the workers. See journal/late-residuals.md."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from dataclasses import dataclass, field

from blockfed.concurrency import cancel_tasks, run_all
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest, compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import ResidualReply, ResidualReport, StoreResiduals
from blockfed.protocol.rpc import FrameReader, Peer
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import READ_RESIDUALS, ReadResiduals, WorkerInfo
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.chunk_writer import ChunkWriter, open_chunk_writer
from blockfed.server.replica.packs import PackItem
from blockfed.server.replica.version_copy import download_payloads
from blockfed.transport.bulk_reader import BulkReader
from blockfed.transport.download import ChunkDownloader

POLL_SECONDS = 2
MAX_JOB_COUNT = 2  # the leader's copy after a commit, and its search for lost residuals
MAX_PARALLEL_BATCHES = 8  # which leaves threads for snapshots and a vote

logger = logging.getLogger(__name__)


@dataclass
class ResidualCopier:
    """Runs one job at a time, which continues after the coordinator stops waiting."""

    chunks: ChunkStore
    reader: BulkReader
    downloader: ChunkDownloader
    # Returns a version's residual digests once this replica retains it, or else raises.
    wait_for_version: Callable[[VersionId], Awaitable[Collection[Digest]]]
    wait_for_turn: Callable[[], Awaitable[object]]  # a vote has priority
    _jobs: dict[SequenceId, tuple[int, asyncio.Task[ResidualReport | RequestError]]] = field(
        default_factory=dict, init=False
    )  # with their version numbers
    _lock: asyncio.Lock = field(default_factory=asyncio.Lock, init=False)

    @property
    def is_copying(self) -> bool:
        return self._lock.locked()

    async def store_residuals(self, _: Peer, request: StoreResiduals) -> ResidualReply:
        if request.sequence_id not in self._jobs:
            if len(self._jobs) >= MAX_JOB_COUNT and request.sequence_id < min(self._jobs):
                raise RequestError(ErrorCode.STALE_COMMAND, "newer copies of residuals are running")
            task = asyncio.create_task(self._run_job(request))
            self._jobs[request.sequence_id] = request.version.number, task
            if len(self._jobs) > MAX_JOB_COUNT:
                self._jobs.pop(min(self._jobs))[1].cancel()
        _number, task = self._jobs[request.sequence_id]
        await asyncio.wait([task], timeout=POLL_SECONDS)
        if not task.done():
            return ResidualReply(report=None)
        if task.cancelled():
            raise RequestError(ErrorCode.STALE_COMMAND, "the copy of the residuals is superseded")
        if isinstance(result := task.result(), RequestError):
            raise result
        return ResidualReply(report=result)

    async def cancel_jobs(self, below_number: float) -> None:
        await cancel_tasks(task for number, task in self._jobs.values() if number < below_number)

    async def _run_job(self, request: StoreResiduals) -> ResidualReport | RequestError:
        try:
            digests = await self.wait_for_version(request.version)
            async with self._lock:
                return await self._copy_residuals(request, digests)
        except RequestError as error:
            return error
        except OSError as error:
            return RequestError(ErrorCode.STORAGE_FULL, f"cannot store residuals: {error}")

    async def _copy_residuals(
        self, request: StoreResiduals, digests: Collection[Digest]
    ) -> ResidualReport:
        """Make those of `digests` durable that a worker of `request`, or else a peer, has."""
        missing = set(await asyncio.to_thread(self.chunks.list_missing_digests, digests))
        failed_ids: set[str] = set()

        async def read_worker(worker: WorkerInfo, includes_copies: bool) -> None:
            read = ReadResiduals(
                sequence_id=request.sequence_id,
                worker_id=worker.worker_id,
                number=request.version.number,
                digests=tuple(sorted(missing)),
                includes_copies=includes_copies,
            )
            try:
                await self._read_residuals(worker, read, missing, writer)
            except RequestError as error:
                logger.info("cannot read the residuals of %s: %s", worker.address, error)
                failed_ids.add(worker.worker_id)

        async with open_chunk_writer(self.chunks, MAX_PARALLEL_BATCHES) as writer:
            for includes_copies in (False, True):  # so that each residual usually arrives once
                workers = [w for w in request.workers if missing and w.worker_id not in failed_ids]
                await run_all(read_worker(worker, includes_copies) for worker in workers)
            with contextlib.suppress(RequestError):
                await download_payloads(self.downloader, writer, dict.fromkeys(sorted(missing)))
        missing_digests = await asyncio.to_thread(self.chunks.list_missing_digests, digests)
        return ResidualReport(
            missing_digests=tuple(missing_digests), failed_worker_ids=tuple(sorted(failed_ids))
        )

    async def _read_residuals(
        self, worker: WorkerInfo, request: ReadResiduals, missing: set[Digest], writer: ChunkWriter
    ) -> None:
        async def parse_frames(frames: FrameReader) -> AsyncIterator[PackItem]:
            while (header := await frames.read_header()) and header.index < len(request.digests):
                digest, content = request.digests[header.index], await frames.read_payload()
                if compute_digest(content) != digest:
                    raise RequestError(ErrorCode.UNAVAILABLE, f"residual {digest} arrived corrupt")
                yield PackItem(digest, content)

        async def store_item(item: PackItem) -> None:
            if item.digest in missing:
                missing.remove(item.digest)
                await writer.add_item(item)
            await self.wait_for_turn()

        await self.reader.read_items(
            worker.address, READ_RESIDUALS, request, parse_frames, store_item
        )

"""Keeps the chunks of the retained and the candidate versions on this replica's disk.

Steps only save bytes, so no vote and no repair depends on one. A lossy step is stored. An exact one
is not, because it follows from the two revisions that it connects.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Collection, Mapping
from dataclasses import dataclass

from blockfed.concurrency import get_monotonic_time, run_all
from blockfed.model.layout import Chunk, Layout
from blockfed.model.manifest import StoredStep
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import Routing
from blockfed.server.coordinator.state.history import MissingRecordError
from blockfed.server.coordinator.state.records import ClusterState
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.history import History
from blockfed.server.replica.record_store import RecordStore
from blockfed.transport.download import ChunkDownloader, Revision, StoreChunk

MAX_PARALLEL_WRITES = 16  # concurrent syncs share one journal commit
MAX_PARALLEL_READS = 4
# Below this size, a switch of threads and a sync cost more than the chunk's bytes.
SMALL_CHUNK_BYTES = 64 << 10
SMALL_CHUNKS_PER_WRITE = 128
MAX_PARALLEL_SMALL_WRITES = 3  # more threads only contend for the GIL
RESERVATION_SECONDS = 6 * 3600  # for an operator to upload new blocks and commit them

logger = logging.getLogger(__name__)


class _VersionContent:
    """The digests of one version."""

    def __init__(self, layout: Layout, record: VersionRecord) -> None:
        layout = layout.select_extensions(record.manifest.extensions)
        self.chunk_digests = record.chunk_digests
        self.lossy_steps: dict[Digest, int] = {}  # the index of each one's chunk
        self.exact_steps: dict[Digest, tuple[StoredStep, Digest]] = {}  # with its result's digest
        for index, stored in record.manifest.index_chunks(layout).items():
            result_digest = stored.digest
            for step in reversed(stored.list_steps(layout.chunks[index])):
                if step.encoding.is_exact:
                    self.exact_steps.setdefault(step.digest, (step, result_digest))
                else:
                    self.lossy_steps[step.digest] = index
                result_digest = step.base_digest


@dataclass(frozen=True)
class _StoredBases:
    chunks: ChunkStore
    digests: set[Digest]  # listed in advance, because `has_base` runs on the event loop

    def has_base(self, chunk: Chunk, digest: Digest) -> bool:
        return digest in self.digests

    def read_base(self, chunk: Chunk, digest: Digest) -> memoryview | None:
        return self.chunks.read_base(digest)


class VersionStore:
    def __init__(
        self,
        layout: Layout,
        chunks: ChunkStore,
        records: RecordStore,
        history: History,
        downloader: ChunkDownloader,
    ) -> None:
        self.stored_version: int | None = None  # the latest whose chunks are all on this disk
        self._stored_numbers: set[int] = set()  # the retained and voted versions that are whole
        self._layout = layout
        self._chunks = chunks
        self._records = records
        self._history = history
        self._downloader = downloader
        self._candidates: dict[int, _VersionContent] = {}  # pinned until their number commits
        self._retained: dict[int, _VersionContent] = {}  # by version number
        self._reservations: dict[Digest, float] = {}  # when each expires
        # By the number of a retained version without a readable record: a superset of its chunks.
        self._protected_digests: dict[int, set[Digest]] = {}
        self._collection_lock = asyncio.Lock()

    async def reserve_chunks(self, digests: Collection[Digest]) -> None:
        """Keep `digests` for a limited time, although no version has them yet."""
        async with self._collection_lock:
            self._reservations |= dict.fromkeys(digests, get_monotonic_time() + RESERVATION_SECONDS)

    async def store_candidate(
        self, record: VersionRecord, routing: Routing | None, *, is_early: bool = False
    ) -> None:
        """Pin `record`, in place of an abandoned candidate, and sync all of it to the disk."""
        content = _VersionContent(self._layout, record)
        async with self._collection_lock:
            self._candidates[record.manifest.number] = content
        digests = record.chunk_digests
        missing_digests = await asyncio.to_thread(self._chunks.list_missing_digests, digests)
        # The chunks of held blocks are already here, and are read back while the others arrive.
        _, damaged_digests = await run_all(
            [
                self._copy_chunks(record, content, missing_digests, routing),
                self._find_damaged_chunks(() if is_early else digests.difference(missing_digests)),
            ]
        )
        if damaged_digests:
            await self._copy_chunks(record, content, damaged_digests, routing)
        if routing:  # no other replica may have the new steps that rebuilt no chunk here
            new_steps = set(content.lossy_steps).difference(
                *(retained.lossy_steps for retained in self._retained.values())
            )
            await self._copy_steps(
                {digest: routing.get_address(content.lossy_steps[digest]) for digest in new_steps}
            )
        await asyncio.to_thread(self._records.write_candidate, record)
        if not is_early:
            self._stored_numbers.add(record.manifest.number)

    def has_retained_versions(self, state: ClusterState) -> bool:
        """Return whether this disk has every version of `state`, apart from a copy in progress."""
        missing_numbers = set(state.retained_versions) - self._stored_numbers
        return self.stored_version is not None and missing_numbers <= {state.latest.number}

    async def synchronize_versions(
        self, state: ClusterState, skipped_number: int | None
    ) -> tuple[list[int], list[int]]:
        """Delete what `state` does not retain and copy what it does, newest first.

        Returns the versions that are still incomplete, and those whose record no answering replica
        has. A vote is copying `skipped_number`.
        """
        await self._history.load_chain(state.latest)
        retained, unreadable_numbers = {}, set[int]()
        for number in state.retained_versions:
            try:
                retained[number] = self._retained.get(number) or _VersionContent(
                    self._layout, await self._history.read_version(number)
                )
            except MissingRecordError:
                unreadable_numbers.add(number)
        self._retained = retained
        await self._protect_unknown_chunks(unreadable_numbers)
        await self._collect_garbage(state.latest.number)
        missing_numbers = await self._history.save_records(state.retained_versions)
        await asyncio.to_thread(
            self._records.remove_candidates, state.latest.number, missing_numbers
        )

        all_digests = set[Digest]().union(*(c.chunk_digests for c in self._retained.values()))
        missing_digests = await asyncio.to_thread(self._chunks.list_missing_digests, all_digests)
        self._stored_numbers = {
            n for n in self._stored_numbers if n in retained or n > state.latest.number
        }
        incomplete_numbers = []
        for number, content in sorted(self._retained.items(), reverse=True):
            if number == skipped_number:
                continue
            try:
                if digests := content.chunk_digests.intersection(missing_digests):
                    self._stored_numbers.discard(number)
                    record = await self._history.read_version(number)
                    await self._copy_chunks(record, content, digests, None)
                self._stored_numbers.add(number)
                self.stored_version = max(number, self.stored_version or 0)
            except RequestError as error:
                logger.warning("cannot copy version %d: %s", number, error)
                incomplete_numbers.append(number)
        if skipped_number is None:
            await self._copy_steps(
                {d: None for c in self._retained.values() for d in c.lossy_steps}
            )
        return incomplete_numbers, sorted({*unreadable_numbers, *missing_numbers})

    def find_exact_step(self, digest: Digest) -> tuple[StoredStep, Digest] | None:
        """Return the step `digest` and the digest of its result, if a stored version lists it."""
        for _, content in sorted((self._candidates | self._retained).items(), reverse=True):
            if entry := content.exact_steps.get(digest):
                return entry
        return None

    async def _protect_unknown_chunks(self, unreadable_numbers: set[int]) -> None:
        """Keep every chunk that was on this disk when each of these records was first unreadable.

        The read error may be temporary, or an operator may copy the record from a backup. Later
        chunks are collected as usual, so that a lost record does not fill the disk.
        """
        protected = {n: d for n, d in self._protected_digests.items() if n in unreadable_numbers}
        if new_numbers := unreadable_numbers - protected.keys():
            digests = set(await asyncio.to_thread(self._chunks.list_digests))
            protected |= dict.fromkeys(new_numbers, digests)
        self._protected_digests = protected

    async def _collect_garbage(self, latest_number: int) -> None:
        async with self._collection_lock:
            self._candidates = {n: c for n, c in self._candidates.items() if n > latest_number}
            now = get_monotonic_time()
            self._reservations = {d: end for d, end in self._reservations.items() if end > now}
            kept_digests = set(self._reservations).union(*self._protected_digests.values())
            for content in (*self._retained.values(), *self._candidates.values()):
                kept_digests.update(content.chunk_digests, content.lossy_steps)
            await asyncio.to_thread(self._chunks.remove_except, kept_digests)

    async def _find_damaged_chunks(self, digests: Collection[Digest]) -> list[Digest]:
        """Read `digests`, and return those that the chunk store now counts as missing."""
        unread_digests, damaged_digests = sorted(digests), []

        async def read_chunks() -> None:
            while unread_digests:
                digest = unread_digests.pop()
                read = asyncio.to_thread(self._chunks.read_chunk, digest, bypass_cache=True)
                if await read is None:
                    damaged_digests.append(digest)

        await run_all(read_chunks() for _ in range(MAX_PARALLEL_READS))
        return damaged_digests

    async def _copy_chunks(
        self,
        record: VersionRecord,
        content: _VersionContent,
        digests: Collection[Digest],
        routing: Routing | None,
    ) -> None:
        """Make the chunks `digests` of `record` durable. Without `routing`, a peer sends them."""
        bases = _StoredBases(
            self._chunks, await asyncio.to_thread(self._chunks.list_readable_digests)
        )
        missing_digests = set(digests) - bases.digests
        revisions, has_many_chunks = [], len(missing_digests) > SMALL_CHUNKS_PER_WRITE
        layout = self._layout.select_extensions(record.manifest.extensions)
        for index, stored in record.manifest.index_chunks(layout).items():
            chunk = layout.chunks[index]
            source, steps = (
                routing.get_address(index) if routing else None,
                stored.list_steps(chunk),
            )
            # A peer would read two chunks to recompute a step. Small bases take long to read.
            prefers_whole = source is None or (has_many_chunks and chunk.size < SMALL_CHUNK_BYTES)
            if prefers_whole and any(step.encoding.is_exact for step in steps):
                steps = ()
            revisions.append(Revision(stored.digest, source, chunk, steps))
            revisions += (Revision(digest, source) for digest in stored.optimizer_digests)
        async with self._write_chunks() as store_chunk:
            await self._downloader.download_revisions(
                (revision for revision in revisions if revision.digest in missing_digests),
                bases,
                store_chunk,
                kept_steps=content.lossy_steps,
                use_threads=True,
            )

    async def _copy_steps(self, sources: Mapping[Digest, Address | None]) -> None:
        """Store the missing steps of `sources` that are available. None stands for the peers."""
        if not sources:
            return
        if digests := await asyncio.to_thread(self._chunks.list_missing_digests, sources):
            async with self._write_chunks() as store_chunk:
                with contextlib.suppress(RequestError):
                    await self._downloader.download_chunks(
                        {digest: sources[digest] for digest in digests},
                        store_chunk,
                        use_replicas=None in sources.values(),
                    )

    @contextlib.asynccontextmanager
    async def _write_chunks(self) -> AsyncIterator[StoreChunk]:
        """Yield a function that starts a write. The chunks are durable once the block has ended."""
        writes: set[asyncio.Task[None]] = set()
        small_payloads: dict[Digest, memoryview] = {}
        turn_lock, small_write_slots = asyncio.Lock(), asyncio.Semaphore(MAX_PARALLEL_SMALL_WRITES)

        async def write_small_chunks(payloads: Mapping[Digest, memoryview]) -> None:
            async with small_write_slots:
                await asyncio.to_thread(self._chunks.write_small_chunks, payloads)

        def flush_small_chunks() -> None:
            if small_payloads:
                writes.add(asyncio.create_task(write_small_chunks(small_payloads.copy())))
                small_payloads.clear()

        async def store_chunk(digest: Digest, payload: memoryview) -> None:
            is_small = len(payload) < SMALL_CHUNK_BYTES
            if is_small:
                small_payloads[digest] = payload
                if len(small_payloads) < SMALL_CHUNKS_PER_WRITE:
                    return
            # A loop iteration admits only a few sites' calls, so it must not serve every stream.
            async with turn_lock:
                await asyncio.sleep(0)
            while len(writes) >= MAX_PARALLEL_WRITES:
                finished, _ = await asyncio.wait(writes, return_when=asyncio.FIRST_COMPLETED)
                writes.difference_update(finished)
                await asyncio.gather(*finished)
            if is_small:
                flush_small_chunks()
            else:
                write = asyncio.to_thread(self._chunks.write_chunk, digest, payload)
                writes.add(asyncio.create_task(write))

        try:
            yield store_chunk
        finally:
            flush_small_chunks()
            await asyncio.gather(*writes, return_exceptions=True)  # must not mask a cancellation
        await asyncio.gather(*writes)
        await asyncio.to_thread(self._chunks.sync_chunks)

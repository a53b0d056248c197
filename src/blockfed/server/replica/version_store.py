"""Keeps the chunks of the retained and the candidate versions on this replica's disk."""

import asyncio
import logging
from collections.abc import Collection, Mapping

from blockfed.concurrency import run_all
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Address
from blockfed.server.coordinator.state import ClusterState
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.history import History
from blockfed.server.replica.record_store import RecordStore
from blockfed.transport.download import ChunkDownloader

MAX_PARALLEL_WRITES = 16  # concurrent syncs share one journal commit
MAX_PARALLEL_READS = 4

logger = logging.getLogger(__name__)


class VersionStore:
    def __init__(
        self,
        chunks: ChunkStore,
        records: RecordStore,
        history: History,
        downloader: ChunkDownloader,
    ) -> None:
        self.stored_version: int | None = None  # the latest whose chunks are all on this disk
        self._chunks = chunks
        self._records = records
        self._history = history
        self._downloader = downloader
        self._candidates: dict[int, VersionRecord] = {}  # pinned until their number commits
        self._retained_digests: dict[int, frozenset[Digest]] = {}  # by version number
        self._collection_lock = asyncio.Lock()

    async def store_candidate(
        self, record: VersionRecord, sources: Mapping[Digest, Address]
    ) -> None:
        """Pin `record`, in place of an abandoned candidate, and sync all of it to the disk."""
        async with self._collection_lock:
            self._candidates[record.manifest.number] = record
        digests = record.chunk_digests
        missing_digests = await asyncio.to_thread(self._chunks.list_missing_digests, digests)
        # The chunks of held blocks are already here, and are read back while the others arrive.
        _, damaged_digests = await run_all(
            [
                self._copy_chunks(missing_digests, sources),
                self._find_damaged_chunks(digests.difference(missing_digests)),
            ]
        )
        if damaged_digests:
            await self._copy_chunks(damaged_digests, sources)
        await asyncio.to_thread(self._records.write_candidate, record)

    async def synchronize_versions(
        self, state: ClusterState, skipped_number: int | None
    ) -> list[int]:
        """Delete what `state` does not retain and copy what it does, newest first.

        Returns the versions that are still incomplete. A vote is copying `skipped_number`.
        """
        await self._history.load_chain(state.latest)
        self._retained_digests = {
            number: self._retained_digests.get(number)
            or (await self._history.read_version(number)).chunk_digests
            for number in state.retained_versions
        }
        await self._collect_garbage(state.latest.number)
        await self._history.save_records()
        await asyncio.to_thread(self._records.remove_candidates, state.latest.number)

        all_digests = frozenset[Digest]().union(*self._retained_digests.values())
        missing_digests = await asyncio.to_thread(self._chunks.list_missing_digests, all_digests)
        incomplete_numbers = []
        for number, digests in sorted(self._retained_digests.items(), reverse=True):
            if number == skipped_number:
                continue
            try:
                if not digests.isdisjoint(missing_digests):
                    await self._copy_chunks(digests, {})
                self.stored_version = max(number, self.stored_version or 0)
            except RequestError as error:
                logger.warning("cannot copy version %d: %s", number, error)
                incomplete_numbers.append(number)
        return incomplete_numbers

    async def _collect_garbage(self, latest_number: int) -> None:
        async with self._collection_lock:
            self._candidates = {n: c for n, c in self._candidates.items() if n > latest_number}
            kept_digests = frozenset[Digest]().union(
                *self._retained_digests.values(),
                *(candidate.chunk_digests for candidate in self._candidates.values()),
            )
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
        self, digests: Collection[Digest], sources: Mapping[Digest, Address]
    ) -> None:
        """Make every chunk of `digests` durable. Those without a source come from a peer."""
        missing_digests = await asyncio.to_thread(self._chunks.list_missing_digests, digests)
        writes: set[asyncio.Task[None]] = set()
        turn_lock = asyncio.Lock()

        async def store_chunk(digest: Digest, payload: memoryview) -> None:
            # A loop iteration admits only a few sites' calls, so it must not serve every stream.
            async with turn_lock:
                await asyncio.sleep(0)
            while len(writes) >= MAX_PARALLEL_WRITES:
                finished, _ = await asyncio.wait(writes, return_when=asyncio.FIRST_COMPLETED)
                writes.difference_update(finished)
                await asyncio.gather(*finished)
            writes.add(
                asyncio.create_task(asyncio.to_thread(self._chunks.write_chunk, digest, payload))
            )

        try:
            await self._downloader.download_chunks(
                {d: sources.get(d) for d in missing_digests}, store_chunk
            )
        finally:
            await asyncio.gather(*writes, return_exceptions=True)  # must not mask a cancellation
        await asyncio.gather(*writes)
        await asyncio.to_thread(self._chunks.sync_chunks)

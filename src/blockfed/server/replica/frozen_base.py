"""Keeps the frozen base on this replica's disk. A vote rereads only the files that have changed."""

import asyncio
import errno
from collections.abc import Collection, Iterable
from functools import partial

from blockfed.model.record import Digest
from blockfed.model.schema import Schema
from blockfed.server.replica.chunk_store import ChunkStore, DiskCheck
from blockfed.server.replica.chunk_writer import open_chunk_writer
from blockfed.server.replica.packs import PackItem
from blockfed.server.replica.version_copy import download_payloads
from blockfed.transport.download import ChunkDownloader

MAX_PARALLEL_CHUNKS = 2  # a server returns no freed memory


class FrozenBaseStore:
    def __init__(self, schema: Schema, chunks: ChunkStore, downloader: ChunkDownloader) -> None:
        self.digests = schema.frozen_digests
        self.is_verified = not self.digests  # as of the last call of `verify_chunks`
        self._chunk_bytes = schema.chunk_bytes
        self._chunks = chunks
        self._downloader = downloader
        self._unverified = set(self.digests)  # not read by this process, or lost since
        self._corrupt_count = chunks.corrupt_count  # at the last scan
        self._change_times: dict[Digest, int] = {}  # of each chunk's file, before its last read
        self._lock = asyncio.Lock()

    async def verify_chunks(self, *, scans_directory: bool = False) -> None:
        """Return once this process has synced and read each chunk, and knows of no later damage.

        Damaged chunks are copied from the peers. `scans_directory` also finds deleted packs.
        """
        if not self.digests:
            return
        async with self._lock:
            times = await asyncio.to_thread(self._chunks.read_change_times, self.digests)
            if changed := {digest for digest, _ in self._change_times.items() - times.items()}:
                self._unverified |= changed
                self.is_verified = False
            is_due = scans_directory or not self.is_verified
            while is_due or self._corrupt_count != self._chunks.corrupt_count:
                count, is_due = self._chunks.corrupt_count, False
                if lost := await asyncio.to_thread(self._chunks.list_missing_digests, self.digests):
                    self._unverified.update(lost)
                    self.is_verified = False
                self._corrupt_count = count
                if not self.is_verified:
                    await self._repair_chunks()

    async def _repair_chunks(self) -> None:
        if missing := await self._read_unverified_chunks():
            async with open_chunk_writer(
                self._chunks, MAX_PARALLEL_CHUNKS, uses_packs=False
            ) as writer:
                await download_payloads(self._downloader, writer, dict.fromkeys(missing))
            if missing := await self._read_unverified_chunks():
                raise OSError(errno.EIO, f"chunk {min(missing)} is damaged again after its repair")
        await asyncio.to_thread(self._chunks.sync_chunks)
        self.is_verified = True

    async def _read_unverified_chunks(self) -> Collection[Digest]:
        """Return those that the disk does not have intact."""
        check = DiskCheck()

        def read_chunk(digest: Digest) -> Iterable[PackItem]:
            self._change_times.pop(digest, None)
            times = self._chunks.read_change_times([digest])
            if self._chunks.read_chunk(digest, check) is not None:
                self._change_times.update(times)
                self._unverified.discard(digest)
            return ()

        async with open_chunk_writer(self._chunks, MAX_PARALLEL_CHUNKS, uses_packs=False) as writer:
            for digest in sorted(self._unverified):
                await writer.start_job(partial(read_chunk, digest), self._chunk_bytes)
        return sorted(self._unverified)

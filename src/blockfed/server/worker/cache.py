"""Committed and candidate chunks, by digest. What is missing is read from a replica."""

import asyncio
import logging
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from typing import NamedTuple

from blockfed.codec.kernels import fold_payloads, view_bytes, view_values
from blockfed.concurrency import Signal
from blockfed.model.codec import Payload
from blockfed.model.layout import Layout
from blockfed.model.manifest import StoredChunk
from blockfed.model.record import Digest, compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import DeferrableFrame, Frame
from blockfed.transport.download import ChunkDownloader

MIN_UNPINNED_BYTES = 64 << 20
CHUNKS_PER_READ = 16
CHUNKS_PER_STREAM_READ = 4  # each stream may have this many queued when the throttle starts

logger = logging.getLogger(__name__)


class DeferredChunk(NamedTuple):
    """A candidate's values, which take no memory while their base is pinned."""

    base: memoryview
    step: Payload

    def compute_values(self) -> memoryview:
        return view_bytes(fold_payloads(view_values(self.base), [(self.step, 1)]))


class ChunkCache:
    """Pinned chunks are the worker's shard. Others are kept within a budget, oldest out first."""

    def __init__(self, downloader: ChunkDownloader) -> None:
        self._downloader = downloader
        # Many sites miss the same chunk at once. The shard never waits for readers of old versions.
        self._pinned_lock, self._unpinned_lock = asyncio.Lock(), asyncio.Lock()
        self._pinned: dict[Digest, memoryview | DeferredChunk | None] = {}
        self._state_digests: list[Digest] = []
        self._unpinned: dict[Digest, memoryview] = {}
        self._unpinned_bytes = 0
        self._unpinned_budget = MIN_UNPINNED_BYTES
        self._chunks: Mapping[int, StoredChunk] = {}
        self._successors: Mapping[int, StoredChunk] = {}  # of `_chunks`, from other groups
        self._expected_digests: set[Digest] = set()  # of those; a reader waits for their arrival
        self._arrived = Signal()

    def pin_chunks(self, layout: Layout, chunks: Mapping[int, StoredChunk]) -> None:
        """Make `chunks`, with their optimizer state and their last step, the only pinned ones.

        An unchanged chunk keeps its successor, so that a commit copies no early candidate again.
        """
        self._successors = {
            i: stored
            for i, stored in self._successors.items()
            if chunks.get(i) == self._chunks.get(i)
        }
        self._chunks = chunks
        required = (d for stored in chunks.values() for d in stored.required_digests)
        residuals = filter(None, (stored.residual_digest for stored in chunks.values()))
        self._state_digests = list(dict.fromkeys([*required, *residuals]))
        digests = [*_list_digests(layout, chunks), *_list_digests(layout, self._successors)]
        self._pinned = {digest: self._get_entry(digest) for digest in digests}
        # About what sites ask of it as the alternate of other workers, and when they are late.
        shard = (layout.chunks[index] for index in chunks)
        sizes = (min(c.size, 2 * c.get_payload_size(c.step_encoding)) for c in shard)
        self._unpinned_budget = max(MIN_UNPINNED_BYTES, sum(sizes))

    def add_pinned_chunks(self, payloads: Mapping[Digest, memoryview | DeferredChunk]) -> None:
        self._pinned.update(payloads)

    async def compute_deferred_chunks(self) -> None:
        """Replace the shard's deferred chunks one at a time, each of which frees its base."""
        for digest in self._state_digests:
            if isinstance(entry := self._pinned.get(digest), DeferredChunk):
                self._pinned[digest] = entry.compute_values()
                await asyncio.sleep(0)

    async def discard_corrupt_chunks(self) -> None:
        """Hash the shard's state, so that a replica replaces what has changed in memory."""
        for digest in self._state_digests:
            if (payload := self._get_payload(digest)) is not None:
                if compute_digest(payload) != digest:
                    logger.error("chunk %s was corrupt in this worker's memory", digest)
                    self._unpinned_bytes -= len(self._unpinned.pop(digest, b""))
                    if digest in self._pinned:
                        self._pinned[digest] = None
                await asyncio.sleep(0)

    def expect_chunks(self, layout: Layout, chunks: Mapping[int, StoredChunk]) -> None:
        """Pin `chunks` too. Until `stop_expecting`, their readers wait for `store_payload`."""
        self._successors = chunks
        self._pinned |= {d: self._get_entry(d) for d in _list_digests(layout, chunks)}
        self.stop_expecting()
        for index, stored in chunks.items():
            digests = list(stored.state_digests)
            if not self.has_payload(stored.digest):
                digests += (step.digest for step in stored.list_steps(layout.chunks[index])[-1:])
            self._expected_digests.update(d for d in digests if not self.has_payload(d))

    def stop_expecting(self) -> None:
        self._expected_digests.clear()
        self._arrived.notify()

    def has_payload(self, digest: Digest) -> bool:
        return self._get_entry(digest) is not None

    def list_missing_digests(self) -> list[Digest]:
        """Steps are read only on demand, because no replica needs to have them.

        Residuals are last, because the replicas may not have them yet.
        """
        return [d for d in self._state_digests if self._pinned[d] is None]

    async def load_chunks(
        self, digests: Sequence[Digest], *, use_majority: bool = False
    ) -> dict[Digest, memoryview]:
        """Return the chunks of `digests` that this worker or some replica has.

        With `use_majority`, only a majority of the replicas is asked.
        """
        payloads: dict[Digest, memoryview] = {}

        def find_missing() -> list[Digest]:
            payloads.update(
                (d, payload) for d in digests if (payload := self._get_payload(d)) is not None
            )
            return [digest for digest in digests if digest not in payloads]

        async def store_chunk(digest: Digest, payload: memoryview) -> None:
            payloads[digest] = payload
            self.store_payload(digest, payload)

        if missing := find_missing():
            is_pinned = self._pinned.keys() >= set(missing)
            async with self._pinned_lock if is_pinned else self._unpinned_lock:
                try:
                    if (missing := find_missing()) and use_majority:
                        await self._downloader.download_from_majority(missing, store_chunk)
                    elif missing:
                        await self._downloader.download_chunks(dict.fromkeys(missing), store_chunk)
                except RequestError as error:
                    if error.code is not ErrorCode.NOT_FOUND:
                        raise RequestError(ErrorCode.UNAVAILABLE, str(error)) from None
        return payloads

    async def stream_frames(self, digests: Sequence[Digest]) -> AsyncIterator[Frame]:
        loaded: dict[Digest, memoryview] = {}
        loaded_end = 0  # `loaded` has what exists of the missing chunks before this index
        for index, digest in enumerate(digests):
            while digest in self._expected_digests:
                await self._arrived.wait()
            if (payload := self._get_payload(digest)) is None:
                if index >= loaded_end:
                    loaded_end = index + CHUNKS_PER_STREAM_READ
                    page = [d for d in digests[index:loaded_end] if d not in self._expected_digests]
                    # A reader asks every replica itself for a whole chunk that is omitted here.
                    loaded = await self.load_chunks(page, use_majority=True)
                payload = loaded.get(digest)
            if payload is not None:
                may_wait = index + 1 < len(digests) and not self.has_payload(digests[index + 1])
                yield (Frame if may_wait else DeferrableFrame)(index, payload)

    def _get_payload(self, digest: Digest) -> memoryview | None:
        entry = self._get_entry(digest)
        return entry.compute_values() if isinstance(entry, DeferredChunk) else entry

    def _get_entry(self, digest: Digest) -> memoryview | DeferredChunk | None:
        payload = self._pinned.get(digest)
        return self._unpinned.get(digest) if payload is None else payload

    def store_payload(self, digest: Digest, payload: memoryview) -> None:
        if digest in self._expected_digests:
            self._expected_digests.remove(digest)
            self._arrived.notify()
        if digest in self._pinned:
            self._pinned[digest] = payload
        elif digest not in self._unpinned:
            self._unpinned[digest] = payload
            self._unpinned_bytes += len(payload)
            while self._unpinned_bytes > self._unpinned_budget:
                self._unpinned_bytes -= len(self._unpinned.pop(next(iter(self._unpinned))))


def _list_digests(layout: Layout, chunks: Mapping[int, StoredChunk]) -> Iterator[Digest]:
    for index, stored in chunks.items():
        yield from stored.state_digests
        yield from (step.digest for step in stored.list_steps(layout.chunks[index])[-1:])

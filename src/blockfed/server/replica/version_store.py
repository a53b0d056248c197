"""Keeps the chunks of the retained and the candidate versions on this replica's disk.

The chunk store keeps the steps that rebuild those chunks. Other steps only save bytes in downloads:
a recent lossy one is stored, and an exact one is recomputed from the revisions that it connects.

While a retained version's record is unreadable, each replica keeps all chunks that it had when it
noticed that, or at its last start: they may be that version's.
"""

import asyncio
import contextlib
import itertools
import logging
import math
from collections.abc import Awaitable, Callable, Collection, Container, Iterable, Iterator, Mapping
from functools import partial

from blockfed.concurrency import get_monotonic_time, run_all
from blockfed.model.layout import Layout
from blockfed.model.manifest import StoredStep, VersionId
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import RequestError
from blockfed.protocol.replicas import CopyResults
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import Routing
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.state.history import MissingRecordError
from blockfed.server.replica.chunk_store import ChunkStore, DiskCheck
from blockfed.server.replica.chunk_writer import (
    SMALL_CHUNKS_PER_BATCH,
    is_small_chunk,
    open_chunk_writer,
)
from blockfed.server.replica.history import History
from blockfed.server.replica.packs import PackItem
from blockfed.server.replica.record_store import RecordStore
from blockfed.server.replica.result_copy import ResultCopy
from blockfed.server.replica.verified_bases import VerifiedBases
from blockfed.server.replica.version_copy import (
    NO_VOTE,
    ChunkRevision,
    VersionCopy,
    VoteInputs,
    download_payloads,
    list_revisions,
)
from blockfed.transport.bulk_reader import BulkReader
from blockfed.transport.download import ChunkDownloader

MAX_PARALLEL_SNAPSHOTS = 4  # which leaves threads for a vote
PARALLEL_VERIFICATION_COUNT = 2  # one reads while the other hashes
VERIFICATION_BATCH_BYTES = 8 << 20
RESERVATION_SECONDS = 6 * 3600  # for an operator to upload new blocks and commit them

logger = logging.getLogger(__name__)


class _VersionContent:
    """The digests of one version."""

    def __init__(self, layout: Layout, record: VersionRecord) -> None:
        layout = layout.select_extensions(record.manifest.extensions)
        self.chunk_digests = record.chunk_digests
        self.residual_digests = record.residual_digests  # kept if present
        self.large_digests: dict[int, Digest] = {}  # of the large chunks' values, by index
        self.lossy_steps: dict[Digest, int] = {}  # the index of each one's chunk
        self.exact_steps: dict[Digest, tuple[StoredStep, Digest]] = {}  # with its result's digest
        for index, stored in record.manifest.index_chunks(layout).items():
            result_digest = stored.digest
            if not is_small_chunk(layout.chunks[index].size):
                self.large_digests[index] = result_digest
            for step in reversed(stored.list_steps(layout.chunks[index])):
                if step.encoding.is_exact:
                    self.exact_steps.setdefault(step.digest, (step, result_digest))
                else:
                    self.lossy_steps[step.digest] = index
                result_digest = step.base_digest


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
        self._frozen_digests = layout.schema.frozen_digests
        self._chunks = chunks
        self._records = records
        self._history = history
        self._downloader = downloader
        self._candidates: dict[int, _VersionContent] = {}  # pinned until their number commits
        self._retained: dict[int, _VersionContent] = {}  # by version number
        self._reservations: dict[Digest, float] = {}  # when each expires
        # By the number of a retained version without a readable record: a superset of its chunks.
        self._protected_digests: dict[int, set[Digest]] = {}
        self._pinned_bases: dict[int, set[Digest]] = {}  # by the ID of a running copy
        self._repair_bases: set[Digest] = set()  # see `_protect_broken_chains`
        self._collection_lock = asyncio.Lock()
        self._archived_numbers: set[int] = set()  # retained for long, and no longer recent
        self._recent_lossy_steps: set[Digest] = set()  # of the other retained versions
        self._retained_digests: set[Digest] = set()  # those steps, and every retained chunk
        self._first_number = math.inf  # older versions got their snapshots before this process
        # Each version whose due snapshots are written, and whether it was archived by then.
        self._snapshotted_versions: set[tuple[int, bool]] = set()
        self._snapshotted_corrupt_count = 0  # the store's, when the archived ones were checked
        self._compacted_number: int | None = None  # the latest version at the last compaction
        self._bases = VerifiedBases(chunks, -1, {})
        self._result_copy: ResultCopy | None = None  # for the candidate that follows `_bases`

    async def reserve_chunks(self, digests: Collection[Digest]) -> None:
        """Keep `digests` for a limited time, although no version has them yet."""
        async with self._collection_lock:
            self._reservations |= dict.fromkeys(digests, get_monotonic_time() + RESERVATION_SECONDS)

    async def start_result_copy(self, request: CopyResults, reader: BulkReader) -> None:
        """Start to copy the new steps of the large chunks whose base is verified."""
        previous, self._result_copy, bases = self._result_copy, None, self._bases
        sources = [
            source.replace(chunk_indexes=indexes)
            for source in request.sources
            if (indexes := tuple(filter(bases.has_large_chunk, source.chunk_indexes)))
        ]
        if sources and bases.version_number == request.number - 1:
            self._result_copy = ResultCopy(self._chunks, reader, request.sequence_id, sources)
        if previous:
            await previous.cancel_copy()

    async def cancel_result_copy(self) -> None:
        copy, self._result_copy = self._result_copy, None
        if copy:
            await copy.cancel_copy()

    async def store_candidate(
        self,
        record: VersionRecord,
        routing: Routing | None,
        *,
        is_early: bool = False,
        verified_indexes: Iterable[int] = (),
        late_residual_indexes: Collection[int] = (),
    ) -> None:
        """Pin `record`, in place of an abandoned candidate, and sync all of it to the disk."""
        content = _VersionContent(self._layout, record)
        async with self._collection_lock:
            self._candidates[record.manifest.number] = content
        bases, result_copy, chains = self._bases, self._result_copy, {}
        if routing and bases.version_number == record.manifest.number - 1:
            chains = await asyncio.to_thread(bases.select_unchanged_chains)
        vote = VoteInputs(not is_early, chains, frozenset(verified_indexes), result_copy)
        digests = record.chunk_digests | (record.residual_digests if routing else frozenset())
        if late_residual_indexes:
            chunks = record.manifest.index_chunks(self._layout)
            for index in late_residual_indexes:
                chunks[index] = chunks[index].replace(residual_digest=None)
            digests = frozenset(d for stored in chunks.values() for d in stored.state_digests)
        await self._copy_chunks(record, digests, routing, vote)
        if self._result_copy is result_copy:  # a later vote reads its files back
            self._result_copy = None
        if routing:  # no other replica may have the new steps that rebuilt no chunk here
            new_steps = content.lossy_steps.keys() - self._recent_lossy_steps
            await self._copy_steps(
                {digest: routing.get_address(content.lossy_steps[digest]) for digest in new_steps}
            )
        else:  # a restored version may lack residuals, whose loss the next round records
            await self._copy_steps(dict.fromkeys(record.residual_digests))
        await asyncio.to_thread(self._records.write_candidate, record)
        if not is_early:
            self._stored_numbers.add(record.manifest.number)

    def has_retained_versions(self, state: ClusterState) -> bool:
        """Return whether this disk has every version of `state`, apart from a copy in progress."""
        missing_numbers = set(state.retained_versions) - self._stored_numbers
        return self.stored_version is not None and missing_numbers <= {state.latest.number}

    async def synchronize_versions(
        self, state: ClusterState, skipped_number: int | None, *, copies_residuals: bool = True
    ) -> tuple[list[int], list[int]]:
        """Delete what `state` does not retain and copy what it does.

        Returns the versions that are still incomplete, and those whose record no answering replica
        has. A vote is copying `skipped_number`. With `copies_residuals`, the peers are asked for
        the latest version's residuals.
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
        self._set_retained_versions(retained, state.archived_versions - state.recent_versions)
        await self._protect_unknown_chunks(unreadable_numbers)
        await self._protect_broken_chains()
        await self._collect_garbage(state.latest.number)
        missing_numbers = await self._history.save_records(state.retained_versions)
        await asyncio.to_thread(
            self._records.remove_candidates, state.latest.number, missing_numbers
        )

        missing_digests = await asyncio.to_thread(
            self._chunks.list_missing_digests, self._retained_digests
        )
        self._stored_numbers = {
            n for n in self._stored_numbers if n in retained or n > state.latest.number
        }
        incomplete_numbers = []
        # The latest version is the most valuable. The others ascend, so that steps find their base.
        for number in sorted(retained, key=lambda n: (n != state.latest.number, n)):
            if number == skipped_number:
                continue
            try:
                if digests := retained[number].chunk_digests.intersection(missing_digests):
                    self._stored_numbers.discard(number)
                    record = await self._history.read_version(number)
                    await self._copy_chunks(record, digests, None)
                self._stored_numbers.add(number)
                self.stored_version = max(number, self.stored_version or 0)
            except RequestError as error:
                logger.warning("cannot copy version %d: %s", number, error)
                incomplete_numbers.append(number)
        if incomplete_numbers:  # the next call continues the chains from these
            await self._copy_steps(dict.fromkeys(self._repair_bases))
        if skipped_number is None:
            await self._copy_steps(
                dict.fromkeys(self._recent_lossy_steps.intersection(missing_digests))
            )
            if copies_residuals and (latest := retained.get(state.latest.number)):
                await self._copy_steps(dict.fromkeys(latest.residual_digests & {*missing_digests}))
        return sorted(incomplete_numbers)[::-1], sorted({*unreadable_numbers, *missing_numbers})

    async def compact_versions(self, latest_number: int) -> None:
        """Write the snapshots that votes have deferred, and reclaim the space that they free.

        An archived version is stored whole, which takes less space than its chains.
        This must not run at the same time as `synchronize_versions`.
        """
        self._first_number = min(self._first_number, latest_number)
        numbers = self._archived_numbers.union(n for n in self._retained if n >= self._first_number)
        versions = {(number, number in self._archived_numbers) for number in numbers}
        self._snapshotted_versions &= versions
        if self._chunks.corrupt_count != self._snapshotted_corrupt_count:  # a chain may replace one
            self._snapshotted_versions = {
                item for item in self._snapshotted_versions if not item[1]
            }
            self._snapshotted_corrupt_count = self._chunks.corrupt_count
        try:
            for number, is_archived in sorted(versions - self._snapshotted_versions, reverse=True):
                if number in self._stored_numbers:
                    if await self._write_snapshots(number, is_archived):
                        await self._collect_garbage(latest_number)
                    self._snapshotted_versions.add((number, is_archived))
        except OSError:
            await self.reclaim_space()
            raise
        is_new, self._compacted_number = latest_number != self._compacted_number, latest_number
        await asyncio.to_thread(self._chunks.compact_packs, int(is_new))

    async def verify_bases(self, wait_for_turn: Callable[[], Awaitable[object]]) -> None:
        """Read the latest version from the disk, so that the next vote does not have to.

        It starts after `compact_versions`, whose snapshots replace chains, and skips what this
        round has verified. `wait_for_turn` precedes each batch of reads.
        """
        if (number := self._compacted_number) is None or not (
            content := self._retained.get(number)
        ):
            return
        if self._bases.version_number != number:
            self._bases = VerifiedBases(self._chunks, number, content.large_digests)
            await self.cancel_result_copy()
        bases, check = self._bases, DiskCheck()
        digests = [*sorted(content.chunk_digests), *sorted(content.residual_digests)]
        digests = list(itertools.filterfalse(bases.has_digest, digests))
        batch_size = -(-VERIFICATION_BATCH_BYTES // self._layout.schema.chunk_bytes)
        batch_size = min(batch_size, SMALL_CHUNKS_PER_BATCH)
        starts = iter(range(0, len(digests), batch_size))

        async def verify_batches() -> None:
            for start in starts:
                await wait_for_turn()
                if number < self._history.highest_number:
                    return
                batch = digests[start : start + batch_size]
                await asyncio.to_thread(bases.verify_chunks, batch, check)

        await run_all(verify_batches() for _ in range(PARALLEL_VERIFICATION_COUNT))

    async def reclaim_space(self) -> None:
        """Compact the packs after a failed write, which they may have left no space for."""
        with contextlib.suppress(OSError):
            await asyncio.to_thread(self._chunks.compact_packs, 0)

    def get_residual_digests(self, version: VersionId) -> frozenset[Digest] | None:
        """Return None unless `version` is retained here, which protects its residuals."""
        is_committed = self._history.get_digest(version.number) == version.digest
        content = self._retained.get(version.number) if is_committed else None
        return content.residual_digests if content else None

    def find_exact_step(self, digest: Digest) -> tuple[StoredStep, Digest] | None:
        """Return the step `digest` and the digest of its result, if a stored version lists it."""
        for _, content in sorted((self._candidates | self._retained).items(), reverse=True):
            if entry := content.exact_steps.get(digest):
                return entry
        return None

    def _set_retained_versions(
        self, retained: dict[int, _VersionContent], archived_numbers: set[int]
    ) -> None:
        if (retained, archived_numbers) != (self._retained, self._archived_numbers):
            self._retained, self._archived_numbers = retained, archived_numbers
            steps = (retained[number].lossy_steps for number in retained.keys() - archived_numbers)
            chunks = (c.chunk_digests | c.residual_digests for c in retained.values())
            self._recent_lossy_steps = set[Digest]().union(*steps)
            self._retained_digests = self._recent_lossy_steps.union(*chunks)

    async def _write_snapshots(self, number: int, is_archived: bool) -> bool:
        """Return whether any snapshot of version `number` was due."""
        manifest, check = (await self._history.read_version(number)).manifest, DiskCheck()

        def is_due(revision: ChunkRevision) -> bool:
            step_count = len(self._chunks.find_chain(revision.digest)) - 1
            return step_count > 0 and (is_archived or revision.is_snapshot_due(step_count))

        def list_due_sizes() -> dict[Digest, int]:
            revisions = filter(is_due, list_revisions(self._layout, manifest))
            return {revision.digest: revision.chunk.size for revision in revisions}

        def read_snapshot(digest: Digest) -> Iterator[PackItem]:
            if (content := self._chunks.read_chunk(digest, check)) is not None:
                yield PackItem(digest, content)

        if sizes := await asyncio.to_thread(list_due_sizes):
            async with open_chunk_writer(self._chunks, MAX_PARALLEL_SNAPSHOTS) as writer:
                for digest, size in sizes.items():
                    await writer.start_job(partial(read_snapshot, digest), size)
        return bool(sizes)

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

    async def _protect_broken_chains(self) -> None:
        """After damage, keep the earlier revisions of each missing chunk.

        A peer whose chain is broken at an earlier step can continue its own from one of them.
        """
        bases = set[Digest]()
        if self._chunks.corrupt_count:
            list_missing = partial(self._chunks.list_missing_digests, self._retained_digests)
            missing_digests = set(await asyncio.to_thread(list_missing))
            for number, content in list(self._retained.items()):
                if missing_digests.isdisjoint(content.chunk_digests):
                    continue
                with contextlib.suppress(RequestError):  # an unreadable record stops no deletion
                    manifest = (await self._history.read_version(number)).manifest
                    for revision in list_revisions(self._layout, manifest):
                        if revision.digest in missing_digests:
                            bases.update(step.base_digest for step in revision.steps)
        self._repair_bases = bases

    async def _collect_garbage(self, latest_number: int) -> None:
        async with self._collection_lock:
            self._candidates = {n: c for n, c in self._candidates.items() if n > latest_number}
            now = get_monotonic_time()
            self._reservations = {d: end for d, end in self._reservations.items() if end > now}
            kept_digests = self._retained_digests.union(
                self._frozen_digests,
                self._reservations,
                self._repair_bases,
                *self._protected_digests.values(),
                *self._pinned_bases.values(),
            )
            if self._result_copy and self._bases.version_number >= latest_number:
                kept_digests |= self._result_copy.digests
            for content in self._candidates.values():
                kept_digests.update(
                    content.chunk_digests, content.residual_digests, content.lossy_steps
                )
            contents = (*self._retained.values(), *self._candidates.values())
            optional_digests = itertools.chain(
                self._reservations.copy(),
                self._repair_bases,
                set(self._result_copy.digests if self._result_copy else ()),
                *(content.lossy_steps for content in contents),
                *(content.residual_digests for content in contents),
            )
            await asyncio.to_thread(self._chunks.remove_except, kept_digests, optional_digests)

    async def _copy_chunks(
        self,
        record: VersionRecord,
        digests: Container[Digest],
        routing: Routing | None,
        vote: VoteInputs = NO_VOTE,
    ) -> None:
        """Make the chunks `digests` of `record` durable. Without `routing`, a peer sends them."""
        all_revisions = list_revisions(self._layout, record.manifest)
        revisions = {r.digest: r for r in all_revisions if r.digest in digests}.values()
        copy = VersionCopy(self._chunks, self._downloader, revisions, routing, vote)
        async with self._collection_lock:
            self._pinned_bases[id(copy)] = {s.base_digest for r in revisions for s in r.steps}
        try:
            await copy.store_revisions()
        finally:
            del self._pinned_bases[id(copy)]

    async def _copy_steps(self, sources: Mapping[Digest, Address | None]) -> None:
        """Store the available payloads among the missing `sources`. None means the peers."""

        def select_missing() -> dict[Digest, Address | None]:
            return {d: sources[d] for d in sorted(sources) if not self._chunks.find_chain(d)}

        if sources and (missing := await asyncio.to_thread(select_missing)):
            async with open_chunk_writer(self._chunks) as writer:
                with contextlib.suppress(RequestError):
                    await download_payloads(
                        self._downloader, writer, missing, use_replicas=None in missing.values()
                    )

"""Brings the chunks of one version onto this replica's disk, as steps or whole.

A revision that is stored whole is a snapshot. See journal/packs.md for the choices.

A chain has at most 8 steps, of at most about the chunk's size together: 7 with int4, 3 with int8,
and 1 if lossless. Chunks take turns to get their snapshot, after the commit. A version that
outlasts the recent ones is stored whole. Damage to a chain affects its later revisions, until the
replica has copied the first of them from a peer.

A vote syncs only the new step. If a second worker rebuilds the chunk's digest, and this replica has
verified the base from its disk in the open round, that is all. Otherwise the vote reads the chain
from the disk, adds the step and compares the digest. Optimizer state is always whole.
"""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from blockfed.codec.steps import select_chain
from blockfed.concurrency import run_all
from blockfed.model.capacity import MAX_STEPS_PER_CHUNK
from blockfed.model.codec import Payload
from blockfed.model.layout import Chunk, Layout
from blockfed.model.manifest import Manifest, StoredStep
from blockfed.model.record import Digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import Routing
from blockfed.server.replica.chunk_store import ChunkStore, DiskCheck
from blockfed.server.replica.chunk_writer import (
    SMALL_CHUNKS_PER_BATCH,
    ChunkWriter,
    is_small_chunk,
    open_chunk_writer,
)
from blockfed.server.replica.pack_index import Chain
from blockfed.server.replica.packs import Extent, PackItem, StepLink
from blockfed.server.replica.result_copy import ResultCopy
from blockfed.transport.download import ChunkDownloader


class ChunkRevision(NamedTuple):
    """A chunk's values or one of its optimizer states, in one version."""

    digest: Digest
    chunk: Chunk
    steps: Sequence[StoredStep] = ()
    block_revision: int = 0

    @property
    def last_link(self) -> StepLink:
        return StepLink(self.steps[-1].encoding, self.steps[-1].base_digest, self.digest)

    @property
    def snapshot_period(self) -> int:
        """The most steps like the last one that together have no more bytes than the chunk.

        An exact step is rarely small, and can be deleted once its result has a snapshot.
        """
        if not self.steps or self.steps[-1].encoding.is_exact:
            return 1
        return max(1, min(self.chunk.size // self.steps[-1].size, MAX_STEPS_PER_CHUNK))

    def is_snapshot_due(self, step_count: int) -> bool:
        """Chunks take turns, so that every version writes and every vote reads equally much."""
        period = self.snapshot_period
        return step_count >= period or (self.block_revision + self.chunk.index) % period == 0

    def needs_snapshot_in_vote(self, step_count: int) -> bool:
        """A large chunk's snapshot follows the commit, unless the last one is overdue."""
        if is_small_chunk(self.chunk.size):
            return self.is_snapshot_due(step_count)
        return step_count > self.snapshot_period


def list_revisions(layout: Layout, manifest: Manifest) -> Iterator[ChunkRevision]:
    layout = layout.select_extensions(manifest.extensions)
    for index, stored in manifest.index_chunks(layout).items():
        chunk = layout.chunks[index]
        yield from (ChunkRevision(digest, chunk) for digest in stored.state_digests[1:])
        revision = manifest.blocks[chunk.block].revision
        yield ChunkRevision(stored.digest, chunk, stored.list_steps(chunk), revision)


async def download_payloads(
    downloader: ChunkDownloader,
    writer: ChunkWriter,
    sources: Mapping[Digest, Address | None],
    *,
    use_replicas: bool = True,
) -> None:
    """Store each of `sources` as it arrives. None stands for the peers."""

    async def store_payload(digest: Digest, content: memoryview) -> None:
        await writer.start_job(lambda: [PackItem(digest, content)], len(content))

    if sources:
        await downloader.download_chunks(sources, store_payload, use_replicas=use_replicas)


class VoteInputs(NamedTuple):
    """What the copy of a candidate may rely on."""

    # A commit waits, so snapshots are deferred, and unverified revisions are read from the disk.
    is_final: bool
    verified_chains: Mapping[Digest, Chain]  # of the parent version, from `VerifiedBases`
    verified_indexes: Container[int]  # as in `VoteRequest`
    result_copy: ResultCopy | None


NO_VOTE = VoteInputs(False, {}, (), None)


@dataclass
class _Rebuild:
    """A missing revision, and the steps that lead to it from a stored one."""

    revision: ChunkRevision
    steps: Sequence[StoredStep]
    writes_snapshot: bool
    is_verified: bool = False  # its base and its only step, so the step is stored unread
    contents: dict[Digest, memoryview] = field(default_factory=dict)  # of the received steps


@dataclass
class _Plan:
    # Stored revisions to read from the disk: only the given step, or else the whole chain.
    checks: list[tuple[ChunkRevision, Extent | None]] = field(default_factory=list)
    rebuilds: list[_Rebuild] = field(default_factory=list)
    downloads: list[ChunkRevision] = field(default_factory=list)


@dataclass
class VersionCopy:
    """One attempt. No garbage collection may remove a base of `revisions` while it runs."""

    chunks: ChunkStore
    downloader: ChunkDownloader
    revisions: Collection[ChunkRevision]  # with distinct digests
    routing: Routing | None  # None: the peers send everything
    vote: VoteInputs
    _check: DiskCheck = field(default_factory=DiskCheck, init=False)
    _intact_digests: set[Digest] = field(default_factory=set, init=False)
    _unreachable_sources: set[Address | None] = field(default_factory=set, init=False)
    _wrong_indexes: list[int] = field(default_factory=list, init=False)  # of chunks, by their step

    async def store_revisions(self) -> None:
        """Return once this disk durably rebuilds every revision."""
        if (result_copy := self.vote.result_copy) is None:
            await self._store_revisions(self.revisions)
            return

        def select_expected() -> dict[Digest, ChunkRevision]:
            return {
                r.digest: r
                for r in self.revisions
                if r.chunk.index in result_copy.chunk_indexes
                and (r.digest in result_copy.digests or not self.chunks.find_chain(r.digest))
            }

        async def store_expected() -> None:
            synced_files = await result_copy.wait_for_files()
            self._unreachable_sources |= result_copy.unreachable_sources
            await self._store_revisions(expected.values(), synced_files)

        expected = await asyncio.to_thread(select_expected)
        others = [revision for revision in self.revisions if revision.digest not in expected]
        await run_all([store_expected(), self._store_revisions(others)])

    async def _store_revisions(
        self, revisions: Collection[ChunkRevision], synced_files: Container[str] = ()
    ) -> None:
        """`synced_files` were written for this vote, so they are not read back."""
        plan = await asyncio.to_thread(self._plan_transfers, revisions, synced_files)
        async with open_chunk_writer(self.chunks) as writer:
            await run_all(
                [
                    self._download_steps(writer, plan.rebuilds),
                    self._download_snapshots(writer, plan.downloads),
                    self._verify_revisions(writer, plan.checks),
                ]
            )
        if self._wrong_indexes:
            detail = f"the step of chunk {min(self._wrong_indexes)} does not rebuild its digest"
            raise RequestError(ErrorCode.INTERNAL_ERROR, detail)
        attempted = (*(r for r, _ in plan.checks), *(rebuild.revision for rebuild in plan.rebuilds))
        if failed := [r for r in attempted if r.digest not in self._intact_digests]:
            async with open_chunk_writer(self.chunks) as writer:
                await self._download_snapshots(writer, failed)

    def _plan_transfers(
        self, revisions: Iterable[ChunkRevision], synced_files: Container[str]
    ) -> _Plan:
        plan, missing = _Plan(), []
        for revision in revisions:
            if revision.digest in self.vote.verified_chains or revision.digest in synced_files:
                continue
            if step := self._select_verified_step(revision):
                if not (extent := self._find_last_step(revision)):
                    plan.rebuilds.append(_Rebuild(revision, [step], False, is_verified=True))
                elif extent.file_name not in synced_files:
                    plan.checks.append((revision, extent))
            elif self.chunks.find_chain(revision.digest):
                plan.checks.append((revision, None))
            else:
                missing.append(revision)
        for revision in missing:
            if rebuild := self._plan_rebuild(revision, len(missing) > SMALL_CHUNKS_PER_BATCH):
                plan.rebuilds.append(rebuild)
            else:
                plan.downloads.append(revision)
        if not self.vote.is_final:
            plan.checks.clear()
        return plan

    def _select_verified_step(self, revision: ChunkRevision) -> StoredStep | None:
        """Return the last step of `revision`, if this replica may store it without a rebuild."""
        if revision.chunk.index not in self.vote.verified_indexes:
            return None
        steps = revision.steps[-1:]
        if not select_chain(steps, revision.chunk.size, self.vote.verified_chains.__contains__):
            return None
        step_count = len(self.vote.verified_chains[steps[0].base_digest])
        return None if revision.needs_snapshot_in_vote(step_count) else steps[0]

    def _plan_rebuild(self, revision: ChunkRevision, has_many_chunks: bool) -> _Rebuild | None:
        size, find_chain = revision.chunk.size, self.chunks.find_chain
        is_exact = all(step.encoding.is_exact for step in revision.steps)
        if is_exact and has_many_chunks and is_small_chunk(size):
            return None  # reading the bases would take longer than receiving the chunks
        if not (steps := select_chain(revision.steps, size, lambda d: bool(find_chain(d)))):
            return None
        step_count = len(find_chain(steps[0].base_digest)) - 1 + len(steps)
        if self.vote.is_final:
            writes_snapshot = revision.needs_snapshot_in_vote(step_count)
        else:
            writes_snapshot = revision.is_snapshot_due(step_count)
        if is_exact and writes_snapshot and self.routing is None:
            return None  # a peer would read two chunks to recompute the step
        return _Rebuild(revision, steps, writes_snapshot)

    async def _verify_revisions(
        self, writer: ChunkWriter, checks: list[tuple[ChunkRevision, Extent | None]]
    ) -> None:
        def verify_step(revision: ChunkRevision, step: Extent) -> Iterable[PackItem]:
            if self.chunks.verify_extent(step, self._check):
                self._intact_digests.add(revision.digest)
            return ()

        def verify_chain(revision: ChunkRevision) -> Iterable[PackItem]:
            step = self._find_last_step(revision)
            if self.chunks.read_chunk(revision.digest, self._check) is not None:
                self._intact_digests.add(revision.digest)
            elif step and self.chunks.verify_extent(step, self._check):
                self._record_mismatch(revision)
            return ()

        for revision, step in checks:
            job = partial(verify_step, revision, step) if step else partial(verify_chain, revision)
            await writer.start_job(job, revision.chunk.size)

    def _find_last_step(self, revision: ChunkRevision) -> Extent | None:
        if not revision.steps:
            return None
        return self.chunks.find_step(revision.steps[-1].digest, revision.last_link)

    def _record_mismatch(self, revision: ChunkRevision) -> None:
        """The last step is intact, but gave another digest. Over an intact base, it is wrong."""
        if self.routing and self.chunks.read_chunk(revision.steps[-1].base_digest, self._check):
            self._wrong_indexes.append(revision.chunk.index)

    async def _download_steps(self, writer: ChunkWriter, rebuilds: list[_Rebuild]) -> None:
        waiting: dict[Digest, list[_Rebuild]] = defaultdict(list)  # by the digest of a step
        for rebuild in rebuilds:
            for digest in dict.fromkeys(step.digest for step in rebuild.steps):
                waiting[digest].append(rebuild)

        async def receive_step(digest: Digest, content: memoryview) -> None:
            for rebuild in waiting.pop(digest, ()):
                rebuild.contents[digest] = content
                if rebuild.is_verified:
                    link = rebuild.revision.last_link
                    self._intact_digests.add(link.result_digest)
                    await writer.add_item(PackItem(digest, rebuild.contents.pop(digest), link))
                elif all(step.digest in rebuild.contents for step in rebuild.steps):
                    job = partial(self._rebuild_revision, rebuild)
                    await writer.start_job(job, rebuild.revision.chunk.size)

        if not (sources := {d: self._get_source(r[0].revision) for d, r in waiting.items()}):
            return
        try:
            await self.downloader.download_chunks(
                sources, receive_step, use_replicas=self.routing is None
            )
        except RequestError as error:
            if error.code is ErrorCode.UNREACHABLE:  # which must not cost a second timeout
                self._unreachable_sources |= {sources[digest] for digest in waiting}

    def _rebuild_revision(self, rebuild: _Rebuild) -> Iterator[PackItem]:
        """Yield what to store, if the disk's base plus the received steps has the right digest."""
        (digest, chunk, *_), steps = rebuild.revision, rebuild.steps
        contents, rebuild.contents = rebuild.contents, {}
        payloads = [Payload(s.encoding, chunk.value_count, contents[s.digest]) for s in steps]
        content = self.chunks.rebuild_chunk(steps[0].base_digest, payloads, digest, self._check)
        if content is None:
            if len(steps) == 1:
                self._record_mismatch(rebuild.revision)
            return
        self._intact_digests.add(digest)
        if rebuild.writes_snapshot:
            yield PackItem(digest, content)
        results = [*(step.base_digest for step in steps[1:]), digest]
        for step, result in zip(steps, results, strict=True):
            if not (rebuild.writes_snapshot and step.encoding.is_exact):
                link = StepLink(step.encoding, step.base_digest, result)
                yield PackItem(step.digest, contents[step.digest], link)

    async def _download_snapshots(
        self, writer: ChunkWriter, revisions: list[ChunkRevision]
    ) -> None:
        sources = {revision.digest: self._get_source(revision) for revision in revisions}
        await download_payloads(self.downloader, writer, sources)

    def _get_source(self, revision: ChunkRevision) -> Address | None:
        source = self.routing.get_address(revision.chunk.index) if self.routing else None
        return None if source in self._unreachable_sources else source

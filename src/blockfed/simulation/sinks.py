"""Where simulated sites put what they download."""

import asyncio
import contextlib
import fcntl
import os
import shutil
from collections.abc import Iterable, Sequence
from pathlib import Path

from blockfed.client.fetch import ChunkSink, Profile, VersionFetcher
from blockfed.codec.steps import rebuild_chunk
from blockfed.model.layout import Chunk, Layout
from blockfed.model.manifest import Manifest, StoredChunk, VersionId
from blockfed.model.record import Digest
from blockfed.transport.leader import LeaderClient

KEPT_REVISION_COUNT = 3  # a slow site may still be rebuilding the previous revision


class StepBases(ChunkSink):
    """The chunks that int8 steps apply to: one copy on disk for all sites of a machine."""

    def __init__(self, directory: Path, layout: Layout) -> None:
        self._directory = directory
        self._layout = layout

    async def fetch_version(self, leader: LeaderClient, profile: Profile, number: int) -> None:
        """Download version `number`, unless another process has done so."""
        with (self._directory / "bases.lock").open("ab") as lock_file:
            await asyncio.to_thread(fcntl.flock, lock_file, fcntl.LOCK_EX)
            await VersionFetcher(leader, profile).fetch_version(
                self, [*self._layout.blocks], number=number
            )

    async def begin_version(
        self, version: VersionId, manifest: Manifest, chunks: Sequence[Chunk]
    ) -> Iterable[Chunk]:
        self._manifest, self._offered = manifest, manifest.index_chunks(self._layout)
        return [chunk for chunk in chunks if not self._get_offered_path(chunk).exists()]

    async def store_chunk(self, chunk: Chunk, payload: memoryview) -> None:
        _write_once(self._get_offered_path(chunk), payload)

    def get_path(self, chunk: Chunk, revision: int, digest: Digest) -> Path:
        return self._directory / f"{chunk.block}.{revision}" / digest

    def remove_old_revisions(self, manifest: Manifest) -> None:
        for name, entry in manifest.blocks.items():
            path = self._directory / f"{name}.{entry.revision - KEPT_REVISION_COUNT}"
            shutil.rmtree(path, ignore_errors=True)

    def _get_offered_path(self, chunk: Chunk) -> Path:
        revision = self._manifest.blocks[chunk.block].revision
        return self.get_path(chunk, revision, self._offered[chunk.index].digest)


class DigestSink(ChunkSink):
    """Keeps each chunk's digest in place of its payload. Every site applies its own steps."""

    def __init__(
        self, layout: Layout, held: dict[int, StoredChunk], bases: StepBases | None
    ) -> None:
        self._layout = layout
        self._bases = bases
        self._digests = {index: stored.digest for index, stored in held.items()}
        self._offered: dict[int, StoredChunk] = {}

    async def begin_version(
        self, version: VersionId, manifest: Manifest, chunks: Sequence[Chunk]
    ) -> Iterable[Chunk]:
        self._entries = manifest.blocks
        self._offered = manifest.index_chunks(self._layout, {chunk.block for chunk in chunks})
        if self._bases:
            await asyncio.to_thread(self._bases.remove_old_revisions, manifest)
        return [
            chunk
            for chunk in chunks
            if self._digests[chunk.index] != self._offered[chunk.index].digest
        ]

    async def store_chunk(self, chunk: Chunk, payload: memoryview) -> None:
        self._digests[chunk.index] = digest = self._offered.pop(chunk.index).digest
        if self._bases:
            revision = self._entries[chunk.block].revision
            _write_once(self._bases.get_path(chunk, revision, digest), payload)

    def list_digests(self) -> dict[str, list[Digest]]:
        """Return the digests of the held chunks, by block and in layout order."""
        return {
            name: [self._digests[chunk.index] for chunk in block.chunks]
            for name, block in self._layout.blocks.items()
            if block.chunks[0].index in self._digests
        }

    def has_step_base(self, chunk: Chunk) -> bool:
        step = self._offered[chunk.index].step
        return step is not None and step.base_digest == self._digests[chunk.index]

    async def store_step(self, chunk: Chunk, step: memoryview) -> bool:
        if self._bases is None:
            return False
        base_revision = self._entries[chunk.block].revision - 1
        path = self._bases.get_path(chunk, base_revision, self._digests[chunk.index])
        with contextlib.suppress(FileNotFoundError):
            base = memoryview(path.read_bytes())
            if payload := rebuild_chunk(base, step, self._offered[chunk.index].digest):
                await self.store_chunk(chunk, payload)
                return True
        return False


def _write_once(path: Path, payload: memoryview) -> None:
    with contextlib.suppress(FileNotFoundError):  # another process removed the revision
        if not path.exists():
            path.parent.mkdir(exist_ok=True)
            temporary_path = path.with_suffix(f".{os.getpid()}")
            temporary_path.write_bytes(payload)
            temporary_path.replace(path)

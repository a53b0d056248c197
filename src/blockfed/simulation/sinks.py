"""Where simulated sites put what they download."""

import asyncio
import contextlib
import fcntl
import os
import shutil
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np

from blockfed.client.fetch import ChunkSink, Profile, VersionFetcher
from blockfed.model.capacity import MAX_STEPS_PER_CHUNK
from blockfed.model.layout import Chunk, Layout
from blockfed.model.manifest import Manifest, StoredChunk, VersionId
from blockfed.model.record import Digest
from blockfed.model.schema import TensorKind
from blockfed.storage.files import TEMPORARY_SUFFIX, WRITE_BYTES
from blockfed.transport.leader import LeaderClient

SPARE_REVISION_COUNT = 1  # a slow site may still be rebuilding the previous revision


class StepBases(ChunkSink):
    """The chunks that steps apply to: one copy on disk for all sites of a machine."""

    def __init__(self, directory: Path, layout: Layout) -> None:
        self._directory = directory
        self._layout = layout
        self._newest_number = -1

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
        parameter_chunks = (chunk for chunk in chunks if chunk.kind is TensorKind.PARAMETER)
        return [c for c in parameter_chunks if not os.path.exists(self._get_offered_path(c))]

    async def store_chunk(self, chunk: Chunk, payload: memoryview) -> None:
        _write_once(self._get_offered_path(chunk), payload)

    def get_path(self, chunk: Chunk, manifest: Manifest, digest: Digest) -> str:
        return f"{self._directory}/{chunk.block}.{manifest.blocks[chunk.block].revision}/{digest}"

    def remove_old_revisions(self, manifest: Manifest) -> None:
        """Delete, in the background, the revisions that precede every chain of `manifest`."""
        if manifest.number > self._newest_number:
            self._newest_number = manifest.number
            asyncio.get_running_loop().run_in_executor(None, self._remove_directories, manifest)

    def _remove_directories(self, manifest: Manifest) -> None:
        for name, entry in manifest.blocks.items():
            step_count = max([1, *(len(stored.steps) for stored in entry.chunks)])
            oldest_revision = entry.revision - step_count - SPARE_REVISION_COUNT
            for revision in range(oldest_revision - MAX_STEPS_PER_CHUNK, oldest_revision):
                shutil.rmtree(self._directory / f"{name}.{revision}", ignore_errors=True)

    def _get_offered_path(self, chunk: Chunk) -> str:
        return self.get_path(chunk, self._manifest, self._offered[chunk.index].digest)


class DigestSink(ChunkSink):
    """Keeps each chunk's digest in place of its payload. Every site applies its own steps."""

    def __init__(
        self,
        layout: Layout,
        manifest: Manifest,
        block_names: Iterable[str],
        bases: StepBases | None,
    ) -> None:
        """Start out with `block_names` of `manifest`. Without `bases`, every chunk comes whole."""
        self._layout = layout
        self._bases = bases
        held_chunks = manifest.index_chunks(layout, block_names)
        self._digests = {index: stored.digest for index, stored in held_chunks.items()}
        self._base_paths = {
            index: bases.get_path(layout.chunks[index], manifest, digest)
            for index, digest in self._digests.items()
            if bases
        }
        self._offered: dict[int, StoredChunk] = {}

    async def begin_version(
        self, version: VersionId, manifest: Manifest, chunks: Sequence[Chunk]
    ) -> Iterable[Chunk]:
        self._manifest = manifest
        self._offered = manifest.index_chunks(self._layout, {chunk.block for chunk in chunks})
        if self._bases:
            self._bases.remove_old_revisions(manifest)
        return [
            chunk
            for chunk in chunks
            if self._digests[chunk.index] != self._offered[chunk.index].digest
        ]

    async def store_chunk(self, chunk: Chunk, payload: memoryview) -> None:
        self._digests[chunk.index] = digest = self._offered.pop(chunk.index).digest
        if self._bases and chunk.kind is TensorKind.PARAMETER:
            path = self._bases.get_path(chunk, self._manifest, digest)
            _write_once(path, payload)
            self._base_paths[chunk.index] = path

    def list_digests(self) -> dict[str, list[Digest]]:
        """Return the digests of the held chunks, by block and in layout order."""
        return {
            name: [self._digests[chunk.index] for chunk in block.chunks]
            for name, block in self._layout.blocks.items()
            if block.chunks[0].index in self._digests
        }

    def has_base(self, chunk: Chunk, digest: Digest) -> bool:
        path = self._base_paths.get(chunk.index)
        return digest == self._digests[chunk.index] and path is not None and os.path.exists(path)

    def read_base(self, chunk: Chunk, digest: Digest) -> memoryview | None:
        path = self._base_paths.pop(chunk.index)
        with contextlib.suppress(FileNotFoundError):
            return np.fromfile(path, np.uint8).data
        return None

    def is_base_verified(self, chunk: Chunk) -> bool:
        """Like a real site that keeps running, this one verified the base in its last fetch."""
        return True


def _write_once(path: str, payload: memoryview) -> None:
    # Another process is writing the same chunk, or has removed the revision.
    with contextlib.suppress(FileExistsError, FileNotFoundError):
        if not os.path.exists(path):
            os.makedirs(os.path.dirname(path), exist_ok=True)
            with open(temporary_path := path + TEMPORARY_SUFFIX, "xb") as file:
                for start in range(0, len(payload), WRITE_BYTES):
                    file.write(payload[start : start + WRITE_BYTES])
            os.replace(temporary_path, path)

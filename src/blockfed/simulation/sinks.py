"""Where simulated sites put what they download."""

import asyncio
import contextlib
import fcntl
import mmap
import os
import shutil
from collections.abc import Iterable, Sequence
from pathlib import Path
from weakref import WeakKeyDictionary

from blockfed.client.fetch import ChunkSink, Profile, VersionFetcher
from blockfed.model.capacity import MAX_STEPS_PER_CHUNK
from blockfed.model.layout import Chunk, Layout
from blockfed.model.manifest import Manifest, StoredChunk, VersionId
from blockfed.model.record import Digest
from blockfed.model.schema import TensorKind
from blockfed.storage.files import TEMPORARY_SUFFIX, WRITE_BYTES
from blockfed.transport.leader import LeaderClient

SPARE_REVISION_COUNT = 1  # a slow site may still be rebuilding the previous revision
MARKER_SUFFIX = ".held"
MIN_MAPPED_BYTES = 256 << 10
MAX_CACHED_BASE_COUNT = 2048  # each mapping holds a descriptor


class StepBases(ChunkSink):
    """The chunks that steps apply to: one copy on disk for all sites of a machine."""

    def __init__(self, directory: Path, layout: Layout) -> None:
        self._directory = directory
        self._layout = layout
        self._newest_number = -1
        self._base_numbers = WeakKeyDictionary[ChunkSink, int]()
        self._marker_path: Path | None = None  # tells the other processes the lowest of those
        # The paths that are known to exist since the newest version, and some of their contents.
        self._existing_paths: set[str] = set()
        self._contents: dict[str, memoryview] = {}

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
        self.write_base(self._get_offered_path(chunk), payload)

    def contains_path(self, path: str) -> bool:
        if path not in self._existing_paths and os.path.exists(path):
            self._existing_paths.add(path)
        return path in self._existing_paths

    def write_base(self, path: str, payload: memoryview) -> None:
        if self.contains_path(path):
            return
        # Another process is writing the same chunk, or has removed the revision.
        with contextlib.suppress(FileExistsError, FileNotFoundError):
            os.makedirs(os.path.dirname(path), exist_ok=True)
            with open(temporary_path := path + TEMPORARY_SUFFIX, "xb") as file:
                for start in range(0, len(payload), WRITE_BYTES):
                    file.write(payload[start : start + WRITE_BYTES])
            os.replace(temporary_path, path)

    def load_base(self, path: str) -> memoryview:
        """Return it without a copy, as does a real site that has loaded it during the commit."""
        if (content := self._contents.get(path)) is None:
            is_cached = len(self._contents) < MAX_CACHED_BASE_COUNT
            with open(path, "rb", buffering=0) as file:
                if is_cached and os.fstat(file.fileno()).st_size >= MIN_MAPPED_BYTES:
                    content = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
                else:
                    content = memoryview(file.read())
            if is_cached:
                self._contents[path] = content
        return content

    def get_path(self, chunk: Chunk, manifest: Manifest, digest: Digest) -> str:
        return f"{self._directory}/{chunk.block}.{manifest.blocks[chunk.block].revision}/{digest}"

    def hold_version(self, sink: ChunkSink, number: int) -> None:
        """Keep version `number` for `sink`, in place of its previous one."""
        self._base_numbers[sink] = number
        lowest_number = min(self._base_numbers.values())
        path = self._directory / f"{lowest_number}-{os.getpid()}-{id(self)}{MARKER_SUFFIX}"
        if self._marker_path is None:
            path.touch()
        elif path != self._marker_path:
            self._marker_path.rename(path)
        self._marker_path = path

    def remove_old_revisions(self, manifest: Manifest) -> None:
        """Delete, in the background, the revisions that no site holds or no step starts from."""
        if manifest.number > self._newest_number:
            self._newest_number = manifest.number
            self._existing_paths.clear()
            self._contents.clear()
            asyncio.get_running_loop().run_in_executor(None, self._remove_directories, manifest)

    def _remove_directories(self, manifest: Manifest) -> None:
        paths = self._directory.glob(f"*{MARKER_SUFFIX}")
        lag = manifest.number - min((int(p.name.partition("-")[0]) for p in paths), default=0)
        for name, entry in manifest.blocks.items():
            step_count = max([1, *(len(stored.steps) for stored in entry.chunks)])
            oldest_revision = entry.revision - min(lag, step_count + SPARE_REVISION_COUNT)
            for revision in range(entry.revision - 2 * MAX_STEPS_PER_CHUNK, oldest_revision):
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
        self._manifest = manifest
        if bases:
            bases.hold_version(self, manifest.number)

    async def begin_version(
        self, version: VersionId, manifest: Manifest, chunks: Sequence[Chunk]
    ) -> Iterable[Chunk]:
        if self._bases and manifest.number > self._manifest.number:
            self._bases.hold_version(self, self._manifest.number)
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
            self._bases.write_base(path, payload)
            self._base_paths[chunk.index] = path

    def list_digests(self) -> dict[str, list[Digest]]:
        """Return the digests of the held chunks, by block and in layout order."""
        return {
            name: [self._digests[chunk.index] for chunk in block.chunks]
            for name, block in self._layout.blocks.items()
            if block.chunks[0].index in self._digests
        }

    def has_base(self, chunk: Chunk, digest: Digest) -> bool:
        path, is_held = self._base_paths.get(chunk.index), digest == self._digests[chunk.index]
        return bool(is_held and path and self._bases and self._bases.contains_path(path))

    def read_base(self, chunk: Chunk, digest: Digest) -> memoryview | None:
        assert self._bases is not None
        try:
            return self._bases.load_base(self._base_paths.pop(chunk.index))
        except FileNotFoundError:
            return None

    def is_base_verified(self, chunk: Chunk) -> bool:
        """Like a real site that keeps running, this one verified the base in its last fetch."""
        return True

"""A site's copy of versions on disk: one sparse file each, verified whenever it is reopened."""

import asyncio
import contextlib
import copy
import errno
import os
import threading
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.client import chunk_io
from blockfed.client.derived_buffers import repair_derived_buffers
from blockfed.client.file_recycling import close_descriptor, move_unused_file, open_locked_file
from blockfed.client.tensor_buffer import TensorBuffer
from blockfed.client.threads import map_chunks, short_switch_interval
from blockfed.client.verified_chunks import BasePreloader, VerifiedChunks
from blockfed.codec.kernels import Values
from blockfed.model.layout import Chunk, Layout
from blockfed.model.manifest import Manifest, ReceivedManifest, VersionId
from blockfed.model.record import Digest, compute_digest
from blockfed.storage.chunk_file import ChunkFile
from blockfed.storage.files import create_directory


class CorruptBaseError(OSError):
    """A version's cache file has changed since the version was opened."""


@dataclass(frozen=True, eq=False)
class Version:
    """One whole version. Changing `tensors` in place affects nothing but this object."""

    number: int
    digest: str
    block_revisions: dict[str, int]
    tensors: dict[str, NDArray[Any]] = field(repr=False)
    # The stored values. They are read by chunk, because a second copy doubles resident memory.
    file: ChunkFile | None = field(repr=False)  # None in a copy
    checksums: dict[int, int] = field(default_factory=dict, repr=False)  # of `file`, by chunk index
    # By block. Unlike its revision, it is constant while only the block's buffers change.
    parameter_digests: dict[str, str] = field(default_factory=dict, repr=False)
    extension_numbers: tuple[int, ...] = ()  # the versions that only extended the model
    hyperparameters: dict[str, Any] = field(default_factory=dict)  # the operator's, at the commit
    # By block: the rounds in which it advanced. A rollback restores the earlier counts.
    block_round_counts: dict[str, int] = field(default_factory=dict, repr=False)
    is_final: bool = False  # the study finished with it: evaluate it, but do not train

    def __getstate__(self) -> dict[str, Any]:
        """A copied descriptor number could later refer to another version's file."""
        return vars(self) | {"file": None}

    @property
    def id(self) -> VersionId:
        return VersionId(number=self.number, digest=self.digest)

    def count_rounds_since(self, number: int) -> int:
        """Return the staleness of the base `number`, to which an extension does not add."""
        return self.number - number - sum(other > number for other in self.extension_numbers)

    def read_values(self, chunk: Chunk) -> Values:
        """Return the stored float32 values of a trainable chunk, or raise `CorruptBaseError`."""
        return self.read_content(chunk).view(np.float32)

    def read_content(self, chunk: Chunk) -> NDArray[np.uint8]:
        """Return the stored bytes of any chunk, or raise `CorruptBaseError`."""
        assert self.file is not None
        content = np.empty(chunk.size, np.uint8)
        with contextlib.suppress(OSError):  # the file is unreadable
            if self._is_intact(chunk, chunk_io.read_chunk(self.file, chunk, content.data)):
                return content
        raise self._create_corruption_error(chunk)

    def subtract_values(
        self, chunk: Chunk, parts: Sequence[Values], output: Values
    ) -> chunk_io.Subtraction:
        """Set `output` to `parts` minus the result of `read_values`, and raise as that does."""
        assert self.file is not None
        with contextlib.suppress(OSError):
            subtraction = chunk_io.subtract_base(self.file, chunk, parts, output)
            if self._is_intact(chunk, subtraction.base_checksum):
                return subtraction
        raise self._create_corruption_error(chunk)

    def _is_intact(self, chunk: Chunk, checksum: int | None) -> bool:
        return checksum is not None and checksum == self.checksums.get(chunk.index, checksum)

    def _create_corruption_error(self, chunk: Chunk) -> CorruptBaseError:
        detail = f"chunk {chunk.index} of version {self.number} is corrupt in the site's cache"
        return CorruptBaseError(errno.EIO, detail)


class VersionCache:
    """The sink of one fetch. It reuses equal chunks of earlier, even unfinished, fetches.

    If no `Version` uses the previous version's file, that file is updated in place.
    """

    def __init__(
        self, directory: Path, layout: Layout, verified: VerifiedChunks | None = None
    ) -> None:
        """`verified` comes from the previous fetch, and `open_version` replaces it."""
        self.verified = verified or VerifiedChunks()
        self._preloader: BasePreloader | None = None
        self._directory = create_directory(directory)
        self._layout = layout
        self._version: VersionId | None = None
        self._missing: dict[int, Chunk] = {}
        self._step_bases: dict[int, dict[Digest, ChunkFile]] = {}  # by chunk index
        self._verified_indexes: set[int] = set()  # whose memory was last filled from `verified`
        self._eviction_lock = threading.Lock()

    def take_preloader(self, is_waiting: bool) -> None:
        """Use a wait for the next version. Only the first of repeated waits does so."""
        if (preloader := self.verified.preloader) and (is_waiting or preloader.is_started):
            self._preloader, self.verified.preloader = preloader, None
            preloader.start()

    async def begin_version(
        self, version: VersionId, manifest: Manifest, chunks: Sequence[Chunk]
    ) -> Iterable[Chunk]:
        if version != self._version:
            with short_switch_interval:
                missing = await asyncio.to_thread(self._open_file, version, manifest, chunks)
            self._version, self._missing = version, {chunk.index: chunk for chunk in missing}
        return self._missing.values()

    async def store_chunk(self, chunk: Chunk, payload: memoryview) -> None:
        self._write_with_eviction(partial(self._buffer.store_payload, self._file, chunk, payload))
        self._step_bases.pop(chunk.index, None)
        del self._missing[chunk.index]

    def has_base(self, chunk: Chunk, digest: Digest) -> bool:
        return digest in self._step_bases.get(chunk.index, ())

    def read_base(self, chunk: Chunk, digest: Digest) -> memoryview | None:
        """A chunk's bases are offered once, so that a retry does not repeat a corrupt one."""
        with contextlib.suppress(KeyError, OSError):  # evicted, or unreadable
            file = self._step_bases.pop(chunk.index)[digest]
            content = self._buffer.reserve_content(chunk)
            if self.is_base_verified(chunk) and self.verified.digests[chunk.index] == digest:
                return content  # preloaded
            self._verified_indexes.discard(chunk.index)
            if (checksum := chunk_io.read_chunk(file, chunk, content)) is not None:
                if self.verified.contains_chunk(chunk, digest, checksum):
                    self._verified_indexes.add(chunk.index)
                return content
        return None

    def is_base_verified(self, chunk: Chunk) -> bool:
        return chunk.index in self._verified_indexes

    def open_version(
        self, version: VersionId, manifest: Manifest, block_names: Sequence[str]
    ) -> Version:
        """Return the fetched version, and remove the files of the others."""
        for path in self._list_other_files(version.digest):
            _delete_in_background(path)
        try:
            checksums = self._buffer.checksums.copy()
            digests = {index: self._expected[index].digest for index in checksums}
            preloader = BasePreloader(self._path, self._layout, checksums)
            self.verified = VerifiedChunks(digests, checksums, preloader)
            return self._build_version(version, manifest, block_names)
        finally:
            self.close_files()

    def load_version(self, version: VersionId) -> Version | None:
        """Return the intact blocks of a cached `version`, if any, without changing a file."""
        path = self._directory / f"{version.digest}.chunks"
        if (manifest := self.find_manifest(version)) is None or not path.exists():
            return None
        blocks = {k: block for k, block in self._layout.blocks.items() if k in manifest.blocks}
        chunks = [chunk for block in blocks.values() for chunk in block.chunks]
        self._expected = manifest.index_chunks(self._layout)
        self._file = open_locked_file(path, os.O_RDONLY)
        self._buffer = TensorBuffer(self._layout, chunks)
        missing_blocks = {chunk.block for chunk in self._load_chunks(self._file, chunks)}
        names = [name for name in blocks if name not in missing_blocks]
        return self._build_version(version, manifest, names) if names else None

    def close_files(self) -> None:
        """A traceback may keep this cache alive, and with it a version's memory and disk space."""
        if self._preloader:
            self._preloader.stop()
        self._version, self._preloader, self._step_bases = None, None, {}
        with contextlib.suppress(AttributeError):
            del self._file, self._buffer

    def find_manifest(self, version: VersionId) -> Manifest | None:
        """Return the manifest of `version` if this cache holds an intact copy."""
        with contextlib.suppress(FileNotFoundError):
            content = (self._directory / f"{version.digest}.manifest").read_bytes()
            if compute_digest(content) == version.digest:
                return ReceivedManifest.decode(content)
        return None

    def _build_version(
        self, version: VersionId, manifest: Manifest, block_names: Sequence[str]
    ) -> Version:
        blocks = [self._layout.blocks[name] for name in block_names]
        buffer, checksums = self._buffer, self._buffer.checksums
        if missing := self._list_unloaded_chunks([c for block in blocks for c in block.chunks]):
            detail = f"chunk {missing[0].index} of version {version.number} was not loaded"
            raise OSError(errno.EIO, detail)
        tensors = {name: buffer.tensors[name] for block in blocks for name in block.tensor_names}
        repair_derived_buffers(tensors, self._layout.schema)
        revisions = {name: manifest.blocks[name].revision for name in block_names}
        digests = {name: self._compute_parameter_digest(name) for name in block_names}
        numbers = tuple(extension.version_number for extension in manifest.extensions)
        contents = revisions, tensors, self._file, checksums, digests, numbers
        return Version(
            version.number,
            version.digest,
            *contents,
            hyperparameters=copy.deepcopy(manifest.hyperparameters),  # clients share the manifest
            is_final=manifest.finish_reason is not None,
            block_round_counts={name: entry.round_count for name, entry in manifest.blocks.items()},
        )

    def _compute_parameter_digest(self, block: str) -> str:
        chunks = (x for x in self._layout.blocks[block].chunks if x.is_parameter_of([block]))
        return compute_digest("".join(self._expected[x.index].digest for x in chunks).encode())

    def _open_file(
        self, version: VersionId, manifest: Manifest, chunks: Sequence[Chunk]
    ) -> list[Chunk]:
        """Fill the version's file from the local ones, and return the chunks that remain."""
        self._layout = self._layout.select_extensions(manifest.extensions)
        self._expected = manifest.index_chunks(self._layout)
        self._step_bases = {}
        missing = list(chunks)
        self._path = path = self._directory / f"{version.digest}.chunks"
        self._required_bytes = sum(chunk.size for chunk in chunks)
        manifest_path = path.with_suffix(".manifest")
        self._write_with_eviction(lambda: manifest_path.write_bytes(manifest.encode()))
        # A complete fetch deletes all other versions, so only the oldest one can be complete.
        other_paths, is_new = self._list_other_manifests(), not path.exists()
        is_moved = is_new and any(
            move_unused_file(other.with_suffix(".chunks"), path) for other in other_paths[-1:]
        )
        self._file = open_locked_file(path, os.O_RDWR | os.O_CREAT)
        os.ftruncate(self._file.descriptor, max(self._layout.size, 1))
        preloader, indexes = self._preloader, {chunk.index for chunk in chunks}
        preloaded = preloader.take_buffer(self._layout, indexes) if preloader else None
        self._buffer, self._verified_indexes = preloaded or (
            TensorBuffer(self._layout, chunks),
            set(),
        )
        # After an unfinished update in place, no manifest tells which revision a chunk has.
        is_own_file = is_moved and len(other_paths) == 1
        if not is_new or (is_moved and not is_own_file):
            missing = self._load_chunks(self._file, missing)
        for other_path in reversed(other_paths):
            if missing:
                with contextlib.suppress(OSError, ValueError, KeyError):  # the rest is downloaded
                    missing = self._reuse_chunks(other_path, missing, is_own_file)
            if other_path != other_paths[0]:
                other_path.with_suffix(".chunks").unlink(missing_ok=True)
                other_path.unlink(missing_ok=True)
        return missing

    def _list_other_files(self, digest: str) -> list[Path]:
        """NFS keeps a deleted file that is still open as `.nfs*`, which cannot be deleted."""
        paths = (path for path in self._directory.iterdir() if not path.is_dir())
        return [path for path in paths if path.stem != digest and not path.name.startswith(".")]

    def _list_other_manifests(self) -> list[Path]:
        """Return the manifests of the other versions, in the order in which they were written."""
        write_times = {}
        for path in self._directory.glob("*.manifest"):
            if path.stem != self._path.stem:
                with contextlib.suppress(FileNotFoundError):
                    write_times[path] = path.stat().st_mtime_ns
        return sorted(write_times, key=write_times.__getitem__)

    def _write_with_eviction(self, write: Callable[[], object]) -> None:
        """If the disk is full, delete the other versions, which only save downloads, and retry."""
        for is_retry in (False, True):
            try:
                write()
                return
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                if is_retry:
                    requirement = f"{self._required_bytes / 1e6:,.1f} MB in {self._directory}"
                    detail = f"{error.strerror}: a version needs {requirement}"
                    raise OSError(error.errno, detail) from None
            with self._eviction_lock:  # another thread's retry waits until the space is free
                self._step_bases.clear()
                for path in self._list_other_files(self._path.stem):
                    path.unlink(missing_ok=True)

    def _reuse_chunks(
        self, manifest_path: Path, chunks: list[Chunk], is_own_file: bool
    ) -> list[Chunk]:
        """Load another version's equal chunks, note its bases of steps, and return the rest."""
        available = ReceivedManifest.decode(manifest_path.read_bytes()).index_chunks(self._layout)
        path = manifest_path.with_suffix(".chunks")
        file = self._file if is_own_file else ChunkFile(os.open(path, os.O_RDONLY))
        equal_chunks = []
        for chunk in (chunk for chunk in chunks if chunk.index in available):
            digest = available[chunk.index].digest
            if digest == self._expected[chunk.index].digest:
                equal_chunks.append(chunk)
            elif self._is_step_base(chunk, digest) and _is_written(file, chunk, digest):
                self._step_bases.setdefault(chunk.index, {})[digest] = file
        self._load_chunks(file, equal_chunks)
        return self._list_unloaded_chunks(chunks)

    def _load_chunks(self, file: ChunkFile, chunks: list[Chunk]) -> list[Chunk]:
        """Load those of `chunks` that have the expected digest in `file`, and return the rest."""

        def load_chunk(chunk: Chunk) -> None:
            content = self._buffer.reserve_content(chunk)
            checksum, digest = None, self._expected[chunk.index].digest
            self._verified_indexes.discard(chunk.index)
            with contextlib.suppress(OSError):  # a download overwrites an unreadable sector
                checksum = chunk_io.read_chunk(file, chunk, content)
            if checksum is None:
                return
            if not self.verified.contains_chunk(chunk, digest, checksum):
                digest = compute_digest(content)
            if digest != self._expected[chunk.index].digest:
                if self._is_step_base(chunk, digest):
                    self._step_bases.setdefault(chunk.index, {})[digest] = file
            elif file is self._file:
                self._buffer.finish_chunk(chunk, content, checksum)
            else:
                self._buffer.store_payload(self._file, chunk, content)

        map_chunks(load_chunk, chunks)
        return self._list_unloaded_chunks(chunks)

    def _list_unloaded_chunks(self, chunks: list[Chunk]) -> list[Chunk]:
        return [chunk for chunk in chunks if chunk.index not in self._buffer.checksums]

    def _is_step_base(self, chunk: Chunk, digest: Digest) -> bool:
        steps = self._expected[chunk.index].list_steps(chunk)
        return any(step.base_digest == digest for step in steps)


def _is_written(file: ChunkFile, chunk: Chunk, digest: Digest) -> bool:
    """An unfinished fetch leaves zeros. Only a chunk that ends in zeros is hashed to find out."""
    last_value = os.pread(file.descriptor, 4, chunk.offset + chunk.size - 4)
    return any(last_value) or compute_digest(file.read_chunk(chunk)) == digest


def _delete_in_background(path: Path) -> None:
    with contextlib.suppress(FileNotFoundError), contextlib.ExitStack() as stack:
        stack.callback(close_descriptor, os.open(path, os.O_RDONLY))
        path.unlink()

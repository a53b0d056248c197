"""A site's copy of versions on disk: one sparse file each, verified whenever it is reopened."""

import asyncio
import contextlib
import errno
import itertools
import os
import threading
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.client.tensor_buffer import TensorBuffer
from blockfed.client.threads import map_chunks
from blockfed.codec.kernels import Values, view_bytes
from blockfed.model.checksum import compute_chunk_checksum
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

    def __getstate__(self) -> dict[str, Any]:
        """A copied descriptor number could later refer to another version's file."""
        return vars(self) | {"file": None}

    @property
    def id(self) -> VersionId:
        return VersionId(number=self.number, digest=self.digest)

    def read_values(self, chunk: Chunk) -> Values:
        """Return the stored float32 values of a trainable chunk, or raise `CorruptBaseError`."""
        assert self.file is not None
        values = np.empty(chunk.size // 4, np.float32)
        with contextlib.suppress(OSError):  # the file is truncated or unreadable
            self.file.read_into(chunk, view_bytes(values))
            checksum = compute_chunk_checksum(chunk.index, view_bytes(values))
            if checksum == self.checksums.get(chunk.index, checksum):
                return values
        detail = f"chunk {chunk.index} of version {self.number} is corrupt in the site's cache"
        raise CorruptBaseError(errno.EIO, detail)


class VersionCache:
    """The sink of one fetch. It reuses equal chunks of earlier, even unfinished, fetches."""

    def __init__(self, directory: Path, layout: Layout) -> None:
        self._directory = create_directory(directory)
        self._layout = layout
        self._version: VersionId | None = None
        self._missing: dict[int, Chunk] = {}
        self._step_bases: dict[int, dict[Digest, ChunkFile]] = {}  # by chunk index
        self._eviction_lock = threading.Lock()

    async def begin_version(
        self, version: VersionId, manifest: Manifest, chunks: Sequence[Chunk]
    ) -> Iterable[Chunk]:
        if version != self._version:
            missing = await asyncio.to_thread(self._open_file, version, manifest, chunks)
            self._version, self._missing = version, {chunk.index: chunk for chunk in missing}
        return self._missing.values()

    async def store_chunk(self, chunk: Chunk, payload: memoryview) -> None:
        buffer = self._buffer  # `close_files` may run while the write blocks
        self._write_chunk(chunk, payload)
        if chunk.index not in buffer.checksums:
            buffer.load_payload(chunk, payload)
        self._step_bases.pop(chunk.index, None)
        self._missing.pop(chunk.index, None)  # a cancelled stream may have stored it too

    def has_base(self, chunk: Chunk, digest: Digest) -> bool:
        return digest in self._step_bases.get(chunk.index, ())

    def read_base(self, chunk: Chunk, digest: Digest) -> memoryview | None:
        """A chunk's bases are offered once, so that a retry does not repeat a corrupt one."""
        with contextlib.suppress(KeyError, OSError):  # evicted, or unreadable
            file = self._step_bases.pop(chunk.index)[digest]
            file.read_into(chunk, content := np.empty(chunk.size, np.uint8).data)
            return content
        return None

    def open_version(
        self, version: VersionId, manifest: Manifest, block_names: Sequence[str]
    ) -> Version:
        """Return the fetched version, and remove the files of the others."""
        for path in self._list_other_files(version.digest):
            _delete_in_background(path)
        blocks = [self._layout.blocks[name] for name in block_names]
        buffer, checksums = self._buffer, self._buffer.checksums
        cached_chunks = [c for block in blocks for c in block.chunks if c.index not in checksums]
        map_chunks(partial(buffer.load_from_file, self._file), cached_chunks)
        tensors = {name: buffer.tensors[name] for block in blocks for name in block.tensor_names}
        revisions = {name: manifest.blocks[name].revision for name in block_names}
        return Version(version.number, version.digest, revisions, tensors, self._file, checksums)

    def close_files(self) -> None:
        """A traceback may keep this cache alive, and its open files would keep their disk space."""
        self._version, self._step_bases = None, {}
        with contextlib.suppress(AttributeError):
            del self._file, self._buffer

    def find_manifest(self, version: VersionId) -> Manifest | None:
        """Return the manifest of `version` if this cache holds an intact copy."""
        with contextlib.suppress(FileNotFoundError):
            content = (self._directory / f"{version.digest}.manifest").read_bytes()
            if compute_digest(content) == version.digest:
                return ReceivedManifest.decode(content)
        return None

    def _open_file(
        self, version: VersionId, manifest: Manifest, chunks: Sequence[Chunk]
    ) -> list[Chunk]:
        """Fill the version's file from the local ones, and return the chunks that remain."""
        self._expected = manifest.index_chunks(self._layout)
        self._step_bases = {}
        missing = list(chunks)
        self._path = path = self._directory / f"{version.digest}.chunks"
        is_new = not path.exists()
        self._required_bytes = sum(chunk.size for chunk in chunks)
        manifest_path = path.with_suffix(".manifest")
        self._write_with_eviction(lambda: manifest_path.write_bytes(manifest.encode()))
        self._file = ChunkFile(os.open(path, os.O_RDWR | os.O_CREAT, 0o600))
        os.ftruncate(self._file.descriptor, max(self._layout.size, 1))
        self._buffer = TensorBuffer(self._layout, chunks)
        if not is_new:
            missing = self._list_corrupt_chunks(missing)
        # A complete fetch deletes all other versions, so only the oldest one can be complete.
        other_paths = self._list_other_manifests()
        for other_path in reversed(other_paths):
            if missing:
                with contextlib.suppress(OSError, ValueError, KeyError):  # the rest is downloaded
                    missing = self._reuse_chunks(other_path, missing)
            if other_path != other_paths[0]:
                other_path.with_suffix(".chunks").unlink(missing_ok=True)
                other_path.unlink(missing_ok=True)
        return missing

    def _list_other_files(self, digest: str) -> list[Path]:
        """NFS keeps a deleted file that is still open as `.nfs*`, which cannot be deleted."""
        paths = self._directory.iterdir()
        return [path for path in paths if path.stem != digest and not path.name.startswith(".")]

    def _list_other_manifests(self) -> list[Path]:
        """Return the manifests of the other versions, in the order in which they were written."""
        write_times = {}
        for path in self._directory.glob("*.manifest"):
            if path.stem != self._path.stem:
                with contextlib.suppress(FileNotFoundError):
                    write_times[path] = path.stat().st_mtime_ns
        return sorted(write_times, key=write_times.__getitem__)

    def _write_chunk(self, chunk: Chunk, payload: memoryview) -> None:
        self._write_with_eviction(lambda: self._file.write_chunk(chunk, payload))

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

    def _reuse_chunks(self, manifest_path: Path, chunks: list[Chunk]) -> list[Chunk]:
        """Copy another version's equal chunks, note its bases of steps, and return the rest."""
        available = ReceivedManifest.decode(manifest_path.read_bytes()).index_chunks(self._layout)
        file = ChunkFile(os.open(manifest_path.with_suffix(".chunks"), os.O_RDONLY))
        equal_chunks = []
        for chunk in chunks:
            stored, digest = self._expected[chunk.index], available[chunk.index].digest
            if digest == stored.digest:
                equal_chunks.append(chunk)
            elif any(step.base_digest == digest for step in stored.list_steps(chunk)) and (
                _is_written(file, chunk, digest)
            ):
                self._step_bases.setdefault(chunk.index, {})[digest] = file

        def copy_chunk(chunk: Chunk) -> int | None:
            if (payload := self._read_verified_chunk(file, chunk)) is None:
                return None
            self._file.write_chunk(chunk, payload)
            return chunk.index

        copied_indexes = set(map_chunks(copy_chunk, equal_chunks))
        return [chunk for chunk in chunks if chunk.index not in copied_indexes]

    def _list_corrupt_chunks(self, chunks: list[Chunk]) -> list[Chunk]:
        results = map_chunks(
            lambda chunk: self._read_verified_chunk(self._file, chunk) is None, chunks
        )
        return list(itertools.compress(chunks, results))

    def _read_verified_chunk(self, file: ChunkFile, chunk: Chunk) -> memoryview | None:
        payload = file.read_chunk(chunk)
        return payload if compute_digest(payload) == self._expected[chunk.index].digest else None


def _is_written(file: ChunkFile, chunk: Chunk, digest: Digest) -> bool:
    """An unfinished fetch leaves zeros. Only a chunk that ends in zeros is hashed to find out."""
    last_value = os.pread(file.descriptor, 4, chunk.offset + chunk.size - 4)
    return any(last_value) or compute_digest(file.read_chunk(chunk)) == digest


def _delete_in_background(path: Path) -> None:
    """The name is removed at once. The last close frees the pages, at about 3 GB/s."""
    with contextlib.suppress(FileNotFoundError):
        file = path.open("rb")
        path.unlink(missing_ok=True)
        threading.Thread(target=file.close, name="blockfed-delete").start()

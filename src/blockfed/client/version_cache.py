"""A site's copy of versions on disk: one sparse file each, verified whenever it is reopened."""

import asyncio
import contextlib
import itertools
import mmap
import os
import threading
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.aggregation.steps import rebuild_chunk
from blockfed.chunk_file import ChunkFile
from blockfed.client.threads import map_chunks
from blockfed.files import create_directory
from blockfed.model.dtypes import get_dtype
from blockfed.model.layout import Block, Chunk, Layout
from blockfed.model.manifest import Manifest, VersionId
from blockfed.model.record import compute_digest
from blockfed.model.schema import TensorKind


@dataclass(frozen=True, eq=False)
class Version:
    """One whole version. Changing `tensors` in place affects nothing but this object."""

    number: int
    digest: str
    block_revisions: dict[str, int]
    tensors: dict[str, NDArray[Any]] = field(repr=False)
    # The stored values. They are read by chunk, because a second mapping doubles resident memory.
    file: ChunkFile | None = field(repr=False)  # None in a copy

    def __getstate__(self) -> dict[str, Any]:
        """A copied descriptor number could later refer to another version's file."""
        return vars(self) | {"file": None}

    @property
    def id(self) -> VersionId:
        return VersionId(number=self.number, digest=self.digest)


class VersionCache:
    """The sink of one fetch. It reuses equal chunks of earlier, even unfinished, fetches."""

    def __init__(self, directory: Path, layout: Layout) -> None:
        self._directory = create_directory(directory)
        self._layout = layout
        self._version: VersionId | None = None
        self._missing: dict[int, Chunk] = {}

    async def begin_version(
        self, version: VersionId, manifest: Manifest, chunks: Sequence[Chunk]
    ) -> Iterable[Chunk]:
        if version != self._version:
            missing = await asyncio.to_thread(self._open_file, version, manifest, chunks)
            self._version, self._missing = version, {chunk.index: chunk for chunk in missing}
        return self._missing.values()

    async def store_chunk(self, chunk: Chunk, payload: memoryview) -> None:
        self._file.write_chunk(chunk, payload)
        del self._missing[chunk.index]

    def has_step_base(self, chunk: Chunk) -> bool:
        return chunk.index in self._step_bases

    async def store_step(self, chunk: Chunk, step: memoryview) -> bool:
        digest = self._expected[chunk.index].digest
        for base_file in self._step_bases.pop(chunk.index):
            if payload := rebuild_chunk(base_file.read_chunk(chunk), step, digest):
                self._file.write_chunk(chunk, payload)
                del self._missing[chunk.index]
                return True
        return False

    def open_version(
        self, version: VersionId, manifest: Manifest, block_names: Sequence[str]
    ) -> Version:
        """Map the fetched version, and remove the files of the others."""
        for path in self._directory.iterdir():
            if path.stem != version.digest:
                _delete_in_background(path)
        mapping = mmap.mmap(self._file.descriptor, 0, access=mmap.ACCESS_COPY)
        content = np.frombuffer(mapping, np.uint8)
        blocks = [self._layout.blocks[name] for name in block_names]
        names = (name for block in blocks for name in block.tensor_names)
        tensors = {name: self._layout.view_tensor(content, name) for name in names}
        tensors |= self._read_16_bit_tensors(blocks)
        revisions = {name: manifest.blocks[name].revision for name in block_names}
        return Version(version.number, version.digest, revisions, tensors, self._file)

    def find_manifest(self, version: VersionId) -> Manifest | None:
        """Return the manifest of `version` if this cache holds an intact copy."""
        with contextlib.suppress(FileNotFoundError):
            content = (self._directory / f"{version.digest}.manifest").read_bytes()
            if compute_digest(content) == version.digest:
                return Manifest.decode(content)
        return None

    def _read_16_bit_tensors(self, blocks: Sequence[Block]) -> dict[str, NDArray[Any]]:
        """Round the float32 master values, without making them all resident."""
        headers = {
            name: tensor
            for block in blocks
            for name in block.tensor_names
            if (tensor := self._layout.schema.tensors[name]).kind is not TensorKind.CONSTANT
            and tensor.dtype != "F32"
        }
        # A mapping is returned to the system whole. malloc would keep a copy for each thread.
        size = sum(2 * header.element_count for header in headers.values())
        mapping, tensors, offset = mmap.mmap(-1, max(size, 1), mmap.MAP_PRIVATE), {}, 0
        for name, header in headers.items():
            values = np.frombuffer(mapping, get_dtype(header.dtype), header.element_count, offset)
            tensors[name] = values.reshape(header.shape)
            offset += values.nbytes

        def convert_chunk(chunk: Chunk) -> None:
            master = np.frombuffer(self._file.read_chunk(chunk), np.float32)
            for piece in chunk.slices:
                values = tensors[piece.name].reshape(-1)
                values[piece.start : piece.stop] = master[piece.chunk_range]

        chunks = (c for block in blocks for c in block.trainable_chunks if c.dtype != "F32")
        map_chunks(convert_chunk, chunks)
        return tensors

    def _open_file(
        self, version: VersionId, manifest: Manifest, chunks: Sequence[Chunk]
    ) -> list[Chunk]:
        """Fill the version's file from the local ones, and return the chunks that remain."""
        self._expected = manifest.index_chunks(self._layout)
        self._step_bases: dict[int, list[ChunkFile]] = {}  # by chunk index
        missing = list(chunks)
        path = self._directory / f"{version.digest}.chunks"
        is_new = not path.exists()
        self._file = ChunkFile(os.open(path, os.O_RDWR | os.O_CREAT, 0o600))
        os.ftruncate(self._file.descriptor, max(self._layout.size, 1))
        if not is_new:
            missing = self._list_corrupt_chunks(missing)
        for other_path in self._directory.glob("*.manifest"):
            if missing and other_path.stem != version.digest:
                with contextlib.suppress(FileNotFoundError, ValueError, KeyError):
                    missing = self._reuse_chunks(other_path, missing)
        path.with_suffix(".manifest").write_bytes(manifest.encode())
        return missing

    def _reuse_chunks(self, manifest_path: Path, chunks: list[Chunk]) -> list[Chunk]:
        """Copy another version's equal chunks, note its bases of steps, and return the rest."""
        available = Manifest.decode(manifest_path.read_bytes()).index_chunks(self._layout)
        file = ChunkFile(os.open(manifest_path.with_suffix(".chunks"), os.O_RDONLY))
        equal_chunks = []
        for chunk in chunks:
            stored, digest = self._expected[chunk.index], available[chunk.index].digest
            if digest == stored.digest:
                equal_chunks.append(chunk)
            elif stored.step and digest == stored.step.base_digest:
                self._step_bases.setdefault(chunk.index, []).append(file)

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


def _delete_in_background(path: Path) -> None:
    """The name is removed at once. The last close frees the pages, at about 3 GB/s."""
    with contextlib.suppress(FileNotFoundError):
        file = path.open("rb")
        path.unlink(missing_ok=True)
        threading.Thread(target=file.close, name="blockfed-delete").start()

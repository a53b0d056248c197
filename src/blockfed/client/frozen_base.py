"""Reads tensors of the frozen base, from a site's cache or else from the replicas."""

import asyncio
import contextlib
import logging
import mmap
import os
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.client.version_cache import Version
from blockfed.errors import ConfigurationError
from blockfed.model.dtypes import get_dtype
from blockfed.model.frozen_base import split_tensor
from blockfed.model.layout import SECTION_ALIGNMENT_BYTES
from blockfed.model.record import Digest, compute_digest
from blockfed.model.schema import Schema
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import GET_VERSION_NAMES
from blockfed.storage.chunk_file import ChunkFile
from blockfed.storage.files import create_directory
from blockfed.transport.download import ChunkDownloader
from blockfed.transport.leader import Backoff, LeaderClient
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS

CACHE_DIRECTORY_NAME = "constants"

_Targets = dict[Digest, list[memoryview]]  # the memory that each missing chunk is copied to

logger = logging.getLogger(__name__)


class FrozenBaseReader:
    """Without `site_directory`, it uses no cache on disk. With `is_read_only`, it adds none."""

    def __init__(
        self,
        leader: LeaderClient,
        schema: Schema,
        site_directory: Path | None,
        *,
        is_read_only: bool = False,
    ) -> None:
        self._is_read_only = is_read_only
        self.last_error: RequestError | None = None
        self._leader = leader
        self._schema = schema
        self._site_directory = site_directory
        self._memory: _SharedMemory | None = None
        self._loaded_names: set[str] = set()  # in `_memory`
        self._lock = asyncio.Lock()
        # One for all reads, because it remembers which replicas have failed.
        self._downloader = ChunkDownloader(
            leader.network, leader.replicas, TRANSFER_TIMEOUT_SECONDS
        )

    async def read_tensor(self, name: str) -> NDArray[Any]:
        """Return one tensor, without keeping it in memory."""
        values = _allocate_tensor(self._schema, name)
        await self._fill_arrays({name: values})
        return values

    async def complete_version(self, version: Version) -> Version:
        """Add the frozen tensors of the blocks of `version`. Each is read once, and then shared."""
        schema, blocks = self._schema, version.block_revisions
        if not (names := [n for n in schema.frozen_base if schema.tensors[n].block in blocks]):
            return version
        async with self._lock:
            self._memory = memory = self._memory or _SharedMemory(schema)
            if new_names := [name for name in names if name not in self._loaded_names]:
                await self._fill_arrays(memory.map_tensors(new_names, mmap.MAP_SHARED))
                self._loaded_names.update(new_names)
        tensors = memory.map_tensors(names, mmap.MAP_PRIVATE)
        return replace(version, tensors=version.tensors | tensors)

    async def _fill_arrays(self, arrays: Mapping[str, NDArray[Any]]) -> None:
        targets, leader, backoff = _list_targets(self._schema, arrays), self._leader, Backoff()
        if directory := self._site_directory:
            await asyncio.to_thread(_load_cached_chunks, directory, targets)

        async def store_chunk(digest: Digest, content: memoryview) -> None:
            if directory and not self._is_read_only:
                await asyncio.to_thread(_write_cached_chunk, directory, digest, content)
            for target in targets.pop(digest):
                target[:] = content

        while targets:
            self._downloader.move_replicas(leader.replicas)
            try:
                await self._downloader.download_chunks(dict.fromkeys(targets), store_chunk)
            except RequestError as error:
                self.last_error = error
                logger.info("download of the frozen base failed: %s", error)
                await backoff.sleep()
                await leader.call(GET_VERSION_NAMES, Empty())  # raises after a revocation
        self.last_error = None


def read_cached_tensor(site_directory: Path, schema: Schema, name: str) -> NDArray[Any]:
    """Like `FrozenBaseReader.read_tensor`, for a dry run."""
    targets = _list_targets(schema, {name: (values := _allocate_tensor(schema, name))})
    _load_cached_chunks(site_directory, targets)
    if targets:
        raise ConfigurationError(
            f"the constant {name!r} differs from the federation's, which {site_directory} lacks, "
            "and a dry run downloads nothing; run `blockfed fetch`"
        )
    return values


class _SharedMemory:
    """An anonymous file. Its private mappings are copy-on-write, so versions are independent."""

    def __init__(self, schema: Schema) -> None:
        self._schema, self._offsets, self._size = schema, {}, SECTION_ALIGNMENT_BYTES
        for name in schema.frozen_base:
            tensor, self._offsets[name] = schema.tensors[name], self._size
            self._size += tensor.byte_count + -tensor.byte_count % SECTION_ALIGNMENT_BYTES
        if hasattr(os, "memfd_create"):  # conda-forge's Python lacks it
            self._file = ChunkFile(os.memfd_create("frozen-base"))
        else:
            self._file = ChunkFile.create_anonymous(Path(tempfile.gettempdir()))
        os.ftruncate(self._file.descriptor, self._size)

    def map_tensors(self, names: Iterable[str], flags: int) -> dict[str, NDArray[Any]]:
        mapping, tensors = mmap.mmap(self._file.descriptor, self._size, flags), self._schema.tensors
        return {
            n: np.ndarray(tensors[n].shape, get_dtype(tensors[n].dtype), mapping, self._offsets[n])
            for n in names
        }


def _allocate_tensor(schema: Schema, name: str) -> NDArray[Any]:
    return np.empty(schema.tensors[name].shape, get_dtype(schema.tensors[name].dtype))


def _list_targets(schema: Schema, arrays: Mapping[str, NDArray[Any]]) -> _Targets:
    targets = defaultdict(list)
    for name, values in arrays.items():
        views = split_tensor(values, schema.chunk_bytes)
        for digest, view in zip(schema.frozen_base[name], views, strict=True):
            targets[digest].append(view)
    return targets


def _load_cached_chunks(site_directory: Path, targets: _Targets) -> None:
    """Fill and remove those of `targets` that have an intact file."""
    for digest in list(targets):
        with contextlib.suppress(OSError):
            content = (site_directory / CACHE_DIRECTORY_NAME / digest).read_bytes()
            for target in targets.pop(digest) if compute_digest(content) == digest else ():
                target[:] = content


def _write_cached_chunk(site_directory: Path, digest: Digest, content: memoryview) -> None:
    """Each read verifies the digest, so this needs neither a sync nor a rename."""
    (create_directory(site_directory / CACHE_DIRECTORY_NAME) / digest).write_bytes(content)

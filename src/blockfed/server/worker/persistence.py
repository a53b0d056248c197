"""The chunks of updates whose sites have exited, on disk until their outcomes are final.

Each stream writes one file, `EPOCH-SEQUENCE-RANDOM`: the chunks at their offsets in the layout,
then their checksums and sizes. The processes of a machine share the directory, and read each
other's files.
"""

import asyncio
import contextlib
import errno
import logging
import operator
import os
import re
import secrets
import shutil
from collections import Counter
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Collection
from pathlib import Path

from pydantic import Field, ValidationError

from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.codec import Encoding
from blockfed.model.layout import Layout
from blockfed.model.record import Record
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Frame
from blockfed.protocol.sites import SequenceId
from blockfed.storage.chunk_file import ChunkFile
from blockfed.storage.files import create_directory, drop_cached_pages, sync_directory

FILE_NAME_PATTERN = re.compile(r"(\d+)-(\d+)-[0-9a-f]+")
MAX_DISK_FRACTION = 0.25  # of the space that is free without these files; staging takes 0.4
MAX_WRITES_PER_CHUNK = 3  # a site repeats a stream whose reply it did not receive
STAT_BLOCK_BYTES = 512

logger = logging.getLogger(__name__)


class _Footer(Record):
    checksums: dict[int, int]  # by chunk index
    sizes: dict[int, int] = {}  # of the payloads, by chunk index
    encodings: dict[int, Encoding] = Field(default={}, exclude_if=operator.not_)  # likewise


class PersistedChunks:
    """Every disk access runs in a thread, and no step of a round waits for one."""

    def __init__(self, layout: Layout, directory: Path) -> None:
        self.has_files = True  # an earlier process may have left some
        self._layout = layout
        self._directory = directory
        self._write_counts: dict[
            SequenceId, Counter[int]
        ] = {}  # by persisted ID, then by chunk index

    async def write_frames(
        self, persisted_id: SequenceId, frames: AsyncIterator[Frame]
    ) -> AsyncGenerator[Frame, None]:
        """Write and yield each frame. The file is durable once the iteration ends."""
        path = self._directory / "{}-{}-{}".format(*persisted_id, secrets.token_hex(8))
        write_counts = self._write_counts.setdefault(persisted_id, Counter())
        checksums: dict[int, int] = {}
        sizes: dict[int, int] = {}
        encodings: dict[int, Encoding] = {}
        file: ChunkFile | None = None
        try:
            async for index, payload, encoding in frames:
                if index in checksums or write_counts[index] >= MAX_WRITES_PER_CHUNK:
                    raise RequestError(ErrorCode.BAD_REQUEST, f"chunk {index} is already persisted")
                checksums[index] = compute_chunk_checksum(index, payload)
                sizes[index] = len(payload)
                if encoding:
                    encodings[index] = encoding
                write_counts[index] += 1
                file = file or await asyncio.to_thread(self._create_file, path)
                await asyncio.to_thread(file.write_chunk, self._layout.chunks[index], payload)
                yield Frame(index, payload, encoding)
            if file:
                footer = _Footer(checksums=checksums, sizes=sizes, encodings=encodings)
                await asyncio.to_thread(self._sync_file, file, footer)
        except BaseException as error:
            write_counts.subtract(checksums.keys())
            asyncio.get_running_loop().run_in_executor(None, _remove_file, path)
            if isinstance(error, OSError):
                detail = f"cannot persist an update: {error}"
                raise RequestError(ErrorCode.STORAGE_FULL, detail) from None
            raise

    async def list_chunks(self, persisted_id: SequenceId) -> list[int]:
        return sorted(await asyncio.to_thread(self._index_chunks, persisted_id))

    async def read_frames(
        self, persisted_id: SequenceId, chunk_indexes: Collection[int]
    ) -> AsyncIterator[Frame]:
        """Yield the intact ones of `chunk_indexes`. Another machine may have the rest."""
        locations = await asyncio.to_thread(self._index_chunks, persisted_id)
        for index in chunk_indexes:
            for path, footer in locations.get(index, ()):
                payload = await asyncio.to_thread(self._read_chunk, index, path, footer)
                if payload is not None:
                    yield Frame(index, payload, footer.encodings.get(index))
                    break

    async def remove_files(self, is_obsolete: Callable[[SequenceId], bool]) -> None:
        self.has_files = False
        for persisted_id in list(filter(is_obsolete, self._write_counts)):
            del self._write_counts[persisted_id]
        for path, persisted_id in (await asyncio.to_thread(self._list_files)).items():
            if is_obsolete(persisted_id):
                await asyncio.to_thread(_remove_file, path)
            else:
                self.has_files = True

    def _list_files(self) -> dict[Path, SequenceId]:
        try:
            names = os.listdir(self._directory)
        except OSError:
            return {}
        matches = filter(None, map(FILE_NAME_PATTERN.fullmatch, names))
        return {
            self._directory / match[0]: SequenceId(*map(int, match.groups())) for match in matches
        }

    def _create_file(self, path: Path) -> ChunkFile:
        used_bytes = 0
        for other_path in self._list_files():
            with contextlib.suppress(FileNotFoundError):
                used_bytes += other_path.stat().st_blocks * STAT_BLOCK_BYTES
        free_bytes = shutil.disk_usage(create_directory(self._directory)).free
        if used_bytes >= MAX_DISK_FRACTION * (used_bytes + free_bytes):
            raise OSError(errno.ENOSPC, f"{self._directory} has {used_bytes=} and {free_bytes=}")
        file = ChunkFile(os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600))
        self.has_files = True  # in this thread, which outlives a cancelled stream
        return file

    def _sync_file(self, file: ChunkFile, footer: _Footer) -> None:
        content = footer.encode()
        if os.pwrite(file.descriptor, content, self._layout.size) < len(content):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        os.fsync(file.descriptor)
        drop_cached_pages(file.descriptor)
        sync_directory(self._directory)

    def _index_chunks(self, persisted_id: SequenceId) -> dict[int, list[tuple[Path, _Footer]]]:
        """Return each chunk's paths and footers. A file without a footer is incomplete."""
        locations: dict[int, list[tuple[Path, _Footer]]] = {}
        for path, file_id in self._list_files().items():
            if file_id == persisted_id:
                with contextlib.suppress(OSError, ValidationError), path.open("rb") as file:
                    file.seek(self._layout.size)
                    footer = _Footer.decode(file.read())
                    for index in footer.checksums:
                        locations.setdefault(index, []).append((path, footer))
        return locations

    def _read_chunk(self, index: int, path: Path, footer: _Footer) -> memoryview | None:
        try:
            file = ChunkFile(os.open(path, os.O_RDONLY))
            payload = file.read_upload(self._layout.chunks[index], footer.sizes.get(index))
        except OSError as error:
            logger.warning("cannot read %s: %s", path, error)
            return None
        if compute_chunk_checksum(index, payload) == footer.checksums[index]:
            return payload
        logger.warning("chunk %d in %s is corrupt", index, path)
        return None


def _remove_file(path: Path) -> None:
    with contextlib.suppress(OSError):  # the next removal of obsolete files retries
        path.unlink()

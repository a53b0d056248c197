"""The chunks of updates whose sites have exited, on disk until their outcomes are final.

Each stream writes one file, `EPOCH-SEQUENCE-RANDOM`: the chunks at their offsets in the layout,
then a footer. The footer follows the initial model, or the last extension that the file has a chunk
of. Wide masked chunks double all offsets of a file. The processes of a machine share the directory,
and read each other's files.
"""

import asyncio
import contextlib
import errno
import hmac
import itertools
import logging
import os
import re
import secrets
import shutil
from collections import Counter, defaultdict
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Collection, Iterable
from functools import partial
from pathlib import Path
from typing import Annotated, NoReturn

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from pydantic import ValidationError

from blockfed.concurrency import Result, get_monotonic_time, run_to_completion
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.codec import Encoding
from blockfed.model.layout import Layout
from blockfed.model.record import OMIT_IF_EMPTY, Record
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.persistence import PersistedListing
from blockfed.protocol.rpc import Frame
from blockfed.protocol.sites import SequenceId
from blockfed.storage.chunk_file import ChunkFile
from blockfed.storage.files import create_directory, drop_cached_pages, sync_directory

FILE_NAME_PATTERN = re.compile(r"(\d+)-(\d+)-[0-9a-f]+")
MAX_DISK_FRACTION = 0.25  # of the space that is free without these files; staging takes 0.4
MAX_WRITES_PER_CHUNK = 3  # a site repeats a stream whose reply it did not receive
MAX_PARALLEL_ACCESSES = 4  # fewer than the executor's threads, which the round needs too
MAX_UNSYNCED_BYTES = 16 << 20  # of one stream, so that its last sync ends within the timeout
BLOCKED_ACCESS_SECONDS = 10  # of one access, which syncs at most MAX_UNSYNCED_BYTES
SCAN_INTERVAL_SECONDS = 1
SCAN_SECONDS_PER_FILE = 1e-3  # of pause; a scan then takes about 1% of a core
STAT_BLOCK_BYTES = 512
FOOTER_PREFIX = b'{"checksums":'

logger = logging.getLogger(__name__)


class _Footer(Record):
    checksums: dict[int, int]  # by chunk index
    sizes: dict[int, int] = {}  # of the payloads, by chunk index
    encodings: Annotated[dict[int, Encoding], OMIT_IF_EMPTY] = {}  # likewise
    nonce: Annotated[str, OMIT_IF_EMPTY] = ""  # empty: the payloads are not encrypted
    is_wide: Annotated[bool, OMIT_IF_EMPTY] = False

    def apply_cipher(self, secret: str, index: int, content: memoryview) -> memoryview:
        """Encrypt or decrypt chunk `index`, with a key for this file alone."""
        if not self.nonce:
            return content
        key = hmac.digest(secret.encode(), f"persisted file {self.nonce}".encode(), "sha256")
        cipher = Cipher(algorithms.AES(key), modes.CTR((index << 64).to_bytes(16)))
        return memoryview(cipher.encryptor().update(content))


_Locations = dict[int, list[tuple[Path, _Footer]]]  # by chunk index


class PersistedChunks:
    """Every disk access runs in a thread, and no step of a round waits for one."""

    def __init__(self, layout: Layout, directory: Path, get_secret: Callable[[], str]) -> None:
        """`get_secret` returns a secret of the cluster that is not on this disk."""
        self.pending_access_count = 0
        self._layout = layout
        self._directory = directory
        self._get_secret = get_secret
        self._file_names: dict[SequenceId, set[str]] = defaultdict(set)  # by persisted ID
        self._write_counts: dict[SequenceId, Counter[int]] = defaultdict(Counter)  # by chunk index
        self._has_files = True  # an earlier process may have left some
        self._space_fault: str | None = None  # as of the last scan
        self._scanned = asyncio.Event()
        self._access_slots = asyncio.Semaphore(MAX_PARALLEL_ACCESSES)
        self._access_starts: list[float] = []  # of the running accesses, even if cancelled

    def is_disk_blocked(self) -> bool:
        now = get_monotonic_time()
        return now - min(self._access_starts, default=now) > BLOCKED_ACCESS_SECONDS

    async def run(self, is_obsolete: Callable[[SequenceId], bool]) -> NoReturn:
        while True:
            file_count = await self.scan_files(is_obsolete)
            await asyncio.sleep(SCAN_INTERVAL_SECONDS + SCAN_SECONDS_PER_FILE * file_count)

    async def scan_files(self, is_obsolete: Callable[[SequenceId], bool]) -> int:
        """Index the directory, which no request lists, and remove the obsolete files."""
        files: dict[str, SequenceId] = {}
        if self._has_files:
            self._has_files = False
            files = await asyncio.to_thread(self._list_files)
        if files:
            self._has_files = True
        for name, persisted_id in files.items():
            self._file_names[persisted_id].add(name)
        self._scanned.set()
        for persisted_id in list(filter(is_obsolete, self._file_names)):
            self._write_counts.pop(persisted_id, None)
            names = list(self._file_names.pop(persisted_id))  # a running stream adds to the set
            await asyncio.to_thread(self._remove_files, names)
        self._space_fault = (
            await asyncio.to_thread(self._find_space_fault, files) if files else None
        )
        return len(files)

    async def write_frames(
        self,
        persisted_id: SequenceId,
        frames: AsyncIterator[Frame],
        *,
        encrypt: bool,
        is_wide: bool = False,
    ) -> AsyncGenerator[Frame, None]:
        """Write and yield each frame. The file is durable once the iteration ends."""
        name = "{}-{}-{}".format(*persisted_id, secrets.token_hex(8))
        names, write_counts = self._file_names[persisted_id], self._write_counts[persisted_id]
        footer = _Footer(
            checksums={}, nonce=secrets.token_hex(16) if encrypt else "", is_wide=is_wide
        )
        file: ChunkFile | None = None
        unsynced_bytes = 0
        try:
            async for frame in frames:
                index, payload, encoding = frame
                if index in footer.checksums or write_counts[index] >= MAX_WRITES_PER_CHUNK:
                    raise RequestError(ErrorCode.BAD_REQUEST, f"chunk {index} is already persisted")
                if self._space_fault:
                    raise OSError(errno.ENOSPC, self._space_fault)
                footer.checksums[index] = compute_chunk_checksum(index, payload)
                footer.sizes[index] = len(payload)
                if encoding:
                    footer.encodings[index] = encoding
                write_counts[index] += 1
                file = await self._run_access(partial(self._write_frame, file, name, footer, frame))
                yield frame
                unsynced_bytes += len(payload)
                if unsynced_bytes >= MAX_UNSYNCED_BYTES:
                    await self._run_access(partial(os.fsync, file.descriptor))
                    unsynced_bytes = 0
            if file:
                await self._run_access(partial(self._finish_file, file, footer))
                names.add(name)
        except BaseException as error:
            write_counts.subtract(footer.checksums.keys())
            asyncio.get_running_loop().run_in_executor(None, self._remove_files, [name])
            if isinstance(error, OSError):
                detail = f"cannot persist an update: {error}"
                raise RequestError(ErrorCode.STORAGE_FULL, detail) from None
            raise

    async def list_chunks(
        self, persisted_id: SequenceId, *, verify_checksums: bool
    ) -> PersistedListing:
        indexes = sorted(locations := await self._locate_chunks(persisted_id))
        if verify_checksums:
            indexes = [frame.index async for frame in self.read_frames(persisted_id, indexes)]
        checksums = (footer.checksums[i] for i in indexes for _, footer in locations[i])
        return PersistedListing(chunk_indexes=tuple(indexes), checksums=tuple(checksums))

    async def read_frames(
        self, persisted_id: SequenceId, chunk_indexes: Collection[int]
    ) -> AsyncIterator[Frame]:
        """Yield the intact ones of `chunk_indexes`. Another machine may have the rest."""
        locations = await self._locate_chunks(persisted_id)
        for index in chunk_indexes:
            for path, footer in locations.get(index, ()):
                payload = await self._run_access(partial(self._read_chunk, index, path, footer))
                if payload is not None:
                    yield Frame(index, payload, footer.encodings.get(index))
                    break

    async def _run_access(self, access: Callable[[], Result]) -> Result:
        self.pending_access_count += 1
        try:
            async with self._access_slots:
                return await run_to_completion(self._measure_access(access))
        finally:
            self.pending_access_count -= 1

    async def _measure_access(self, access: Callable[[], Result]) -> Result:
        self._access_starts.append(started_at := get_monotonic_time())
        try:
            return await asyncio.to_thread(access)
        finally:
            self._access_starts.remove(started_at)

    async def _locate_chunks(self, persisted_id: SequenceId) -> _Locations:
        await self._scanned.wait()
        names = sorted(self._file_names.get(persisted_id, ()))
        return await self._run_access(partial(self._read_footers, names))

    def _list_files(self) -> dict[str, SequenceId]:
        try:
            names = os.listdir(self._directory)
        except OSError:
            return {}
        matches = filter(None, map(FILE_NAME_PATTERN.fullmatch, sorted(names)))
        return {match[0]: SequenceId(int(match[1]), int(match[2])) for match in matches}

    def _find_space_fault(self, names: Iterable[str]) -> str | None:
        used_bytes = 0
        for name in names:
            with contextlib.suppress(OSError):
                used_bytes += os.stat(f"{self._directory}/{name}").st_blocks * STAT_BLOCK_BYTES
        with contextlib.suppress(OSError):  # a write then reports the fault
            free_bytes = shutil.disk_usage(self._directory).free
            if used_bytes >= MAX_DISK_FRACTION * (used_bytes + free_bytes):
                return f"{self._directory} has {used_bytes=} and {free_bytes=}"
        return None

    def _remove_files(self, names: Iterable[str]) -> None:
        for name in names:
            with contextlib.suppress(OSError):  # the next scan retries
                (self._directory / name).unlink()

    def _write_frame(
        self, file: ChunkFile | None, name: str, footer: _Footer, frame: Frame
    ) -> ChunkFile:
        """Return `file`, which the first frame creates."""
        if file is None:
            path = create_directory(self._directory) / name
            file = ChunkFile(os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600))
            self._has_files = True  # in this thread, which outlives a cancelled stream
        content = footer.apply_cipher(self._get_secret(), frame.index, frame.payload)
        file.write_chunk(self._layout.chunks[frame.index].locate_payload(footer.is_wide), content)
        return file

    def _finish_file(self, file: ChunkFile, footer: _Footer) -> None:
        content = footer.encode()
        last_chunk = self._layout.chunks[max(footer.checksums)]
        offset = min(o for o in self._list_footer_offsets() if o > last_chunk.offset)
        if footer.is_wide:
            offset = 2 * self._layout.size
        if os.pwrite(file.descriptor, content, offset) < len(content):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        os.fsync(file.descriptor)
        drop_cached_pages(file.descriptor)
        sync_directory(self._directory)

    def _read_footers(self, names: Iterable[str]) -> _Locations:
        """A file without a footer is incomplete."""
        locations: _Locations = {}
        paths = map(self._directory.joinpath, names)
        offsets = [*self._list_footer_offsets(), 2 * self._layout.size]
        for path, offset in itertools.product(paths, offsets):
            with contextlib.suppress(OSError, ValidationError), path.open("rb") as file:
                file.seek(offset)
                if file.read(len(FOOTER_PREFIX)) == FOOTER_PREFIX:
                    footer = _Footer.decode(FOOTER_PREFIX + file.read())
                    for index in footer.checksums:
                        locations.setdefault(index, []).append((path, footer))
        return locations

    def _list_footer_offsets(self) -> list[int]:
        return sorted({*self._layout.extension_offsets, self._layout.size})

    def _read_chunk(self, index: int, path: Path, footer: _Footer) -> memoryview | None:
        try:
            file = ChunkFile(os.open(path, os.O_RDONLY))
            chunk = self._layout.chunks[index].locate_payload(footer.is_wide)
            content = file.read_upload(chunk, footer.sizes.get(index))
        except OSError as error:
            logger.warning("cannot read %s: %s", path, error)
            return None
        payload = footer.apply_cipher(self._get_secret(), index, content)
        if compute_chunk_checksum(index, payload) == footer.checksums[index]:
            return payload
        logger.warning("chunk %d in %s is corrupt", index, path)
        return None

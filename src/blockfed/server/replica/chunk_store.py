"""Immutable chunks on disk, one file each, named by digest. Every method blocks."""

import contextlib
import errno
import logging
import os
import re
import shutil
from collections.abc import Container, Iterable, Mapping
from pathlib import Path

from blockfed.model.record import Digest, compute_digest
from blockfed.storage.direct_io import read_directly
from blockfed.storage.files import (
    TEMPORARY_SUFFIX,
    create_directory,
    drop_cached_pages,
    replace_file,
    replace_small_files,
    sync_directory,
)

FILE_NAME_PATTERN = re.compile("[0-9a-f]{64}")  # which excludes a mount point's lost+found
# A replica leaves this to etcd and the records, so that a command can still lower the retention.
RESERVED_DISK_FRACTION = 0.02
MAX_RESERVED_BYTES = 256 << 20

logger = logging.getLogger(__name__)


class ChunkStore:
    def __init__(
        self, directory: Path, *, keeps_reserve: bool = False, is_read_only: bool = False
    ) -> None:
        self.directory = directory if is_read_only else create_directory(directory)
        self.corrupt_count = 0
        self._keeps_reserve = keeps_reserve
        self._is_read_only = is_read_only
        # These count as missing. They are not deleted, because an I/O error may be temporary.
        self._unreadable_digests: set[Digest] = set()
        for path in () if is_read_only else directory.glob(f"*{TEMPORARY_SUFFIX}"):
            path.unlink()

    def write_chunk(self, digest: Digest, payload: memoryview) -> None:
        """Store a chunk. It is durable after the next `sync_chunks`."""
        self._check_reserve(payload.nbytes)
        replace_file(self._get_path(digest), payload, keep_cached=False)
        self._unreadable_digests.discard(digest)

    def write_small_chunks(self, payloads: Mapping[Digest, memoryview]) -> None:
        """Like `write_chunk` for each of `payloads`."""
        self._check_reserve(sum(payload.nbytes for payload in payloads.values()))
        replace_small_files({self._get_path(d): payload for d, payload in payloads.items()})
        self._unreadable_digests.difference_update(payloads)

    def sync_chunks(self) -> None:
        sync_directory(self.directory)

    def read_chunk(self, digest: Digest, *, bypass_cache: bool = False) -> memoryview | None:
        """Return the chunk if it is intact. A corrupt one is deleted, so that it gets repaired."""
        path = self._get_path(digest)
        try:
            with open(path, "rb") as file:
                payload = _read_uncached(file.fileno()) if bypass_cache else memoryview(file.read())
        except FileNotFoundError:
            return None
        except OSError as error:
            logger.error("cannot read chunk %s: %s", path, error)
            self._unreadable_digests.add(digest)
            self.corrupt_count += 1
            return None
        self._unreadable_digests.discard(digest)
        if compute_digest(payload) == digest:
            return payload
        logger.error("chunk %s is corrupt", path)
        if not self._is_read_only:
            self._remove_chunk(digest)
        self.corrupt_count += 1
        return None

    def read_base(self, digest: Digest) -> memoryview | None:
        """Return a writable copy. The digest of the rebuilt chunk verifies it."""
        with contextlib.suppress(OSError), open(self._get_path(digest), "rb", 0) as file:
            return _read_uncached(file.fileno())
        return None

    def list_digests(self) -> list[Digest]:
        return list(filter(FILE_NAME_PATTERN.fullmatch, os.listdir(self.directory)))

    def list_readable_digests(self) -> set[Digest]:
        return set(self.list_digests()) - self._unreadable_digests

    def list_missing_digests(self, digests: Iterable[Digest]) -> list[Digest]:
        return sorted(set(digests) - self.list_readable_digests())

    def remove_except(self, kept_digests: Container[Digest]) -> None:
        for digest in self.list_digests():
            if digest not in kept_digests:
                self._remove_chunk(digest)

    def _check_reserve(self, size: int) -> None:
        if self._keeps_reserve:
            usage = shutil.disk_usage(self.directory)
            if usage.free - size < min(RESERVED_DISK_FRACTION * usage.total, MAX_RESERVED_BYTES):
                raise OSError(
                    errno.ENOSPC, f"{os.strerror(errno.ENOSPC)}, apart from etcd's reserve"
                )

    def _remove_chunk(self, digest: Digest) -> None:
        self._unreadable_digests.discard(digest)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(self._get_path(digest))

    def _get_path(self, digest: Digest) -> str:
        """Not a `Path`, which interns its parts. Python 3.12 never frees an interned string."""
        return os.path.join(self.directory, digest)


def _read_uncached(descriptor: int) -> memoryview:
    drop_cached_pages(descriptor)
    content = read_directly(descriptor)
    # The next read reuses any pages. In a virtual machine, new ones cost up to 4 s per GB.
    drop_cached_pages(descriptor)
    return content

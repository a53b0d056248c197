"""Manifests and ledgers on disk, one file for each version. Every method blocks."""

import contextlib
import gzip
import logging
import os
import re
import zlib
from collections.abc import Container, Iterator
from functools import partial
from pathlib import Path

from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.storage.files import (
    TEMPORARY_SUFFIX,
    create_directory,
    drop_cached_pages,
    replace_file,
    sync_directory,
)

MAX_CHAIN_BYTES = 4 << 20
FILE_NAME_PATTERN = re.compile(r"(\d{8,})-([0-9a-f]{64})\.jsonl(\.gz)?")
COMPRESSED_SUFFIX = ".gz"
MIN_COMPRESSED_RECORD_BYTES = 64 << 10
COMPRESSION_LEVEL = 6
UNKNOWN_DIGEST = "0" * 64  # of a version whose record is lost, together with its successor's
# Releases up to 0.4.0 exit at their start, because they cannot unlink a directory with this suffix.
# Those before 0.3.1 would otherwise delete every pack before they learn the feature level.
RELEASE_MARKER_NAME = f"feature-level-5-needs-blockfed-0.4.1-or-later{TEMPORARY_SUFFIX}"

logger = logging.getLogger(__name__)


class RecordStore:
    """A record is a candidate until this replica learns that it is committed."""

    def __init__(self, data_directory: Path, *, is_read_only: bool = False) -> None:
        self._committed_directory = data_directory / "versions"
        self._candidate_directory = data_directory / "candidates"
        self._unreadable_digests: set[Digest] = set()
        if is_read_only:
            return
        for directory in (self._committed_directory, self._candidate_directory):
            create_directory(directory)
            for path in directory.glob(f"*{TEMPORARY_SUFFIX}"):
                if path.name != RELEASE_MARKER_NAME:
                    path.unlink()
            sync_directory(directory)  # a killed process may have left renames that are not durable
        with contextlib.suppress(OSError):  # a full disk must not prevent the deletions
            create_directory(self._candidate_directory / RELEASE_MARKER_NAME)

    def list_committed_versions(self) -> list[VersionId]:
        entries = sorted(set(self.scan_committed_versions()))
        return [VersionId(number=number, digest=digest) for number, digest in entries]

    def scan_committed_versions(self) -> Iterator[tuple[int, Digest]]:
        """Yield each number with its digest, at least once, with constant memory."""
        return _scan_versions(self._committed_directory)

    def has_candidate(self, number: int) -> bool:
        if not self._candidate_directory.is_dir():
            return False
        return any(n == number for n, _ in _scan_versions(self._candidate_directory))

    def read_record(
        self, version: VersionId, *, bypasses_cache: bool = False
    ) -> VersionRecord | None:
        """Return the record if it is intact. A read that certifies the copy bypasses the cache."""
        errors: list[OSError] = []
        read = partial(_read_record, read_errors=errors, bypasses_cache=bypasses_cache)
        record = (  # in the order in which a concurrent commit or compression moves the file
            read(self._candidate_directory, version)
            or read(self._committed_directory, version)
            or read(self._committed_directory, version, COMPRESSED_SUFFIX)
        )
        if record is None and errors:
            self._unreadable_digests.add(version.digest)
        elif record is None:
            self._unreadable_digests.discard(version.digest)
        return record

    def has_read_error(self, version: VersionId) -> bool:
        """Return whether the last failed read had an I/O error, which may be temporary."""
        return version.digest in self._unreadable_digests

    def read_chain(self, newest: VersionId, max_count: int) -> list[VersionRecord]:
        """Return `newest` and its ancestors, up to a missing one or to `MAX_CHAIN_BYTES`."""
        records: list[VersionRecord] = []
        version: VersionId | None = newest
        size = 0
        while version and len(records) < max_count and size < MAX_CHAIN_BYTES:
            if (record := self.read_record(version)) is None:
                break
            records.append(record)
            size += len(record.manifest_json) + len(record.ledger_json)
            version = record.header.parent_id
        return records

    def write_candidate(self, record: VersionRecord) -> None:
        _write_record(self._candidate_directory, record)
        sync_directory(self._candidate_directory)

    def commit_record(self, record: VersionRecord) -> None:
        """Store `record` as committed. It is durable after the next `sync_records`."""
        if _read_record(self._candidate_directory, record.id):
            candidate_path = _get_path(self._candidate_directory, record.id)
            with contextlib.suppress(FileNotFoundError):  # a cancelled vote's thread has moved it
                os.replace(candidate_path, _get_path(self._committed_directory, record.id))
                return
        _write_record(self._committed_directory, record)

    def mark_lost(self, version: VersionId) -> None:
        """Keep the digest of a version without a record, as the name of an empty file."""
        Path(_get_path(self._committed_directory, version)).touch(0o600)

    def remove_record(self, version: VersionId) -> None:
        Path(_get_path(self._committed_directory, version)).unlink(missing_ok=True)

    def compress_record(self, version: VersionId) -> None:
        """Replace a large committed record with its gzip file, once that is durable and intact."""
        path = _get_path(self._committed_directory, version)
        if not os.path.exists(path) or os.path.getsize(path) < MIN_COMPRESSED_RECORD_BYTES:
            return
        if record := _read_record(self._committed_directory, version):
            content = gzip.compress(_encode_record(record), COMPRESSION_LEVEL)
            replace_file(path + COMPRESSED_SUFFIX, content)
            self.sync_records()
            directory = self._committed_directory
            if _read_record(directory, version, COMPRESSED_SUFFIX, bypasses_cache=True):
                os.unlink(path)

    def sync_records(self) -> None:
        sync_directory(self._committed_directory)

    def remove_candidates(self, max_number: int, kept_numbers: Container[int] = ()) -> None:
        for number, digest in sorted(_scan_versions(self._candidate_directory)):
            if number <= max_number and number not in kept_numbers:
                version = VersionId(number=number, digest=digest)
                with contextlib.suppress(FileNotFoundError):
                    os.unlink(_get_path(self._candidate_directory, version))


def _read_record(
    directory: Path,
    version: VersionId,
    suffix: str = "",
    read_errors: list[OSError] | None = None,
    bypasses_cache: bool = False,
) -> VersionRecord | None:
    path = _get_path(directory, version) + suffix
    try:
        with (gzip.open if suffix else open)(path, "rt", encoding="utf-8") as file:
            if bypasses_cache:
                drop_cached_pages(file.fileno())
            manifest_json, ledger_json = file.read().split("\n")[:2]
        record = VersionRecord(manifest_json=manifest_json, ledger_json=ledger_json)
        if record.matches_digest(version.digest):
            return record
    except FileNotFoundError:
        return None
    except (ValueError, EOFError, zlib.error, gzip.BadGzipFile):
        pass
    except OSError as error:
        if read_errors is not None:
            read_errors.append(error)
    logger.error("version record %s is corrupt or unreadable", path)
    return None


def _encode_record(record: VersionRecord) -> bytes:
    return f"{record.manifest_json}\n{record.ledger_json}\n".encode()


def _write_record(directory: Path, record: VersionRecord) -> None:
    replace_file(_get_path(directory, record.id), _encode_record(record))


def _get_path(directory: Path, version: VersionId) -> str:
    """Not a `Path`, which interns its parts: each rebuild of that table fragments the heap."""
    return os.path.join(directory, f"{version.number:08d}-{version.digest}.jsonl")


def _scan_versions(directory: Path) -> Iterator[tuple[int, Digest]]:
    with os.scandir(directory) as entries:
        for entry in entries:
            if match := FILE_NAME_PATTERN.fullmatch(entry.name):
                yield int(match[1]), match[2]

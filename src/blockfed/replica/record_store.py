"""Manifests and ledgers on disk, one file for each version. Every method blocks."""

import contextlib
import fnmatch
import logging
import os
from pathlib import Path

from blockfed.files import TEMPORARY_SUFFIX, create_directory, replace_file, sync_directory
from blockfed.model.manifest import VersionId
from blockfed.model.version import VersionRecord

logger = logging.getLogger(__name__)


class RecordStore:
    """A record is a candidate until this replica learns that it is committed."""

    def __init__(self, data_directory: Path) -> None:
        self._committed_directory = create_directory(data_directory / "versions")
        self._candidate_directory = create_directory(data_directory / "candidates")
        for path in self._candidate_directory.glob(f"*{TEMPORARY_SUFFIX}"):
            path.unlink()

    def list_committed_versions(self) -> list[VersionId]:
        return _list_versions(self._committed_directory)

    def read_record(self, version: VersionId) -> VersionRecord | None:
        """Return the record if it is intact."""
        # A concurrent commit moves the file from the first directory to the second.
        for directory in (self._candidate_directory, self._committed_directory):
            path = _get_path(directory, version)
            try:
                with open(path, encoding="utf-8") as file:
                    manifest_json, ledger_json = file.read().split("\n")[:2]
                record = VersionRecord(manifest_json=manifest_json, ledger_json=ledger_json)
                if record.matches_digest(version.digest):
                    return record
            except FileNotFoundError:
                continue
            except (OSError, ValueError):
                pass
            logger.error("version record %s is corrupt or unreadable", path)
        return None

    def write_candidate(self, record: VersionRecord) -> None:
        content = f"{record.manifest_json}\n{record.ledger_json}\n".encode()
        replace_file(_get_path(self._candidate_directory, record.id), content)
        sync_directory(self._candidate_directory)

    def commit_record(self, record: VersionRecord) -> None:
        candidate_path = _get_path(self._candidate_directory, record.id)
        if not os.path.exists(candidate_path):
            self.write_candidate(record)
        os.replace(candidate_path, _get_path(self._committed_directory, record.id))
        sync_directory(self._committed_directory)

    def remove_candidates(self, max_number: int) -> None:
        for version in _list_versions(self._candidate_directory):
            if version.number <= max_number:
                with contextlib.suppress(FileNotFoundError):
                    os.unlink(_get_path(self._candidate_directory, version))


def _get_path(directory: Path, version: VersionId) -> str:
    """Not a `Path`, which interns its parts: each rebuild of that table fragments the heap."""
    return os.path.join(directory, f"{version.number:08d}-{version.digest}.jsonl")


def _list_versions(directory: Path) -> list[VersionId]:
    names = sorted(fnmatch.filter(os.listdir(directory), "*-*.jsonl"))
    parts = (name.removesuffix(".jsonl").partition("-") for name in names)
    return [VersionId(number=int(number), digest=digest) for number, _, digest in parts]

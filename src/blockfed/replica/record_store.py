"""Manifests and ledgers on disk, one file for each version. Every method blocks."""

import logging
from pathlib import Path

from blockfed.files import TEMPORARY_SUFFIX, create_directory, sync_directory, write_file_durably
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
            path = directory / _get_file_name(version)
            try:
                manifest_json, ledger_json = path.read_text("utf-8").split("\n")[:2]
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
        write_file_durably(self._candidate_directory / _get_file_name(record.id), content)

    def commit_record(self, record: VersionRecord) -> None:
        name = _get_file_name(record.id)
        if not (self._candidate_directory / name).exists():
            self.write_candidate(record)
        (self._candidate_directory / name).replace(self._committed_directory / name)
        sync_directory(self._committed_directory)

    def remove_candidates(self, max_number: int) -> None:
        for version in _list_versions(self._candidate_directory):
            if version.number <= max_number:
                (self._candidate_directory / _get_file_name(version)).unlink(missing_ok=True)


def _get_file_name(version: VersionId) -> str:
    return f"{version.number:08d}-{version.digest}.jsonl"


def _list_versions(directory: Path) -> list[VersionId]:
    names = sorted(path.stem.partition("-") for path in directory.glob("*-*.jsonl"))
    return [VersionId(number=int(number), digest=digest) for number, _, digest in names]

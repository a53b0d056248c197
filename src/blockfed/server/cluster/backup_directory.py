"""The files of a backup: those of a replica's data directory, and a snapshot of etcd."""

from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest, Record
from blockfed.model.version import VersionRecord
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.record_store import RecordStore
from blockfed.storage.records import read_record

SNAPSHOT_FILE_NAME = "snapshot.json"
EARLIER_BACKUPS_FILE_NAME = "earlier-backups.json"


class EarlierBackups(Record):
    """The versions whose tensors a directory keeps for the backups that its snapshot replaced."""

    numbers_by_backup: dict[int, set[int]] = {}  # by each backup's latest version

    @property
    def numbers(self) -> set[int]:
        return set[int]().union(*self.numbers_by_backup.values())


def read_earlier_backups(directory: Path) -> EarlierBackups:
    path = directory / EARLIER_BACKUPS_FILE_NAME
    return read_record(path, EarlierBackups) if path.exists() else EarlierBackups()


class VersionDirectory:
    """The records and the chunks in a backup, or in a replica's data directory."""

    def __init__(self, path: Path, fallback_path: Path | None = None) -> None:
        """`fallback_path` supplies the old records that a replica had not copied yet."""
        self.path = path
        self._fallback_records = [RecordStore(fallback_path)] if fallback_path else []
        self.records = RecordStore(path)
        self.chunks = ChunkStore(path / "chunks")
        self.versions = {
            version.number: version for version in self.records.list_committed_versions()
        }

    def read_record(self, version: VersionId) -> VersionRecord:
        for records in (self.records, *self._fallback_records):
            if record := records.read_record(version):
                return record
        detail = f"the record of version {version.number} is missing or corrupt"
        raise ConfigurationError(f"{self.path}: {detail}")

    def read_chunk(self, digest: Digest) -> memoryview:
        if (payload := self.chunks.read_chunk(digest)) is not None:
            return payload
        raise ConfigurationError(f"{self.path}: chunk {digest} is missing or corrupt")

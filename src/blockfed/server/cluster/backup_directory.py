"""The files of a backup: those of a replica's data directory, and a snapshot of etcd."""

from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.manifest import VersionId
from blockfed.model.record import Record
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

    def __init__(self, path: Path, *, is_read_only: bool = False) -> None:
        if is_read_only and not all((path / name).is_dir() for name in ("versions", "chunks")):
            raise ConfigurationError(f"{path} is not a backup or a replica's data directory")
        self.path = path
        self.records = RecordStore(path, is_read_only=is_read_only)
        self.chunks = ChunkStore(path / "chunks", is_read_only=is_read_only)

    def list_versions(self) -> dict[int, VersionId]:
        """Return the versions in the files' names, by number."""
        return {version.number: version for version in self.records.list_committed_versions()}

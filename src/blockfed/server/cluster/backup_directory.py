"""The files of a backup: those of a replica's data directory, and a snapshot of etcd."""

import json
import logging
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.manifest import VersionId
from blockfed.model.record import Record, compute_digest
from blockfed.protocol.control import Snapshot
from blockfed.server.coordinator.records import OBSERVATION_PREFIX
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.record_store import RecordStore
from blockfed.storage.records import read_record, write_record

SNAPSHOT_FILE_NAME = "snapshot.json"
EARLIER_BACKUPS_FILE_NAME = "earlier-backups.json"
# Among the snapshot's values. The restore of an older release discards this prefix.
SNAPSHOT_DIGEST_KEY = f"{OBSERVATION_PREFIX}snapshot-digest"
EARLIER_BACKUPS_DIGEST_KEY = f"{OBSERVATION_PREFIX}earlier-backups-digest"

logger = logging.getLogger(__name__)


class EarlierBackups(Record):
    """The versions whose tensors a directory keeps for the backups that its snapshot replaced."""

    numbers_by_backup: dict[int, set[int]] = {}  # by each backup's latest version

    @property
    def numbers(self) -> set[int]:
        return set[int]().union(*self.numbers_by_backup.values())


def read_earlier_backups(directory: Path) -> EarlierBackups:
    """If the file is corrupt, every version whose chunks are present counts as one backup."""
    path = directory / EARLIER_BACKUPS_FILE_NAME
    try:
        _verify_earlier_backups(directory)
        return read_record(path, EarlierBackups) if path.exists() else EarlierBackups()
    except ConfigurationError as error:
        logger.warning("%s; every complete version in %s is kept", error, directory)
    backup = VersionDirectory(directory, is_read_only=True)
    digests, versions = backup.chunks.list_digests(), backup.list_versions()
    records = filter(None, map(backup.records.read_record, versions.values()))
    numbers = {record.manifest.number for record in records if record.chunk_digests <= digests}
    return EarlierBackups(numbers_by_backup={max(versions, default=0): numbers})


def _verify_earlier_backups(directory: Path) -> None:
    """The digest is in the snapshot, because older releases refuse a further field in this file."""
    if (directory / SNAPSHOT_FILE_NAME).exists():
        value = read_snapshot(directory).values.get(EARLIER_BACKUPS_DIGEST_KEY)
        path = directory / EARLIER_BACKUPS_FILE_NAME
        if value is not None and not (path.exists() and compute_digest(path.read_bytes()) in value):
            raise ConfigurationError(f"{path} is missing, or does not match its digest")


def write_snapshot(directory: Path, snapshot: Snapshot) -> None:
    if (path := directory / EARLIER_BACKUPS_FILE_NAME).exists():
        value = json.dumps({"digest": compute_digest(path.read_bytes())})
        snapshot = snapshot.replace(values=snapshot.values | {EARLIER_BACKUPS_DIGEST_KEY: value})
    value = json.dumps({"digest": _compute_content_digest(json.loads(snapshot.encode()))})
    values = snapshot.values | {SNAPSHOT_DIGEST_KEY: value}
    write_record(directory / SNAPSHOT_FILE_NAME, snapshot.replace(values=values))


def read_snapshot(directory: Path) -> Snapshot:
    """Raise `ConfigurationError` if it is corrupt. Releases up to 0.4.0 stored no digest."""
    snapshot = read_record(path := directory / SNAPSHOT_FILE_NAME, Snapshot)
    content = json.loads(path.read_bytes())
    value = content["values"].pop(SNAPSHOT_DIGEST_KEY, None)
    if value is not None and _compute_content_digest(content) not in value:
        raise ConfigurationError(f"{path} is corrupt: it does not match its digest")
    return snapshot.replace(values=content["values"])


def _compute_content_digest(content: object) -> str:
    """Hash the JSON itself, whose records a later release may encode with other fields."""
    return compute_digest(json.dumps(content, sort_keys=True).encode())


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

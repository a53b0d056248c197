"""Reads a backup and a surviving data directory as one history, and modifies neither."""

import logging
from collections.abc import Iterator
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.ledger import Action
from blockfed.model.manifest import VersionId
from blockfed.model.version import VersionRecord
from blockfed.server.cluster.backup_directory import VersionDirectory
from blockfed.server.replica.record_store import UNKNOWN_DIGEST

logger = logging.getLogger(__name__)


class RestoreSource:
    """Each record, chunk and step comes from a directory in which it is intact."""

    def __init__(
        self, backup_directory: Path, backup_version: VersionId, survivor_directory: Path | None
    ) -> None:
        paths = filter(None, (survivor_directory, backup_directory))
        self._directories = [VersionDirectory(path, is_read_only=True) for path in paths]
        self.description = " and ".join(str(directory.path) for directory in self._directories)
        self.chunks = self._directories[0].chunks
        if survivor_directory:
            self.chunks.add_backup(self._directories[1].chunks)
        self.chunk_digests = self.chunks.list_digests()
        self._versions = self._directories[-1].list_versions()  # in the files' names
        self.latest = backup_version  # the version to restore
        survivor_versions = self._directories[0].list_versions() if survivor_directory else {}
        if survivor_directory:
            if not survivor_versions:
                raise ConfigurationError(
                    f"{survivor_directory} has no version; pass another replica's data, or "
                    "restore without a survivor"
                )
            self._check_common_history(survivor_versions, backup_version)
            if (last_number := max(survivor_versions)) < backup_version.number:
                message = "%s ends at version %d, before the backup's; another may have later ones"
                logger.warning(message, survivor_directory, last_number)
            self._versions |= survivor_versions
            versions = survivor_versions | {backup_version.number: backup_version}
            self.latest = self._select_latest(versions, backup_version)
            if self._directories[0].records.has_candidate(number := max(versions) + 1):
                logger.warning("version %d may have committed too, and is not restored", number)
        # Up to `latest`, from the backup's version on.
        self._chain = {v.number: v for v, _ in self.walk_chain(backup_version.number)}
        if self._chain[backup_version.number] != backup_version or (
            backup_version.number not in survivor_versions
            and any(version.digest == UNKNOWN_DIGEST for version in self._chain.values())
        ):
            raise self._build_survivor_error(backup_version)

    def read_record(self, version: VersionId) -> VersionRecord | None:
        records = (directory.records.read_record(version) for directory in self._directories)
        return next(filter(None, records), None)

    def read_version(self, number: int) -> VersionRecord | None:
        version = self._chain.get(number) or self._versions.get(number)
        return self.read_record(version) if version else None

    def walk_chain(self, first_number: int = 0) -> Iterator[tuple[VersionId, VersionRecord | None]]:
        """Yield `latest` and its ancestors. Below a lost record, a file's name has the digest."""
        parent: VersionId | None = self.latest
        for number in range(self.latest.number, first_number - 1, -1):
            unknown = VersionId(number=number, digest=UNKNOWN_DIGEST)
            version = parent or self._versions.get(number, unknown)
            record = self.read_record(version)
            yield version, record
            parent = record.header.parent_id if record else None

    def read_earlier_actions(self, record: VersionRecord) -> Iterator[Action]:
        """Yield the actions of the ledgers below `record`, down to the first lost ledger."""
        number = record.ledger.previous_action_version
        while number is not None and (earlier := self.read_version(number)):
            yield from earlier.ledger.actions
            number = earlier.ledger.previous_action_version

    def read_later_records(self) -> Iterator[VersionRecord]:
        """Yield the records above `latest`: of an interrupted backup, or without their chunks."""
        for directory in self._directories:
            for number, version in directory.list_versions().items():
                if number > self.latest.number and (
                    record := directory.records.read_record(version)
                ):
                    yield record

    def _check_common_history(
        self, survivor_versions: dict[int, VersionId], backup_version: VersionId
    ) -> None:
        """Compare the newest version, up to the backup's, whose digest both directories have."""
        versions = self._versions | {backup_version.number: backup_version}
        for number in sorted(versions.keys() & survivor_versions.keys(), reverse=True):
            digests = {versions[number].digest, survivor_versions[number].digest}
            if number <= backup_version.number and UNKNOWN_DIGEST not in digests:
                if len(digests) > 1:
                    raise self._build_survivor_error(backup_version)
                return

    def _select_latest(
        self, versions: dict[int, VersionId], backup_version: VersionId
    ) -> VersionId:
        """Return the newest of `versions` that is intact."""
        for number in sorted((n for n in versions if n >= backup_version.number), reverse=True):
            record = self.read_record(versions[number])
            if (
                record
                and record.chunk_digests <= self.chunk_digests
                and all(
                    self.chunks.read_chunk(digest) is not None for digest in record.chunk_digests
                )
            ):
                if number < max(versions):
                    message = "versions %d to %d are not restored: %s lack intact files of each"
                    logger.warning(message, number + 1, max(versions), self.description)
                return record.id
        raise self._build_survivor_error(backup_version)

    def _build_survivor_error(self, backup_version: VersionId) -> ConfigurationError:
        detail = f"has no complete version from the backup's version {backup_version.number} on"
        return ConfigurationError(f"{self._directories[0].path} {detail}; restore without it")

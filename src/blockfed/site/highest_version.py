"""The highest version that a site has exposed, which survives a power loss.

A sync after a download would wait for the write-back of the cache. So the record is synced during
the download, under a name with the kernel's boot ID, and renamed after it. A power loss may undo
that rename, so a prepared record of another boot counts as exposed.
"""

import contextlib
import fcntl
from collections.abc import Iterator
from pathlib import Path

from blockfed.model.manifest import VersionId
from blockfed.protocol.witnesses import Attestation
from blockfed.site.attestation import store_attestation
from blockfed.storage.records import read_record, write_record

BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
PREPARED_NAME = "next-version.{}.json"


class HighestVersionStore:
    """Every method blocks. Several processes may use one directory."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._path = directory / "highest-version.json"
        self._prepared_path: Path | None = None
        with contextlib.suppress(OSError):  # only Linux has a boot ID
            self._prepared_path = directory / PREPARED_NAME.format(BOOT_ID_PATH.read_text().strip())

    def read_version(self) -> VersionId | None:
        versions = list(map(_read_prepared_version, self._list_other_boots_paths()))
        versions.append(self._read_exposed_version())  # last, because it replaces the others
        return max(filter(None, versions), key=lambda version: version.number, default=None)

    def prepare_version(self, version: VersionId, attestation: Attestation | None) -> None:
        """Do the syncs of a later `record_version`, which repeats them after a failure."""
        with contextlib.suppress(OSError), self._lock_directory():
            seen = self.read_version()
            if self._prepared_path and (seen is None or version.number > seen.number):
                store_attestation(self._directory, attestation)
                write_record(self._prepared_path, version)

    def record_version(self, version: VersionId, attestation: Attestation | None) -> bool:
        """Record `version` as exposed. Returns False if a higher one was."""
        with self._lock_directory():
            if (seen := self.read_version()) and version.number < seen.number:
                return False
            if (exposed := self._read_exposed_version()) and version.number == exposed.number:
                return True
            if self._prepared_path and _read_prepared_version(self._prepared_path) == version:
                self._prepared_path.replace(self._path)
            else:
                write_record(self._path, version)
                store_attestation(self._directory, attestation)
            for path in self._list_other_boots_paths():
                path.unlink()
            return True

    def _read_exposed_version(self) -> VersionId | None:
        return read_record(self._path, VersionId) if self._path.exists() else None

    def _list_other_boots_paths(self) -> set[Path]:
        return set(self._directory.glob(PREPARED_NAME.format("*"))) - {self._prepared_path}

    @contextlib.contextmanager
    def _lock_directory(self) -> Iterator[None]:
        with self._path.with_suffix(".lock").open("ab") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            try:
                yield
            finally:
                fcntl.flock(lock_file, fcntl.LOCK_UN)  # a forked child may keep the descriptor open


def _read_prepared_version(path: Path) -> VersionId | None:
    try:
        return VersionId.decode(path.read_bytes())
    except (FileNotFoundError, ValueError):
        return None

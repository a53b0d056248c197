"""Spreads a chunk store's files over `chunks/` and its siblings `chunks-*/`, one for each disk.

A file's random or hashed name selects its directory. A file that an earlier set of directories
placed elsewhere stays there, so a disk can be added or removed while the replica is stopped.
"""

import os
import shutil
import zlib
from pathlib import Path
from typing import NamedTuple

from blockfed.storage.files import sync_directory


class DiskUsage(NamedTuple):
    free: int
    total: int


class ChunkDirectories:
    def __init__(self, first: Path) -> None:
        others = (path for path in first.parent.glob(f"{first.name}-*") if path.is_dir())
        self.paths = [first, *sorted(others)]
        self._other_directories: dict[str, Path] = {}  # by file name, as of the last listing

    def get_path(self, file_name: str) -> str:
        """Not a `Path`, which interns its parts. Python 3.12 never frees an interned string."""
        directory = self._other_directories.get(file_name) or self._select_directory(file_name)
        return os.path.join(directory, file_name)

    def list_names(self) -> set[str]:
        if len(self.paths) == 1:
            return set(os.listdir(self.paths[0]))
        listings = {path: set(os.listdir(path)) for path in self.paths}
        self._other_directories = {
            name: path
            for path, names in listings.items()
            for name in names
            if name not in listings[self._select_directory(name)]
        }
        return set[str]().union(*listings.values())

    def sync_directories(self) -> None:
        for path in self.paths:
            sync_directory(path)

    def read_usage(self) -> DiskUsage:
        """Return that of the disk with the least free space, which limits all."""
        usages = map(shutil.disk_usage, self.paths)
        return min(DiskUsage(usage.free, usage.total) for usage in usages)

    def _select_directory(self, file_name: str) -> Path:
        return self.paths[zlib.crc32(os.fsencode(file_name)) % len(self.paths)]

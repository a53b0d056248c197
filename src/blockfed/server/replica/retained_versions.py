"""Records which versions a replica retains, for a restore from its disk."""

import asyncio
import logging
from collections.abc import Iterable
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.record import Record
from blockfed.storage.records import read_record, write_record

RETAINED_VERSIONS_FILE_NAME = "retained-versions.json"

logger = logging.getLogger(__name__)


class _RetainedVersions(Record):
    numbers: tuple[int, ...]


def read_retained_versions(data_directory: Path) -> set[int] | None:
    """Return None if the file is corrupt, or missing as up to release 0.3.1."""
    path = data_directory / RETAINED_VERSIONS_FILE_NAME
    try:
        return set(read_record(path, _RetainedVersions).numbers)
    except ConfigurationError:
        return None


def write_retained_versions(data_directory: Path, numbers: Iterable[int]) -> None:
    record = _RetainedVersions(numbers=tuple(numbers))
    write_record(data_directory / RETAINED_VERSIONS_FILE_NAME, record)


class RetentionRecorder:
    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory
        self._stored_numbers: list[int] = []

    async def record_versions(self, numbers: list[int]) -> None:
        """Store each change of `numbers`. The next call repeats a failed write."""
        if numbers == self._stored_numbers:
            return
        try:
            await asyncio.to_thread(write_retained_versions, self._directory, numbers)
        except OSError as error:  # a full disk must not prevent the deletion of expired versions
            logger.warning("cannot write %s: %s", RETAINED_VERSIONS_FILE_NAME, error)
        else:
            self._stored_numbers = numbers

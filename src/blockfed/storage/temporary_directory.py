"""Temporary directories that the next one in the same parent deletes, if a signal left them."""

import contextlib
import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

PREFIX, SUFFIX = ".blockfed-", ".tmp"
LOCK_FILE_NAME = ".lock"


@contextlib.contextmanager
def create_temporary_directory(parent_directory: Path) -> Iterator[Path]:
    """Its owner holds the lock of a file in it. Without file locks, only its owner deletes it."""
    for directory in parent_directory.glob(f"{PREFIX}*{SUFFIX}"):
        with contextlib.suppress(OSError):
            with (directory / LOCK_FILE_NAME).open("r+b") as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            shutil.rmtree(directory)
    directory, owner_id = Path(tempfile.mkdtemp(SUFFIX, PREFIX, parent_directory)), os.getpid()
    try:
        with (new_path := directory / f"{LOCK_FILE_NAME}.new").open("wb") as lock_file:
            with contextlib.suppress(OSError):  # the file gets its name only once it is locked
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                new_path.rename(new_path.with_name(LOCK_FILE_NAME))
            yield directory
    finally:
        if os.getpid() == owner_id:  # a forked child finalizes this generator at its exit
            shutil.rmtree(directory, ignore_errors=True)

"""Reuse of the outbox's files. See journal/site-throughput.md.

Overwriting a file costs less than freeing its pages and disk blocks and allocating new ones. So a
directory keeps its last obsolete file as a spare.

Invariant: a file that a process reads never receives other content. That process holds a shared
lock until it removes the update or closes the file.
"""

import contextlib
import fcntl
import os
import tempfile
from pathlib import Path

from blockfed.storage.chunk_file import ChunkFile
from blockfed.storage.files import TEMPORARY_SUFFIX

SPARE_FILE_NAME = "spare"


def open_locked_file(path: Path, flags: int) -> ChunkFile:
    while True:
        file = ChunkFile(os.open(path, flags, 0o600))
        fcntl.flock(file.descriptor, fcntl.LOCK_SH)
        with contextlib.suppress(FileNotFoundError):  # it may have been claimed before the lock
            if os.path.samestat(os.fstat(file.descriptor), path.stat()):
                return file


def unlock_file(file: ChunkFile) -> None:
    fcntl.flock(file.descriptor, fcntl.LOCK_UN)


def is_file_locked(path: Path) -> bool:
    with path.open("r+b") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        fcntl.flock(file, fcntl.LOCK_UN)  # a forked child may keep the descriptor open
    return False


def recycle_file(path: Path) -> None:
    """Make `path`, if it exists, the spare of its directory."""
    with contextlib.suppress(FileNotFoundError):
        path.replace(path.with_name(SPARE_FILE_NAME))


def claim_spare_file(directory: Path) -> Path:
    """Return a new temporary path. If a file exists there, nobody uses its content."""
    descriptor, name = tempfile.mkstemp(TEMPORARY_SUFFIX, dir=directory)
    os.close(descriptor)
    path = Path(name)
    with contextlib.suppress(FileNotFoundError):
        if is_file_locked((directory / SPARE_FILE_NAME).replace(path)):
            path.unlink()
    return path

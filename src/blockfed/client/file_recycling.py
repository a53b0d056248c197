"""Reuse of the outbox's and the cache's files. See journal/site-throughput.md.

Overwriting a file costs less than freeing its pages and disk blocks and allocating new ones. So the
outbox keeps its last obsolete file as a spare, and the cache updates a version in place.

Invariant: a file that a process uses never receives other content. That process holds a shared
lock until it removes the update or closes the file.
"""

import _thread
import contextlib
import fcntl
import os
import tempfile
from pathlib import Path

from blockfed.storage.chunk_file import ChunkFile
from blockfed.storage.files import TEMPORARY_SUFFIX

SPARE_FILE_NAME = "spare"
MIN_BACKGROUND_CLOSE_BYTES = 32 << 20


def open_locked_file(path: Path, flags: int) -> ChunkFile:
    while True:
        file = ChunkFile(os.open(path, flags, 0o600), close_descriptor)
        fcntl.flock(file.descriptor, fcntl.LOCK_SH)
        with contextlib.suppress(FileNotFoundError):  # it may have been claimed before the lock
            if os.path.samestat(os.fstat(file.descriptor), path.stat()):
                return file


def close_descriptor(descriptor: int) -> None:
    """The last close of a deleted file waits for its write-back, and frees about 3 GB/s."""
    with contextlib.suppress(OSError, RuntimeError):  # no thread starts at the interpreter's exit
        status = os.fstat(descriptor)
        if not status.st_nlink and status.st_size >= MIN_BACKGROUND_CLOSE_BYTES:
            _thread.start_new_thread(os.close, (descriptor,))  # takes no lock, so a finalizer can
            return
    os.close(descriptor)


def move_unused_file(source: Path, destination: Path) -> bool:
    """Rename `source`, unless it is missing or a process uses it."""
    with contextlib.suppress(OSError), source.open("r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        try:
            if os.path.samestat(os.fstat(file.fileno()), source.stat()):
                source.replace(destination)
                return True
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # a forked child may keep the descriptor open
    return False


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

"""Crash-safe file writes."""

import contextlib
import errno
import fcntl
import os
import re
import tempfile
import threading
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import IO

from blockfed.errors import ConfigurationError
from blockfed.storage.direct_io import write_directly
from blockfed.storage.temporary_directory import create_temporary_directory

TEMPORARY_SUFFIX = ".tmp"
URL_SCHEME_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*:")
# A larger write takes huge pages for the page cache. A virtual machine may have returned those to
# its host, and they then cost up to 4 s per GB. See journal/site-throughput.md.
WRITE_BYTES = 256 << 10
BACKGROUND_SYNC_INTERVAL_SECONDS = 0.05
LOCK_POLL_INTERVAL_SECONDS = 0.005

_thread_state = threading.local()


def sync_directory(directory: Path) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def sync_in_background(path: Path) -> Iterator[None]:
    """Keep the disk busy with `path` while the block writes it, which shortens a later sync.

    Each descriptor reports a write error once, so the writer's own sync still finds it.
    """
    is_finished = threading.Event()

    def sync_repeatedly() -> None:
        while not is_finished.wait(BACKGROUND_SYNC_INTERVAL_SECONDS):
            with contextlib.suppress(OSError), path.open("rb") as file:
                os.fsync(file.fileno())

    threading.Thread(target=sync_repeatedly, name="blockfed-sync", daemon=True).start()
    try:
        yield
    finally:
        is_finished.set()


@contextlib.contextmanager
def cancel_lock_waits(cancellation: threading.Event) -> Iterator[None]:
    """Within the block, `acquire_file_lock` raises OSError once `cancellation` is set."""
    previous, _thread_state.cancellation = vars(_thread_state).get("cancellation"), cancellation
    try:
        yield
    finally:
        _thread_state.cancellation = previous


def acquire_file_lock(file: IO[bytes]) -> None:
    """Wait for the exclusive lock of `file`."""
    cancellation = getattr(_thread_state, "cancellation", None)
    while cancellation:
        with contextlib.suppress(BlockingIOError, PermissionError):  # SMB reports the latter
            return fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if cancellation.wait(LOCK_POLL_INTERVAL_SECONDS):
            raise OSError(errno.ECANCELED, "the wait for another process's lock was cancelled")
    return fcntl.flock(file, fcntl.LOCK_EX)


@contextlib.contextmanager
def hold_file_lock(path: Path) -> Iterator[None]:
    """Exclude other processes and threads. The file is created if it is missing."""
    with path.open("ab") as lock_file:
        acquire_file_lock(lock_file)
        try:
            yield
        finally:
            fcntl.flock(lock_file, fcntl.LOCK_UN)  # a forked child may keep the descriptor open


def drop_cached_pages(descriptor: int) -> None:
    """Remove a synced file from the page cache, so that its next read comes from the disk."""
    if hasattr(os, "posix_fadvise"):
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def refuse_url(path: Path) -> None:
    """`Path` turns `s3://bucket` into a relative path whose first directory is `s3:`."""
    if path.parts and URL_SCHEME_PATTERN.fullmatch(scheme := path.parts[0]):
        raise ConfigurationError(
            f"a path that starts with {scheme!r} is taken for a URL, and only local paths are "
            "supported; mount that storage, or copy the files to or from a local directory. "
            f"An existing local directory named {scheme!r} needs its absolute path"
        )


def create_directory(directory: Path) -> Path:
    """Create `directory` and its missing parents durably, accessible to the owner only."""
    if not directory.is_dir():
        refuse_url(Path(directory.name))
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)
    return directory


def replace_file(
    path: str | Path, content: bytes | memoryview, *, keep_cached: bool = True
) -> None:
    """Replace `path` atomically with a synced file of mode 0600. The rename is not synced."""
    descriptor, temporary_path = tempfile.mkstemp(
        suffix=TEMPORARY_SUFFIX, dir=os.path.dirname(path)
    )
    try:
        with open(descriptor, "wb") as file:
            if keep_cached:
                file.write(content)
                file.flush()
            else:
                write_directly(descriptor, content)
            os.fsync(descriptor)
            if not keep_cached:
                drop_cached_pages(descriptor)
        os.replace(temporary_path, path)
    except BaseException:
        _remove_file(temporary_path)
        raise


def replace_small_files(contents: Mapping[str, bytes | memoryview]) -> None:
    """Like `replace_file` for each path. All writes start first, so the syncs share their wait."""
    with contextlib.ExitStack() as removals, contextlib.ExitStack() as descriptors:
        files = []
        for path, content in contents.items():
            descriptor, temporary_path = tempfile.mkstemp(
                TEMPORARY_SUFFIX, dir=os.path.dirname(path)
            )
            descriptors.callback(os.close, descriptor)
            removals.callback(_remove_file, temporary_path)
            remainder = memoryview(content)
            while remainder:
                remainder = remainder[os.write(descriptor, remainder) :]
            drop_cached_pages(descriptor)  # starts the write-back
            files.append((descriptor, temporary_path, path))
        for descriptor, _, _ in files:
            os.fsync(descriptor)
        for _, temporary_path, path in files:
            os.replace(temporary_path, path)
        removals.pop_all()


def _remove_file(path: str) -> None:
    Path(path).unlink(missing_ok=True)


def write_file_durably(path: Path, content: bytes | memoryview) -> None:
    """Replace `path` atomically. The new content survives a power loss once this returns."""
    replace_file(path, content)
    sync_directory(path.parent)


@contextlib.contextmanager
def stage_file(path: Path) -> Iterator[Path]:
    """Yield a temporary path to write, which then replaces `path` like `write_file_durably`."""
    with create_temporary_directory(path.parent) as directory:
        staged_path = directory / path.name
        yield staged_path
        with contextlib.suppress(OSError):  # on SMB and FAT, the mount options set every mode
            staged_path.chmod(0o600)
        with staged_path.open("rb") as file:
            os.fsync(file.fileno())
        staged_path.replace(path)
    sync_directory(path.parent)

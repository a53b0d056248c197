"""Creates, locks and moves the directories of nodes, federations and backups."""

import contextlib
import fcntl
import itertools
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.storage.files import create_directory, sync_directory

REPLICA_LOCK_FILE_NAME = "lock"
WORKER_LOCK_FILE_NAME = "worker.lock"  # the processes of one machine share it


@contextlib.contextmanager
def hold_lock(path: Path, *, is_shared: bool = False) -> Iterator[None]:
    with path.open("ab") as file:
        try:
            fcntl.flock(file, (fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX) | fcntl.LOCK_NB)
        except BlockingIOError:
            detail = f"another process is using {path.parent}; stop it first, or let it finish"
            raise ConfigurationError(detail) from None
        yield


def move_data_directory(directory: Path, parent_directory: Path, name: str) -> Path | None:
    """Move `directory` to an unused `parent_directory/name-N`. Returns None if it is empty."""
    if not directory.is_dir() or not any(directory.iterdir()):
        return None
    paths = (parent_directory / f"{name}-{index}" for index in itertools.count(1))
    target = next(path for path in paths if not os.path.lexists(path))
    with (
        hold_lock(directory / REPLICA_LOCK_FILE_NAME),
        hold_lock(directory / WORKER_LOCK_FILE_NAME),
    ):
        create_directory(parent_directory)
        directory.rename(target)
    sync_directory(parent_directory)
    sync_directory(directory.parent)
    return target


def check_unused_directory(directory: Path) -> None:
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise ConfigurationError(f"{directory} already exists and is not empty")


@contextlib.contextmanager
def create_directory_atomically(directory: Path) -> Iterator[Path]:
    """Yield a temporary directory, which becomes `directory` unless the block raises."""
    check_unused_directory(directory)
    directory = directory.resolve()  # a rename cannot replace a link
    parent_directory = create_directory(directory.parent)
    draft = Path(tempfile.mkdtemp(prefix=f".{directory.name}-", dir=parent_directory))
    try:
        yield draft
        draft.replace(directory)
        sync_directory(parent_directory)
    finally:
        shutil.rmtree(draft, ignore_errors=True)

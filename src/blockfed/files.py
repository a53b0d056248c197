"""Crash-safe file writes."""

import os
import tempfile
from pathlib import Path

TEMPORARY_SUFFIX = ".tmp"


def sync_directory(directory: Path) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> Path:
    """Create `directory` and its missing parents durably, accessible to the owner only."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)
    return directory


def replace_file(path: Path, content: bytes | memoryview) -> None:
    """Replace `path` atomically with a synced file of mode 0600. The rename is not synced."""
    descriptor, temporary_path = tempfile.mkstemp(suffix=TEMPORARY_SUFFIX, dir=path.parent)
    try:
        with open(descriptor, "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_path, path)
    except BaseException:
        Path(temporary_path).unlink(missing_ok=True)
        raise


def write_file_durably(path: Path, content: bytes | memoryview) -> None:
    """Replace `path` atomically. The new content survives a power loss once this returns."""
    replace_file(path, content)
    sync_directory(path.parent)

"""Tests each file operation that a site needs, in its own directory."""

import contextlib
import fcntl
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from blockfed.site.diagnostics.tls_diagnostics import CheckError
from blockfed.storage.files import TEMPORARY_SUFFIX, write_file_durably

WRITTEN_DIRECTORY_NAMES = ("cache", "outbox")
WRITE_REMEDY = "Make it writable for this user and free some space, or move it to another disk."
LOCK_REMEDY = (
    "Mount the file system with lock support (Lustre: the flock option; NFS: without nolock), or "
    "move the directory to a local disk."
)


def check_site_directory(site_directory: Path) -> None:
    """Raise `CheckError` for the first operation that fails."""
    subdirectories = (site_directory / name for name in WRITTEN_DIRECTORY_NAMES)
    for directory in (site_directory, *filter(Path.exists, subdirectories)):
        with (
            _convert_error(f"cannot write to {directory}", WRITE_REMEDY),
            tempfile.TemporaryDirectory(TEMPORARY_SUFFIX, ".check-", directory) as name,
        ):
            write_file_durably(path := Path(name, "probe"), os.urandom(4096))
            with (
                path.open("r+b") as file,
                _convert_error(f"cannot lock a file in {directory}", LOCK_REMEDY),
            ):
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


@contextlib.contextmanager
def _convert_error(problem: str, remedy: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise CheckError(f"{problem}: {error.strerror}", remedy) from None

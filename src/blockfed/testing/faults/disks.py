"""Reads the nodes' disks directly, so that no check depends on a server's own report."""

import contextlib
import re
from pathlib import Path

from blockfed.model.manifest import Manifest
from blockfed.model.record import compute_digest
from blockfed.testing.faults.chunk_files import list_intact_digests
from blockfed.testing.history.probe import PRIVATE_MARKER, SLOT_SIZE

# A slot of float32 +1 and -1. No version has one, because its values are means of several sites.
PLAINTEXT_SLOT_PATTERN = re.compile(
    rb"\x80[\x3f\xbf](?:\x00\x00\x80[\x3f\xbf]){%d}" % (SLOT_SIZE - 1)
)


def list_stored_digests(data_directory: Path, number: int) -> set[str]:
    """Return the digests of the manifests of version `number` whose chunks are all intact."""
    digests = set()
    for name in ("candidates", "versions"):  # a commit moves the file in this order
        for path in (data_directory / name).glob(f"{number:08d}-*.jsonl"):
            with contextlib.suppress(FileNotFoundError, ValueError):
                content = path.read_bytes().partition(b"\n")[0]
                if list_intact_digests(data_directory).issuperset(
                    digest
                    for entry in Manifest.decode(content).blocks.values()
                    for chunk in entry.chunks
                    for digest in chunk.required_digests
                ):
                    digests.add(compute_digest(content))
    return digests


def corrupt_file(path: Path, offset: int) -> None:
    """Invert one byte, unless the file has been deleted."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        content = bytearray(file.read())
        content[offset % len(content)] ^= 0xFF
        file.seek(0)
        file.write(content)


def has_private_marker(directory: Path) -> bool:
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            if PRIVATE_MARKER in path.read_bytes():
                return True
    return False


def has_plaintext_update(directory: Path, pid: int | None) -> bool:
    """Search `directory` and the open files of process `pid`: spill files have no name."""
    for path in (*directory.rglob("*"), *Path(f"/proc/{pid}/fd").glob("*")):
        with contextlib.suppress(OSError):
            if path.is_file() and PLAINTEXT_SLOT_PATTERN.search(path.read_bytes()):
                return True
    return False

"""Reads and writes that bypass the page cache, for a third of the CPU time.

Direct I/O needs aligned memory and sizes, and not every file system has it. The unaligned end of a
file, and whatever the kernel refuses, passes through the cache. See journal/direct-io.md.
"""

import errno
import fcntl
import os
from collections.abc import Sequence

import numpy as np

try:
    from blockfed.storage import _direct_io
except ImportError:  # installed without a C compiler
    IS_NATIVE = False
else:
    IS_NATIVE = True

ALIGNMENT_BYTES = 4096
DIRECT_FLAG: int = getattr(os, "O_DIRECT", 0)


def read_directly(path: str, offset: int, size: int) -> memoryview | None:
    """Return up to `size` bytes in a writable buffer, or None if the file system refuses.

    Each system call costs a switch of threads, so this makes only three.
    """
    start = offset % ALIGNMENT_BYTES
    end = start + size
    buffer = allocate_buffer(end + -end % ALIGNMENT_BYTES)
    try:
        descriptor = os.open(path, os.O_RDONLY | DIRECT_FLAG)
        try:
            return buffer[start : min(end, os.preadv(descriptor, [buffer], offset - start))]
        finally:
            os.close(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return None


def read_ranges(
    ranges: Sequence[tuple[str, int, int | None]], max_file_bytes: int
) -> list[memoryview] | None:
    """Return each (path, offset, size), where the size None means the whole file.

    Returns None after any error, for a whole file above `max_file_bytes`, and without the C
    extension. The caller then reads each range separately, which names the cause.
    """
    if not IS_NATIVE:
        return None
    sizes = (max_file_bytes if size is None else size for _, _, size in ranges)
    buffer = allocate_buffer(sum(sizes) + 2 * ALIGNMENT_BYTES * len(ranges))
    items = ((os.fsencode(path), offset, -1 if n is None else n) for path, offset, n in ranges)
    bounds = _direct_io.read_ranges(tuple(items), buffer)
    return None if bounds is None else [buffer[start:end] for start, end in bounds]


def write_directly(descriptor: int, content: bytes | memoryview) -> None:
    """Write `content` to an empty file. It is durable only after a sync."""
    buffer = memoryview(content)
    if _get_address(buffer) % ALIGNMENT_BYTES:
        buffer = allocate_buffer(len(buffer))
        np.copyto(np.frombuffer(buffer, np.uint8), np.frombuffer(content, np.uint8))  # no GIL
    if (size := _write_buffer(descriptor, buffer)) < len(buffer):
        raise OSError(errno.EIO, f"wrote {size} of {len(buffer)} bytes")


def _write_buffer(descriptor: int, buffer: memoryview) -> int:
    """Return the number of bytes written."""
    offset = 0
    if aligned_size := len(buffer) - len(buffer) % ALIGNMENT_BYTES:
        flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
        try:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | DIRECT_FLAG)
            offset = os.write(descriptor, buffer[:aligned_size])
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
        finally:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
    while offset < len(buffer) and (size := os.write(descriptor, buffer[offset:])):
        offset += size
    return offset


def allocate_buffer(size: int) -> memoryview:
    buffer = np.empty(size + ALIGNMENT_BYTES, np.uint8).data
    return buffer[-_get_address(buffer) % ALIGNMENT_BYTES :][:size]


def _get_address(buffer: memoryview) -> int:
    return np.frombuffer(buffer, np.uint8).ctypes.data

"""Reads and writes of whole files that bypass the page cache, for a third of the CPU time.

Direct I/O needs aligned memory and sizes, and not every file system has it. The unaligned end of a
file, and whatever the kernel refuses, passes through the cache. See journal/direct-io.md.
"""

import errno
import fcntl
import os
from collections.abc import Callable, Sequence

import numpy as np

ALIGNMENT_BYTES = 4096
DIRECT_FLAG: int = getattr(os, "O_DIRECT", 0)

Transfer = Callable[[int, Sequence[memoryview]], int]  # `os.readv` or `os.writev`


def read_directly(descriptor: int, offset: int, size: int) -> memoryview:
    """Return `size` bytes from `offset` on, or fewer at the file's end, in a writable buffer."""
    start = offset % ALIGNMENT_BYTES
    end = start + size
    os.lseek(descriptor, offset - start, os.SEEK_SET)
    buffer = allocate_buffer(end + -end % ALIGNMENT_BYTES)
    return buffer[start : min(end, _transfer_buffer(os.readv, descriptor, buffer))]


def write_directly(descriptor: int, content: bytes | memoryview) -> None:
    """Write `content` to an empty file. It is durable only after a sync."""
    buffer = memoryview(content)
    if _get_address(buffer) % ALIGNMENT_BYTES:
        buffer = allocate_buffer(len(buffer))
        np.copyto(np.frombuffer(buffer, np.uint8), np.frombuffer(content, np.uint8))  # no GIL
    if (size := _transfer_buffer(os.writev, descriptor, buffer)) < len(buffer):
        raise OSError(errno.EIO, f"wrote {size} of {len(buffer)} bytes")


def _transfer_buffer(transfer: Transfer, descriptor: int, buffer: memoryview) -> int:
    """Return the number of bytes that `transfer` has moved."""
    offset = 0
    if aligned_size := len(buffer) - len(buffer) % ALIGNMENT_BYTES:
        flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
        try:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | DIRECT_FLAG)
            offset = transfer(descriptor, [buffer[:aligned_size]])
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
        finally:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
    while offset < len(buffer) and (size := transfer(descriptor, [buffer[offset:]])):
        offset += size
    return offset


def allocate_buffer(size: int) -> memoryview:
    buffer = np.empty(size + ALIGNMENT_BYTES, np.uint8).data
    return buffer[-_get_address(buffer) % ALIGNMENT_BYTES :][:size]


def _get_address(buffer: memoryview) -> int:
    return np.frombuffer(buffer, np.uint8).ctypes.data

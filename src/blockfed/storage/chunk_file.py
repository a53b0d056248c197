"""A sparse file that holds each chunk at its offset in the layout."""

import errno
import os
import sys
import tempfile
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import Self

from blockfed.model.layout import Chunk
from blockfed.storage.files import WRITE_BYTES


class ChunkFile:
    """Closed with its last reference, so a thread that is still using it is always safe."""

    def __init__(self, descriptor: int, close: Callable[[int], None] = os.close) -> None:
        self.descriptor = descriptor
        # At the interpreter's exit, transfers still run, and another file could get this number.
        weakref.finalize(self, close, descriptor).atexit = False

    @classmethod
    def create_anonymous(cls, directory: Path) -> Self:
        """Return a file without a name, which not even a crash leaves behind."""
        with tempfile.TemporaryFile(dir=directory) as file:
            return cls(os.dup(file.fileno()))

    def read_chunk(self, chunk: Chunk) -> memoryview:
        return memoryview(os.pread(self.descriptor, chunk.size, chunk.offset))

    def read_into(self, chunk: Chunk, buffer: memoryview) -> None:
        if os.preadv(self.descriptor, [buffer], chunk.offset) < len(buffer):
            raise OSError(errno.EIO, f"the file ends within chunk {chunk.index}")

    def read_upload(self, chunk: Chunk, size: int | None) -> memoryview:
        """`size` is None for the files of release 0.1.0, whose payloads have the largest size."""
        size = chunk.max_upload_bytes if size is None else size
        return memoryview(os.pread(self.descriptor, size, chunk.offset))

    def write_chunk(self, chunk: Chunk, payload: memoryview) -> None:
        self.write_content(chunk.offset, payload)

    def write_content(self, offset: int, payload: memoryview) -> None:
        if payload and sys.platform == "linux":  # ext4 then needs a third less CPU time to write
            os.posix_fallocate(self.descriptor, offset, len(payload))
        written = 0
        while written < len(payload):
            piece = payload[written : written + WRITE_BYTES]
            written += os.pwrite(self.descriptor, piece, offset + written)

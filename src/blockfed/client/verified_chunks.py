"""What one fetch leaves for the next one in the same process. See journal/site-fetch.md."""

import asyncio
import contextlib
import os
import threading
from dataclasses import dataclass, field
from pathlib import Path

from blockfed.client import chunk_io
from blockfed.client.tensor_buffer import TensorBuffer, is_rounded
from blockfed.model.layout import Chunk, Layout
from blockfed.model.record import Digest
from blockfed.storage.chunk_file import ChunkFile

MIN_PRELOADED_CHUNK_BYTES = 256 << 10  # on average; smaller chunks mostly cost time with the GIL


@dataclass
class VerifiedChunks:
    """The chunks of the last version that this process has fetched, and so has verified."""

    digests: dict[int, Digest] = field(default_factory=dict)  # by chunk index
    checksums: dict[int, int] = field(default_factory=dict)
    preloader: "BasePreloader | None" = None  # until a fetch takes it

    def contains_chunk(self, chunk: Chunk, digest: Digest, checksum: int | None) -> bool:
        """Return whether content with `checksum` is known to have `digest`."""
        return self.digests.get(chunk.index) == digest and self.checksums[chunk.index] == checksum


class BasePreloader:
    """Reads a version into the memory of the next one, while a fetch waits for the commit.

    Faulting in those pages would otherwise take most of the download's time.
    """

    def __init__(self, path: Path, layout: Layout, checksums: dict[int, int]) -> None:
        self.is_started = False
        self._path = path
        self._layout = layout
        self._checksums = checksums
        self._buffer: TensorBuffer | None = None
        self._loaded_indexes: set[int] = set()
        self._is_stopped = False
        self._lock = threading.Lock()

    def start(self) -> None:
        """Run `load_chunks` on a thread, unless it has started or the chunks are small."""
        is_worthwhile = self._layout.size >= MIN_PRELOADED_CHUNK_BYTES * len(self._layout.chunks)
        if is_worthwhile and not self.is_started:
            asyncio.get_running_loop().run_in_executor(None, self.load_chunks)
        self.is_started = True

    def load_chunks(self) -> None:
        """Run until `stop`. Any process may change the file, so each chunk is checked."""
        with self._lock, contextlib.suppress(OSError):
            if self._is_stopped:
                return
            file = ChunkFile(os.open(self._path, os.O_RDONLY))
            chunks = [self._layout.chunks[index] for index in sorted(self._checksums)]
            self._buffer = buffer = TensorBuffer(self._layout, chunks)
            for chunk in chunks:
                if not (self._is_stopped or is_rounded(chunk)):
                    checksum = chunk_io.read_chunk(file, chunk, buffer.reserve_content(chunk))
                    if checksum == self._checksums[chunk.index]:
                        self._loaded_indexes.add(chunk.index)

    def stop(self) -> None:
        self._is_stopped = True

    def take_buffer(
        self, layout: Layout, chunk_indexes: set[int]
    ) -> tuple[TensorBuffer, set[int]] | None:
        """Stop. If the buffer is for these chunks, return it with the indexes of its bases."""
        self.stop()
        with self._lock:
            buffer, self._buffer = self._buffer, None
        is_equal = layout is self._layout and chunk_indexes == self._checksums.keys()
        return (buffer, self._loaded_indexes) if buffer and is_equal else None

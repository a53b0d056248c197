"""Temporary payloads that share one file, and so one file descriptor."""

import os
import threading
import weakref
from collections import deque
from pathlib import Path

from blockfed.storage.chunk_file import ChunkFile

Extent = tuple[int, int]  # an offset and a size, in bytes


class _SpillFile:
    """Reuses free extents first, so its size is the most that it has held at one time."""

    def __init__(self, directory: Path) -> None:
        self.file = ChunkFile.create_anonymous(directory)
        self.released_extents: deque[Extent] = deque()  # finalizers append without a lock
        self._free_extents: deque[Extent] = deque()
        self._size = 0

    def allocate_extents(self, size: int) -> list[Extent]:
        if self.released_extents:
            self._merge_released_extents()
        extents = []
        while size and self._free_extents:
            offset, free_size = self._free_extents.popleft()
            if free_size > size:
                self._free_extents.appendleft((offset + size, free_size - size))
            extents.append((offset, min(size, free_size)))
            size -= extents[-1][1]
        if size:
            extents.append((self._size, size))
            self._size += size
        return extents

    def _merge_released_extents(self) -> None:
        released = [self.released_extents.popleft() for _ in range(len(self.released_extents))]
        merged: deque[Extent] = deque()
        for offset, size in sorted([*self._free_extents, *released]):
            if merged and sum(merged[-1]) == offset:
                merged[-1] = merged[-1][0], merged[-1][1] + size
            else:
                merged.append((offset, size))
        self._free_extents = merged


class SpilledPayload:
    """Its extents are freed with its last reference, so a thread that still uses them is safe."""

    def __init__(self, spill_file: _SpillFile, size: int) -> None:
        self._spill_file, self._extents = spill_file, spill_file.allocate_extents(size)
        weakref.finalize(self, spill_file.released_extents.extend, self._extents)

    def read_content(self) -> memoryview:
        descriptor = self._spill_file.file.descriptor
        pieces = [os.pread(descriptor, size, offset) for offset, size in self._extents]
        return memoryview(b"".join(pieces))

    def write_content(self, content: memoryview) -> None:
        for offset, size in self._extents:
            self._spill_file.file.write_content(offset, content[:size])
            content = content[size:]


class SpillStore:
    """The file has no name, and is closed with its last payload."""

    def __init__(self) -> None:
        self._file_reference: weakref.ref[_SpillFile] | None = None
        self._lock = threading.Lock()

    def write_payload(self, directory: Path, content: memoryview) -> SpilledPayload:
        """Call it in a thread, because even the creation of a file can block on a slow disk."""
        with self._lock:
            spill_file = self._file_reference() if self._file_reference else None
            if spill_file is None:
                self._file_reference = weakref.ref(spill_file := _SpillFile(directory))
            payload = SpilledPayload(spill_file, len(content))
        payload.write_content(content)
        return payload

"""The format of a pack: an immutable file of steps and small chunks.

A pack is deleted with its last needed payload, and rewritten if under half of it stays needed. Its
parts are little-endian, with these sizes in bytes:

- Header: The index's digest (32) and entry count (4)
- Index entry: The payload's digest (32) and size (4). For a step, and otherwise zeros: its
  encoding's frame code (1), and the digests of its base (32) and result (32).
- Payloads: In the index's order, each at a multiple of 16
"""

import os
import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from blockfed.model.codec import Encoding
from blockfed.model.record import Digest, compute_digest
from blockfed.storage.direct_io import allocate_buffer

PACK_SUFFIX = ".pack"
PAYLOAD_ALIGNMENT_BYTES = 16
_HEADER = struct.Struct("<32sI")  # the index's digest, and its entry count
# A payload's digest and size; for a step also its frame code, its base's and its result's digest.
_INDEX_ENTRY = struct.Struct("<32sIB32s32s")
_ENCODINGS = {encoding.frame_code: encoding for encoding in Encoding}


class StepLink(NamedTuple):
    """States that the chunk `base_digest` plus a payload in `encoding` is `result_digest`."""

    encoding: Encoding
    base_digest: Digest
    result_digest: Digest


class PackItem(NamedTuple):
    digest: Digest  # of `content`
    content: memoryview
    link: StepLink | None = None


class Extent(NamedTuple):
    """The location of a stored payload."""

    digest: Digest
    file_name: str
    offset: int = 0
    size: int | None = None  # None: the payload is a whole file
    link: StepLink | None = None

    @property
    def packed_bytes(self) -> int:
        return _INDEX_ENTRY.size + (self.size or 0)


def encode_pack(file_name: str, items: Sequence[PackItem]) -> tuple[memoryview, list[Extent]]:
    """Return the content of a pack, and the extent of each of `items`."""
    index = b"".join(map(_encode_index_entry, items))
    header = _HEADER.pack(bytes.fromhex(compute_digest(index)), len(items)) + index
    extents, end = [], len(header)
    for digest, content, link in items:
        extents.append(Extent(digest, file_name, _align_offset(end), len(content), link))
        end = extents[-1].offset + len(content)
    buffer = allocate_buffer(end)
    buffer[: (end := len(header))] = header
    array = np.frombuffer(buffer, np.uint8)  # which copies without the GIL
    for extent, item in zip(extents, items, strict=True):
        array[end : extent.offset] = 0
        end = extent.offset + len(item.content)
        array[extent.offset : end] = np.frombuffer(item.content, np.uint8)
    return buffer, extents


def read_range(descriptor: int, offset: int, size: int) -> bytes:
    """A short read may precede an I/O error, which must not pass for corruption."""
    content = b""
    while len(content) < size and (
        part := os.pread(descriptor, size - len(content), offset + len(content))
    ):
        content += part
    return content


def read_index(descriptor: int) -> bytes | None:
    """Return the index of an open pack, or None if it is corrupt."""
    if len(header := os.pread(descriptor, _HEADER.size, 0)) < _HEADER.size:
        return None
    digest, entry_count = _HEADER.unpack(header)
    size = entry_count * _INDEX_ENTRY.size
    if size > os.fstat(descriptor).st_size - _HEADER.size:
        return None
    index = read_range(descriptor, _HEADER.size, size)
    return index if compute_digest(index) == digest.hex() else None


def decode_index(file_name: str, index: bytes) -> list[Extent]:
    extents, end = [], _HEADER.size + len(index)
    for digest, size, code, base, result in _INDEX_ENTRY.iter_unpack(index):
        link = StepLink(_ENCODINGS[code], base.hex(), result.hex()) if code else None
        extents.append(Extent(digest.hex(), file_name, _align_offset(end), size, link))
        end = extents[-1].offset + size
    return extents


def _encode_index_entry(item: PackItem) -> bytes:
    code, base, result = (item.link[0].frame_code, *item.link[1:]) if item.link else (0, "", "")
    digests = map(bytes.fromhex, (base, result))
    return _INDEX_ENTRY.pack(bytes.fromhex(item.digest), len(item.content), code, *digests)


def _align_offset(offset: int) -> int:
    return offset + -offset % PAYLOAD_ALIGNMENT_BYTES

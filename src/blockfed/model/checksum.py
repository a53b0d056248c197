"""The checksum that binds an upload to its content.

It is a sum over chunks, so each worker computes the part for the chunks that it owns. It guards
against accidents, such as two processes of one site blending their chunks, not against the site.
"""

from collections.abc import Iterable

from xxhash import xxh3_64_intdigest


def compute_chunk_checksum(chunk_index: int, payload: memoryview) -> int:
    return xxh3_64_intdigest(payload, seed=chunk_index)


def add_checksums(checksums: Iterable[int]) -> int:
    return sum(checksums) % 2**64

"""Reads and damages a replica's `chunks/` by its format, without the replica's own reader."""

import contextlib
import os
import struct
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from blockfed.codec.kernels import fold_payloads, view_values
from blockfed.model.capacity import MAX_STEPS_PER_CHUNK
from blockfed.model.codec import Encoding, Payload
from blockfed.model.record import compute_digest

ENCODINGS = {encoding.frame_code: encoding for encoding in Encoding}
HEADER_BYTES = 36
INDEX_ENTRY = struct.Struct("<32sIB32s32s")


class StoredPayload(NamedTuple):
    file_name: str
    offset: int
    content: bytes
    digest: str
    encoding: Encoding | None = None  # of a step, which also has the next two
    base_digest: str = ""
    result_digest: str = ""


def parse_file(name: str, content: bytes) -> list[StoredPayload]:
    """Return the intact payloads of a chunk's file or a pack."""
    if not name.endswith(".pack"):
        return [StoredPayload(name, 0, content, name)] if compute_digest(content) == name else []
    end = HEADER_BYTES + INDEX_ENTRY.size * int.from_bytes(content[32:HEADER_BYTES], "little")
    if compute_digest(index := content[HEADER_BYTES:end]) != content[:32].hex():
        return []
    payloads = []
    for digest, size, code, base, result in INDEX_ENTRY.iter_unpack(index):
        offset = end + -end % 16
        end = offset + size
        if compute_digest(payload := content[offset:end]) == digest.hex():
            link = ENCODINGS.get(code), base.hex(), result.hex()
            payloads.append(StoredPayload(name, offset, payload, digest.hex(), *link))
    return payloads


def read_payloads(data_directory: Path) -> list[StoredPayload]:
    """A running replica deletes a file after it has written the replacement, so this repeats."""
    directory, payloads = data_directory / "chunks", dict[str, list[StoredPayload]]()
    is_complete = False
    while not is_complete:
        is_complete = True
        with contextlib.suppress(FileNotFoundError):  # of an erased disk
            for name in sorted(set(os.listdir(directory)) - payloads.keys()):
                try:
                    payloads[name] = parse_file(name, (directory / name).read_bytes())
                except FileNotFoundError:
                    is_complete = False
    return [payload for file_payloads in payloads.values() for payload in file_payloads]


def rebuild_contents(payloads: Iterable[StoredPayload]) -> dict[str, bytes]:
    """Return `payloads` and every chunk that their steps rebuild, by digest."""
    contents, steps = {}, defaultdict(list)
    for payload in payloads:
        contents[payload.digest] = payload.content
        steps[payload.base_digest].append(payload)
    for digest in (digests := list(contents)):
        for step in steps.pop(digest, ()):
            if step.encoding and step.result_digest not in contents:
                base = view_values(memoryview(contents[digest]))
                term = Payload(step.encoding, len(base), memoryview(step.content))
                result = fold_payloads(base, [(term, 1)]).tobytes()
                digests.append(compute_digest(result))
                contents[digests[-1]] = result
    return contents


def list_intact_digests(data_directory: Path) -> set[str]:
    return set(rebuild_contents(read_payloads(data_directory)))


def select_payloads(payloads: Iterable[StoredPayload], digest: str) -> list[StoredPayload]:
    """Return each copy of `digest`, and each step whose result it is."""
    return [p for p in payloads if digest in (p.digest, p.result_digest) and p.content]


def corrupt_chunk(data_directory: Path, digest: str, offset: int = 0) -> None:
    """Invert one byte in each of `select_payloads`, so that the disk loses `digest`."""
    for payload in select_payloads(read_payloads(data_directory), digest):
        _invert_byte(
            data_directory, payload.file_name, payload.offset + offset % len(payload.content)
        )


def corrupt_chains(data_directory: Path, digests: Iterable[str], offset: int) -> None:
    """Damage in turn the last step, the snapshot or a pack's index of each chunk's chain."""
    payloads, positions = read_payloads(data_directory), set()
    sources = {p.result_digest: p for p in payloads} | {p.digest: p for p in payloads}
    for index, digest in enumerate((d for d in digests if d in sources), offset):
        payload = sources[digest]
        for _ in range(MAX_STEPS_PER_CHUNK if index % 3 == 1 else 0):
            payload = sources.get(payload.base_digest, payload)
        if payload.encoding and (index % 3 == 2 or not payload.content):
            positions.add((payload.file_name, HEADER_BYTES))
        else:
            positions.add((payload.file_name, payload.offset + offset % len(payload.content)))
    for position in positions:
        _invert_byte(data_directory, *position)


def _invert_byte(data_directory: Path, file_name: str, offset: int) -> None:
    path = data_directory / "chunks" / file_name
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        (byte,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 0xFF]), offset)

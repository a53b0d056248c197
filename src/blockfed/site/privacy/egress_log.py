"""`egress.jsonl`: an append-only, hash-chained record of what a site has released for sending.

A record's `digest` is the SHA-256 of the previous digest and its line up to that key. A line that a
crash left incomplete stays in the file, and enters the chain whole. See journal/site-policy.md.

The previous digest is in hexadecimal, at first 64 zeros. The hashed line ends before `,"digest"`.
"""

import fcntl
import hashlib
import os
import re
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, BinaryIO, Literal, NamedTuple

from pydantic import Field, ValidationError

from blockfed.client.site_directory import SiteDirectory
from blockfed.errors import BlockfedError
from blockfed.model.record import OMIT_IF_EMPTY, OMIT_IF_NONE, Digest, Record
from blockfed.protocol.evaluation import EvaluationRequest
from blockfed.protocol.sites import Declaration, Refusal
from blockfed.protocol.statistics import StatisticsReport
from blockfed.storage.files import acquire_file_lock, sync_directory

EGRESS_LOG_FILE_NAME = "egress.jsonl"
INITIAL_DIGEST = "0" * 64
INITIAL_TAIL_BYTES = 16 << 10

_RECORD_PATTERN = re.compile(rb'(.*),"digest":"([0-9a-f]{64})"}')


class EgressLogError(BlockfedError):
    """The egress log cannot be written, or its hash chain is broken."""


class EgressLogWriteError(EgressLogError, OSError):
    """The disk of the egress log fails or is full. The call can be repeated."""


class Destination(Record):
    update_id: str
    region: str


class EgressRecord(Record):
    time: datetime = Field(default_factory=lambda: datetime.now(UTC))
    kind: Literal["update", "upload", "evaluation", "fault", "error", "statistics"]
    study: Annotated[str | None, OMIT_IF_NONE] = None  # None: the default study
    policy_digest: Digest  # the SHA-256 of `policy.toml`
    is_resumed: Annotated[bool, OMIT_IF_EMPTY] = False  # from an earlier process's outbox
    declaration: Annotated[Declaration | None, OMIT_IF_NONE] = None
    payload_bytes: int = 0
    payload_digest: Annotated[Digest | None, OMIT_IF_NONE] = None
    destination: Annotated[Destination | None, OMIT_IF_NONE] = None  # of an upload to a region
    evaluation: Annotated[EvaluationRequest | None, OMIT_IF_NONE] = None
    statistics: Annotated[StatisticsReport | None, OMIT_IF_NONE] = None
    fault: Annotated[Refusal | None, OMIT_IF_NONE] = None
    error_class: Annotated[str | None, OMIT_IF_NONE] = None
    epsilon: Annotated[float | None, OMIT_IF_NONE] = None  # spent so far, under a privacy budget


class LogLine(NamedTuple):
    number: int  # from 1
    digest: str  # of the chain up to and including this line
    record: EgressRecord | None  # None: the line is incomplete
    # What an incomplete line still says. Cutting off a record's digest leaves the chain intact.
    partial_record: EgressRecord | None = None


def append_record(site_directory: Path, record: EgressRecord) -> None:
    """Return once `record` survives a power loss. Several processes may call this at once."""
    paths = SiteDirectory(site_directory)
    path, record = paths.root / EGRESS_LOG_FILE_NAME, record.replace(study=paths.further_study_name)
    try:
        descriptor = os.open(path, os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o600)
        with open(descriptor, "r+b", buffering=0) as file:
            # On NFS, the lock also refreshes the cached size, without which O_APPEND overwrites.
            acquire_file_lock(file)
            try:
                digest, separator = _read_chain_end(file)
                if digest == INITIAL_DIGEST:  # before any content, so no later writer skips it
                    sync_directory(paths.root)
                body = record.encode().removesuffix(b"}")
                digest = _extend_chain(digest, body)
                remainder = b'%s%s,"digest":"%s"}\n' % (separator, body, digest.encode())
                while remainder:
                    remainder = remainder[file.write(remainder) :]
                os.fsync(descriptor)
            finally:
                fcntl.flock(file, fcntl.LOCK_UN)  # a forked child may keep the descriptor open
    except OSError as error:
        raise EgressLogWriteError(
            f"cannot lock, write or sync {path}: {error.strerror}; the {record.kind} was not sent. "
            "`blockfed site check` tests the directory"
        ) from error


def read_log(site_directory: Path) -> Iterator[LogLine]:
    """Yield the lines of all studies. Raises `EgressLogError` at one that breaks the chain."""
    path, digest = SiteDirectory(site_directory).root / EGRESS_LOG_FILE_NAME, INITIAL_DIGEST
    if not path.exists():
        return
    with path.open("rb") as file:
        for number, line in enumerate(file, start=1):
            body, stored_digest, record = _parse_line(line.removesuffix(b"\n"))
            digest = _extend_chain(digest, body)
            if record and stored_digest != digest:
                raise EgressLogError(
                    f"{path}: the hash chain breaks at line {number}; that line was changed, or "
                    "one before it was removed, inserted or damaged"
                )
            yield LogLine(number, digest, record, None if record else _parse_body(body))


def find_records(site_directory: Path, text: str) -> list[EgressRecord]:
    """Return the study's records whose lines contain `text`, without verifying the chain."""
    paths = SiteDirectory(site_directory)
    path, content = paths.root / EGRESS_LOG_FILE_NAME, text.encode()
    if not path.exists():
        return []
    with path.open("rb") as file:
        lines = (_parse_line(line.removesuffix(b"\n")) for line in file if content in line)
        return [
            record for _, _, record in lines if record and record.study == paths.further_study_name
        ]


def _extend_chain(digest: str, content: bytes) -> str:
    return hashlib.sha256(digest.encode() + content).hexdigest()


def _parse_line(line: bytes) -> tuple[bytes, str, EgressRecord | None]:
    """Return the bytes that enter the chain, and the stored digest and record if it has them."""
    line = line.removesuffix(b"\r")  # a copy may have Windows line endings
    if not (match := _RECORD_PATTERN.fullmatch(line)):
        return line, "", None
    try:
        return match[1], match[2].decode(), EgressRecord.decode_tolerantly(line)
    except ValidationError:  # a power loss can keep the end of a line without its start
        return line, "", None


def _parse_body(body: bytes) -> EgressRecord | None:
    try:
        return EgressRecord.decode_tolerantly(body + b"}")
    except ValidationError:
        return None


def _read_chain_end(file: BinaryIO) -> tuple[str, bytes]:
    """Return the chain's last digest, and the newline that an incomplete last line lacks."""
    size, tail_bytes = file.seek(0, os.SEEK_END), INITIAL_TAIL_BYTES
    while True:
        start = file.seek(max(size - tail_bytes, 0))
        tail = file.read()
        lines = tail.removesuffix(b"\n").split(b"\n")[1 if start else 0 :] if tail else []
        digest, incomplete_lines = "", []
        while lines and not digest:
            body, digest, record = _parse_line(lines.pop())
            if not record:
                incomplete_lines.append(body)
        if digest or not start:
            break
        tail_bytes *= 4
    digest = digest or INITIAL_DIGEST
    for line in reversed(incomplete_lines):
        digest = _extend_chain(digest, line)
    return digest, b"\n" if tail and not tail.endswith(b"\n") else b""

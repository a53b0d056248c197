"""Updates on the site's disk, kept until their outcome is final.

An update starts as a draft: a temporary file of chunks and a record, both unsynced. It survives a
crash of the process. Once stored, it is `ID.chunks` and `ID.json` and survives a power loss too.

Only locks show that a file is abandoned. Its time does not, because a file server's clock sets it.
"""

import contextlib
import errno
import json
import logging
import os
import weakref
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import Annotated, Literal

import numpy as np
from pydantic import ValidationError

from blockfed.client import chunk_io
from blockfed.client.file_recycling import (
    SPARE_FILE_NAME,
    claim_spare_file,
    is_file_locked,
    move_unused_file,
    open_locked_file,
    recycle_file,
    unlock_file,
)
from blockfed.client.threads import short_switch_interval
from blockfed.codec.kernels import compress_payload
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.codec import Encoding, Payload
from blockfed.model.layout import Chunk, Layout
from blockfed.model.manifest import VersionId
from blockfed.model.record import (
    OMIT_IF_EMPTY,
    OMIT_IF_NONE,
    Digest,
    Record,
    compute_digest,
    describe_validation_error,
)
from blockfed.model.schema import TensorKind
from blockfed.protocol.sites import Declaration
from blockfed.site.updates.delta import DeltaEncoder
from blockfed.storage.chunk_file import ChunkFile
from blockfed.storage.files import (
    TEMPORARY_SUFFIX,
    create_directory,
    hold_file_lock,
    sync_directory,
    sync_in_background,
    write_file_durably,
)

DRAFT_SUFFIX = ".draft"
FALLBACK_DIRECTORY_NAME = "fallback-outbox"  # only release 0.3.1 wrote it
LOCK_FILE_NAME = ".lock"
MIN_BACKGROUND_SYNC_BYTES = 64 << 20

logger = logging.getLogger(__name__)


class CorruptOutboxError(BlockfedError):
    """An update's file changed on disk or has a bad sector, so it can no longer be sent."""


class _CorruptRecordError(ConfigurationError):
    """An update's record does not have its digest."""


class _UnreadableRecordError(ConfigurationError):
    """The read of an update's record failed, and may succeed later."""


class OutboxRecord(Record):
    format_version: Literal[1] = 1
    declaration: Declaration
    checksums: dict[int, int]  # by chunk index
    sizes: dict[int, int] = {}  # of the payloads, by chunk index
    encodings: dict[int, Encoding] = {}  # likewise; empty before release 0.3.0
    changed_tables: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()  # for the policy of a resend
    # The policy's value at the encoding, if above 1, with trained counts. Release 0.4.0 refuses it.
    min_example_count: Annotated[int | None, OMIT_IF_NONE] = None
    digest: Annotated[Digest | None, OMIT_IF_NONE] = None  # of the other fields, from 0.3.1


class OutboxEntry:
    def __init__(
        self,
        record: OutboxRecord,
        file: ChunkFile,
        values_digest: str = "",
        compute_content_id: Callable[[Mapping[str, int]], str] | None = None,
    ) -> None:
        self.compute_content_id = compute_content_id  # with other example counts; only of a draft
        self.declaration = record.declaration
        self.values_digest = values_digest  # of the base and the unencoded chunks; only of a draft
        self.record = record
        self._file: ChunkFile | None = file

    @property
    def file(self) -> ChunkFile:
        if (file := self._file) is None:
            raise OSError(errno.EBADF, f"update {self.declaration.update_id} has ended")
        return file

    def replace_file(self, file: ChunkFile | None) -> None:
        """The previous file is closed, and may free its disk space, once no read uses it."""
        self._file = file

    def matches_layout(self, layout: Layout) -> bool:
        """False if the update belongs to a model extension that `layout` lacks."""
        blocks, buffer_only = self.declaration.example_counts, self.declaration.buffer_only_blocks
        if not blocks.keys() <= layout.blocks.keys():
            return False
        chunks = layout.get_trainable_chunks(blocks, buffer_only)
        return {chunk.index for chunk in chunks} == self.record.checksums.keys()

    def estimate_size(self, layout: Layout, precision: Encoding = Encoding.FLOAT32) -> int:
        """Return the bytes of the payloads, as they are or in a lower `precision`."""
        if self.declaration.envelope or not self.matches_layout(layout):
            return sum(self.record.sizes.values())
        limits = {i: layout.chunks[i].get_payload_size(precision) for i in self.record.checksums}
        return sum(min(self.record.sizes.get(i, limit), limit) for i, limit in limits.items())

    async def read_payload(self, chunk: Chunk) -> Payload:
        # Release 0.1.0 recorded no sizes, because its payloads have the largest one.
        content = np.empty(
            self.record.sizes.get(chunk.index, chunk.max_upload_bytes), np.uint8
        ).data
        location = chunk.locate_payload(bool(self.declaration.wide_chunks))
        try:
            checksum, state = chunk_io.read_chunk(self.file, location, content), "corrupt"
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            checksum, state = None, f"unreadable ({error.strerror})"
        if checksum != self.record.checksums[chunk.index]:
            detail = f"chunk {chunk.index} of update {self.declaration.update_id} is {state}"
            raise CorruptOutboxError(f"{detail} in the outbox; submit the update again")
        encoding = self.record.encodings.get(chunk.index)
        encoding = encoding or chunk.infer_legacy_encoding(self.declaration.encoding, len(content))
        return Payload(encoding, chunk.value_count, content)


class Outbox:
    """Every method blocks."""

    def __init__(self, directory: Path) -> None:
        self._directory = create_directory(directory)
        self._fallback_directory = directory.with_name(FALLBACK_DIRECTORY_NAME)

    def promote_fallback(self, entry: OutboxEntry) -> OutboxEntry | None:
        """Store and return the fallback of `entry`, if it has one. Repeatable after a crash.

        A fallback is a second masking, with another weight capacity, that release 0.3.1 stored.
        """
        update_id = derive_fallback_id(entry.declaration.update_id)
        source = self._fallback_directory / self._get_path(entry).name
        target = self._directory / f"{update_id}.json"
        with hold_file_lock(self._directory / LOCK_FILE_NAME):
            with contextlib.suppress(FileNotFoundError, ConfigurationError):
                return _open_entry(target)  # its mask may be sealed, so a retry's cannot replace it
            if source.with_suffix(".chunks").exists():
                with contextlib.suppress(FileNotFoundError, ConfigurationError):
                    record = _read_record(source)
                    record = record.replace(
                        declaration=record.declaration.replace(update_id=update_id)
                    )
                    record = record.replace(digest=_compute_record_digest(record.encode()))
                    write_file_durably(target, record.encode())
                    source.with_suffix(".chunks").replace(target.with_suffix(".chunks"))
                    sync_directory(self._directory)
            try:
                return _open_entry(target)
            except (FileNotFoundError, ConfigurationError):
                return None

    def encode_update(
        self,
        base: VersionId,
        encoder: DeltaEncoder,
        metrics: Mapping[str, float],
        step_count: int | None = None,
        trained_counts: Mapping[str, int] | None = None,
        is_size_fixed: bool = False,
        omitted_blocks: Collection[str] = (),
        changed_tables: tuple[str, ...] = (),
        script_digest: str | None = None,
        min_example_count: int = 1,
        min_examples: Mapping[str, int] | None = None,
    ) -> tuple[OutboxEntry, Path]:
        """Encode an update into a draft, which is deleted with the entry unless stored.

        With `is_size_fixed`, the size of no payload depends on its values.
        `omitted_blocks` enter only the ID, so a retry is one even if they were frozen in between.
        """
        temporary_path, checksums, sizes = claim_spare_file(self._directory), {}, {}
        uncompressed_checksums, encodings = {}, {}
        is_compressed = not is_size_fixed and encoder.encoding is not Encoding.MASKED
        file = open_locked_file(temporary_path, os.O_RDWR | os.O_CREAT)
        delete_draft = weakref.finalize(file, _delete_own_draft, temporary_path, os.getpid())

        def write_chunk(chunk: Chunk, payload: Payload, uncompressed_checksum: int) -> None:
            index = chunk.index
            uncompressed_checksums[index] = uncompressed_checksum
            if chunk.block in omitted_blocks or encoder.faults:
                return
            if chunk.kind is TensorKind.PARAMETER and is_compressed:
                payload = compress_payload(payload)
            location = chunk.locate_payload(encoder.has_wide_chunks)
            checksums[index] = chunk_io.write_chunk(file, location, payload.content)
            sizes[index], encodings[index] = len(payload.content), payload.encoding

        is_large = sum(chunk.size for chunk in encoder.chunks) >= MIN_BACKGROUND_SYNC_BYTES
        early_sync = sync_in_background(temporary_path) if is_large else contextlib.nullcontext()
        try:
            with short_switch_interval, early_sync:
                encoder.encode_chunks(write_chunk)
        except BaseException:
            delete_draft()
            raise
        if encoder.faults:
            delete_draft()
        # The ID depends on the content and not on its encoding, so submitting it again is a retry.
        faults, counts = [fault.detail for fault in encoder.faults], dict(encoder.example_counts)

        def compute_content_id(other_counts: Mapping[str, int]) -> str:
            all_counts = {**counts, **other_counts}
            identity = [base.number, base.digest, all_counts, uncompressed_checksums, faults]
            if step_count:  # so that a refused update can be submitted again with its step count
                identity.append(step_count)
            return compute_digest(json.dumps(identity, sort_keys=True).encode())[:32]

        declaration = Declaration(
            update_id=compute_content_id({}),
            base=base,
            example_counts={
                b: n for b, n in encoder.example_counts.items() if b not in omitted_blocks
            },
            metrics=dict(metrics),
            step_count=step_count,
            buffer_only_blocks=tuple(
                b for b in encoder.buffer_only_blocks if b not in omitted_blocks
            ),
            encoding=encoder.encoding,
            script_digest=script_digest,
            min_examples=dict(min_examples or {}),
        )
        if trained_counts is not None:
            declaration = declaration.replace(
                trained_counts=dict(trained_counts),
                unchanged_mask=encoder.format_unchanged_mask(is_size_fixed),
            )
        record = OutboxRecord(
            declaration=encoder.complete_declaration(declaration),
            checksums=dict(sorted(checksums.items())),
            sizes=sizes,
            encodings=encodings,
            changed_tables=changed_tables,
            min_example_count=min_example_count
            if trained_counts and min_example_count > 1
            else None,
        )
        record = record.replace(digest=_compute_record_digest(record.encode()))
        if not encoder.faults:
            temporary_path.with_suffix(DRAFT_SUFFIX).write_bytes(record.encode())
        values = json.dumps([base.digest, uncompressed_checksums], sort_keys=True).encode()
        return OutboxEntry(record, file, compute_digest(values), compute_content_id), temporary_path

    def store_entry(self, entry: OutboxEntry, temporary_path: Path) -> OutboxEntry:
        """Make the result of `encode_update` durable. Its chunks can be read meanwhile.

        Returns the entry to send: for the retry of a masked update, the one with the first mask.
        """
        draft_path = temporary_path.with_suffix(DRAFT_SUFFIX)
        try:
            os.fsync(entry.file.descriptor)
            with draft_path.open("rb") as file:
                os.fsync(file.fileno())
            with hold_file_lock(self._directory / LOCK_FILE_NAME):
                entry = self._rename_draft(entry, temporary_path)
        finally:
            _delete_draft(temporary_path)
        sync_directory(self._directory)
        return entry

    def discard_draft(self, temporary_path: Path) -> None:
        _delete_draft(temporary_path)

    def reopen_entry(self, entry: OutboxEntry) -> OutboxEntry | None:
        """Return the update as it is stored now: `entry`, unless its record was replaced."""
        try:
            stored = _open_entry(self._get_path(entry))
        except (OSError, ConfigurationError):
            return None
        if stored.record != entry.record:
            return stored
        entry.replace_file(stored.file)
        return entry

    def has_entry(self, update_id: str) -> bool:
        return (self._directory / f"{update_id}.json").exists()

    def has_fallback(self, update_id: str) -> bool:
        return (self._fallback_directory / f"{update_id}.json").exists()

    def load_entries(self, on_corrupt: Callable[[str], None] = lambda _: None) -> list[OutboxEntry]:
        """Return the stored updates, oldest base first, and delete what a crash left behind.

        `on_corrupt` receives the update ID of each record that is deleted as corrupt.
        """
        for path in sorted(self._directory.glob(f"*{DRAFT_SUFFIX}")):
            with contextlib.suppress(FileNotFoundError):
                self._recover_draft(path)
        entries = []
        for path in list(self._directory.iterdir()):
            with contextlib.suppress(FileNotFoundError):
                if path.suffix == ".json":
                    try:
                        entries.append(_open_entry(path))
                    except _CorruptRecordError as error:
                        logger.error("%s, and is deleted; submit the update again", error)
                        on_corrupt(path.stem)
                        _delete_entry(path)
                    except ConfigurationError as error:
                        logger.error("skipping an update in the outbox: %s", error)
                elif (
                    path.suffix == TEMPORARY_SUFFIX and not path.with_suffix(DRAFT_SUFFIX).exists()
                ):
                    move_unused_file(path, path.with_name(SPARE_FILE_NAME))  # if its process died
        self._delete_orphans()
        return sorted(entries, key=lambda entry: entry.declaration.base.number)

    def remove_entry(self, entry: OutboxEntry, *, is_corrupt: bool = False) -> None:
        """Delete `entry`, whose chunks can no longer be read. A corrupt file is not reused."""
        _delete_entry(self._get_path(entry))
        for path in self._fallback_directory.glob(f"{entry.declaration.update_id}.*"):
            path.unlink(missing_ok=True)
        if is_corrupt:
            (self._directory / SPARE_FILE_NAME).unlink(missing_ok=True)
        unlock_file(entry.file)

    def _rename_draft(self, entry: OutboxEntry, temporary_path: Path) -> OutboxEntry:
        path = self._get_path(entry)
        if entry.declaration.envelope:
            with contextlib.suppress(FileNotFoundError, ConfigurationError):
                return _open_entry(path)
        # A crash between the two renames would leave one encoding's record on another's chunks.
        if not _is_stored_in_other_encoding(entry, path):
            temporary_path.replace(path.with_suffix(".chunks"))
            temporary_path.with_suffix(DRAFT_SUFFIX).replace(path)
        return entry

    def _recover_draft(self, path: Path) -> None:
        """Store a dead process's draft. If a power loss corrupted it, `read_payload` finds that."""
        temporary_path = path.with_suffix(TEMPORARY_SUFFIX)
        if is_file_locked(temporary_path):
            return
        file = open_locked_file(temporary_path, os.O_RDONLY)
        try:
            entry = OutboxEntry(_read_record(path), file)
        except _UnreadableRecordError:
            return
        except ConfigurationError:  # the crash has truncated the record
            entry = None
        if entry is None or self._get_path(entry).exists():
            _delete_draft(temporary_path)
        else:
            self.store_entry(entry, temporary_path)

    def _delete_orphans(self) -> None:
        """Delete what a crash left between the two renames, or the two deletions, of an update."""
        if not self._list_orphans():
            return
        with hold_file_lock(self._directory / LOCK_FILE_NAME), contextlib.suppress(OSError):
            for path in self._list_orphans():
                path.unlink()

    def _list_orphans(self) -> list[Path]:
        paths = [*self._directory.glob("*.chunks"), *self._fallback_directory.glob("[!.]*")]
        drafts = self._directory.glob(f"*{DRAFT_SUFFIX}")
        return [
            *(path for path in paths if not self.has_entry(path.stem)),
            *(path for path in drafts if not path.with_suffix(TEMPORARY_SUFFIX).exists()),
        ]

    def _get_path(self, entry: OutboxEntry) -> Path:
        return self._directory / f"{entry.declaration.update_id}.json"


def derive_fallback_id(update_id: str) -> str:
    """A refusal of `update_id` is final, so its fallback is sent under another ID."""
    return compute_digest(f"fallback {update_id}".encode())[:32]


def _open_entry(path: Path) -> OutboxEntry:
    file = open_locked_file(path.with_suffix(".chunks"), os.O_RDONLY)
    return OutboxEntry(_read_record(path), file)


def _read_record(path: Path) -> OutboxRecord:
    try:
        record = OutboxRecord.decode(content := path.read_bytes())
    except FileNotFoundError:  # another process has ended the update
        raise
    except OSError as error:
        raise _UnreadableRecordError(f"cannot read {path}: {error.strerror}") from None
    except ValidationError as error:
        raise ConfigurationError(f"{path}: {describe_validation_error(error)}") from None
    if record.digest not in (None, _compute_record_digest(content)):
        raise _CorruptRecordError(f"{path} is corrupt")
    return record


def _compute_record_digest(content: bytes) -> Digest:
    """Hash the stored fields, because a later release may encode the same record with others."""
    return compute_digest(
        json.dumps(json.loads(content) | {"digest": None}, sort_keys=True).encode()
    )


def _is_stored_in_other_encoding(entry: OutboxEntry, path: Path) -> bool:
    with contextlib.suppress(FileNotFoundError, ConfigurationError):
        if path.with_suffix(".chunks").exists():
            return _read_record(path).checksums != entry.record.checksums
    return False


def _delete_entry(path: Path) -> None:
    path.unlink(missing_ok=True)
    recycle_file(path.with_suffix(".chunks"))


def _delete_own_draft(temporary_path: Path, process_id: int) -> None:
    """A forked child inherits the draft's finalizer."""
    if os.getpid() == process_id:
        _delete_draft(temporary_path)


def _delete_draft(temporary_path: Path) -> None:
    temporary_path.with_suffix(DRAFT_SUFFIX).unlink(missing_ok=True)
    temporary_path.unlink(missing_ok=True)

"""Updates on the site's disk, kept until their outcome is final."""

import contextlib
import json
import logging
import os
import time
import weakref
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

from blockfed.chunk_file import ChunkFile
from blockfed.client.delta import DeltaEncoder
from blockfed.client.spare_file import (
    SPARE_FILE_NAME,
    claim_spare_file,
    open_locked_file,
    retire_file,
    unlock_file,
)
from blockfed.client.threads import short_switch_interval
from blockfed.deployment.connection import read_record
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.files import create_directory, write_file_durably
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.layout import Chunk
from blockfed.model.manifest import VersionId
from blockfed.model.record import Record, compute_digest
from blockfed.protocol.sites import Declaration

ORPHAN_AGE_SECONDS = 3600  # a younger file may belong to another process of this site

logger = logging.getLogger(__name__)


class CorruptOutboxError(BlockfedError):
    """An update's file changed on disk, so it can no longer be sent."""


class OutboxRecord(Record):
    format_version: Literal[1] = 1
    declaration: Declaration
    checksums: dict[int, int]  # by chunk index


class OutboxEntry:
    def __init__(self, record: OutboxRecord, file: ChunkFile) -> None:
        self.declaration = record.declaration
        self.record = record
        self.file = file

    async def read_chunk(self, chunk: Chunk) -> memoryview:
        payload = self.file.read_upload(chunk)
        if compute_chunk_checksum(chunk.index, payload) != self.record.checksums[chunk.index]:
            detail = f"chunk {chunk.index} of update {self.declaration.update_id} is corrupt"
            raise CorruptOutboxError(f"{detail} in the outbox; submit the update again")
        return payload


class Outbox:
    """Every method blocks."""

    def __init__(self, directory: Path) -> None:
        self._directory = create_directory(directory)

    def encode_update(
        self, base: VersionId, encoder: DeltaEncoder, metrics: Mapping[str, float]
    ) -> tuple[OutboxEntry, Path]:
        """Encode an update into a temporary file, which is deleted with the entry unless stored."""
        temporary_path, checksums = claim_spare_file(self._directory), {}
        file = open_locked_file(temporary_path, os.O_RDWR | os.O_CREAT)
        delete_file = weakref.finalize(file, temporary_path.unlink, missing_ok=True)

        def write_chunk(chunk: Chunk, payload: memoryview) -> None:
            checksums[chunk.index] = compute_chunk_checksum(chunk.index, payload)
            if not encoder.faults:
                file.write_chunk(chunk, payload)

        try:
            with short_switch_interval:
                encoder.encode_chunks(write_chunk)
        except BaseException:
            delete_file()
            raise
        if encoder.faults:
            delete_file()
        # The ID depends on nothing but the content, so submitting it again is a retry.
        faults = [fault.detail for fault in encoder.faults]
        identity = [base.number, base.digest, encoder.example_counts, checksums, faults]
        declaration = Declaration(
            update_id=compute_digest(json.dumps(identity, sort_keys=True).encode())[:32],
            base=base,
            example_counts=encoder.example_counts,
            metrics=dict(metrics),
        )
        record = OutboxRecord(declaration=declaration, checksums=dict(sorted(checksums.items())))
        return OutboxEntry(record, file), temporary_path

    def store_entry(self, entry: OutboxEntry, temporary_path: Path) -> None:
        """Make the result of `encode_update` durable. Its chunks can be read meanwhile."""
        path = self._directory / f"{entry.declaration.update_id}.json"
        try:
            os.fsync(entry.file.descriptor)
            temporary_path.replace(path.with_suffix(".chunks"))
        finally:
            temporary_path.unlink(missing_ok=True)
        write_file_durably(path, entry.record.encode())

    def load_entries(self) -> list[OutboxEntry]:
        """Return the stored updates, oldest base first, and delete what a crash left behind."""
        entries = []
        for path in list(self._directory.iterdir()):
            with contextlib.suppress(FileNotFoundError):
                if path.suffix == ".json":
                    file = open_locked_file(path.with_suffix(".chunks"), os.O_RDONLY)
                    try:
                        entries.append(OutboxEntry(read_record(path, OutboxRecord), file))
                    except ConfigurationError as error:
                        logger.error("skipping an update in the outbox: %s", error)
                elif (
                    path.name != SPARE_FILE_NAME
                    and not path.with_suffix(".json").exists()
                    and time.time() - path.stat().st_ctime > ORPHAN_AGE_SECONDS
                ):
                    path.unlink()
        return sorted(entries, key=lambda entry: entry.declaration.base.number)

    def remove_entry(self, entry: OutboxEntry) -> None:
        """Delete `entry`, whose chunks can no longer be read."""
        path = self._directory / f"{entry.declaration.update_id}.json"
        path.unlink(missing_ok=True)
        retire_file(path.with_suffix(".chunks"))
        unlock_file(entry.file)

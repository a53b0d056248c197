"""The attestation in a worker's data directory, which must outlast a power loss of all nodes."""

import asyncio
import logging
from pathlib import Path
from typing import NoReturn

from blockfed.client.attestation import FILE_NAME, read_attestation_file
from blockfed.concurrency import Signal
from blockfed.model.record import Digest, Record, compute_digest
from blockfed.protocol.witnesses import Attestation
from blockfed.server.worker.state import WorkerState
from blockfed.storage.files import hold_file_lock
from blockfed.storage.records import write_record

LOCK_FILE_NAME = "attestation.lock"  # the processes of one machine share the directory
GENERATION_INTERVAL_SECONDS = 5  # between writes while only the disks' generations change

logger = logging.getLogger(__name__)


class _StoredAttestation(Record):
    """A worker cannot verify the signature, and no attestation would supersede a corrupt number."""

    attestation: Attestation
    digest: Digest


def read_worker_attestation(directory: Path) -> Attestation | None:
    return read_attestation_file(directory, _decode_attestation)


def _decode_attestation(content: bytes) -> Attestation:
    stored = _StoredAttestation.decode(content)
    if compute_digest(stored.attestation.encode()) != stored.digest:
        raise ValueError(f"the attestation does not have the digest {stored.digest}")
    return stored.attestation


async def persist_attestations(directory: Path, state: WorkerState, changed: Signal) -> NoReturn:
    """Store each attestation of a new version or action at once, and the others periodically."""
    written, has_failed = state.attestation, False

    def is_position_new() -> bool:
        old, new = (a and a.claims.position for a in (written, state.attestation))
        return old != new

    while True:
        await changed.wait_until(is_position_new, GENERATION_INTERVAL_SECONDS)
        if state.attestation is None or (state.attestation == written and not has_failed):
            continue
        written = state.attestation
        try:
            await asyncio.to_thread(_write_attestation, directory, written)
            has_failed = False
        except OSError as error:
            if not has_failed:
                logger.warning("cannot store the attestation in %s: %s", directory, error)
            has_failed = True


def _write_attestation(directory: Path, attestation: Attestation) -> None:
    with hold_file_lock(directory / LOCK_FILE_NAME):
        stored = read_worker_attestation(directory)
        if attestation != stored and attestation.supersedes(stored):
            digest = compute_digest(attestation.encode())
            record = _StoredAttestation(attestation=attestation, digest=digest)
            write_record(directory / FILE_NAME, record)

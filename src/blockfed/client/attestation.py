"""The attestation on a site's or a worker's disk, with which it exposes outdated replicas."""

from pathlib import Path

from pydantic import ValidationError

from blockfed.protocol.witnesses import Attestation
from blockfed.storage.records import write_record

FILE_NAME = "attestation.json"


def read_attestation(directory: Path) -> Attestation | None:
    """Return None for a missing or corrupt file, which the next version's attestation replaces."""
    try:
        attestation = Attestation.decode((directory / FILE_NAME).read_bytes())
        return attestation if attestation.claims else None  # `claims` validates the content
    except (FileNotFoundError, ValidationError):
        return None


def store_attestation(directory: Path, attestation: Attestation | None) -> None:
    if attestation:
        write_record(directory / FILE_NAME, attestation)

"""The attestation in a site's directory, with which it exposes outdated replicas."""

from pathlib import Path

from blockfed.client.attestation import FILE_NAME, read_attestation_file
from blockfed.protocol.witnesses import Attestation
from blockfed.storage.records import write_record


def read_attestation(directory: Path) -> Attestation | None:
    return read_attestation_file(directory, Attestation.decode)


def store_attestation(directory: Path, attestation: Attestation | None) -> None:
    if attestation:
        write_record(directory / FILE_NAME, attestation)

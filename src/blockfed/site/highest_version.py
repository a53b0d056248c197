"""The highest version that a site has exposed. Several processes may use one directory."""

from pathlib import Path

from blockfed.model.manifest import VersionId
from blockfed.protocol.witnesses import Attestation
from blockfed.site.attestation import store_attestation
from blockfed.storage.files import hold_file_lock
from blockfed.storage.records import read_record, write_record

FILE_NAME = "highest-version.json"


def read_highest_version(directory: Path) -> VersionId | None:
    path = directory / FILE_NAME
    return read_record(path, VersionId) if path.exists() else None


def record_version(directory: Path, version: VersionId, attestation: Attestation | None) -> bool:
    """Record `version` as exposed, durably. Returns False if a higher one was."""
    with hold_file_lock((directory / FILE_NAME).with_suffix(".lock")):
        seen = read_highest_version(directory)
        if seen is None or version.number > seen.number:
            write_record(directory / FILE_NAME, version)
            store_attestation(directory, attestation)
    return seen is None or version.number >= seen.number

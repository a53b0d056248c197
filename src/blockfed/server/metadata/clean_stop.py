"""Lets a member that must verify its disk restart without a majority of its peers.

A member that stops cleanly names as many witnesses as a quorum needs beside it. etcd starts from
that disk only after all of them, or a majority of the peers, have seen its next generation. Each
such set has one of the witnesses, so together they expose a copy of the disk that has run since.
They must be running, which shows that their own disks are verified.
"""

from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.record import Record
from blockfed.server.metadata.identity import DiskIdentity
from blockfed.storage.records import read_record, write_record

CLEAN_STOP_FILE_NAME = "clean-stop.json"


class _CleanStop(Record):
    disk_id: str
    generation: int
    witness_names: frozenset[str]


def write_clean_stop(
    directory: Path, identity: DiskIdentity, witness_names: frozenset[str]
) -> None:
    """Call this only after etcd has exited."""
    record = _CleanStop(
        disk_id=identity.disk_id, generation=identity.generation, witness_names=witness_names
    )
    write_record(directory / CLEAN_STOP_FILE_NAME, record)


def read_witness_names(directory: Path, identity: DiskIdentity) -> frozenset[str]:
    """Return no names if the disk has started since its last clean stop."""
    try:
        record = read_record(directory / CLEAN_STOP_FILE_NAME, _CleanStop)
    except ConfigurationError:
        return frozenset()
    is_current = (record.disk_id, record.generation) == (identity.disk_id, identity.generation)
    return record.witness_names if is_current else frozenset()

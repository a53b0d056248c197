"""The file of revocations in a replica's directory, which replicas and operators write."""

import fcntl
import time
from collections.abc import Iterable
from pathlib import Path

from blockfed.client.connection import NODES_DIRECTORY_NAME, REPLICA_FILE_NAME
from blockfed.protocol.membership import RevocationList
from blockfed.storage.records import read_record, write_record

REVOCATIONS_FILE_NAME = "revocations.json"
LOCK_FILE_NAME = "revocations.lock"


def read_revocations(directory: Path) -> RevocationList:
    path = directory / REVOCATIONS_FILE_NAME
    return read_record(path, RevocationList) if path.exists() else RevocationList()


def read_revoked_ids(directory: Path) -> set[str]:
    """Return the IDs that an operator's `directory`, or a node's directory in it, lists."""
    directories = directory, *directory.glob(f"{NODES_DIRECTORY_NAME}/*/")
    return {id_ for path in directories for id_ in read_revocations(path).revoked_credentials}


def store_revocations(directory: Path, revocations: RevocationList) -> None:
    """Add `revocations` to the file. An operator's command and the replica may both write it."""
    with (directory / LOCK_FILE_NAME).open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        stored = read_revocations(directory)
        if (merged := stored.merge_list(revocations, time.time())) != stored:
            write_record(directory / REVOCATIONS_FILE_NAME, merged)


def record_revocations(directory: Path, credential_ids: Iterable[str]) -> None:
    """Add `credential_ids` to `directory` and its replicas' copies, which new machines use."""
    revocations = RevocationList(revoked_credentials=tuple(credential_ids))
    store_revocations(directory, revocations)  # `nodes/` may hold no replica's directory
    for path in (directory / NODES_DIRECTORY_NAME).glob(f"*/{REPLICA_FILE_NAME}"):
        store_revocations(path.parent, revocations)

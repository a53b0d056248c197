"""Copies a running cluster to a directory."""

import asyncio
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest
from blockfed.operator.audit import walk_chain
from blockfed.operator.operator import Operator
from blockfed.protocol.control import GET_SNAPSHOT, Snapshot
from blockfed.protocol.rpc import Empty
from blockfed.server.cluster.backup_directory import (
    EARLIER_BACKUPS_FILE_NAME,
    SNAPSHOT_FILE_NAME,
    EarlierBackups,
    VersionDirectory,
    read_earlier_backups,
)
from blockfed.server.cluster.data_directory import hold_lock
from blockfed.server.coordinator.state import (
    STATE_KEY,
    ClusterState,
)
from blockfed.storage.files import create_directory
from blockfed.storage.records import read_record, write_record

MARKER_FILE_NAME = "blockfed-backup"  # without it, no file in the directory is ever deleted
DEFAULT_KEPT_BACKUP_COUNT = 30


def write_backup(
    operator: Operator,
    directory: Path,
    timeout: float | None = None,
    kept_backup_count: int = DEFAULT_KEPT_BACKUP_COUNT,
) -> VersionId:
    """Create or update a backup. Until this returns, the previous one stays complete.

    The tensors of the last `kept_backup_count` earlier backups stay in `directory`.
    """
    marker_path = create_directory(directory) / MARKER_FILE_NAME
    if any(directory.iterdir()) and not marker_path.exists():
        raise ConfigurationError(f"{directory} is not empty and is not a backup")
    with hold_lock(marker_path):  # an overlapping backup would delete this one's chunks
        while True:
            snapshot = operator.call(GET_SNAPSHOT, Empty(), timeout)
            state = ClusterState.decode(snapshot.values[STATE_KEY])
            numbers = _list_saved_numbers(state)
            with operator.lease_versions(numbers, timeout) as leased_numbers:
                if leased_numbers == numbers:  # otherwise retention has advanced since the snapshot
                    _copy_cluster(operator, directory, snapshot, numbers, timeout)
                    break
        _replace_snapshot(VersionDirectory(directory), snapshot, numbers, kept_backup_count)
    return state.latest


def _list_saved_numbers(state: ClusterState) -> set[int]:
    initial_numbers = {0}.intersection(state.retained_versions)  # before the first commit
    return {state.latest.number, *state.archived_versions, *initial_numbers}


def _replace_snapshot(
    backup: VersionDirectory, snapshot: Snapshot, numbers: set[int], kept_backup_count: int
) -> None:
    """Store `snapshot`, and delete the chunks that neither it nor a kept backup needs."""
    snapshot_path = backup.path / SNAPSHOT_FILE_NAME
    entries = dict(read_earlier_backups(backup.path).numbers_by_backup)
    if snapshot_path.exists():
        state = ClusterState.decode(read_record(snapshot_path, Snapshot).values[STATE_KEY])
        number = state.latest.number
        entries[number] = entries.get(number, set()) | _list_saved_numbers(state)
    kept_entries = sorted(entries.items(), reverse=True)[:kept_backup_count]
    earlier_backups = EarlierBackups(numbers_by_backup=dict(kept_entries))
    write_record(backup.path / EARLIER_BACKUPS_FILE_NAME, earlier_backups)
    write_record(snapshot_path, snapshot)
    records = (backup.read_record(backup.versions[n]) for n in numbers | earlier_backups.numbers)
    backup.chunks.remove_except({digest for record in records for digest in record.chunk_digests})


def _copy_cluster(
    operator: Operator,
    directory: Path,
    snapshot: Snapshot,
    numbers: set[int],
    timeout: float | None,
) -> None:
    """Store every record up to the latest version of `snapshot`, and the chunks of `numbers`."""
    state, backup = ClusterState.decode(snapshot.values[STATE_KEY]), VersionDirectory(directory)
    if newest := backup.versions.get(max(backup.versions, default=0)):
        is_ancestor = newest.number <= state.latest.number and (
            operator.get_record(newest.number, timeout).id == newest
        )
        if not is_ancestor:
            detail = f"its version {newest.number} is not in this cluster's history"
            raise ConfigurationError(f"{directory} holds another backup: {detail}")

    digests = {d for number in numbers for d in operator.get_record(number, timeout).chunk_digests}

    async def store_chunk(digest: Digest, payload: memoryview) -> None:
        await asyncio.to_thread(backup.chunks.write_chunk, digest, payload)

    operator.download_chunks(
        [d for d in digests if backup.chunks.read_chunk(d) is None], store_chunk, timeout
    )
    backup.chunks.sync_chunks()
    saved_numbers = {
        n for n, version in backup.versions.items() if backup.records.read_record(version)
    }
    oldest_missing = min(set(range(state.latest.number + 2)) - saved_numbers)
    for record in walk_chain(operator, state.latest, timeout):
        if record.manifest.number < oldest_missing:
            break
        backup.records.commit_record(record)
    backup.records.sync_records()

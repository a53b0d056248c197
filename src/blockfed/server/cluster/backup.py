"""Copies a running cluster to a directory."""

import asyncio
import contextlib
import logging
import os
import time
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.manifest import VersionId
from blockfed.model.operator_access import DEFAULT_STUDY_NAME
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.operator.audit import BrokenChainError
from blockfed.operator.operator import Operator
from blockfed.protocol.control import GET_SNAPSHOT, Snapshot
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Empty
from blockfed.server.cluster.backup_directory import (
    EARLIER_BACKUPS_FILE_NAME,
    SNAPSHOT_FILE_NAME,
    EarlierBackups,
    VersionDirectory,
    read_earlier_backups,
    read_snapshot,
    write_snapshot,
)
from blockfed.server.cluster.data_directory import hold_lock
from blockfed.server.cluster.study_launcher import fetch_federation
from blockfed.server.coordinator.records import (
    STATE_KEY,
    ClusterState,
)
from blockfed.server.deployment.federation import Federation
from blockfed.server.deployment.nodes import FEDERATION_FILE_NAME
from blockfed.server.replica.chunk_store import DiskCheck
from blockfed.server.replica.record_store import UNKNOWN_DIGEST
from blockfed.storage.files import create_directory, write_file_durably
from blockfed.storage.records import read_record, write_record
from blockfed.transport.download import StoreChunk

MARKER_FILE_NAME = "blockfed-backup"  # without it, no file in the directory is ever deleted
DEFAULT_KEPT_BACKUP_COUNT = 30
RESIDUAL_TIMEOUT_SECONDS = 30  # without progress
RESIDUAL_POLL_SECONDS = 0.5

logger = logging.getLogger(__name__)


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
    if set(os.listdir(directory)) - {"lost+found"} and not marker_path.exists():
        raise ConfigurationError(f"{directory} is not empty and is not a backup")
    with hold_lock(marker_path):  # an overlapping backup would delete this one's chunks
        frozen_digests = operator.fetch_schema(timeout).frozen_digests
        while True:
            snapshot = operator.call(GET_SNAPSHOT, Empty(), timeout)
            state = ClusterState.decode(snapshot.values[STATE_KEY])
            numbers = _list_saved_numbers(state)
            with operator.lease_versions(numbers, timeout) as leased_numbers:
                if leased_numbers == numbers:  # otherwise retention has advanced since the snapshot
                    _copy_cluster(operator, directory, snapshot, numbers, frozen_digests, timeout)
                    break
        if operator.study_name != DEFAULT_STUDY_NAME:
            _copy_federation(operator, operator.study_name, directory, timeout)
        _replace_snapshot(
            VersionDirectory(directory), snapshot, numbers, frozen_digests, kept_backup_count
        )
    return state.latest


def read_backup_federation(directory: Path) -> Federation | None:
    """Return None for the default study, whose configuration is in each node's directory."""
    path = directory / FEDERATION_FILE_NAME
    return read_record(path, Federation) if path.exists() else None


def _copy_federation(operator: Operator, name: str, directory: Path, timeout: float | None) -> None:
    with operator.open_default_study() as session:
        study = session.get_study(name, timeout)
        fetch = fetch_federation(session.network, session.connection.replicas, study)
        write_file_durably(directory / FEDERATION_FILE_NAME, session.run_coroutine(fetch, None))


def _list_saved_numbers(state: ClusterState) -> set[int]:
    initial_numbers = {0}.intersection(state.retained_versions)  # before the first commit
    return {state.latest.number, *state.archived_versions, *initial_numbers}


def _replace_snapshot(
    backup: VersionDirectory,
    snapshot: Snapshot,
    numbers: set[int],
    frozen_digests: frozenset[Digest],
    kept_backup_count: int,
) -> None:
    """Store `snapshot`, and delete the chunks that neither it nor a kept backup needs."""
    entries = dict(read_earlier_backups(backup.path).numbers_by_backup)
    if state := _read_saved_state(backup):
        number = state.latest.number
        entries[number] = entries.get(number, set()) | _list_saved_numbers(state)
    kept_entries = sorted(entries.items(), reverse=True)[:kept_backup_count]
    earlier_backups = EarlierBackups(numbers_by_backup=dict(kept_entries))
    write_record(backup.path / EARLIER_BACKUPS_FILE_NAME, earlier_backups)
    write_snapshot(backup.path, snapshot)
    versions = backup.list_versions()
    records = (backup.records.read_record(versions[n]) for n in numbers | earlier_backups.numbers)
    digests = (record.chunk_digests | record.residual_digests for record in records if record)
    backup.chunks.remove_except(frozen_digests.union(*digests))


def _read_saved_state(backup: VersionDirectory) -> ClusterState | None:
    if not (backup.path / SNAPSHOT_FILE_NAME).exists():
        return None
    try:
        snapshot = read_snapshot(backup.path)
    except ConfigurationError as error:
        logger.warning("%s; this backup replaces it", error)
        return None
    return ClusterState.decode(snapshot.values[STATE_KEY])


def _copy_cluster(
    operator: Operator,
    directory: Path,
    snapshot: Snapshot,
    numbers: set[int],
    frozen_digests: frozenset[Digest],
    timeout: float | None,
) -> None:
    """Store every record up to the latest version of `snapshot`, and the chunks of `numbers`."""
    state, backup = ClusterState.decode(snapshot.values[STATE_KEY]), VersionDirectory(directory)
    _prepare_directory(operator, backup, state.latest, timeout)
    records = list(filter(None, (operator.find_record(number, timeout) for number in numbers)))
    digests = frozen_digests.union(*(record.chunk_digests for record in records))

    async def store_chunk(digest: Digest, payload: memoryview) -> None:
        await asyncio.to_thread(backup.chunks.write_chunk, digest, payload)

    check = DiskCheck()
    operator.download_chunks(
        [d for d in digests if backup.chunks.read_chunk(d, check) is None], store_chunk, timeout
    )
    for record in records:
        if record.id == state.latest:  # only its residuals can enter a later version
            _copy_residuals(operator, backup, record, store_chunk)
    backup.chunks.sync_chunks()
    _copy_records(operator, backup, state.latest, timeout)


def _copy_residuals(
    operator: Operator, backup: VersionDirectory, record: VersionRecord, store: StoreChunk
) -> None:
    """Wait for the residuals that the replicas are still copying, and omit the lost ones."""
    check = DiskCheck()
    missing = [d for d in record.residual_digests if backup.chunks.read_chunk(d, check) is None]
    deadline = time.monotonic() + RESIDUAL_TIMEOUT_SECONDS
    while missing and time.monotonic() < deadline:
        with contextlib.suppress(RequestError):
            operator.download_chunks(missing, store, 0)
        if len(remaining := backup.chunks.list_missing_digests(missing)) < len(missing):
            deadline = time.monotonic() + RESIDUAL_TIMEOUT_SECONDS
        else:
            time.sleep(RESIDUAL_POLL_SECONDS)
        missing = remaining
    if missing:
        message = "no replica has %d ternary residuals of version %d, nor does the backup"
        logger.warning(message, len(missing), record.manifest.number)


def _prepare_directory(
    operator: Operator, backup: VersionDirectory, latest: VersionId, timeout: float | None
) -> None:
    """Raise unless `backup` has an ancestor of `latest`, and undo an interrupted update."""
    versions, state = backup.records.list_committed_versions(), _read_saved_state(backup)
    if not (newest := state.latest if state else versions[-1] if versions else None):
        return
    if newest.number > latest.number or (
        (record := operator.find_record(newest.number, timeout)) and record.id != newest
    ):
        detail = f"its version {newest.number} is not in this cluster's history"
        raise ConfigurationError(f"{backup.path} holds another backup: {detail}")
    for version in versions:
        if version.number > newest.number:  # a restore since then may have used its number again
            backup.records.remove_record(version)


def _copy_records(
    operator: Operator, backup: VersionDirectory, latest: VersionId, timeout: float | None
) -> None:
    """Store each missing record up to `latest`, verified against the digest in its successor."""
    versions = backup.list_versions()
    expected: VersionId | None = latest  # None below a lost record
    for number in range(latest.number, -1, -1):
        version = expected or versions.get(number, VersionId(number=number, digest=UNKNOWN_DIGEST))
        if (record := backup.records.read_record(version, bypasses_cache=True)) is None:
            if (record := operator.find_record(number, timeout)) is None:
                logger.warning(
                    "no replica has the record of version %d, nor does the backup", number
                )
                backup.records.mark_lost(version)
            elif record.matches_digest(expected.digest if expected else record.digest):
                backup.records.commit_record(record)
            else:
                raise BrokenChainError(
                    f"version {number} does not have the digest {version.digest}"
                )
        expected = record.header.parent_id if record else None
    backup.records.sync_records()

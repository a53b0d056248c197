"""Copies a running cluster to a directory, and prepares a replica to continue from that copy.

A backup has the layout of a replica's data directory, plus a snapshot of etcd.
"""

import asyncio
import getpass
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from blockfed.client.audit import walk_chain
from blockfed.client.operator import Operator
from blockfed.coordinator.audit import build_action, list_new_actions
from blockfed.coordinator.restore import build_successor
from blockfed.coordinator.state import (
    RENEWAL_COMMAND,
    SECONDS_PER_DAY,
    SITE_PREFIX,
    STATE_KEY,
    ClusterState,
)
from blockfed.deployment.connection import read_record, write_record
from blockfed.deployment.federation import Federation
from blockfed.errors import ConfigurationError
from blockfed.files import create_directory, sync_directory
from blockfed.model.best_versions import select_best_versions
from blockfed.model.evaluation import EvaluationReport, Summaries
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.protocol.control import GET_SNAPSHOT, Snapshot
from blockfed.protocol.membership import SiteRecord, SiteState
from blockfed.protocol.rpc import Empty, Peer, Role
from blockfed.replica.chunk_store import ChunkStore
from blockfed.replica.maintenance_api import RESTORE_POINT_FILE_NAME
from blockfed.replica.record_store import RecordStore
from blockfed.security.grants import generate_grant_key

SNAPSHOT_FILE_NAME = "snapshot.json"
MARKER_FILE_NAME = "blockfed-backup"  # without it, no file in the directory is ever deleted
MAX_LOST_VERSION_COUNT = 10_000


class VersionDirectory:
    """The records and the chunks in a backup, or in a replica's data directory."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.records = RecordStore(path)
        self.chunks = ChunkStore(path / "chunks")
        self.versions = {
            version.number: version for version in self.records.list_committed_versions()
        }

    def read_record(self, version: VersionId) -> VersionRecord:
        if record := self.records.read_record(version):
            return record
        detail = f"the record of version {version.number} is missing or corrupt"
        raise ConfigurationError(f"{self.path}: {detail}")

    def read_chunk(self, digest: Digest) -> memoryview:
        if (payload := self.chunks.read_chunk(digest)) is not None:
            return payload
        raise ConfigurationError(f"{self.path}: chunk {digest} is missing or corrupt")


def write_backup(operator: Operator, directory: Path, timeout: float | None = None) -> VersionId:
    """Create or update a backup. Until this returns, the previous one stays complete."""
    marker_path = create_directory(directory) / MARKER_FILE_NAME
    if any(directory.iterdir()) and not marker_path.exists():
        raise ConfigurationError(f"{directory} is not empty and is not a backup")
    marker_path.touch()
    while True:
        snapshot = operator.call(GET_SNAPSHOT, Empty(), timeout)
        state = ClusterState.decode(snapshot.values[STATE_KEY])
        numbers = {state.latest.number, *state.archived_versions}
        numbers.update({0}.intersection(state.retained_versions))  # before the first commit
        with operator.lease_versions(numbers, timeout) as leased_numbers:
            if leased_numbers == numbers:  # otherwise retention has advanced since the snapshot
                _copy_cluster(operator, directory, snapshot, numbers, timeout)
                return state.latest


def _copy_cluster(
    operator: Operator,
    directory: Path,
    snapshot: Snapshot,
    numbers: set[int],
    timeout: float | None,
) -> None:
    """Store `snapshot`, every record up to its latest version, and the chunks of `numbers`."""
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
    write_record(directory / SNAPSHOT_FILE_NAME, snapshot)
    backup.chunks.remove_except(digests)


def restore_backup(
    backup_directory: Path,
    federation: Federation,
    data_directory: Path,
    highest_number: int,
    survivor_directory: Path | None = None,
) -> tuple[int, int]:
    """Create `data_directory` whole or not at all. Returns the restored and the new number.

    Sites may have seen versions up to `highest_number`, so those numbers are not used again.
    With `survivor_directory`, an old replica's data, the versions come from there.
    """
    if data_directory.exists() and any(data_directory.iterdir()):
        raise ConfigurationError(f"{data_directory} is not empty; move it aside first")
    snapshot = read_record(backup_directory / SNAPSHOT_FILE_NAME, Snapshot)
    state = ClusterState.decode(snapshot.values[STATE_KEY])
    source, latest = _open_source(backup_directory, state, survivor_directory)
    if not latest.number <= highest_number <= latest.number + MAX_LOST_VERSION_COUNT:
        raise ConfigurationError(
            f"the highest version must be between the restored version {latest.number} and "
            f"{latest.number + MAX_LOST_VERSION_COUNT}; got {highest_number}"
        )
    restored = source.read_record(latest)
    actor = Peer(Role.OPERATOR, getpass.getuser(), credential_id="")
    action = build_action(actor, "restore", number=latest.number, highest_number=highest_number)
    actions = list_new_actions(restored.ledger, snapshot.actions)
    actions.append(action.replace(sequence=restored.ledger.action_count + len(actions)))

    with tempfile.TemporaryDirectory(dir=create_directory(data_directory.parent)) as temporary:
        draft = VersionDirectory(Path(temporary, "data"))
        values, state = _repeat_actions(source, latest, snapshot, state)
        reports = _list_pending_reports(source, latest, snapshot, state)
        state = _copy_versions(source, draft, latest, state, reports, federation)
        # A site compares a new version's parent with the highest version that it has seen.
        record = restored
        while record.manifest.number < highest_number + 2:
            record = build_successor(record, latest.number, actions, reports)
            actions, reports = [], []
            draft.records.commit_record(record)
        draft.records.sync_records()
        state = state.replace(
            latest=record.id,
            grant_key=generate_grant_key(),
            is_paused=True,  # until the operator has repeated the revocations since the backup
            min_base_version=record.manifest.number,
            voided_sites=(),
            lost_versions=(*state.lost_versions, (latest.number + 1, highest_number)),
            oldest_recent_version=record.manifest.number,
            leases={},
        )
        values[STATE_KEY] = state.model_dump_json()
        write_record(draft.path / RESTORE_POINT_FILE_NAME, Snapshot(values=values))
        draft.path.replace(data_directory)
    sync_directory(data_directory.parent)
    return latest.number, record.manifest.number


def _open_source(
    backup_directory: Path, state: ClusterState, survivor_directory: Path | None
) -> tuple[VersionDirectory, VersionId]:
    if survivor_directory is None:
        return VersionDirectory(backup_directory), state.latest
    if not (survivor_directory / "versions").is_dir():
        raise ConfigurationError(f"{survivor_directory} is not a replica's data directory")
    survivor = VersionDirectory(survivor_directory)
    if survivor.versions.get(state.latest.number) == state.latest:
        for number in range(max(survivor.versions), state.latest.number - 1, -1):
            record = number in survivor.versions and survivor.records.read_record(
                survivor.versions[number]
            )
            if record and not survivor.chunks.list_missing_digests(record.chunk_digests):
                return survivor, record.id
    detail = f"has no complete version from the backup's version {state.latest.number} on"
    raise ConfigurationError(f"{survivor_directory} {detail}; restore without it")


def _repeat_actions(
    source: VersionDirectory, latest: VersionId, snapshot: Snapshot, state: ClusterState
) -> tuple[dict[str, str], ClusterState]:
    """Return the snapshot's values and state, with the revocations and pins up to `latest`.

    Otherwise a site could fetch a version that was committed after its revocation.
    """
    values, credential_ids = dict(snapshot.values), set(state.revoked_credentials)
    pinned_numbers = set(state.pinned_versions)
    for number in range(state.latest.number + 1, latest.number + 1):
        for action in source.read_record(source.versions[number]).ledger.actions:
            key = f"{SITE_PREFIX}{action.arguments.get('name')}"
            if action in snapshot.actions:
                continue
            if action.command == "node revoke":
                credential_ids.add(str(action.arguments["credential_id"]))
            elif action.command == RENEWAL_COMMAND:
                arguments: dict[str, Any] = action.arguments
                state = state.add_key_replacement(**arguments, now=0)  # the next renewal prunes
                credential_ids.add(arguments["key_id"])
            elif action.command == "version pin":
                pinned_numbers.add(int(str(action.arguments["number"])))
            elif action.command == "version unpin":
                pinned_numbers.discard(int(str(action.arguments["number"])))
            elif action.command == "site revoke" and key in values:
                site = SiteRecord.decode(values[key]).replace(state=SiteState.REVOKED)
                values[key] = site.model_dump_json()
                credential_ids.add(site.credential_id)
    return values, state.replace(
        revoked_credentials=tuple(sorted(credential_ids)),
        pinned_versions=tuple(sorted(pinned_numbers)),
    )


def _list_pending_reports(
    source: VersionDirectory, latest: VersionId, snapshot: Snapshot, state: ClusterState
) -> list[EvaluationReport]:
    """Return the snapshot's evaluation reports that no ledger up to `latest` holds."""
    reports = list(snapshot.evaluations)
    for number in range(state.latest.number + 1, latest.number + 1)[:2]:  # the longest delay
        evaluations = source.read_record(source.versions[number]).ledger.evaluations
        reports = evaluations.list_new_reports(reports)
    return reports


def _copy_versions(
    source: VersionDirectory,
    target: VersionDirectory,
    latest: VersionId,
    state: ClusterState,
    reports: Sequence[EvaluationReport],
    federation: Federation,
) -> ClusterState:
    """Copy the verified chain, and the chunks to retain. Returns `state` with what has chunks."""
    version, stored_digests = latest, set(source.chunks.list_digests())
    complete_versions: dict[int, VersionId] = {}
    daily_versions: dict[int, int] = {}
    evaluations = source.read_record(latest).ledger.evaluations
    summaries = evaluations.add_reports(latest.number, reports).summaries
    metric_names = {name for value in summaries.values() for name in value}
    candidates: dict[int, Summaries] = {}  # of the complete versions
    while True:
        record = source.read_record(version)
        target.records.commit_record(record)
        summaries = record.ledger.evaluations.summaries | summaries  # later ledgers have more
        version_summaries = summaries.pop(version.number, {})
        if record.chunk_digests <= stored_digests:
            complete_versions[version.number] = version
            candidates[version.number] = version_summaries
            daily_versions[int(record.manifest.created_at // SECONDS_PER_DAY)] = version.number
        if record.manifest.parent_id is None:
            break
        version = record.manifest.parent_id
    if version != federation.initial_version:
        raise ConfigurationError(f"{source.path} does not belong to this node's federation")
    retention = state.settings.retention
    best_numbers = select_best_versions(candidates, metric_names, retention.best_versions)
    best_numbers.update(complete_versions.keys() & state.best_versions)
    daily_versions |= {d: n for d, n in state.daily_versions.items() if n in complete_versions}
    kept_days = sorted(daily_versions, reverse=True)[: retention.daily_versions]
    state = state.replace(
        daily_versions={day: daily_versions[day] for day in kept_days},
        pinned_versions=tuple(n for n in state.pinned_versions if n in complete_versions),
        best_versions=tuple(sorted(best_numbers)),
        has_initial_version=retention.initial_version and 0 in complete_versions,
    )
    versions = [latest, *(complete_versions[number] for number in state.archived_versions)]
    for digest in {d for version in versions for d in source.read_record(version).chunk_digests}:
        target.chunks.write_chunk(digest, source.read_chunk(digest))
    target.chunks.sync_chunks()
    return state

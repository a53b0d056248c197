"""Prepares a replica's data directory to continue from a backup."""

import getpass
import logging
import tempfile
from collections.abc import Collection
from pathlib import Path
from typing import Any

from blockfed.aggregation.evaluation_means import add_reports
from blockfed.errors import ConfigurationError
from blockfed.model.best_versions import select_best_versions
from blockfed.model.evaluation import Evaluations, Summaries
from blockfed.model.layout import Layout
from blockfed.model.ledger import Action
from blockfed.model.manifest import VersionId
from blockfed.protocol.control import Snapshot
from blockfed.protocol.membership import SiteRecord, SiteState
from blockfed.protocol.rpc import Peer, Role
from blockfed.security.grants import generate_grant_key
from blockfed.server.cluster.backup_directory import (
    SNAPSHOT_FILE_NAME,
    VersionDirectory,
    read_earlier_backups,
)
from blockfed.server.coordinator.audit import build_action, list_new_actions
from blockfed.server.coordinator.restore import build_successor
from blockfed.server.coordinator.settings import apply_change
from blockfed.server.coordinator.state import (
    EXTEND_COMMAND,
    RENEWAL_COMMAND,
    SECONDS_PER_DAY,
    SITE_PREFIX,
    STATE_KEY,
    ClusterState,
)
from blockfed.server.deployment.federation import Federation
from blockfed.server.replica.maintenance_api import RESTORE_POINT_FILE_NAME
from blockfed.storage.files import create_directory, sync_directory
from blockfed.storage.records import read_record, write_record

MAX_LOST_VERSION_COUNT = 10_000

logger = logging.getLogger(__name__)


def restore_backup(
    backup_directory: Path,
    federation: Federation,
    data_directory: Path,
    highest_number: int,
    survivor_directory: Path | None = None,
    revoked_sites: Collection[str] = (),
) -> tuple[int, int]:
    """Create `data_directory` whole or not at all. Returns the restored and the new number.

    Sites may have seen versions up to `highest_number`, so those numbers are not used again.
    With `survivor_directory`, an old replica's data, the versions come from there.
    `revoked_sites` are revoked before the cluster can serve them.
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
    if unknown := sorted(n for n in revoked_sites if SITE_PREFIX + n not in snapshot.values):
        detail = "a site that was added after the backup needs no revocation"
        raise ConfigurationError(f"the backup has no sites {unknown}; {detail}")
    new_actions = [build_action(actor, "site revoke", name=name) for name in revoked_sites]
    actions = list_new_actions(restored.ledger, snapshot.actions)
    for action in (
        *new_actions,
        build_action(actor, "restore", number=latest.number, highest_number=highest_number),
    ):
        actions.append(action.replace(sequence=restored.ledger.action_count + len(actions)))

    with tempfile.TemporaryDirectory(dir=create_directory(data_directory.parent)) as temporary:
        draft, values = VersionDirectory(Path(temporary, "data")), dict(snapshot.values)
        backup_number = state.latest.number
        state = _repeat_history(federation.layout, source, latest, snapshot, values, state)
        for action in new_actions:
            state = _repeat_action(federation.layout, action, values, state)
        evaluations = _build_evaluations(source, backup_number, snapshot, state)
        state = state.mark_lost_versions(highest_number)
        if survivor_directory is None:
            numbers = state.recent_versions | read_earlier_backups(backup_directory).numbers
            state = state.replace(versions_before_loss=tuple(sorted(numbers)))
        state = _copy_versions(source, draft, state, evaluations.summaries, federation)
        record = build_successor(restored, latest.number, actions, evaluations)
        draft.records.commit_record(record)
        # A site compares a new version's parent with the highest version that it has seen.
        while record.manifest.number < highest_number + 2:
            record = build_successor(record, latest.number, ())
            draft.records.commit_record(record)
        draft.records.sync_records()
        blocks = federation.layout.select_extensions(record.manifest.extensions).schema.blocks
        state = state.replace(
            latest=record.id,
            settings=state.settings.remove_unknown_names(blocks),
            grant_key=generate_grant_key(),
            min_base_version=record.manifest.number,
            voided_sites=(),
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
    survivor = VersionDirectory(survivor_directory, backup_directory)
    if survivor.versions.get(state.latest.number) == state.latest:
        for number in range(max(survivor.versions), state.latest.number - 1, -1):
            record = number in survivor.versions and survivor.records.read_record(
                survivor.versions[number]
            )
            if record and not survivor.chunks.list_missing_digests(record.chunk_digests):
                return survivor, record.id
    detail = f"has no complete version from the backup's version {state.latest.number} on"
    raise ConfigurationError(f"{survivor_directory} {detail}; restore without it")


def _repeat_history(
    layout: Layout,
    source: VersionDirectory,
    latest: VersionId,
    snapshot: Snapshot,
    values: dict[str, str],
    state: ClusterState,
) -> ClusterState:
    """Return `state` as of `latest`, with the actions of every later ledger that `source` has.

    Otherwise a site could fetch a version that was committed after its revocation, and retention
    could delete what the operator had kept.
    """
    for number in sorted(n for n in source.versions if n > state.latest.number):
        version = source.versions[number]
        is_restored = number <= latest.number
        record = source.read_record(version) if is_restored else source.records.read_record(version)
        if record is None:
            continue
        for action in record.ledger.actions:
            if action not in snapshot.actions:
                state = _repeat_action(layout, action, values, state)
        if is_restored:
            state = state.apply_commit(version, record.manifest, record.manifest.created_at)
    return state


def _repeat_action(
    layout: Layout, action: Action, values: dict[str, str], state: ClusterState
) -> ClusterState:
    """Apply a revocation, a pin, a name or a setting to `state`, and to the sites in `values`."""
    arguments: dict[str, Any] = action.arguments
    credential_ids, pinned_numbers = set(state.revoked_credentials), set(state.pinned_versions)
    if action.command == RENEWAL_COMMAND:
        return state.add_key_replacement(**arguments, now=0)  # the next renewal prunes
    if action.command in ("version name", "version unname"):
        return state.set_version_name(**arguments)
    if action.command in ("config set", EXTEND_COMMAND):
        return apply_change(layout, state, arguments["values"])
    if action.command == "node revoke":
        credential_ids.add(arguments["credential_id"])
    elif action.command == "version pin":
        pinned_numbers.add(arguments["number"])
    elif action.command == "version unpin":
        pinned_numbers.discard(arguments["number"])
    elif action.command == "site revoke":
        names = arguments.get("names") or [arguments["name"]]
        for key in values.keys() & {SITE_PREFIX + name for name in names}:
            site = SiteRecord.decode(values[key]).replace(state=SiteState.REVOKED)
            values[key] = site.model_dump_json()
            credential_ids.add(site.credential_id)
    return state.replace(
        revoked_credentials=tuple(sorted(credential_ids)),
        pinned_versions=tuple(sorted(pinned_numbers)),
    )


def _build_evaluations(
    source: VersionDirectory, backup_number: int, snapshot: Snapshot, state: ClusterState
) -> Evaluations:
    """Return the evaluations of the next ledger, with the snapshot's reports that none holds."""

    def read_evaluations(number: int) -> Evaluations:
        return source.read_record(source.versions[number]).ledger.evaluations

    reports, next_number = list(snapshot.evaluations), state.latest.number + 1
    for number in range(backup_number + 1, next_number)[:2]:  # the longest delay
        reports = read_evaluations(number).list_new_reports(reports)
    first_number = min((report.version_number + 1 for report in reports), default=next_number)
    return add_reports(
        read_evaluations(state.latest.number).build_successor(next_number),
        reports,
        (r for n in range(first_number, next_number) for r in read_evaluations(n).reports),
        state.settings.rounds.max_count_ratio,
    )


def _copy_versions(
    source: VersionDirectory,
    target: VersionDirectory,
    state: ClusterState,
    latest_summaries: dict[int, Summaries],
    federation: Federation,
) -> ClusterState:
    """Copy the verified chain, and the chunks to retain. Returns `state` with what has chunks."""
    version, stored_digests = state.latest, set(source.chunks.list_digests())
    complete_versions: dict[int, VersionId] = {}
    daily_versions: dict[int, int] = {}
    summaries = dict(latest_summaries)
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
        version_names={k: n for k, n in state.version_names.items() if n in complete_versions},
        best_versions=tuple(sorted(best_numbers)),
        has_initial_version=retention.initial_version and 0 in complete_versions,
        versions_before_loss=tuple(n for n in state.versions_before_loss if n in complete_versions),
    )
    required_versions = [state.latest, *(complete_versions[n] for n in state.archived_versions)]
    copied_digests = {d for v in required_versions for d in source.read_record(v).chunk_digests}
    for digest in copied_digests:
        target.chunks.write_chunk(digest, source.read_chunk(digest))
    intact_numbers = []
    for number in state.versions_before_loss:  # a corrupt one must not prevent the restore
        for digest in source.read_record(complete_versions[number]).chunk_digests - copied_digests:
            if (payload := source.chunks.read_chunk(digest)) is None:
                logger.warning("version %d is not restored: chunk %s is corrupt", number, digest)
                break
            target.chunks.write_chunk(digest, payload)
            copied_digests.add(digest)
        else:
            intact_numbers.append(number)
    target.chunks.sync_chunks()
    return state.replace(versions_before_loss=tuple(intact_numbers))

"""Prepares a replica's data directory to continue from a backup."""

import contextlib
import getpass
import logging
import os
import shutil
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path

from blockfed.aggregation.evaluation_means import add_reports, list_summarized_versions
from blockfed.errors import ConfigurationError
from blockfed.model.evaluation import EvaluationReport, Evaluations
from blockfed.model.ledger import Action
from blockfed.model.operator_access import OperatorRole
from blockfed.model.schema import format_names
from blockfed.model.version import VersionRecord
from blockfed.protocol.budget import Charges
from blockfed.protocol.control import Snapshot
from blockfed.protocol.rpc import Peer, Role
from blockfed.protocol.versioning import PROTOCOL_VERSION
from blockfed.security.grants import generate_grant_key
from blockfed.server.cluster.backup_directory import (
    VersionDirectory,
    read_earlier_backups,
    read_snapshot,
)
from blockfed.server.cluster.restore_actions import ActionReplay, describe_action
from blockfed.server.cluster.restore_pending import (
    list_pending_reports,
    read_pending_actions,
    read_survivor_copy,
    select_newer_statistics,
)
from blockfed.server.cluster.restore_source import RestoreSource
from blockfed.server.cluster.restore_versions import VersionCopy
from blockfed.server.coordinator.records import (
    BUDGET_PREFIX,
    OBSERVATION_PREFIX,
    SITE_PREFIX,
    STATE_KEY,
    ClusterState,
)
from blockfed.server.coordinator.recovery.restore import build_successor, expire_invitations
from blockfed.server.coordinator.state.audit import build_action, list_new_actions
from blockfed.server.coordinator.state.observations import select_lost_workers
from blockfed.server.deployment.federation import Federation
from blockfed.server.metadata.identity import write_restored_identity
from blockfed.server.replica.charges import StoredCharges, read_charges
from blockfed.server.replica.maintenance_api import RESTORE_POINT_FILE_NAME
from blockfed.server.replica.retained_versions import (
    RETAINED_VERSIONS_FILE_NAME,
    read_retained_versions,
    write_retained_versions,
)
from blockfed.storage.files import create_directory, sync_directory
from blockfed.storage.records import write_record

MAX_LOST_VERSION_COUNT = 10_000
DRAFT_DIRECTORY_NAME = (
    "restore-draft"  # in the data directory, which may be a link or a mount point
)

logger = logging.getLogger(__name__)


def restore_backup(
    backup_directory: Path,
    federation: Federation,
    data_directory: Path,
    highest_number: int,
    survivor_directory: Path | None = None,
    revoked_sites: Collection[str] = (),
) -> tuple[int, int]:
    """Fill `data_directory`, and log each loss. Returns the restored and the new number.

    Sites may have seen versions up to `highest_number`, so those numbers are not used again.
    With `survivor_directory`, an old replica's data, the versions come from there.
    `revoked_sites` are revoked before the cluster can serve them.
    """
    names = os.listdir(data_directory) if data_directory.exists() else []
    if set(names) - {DRAFT_DIRECTORY_NAME, "lost+found"}:
        raise ConfigurationError(f"{data_directory} is not empty; move it aside first")
    snapshot = read_snapshot(backup_directory)
    replay = ActionReplay(federation.layout, snapshot, survivor_directory)
    backup_number = replay.state.latest.number
    source = RestoreSource(backup_directory, replay.state.latest, survivor_directory)
    latest = source.latest
    if not latest.number <= highest_number <= latest.number + MAX_LOST_VERSION_COUNT:
        raise ConfigurationError(
            f"the highest version must be between the restored version {latest.number} and "
            f"{latest.number + MAX_LOST_VERSION_COUNT}; got {highest_number}"
        )
    if (restored := source.read_record(latest)) is None:
        detail = f"the record of version {latest.number} is missing or corrupt"
        raise ConfigurationError(f"{source.description}: {detail}")
    actor = Peer(Role.OPERATOR, _get_user_name(), credential_id="")
    if unknown := sorted(set(revoked_sites) - replay.sites.keys()):
        detail = "a site that was added after the backup needs no revocation"
        raise ConfigurationError(f"the backup has no sites {unknown}; {detail}")
    new_actions = [build_action(actor, "site revoke", name=name) for name in revoked_sites]
    pending_actions = read_pending_actions(
        survivor_directory, restored, snapshot.actions, source.read_earlier_actions(restored)
    )
    replay.repeat_history(source)
    # They may depend on the actions of later ledgers, which are not restored.
    are_restored = next(source.read_later_records(), None) is None
    replay.repeat_actions(pending_actions, is_restored=are_restored)
    replay.repeat_actions(new_actions)
    actions = list_new_actions(restored.ledger, snapshot.actions)
    actions += [action for action in pending_actions * are_restored if action not in actions]
    _warn_of_later_changes(latest.number, actions)
    actions += new_actions
    actions.append(
        build_action(actor, "restore", number=latest.number, highest_number=highest_number)
    )
    actions = [a.replace(sequence=n) for n, a in enumerate(actions, restored.ledger.action_count)]

    if survivor_directory is None:
        _warn_of_named_revocations(replay.state)
    elif replay.state.feature_level < 5:
        logger.warning(
            "below feature level 5, %s may have run a release that copies no actions, evaluations "
            "or statistics; repeat those after version %d that `blockfed status` does not show",
            survivor_directory,
            latest.number,
        )
    values = _build_values(snapshot, replay) | replay.code.select_values(replay.state)
    values |= _merge_charges(values, survivor_directory, backup_number, highest_number)
    values |= select_newer_statistics(values, survivor_directory)
    reports = list_pending_reports(source, restored, snapshot, backup_number, survivor_directory)
    evaluations = _build_evaluations(source, restored, reports, replay.state)
    state = replay.state.mark_lost_versions(highest_number)
    survivor_numbers = read_retained_versions(survivor_directory) if survivor_directory else None
    if survivor_numbers is None:
        numbers = state.recent_versions | read_earlier_backups(backup_directory).numbers
        state = state.replace(versions_before_loss=tuple(sorted(numbers)))

    with _create_draft(data_directory) as draft:
        copy = VersionCopy(source, draft)
        copy.copy_records(federation.initial_version, evaluations.summaries)
        copy.copy_frozen_base(federation.layout.schema)
        if survivor_directory and survivor_numbers is None:  # any of them may be the best
            survivor_numbers = copy.evaluated_numbers
        state = copy.copy_chunks(state, survivor_numbers or set())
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
            oldest_recent_version=record.manifest.number,
            leases={},
        )
        values[STATE_KEY] = state.model_dump_json()
        write_record(draft.path / RESTORE_POINT_FILE_NAME, Snapshot(values=values))
        write_retained_versions(draft.path, state.retained_versions)
        write_restored_identity(draft.path / "etcd", state.lost_versions[-1][1])
    return latest.number, record.manifest.number


def _warn_of_later_changes(number: int, actions: Sequence[Action]) -> None:
    """No source can show that it is complete: a replica copies a change after its confirmation."""
    last_change = describe_action(actions[-1]) if actions else f"version {number}"
    logger.warning(
        "the restored audit log ends with %s; repeat any later command, and check the latest "
        "evaluations: even a survivor lacks the changes of its last seconds in the cluster",
        last_change,
    )


def _warn_of_named_revocations(state: ClusterState) -> None:
    records = state.active_operators.values()
    names = [r.name for r in records if r.access.role is OperatorRole.OPERATOR]
    logger.warning(
        "if every replica's machine is new, only the named operators' directories have their "
        "revocations since the backup; have each run `blockfed status` before the rounds resume, "
        "also those that were added after the backup, which lists %s",
        format_names(names, len(names)) if names else "none",
    )


def _get_user_name() -> str:
    try:
        return getpass.getuser()
    except (KeyError, OSError):  # a container's user ID need not have an entry in /etc/passwd
        return str(os.getuid())


@contextlib.contextmanager
def _create_draft(data_directory: Path) -> Iterator[VersionDirectory]:
    """Yield a directory whose entries move to `data_directory` unless the block raises."""
    path = create_directory(data_directory) / DRAFT_DIRECTORY_NAME
    shutil.rmtree(path, ignore_errors=True)  # of an interrupted restore
    try:
        yield VersionDirectory(path)
        # No cluster starts without the records, not even from the initial version.
        file_names = RESTORE_POINT_FILE_NAME, RETAINED_VERSIONS_FILE_NAME
        for name in ("candidates", "chunks", "etcd", *file_names, "versions"):
            (path / name).rename(data_directory / name)
            sync_directory(data_directory)
    finally:
        shutil.rmtree(path, ignore_errors=True)


def _build_values(snapshot: Snapshot, replay: ActionReplay) -> dict[str, str]:
    """Return etcd's values by key, without the observations of the lost history."""
    if expired_sites := expire_invitations(replay.sites.values()):
        message = (
            "the tokens of %s expire, because they may have been used; invite these sites again"
        )
        logger.warning(message, format_names([site.name for site in expired_sites]))
    sites = (*replay.sites.values(), *expired_sites)
    values = {k: v for k, v in snapshot.values.items() if not k.startswith(OBSERVATION_PREFIX)}
    values |= replay.changed_values
    if replay.state.feature_level < PROTOCOL_VERSION:
        values |= select_lost_workers(snapshot.values)
    return values | {SITE_PREFIX + site.name: site.model_dump_json() for site in sites}


def _merge_charges(
    values: dict[str, str], survivor_directory: Path | None, backup_number: int, highest_number: int
) -> dict[str, str]:
    """Return the privacy charges of the backup's `values` and of the survivor, by key."""
    stored = read_charges(survivor_directory) if survivor_directory else StoredCharges()
    open_values = read_survivor_copy(survivor_directory, BUDGET_PREFIX)
    for source in (open_values, values):  # the former has those since the last commit
        new = {key: Charges.decode(v) for key, v in source.items() if key.startswith(BUDGET_PREFIX)}
        stored = stored.replace(values=stored.merge_values(new))
    charges = stored.values
    if charges and (number := max(backup_number, stored.version_number)) < highest_number:
        logger.warning(
            "the copy of the privacy charges of %s ends at version %d; until each site has trained "
            "again, an old copy of its directory would spend its budget twice",
            format_names({key.removeprefix(BUDGET_PREFIX).partition("/")[0] for key in charges}),
            number,
        )
    return {key: value.model_dump_json() for key, value in charges.items()}


def _build_evaluations(
    source: RestoreSource,
    restored: VersionRecord,
    reports: list[EvaluationReport],
    state: ClusterState,
) -> Evaluations:
    """Return the evaluations of the next ledger, with the pending `reports`."""
    next_number = restored.manifest.number + 1
    committed_reports = list[EvaluationReport]()
    first_number = min(list_summarized_versions(reports, next_number), default=next_number)
    for number in range(first_number + 1, next_number):
        if record := source.read_version(number):
            committed_reports += record.ledger.evaluations.reports
        else:  # new means of the earlier versions would omit this ledger's reports
            reports = [
                report for report in reports if not first_number <= report.version_number < number
            ]
    return add_reports(
        restored.ledger.evaluations.build_successor(next_number),
        reports,
        committed_reports,
        state.settings.rounds.max_count_ratio,
        ledger_number=next_number,
    )

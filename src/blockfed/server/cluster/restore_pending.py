"""The actions, evaluations and statistics of a backup and a survivor that no ledger holds."""

import logging
from collections.abc import Iterable, Sequence
from pathlib import Path

from blockfed.model.evaluation import EvaluationReport
from blockfed.model.ledger import Action
from blockfed.model.version import VersionRecord
from blockfed.protocol.control import Snapshot
from blockfed.protocol.statistics import SiteStatistics
from blockfed.server.cluster.restore_actions import (
    IGNORED_COMMANDS,
    describe_action,
    format_arguments,
)
from blockfed.server.cluster.restore_source import RestoreSource
from blockfed.server.coordinator.records import ACTION_PREFIX, EVALUATION_PREFIX, STATISTICS_PREFIX
from blockfed.server.coordinator.state.audit import decode_action, list_new_actions
from blockfed.server.replica.etcd_copies import SUPERSEDED_PREFIX, read_prefix_copy

logger = logging.getLogger(__name__)


def read_pending_actions(
    survivor_directory: Path | None,
    restored: VersionRecord,
    backup_actions: Sequence[Action],
    earlier_actions: Iterable[Action] = (),
) -> list[Action]:
    """Return the survivor's actions that follow the ledger of `restored`, in order.

    `earlier_actions` are those of the ledgers below it, and are read only if etcd has lost one.
    """
    values = _read_round_values(survivor_directory, ACTION_PREFIX, restored)
    copied_actions = [decode_action(value.encode()) for _, value in values]
    lost_actions = _read_superseded_actions(survivor_directory)
    # Only an etcd that returned to an old snapshot reuses a sequence number.
    logged_actions = [*backup_actions, *restored.ledger.actions]
    times = {action.sequence: action.created_at for action in logged_actions}
    if reused := [a.sequence for a in copied_actions if times.get(a.sequence, 0) > a.created_at]:
        lost_actions += [a for a in copied_actions if a.sequence >= min(reused)]
        copied_actions = [a for a in copied_actions if a.sequence < min(reused)]
    actions = list_new_actions(restored.ledger, copied_actions)
    last_sequence = actions[-1].sequence if actions else -1
    if (count := last_sequence + 1 - restored.ledger.action_count - len(actions)) > 0:
        message = "the survivor lacks %d of the actions after version %d"
        logger.warning(message, count, restored.manifest.number)
    if lost_actions:
        _warn_of_lost_actions(lost_actions, [*logged_actions, *actions, *earlier_actions])
    return actions


def _warn_of_lost_actions(lost_actions: Sequence[Action], logged_actions: Iterable[Action]) -> None:
    """None may be repeated: the audit log lacks each later command that changed nothing."""
    first_sequence = min(action.sequence for action in lost_actions)
    later_actions = [action for action in logged_actions if action.sequence >= first_sequence]
    later_commands = [(action.command, action.arguments) for action in later_actions]
    for action in sorted(lost_actions, key=lambda action: (action.created_at, action.sequence)):
        is_repeated = (action.command, action.arguments) in later_commands
        if not is_repeated and action.command not in IGNORED_COMMANDS:
            message = "%s is not restored, because etcd lost it before later changes: %s"
            logger.warning(message, describe_action(action), format_arguments(action))


def list_pending_reports(
    source: RestoreSource,
    restored: VersionRecord,
    snapshot: Snapshot,
    backup_number: int,
    survivor_directory: Path | None,
) -> list[EvaluationReport]:
    """Return the reports on the restored history that none of its ledgers holds."""
    reports_by_round, last_number = (
        {backup_number + 1: list(snapshot.evaluations)},
        restored.id.number,
    )
    for round_number, value in _read_round_values(survivor_directory, EVALUATION_PREFIX, restored):
        reports_by_round.setdefault(round_number, []).append(EvaluationReport.decode(value))
    pending_reports: dict[tuple[int, str, str], EvaluationReport] = {}
    for round_number, reports in sorted(reports_by_round.items()):
        for number in range(round_number, last_number + 1)[:2]:  # the longest delay
            record = source.read_version(number)
            reports = record.ledger.evaluations.list_new_reports(reports) if record else []
        pending_reports |= {r.id: r for r in reports if r.version_number <= last_number}
    return [report for _, report in sorted(pending_reports.items())]


def select_newer_statistics(
    values: dict[str, str], survivor_directory: Path | None
) -> dict[str, str]:
    """Return the survivor's statistics that replace those in the backup's `values`, by key."""

    def get_time(value: str | None) -> int:
        return SiteStatistics.decode(value).reported_at if value else 0

    copied_values = read_survivor_copy(survivor_directory, STATISTICS_PREFIX)
    return {k: v for k, v in copied_values.items() if get_time(v) >= get_time(values.get(k))}


def _read_superseded_actions(survivor_directory: Path | None) -> list[Action]:
    values = (survivor_directory and read_prefix_copy(survivor_directory, ACTION_PREFIX)) or {}
    return [decode_action(v.encode()) for k, v in values.items() if k.startswith(SUPERSEDED_PREFIX)]


def _read_round_values(
    survivor_directory: Path | None, prefix: str, restored: VersionRecord
) -> list[tuple[int, str]]:
    """Return each value with its round's number. The ledgers have those of earlier rounds."""
    items = read_survivor_copy(survivor_directory, prefix).items()
    values = ((int(key.split("/")[1]), value) for key, value in items if key.startswith(prefix))
    return [(number, value) for number, value in values if number >= restored.manifest.number]


def read_survivor_copy(survivor_directory: Path | None, prefix: str) -> dict[str, str]:
    if survivor_directory is None:
        return {}
    if (values := read_prefix_copy(survivor_directory, prefix)) is None:
        message = "%s has no intact copy of etcd's %s, so any that no ledger or backup has are lost"
        logger.warning(message, survivor_directory, prefix.removesuffix("/"))
    return values or {}

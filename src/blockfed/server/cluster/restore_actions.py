"""Brings a backup's snapshot up to the restored version, and reports what it cannot repeat."""

import json
import logging
from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from blockfed.model.evaluation import RequestedEvaluation
from blockfed.model.evaluation_changes import EVALUATE_COMMAND, EXCLUDE_COMMAND
from blockfed.model.layout import Layout
from blockfed.model.ledger import Action
from blockfed.protocol.announcements import Announcement
from blockfed.protocol.control import Snapshot
from blockfed.protocol.errors import RequestError
from blockfed.protocol.evaluation import ExclusionChange
from blockfed.protocol.membership import SiteRecord, SiteState
from blockfed.protocol.operators import OperatorRecord
from blockfed.security.authority import generate_credential_id
from blockfed.server.cluster.restore_code import CODE_COMMANDS, CodeReplay
from blockfed.server.cluster.restore_source import RestoreSource
from blockfed.server.coordinator.api import named_operators
from blockfed.server.coordinator.feature_level import FEATURE_LEVEL_COMMAND
from blockfed.server.coordinator.records import (
    CAPACITY_COMMAND,
    EXTEND_COMMAND,
    FINISH_COMMAND,
    RENEWAL_COMMAND,
    RESUME_COMMAND,
    SITE_PREFIX,
    STATE_KEY,
    WEIGHT_CAPACITY_KEY,
    ClusterState,
)
from blockfed.server.coordinator.rules.weight_capacity import WeightCapacity
from blockfed.server.coordinator.state.settings import apply_change

# These apply even from a ledger above the restored version.
REVOKING_COMMANDS = frozenset(
    {RENEWAL_COMMAND, "site revoke", "node revoke", "operator revoke", "revocations repeat"}
)
# Each commits a version, so one that no restored ledger has is lost.
VERSION_COMMANDS = frozenset({EXTEND_COMMAND, "version rollback"})
# They have no effect on a cluster that starts paused.
IGNORED_COMMANDS = frozenset(
    {"round pause", "round resume", "round close", "certificate self-renew"}
    | {"operator refresh"}  # the operator's next command repeats it
)
MAX_REPORTED_CHARACTERS = 500  # of one action's arguments

logger = logging.getLogger(__name__)


def describe_action(action: Action) -> str:
    created_at = datetime.fromtimestamp(action.created_at, UTC).isoformat("T", "seconds")
    return f"`{action.command}` by {action.actor} at {created_at}"


def format_arguments(action: Action) -> str:
    return json.dumps(action.arguments)[:MAX_REPORTED_CHARACTERS]


class ActionReplay:
    """The state and the sites of a snapshot, as later actions change them."""

    def __init__(
        self, layout: Layout, snapshot: Snapshot, survivor_directory: Path | None = None
    ) -> None:
        self.state = ClusterState.decode(snapshot.values[STATE_KEY])
        site_values = (v for key, v in snapshot.values.items() if key.startswith(SITE_PREFIX))
        self.sites = {site.name: site for site in map(SiteRecord.decode, site_values)}
        self.changed_values: dict[str, str] = {}  # by other key in etcd
        self.code = CodeReplay(snapshot.values, survivor_directory)
        self._layout = layout
        self._seen_actions = {action.encode() for action in snapshot.actions}

    def repeat_history(self, source: RestoreSource) -> None:
        """Repeat every action up to `source.latest`, and the revocations of later ledgers."""
        for number in range(self.state.latest.number + 1, source.latest.number + 1):
            if (record := source.read_version(number)) is None:
                logger.warning("any actions in the ledger of version %d are not repeated", number)
                continue
            # Each attempt of `model extend` is logged, but its settings apply only at its commit.
            attempts = [a for a in record.ledger.actions if a.command == EXTEND_COMMAND]
            actions = record.ledger.actions
            self.repeat_actions(a for a in actions if a.command not in VERSION_COMMANDS)
            if record.manifest.new_extension and attempts:
                values: Any = attempts[-1].arguments["values"]
                self.state = apply_change(self._layout, self.state, values)
                if attempts[1:]:  # a leader of 0.3.0 did not log a return to an earlier attempt
                    message = "version %d had several attempts of `%s`; check `config show`"
                    logger.warning(message, number, EXTEND_COMMAND)
            self.state = self.state.apply_commit(
                record.id, record.manifest, record.manifest.created_at
            )
        for record in source.read_later_records():
            self.repeat_actions(record.ledger.actions, is_restored=False)

    def repeat_actions(self, actions: Iterable[Action], *, is_restored: bool = True) -> None:
        for action in actions:
            if action.encode() in self._seen_actions or action.command in IGNORED_COMMANDS:
                continue
            self._seen_actions.add(action.encode())
            may_apply = is_restored or action.command in REVOKING_COMMANDS
            if not (may_apply and self._apply_action(action)):
                message = "`%s` by %s is lost, so repeat it if it still applies: %s"
                logger.warning(message, action.command, action.actor, format_arguments(action))

    def _apply_action(self, action: Action) -> bool:
        """Return False for a command that lacks a credential, is unknown or no longer applies."""
        arguments: dict[str, Any] = action.arguments
        command, state = action.command, self.state
        if command == RENEWAL_COMMAND:
            state = state.add_key_replacement(**arguments, now=0)  # the next renewal prunes
        elif command in ("version name", "version unname"):
            state = state.set_version_name(**arguments)
        elif command == "config set":
            try:
                state = apply_change(self._layout, state, arguments["values"])
            except RequestError:  # it is valid only after a change in a lost ledger
                return False
        elif command in ("version pin", "version unpin"):
            numbers = set(state.pinned_versions) - {arguments["number"]}
            numbers.update([arguments["number"]] if command == "version pin" else [])
            state = state.replace(pinned_versions=tuple(sorted(numbers)))
        elif command in REVOKING_COMMANDS:
            credential_ids = {*state.revoked_credentials, *self._revoke_sites(command, arguments)}
            state = state.replace(revoked_credentials=tuple(sorted(credential_ids)))
        elif command == "site update" and (site := self.sites.get(arguments["name"])):
            new_site = SiteRecord.model_validate(site.model_dump() | arguments)
            new_site = new_site.record_removals(site.modalities, state.latest.number)
            self.sites[site.name] = new_site
        elif command == "node announce":
            replicas = Announcement.model_validate(arguments).replicas
            state = state.replace(announcement=state.announcement.replace(replicas=replicas))
        elif command in ("restore", "version accept-loss"):
            state = state.mark_lost_versions(arguments["highest_number"])
        elif command in (FINISH_COMMAND, RESUME_COMMAND):
            state = state.set_finished(command == FINISH_COMMAND)
        elif command == EVALUATE_COMMAND:
            request = RequestedEvaluation.model_validate(arguments)
            state = state.replace(evaluation_changes=state.evaluation_changes.add_request(request))
        elif command == EXCLUDE_COMMAND:
            change = ExclusionChange.model_validate(arguments)
            changes = state.evaluation_changes.set_excluded(change.exclusion, change.is_excluded)
            state = state.replace(evaluation_changes=changes)
        elif command == named_operators.ADD_COMMAND:
            state = state.set_operator(OperatorRecord.decode(json.dumps(arguments)))
        elif command in CODE_COMMANDS and (new_state := self.code.apply_action(state, action)):
            state = new_state
        elif command == CAPACITY_COMMAND:
            capacity = WeightCapacity(value=arguments["weight_capacity"])
            self.changed_values[WEIGHT_CAPACITY_KEY] = capacity.model_dump_json()
        elif command == FEATURE_LEVEL_COMMAND:
            state = state.raise_feature_level(arguments["level"])
        else:
            return False
        self.state = state
        return True

    def _revoke_sites(self, command: str, arguments: dict[str, Any]) -> list[str]:
        """Mark the sites that `command` names as revoked. Returns every revoked credential ID."""
        if command != "site revoke":
            return list(arguments.get("credential_ids") or [arguments["credential_id"]])
        names = arguments.get("names") or [arguments["name"]]
        for name in set(names) - self.sites.keys():  # a roster would invite an unknown name
            credential_id = generate_credential_id()  # the lost one belongs to no site anymore
            self.sites[name] = SiteRecord(name=name, credential_id=credential_id, modalities=())
        self.sites |= {name: self.sites[name].replace(state=SiteState.REVOKED) for name in names}
        return [self.sites[name].credential_id for name in names]

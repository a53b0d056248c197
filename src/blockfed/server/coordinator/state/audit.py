"""The audit log: operator actions, stored in etcd until the next ledger includes them."""

import time
from collections.abc import Iterable

from pydantic_core import to_jsonable_python

from blockfed.model.ledger import Action, Ledger
from blockfed.model.version import VersionRecord
from blockfed.protocol.rpc import Peer


def build_action(actor: Peer, command: str, **arguments: object) -> Action:
    """Describe what `actor` does now. `arguments` are stored forever, so never pass a secret."""
    return Action(
        created_at=time.time(),
        actor=f"{actor.role}/{actor.name}",
        command=command,
        arguments=to_jsonable_python(arguments, inf_nan_mode="strings"),
    )


def list_new_actions(parent: Ledger, actions: Iterable[Action]) -> list[Action]:
    """Return the `actions` that neither `parent` nor an earlier ledger holds, in order."""
    new_actions = (action for action in actions if action.sequence >= parent.action_count)
    return sorted(new_actions, key=lambda action: action.sequence)


def append_actions(ledger: Ledger, parent: VersionRecord, actions: Iterable[Action]) -> Ledger:
    """Return `ledger` with `actions`, continuing the audit log of `parent`."""
    actions, previous = tuple(actions), parent.ledger
    return ledger.replace(
        actions=actions,
        action_count=previous.action_count + len(actions),
        previous_action_version=(
            parent.manifest.number if previous.actions else previous.previous_action_version
        ),
    )

"""The audit log: operator actions, stored in etcd until the next ledger includes them."""

import json
import time
from collections.abc import Iterable

from pydantic_core import to_jsonable_python

from blockfed.model.hyperparameters import list_unreadable_keys
from blockfed.model.ledger import Action, Ledger
from blockfed.model.record import Record
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer


def build_action(actor: Peer, command: str, **arguments: object) -> Action:
    """Describe what `actor` does now. `arguments` are stored forever, so never pass a secret."""
    return Action(
        created_at=time.time(),
        actor=f"{actor.role}/{actor.name}",
        command=command,
        arguments=to_jsonable_python(arguments, inf_nan_mode="strings"),
    )


def decode_action(content: bytes) -> Action:
    """A value that `ClusterState.decode` removes as unreadable stays in the log as text."""
    document = json.loads(content)
    arguments = document["arguments"]
    if keys := list_unreadable_keys(values := arguments.get("values", {})):
        arguments["unreadable_values"] = {key: json.dumps(values[key]) for key in keys}
        values |= dict.fromkeys(keys)
    return Action.model_validate(document)


def check_readable(record: Record, command: str) -> None:
    """Raise unless `record` can be decoded. A stored one that cannot would end every term."""
    try:
        record.decode(record.encode())
    except ValueError as error:
        detail = f"`{command}` has a value that cannot be stored: {error!s:.200}"
        raise RequestError(ErrorCode.BAD_REQUEST, detail) from None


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

"""The endpoints that configure, inspect, verify and back up a running cluster."""

from typing import Annotated

from pydantic import Field, JsonValue

from blockfed.model.config import Settings
from blockfed.model.evaluation import EvaluationReport
from blockfed.model.ledger import Action
from blockfed.model.manifest import VersionId
from blockfed.model.record import Count, Digest, PositiveNumber, Record
from blockfed.protocol.rpc import Call, Empty, Role
from blockfed.protocol.sites import Label

MAX_ITEMS_PER_CHECK = 64
MAX_WEIGHT_CAPACITY = 2**54  # that of the largest roster with the largest weight limits


class PauseRequest(Record):
    is_paused: bool


class CapacityChange(Record):
    weight_capacity: Annotated[PositiveNumber, Field(le=MAX_WEIGHT_CAPACITY)]


class PinRequest(Record):
    number: Count
    is_pinned: bool


class NamingRequest(Record):
    name: Label
    number: Count | None  # None removes the name
    may_move: bool = False  # from another version


class SettingsChange(Record):
    # By key of federation.toml, such as `rounds.max_staleness`. None restores the default.
    values: Annotated[dict[Label, JsonValue], Field(min_length=1, max_length=100)]


class RecentActions(Record):
    latest: VersionId
    actions: tuple[Action, ...]  # those that the ledger of `latest` and earlier ones lack


class StoredItems(Record):
    """In a request: what to read from the disk. In its reply: what is missing or corrupt."""

    versions: Annotated[tuple[VersionId, ...], Field(max_length=MAX_ITEMS_PER_CHECK)] = ()
    chunk_digests: Annotated[tuple[Digest, ...], Field(max_length=MAX_ITEMS_PER_CHECK)] = ()


class Snapshot(Record):
    """What etcd holds apart from the open round and the current processes."""

    values: dict[str, str] = {}  # by key
    actions: tuple[Action, ...] = ()  # those that no committed ledger holds yet
    evaluations: tuple[EvaluationReport, ...] = ()  # likewise


_OPERATORS = {Role.OPERATOR}

# Served by the coordinator.
SET_PAUSED = Call("/v1/operator/pause", _OPERATORS, PauseRequest, Empty)
SET_WEIGHT_CAPACITY = Call("/v1/operator/capacity", _OPERATORS, CapacityChange, Empty)
SET_PINNED = Call("/v1/operator/pin", _OPERATORS, PinRequest, Empty)
SET_VERSION_NAME = Call("/v1/operator/name", _OPERATORS, NamingRequest, Empty)
CHANGE_SETTINGS = Call("/v1/operator/settings", _OPERATORS, SettingsChange, Settings)
GET_RECENT_ACTIONS = Call("/v1/operator/actions", _OPERATORS, Empty, RecentActions)
GET_SNAPSHOT = Call("/v1/operator/snapshot", _OPERATORS, Empty, Snapshot)
# Served by every replica.
CHECK_STORAGE = Call("/v1/operator/check", _OPERATORS, StoredItems, StoredItems)
GET_RESTORE_POINT = Call("/v1/replica/restore-point", {Role.REPLICA}, Empty, Snapshot)

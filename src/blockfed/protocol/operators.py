"""What an operator exchanges with the coordinator."""

from typing import Annotated

from blockfed.model.config import Settings
from blockfed.model.evaluation import ReportExclusion
from blockfed.model.ledger import BlockHealth
from blockfed.model.manifest import VersionId
from blockfed.model.operator_access import OperatorAccess
from blockfed.model.record import OMIT_IF_EMPTY, Count, Name, Record
from blockfed.model.rollbacks import RollbackIndex
from blockfed.model.version import VersionRecord
from blockfed.protocol.replicas import ReplicaStatus
from blockfed.protocol.rpc import Address, Call, Empty, Role
from blockfed.protocol.study import SiteError


class BlockStatus(Record):
    revision: int
    min_contributors: int
    contributor_count: int  # in the open round
    last_round: BlockHealth
    min_examples: int = 0  # 0: the block has no threshold
    example_count: int = 0  # in the open round, without the largest contributor's
    # By minimum that exceeds `min_examples`: the sites that declared it, in this or the last round.
    stricter_sites: Annotated[dict[int, tuple[str, ...]], OMIT_IF_EMPTY] = {}


class WorkerStatus(Record):
    address: Address
    machine: str
    release: str
    is_assigned: bool  # False while it is suspended or draining
    chunk_count: int
    staged_memory_bytes: int
    staged_disk_bytes: int
    region: str | None = None


class LostWorker(Record):
    """A worker node of which no process answers."""

    machine: str
    credential_id: str
    lost_at: float  # Unix time


class RegionStatus(Record):
    replica_names: tuple[str, ...]
    worker_count: int  # of the processes that own chunks
    accepted_update_count: int  # in the open round
    is_lost: bool  # it has had workers, and none of its groups accepts uploads
    has_replica_majority: bool  # so its loss would stop the federation


class ClusterStatus(Record):
    federation: str
    leader: str
    latest: VersionId
    retained_versions: tuple[int, ...]
    pinned_versions: tuple[int, ...] = ()
    version_names: dict[str, int] = {}
    best_versions: tuple[int, ...] = ()
    requested_versions: tuple[int, ...] = ()  # with an open request for an evaluation
    report_exclusions: tuple[ReportExclusion, ...] = ()
    rollbacks: RollbackIndex | None = None  # None until the leader has found every one
    seconds_to_deadline: float
    waiting_for: str | None = None  # what the commit waits for; None until the round is due
    overdue_seconds: float | None = None  # None unless the commit takes longer than it should
    is_paused: bool
    is_finished: bool = False
    finish_reason: str | None = None  # also while the final version is not yet committed
    site_errors: dict[str, SiteError] = {}  # by site that has not trained since
    is_sealed: bool = False  # with secure aggregation: the round commits even during a pause
    settings: Settings
    site_count: int
    update_counts: dict[str, int]  # in the open round, by state
    blocks: dict[str, BlockStatus]
    workers: tuple[WorkerStatus, ...]
    replicas: dict[str, ReplicaStatus | None]  # None: no answer
    lost_workers: dict[str, LostWorker] = {}  # by node name
    regions: dict[str, RegionStatus] = {}
    mask_nodes: dict[str, str | None] = {}  # by name: an error code, or None if it is available
    weight_capacity: float | None = None  # with secure aggregation, from the first masked update
    alerts: tuple[str, ...]
    alerts_by_topic: dict[str, list[str]] = {}  # the same alerts
    feature_level: int
    sites_by_release: dict[str, list[str]]  # "unknown": no request is recorded


class VersionNumber(Record):
    number: Count


class RollbackRequest(Record):
    number: Count  # the version to restore
    after: Count  # the latest version that the operator saw, which identifies a retry


class Progress(Record):
    number: int | None  # the resulting version; None: not done yet, so ask again


class OperatorRecord(Record):
    name: Name
    credential_id: str
    access: OperatorAccess
    authority_generation: Count = 0  # of its certificate, as last reported
    replicas_digest: Annotated[str, OMIT_IF_EMPTY] = ""  # likewise


class OperatorList(Record):
    operators: tuple[OperatorRecord, ...]  # without the revoked ones, ordered by name


_OPERATORS = {Role.OPERATOR}

ADD_OPERATOR = Call("/v1/operator/operators/add", _OPERATORS, OperatorRecord, Empty)
LIST_OPERATORS = Call("/v1/operator/operators/list", _OPERATORS, Empty, OperatorList)
GET_STATUS = Call("/v1/operator/status", {Role.OPERATOR, Role.REPLICA}, Empty, ClusterStatus)
GET_LATEST = Call("/v1/operator/latest", _OPERATORS, Empty, VersionId)
GET_RECORD = Call("/v1/operator/record", _OPERATORS, VersionNumber, VersionRecord)
CLOSE_ROUND = Call("/v1/operator/close", _OPERATORS, VersionNumber, Progress)
ROLL_BACK = Call("/v1/operator/rollback", _OPERATORS, RollbackRequest, Progress)

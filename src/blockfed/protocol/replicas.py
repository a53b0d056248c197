"""What replicas exchange with the coordinator and with each other."""

from functools import cached_property
from typing import Annotated

from pydantic import Field

from blockfed.model.capacity import MAX_RECORD_BYTES
from blockfed.model.manifest import VersionId
from blockfed.model.record import OMIT_IF_EMPTY, OMIT_IF_NONE, Digest, Name, PositiveCount, Record
from blockfed.model.version import VersionRecord
from blockfed.protocol.rpc import Call, Empty, Role
from blockfed.protocol.sites import ChunkIndexes, Routing, SequenceId
from blockfed.protocol.versioning import PROTOCOL_VERSION, RELEASE
from blockfed.protocol.workers import AccumulatorSource, LastBatchIds, WorkerInfo

RECONCILE_TIMEOUT_SECONDS = 2  # without a reconcile, a worker then registers with every replica


class VoteRequest(Record):
    sequence_id: Annotated[SequenceId, Field(alias="stamp")]
    record: VersionRecord
    routing: Routing | None  # where the new chunks are
    is_early: Annotated[bool, OMIT_IF_EMPTY] = False  # the vote is discarded, so nothing is reread
    # By region: the workers that have acknowledged `Distribute`.
    region_routings: Annotated[dict[str, Routing], OMIT_IF_EMPTY] = {}
    # With `Feature.VERIFIED_STEPS`: the chunks whose digest a second worker rebuilds from their
    # last step. The coordinator counts the vote only if that has succeeded for all of them.
    verified_indexes: Annotated[tuple[int, ...], OMIT_IF_EMPTY] = ()
    # With `Feature.LATE_RESIDUALS`: those whose residual that worker holds, so the vote omits it.
    late_residual_indexes: Annotated[tuple[int, ...], OMIT_IF_EMPTY] = ()

    def encode(self) -> bytes:
        """Every replica and every poll get the same message, which may take a second to encode."""
        return self._content

    @cached_property
    def _content(self) -> bytes:
        return super().encode()


class Vote(Record):
    """States that the candidate is synced on this replica's disk."""

    # The replica's process, as registered in etcd. None: still copying; ask again.
    incarnation_id: str | None


class CopyResults(Record):
    """With `Feature.STREAMED_RESULTS`: a finalization has started. The reply precedes the copy."""

    sequence_id: SequenceId  # of its `Finalize`
    number: int  # of the candidate
    sources: tuple[AccumulatorSource, ...]  # the chunks that a second worker will verify


class StoreResiduals(Record):
    """With `Feature.LATE_RESIDUALS`: copy the residuals of a committed version. It is polled."""

    sequence_id: SequenceId
    version: VersionId
    workers: tuple[WorkerInfo, ...]  # those that may hold some


class ResidualReport(Record):
    missing_digests: tuple[Digest, ...]  # the others are synced
    failed_worker_ids: tuple[str, ...]  # of the workers that did not send all that they hold


class ResidualReply(Record):
    report: ResidualReport | None  # None: still copying; ask again


class ChainRequest(Record):
    newest: VersionId
    max_count: PositiveCount


class Chain(Record):
    records: tuple[VersionRecord, ...]  # the requested version, then some of its ancestors


class AncestorList(Record):
    digests: str  # concatenated, oldest first; the last is that of the requested version's parent


class WorkerProbe(Record):
    """Asks for any worker's accumulators of `last_batch_ids`, or else chunks of `persisted_id`."""

    sequence_id: Annotated[SequenceId, Field(alias="stamp")]
    workers: tuple[WorkerInfo, ...]  # the follower adds those that try to register with it
    feature_level: int  # no leader admits a worker below it
    last_batch_ids: Annotated[LastBatchIds, Field(alias="heads")]
    persisted_id: SequenceId | None


class ProbeReply(ChunkIndexes):
    group_names: tuple[str, ...] = ()  # of the workers that answered


class ConnectionReport(Record):
    connected_names: tuple[str, ...]  # of replicas; only the caller, if it accepted a connection


class ReplicaHealth(Record):
    region: Name | None
    sync_seconds: float  # of its last or its pending probe
    can_vote: bool  # it has a quorum and a working disk
    round_trip_seconds: dict[str, float]  # by the name of each replica that it reaches


class ReplicaProbe(Record):
    padding: str = ""  # which the reply repeats, so that both need large packets
    measures_sync: bool = False  # before the reply


class ReplicaProbeReply(Record):
    health: ReplicaHealth
    is_relaying: bool  # a site has recently asked this replica for a relay
    padding: str


class ReplicaStatus(Record):
    name: str
    stored_version: int | None  # the latest version whose chunks are all on its disk
    is_caught_up: bool
    free_disk_bytes: int
    total_disk_bytes: int
    leader: str | None  # as this replica sees it; None without a quorum
    latest_version: int | None  # as last read from etcd
    etcd_state: str | None  # of its own member; None with an external etcd
    corrupt_chunk_count: int  # found since the process started
    alerts: tuple[str, ...]
    is_term_starting: bool = False  # it is the leader, but does not serve yet
    is_ahead_of_etcd: bool = False  # its disk has a version above `latest_version`
    has_disk_alert: bool = False
    region: Annotated[Name | None, OMIT_IF_NONE] = None
    release: str = RELEASE  # of the replica, which builds this record
    protocol_version: int = PROTOCOL_VERSION

    def list_faults(self) -> list[str]:
        """Return why this replica could not replace another one now. Empty: it is healthy."""
        faults = list(self.alerts)
        if self.leader is None:
            faults.append("no quorum")
        if self.is_term_starting:
            faults.append("it leads, but does not serve yet; see its log")
        if self.etcd_state not in (None, "running"):
            faults.append(f"etcd: {self.etcd_state}")
        if not self.is_caught_up:
            faults.append("catching up")
        return faults


_REPLICAS = {Role.REPLICA}

VOTE = Call("/v1/replica/vote", _REPLICAS, VoteRequest, Vote, max_request_bytes=MAX_RECORD_BYTES)
COPY_RESULTS = Call(
    "/v1/replica/copy-results", _REPLICAS, CopyResults, Empty, max_request_bytes=MAX_RECORD_BYTES
)
STORE_RESIDUALS = Call(
    "/v1/replica/store-residuals",
    _REPLICAS,
    StoreResiduals,
    ResidualReply,
    max_request_bytes=MAX_RECORD_BYTES,
)
READ_CHAIN = Call("/v1/replica/chain", _REPLICAS, ChainRequest, Chain)
LIST_ANCESTORS = Call("/v1/replica/ancestors", _REPLICAS, ChainRequest, AncestorList)
PROBE_WORKERS = Call(
    "/v1/replica/probe-workers",
    _REPLICAS,
    WorkerProbe,
    ProbeReply,
    max_request_bytes=MAX_RECORD_BYTES,
)
# The leader asks a follower to open new connections to the replicas.
PROBE_CONNECTIONS = Call("/v1/replica/probe-connections", _REPLICAS, Empty, ConnectionReport)
# From protocol version 6. An older replica refuses it, and so has no row in the caller's table.
PROBE_REPLICA = Call(
    "/v1/replica/probe", _REPLICAS, ReplicaProbe, ReplicaProbeReply, is_served_without_quorum=True
)
GET_REPLICA_STATUS = Call("/v1/replica/status", {Role.REPLICA, Role.OPERATOR}, Empty, ReplicaStatus)

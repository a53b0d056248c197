"""What workers exchange with the coordinator and with each other."""

from functools import cached_property
from typing import Annotated, NamedTuple, TypeVar

from pydantic import Field

from blockfed.model.capacity import MAX_RECORD_BYTES
from blockfed.model.codec import Encoding
from blockfed.model.config import OptimizerSettings
from blockfed.model.manifest import StoredChunk, StoredStep
from blockfed.model.record import (
    EMPTY_DICT,
    OMIT_IF_EMPTY,
    OMIT_IF_NONE,
    Digest,
    Name,
    PositiveNumber,
    Record,
)
from blockfed.model.schema import SchemaExtension, TensorKind
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.protocol.rpc import Address, Call, Download, Empty, Reply, Role, Upload
from blockfed.protocol.sites import ChunkIndexes, Grant, Routing, SequenceId
from blockfed.protocol.versioning import UNVERSIONED_PROTOCOL, UNVERSIONED_RELEASE
from blockfed.protocol.witnesses import Attestation

# By block: the last recorded batch that contributed to it. A block without one is absent.
LastBatchIds = dict[str, SequenceId]

MIN_PROBE_BYTES = 64 << 10  # several packets of any path's largest size
MAX_PROBE_BYTES = 32 << 20


class WorkerInfo(Record):
    worker_id: str  # new at each process start, because a restart loses all state
    address: Address
    machine: str  # workers that can fail together
    memory_bytes: int  # staging budgets
    disk_bytes: int
    weight: PositiveNumber = 1  # its relative share of the load, until its speed is measured
    credential_id: str = ""  # set by the coordinator, from the certificate that registered it
    release: str = UNVERSIONED_RELEASE  # likewise, from that request
    protocol_version: int = UNVERSIONED_PROTOCOL
    # A subgroup divides a region's workers into several placements.
    region: Annotated[Name | None, OMIT_IF_NONE] = None
    subgroup: Annotated[Name | None, OMIT_IF_NONE] = None

    @property
    def group_name(self) -> str:
        name = self.region or DEFAULT_GROUP_NAME
        return f"{name}/{self.subgroup}" if self.subgroup else name


class Command(Record):
    sequence_id: Annotated[SequenceId, Field(alias="stamp")]
    worker_id: str


class Reconcile(Command):
    """What must be kept. A worker deletes the rest of what was created before `sequence_id`."""

    last_batch_ids: Annotated[LastBatchIds, Field(alias="heads")]
    open_batch_id: SequenceId | None
    live_upload_ids: tuple[SequenceId, ...] | None  # None: keep all, and report their grants
    persisted_ids: tuple[SequenceId, ...] = ()
    grant_key: str
    revoked_credentials: tuple[str, ...]
    is_needed: bool  # False: a draining worker may exit
    attestation: Attestation
    is_closing: bool = False  # throttle readers
    # After a restore or an accepted loss: the ID of the list
    # of the sites' and named operators' credentials. The list is sent until it reports that ID.
    reader_list_id: Annotated[SequenceId | None, OMIT_IF_NONE] = None
    reader_credentials: Annotated[tuple[str, ...] | None, OMIT_IF_NONE] = None

    @cached_property
    def persisted_id_set(self) -> frozenset[SequenceId]:
        return frozenset(self.persisted_ids)


class Ingress(Record):
    """Counters of the streams that a worker has received since its start."""

    seconds: float  # of its monotonic clock
    received_bytes: int
    stream_seconds: float  # the sum of their durations
    open_stream_count: int


class WorkerReport(Record):
    is_draining: bool
    active_upload_ids: tuple[SequenceId, ...]  # those with progress since the last report
    grants: tuple[Grant, ...]
    ingest_bytes_per_second: float  # since the last report
    cpu_utilization: float = 0  # likewise; 1 is one core
    served_bytes: int = 0  # of the chunks that sites have received since the last report
    staged_memory_bytes: int
    staged_disk_bytes: int
    is_disk_usable: bool = True  # for staging
    disk_alert: str | None = None
    machine_memory_bytes: Annotated[int, OMIT_IF_EMPTY] = 0  # 0: unknown
    pending_disk_accesses: int = 0  # for persisted updates
    unreachable_mirror_id: Annotated[str, OMIT_IF_EMPTY] = ""  # found since the last report
    reader_list_id: Annotated[SequenceId | None, OMIT_IF_NONE] = None
    ingress: Ingress | None = None


class ProbePeer(Record):
    """Asks a worker to call `target`, and then to send it up to `max_bytes` for one timeout."""

    target: WorkerInfo
    max_bytes: Annotated[int, Field(ge=0, le=MAX_PROBE_BYTES)]
    timeout_seconds: PositiveNumber  # without progress
    max_seconds: PositiveNumber  # of the whole probe


class ProbeResult(Record):
    is_answered: bool
    bytes_per_second: float = 0


class ListAccumulators(Command):
    last_batch_ids: Annotated[LastBatchIds, Field(alias="heads")]


class ReadAccumulators(ListAccumulators):
    chunk_indexes: tuple[int, ...]


class AccumulatorSource(Record):
    worker: WorkerInfo
    chunk_indexes: tuple[int, ...]
    # From `Feature.PEER_PROBES`: the replica through which to connect, because the link is cut.
    relay_name: Annotated[str | None, OMIT_IF_NONE] = None


class ShardDigests(Record):
    owner: Address
    digests: dict[int, Digest]  # of the values in the latest version, by chunk index


class Assign(Command):
    """Sets the worker's shard. The sequence ID becomes the ID of the assignment."""

    owned_chunks: dict[int, StoredChunk]  # their content in the latest version, by chunk index
    backup: WorkerInfo | None
    mirror: WorkerInfo | None  # receives the second copy of each persisted chunk
    last_batch_ids: Annotated[LastBatchIds, Field(alias="heads")]
    sources: tuple[AccumulatorSource, ...]  # accumulators to copy before replying
    extensions: Annotated[tuple[SchemaExtension, ...], OMIT_IF_EMPTY] = ()
    local_replica_names: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()  # in the worker's region
    # With `Feature.VERIFIED_STEPS`: the shards whose steps the worker verifies.
    verified_shards: Annotated[tuple[ShardDigests, ...], OMIT_IF_EMPTY] = ()


class ShardCommand(Command):
    assignment_id: SequenceId


class Prepare(ShardCommand):
    upload_ids: tuple[SequenceId, ...]
    # For each upload: the worker's chunks that count elsewhere, and others' that count at it.
    delegated_indexes: Annotated[tuple[tuple[int, ...], ...], OMIT_IF_EMPTY] = ()
    # For each upload: the probable factor on its example counts. Only a hint.
    weight_factors: Annotated[tuple[float, ...], OMIT_IF_EMPTY] = ()


class StagedSummary(Record):
    """One worker's part of an upload."""

    chunk_count: int = 0
    checksum: int = 0
    squared_norms: dict[str, float] = EMPTY_DICT  # of the parameter chunks, by block
    squared_buffer_norms: dict[str, float] = EMPTY_DICT
    non_finite_chunk_index: int | None = None
    range_fault: str | None = None
    foreign_indexes: tuple[int, ...] = ()  # of the staged chunks that other workers own
    summed_indexes: tuple[int, ...] = ()  # of the chunks that `Compact` has replaced
    group_id: SequenceId | None = None  # of that command


class PrepareReply(Record):
    summaries: tuple[StagedSummary, ...]  # in the order of `upload_ids`


class FoldMember(Record):
    upload_id: SequenceId
    weights: dict[str, float]  # by block
    buffer_only_blocks: tuple[str, ...] = ()
    # By chunk index: the ID of the worker whose staged copy counts, if that is not the owner.
    delegates: Annotated[dict[int, str], OMIT_IF_EMPTY] = EMPTY_DICT


class Compact(ShardCommand):
    """Replaces the members' staged chunks with their weighted sums. Idempotent."""

    group_id: SequenceId
    members: tuple[FoldMember, ...]
    # With `Feature.EARLY_SUMS`: replace nothing, and add the members to the cached running sums.
    keeps_payloads: Annotated[bool, OMIT_IF_EMPTY] = False


class Fold(ShardCommand):
    """Creates the accumulators of a batch. The sequence ID is the ID of the batch."""

    parents: LastBatchIds
    members: tuple[FoldMember, ...]
    delegates: Annotated[tuple[WorkerInfo, ...], OMIT_IF_EMPTY] = ()  # those that `members` name
    has_wide_sums: bool = False  # with secure aggregation
    # With `Feature.CLOSING_BATCH`. The same command without it then only sends the backup.
    skips_backup: Annotated[bool, OMIT_IF_EMPTY] = False


class ReadPartialSums(ShardCommand):
    """Asks a delegate for the weighted sum of its copies of each chunk."""

    members: tuple[FoldMember, ...]
    # With `Feature.DELEGATED_TERMS`: a chunk may instead have one frame with an encoding for each
    # of its members, in their order, if that takes fewer bytes.
    accepts_terms: Annotated[bool, OMIT_IF_EMPTY] = False

    def list_chunk_indexes(self) -> list[int]:
        entries = (entry for member in self.members for entry in member.delegates.items())
        return sorted({index for index, worker_id in entries if worker_id == self.worker_id})


class Unmasking(Record):
    round_number: int  # as sealed by the mask service
    scales: dict[TensorKind, float]


class RemoteSums(Record):
    """Another group's accumulators, which a worker adds to its own but never stores."""

    last_batch_ids: LastBatchIds
    sources: tuple[AccumulatorSource, ...]


class Finalize(ShardCommand):
    owned_chunks: dict[int, StoredChunk]
    last_batch_ids: Annotated[LastBatchIds, Field(alias="heads")]
    total_weights: dict[str, float]  # by block; only the blocks that advance
    parameter_weights: dict[str, float]  # likewise, for the blocks whose parameters advance
    step_encoding: Encoding | None = None  # of the parameters; None: the schema's
    unmasking: Annotated[Unmasking | None, OMIT_IF_EMPTY] = None
    optimizers: Annotated[dict[str, OptimizerSettings], OMIT_IF_EMPTY] = {}  # as in `Settings`
    # The owned chunks that this worker finalizes. None: all.
    root_indexes: Annotated[tuple[int, ...] | None, OMIT_IF_NONE] = None
    remote_sums: Annotated[tuple[RemoteSums, ...], OMIT_IF_EMPTY] = ()
    # With `Feature.VERIFIED_STEPS`: the last vote failed, so no cached result or input is trusted.
    is_retry: Annotated[bool, OMIT_IF_EMPTY] = False
    # With `Feature.LATE_RESIDUALS`: the candidate's, under which the worker holds its residuals.
    number: Annotated[int | None, OMIT_IF_NONE] = None


class FinalizeReply(Record):
    new_chunks: dict[int, StoredChunk]
    squared_step_norms: dict[str, float]
    non_finite_blocks: tuple[str, ...]
    undecodable_blocks: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()  # their sums are invalid


class ReadResults(Command):
    """With `Feature.STREAMED_RESULTS`: what the `Finalize` with this sequence ID computes.

    Each payload follows a frame with its `ResultHeader`. Results of earlier commands are omitted.
    """

    chunk_indexes: tuple[int, ...]


class ResultHeader(Record):
    digest: Digest  # of a chunk's new values or optimizer state
    step: StoredStep | None  # the payload, which leads to them; None: they are the payload


class NewStep(NamedTuple):
    chunk_index: int
    owner_index: int
    step: StoredStep
    digest: Digest  # of its result
    residual_digest: Digest | None  # with `Feature.LATE_RESIDUALS`: one that the worker must hold


class VerifySteps(Command):
    """With `Feature.VERIFIED_STEPS`. The reply lists the chunks whose step is wrong."""

    owners: dict[int, WorkerInfo]  # by `NewStep.owner_index`
    steps: tuple[NewStep, ...]
    number: int  # of the candidate
    has_stored_parent: bool  # a majority of the replicas has the residuals of its parent


class ReadResiduals(Command):
    """With `Feature.LATE_RESIDUALS`. The reply has those of `digests` that the worker holds."""

    number: int  # of their version
    digests: tuple[Digest, ...]
    includes_copies: bool  # of the residuals that other workers computed


class Distribute(ShardCommand):
    """Pins a candidate's chunks that other groups computed. The reply precedes their download."""

    new_chunks: dict[int, StoredChunk]  # by the index of an owned chunk
    root_routing: Routing


class MeasureAgreement(Command):
    """See journal/agreement.md."""

    update_ids: dict[str, str]  # of one version, by site


class ChunkCosines(Record):
    """The cosine of each update's sample with the sum of the others' normalized samples."""

    block: str
    sites: list[str]
    cosines: list[float]


class Cosines(Record):
    chunks: list[ChunkCosines]


AnyCommand = TypeVar("AnyCommand", bound=Command)


def define_command(
    name: str, request_type: type[AnyCommand], reply_type: type[Reply]
) -> Call[AnyCommand, Reply]:
    path = f"/v1/worker/{name}"
    # One worker may own every chunk of a manifest.
    return Call(path, {Role.REPLICA}, request_type, reply_type, max_request_bytes=MAX_RECORD_BYTES)


# Served by the coordinator.
REGISTER_WORKER = Call("/v1/workers/register", {Role.WORKER}, WorkerInfo, Empty)
# Served by workers, for the coordinator.
RECONCILE = define_command("reconcile", Reconcile, WorkerReport)
LIST_ACCUMULATORS = define_command("inventory", ListAccumulators, ChunkIndexes)
ASSIGN = define_command("assign", Assign, Empty)
PREPARE = define_command("prepare", Prepare, PrepareReply)
COMPACT = define_command("compact", Compact, Empty)
FOLD = define_command("fold", Fold, Empty)
FINALIZE = define_command("finalize", Finalize, FinalizeReply)
VERIFY_STEPS = define_command("verify-steps", VerifySteps, ChunkIndexes)
DISTRIBUTE = define_command("distribute", Distribute, Empty)
MEASURE_AGREEMENT = define_command("agreement", MeasureAgreement, Cosines)
PROBE_PEER = Call("/v1/worker/probe-peer", {Role.REPLICA}, ProbePeer, ProbeResult)
# Served by workers, for replicas.
READ_RESULTS = Download(
    "/v1/results/get", {Role.REPLICA}, ReadResults, max_request_bytes=MAX_RECORD_BYTES
)
READ_RESIDUALS = Download(
    "/v1/residuals/get", {Role.REPLICA}, ReadResiduals, max_request_bytes=MAX_RECORD_BYTES
)
# Served by workers, for other workers.
RECEIVE_PROBE = Upload("/v1/probes/put", {Role.WORKER}, Empty, Empty)
BACK_UP_ACCUMULATORS = Upload("/v1/accumulators/put", {Role.WORKER}, Command, Empty)
READ_PARTIAL_SUMS = Download(
    "/v1/partial-sums/get", {Role.WORKER}, ReadPartialSums, max_request_bytes=MAX_RECORD_BYTES
)
READ_ACCUMULATORS = Download("/v1/accumulators/get", {Role.WORKER}, ReadAccumulators)

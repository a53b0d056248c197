"""The events of a history.

The events of one actor are ordered by their position in the history. Times order the events of
different actors, and only if they were read from the same clock, so skew cannot cause a violation.
"""

from typing import Annotated, Literal

from pydantic import ConfigDict, Field

from blockfed.model.evaluation import MetricSummary
from blockfed.model.record import Record
from blockfed.protocol.errors import RefusalReason

OPERATOR = "operator"  # the actor of exports, rollbacks and faults
OBSERVER = "observer"  # an enrolled site that fetches every version and submits nothing
READER = "reader"  # an enrolled site that fetches each version by number, again and again


class BaseEvent(Record):
    actor: str
    clock: str = ""  # names a monotonic clock, such as one boot of one machine
    started_at: float = 0
    finished_at: float = 0

    def precedes(self, other: "BaseEvent") -> bool:
        """Return whether this event is known to have ended before `other` began."""
        return self.clock == other.clock and self.finished_at < other.started_at

    def contains(self, other: "BaseEvent") -> bool:
        return (
            self.clock == other.clock
            and self.started_at < other.started_at
            and other.finished_at < self.finished_at
        )


class Submit(BaseEvent):
    """A site is about to send an update for the first time."""

    kind: Literal["submit"] = "submit"
    sequence: int  # unique per site, below 65,536
    base_version: int
    example_counts: dict[str, int]
    buffer_only_blocks: frozenset[str] = frozenset()
    defect: RefusalReason | None = None  # the reason for which the content must be refused
    outbox: str = ""  # tells apart the copies of one site's directory


class Store(BaseEvent):
    """An update is encoded, and is in an outbox."""

    kind: Literal["store"] = "store"
    sequence: int


class Accept(BaseEvent):
    kind: Literal["accept"] = "accept"
    sequence: int


class Persist(BaseEvent):
    """The cluster has confirmed that an update is on the workers' disks, or is final."""

    kind: Literal["persist"] = "persist"
    sequence: int


class Retry(BaseEvent):
    """A site is about to submit the content of an earlier update again."""

    kind: Literal["retry"] = "retry"
    sequence: int


class Disconnect(BaseEvent):
    """The client of `site` is closed or killed until its next `Resume`, or paused meanwhile."""

    kind: Literal["disconnect"] = "disconnect"
    site: str
    is_pause: bool = False


class Resume(BaseEvent):
    """A new client has taken over an update whose first client was closed or killed."""

    kind: Literal["resume"] = "resume"
    sequence: int


class Outcome(BaseEvent):
    """A site learned a final outcome: a version number, or a reason for refusal."""

    kind: Literal["outcome"] = "outcome"
    sequence: int
    version_number: int | None = None
    counted_blocks: frozenset[str] = frozenset()
    held_blocks: frozenset[str] = frozenset()
    blocks_below_threshold: frozenset[str] = frozenset()
    refusal_reason: RefusalReason | None = None

    def describe(self) -> str:
        if self.refusal_reason is not None:
            return f"refused as {self.refusal_reason}"
        blocks = f"counted {sorted(self.counted_blocks)}, held {sorted(self.held_blocks)}"
        return f"committed in version {self.version_number} ({blocks})"


class Exit(BaseEvent):
    """A site closed its client with an accepted update, and stays offline until that is stale."""

    kind: Literal["exit"] = "exit"
    sequence: int
    is_persisted: bool  # the client logged no warning to the contrary


class Steps(BaseEvent):
    """A continuous site is about to take one round's steps."""

    kind: Literal["steps"] = "steps"
    first_index: int


class ConnectionLimit(BaseEvent):
    """A site's client has confirmed a limit on its connections."""

    kind: Literal["connection_limit"] = "connection_limit"
    actual_limit: int | None  # that its proxy enforces


class Report(BaseEvent):
    """A site is about to send an evaluation, or has received the acknowledgement."""

    kind: Literal["report"] = "report"
    number: int
    metric: str
    value: float
    example_count: int  # a power of two that is unique to the site
    is_acknowledged: bool = False


class Summary(BaseEvent):
    """The evaluations of a version, as the operator read them after the last report."""

    kind: Literal["summary"] = "summary"
    number: int
    metrics: dict[str, MetricSummary]


class BlockObservation(Record):
    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")

    revision: int
    digest: str  # of the tensor values, computed by the recorder
    has_initial_constants: bool = True
    is_finite: bool = True
    patterns: bytes | None = None  # float32: the first repetition of each chunk's pattern
    spread: float = 0  # the largest difference between two repetitions in one chunk


class Fetch(BaseEvent):
    model_config = BlockObservation.model_config

    kind: Literal["fetch"] = "fetch"
    number: int
    blocks: dict[str, BlockObservation]
    is_latest: bool = False  # the request was for the latest version
    site_blocks_only: bool = False
    steps: bytes | None = None  # the continuous sites' tensor, from `Probe.encode_steps`
    unheld_steps: bytes | None = None  # likewise, of the block that needs one contributor


class LatestRead(BaseEvent):
    """A linearizable read of the latest version number, or a commit that a request caused."""

    kind: Literal["latest_read"] = "latest_read"
    number: int
    replica: str | None = None  # set if the request went to this replica only
    is_final: bool = False  # all sites had stopped, after waiting for their outcomes


class Threshold(BaseEvent):
    """From version `number` on, `block` needs `min_examples` beside its largest contributor's."""

    kind: Literal["threshold"] = "threshold"
    block: str
    number: int
    min_examples: int


class SealedLoss(BaseEvent):
    """The round of version `number` lost its accumulators after the seal, which may hold blocks."""

    kind: Literal["sealed_loss"] = "sealed_loss"
    number: int
    blocks: frozenset[str]  # those of the updates that were not resent
    # A ledger's claim needs evidence from the sites. A simulation sees the store's transactions.
    is_from_ledger: bool = False


class ResidualLoss(BaseEvent):
    """The ledger of version `number` states that these chunks lost their parent's residual."""

    kind: Literal["residual_loss"] = "residual_loss"
    number: int
    chunks: frozenset[tuple[str, int]]  # each a block, and a position among its parameter chunks
    # A simulation has checked the faults of their workers. Otherwise `Fault` events must show them.
    is_audited: bool = False


class Pause(BaseEvent):
    """For the whole interval the rounds were paused. Only a round that was sealed may commit."""

    kind: Literal["pause"] = "pause"
    number: int  # of that round, or else of the latest version at the start


class Quarantine(BaseEvent):
    """The operator quarantined `site`, or undid that."""

    kind: Literal["quarantine"] = "quarantine"
    site: str
    is_quarantined: bool


class Finish(BaseEvent):
    """The operator was told that the study finished with version `number`."""

    kind: Literal["finish"] = "finish"
    number: int


class Rollback(BaseEvent):
    kind: Literal["rollback"] = "rollback"
    target: int
    number: int | None = None  # the new version; None if the request's result is unknown


class Extension(BaseEvent):
    """Version `number` appended `blocks` to the model."""

    kind: Literal["extension"] = "extension"
    number: int
    blocks: frozenset[str]


class Isolation(BaseEvent):
    """For the whole interval, none of `replicas` could communicate with a majority."""

    kind: Literal["isolation"] = "isolation"
    replicas: frozenset[str]
    min_version_count: int = 0  # of new versions that the other replicas must commit meanwhile


class DiskAudit(BaseEvent):
    """The replicas whose disks held, or had held before a fault, all of an acknowledged version."""

    kind: Literal["disk_audit"] = "disk_audit"
    number: int
    replicas: frozenset[str]


class Scan(BaseEvent):
    """A search for the private marker in bytes that left the sites."""

    kind: Literal["scan"] = "scan"
    location: str
    has_private_marker: bool
    has_plaintext_update: bool = False  # searched for only under secure aggregation


class Fault(BaseEvent):
    """An injected fault, from its start until it was undone."""

    kind: Literal["fault"] = "fault"
    name: str
    targets: tuple[str, ...] = ()
    workers: frozenset[str] = frozenset()  # those of `targets`
    region_sites: frozenset[str] = frozenset()  # of the regions that fail while another one serves


class Failure(BaseEvent):
    """An error that the client must never raise, an unrequested exit or a lack of progress."""

    kind: Literal["failure"] = "failure"
    detail: str


Event = Annotated[
    Submit
    | Store
    | Accept
    | Persist
    | Retry
    | Disconnect
    | Resume
    | Outcome
    | Exit
    | Steps
    | ConnectionLimit
    | Report
    | Summary
    | Fetch
    | LatestRead
    | Threshold
    | SealedLoss
    | ResidualLoss
    | Pause
    | Finish
    | Quarantine
    | Rollback
    | Extension
    | Isolation
    | DiskAudit
    | Scan
    | Fault
    | Failure,
    Field(discriminator="kind"),
]

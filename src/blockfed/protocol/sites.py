"""What a site exchanges with the coordinator and the workers.

A request that waits is answered within 5 s (`/v1/leader`: 60 s) and is then sent again. Above 1,000
sites, each version offer recommends a longer `poll_seconds`, 1 s for every 200 sites up to 120 s,
which the site sends in its later requests. Its timeout is 1.6 times that. An accepted update's
status then has an empty `offer`, which replaces a second poll for the next version.

`completion` has the grant's `upload_id` and a `checksum`: the sum, modulo 2^64, of each payload's
XXH3-64 hash with the chunk index as its seed. If the workers' sum differs, the site gets a new
grant and starts again.

A client that finds a fault itself sends it as `fault`, so that the refusal is recorded and a reason
of higher precedence wins. A chunk of the wrong size, of an undeclared block or with a truncated
body fails its request with `bad_request`, and is not staged.

An update's states:

- `waiting`: For staging space, or for the site's earlier update. The site asks again.
- `uploading`: `plan` has a grant and the routing. The site sends the chunks, or if
  `plan.is_resumed` those that the workers do not list, then reports `completion`.
- `complete`: Waits for a batch. The site asks again; it returns to `uploading` if a chunk is
  missing.
- `accepted`: Folded and recorded. The site keeps the update, and asks again; it returns to
  `uploading` if the round is voided.
- `committed`: Final: `outcome` names the version and the counted and held blocks. The site deletes
  the update.
- `refused`: Final: `refusal` has a reason and a detail. The site deletes the update.
"""

from collections.abc import Collection, Sequence
from enum import StrEnum
from functools import cached_property
from typing import Annotated, Any, Literal, NamedTuple, Self

from pydantic import (
    Field,
    FiniteFloat,
    StrictInt,
    StringConstraints,
    ValidationInfo,
    field_validator,
    model_validator,
)

from blockfed.model.codec import Encoding, Payload
from blockfed.model.config import MAX_BLOCK_COUNT
from blockfed.model.manifest import VersionId
from blockfed.model.record import (
    EMPTY_DICT,
    OMIT_IF_EMPTY,
    OMIT_IF_NONE,
    Count,
    Digest,
    Name,
    PositiveNumber,
    Record,
    is_unknown_code,
)
from blockfed.model.schema import SchemaExtension
from blockfed.model.thresholds import PublishedThresholds
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.masks import ChunkSet, Envelope, PublicKey
from blockfed.protocol.regions import DEFAULT_GROUP_NAME, RegionChoice
from blockfed.protocol.rpc import Address, Call, Download, Empty, Frame, Role, Upload
from blockfed.protocol.signed import SignedRecord
from blockfed.protocol.versioning import MIN_PROTOCOL_VERSION
from blockfed.protocol.witnesses import Attestation, WitnessReport

MAX_EXAMPLE_COUNT = 10**12
MAX_STEP_COUNT = 10**12
MAX_TRAINED_COUNT_KEYS = 256
WHOLE_MODEL = "*"  # the one modality of a federation that names none
MAX_DETAIL_LENGTH = 500
MAX_LABEL_LENGTH = 100
MAX_METRIC_COUNT = 64  # in one request
MAX_DIGESTS_PER_READ = 4096
ALTERNATE_COUNT = 3
CHUNKS_PER_ALTERNATE = 4  # about this many consecutive chunks of an owner have the same alternates
# The longest time for which the leader defers the backup of a complete upload that is not urgent.
MAX_ACCEPTANCE_DELAY_SECONDS = 20
POLL_SECONDS = 5  # the longest time for which a server holds a request that waits
MAX_POLL_SECONDS = 120  # that a site may ask for instead

Label = Annotated[str, StringConstraints(min_length=1, max_length=MAX_LABEL_LENGTH)]
PollSeconds = Annotated[float, Field(ge=POLL_SECONDS, le=MAX_POLL_SECONDS)]
Metrics = Annotated[dict[Label, FiniteFloat], Field(max_length=MAX_METRIC_COUNT)]
Norms = Annotated[
    dict[Label, Annotated[FiniteFloat, Field(ge=0)]], Field(max_length=MAX_BLOCK_COUNT)
]


class SequenceId(NamedTuple):
    """A position in the total order of all coordinators' commands. Also a unique ID."""

    epoch: int
    sequence: int


class Declaration(Record):
    update_id: Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{32}$")]
    base: VersionId
    example_counts: Annotated[dict[Label, StrictInt], Field(max_length=MAX_BLOCK_COUNT)]  # by block
    metrics: Metrics = {}
    step_count: Annotated[Count, Field(le=MAX_STEP_COUNT)] | None = None  # of the site's optimizer
    # The declared blocks whose parameters did not train. They are neither sent nor weighted.
    buffer_only_blocks: Annotated[tuple[Label, ...], Field(max_length=MAX_BLOCK_COUNT)] = ()
    encoding: Encoding | None = None  # of the parameters; None: the schema's upload encoding
    # The distinct examples that this update was trained on, by modality or block. They are for the
    # example threshold, and never a weight. If empty, `example_counts` stands for them.
    trained_counts: Annotated[
        dict[Name | Literal["*"], Annotated[Count, Field(le=MAX_EXAMPLE_COUNT)]],
        Field(max_length=MAX_TRAINED_COUNT_KEYS),
        OMIT_IF_EMPTY,
    ] = EMPTY_DICT
    # The parameters whose delta is zero. Bit N stands for the schema's Nth tensor.
    unchanged_mask: Annotated[
        str, StringConstraints(pattern=r"^[0-9a-f]*$", max_length=1 << 16), OMIT_IF_EMPTY
    ] = ""
    # The SHA-256 of the site's training script, by the site's own claim.
    script_digest: Annotated[Digest | None, OMIT_IF_EMPTY] = None
    # By trained block, also an omitted one: the lowest example threshold that the site accepts.
    min_examples: Annotated[
        dict[Label, Annotated[Count, Field(le=MAX_EXAMPLE_COUNT)]],
        Field(max_length=MAX_BLOCK_COUNT),
        OMIT_IF_EMPTY,
    ] = EMPTY_DICT  # with `Feature.THRESHOLD_CONSENT`
    # Only a masked update has these four. The L2 norms are unweighted, by block.
    envelope: Annotated[Envelope | None, OMIT_IF_EMPTY] = None
    norms: Annotated[Norms, OMIT_IF_EMPTY] = EMPTY_DICT
    buffer_norms: Annotated[Norms, OMIT_IF_EMPTY] = EMPTY_DICT
    wide_chunks: ChunkSet = ""  # as in `MaskingParameters`


class GrantClaims(Record):
    upload_id: SequenceId
    site: str
    declaration: Declaration
    encrypt_files: Annotated[bool, OMIT_IF_EMPTY] = False  # of a persisted update
    group_name: Annotated[str, OMIT_IF_EMPTY] = DEFAULT_GROUP_NAME  # of the workers that accept it
    # With `Feature.DELEGATED_UPLOADS`: the workers that have its staging space, if not the owners.
    delegates: Annotated[tuple[Address, ...], OMIT_IF_EMPTY] = ()


class Grant(SignedRecord):
    """The coordinator's permission for one site to stage one update."""

    @cached_property
    def claims(self) -> GrantClaims:
        return GrantClaims.decode_tolerantly(self.content)

    @property
    def upload_id(self) -> SequenceId:
        return self.claims.upload_id

    @property
    def site(self) -> str:
        return self.claims.site

    @property
    def declaration(self) -> Declaration:
        return self.claims.declaration


# Starts the detail of the refusal after which the same content gets a new ID, in every release.
CAPACITY_FAULT_PREFIX = "the update has weight_capacity"


class Refusal(Record):
    reason: RefusalReason
    detail: Annotated[str, StringConstraints(max_length=MAX_DETAIL_LENGTH)]

    @model_validator(mode="before")
    @classmethod
    def replace_unknown_reason(cls, data: Any, info: ValidationInfo) -> Any:
        if isinstance(data, dict) and is_unknown_code(
            data.get("reason"), list(RefusalReason), info
        ):
            detail = f"{data['reason']}: {data.get('detail')}"[:MAX_DETAIL_LENGTH]
            return {"reason": RefusalReason.UNRECOGNIZED, "detail": detail}
        return data


def build_refusal(reason: RefusalReason, detail: str) -> Refusal:
    return Refusal(reason=reason, detail=detail[:MAX_DETAIL_LENGTH])


def select_refusal(refusals: Sequence[Refusal | None]) -> Refusal | None:
    """Return the refusal with the highest precedence; of equal ones, the first."""
    return min(filter(None, refusals), key=lambda refusal: refusal.reason.precedence, default=None)


class Outcome(Record):
    """How a committed update was counted."""

    version_number: int
    counted_blocks: list[str]
    held_blocks: list[str]
    blocks_below_threshold: list[str] = []  # those of `held_blocks` that had too few examples
    outlier_blocks: Annotated[list[str], OMIT_IF_EMPTY] = []  # those that this update has held
    # Neither counted nor in `held_blocks`, whose progress a site of any release would offer again.
    frozen_blocks: Annotated[list[str], OMIT_IF_EMPTY] = []


def get_owner_range(rank: int, delegate_count: int, worker_count: int) -> range:
    """Return the indexes of the workers for which delegate number `rank` stands in."""
    return range(rank * worker_count // delegate_count, (rank + 1) * worker_count // delegate_count)


class Routing(Record):
    """The worker that owns each chunk."""

    addresses: tuple[Address, ...]
    owners: tuple[int, ...]  # by chunk index: an index into `addresses`

    def get_address(self, chunk_index: int) -> Address:
        return self.addresses[self.owners[chunk_index]]

    def delegate_chunks(self, delegates: Sequence[Address]) -> "Routing":
        """Return the routing with only `delegates`, unless the workers have changed since."""
        ranks: list[int] = []  # by owner
        for rank, address in enumerate(delegates):
            indexes = get_owner_range(rank, len(delegates), len(self.addresses))
            if address not in self.addresses[indexes.start : indexes.stop]:
                return self
            ranks += [rank] * len(indexes)
        if not ranks:
            return self
        return Routing(addresses=tuple(delegates), owners=tuple(ranks[i] for i in self.owners))

    def avoid_workers(self, addresses: Collection[Address]) -> Self:
        """Spread the chunks of workers that only one site cannot reach over the others.

        They stage or serve them like an alternate. If their memory is full, the next plan has the
        owners again.
        """
        if not addresses:
            return self
        reachable = [i for i, address in enumerate(self.addresses) if address not in addresses]
        if not reachable:
            return self
        reachable_owners = set(reachable)
        return self.replace(
            owners=tuple(
                owner if owner in reachable_owners else reachable[index % len(reachable)]
                for index, owner in enumerate(self.owners)
            )
        )

    def list_alternates(self, chunk_index: int) -> list[Address]:
        """Return the workers that may relieve the chunk's owner, in order of preference.

        All sites choose alike, so that few workers hold a partial sum or a copy of one chunk.
        """
        owner, worker_count = self.owners[chunk_index], len(self.addresses)
        segment = chunk_index // (CHUNKS_PER_ALTERNATE * worker_count)
        count = min(ALTERNATE_COUNT, other_count := worker_count - 1)
        offsets = ((segment + rank * other_count // count) % other_count for rank in range(count))
        return [self.addresses[(owner + 1 + offset) % worker_count] for offset in offsets]


class UpdateState(StrEnum):
    WAITING = "waiting"  # for staging space, or for the site's earlier update
    UPLOADING = "uploading"
    COMPLETE = "complete"  # reported complete; waits for a batch
    ACCEPTED = "accepted"  # folded and recorded, but not final: the round may be voided
    COMMITTED = "committed"
    REFUSED = "refused"


_UPDATE_STATES = frozenset(UpdateState)


class Completion(Record):
    upload_id: SequenceId
    checksum: int


class Telemetry(Record):
    """For the operator's dashboard only. None: unknown, or withheld by the site's policy."""

    duty_cycle: Annotated[float, Field(ge=0, le=1)] | None = None
    link_rate: PositiveNumber | None = None  # of this upload, in bytes per second
    # The epsilon that is spent, and the policy's limit.
    privacy_budget: tuple[FiniteFloat, PositiveNumber] | None = None


class SubmitRequest(WitnessReport):
    """Declares an update, reports its completion or asks for its state. Idempotent."""

    declaration: Declaration
    completion: Completion | None = None
    fault: Refusal | None = None  # a fault that the client found in its own tensors
    wait_while: tuple[UpdateState, ...] = ()
    poll_seconds: PollSeconds = POLL_SECONDS
    # For admission: the update's size in the schema's encoding, divided by its estimated duration.
    upload_bytes_per_second: PositiveNumber | None = None
    unreachable_workers: Annotated[tuple[Address, ...], Field(max_length=1024)] = ()
    telemetry: Annotated[Telemetry | None, OMIT_IF_EMPTY] = None  # with `completion`
    # The last reply's `awaited_update_id`, if the site has removed that update from its outbox.
    dropped_update_id: Annotated[str, Field(max_length=32), OMIT_IF_EMPTY] = ""
    regions: Annotated[RegionChoice | None, OMIT_IF_NONE] = None

    # With `Feature.URGENT_UPDATES`: the site cannot wait for `MAX_ACCEPTANCE_DELAY_SECONDS`.
    is_urgent: Annotated[bool, OMIT_IF_EMPTY] = False


class UploadPlan(Record):
    grant: Grant
    routing: Routing
    is_resumed: bool  # workers may already hold some of the chunks
    region: Annotated[Name | None, OMIT_IF_NONE] = None  # of every worker in `routing`
    feature_level: int = MIN_PROTOCOL_VERSION

    def build_frame(self, chunk_index: int, payload: Payload) -> Frame:
        return Frame(chunk_index, payload.content, payload.encoding)


class HomeRoute(Record):
    """The workers that take a site's calls. See `protocol/home`."""

    addresses: tuple[Address, ...]  # in order of preference
    region: Name | None
    delegates: Annotated[tuple[Address, ...], OMIT_IF_EMPTY] = ()  # for the site's downloads
    wait_seconds: PositiveNumber  # after which a worker replies even without the leader's message
    margin_seconds: PositiveNumber  # a worker that is silent for this much longer has failed
    retry_seconds: Annotated[FiniteFloat, Field(ge=0)]  # for its errors, before a direct call


class RoutingReply(Record):
    """A reply that can direct its caller to workers."""

    home: Annotated[HomeRoute | None, OMIT_IF_NONE] = None
    home_key: Annotated[Digest | None, OMIT_IF_NONE] = None  # only in a direct reply
    # The caller refuses a server with one of these credentials.
    revoked_node_ids: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()
    is_paused: Annotated[bool, OMIT_IF_EMPTY] = False  # so that a waiting site can log the cause


class VersionOffer(RoutingReply):
    """A committed version, and the workers that serve its chunks."""

    digest: Digest | None = None  # None: the wait ended without a new version
    manifest_json: str | None = None  # None if `digest` is the request's `known_digest`
    # In place of `manifest_json` if `known_digest` is the parent's.
    manifest_delta: Annotated[str, OMIT_IF_EMPTY] = ""
    routing: Routing | None = None  # None: no worker is available
    region_names: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()  # of those with a worker
    modalities: tuple[str, ...] = ()  # the calling site's, which an operator can change
    poll_seconds: PollSeconds = POLL_SECONDS  # for the site's later requests
    attestation: Attestation | None = None  # of the latest version
    announcement_digest: Annotated[str, OMIT_IF_EMPTY] = ""
    feature_level: int = MIN_PROTOCOL_VERSION  # as in `SiteProfile`
    upload_encodings: tuple[str, ...] = ()  # likewise
    frozen_blocks: tuple[str, ...] = ()
    thresholds: Annotated[PublishedThresholds | None, OMIT_IF_NONE] = None


class UpdateStatus(RoutingReply):
    state: UpdateState
    plan: UploadPlan | None = None  # if uploading
    outcome: Outcome | None = None  # if committed
    refusal: Refusal | None = None  # if refused
    # If waiting: the site's earlier update that this one may be waiting for.
    awaited_update_id: Annotated[str, OMIT_IF_EMPTY] = ""
    # If accepted, among many sites: the reply to an expired poll for the next version.
    offer: Annotated[VersionOffer | None, OMIT_IF_NONE] = None

    @field_validator("state", mode="before")
    @classmethod
    def replace_unknown_state(cls, state: Any, info: ValidationInfo) -> Any:
        return UpdateState.WAITING if is_unknown_code(state, _UPDATE_STATES, info) else state


class UpdateLookup(Record):
    """Asks which of the site's updates from a base counts. It changes no state, and has no ID."""

    base_number: Count
    waits_for_commit: bool = False  # if an update from that base is accepted


class CountedUpdate(Record):
    update_id: str | None = None  # None: no update from that base is committed or in the open round
    outcome: Outcome | None = None  # if committed
    # Without an `update_id`: the accepted updates from that base that count once they are resent.
    voided_ids: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()


class ChunkIndexes(Record):
    chunk_indexes: tuple[int, ...]


class SiteProfile(Record):
    encoded_schema: str  # the initial one
    extensions: Annotated[tuple[SchemaExtension, ...], OMIT_IF_EMPTY] = ()
    modalities: tuple[str, ...]
    feature_level: int = (
        MIN_PROTOCOL_VERSION  # a request may have the fields of protocol versions up to this one
    )
    upload_encodings: tuple[str, ...] = ()  # the most exact first; if empty, the schema's
    frozen_blocks: tuple[str, ...] = ()
    thresholds: Annotated[PublishedThresholds | None, OMIT_IF_NONE] = None  # None from 0.4.1
    is_masked: Annotated[bool, OMIT_IF_EMPTY] = False  # whether secure aggregation is enabled
    region_names: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()  # as in `VersionOffer`


class MaskingParameters(Record):
    """What a site needs to weight and scale one masked update."""

    site: Name
    service_key: PublicKey  # only to report a mismatch: a site encrypts for its pinned key
    latest_number: Count
    weight_multiplier: PositiveNumber
    weight_limit: PositiveNumber | None  # None: the mask service has not registered the site
    weight_capacity: PositiveNumber
    max_delta: PositiveNumber
    max_buffer_value: PositiveNumber
    wide_chunks: ChunkSet = ""  # those to send with two words for each value


class VersionRequest(WitnessReport):
    number: Count | None = None  # None: the latest
    after: StrictInt | None = None  # wait for a latest version above this number
    poll_seconds: PollSeconds = POLL_SECONDS
    highest_seen: VersionId | None = None
    known_digest: Digest | None = None  # of a manifest that the site has
    regions: Annotated[RegionChoice | None, OMIT_IF_NONE] = None


class VersionNames(Record):
    numbers: dict[str, int]  # by name
    # Those that a site should keep private blocks for first.
    retained_numbers: Annotated[tuple[int, ...] | None, OMIT_IF_EMPTY] = None


class ChunkRequest(Record):
    """The reply's frame indexes are positions in `digests`. An unknown digest has no frame."""

    digests: Annotated[tuple[Digest, ...], Field(max_length=MAX_DIGESTS_PER_READ)]


_SITES = {Role.SITE}
_READERS = {Role.SITE, Role.OPERATOR}

# Served by the coordinator.
GET_PROFILE = Call("/v1/profile", _READERS, Empty, SiteProfile)
GET_VERSION = Call("/v1/version", _READERS, VersionRequest, VersionOffer)
GET_MASKING_PARAMETERS = Call("/v1/masking", _SITES, Empty, MaskingParameters)
GET_VERSION_NAMES = Call("/v1/version/names", _READERS, Empty, VersionNames)
SUBMIT_UPDATE = Call("/v1/update", _SITES, SubmitRequest, UpdateStatus)
FIND_UPDATE = Call("/v1/update/find", _SITES, UpdateLookup, CountedUpdate)
# Served by workers.
STAGE_CHUNKS = Upload("/v1/staging/put", _SITES, Grant, Empty)
LIST_STAGED_CHUNKS = Call("/v1/staging/list", _SITES, Grant, ChunkIndexes)
# Served by workers and by every replica.
READ_CHUNKS = Download("/v1/chunks", {*_READERS, Role.REPLICA, Role.WORKER}, ChunkRequest)

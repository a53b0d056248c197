"""What a site, its home worker and the leader exchange."""

from typing import Annotated, Any

from pydantic import Field, StringConstraints

from blockfed.model.record import EMPTY_DICT, OMIT_IF_EMPTY, OMIT_IF_NONE, Count, Digest, Record
from blockfed.protocol import sites
from blockfed.protocol.errors import ErrorBody
from blockfed.protocol.evaluation import REPORT_EVALUATION
from blockfed.protocol.persistence import PERSIST_UPDATE
from blockfed.protocol.relay import RelayRequest
from blockfed.protocol.rounds import GET_ROUND
from blockfed.protocol.rpc import Call, Empty, Peer, Role

# The calls that each site makes in each round, by path.
HOME_ENDPOINTS: dict[str, Call[Any, Any]] = {
    endpoint.path: endpoint
    for endpoint in (
        sites.GET_VERSION,
        sites.GET_MASKING_PARAMETERS,
        sites.SUBMIT_UPDATE,
        sites.FIND_UPDATE,
        PERSIST_UPDATE,
        GET_ROUND,
        REPORT_EVALUATION,
    )
}
MAX_MESSAGE_BYTES = 64 << 10  # a site sends a larger message to the leader
MAX_REQUEST_BYTES = 2 * MAX_MESSAGE_BYTES + 1024  # JSON escapes each quote
MAX_BATCH_CALLS = 256
RESULT_POLL_SECONDS = 0.5


class HomeRequest(RelayRequest):
    call_id: Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{32}$")]  # random
    tag: Digest
    wait_seconds: Annotated[float, Field(ge=0, le=sites.MAX_POLL_SECONDS)]


class SharedOffer(Record):
    """The large fields of a `VersionOffer`, which are equal for many sites."""

    manifest_json: str | None
    manifest_delta: str
    routing: sites.Routing | None


class HomeReply(Record):
    message_json: Annotated[str, OMIT_IF_EMPTY] = ""  # empty: the leader has not answered yet
    shared_json: Annotated[str, OMIT_IF_EMPTY] = ""  # the `SharedOffer` that completes the message
    tag: Annotated[str, OMIT_IF_EMPTY] = ""


class SiteCall(Record):
    index: Count  # unique in the worker's process
    peer: Peer
    request: HomeRequest


class SessionRequest(Record):
    """A worker starts a session after each failure. That ends its earlier calls."""

    worker_id: Annotated[str, StringConstraints(max_length=64)]
    session_number: Count


class CallBatch(SessionRequest):
    calls: Annotated[list[SiteCall], Field(max_length=MAX_BATCH_CALLS)]


class ResultPoll(SessionRequest):
    poll_number: Count  # increases, so that a duplicate takes no result
    shared_digests: tuple[Digest, ...]  # of the shared offers that the worker has


class CallResult(Record):
    index: Count
    message_json: str = ""
    shared_digest: Annotated[str, OMIT_IF_EMPTY] = ""
    tag: str = ""
    error: Annotated[ErrorBody | None, OMIT_IF_NONE] = None


class ResultBatch(Record):
    results: list[CallResult]
    shared_offers: dict[str, str] = EMPTY_DICT  # as JSON, by digest: those that the worker lacks


# Served by workers. The leader throttles the wrapped call.
CALL_HOME = Call(
    "/v1/home",
    {Role.SITE},
    HomeRequest,
    HomeReply,
    max_request_bytes=MAX_REQUEST_BYTES,
    is_throttled=False,
)
# Served by the coordinator.
SEND_CALLS = Call(
    "/v1/home/calls",
    {Role.WORKER},
    CallBatch,
    Empty,
    max_request_bytes=2 * MAX_BATCH_CALLS * MAX_REQUEST_BYTES,
)
POLL_RESULTS = Call("/v1/home/results", {Role.WORKER}, ResultPoll, ResultBatch)

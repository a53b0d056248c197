"""What a site learns about the open round, to schedule its update."""

from typing import Annotated

from pydantic import FiniteFloat, StrictInt

from blockfed.model.evaluation import RequestedEvaluation
from blockfed.model.record import OMIT_IF_EMPTY, OMIT_IF_NONE, Count, PositiveNumber, Record
from blockfed.protocol.rpc import Call, Role
from blockfed.protocol.sites import POLL_SECONDS, PollSeconds


class RoundRequest(Record):
    after: StrictInt | None = None  # wait for a latest version above this number
    poll_seconds: PollSeconds = POLL_SECONDS


class RoundStatus(Record):
    latest_version: Count
    # A duration, so that the site's clock does not matter. Negative while the round is overdue.
    seconds_to_deadline: FiniteFloat
    duration_seconds: PositiveNumber
    is_paused: bool  # the round stays open past its deadline
    close_when_complete: bool
    max_staleness: Count
    min_base_version: Count  # the last rollback's version
    max_local_epochs: dict[str, PositiveNumber] = {}  # by block, if it has a limit
    ingest_seconds: FiniteFloat = 0  # that the workers need to receive every site's update
    queue_seconds: FiniteFloat = 0  # that the leader needs to accept every site's update
    is_finished: bool = False  # implies `is_paused`
    evaluation_requests: Annotated[tuple[RequestedEvaluation, ...], OMIT_IF_EMPTY] = ()  # open ones
    last_counted_base: Annotated[Count | None, OMIT_IF_NONE] = None  # of the calling site


GET_ROUND = Call("/v1/round", {Role.SITE, Role.OPERATOR}, RoundRequest, RoundStatus)

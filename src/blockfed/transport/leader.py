"""Calls to whichever replica leads, retried through outages.

A site tries its home worker first, for the calls that it makes in each round.

If a replica has named the leader and the connection to it fails, the client sends its calls to
`/v1/relay` of a replica that answers `not_leader`. That replica follows a change of leader, and
answers `no_quorum` once it knows none. The client tries the leader again after 60 s. `/v1/join` is
not relayed.
"""

import asyncio
import contextlib
import math
import random
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, cast

from blockfed.concurrency import get_monotonic_time
from blockfed.model.record import Record
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.persistence import PersistRequest
from blockfed.protocol.regions import GET_REGIONS
from blockfed.protocol.relay import RELAY
from blockfed.protocol.rounds import RoundStatus
from blockfed.protocol.rpc import (
    Address,
    Call,
    Empty,
    Network,
    Reply,
    Request,
    Role,
    replace_addresses,
)
from blockfed.protocol.sites import (
    POLL_SECONDS,
    RoutingReply,
    SiteProfile,
    SubmitRequest,
    UpdateStatus,
    VersionOffer,
    VersionRequest,
)
from blockfed.protocol.witnesses import REPORT_ATTESTATION, Attestation, WitnessReport
from blockfed.transport.home import HomeClient
from blockfed.transport.http.client import HttpNetwork, OutgoingRelayRequest
from blockfed.transport.http.framing import decode_message
from blockfed.transport.leader_watch import LeaderWatch, has_spare_connections
from blockfed.transport.outage import OutageLog
from blockfed.transport.regions import RegionSelector
from blockfed.transport.shared_poll import SharedPoll

CALL_TIMEOUT_FACTOR = 1.6  # on the duration of a poll
CALL_TIMEOUT_SECONDS = POLL_SECONDS * CALL_TIMEOUT_FACTOR
MAX_TIMEOUT_LOAD_FACTOR = 2  # each timeout costs an overloaded leader further handshakes
REPORT_TIMEOUT_SECONDS = 1
RELAY_SECONDS = 60  # until the next direct attempt, which can cost one timeout
RELAYED_ROLES = frozenset({Role.SITE, Role.OPERATOR})  # a worker needs a direct link anyway
CONNECTION_ERROR_CODES = (ErrorCode.UNREACHABLE, ErrorCode.CONNECTION_REFUSED)


class Backoff:
    """Randomized, exponentially growing delays between the attempts of one operation."""

    def __init__(self, initial_seconds: float = 0.05, max_seconds: float = 2) -> None:
        self._seconds = initial_seconds
        self._max_seconds = max_seconds

    async def sleep(self) -> None:
        await asyncio.sleep(self._seconds * random.uniform(0.5, 1))
        self._seconds = min(self._seconds * 2, self._max_seconds)


class LeaderClient:
    def __init__(
        self, network: Network, replicas: Sequence[Address], outage_log: OutageLog | None = None
    ) -> None:
        self.network = network
        self.replicas = tuple(replicas)
        self.poll_seconds: float = POLL_SECONDS  # as last recommended by the leader
        self.attestation: Attestation | None = None  # of the highest version that a site has seen
        self.on_announcement: Callable[[str], None] = lambda _: None  # gets its digest
        self.on_pause_state: Callable[[bool], None] = lambda _: None
        self.on_upload_complete: Callable[[], None] = lambda: None  # called by the sender
        self.regions = RegionSelector(network, lambda: self.call(GET_REGIONS, Empty()))
        self.home = HomeClient(network, lambda: self.regions.get_allowed_names())
        self._candidates = deque(replicas)  # the presumed leader is first
        self._errors: dict[str, RequestError] = {}  # by replica, since the last success
        self._outage_log = outage_log or OutageLog()
        self._relayed_until: dict[str, float] = {}  # by replica that led but was unreachable
        self._watch = LeaderWatch(network, replicas, self._select_reported_leader)
        self._shared_poll = SharedPoll()

    @property
    def presumed_leader(self) -> Address:
        return self._candidates[0]

    @property
    def load_factor(self) -> float:
        """How much longer the servers' queues can be than with 1,000 sites. At least 1."""
        return max(self.poll_seconds / POLL_SECONDS, 1)

    async def call(
        self,
        endpoint: Call[Request, Reply],
        request: Request,
        timeout: float | None = None,
        authorize: Callable[[Request], Awaitable[Request]] | None = None,
    ) -> Reply:
        """Return the leader's reply. Raises permanent errors only, and retries all others.

        `timeout` is for each attempt. The default allows for a request that waits.
        `authorize` runs before each attempt, and returns what may be sent or raises.
        """
        if isinstance(request, WitnessReport):
            request = request.replace(attestation=self.attestation)
        self._watch.load_factor = self.load_factor
        factor = CALL_TIMEOUT_FACTOR * min(self.load_factor, MAX_TIMEOUT_LOAD_FACTOR)
        timeout = timeout or self.poll_seconds * factor
        if not self._may_relay(endpoint):
            return await self._call_replicas(endpoint, request, timeout, authorize)
        reply: Any = None
        if (
            isinstance(request, VersionRequest)
            and request.number is None
            and request.after is not None
        ):
            reply = await self._shared_poll.wait_for_empty_offer(request.after, timeout)
        with self._shared_poll.track_request(request):
            reply = reply or await self._call_home(endpoint, request, timeout, authorize)
            while reply is None:
                async with self._watch.interrupt_on_change(lambda: self.presumed_leader.node):
                    reply = await self._call_replicas(endpoint, request, timeout, authorize)
                    break
        if isinstance(reply, VersionOffer):
            self.on_announcement(reply.announcement_digest)
            if reply.routing:
                reply = reply.replace(routing=self.home.adapt_routing(reply.routing))
        elif isinstance(reply, UpdateStatus) and isinstance(request, SubmitRequest):
            self._shared_poll.record_status(request, reply)
        return cast(Reply, reply)

    def can_add_poll(self) -> bool:
        """Return whether the leader and this client's link can spare an optional long poll."""
        return self.load_factor <= 1 and has_spare_connections(self.network)

    def move_replicas(self, addresses: Sequence[Address]) -> None:
        """Use `addresses` for the replicas of the same names, also in the running calls."""
        self.replicas = tuple(replace_addresses(self.replicas, addresses))
        self._candidates = deque(replace_addresses(self._candidates, addresses))
        self._watch.move_replicas(addresses)

    def copy_route(self) -> "LeaderClient":
        """Return a client with the same presumed leader and relay state, but its own errors."""
        client = LeaderClient(self.network, self._candidates)
        client._relayed_until = dict(self._relayed_until)
        return client

    def describe_errors(self) -> str | None:
        """Return each replica's last error, if the last call has not succeeded yet."""
        return "; ".join(f"{name}: {error}" for name, error in self._errors.items()) or None

    async def _call_home(
        self,
        endpoint: Call[Request, Reply],
        request: Request,
        timeout: float,
        authorize: Callable[[Request], Awaitable[Request]] | None,
    ) -> Reply | None:
        async def prepare_request() -> Request:
            nonlocal request
            request = await self._prepare_request(request, authorize)
            return request

        if reply := await self.home.call(endpoint, prepare_request, timeout):
            self._record_reply(request, reply, is_direct=False)
        return reply

    async def _call_replicas(
        self,
        endpoint: Call[Request, Reply],
        request: Request,
        timeout: float,
        authorize: Callable[[Request], Awaitable[Request]] | None,
    ) -> Reply:
        backoff = Backoff(max_seconds=self.load_factor)
        while True:
            for _ in self.replicas:
                request = await self._prepare_request(request, authorize)
                address = self.presumed_leader
                try:
                    reply = await self._call_replica(address, endpoint, request, timeout)
                except RequestError as error:
                    if error.is_permanent:
                        raise
                    self._record_error(address, error)
                    if self.presumed_leader is address:  # else a concurrent call has moved on
                        self._select_next_replica(error)
                    if error.code is ErrorCode.NO_QUORUM and self.attestation:
                        await self._report_attestation(address)
                else:
                    self._record_reply(request, reply, is_direct=True)
                    return reply
            await backoff.sleep()

    def _record_reply(self, request: Record, reply: Record, *, is_direct: bool) -> None:
        self._errors.clear()
        self._outage_log.record_success()
        if isinstance(reply, SiteProfile | VersionOffer):
            self.regions.record_reply(reply)
        if isinstance(reply, RoutingReply):
            self.on_pause_state(reply.is_paused)
            self.home.record_reply(request, reply, is_direct=is_direct)
            if isinstance(self.network, HttpNetwork):
                self.network.revoked_servers.credential_ids.update(reply.revoked_node_ids)
        elif isinstance(reply, RoundStatus):
            self.on_pause_state(reply.is_paused and not reply.is_finished)

    async def _prepare_request(
        self, request: Request, authorize: Callable[[Request], Awaitable[Request]] | None
    ) -> Request:
        is_upload = isinstance(request, SubmitRequest | PersistRequest)
        if is_upload or isinstance(request, VersionRequest):
            request = request.replace(regions=await self.regions.build_choice(is_upload=is_upload))
        return await authorize(request) if authorize else request

    async def _call_replica(
        self, address: Address, endpoint: Call[Request, Reply], request: Request, timeout: float
    ) -> Reply:
        """Call `address`. If it names a leader that is unreachable from here, have it relay."""
        try:
            direct_reply = await self.network.call(address, endpoint, request, timeout)
            self._relayed_until.clear()  # a replica that failed earlier may have been down
            return direct_reply
        except RequestError as error:
            is_relayed = (
                error.code is ErrorCode.NOT_LEADER
                and self._is_relayed(error.node)
                and self._may_relay(endpoint)
            )
            if not is_relayed:
                raise
        relay_request = OutgoingRelayRequest(
            path=endpoint.path, message_json=request.model_dump_json(), original=request
        )
        reply = await self.network.call(address, RELAY, relay_request, timeout)
        return decode_message(endpoint.reply_type, reply.message_json.encode(), is_reply=True)

    async def _report_attestation(self, address: Address) -> None:
        """A replica without a quorum may be about to start from an outdated disk."""
        report = WitnessReport(attestation=self.attestation)
        with contextlib.suppress(RequestError):
            await self.network.call(address, REPORT_ATTESTATION, report, REPORT_TIMEOUT_SECONDS)

    def _record_error(self, address: Address, error: RequestError) -> None:
        named_leaders = {e.node for e in self._errors.values() if e.code is ErrorCode.NOT_LEADER}
        if error.code in CONNECTION_ERROR_CODES and address.node in named_leaders:
            self._relayed_until[address.node] = get_monotonic_time() + RELAY_SECONDS
        if error.code in CONNECTION_ERROR_CODES:
            self._watch.deprioritize_replica(address.node)
        self._errors[address.node] = error
        self._outage_log.record_failure(self.describe_errors())

    def _select_next_replica(self, error: RequestError) -> None:
        """Move to the leader that `error` names, unless it just failed; else to the next one."""
        if error.code is ErrorCode.UNAVAILABLE and error.node == self.presumed_leader.node:
            return  # its term is starting
        self._candidates.rotate(-1)
        names = [address.node for address in self._candidates]
        if error.code is ErrorCode.NOT_LEADER and error.node in names:
            hinted_error = self._errors.get(error.node)
            if hinted_error is None:
                self._candidates.rotate(-names.index(error.node))

    def _select_reported_leader(self, name: str) -> bool:
        """Move to replica `name`, and return whether the running calls go elsewhere."""
        names = [address.node for address in self._candidates]
        if name not in names[1:] or self._is_relayed(name):
            return False
        self._candidates.rotate(-names.index(name))
        return True

    def _may_relay(self, endpoint: Call[Request, Reply]) -> bool:
        """A replica refuses to relay for a node, which would take that for the leader's refusal."""
        network = self.network
        roles = [network.credentials.peer.role] if isinstance(network, HttpNetwork) else None
        return not RELAYED_ROLES.isdisjoint(roles or endpoint.roles)

    def _is_relayed(self, name: str | None) -> bool:
        return get_monotonic_time() < self._relayed_until.get(name or "", -math.inf)

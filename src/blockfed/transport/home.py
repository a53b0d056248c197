"""A site's side of the calls through its home worker. `protocol/home` has the protocol."""

import asyncio
import hmac
import logging
import math
import random
import secrets
from collections.abc import Awaitable, Callable, Collection
from functools import lru_cache
from typing import NamedTuple

from blockfed.concurrency import get_monotonic_time
from blockfed.model.record import Record, compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.home import tags
from blockfed.protocol.home.messages import (
    CALL_HOME,
    HOME_ENDPOINTS,
    MAX_MESSAGE_BYTES,
    HomeReply,
    HomeRequest,
    SharedOffer,
)
from blockfed.protocol.regions import RegionChoice
from blockfed.protocol.rounds import RoundRequest
from blockfed.protocol.rpc import Address, Call, Network, Reply, Request
from blockfed.protocol.sites import (
    MAX_POLL_SECONDS,
    HomeRoute,
    Routing,
    RoutingReply,
    SubmitRequest,
    VersionRequest,
)
from blockfed.transport.http.client import OutgoingRelayRequest
from blockfed.transport.http.framing import decode_message

# For which a worker is not used after a failure. It doubles with each further one.
MIN_SUSPENSION_SECONDS = 5
MAX_SUSPENSION_SECONDS = 1200
MAX_RETRY_DELAY_SECONDS = 0.5
_SILENCE_CODES = (ErrorCode.UNREACHABLE, ErrorCode.CONNECTION_REFUSED)

logger = logging.getLogger(__name__)


class _OutgoingHomeRequest(OutgoingRelayRequest, HomeRequest):
    pass


class _Suspension(NamedTuple):
    ends_at: float = -math.inf
    duration_seconds: float = 0
    is_silent: bool = False  # else it has answered with an error


class HomeClient:
    """Tries a call at the home workers. The caller sends it to the leader if none answers."""

    def __init__(
        self, network: Network, get_allowed_regions: Callable[[], Collection[str] | None]
    ) -> None:
        self._network = network
        self._get_allowed_regions = get_allowed_regions
        self._route: HomeRoute | None = None
        self._key = b""
        self._nearest_region: tuple[str, ...] = ()  # in the request that `_route` answers
        self._suspensions: dict[Address, _Suspension] = {}

    @property
    def address(self) -> Address | None:
        """The worker that gets the next call, or None for the leader."""
        return next(iter(self._list_usable_addresses()), None)

    def adapt_routing(self, routing: Routing) -> Routing:
        """Return the routing for a download: at the delegates, and at no silent worker."""
        now = get_monotonic_time()
        silent = [a for a, s in self._suspensions.items() if s.is_silent and now < s.ends_at]
        delegates = self._route.delegates if self._route else ()
        if delegates and set(delegates).isdisjoint(silent):
            routing = routing.delegate_chunks(delegates)
        return routing.avoid_workers(silent)

    def record_reply(self, request: Record, reply: RoutingReply, *, is_direct: bool) -> None:
        if is_direct:
            self._key = bytes.fromhex(reply.home_key or "")
        if is_direct or reply.home:
            self._route, self._nearest_region = reply.home, _get_nearest_region(request)

    async def call(
        self,
        endpoint: Call[Request, Reply],
        prepare_request: Callable[[], Awaitable[Request]],
        timeout: float,
    ) -> Reply | None:
        """Return the leader's authenticated reply, or None. Raises only from `prepare_request`."""
        if endpoint.path not in HOME_ENDPOINTS or not (route := self._route):
            return None
        for address in self._list_usable_addresses():
            request = await prepare_request()
            if hasattr(request, "regions") and _get_nearest_region(request) != self._nearest_region:
                return None  # the leader's reply names a worker in that region
            if _is_stall_check(request) and not route.retry_seconds:
                return None  # this worker may be the cause, and the leader has time for few sites
            if isinstance(request, SubmitRequest) and address in request.unreachable_workers:
                continue
            try:
                reply = await self._call_worker(address, route, endpoint, request, timeout)
            except RequestError as error:
                logger.info("%s through home worker %s failed: %s", endpoint.path, address, error)
                if error.is_permanent:  # it has no tag, so only the leader can confirm it
                    return None
                self._suspend_worker(address, is_silent=error.code in _SILENCE_CODES)
            else:
                self._suspensions.pop(address, None)
                return reply
        return None

    def _list_usable_addresses(self) -> list[Address]:
        if not (self._key and (route := self._route)):
            return []
        allowed_regions, now = self._get_allowed_regions(), get_monotonic_time()
        if allowed_regions is not None and route.region not in allowed_regions:
            return []
        return [
            a for a in route.addresses if now >= self._suspensions.get(a, _Suspension()).ends_at
        ]

    async def _call_worker(
        self,
        address: Address,
        route: HomeRoute,
        endpoint: Call[Request, Reply],
        request: Request,
        timeout: float,
    ) -> Reply:
        """Each reply without a message shows that the worker and its leader are responsive."""
        key, call_id, message_json = self._key, secrets.token_hex(16), request.model_dump_json()
        if len(message_json.encode()) > MAX_MESSAGE_BYTES:
            raise RequestError(ErrorCode.TOO_LARGE, "the message is too large for a home worker")
        wait_seconds = route.wait_seconds
        if isinstance(request, RoundRequest) and request.after is not None:  # it runs all the time
            wait_seconds = min(request.poll_seconds + wait_seconds, MAX_POLL_SECONDS)
        home_request = _OutgoingHomeRequest(
            path=endpoint.path,
            message_json=message_json,
            original=request,
            call_id=call_id,
            tag=tags.compute_request_tag(key, call_id, endpoint.path, message_json),
            wait_seconds=wait_seconds,
        )
        deadline, retry_deadline = get_monotonic_time() + timeout, math.inf
        while get_monotonic_time() < deadline:
            try:
                reply = await self._network.call(
                    address, CALL_HOME, home_request, wait_seconds + route.margin_seconds
                )
            except RequestError as error:
                retry_deadline = min(retry_deadline, get_monotonic_time() + route.retry_seconds)
                is_final = error.is_permanent or error.code in _SILENCE_CODES
                if is_final or get_monotonic_time() >= retry_deadline:
                    raise
                await asyncio.sleep(random.uniform(0, MAX_RETRY_DELAY_SECONDS))
                continue
            if reply.message_json:
                return _decode_reply(endpoint, key, home_request, reply)
            retry_deadline = math.inf
        raise RequestError(ErrorCode.UNAVAILABLE, f"the leader has not replied in {timeout:g} s")

    def _suspend_worker(self, address: Address, *, is_silent: bool) -> None:
        previous, now = self._suspensions.get(address, _Suspension()), get_monotonic_time()
        if now >= previous.ends_at:  # else a concurrent call has had the same failure
            seconds = max(2 * previous.duration_seconds, MIN_SUSPENSION_SECONDS)
            seconds = min(seconds, MAX_SUSPENSION_SECONDS)
            self._suspensions[address] = _Suspension(now + seconds, seconds, is_silent)


def _is_stall_check(request: Record) -> bool:
    """Return whether `request` only asks for the current routing of a transfer."""
    if isinstance(request, SubmitRequest):
        return not (request.wait_while or request.completion)
    return isinstance(request, VersionRequest) and None not in (
        request.number,
        request.known_digest,
    )


def _get_nearest_region(request: Record) -> tuple[str, ...]:
    choice: RegionChoice | None = getattr(request, "regions", None)
    return choice.preferred[:1] if choice else ()


def _decode_reply(
    endpoint: Call[Request, Reply], key: bytes, request: HomeRequest, reply: HomeReply
) -> Reply:
    shared_digest = reply.shared_json and compute_digest(reply.shared_json.encode())
    tag = tags.compute_reply_tag(key, request.tag, shared_digest, reply.message_json)
    if not hmac.compare_digest(tag.encode(), reply.tag.encode()):
        logger.warning("a home worker's reply to %s is not from the leader", endpoint.path)
        raise RequestError(ErrorCode.UNAVAILABLE, "the reply has an invalid tag")
    message = decode_message(endpoint.reply_type, reply.message_json.encode(), is_reply=True)
    if reply.shared_json:
        return message.replace(**vars(_decode_shared_offer(reply.shared_json)))
    return message


@lru_cache(maxsize=1)  # one process may host many sites
def _decode_shared_offer(content: str) -> SharedOffer:
    return decode_message(SharedOffer, content.encode(), is_reply=True)

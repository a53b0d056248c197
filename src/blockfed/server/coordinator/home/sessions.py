"""Runs the calls that home workers pass on, and keeps each result until its worker polls."""

import asyncio
import hmac
import logging
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any, NamedTuple, NoReturn

from blockfed.concurrency import Signal, get_monotonic_time
from blockfed.model.record import Digest, Record, compute_digest
from blockfed.protocol.errors import ErrorBody, ErrorCode, RequestError
from blockfed.protocol.home import tags
from blockfed.protocol.home.messages import (
    HOME_ENDPOINTS,
    MAX_BATCH_CALLS,
    RESULT_POLL_SECONDS,
    CallBatch,
    CallResult,
    ResultBatch,
    ResultPoll,
    SessionRequest,
    SharedOffer,
    SiteCall,
)
from blockfed.protocol.limits import REPLY_UNIT_BYTES, REQUEST_UNIT_BYTES, WASTED_REQUEST_UNITS
from blockfed.protocol.rpc import Call, Empty, Peer, Reply, Request, Role, Router
from blockfed.protocol.sites import GET_VERSION, RoutingReply, VersionOffer
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.home.routes import select_home_route
from blockfed.transport.connections.scheduling import CALL_QUEUE
from blockfed.transport.http.framing import MAX_DETAIL_LENGTH, decode_message

CALLS_PER_TURN = 16  # of the event loop
IDLE_SESSION_SECONDS = 60
CACHED_OFFER_COUNT = 8
SHARED_FIELDS = set(SharedOffer.model_fields)

logger = logging.getLogger(__name__)

_derive_master_key = lru_cache(maxsize=4)(tags.derive_master_key)


class _Route(NamedTuple):
    router: Router
    endpoint: Call[Any, Any]
    handler: Callable[[Peer, Any], Awaitable[Record]]


class _EncodedOffer(NamedTuple):
    digest: Digest = ""
    content: str = ""


class _Answer(NamedTuple):
    call: SiteCall
    key: bytes
    request: Record
    reply: Record


@dataclass(eq=False)
class _Session:
    number: int
    poll_number: int = 0
    used_at: float = -math.inf
    has_ended: bool = False
    tasks: dict[object, asyncio.Task[None]] = field(default_factory=dict)
    answers: deque[_Answer | CallResult] = field(default_factory=deque)  # the latter: errors
    changed: Signal = field(default_factory=Signal)

    def cancel_calls(self) -> None:
        self.has_ended = True
        for task in self.tasks.values():
            task.cancel()


class HomeSessions:
    def __init__(self, secrets: Sequence[bytes]) -> None:
        """Only replicas have `secrets`. A rotation of the authority changes them in place."""
        self._secrets = secrets
        self._routes: dict[str, _Route] = {}  # by path
        self._sessions: dict[tuple[str, str], _Session] = {}  # by node and worker ID
        self._offers: deque[tuple[object, _EncodedOffer]] = deque(maxlen=CACHED_OFFER_COUNT)

    def add_handler(
        self,
        router: Router,
        endpoint: Call[Request, Reply],
        handler: Callable[[Peer, Request], Awaitable[Reply]],
    ) -> None:
        """`handler` must not call `add_key`, because its replies pass through a worker."""
        if endpoint.path in HOME_ENDPOINTS:
            self._routes[endpoint.path] = _Route(router, endpoint, handler)

    def add_key(
        self, context: LeaderContext | None, peer: Peer, request: Record, reply: Reply
    ) -> Reply:
        """Return a direct `reply`, with the route and the key of a site that has a home."""
        if not (context and peer.role is Role.SITE and isinstance(reply, RoutingReply)):
            return reply
        route = select_home_route(context, peer, getattr(request, "regions", None))
        return reply.replace(home=route, home_key=self._derive_key(peer).hex()) if route else reply

    async def start_calls(self, context: LeaderContext, worker: Peer, batch: CallBatch) -> Empty:
        """Reply once all have started, so that a busy leader gets larger batches."""
        session = self._open_session(worker, batch)
        for position, call in enumerate(batch.calls):
            if position % CALLS_PER_TURN == 0:
                await CALL_QUEUE.acquire_slot()
                if session.has_ended or context.leadership.is_lost:
                    raise RequestError(ErrorCode.UNAVAILABLE, "the session has ended")
            token = object()  # a duplicate of `batch` has the same indexes
            session.tasks[token] = asyncio.create_task(self._run_call(session, call, token))
        return Empty()

    async def poll_results(
        self, context: LeaderContext, worker: Peer, poll: ResultPoll
    ) -> ResultBatch:
        session = self._open_session(worker, poll)
        if poll.poll_number <= session.poll_number:
            raise RequestError(ErrorCode.STALE_COMMAND, f"poll {poll.poll_number} is repeated")
        session.poll_number = poll.poll_number
        await session.changed.wait_until(lambda: bool(session.answers), RESULT_POLL_SECONDS)
        results: list[CallResult] = []
        shared_offers: dict[str, str] = {}
        while session.answers and len(results) < MAX_BATCH_CALLS:
            if isinstance(answer := session.answers.popleft(), _Answer):
                answer = self._encode_answer(context, answer, shared_offers)
            results.append(answer)
            if len(results) % CALLS_PER_TURN == 0:  # one commit ends the polls of all sites
                await CALL_QUEUE.acquire_slot()
        for digest in poll.shared_digests:
            shared_offers.pop(digest, None)
        return ResultBatch(results=results, shared_offers=shared_offers)

    async def run_term(self) -> NoReturn:
        """Remove the sessions of departed workers. The term's end cancels every call."""
        try:
            while True:
                await asyncio.sleep(IDLE_SESSION_SECONDS)
                for key, session in list(self._sessions.items()):
                    if get_monotonic_time() > session.used_at + IDLE_SESSION_SECONDS:
                        self._sessions.pop(key).cancel_calls()
        finally:
            while self._sessions:
                self._sessions.popitem()[1].cancel_calls()

    def _open_session(self, worker: Peer, request: SessionRequest) -> _Session:
        key, number = (worker.name, request.worker_id), request.session_number
        session = self._sessions.get(key)
        if session and number < session.number:
            raise RequestError(ErrorCode.STALE_COMMAND, f"session {number} has ended")
        if session is None or number > session.number:
            if session:
                session.cancel_calls()
            session = self._sessions[key] = _Session(number)
        session.used_at = get_monotonic_time()
        return session

    def _derive_key(self, site: Peer) -> bytes:
        study_name = self._routes[GET_VERSION.path].router.study_name
        return tags.derive_site_key(_derive_master_key(self._secrets[0], study_name), site)

    async def _run_call(self, session: _Session, call: SiteCall, token: object) -> None:
        answer: _Answer | CallResult
        try:
            answer = await self._answer_call(call)
        except RequestError as error:
            answer = _build_error_result(call, error)
        except Exception as exception:
            logger.exception("the handler of %s failed", call.request.path)
            detail = f"{call.request.path} raised {type(exception).__name__}"
            answer = _build_error_result(call, RequestError(ErrorCode.INTERNAL_ERROR, detail))
        finally:
            del session.tasks[token]
        session.answers.append(answer)
        if len(session.answers) == 1:
            session.changed.notify()

    async def _answer_call(self, call: SiteCall) -> _Answer:
        """Apply the checks and limits of a direct call, and run its handler."""
        site, key = call.peer, self._authenticate_call(call)
        router, endpoint, handler = self._routes[call.request.path]
        content = call.request.message_json.encode()
        await router.throttle_request(site, endpoint)
        router.authorize_peer(site, endpoint)
        router.admit_message(site, content)
        try:
            request = decode_message(endpoint.request_type, content)
        except RequestError:
            router.charge_units(site, WASTED_REQUEST_UNITS)
            raise
        return _Answer(call, key, request, await handler(site, request))

    def _encode_answer(
        self, context: LeaderContext, answer: _Answer, shared_offers: dict[str, str]
    ) -> CallResult:
        """Also add the shared part of an offer to `shared_offers`."""
        call, key, request, reply = answer
        if isinstance(reply, VersionOffer) and reply.digest:
            shared = self._encode_shared_offer(reply)
            shared_offers[shared.digest] = shared.content
            route = select_home_route(context, call.peer, getattr(request, "regions", None))
            message_json = reply.replace(home=route).model_dump_json(exclude=SHARED_FIELDS)
        else:
            shared, message_json = _EncodedOffer(), reply.model_dump_json()
        if (size := len(message_json) + len(shared.content)) > REQUEST_UNIT_BYTES:
            self._routes[call.request.path].router.charge_units(call.peer, size / REPLY_UNIT_BYTES)
        tag = tags.compute_reply_tag(key, call.request.tag, shared.digest, message_json)
        return CallResult(
            index=call.index, message_json=message_json, shared_digest=shared.digest, tag=tag
        )

    def _authenticate_call(self, call: SiteCall) -> bytes:
        """Return the site's key, if the call is from the holder of an unexpired certificate."""
        site, request, key = call.peer, call.request, self._derive_key(call.peer)
        tag = tags.compute_request_tag(key, request.call_id, request.path, request.message_json)
        if request.path not in self._routes or not hmac.compare_digest(tag, request.tag):
            raise RequestError(ErrorCode.FORBIDDEN, f"the call is not from {site.name!r:.100}")
        if 0 < site.expires_at < time.time():
            raise RequestError(ErrorCode.FORBIDDEN, f"the certificate of {site.name!r} has expired")
        return key

    def _encode_shared_offer(self, offer: VersionOffer) -> _EncodedOffer:
        fields = {name: getattr(offer, name) for name in SharedOffer.model_fields}
        for cached_fields, encoded in self._offers:
            if cached_fields == fields:  # the values are usually identical, and then not compared
                return encoded
        content = SharedOffer(**fields).model_dump_json()
        encoded = _EncodedOffer(compute_digest(content.encode()), content)
        self._offers.appendleft((fields, encoded))
        return encoded


def _build_error_result(call: SiteCall, error: RequestError) -> CallResult:
    body = ErrorBody(code=error.code, detail=error.detail[:MAX_DETAIL_LENGTH], node=error.node)
    return CallResult(index=call.index, error=body)

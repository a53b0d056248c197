"""Takes the calls of the sites whose home this worker is, and exchanges them with the leader.

It may forget any call, because the site sends it again after each reply without a message.
"""

import asyncio
import itertools
import logging
import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NoReturn

from blockfed.concurrency import Signal, get_monotonic_time, run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.home.messages import (
    HOME_ENDPOINTS,
    MAX_BATCH_CALLS,
    POLL_RESULTS,
    RESULT_POLL_SECONDS,
    SEND_CALLS,
    CallBatch,
    CallResult,
    HomeReply,
    HomeRequest,
    ResultPoll,
    SiteCall,
)
from blockfed.protocol.rpc import Address, Call, Network, Peer, Reply, Request

BATCH_INTERVAL_SECONDS = 0.02  # between the starts of two exchanges in one direction
MAX_EXCHANGE_SECONDS = (
    RESULT_POLL_SECONDS + 1.5
)  # after which sites learn that the leader is silent
EXCHANGE_TIMEOUT_SECONDS = 20
RESTART_DELAY_SECONDS = 0.2
ABANDONED_CALL_SECONDS = 15  # without a request of its site
MAX_CALLS_PER_SITE = 32
MAX_SHARED_OFFERS = 4
PENDING_REPLY = HomeReply()

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _Call:
    message: SiteCall
    expires_at: float = math.inf
    reply: HomeReply | RequestError = PENDING_REPLY
    ended: Signal = field(default_factory=Signal)


class HomeService:
    def __init__(self, worker_id: str, network: Network, replicas: Sequence[Address]) -> None:
        self._worker_id = worker_id
        self._network = network
        self._replicas = replicas
        self._leader = 0, ""  # its epoch and name
        self._reconciled = Signal()
        self._has_session = False
        self._indexes = itertools.count()
        self._calls: dict[tuple[Peer, str], _Call] = {}  # by site and call ID
        self._call_counts: Counter[Peer] = Counter()
        self._unsent_calls: dict[int, _Call] = {}  # by index
        self._unanswered_calls: dict[int, _Call] = {}  # likewise; it includes the unsent ones
        self._call_added = Signal()
        self._exchange_starts: dict[str, float] = {}  # of the running ones, by path
        self._shared_offers: dict[str, str] = {}  # by digest, the least recently used first

    def record_leader(self, name: str, epoch: int) -> None:
        """Call this for each reconcile. A new leader sends one as soon as its term starts."""
        self._leader = epoch, name
        self._reconciled.notify()

    async def answer_call(self, peer: Peer, request: HomeRequest) -> HomeReply:
        call = self._calls.get((peer, request.call_id)) or self._add_call(peer, request)
        call.expires_at = get_monotonic_time() + request.wait_seconds + ABANDONED_CALL_SECONDS
        if call.reply is PENDING_REPLY:
            await call.ended.wait(request.wait_seconds)
        if call.reply is not PENDING_REPLY:
            self._remove_call(call)
        elif self._is_leader_silent():
            raise RequestError(ErrorCode.NO_QUORUM, "the home worker has no contact with a leader")
        if isinstance(call.reply, RequestError):
            raise RequestError(call.reply.code, call.reply.detail, call.reply.node)
        return call.reply

    async def run(self) -> NoReturn:
        await run_until_first(self._run_sessions(), self._remove_abandoned_calls())

    def _add_call(self, peer: Peer, request: HomeRequest) -> _Call:
        if request.path not in HOME_ENDPOINTS:
            raise RequestError(ErrorCode.BAD_REQUEST, f"cannot pass on {request.path!r:.100}")
        if self._call_counts[peer] >= MAX_CALLS_PER_SITE:
            detail = f"a site may have {MAX_CALLS_PER_SITE} open calls at its home worker"
            raise RequestError(ErrorCode.RATE_LIMITED, detail)
        index = next(self._indexes)
        call = _Call(SiteCall(index=index, peer=peer, request=request))
        self._calls[peer, request.call_id] = call
        self._unsent_calls[index] = self._unanswered_calls[index] = call
        self._call_counts[peer] += 1
        self._call_added.notify()
        return call

    def _remove_call(self, call: _Call) -> None:
        peer, index = call.message.peer, call.message.index
        if self._calls.get(key := (peer, call.message.request.call_id)) is call:
            del self._calls[key]
            self._call_counts[peer] -= 1
            if not self._call_counts[peer]:
                del self._call_counts[peer]
            self._unsent_calls.pop(index, None)
            self._unanswered_calls.pop(index, None)

    def _is_leader_silent(self) -> bool:
        started_at = min(self._exchange_starts.values(), default=math.inf)
        return not self._has_session or get_monotonic_time() > started_at + MAX_EXCHANGE_SECONDS

    async def _remove_abandoned_calls(self) -> NoReturn:
        while True:
            await asyncio.sleep(ABANDONED_CALL_SECONDS / 3)
            now = get_monotonic_time()
            for call in [call for call in self._calls.values() if call.expires_at < now]:
                self._remove_call(call)

    async def _run_sessions(self) -> NoReturn:
        session_number, leader = 0, self._leader
        while True:
            if leader == self._leader:  # after a failure, wait for a sign of life
                await self._reconciled.wait()
            session_number, leader = session_number + 1, self._leader
            try:
                await self._run_session(session_number, leader)
            except RequestError as error:
                logger.info("cannot exchange the sites' calls with %s: %s", leader[1], error)
            self._has_session = False
            for call in list(self._unanswered_calls.values()):
                self._remove_call(call)
                call.ended.notify()
            await self._wait_for_other_leader(leader, RESTART_DELAY_SECONDS)

    async def _run_session(self, session_number: int, leader: tuple[int, str]) -> None:
        """Return once another leader has sent a reconcile."""
        address = next((address for address in self._replicas if address.node == leader[1]), None)
        if address is None:
            raise RequestError(ErrorCode.UNREACHABLE, "its address is unknown")
        self._has_session = True
        await run_until_first(
            self._send_calls(address, session_number),
            self._receive_results(address, session_number),
            self._wait_for_other_leader(leader),
        )

    async def _wait_for_other_leader(
        self, leader: tuple[int, str], timeout: float | None = None
    ) -> None:
        await self._reconciled.wait_until(lambda: self._leader != leader, timeout)

    async def _send_calls(self, leader: Address, session_number: int) -> NoReturn:
        while True:
            await self._call_added.wait_until(lambda: bool(self._unsent_calls))
            due_at = get_monotonic_time() + BATCH_INTERVAL_SECONDS
            indexes = list(itertools.islice(self._unsent_calls, MAX_BATCH_CALLS))
            calls = [self._unsent_calls.pop(index).message for index in indexes]
            batch = CallBatch(worker_id=self._worker_id, session_number=session_number, calls=calls)
            await self._call_leader(leader, SEND_CALLS, batch)
            if len(calls) < MAX_BATCH_CALLS:
                await asyncio.sleep(due_at - get_monotonic_time())

    async def _receive_results(self, leader: Address, session_number: int) -> NoReturn:
        poll_numbers = itertools.count(1)
        while True:
            await self._call_added.wait_until(lambda: bool(self._unanswered_calls))
            due_at = get_monotonic_time() + BATCH_INTERVAL_SECONDS
            poll = ResultPoll(
                worker_id=self._worker_id,
                session_number=session_number,
                poll_number=next(poll_numbers),
                shared_digests=tuple(self._shared_offers),
            )
            batch = await self._call_leader(leader, POLL_RESULTS, poll)
            self._shared_offers |= batch.shared_offers
            for result in batch.results:
                self._record_result(result)
            for digest in list(self._shared_offers)[:-MAX_SHARED_OFFERS]:
                del self._shared_offers[digest]
            if len(batch.results) < MAX_BATCH_CALLS:
                await asyncio.sleep(due_at - get_monotonic_time())

    def _record_result(self, result: CallResult) -> None:
        if not (call := self._unanswered_calls.pop(result.index, None)):
            return
        shared_json, digest = "", result.shared_digest
        if digest:
            shared_json = self._shared_offers[digest] = self._shared_offers.pop(digest)
        if error := result.error:
            call.reply = RequestError(error.code, error.detail, error.node)
        else:
            call.reply = HomeReply(
                message_json=result.message_json, shared_json=shared_json, tag=result.tag
            )
        call.ended.notify()

    async def _call_leader(
        self, leader: Address, endpoint: Call[Request, Reply], request: Request
    ) -> Reply:
        self._exchange_starts[endpoint.path] = get_monotonic_time()
        try:
            return await self._network.call(leader, endpoint, request, EXCHANGE_TIMEOUT_SECONDS)
        finally:
            del self._exchange_starts[endpoint.path]

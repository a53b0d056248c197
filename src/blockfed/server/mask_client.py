"""Requests to the mask service, whose nodes all give the same answers."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import Generic

from blockfed.concurrency import Result, get_monotonic_time, run_to_completion
from blockfed.model.record import Digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.masks import (
    CHECK_ENVELOPES,
    GET_MASK_LIMITS,
    SEAL_ROUND,
    Envelope,
    Envelopes,
    MaskLimits,
    SealReply,
    SealRequest,
)
from blockfed.protocol.rpc import Address, Call, Empty, Network, Reply, Request

TIMEOUT_SECONDS = 4  # for each node
AVOIDANCE_SECONDS = 30  # for which a failed node is tried last
MIN_HEADER_BYTES_PER_SECOND = 200e3  # that a node verifies


def compute_timeout(request: Envelopes) -> float:
    header_bytes = sum(len(envelope.header_json) for envelope in request.envelopes)
    return TIMEOUT_SECONDS + header_bytes / MIN_HEADER_BYTES_PER_SECOND


class _RequestBatcher(Generic[Result]):
    """Sends one request at a time. Callers share the next one, so that no reply is outdated."""

    def __init__(self, send_request: Callable[[Envelopes], Awaitable[Result]]) -> None:
        self._send_request = send_request
        self._lock = asyncio.Lock()
        self._envelopes: list[Envelope] = []
        self._next_request: asyncio.Task[Result] | None = None

    async def join_next_request(self, envelopes: Iterable[Envelope]) -> Result:
        self._envelopes += envelopes
        if self._next_request is None:
            self._next_request = asyncio.create_task(self._send_next_request())
        return await run_to_completion(self._next_request)

    async def _send_next_request(self) -> Result:
        async with self._lock:
            envelopes, self._envelopes, self._next_request = self._envelopes, [], None
            return await self._send_request(Envelopes(envelopes=tuple(envelopes)))


class MaskClient:
    def __init__(
        self,
        network: Network,
        nodes: Sequence[Address],
        on_recovery: Callable[[], None] = lambda: None,
    ) -> None:
        self.network = network
        self.nodes = nodes
        self.is_unavailable = False  # no node answered the last request
        self._on_recovery = on_recovery  # called when `is_unavailable` becomes False
        self._failed_at = dict.fromkeys(nodes, -math.inf)
        self._limit_requests = _RequestBatcher(self._request_limits)
        self._check_requests = _RequestBatcher(self._request_check)

    async def fetch_limits(self) -> MaskLimits:
        return await self._limit_requests.join_next_request(())

    async def check_envelopes(self, envelopes: Mapping[str, Envelope]) -> dict[str, str]:
        """Return the fault of each envelope that the service would not seal, by the same key."""
        faults = await self._check_requests.join_next_request(envelopes.values())
        return {key: fault for key, e in envelopes.items() if (fault := faults[e.digest])}

    async def seal_round(self, request: SealRequest) -> SealReply:
        return await self._call_any_node(SEAL_ROUND, request, compute_timeout(request))

    async def try_nodes(
        self, nodes: Sequence[Address], send_request: Callable[[Address], Awaitable[Result]]
    ) -> Result:
        """Return the first result. Raises `no_quorum`, unless a majority refuses permanently."""
        errors, start = [], get_monotonic_time() - AVOIDANCE_SECONDS
        for node in sorted(nodes, key=lambda node: max(self._failed_at[node], start)):
            try:
                result = await send_request(node)
            except RequestError as error:
                errors.append(error)
                self._failed_at[node] = get_monotonic_time()
            else:
                if self.is_unavailable:
                    self.is_unavailable = False
                    self._on_recovery()
                return result
        refusals = [error for error in errors if error.is_permanent]
        if len(refusals) > len(nodes) / 2:
            raise refusals[0]
        self.is_unavailable = True
        raise RequestError(ErrorCode.NO_QUORUM, f"the mask service is unavailable: {errors[0]}")

    async def _call_any_node(
        self, endpoint: Call[Request, Reply], request: Request, timeout: float
    ) -> Reply:
        return await self.try_nodes(
            self.nodes, lambda node: self.network.call(node, endpoint, request, timeout)
        )

    async def _request_limits(self, _: Envelopes) -> MaskLimits:
        return await self._call_any_node(GET_MASK_LIMITS, Empty(), TIMEOUT_SECONDS)

    async def _request_check(self, request: Envelopes) -> dict[Digest, str | None]:
        reply = await self._call_any_node(CHECK_ENVELOPES, request, compute_timeout(request))
        return {e.digest: fault for e, fault in zip(request.envelopes, reply.faults, strict=True)}

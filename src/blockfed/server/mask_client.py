"""Requests to the mask service, whose nodes all give the same answers."""

import math
from collections.abc import Awaitable, Callable, Sequence

from blockfed.concurrency import Result, get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.masks import GET_MASK_LIMITS, MaskLimits
from blockfed.protocol.rpc import Address, Call, Empty, Network, Reply, Request

TIMEOUT_SECONDS = 4  # for each node
AVOIDANCE_SECONDS = 30  # for which a failed node is tried last


class MaskClient:
    def __init__(self, network: Network, nodes: Sequence[Address]) -> None:
        self.network = network
        self.nodes = nodes
        self._failed_at = dict.fromkeys(nodes, -math.inf)

    async def call(
        self, endpoint: Call[Request, Reply], request: Request, timeout: float = TIMEOUT_SECONDS
    ) -> Reply:
        return await self.try_nodes(
            self.nodes, lambda node: self.network.call(node, endpoint, request, timeout)
        )

    async def fetch_limits(self) -> MaskLimits:
        return await self.call(GET_MASK_LIMITS, Empty())

    async def try_nodes(
        self, nodes: Sequence[Address], send_request: Callable[[Address], Awaitable[Result]]
    ) -> Result:
        """Return the first result. Raises `no_quorum`, unless a majority refuses permanently."""
        errors, start = [], get_monotonic_time() - AVOIDANCE_SECONDS
        for node in sorted(nodes, key=lambda node: max(self._failed_at[node], start)):
            try:
                return await send_request(node)
            except RequestError as error:
                errors.append(error)
                self._failed_at[node] = get_monotonic_time()
        refusals = [error for error in errors if error.is_permanent]
        if len(refusals) > len(nodes) / 2:
            raise refusals[0]
        raise RequestError(ErrorCode.NO_QUORUM, f"the mask service is unavailable: {errors[0]}")

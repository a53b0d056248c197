"""A `Network` that calls a server through a replica while the direct link makes no progress.

Once requests to a server have had no reply for 0.5 s, it gets a ping. If that has none for 0.5 s,
every other route gets one too. Only if one of those succeeds first do the requests start again on
it, so they must be idempotent. It carries commands and mask sums, never a site's update.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable, Mapping
from dataclasses import dataclass, field

from blockfed.concurrency import Result, cancel_tasks, get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import (
    PING,
    Address,
    Call,
    Download,
    Empty,
    Frame,
    FrameReader,
    Network,
    Reply,
    Request,
    Upload,
)

SILENCE_SECONDS = 0.5
MIN_CHECK_INTERVAL_SECONDS = 0.05
PING_TIMEOUT_SECONDS = 3
GRACE_SECONDS = 0.25  # for the current route, because a paused server answers all at once
DIRECT_RETRY_SECONDS = 5

OpenTunnel = Callable[[Address], Network]  # returns the network that connects through that relay

logger = logging.getLogger(__name__)


@dataclass
class _Route:
    relay: str | None = None
    answered_at: float = -math.inf
    direct_tried_at: float = -math.inf
    scopes: list[asyncio.Timeout] = field(default_factory=list)  # of the pending requests
    monitor: asyncio.Task[None] | None = None


class ReroutingNetwork:
    def __init__(self, direct: Network, tunnels: Mapping[str, Network]) -> None:
        """`tunnels` has a network for each relay, by that replica's name."""
        self._direct = direct
        self._networks: dict[str | None, Network] = {None: direct}
        self._networks.update(tunnels.items())
        self._routes: dict[Address, _Route] = {}

    async def call(
        self, address: Address, endpoint: Call[Request, Reply], request: Request, timeout: float
    ) -> Reply:
        return await self._send_request(
            address, lambda network: network.call(address, endpoint, request, timeout)
        )

    @contextlib.asynccontextmanager
    async def download(
        self, address: Address, endpoint: Download[Request], request: Request, timeout: float
    ) -> AsyncIterator[FrameReader]:
        """Only the wait for the first frame moves to another route."""
        async with contextlib.AsyncExitStack() as stack:

            def open_download(network: Network) -> Awaitable[FrameReader]:
                download = network.download(address, endpoint, request, timeout)
                return stack.enter_async_context(download)

            yield await self._send_request(address, open_download)

    async def upload(
        self,
        address: Address,
        endpoint: Upload[Request, Reply],
        request: Request,
        frames: AsyncIterable[Frame],
        timeout: float,
    ) -> Reply:
        return await self._direct.upload(address, endpoint, request, frames, timeout)

    async def probe_port(self, address: Address, timeout: float) -> bool:
        return await self._direct.probe_port(address, timeout)

    def has_long_path(self) -> bool:
        return self._direct.has_long_path()

    def open_idle_connections(self, address: Address, count: int) -> None:
        self._direct.open_idle_connections(address, count)

    async def _send_request(
        self, address: Address, send: Callable[[Network], Awaitable[Result]]
    ) -> Result:
        route = self._routes.setdefault(address, _Route())
        for _ in self._networks:
            if not route.scopes:  # the silence starts with the oldest pending request
                route.answered_at = get_monotonic_time()
            if route.monitor is None or route.monitor.done():
                route.monitor = asyncio.create_task(self._monitor_route(address, route))
            try:
                async with asyncio.timeout(None) as scope:
                    route.scopes.append(scope)
                    result = await send(self._networks[route.relay])
            except TimeoutError:
                if not scope.expired():
                    raise
            else:
                route.answered_at = get_monotonic_time()
                return result
            finally:
                route.scopes.remove(scope)
        raise RequestError(ErrorCode.UNREACHABLE, f"{address}: each route stalls in turn")

    async def _monitor_route(self, address: Address, route: _Route) -> None:
        while True:
            remaining_seconds = route.answered_at + SILENCE_SECONDS - get_monotonic_time()
            await asyncio.sleep(max(remaining_seconds, MIN_CHECK_INTERVAL_SECONDS))
            now = get_monotonic_time()
            if route.scopes and now >= route.answered_at + SILENCE_SECONDS:
                await self._select_route(address, route)
                route.answered_at = get_monotonic_time()
            elif route.relay and now >= route.direct_tried_at + DIRECT_RETRY_SECONDS:
                if await self._ping_server(address, None):
                    logger.info("the direct link to %s works again", address)
                    route.relay = None
                route.direct_tried_at = get_monotonic_time()
            elif not route.scopes:
                return

    async def _select_route(self, address: Address, route: _Route) -> None:
        """Interrupt the pending requests if only another route answers."""
        current = asyncio.create_task(self._ping_server(address, route.relay))
        others: dict[asyncio.Task[bool], str | None] = {}

        def is_current_working() -> bool:
            return current.done() and current.result()

        try:
            await asyncio.wait([current], timeout=SILENCE_SECONDS)
            for relay in () if is_current_working() else self._networks:
                if relay not in (route.relay, address.node):
                    others[asyncio.create_task(self._ping_server(address, relay))] = relay
            while not is_current_working() and (pending := [t for t in others if not t.done()]):
                pending += [] if current.done() else [current]
                await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                if working := [relay for t, relay in others.items() if t.done() and t.result()]:
                    await asyncio.wait([current], timeout=GRACE_SECONDS)
                    if not is_current_working():
                        self._change_route(address, route, working[0])
                    return
        finally:
            await cancel_tasks([current, *others])

    def _change_route(self, address: Address, route: _Route, relay: str | None) -> None:
        logger.warning("calling %s %s", address, f"through {relay}" if relay else "directly")
        route.relay, route.direct_tried_at = relay, get_monotonic_time()
        for scope in route.scopes:
            if not scope.expired():
                scope.reschedule(-math.inf)

    async def _ping_server(self, address: Address, relay: str | None) -> bool:
        """Return whether the route works. A refusal, even of the connection, shows that too."""
        try:
            await self._networks[relay].call(address, PING, Empty(), PING_TIMEOUT_SECONDS)
        except RequestError as error:
            return error.code is not ErrorCode.UNREACHABLE
        return True

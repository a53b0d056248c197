"""Shows the replicas' dashboard to a browser on this machine, which has no client certificate."""

import asyncio
import contextlib
import secrets
from collections import deque
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from importlib.resources import files

from aiohttp import web
from pydantic import ValidationError

from blockfed.concurrency import cancel_tasks, get_monotonic_time
from blockfed.model.record import describe_validation_error
from blockfed.protocol.activity import GET_DASHBOARD, DashboardView, SiteFilter
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Address, Network, replace_addresses
from blockfed.transport.leader import CALL_TIMEOUT_SECONDS

HOST = "127.0.0.1"
OTHER_REPLICA_DELAY_SECONDS = 1.5  # above the time for which a status waits for a silent replica
OUTAGE_DELAY_SECONDS = 2  # for a view with a leader, after one without
ASSETS = {
    "/": ("index.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    "/dashboard.js": ("dashboard.js", "text/javascript"),
}
SECURITY_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


class Forwarder:
    """It forwards one read-only call, and only for the browser that redeemed the token."""

    def __init__(self, network: Network, replicas: Sequence[Address]) -> None:
        self._network = network
        self._replicas = deque(replicas)  # the last one that knew a leader is first
        self._token: str | None = secrets.token_urlsafe()
        self._session_key = secrets.token_urlsafe()

    def move_replicas(self, addresses: Sequence[Address]) -> None:
        self._replicas = deque(replace_addresses(self._replicas, addresses))

    @asynccontextmanager
    async def serve_dashboard(self, port: int) -> AsyncIterator[str]:
        """Listen on loopback, and yield the URL that works once."""
        application = web.Application()
        application.add_routes(web.get(path, _get_asset) for path in ASSETS)
        application.router.add_post("/session", self._redeem_token)
        application.router.add_get("/view", self._get_view)
        application.on_response_prepare.append(_add_security_headers)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
        await runner.setup()
        try:
            await web.TCPSite(runner, HOST, port).start()
            yield f"http://{HOST}:{runner.addresses[0][1]}/#{self._token}"
        finally:
            await runner.cleanup()

    async def _redeem_token(self, request: web.Request) -> web.Response:
        _check_authorization(request, self._token)
        self._token = None
        return web.Response(text=self._session_key)

    async def _get_view(self, request: web.Request) -> web.Response:
        _check_authorization(request, self._session_key)
        try:
            site_filter = SiteFilter.decode(request.query.get("filter", "{}"))
        except ValidationError as error:
            raise web.HTTPBadRequest(text=f"filter: {describe_validation_error(error)}") from None
        return web.json_response(body=(await self._fetch_view(site_filter)).encode())

    async def _fetch_view(self, site_filter: SiteFilter) -> DashboardView:
        """Return the first view with a leader. A silent replica delays it by a bounded time."""

        async def call_replica(address: Address, delay_seconds: float) -> DashboardView:
            await asyncio.sleep(delay_seconds)
            view = await self._network.call(
                address, GET_DASHBOARD, site_filter, CALL_TIMEOUT_SECONDS
            )
            if view.has_leader:
                names = [replica.node for replica in self._replicas]  # it may have moved
                self._replicas.rotate(-names.index(address.node))
            return view

        tasks = [
            asyncio.create_task(call_replica(address, OTHER_REPLICA_DELAY_SECONDS if index else 0))
            for index, address in enumerate(self._replicas)
        ]
        view, errors = None, []
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as timeout:
                    for reply in asyncio.as_completed(tasks):
                        try:
                            view = await reply
                        except RequestError as error:
                            errors.append(str(error))
                            continue
                        if view.has_leader:
                            break
                        if timeout.when() is None:  # only this replica may be cut off
                            timeout.reschedule(get_monotonic_time() + OUTAGE_DELAY_SECONDS)
        finally:
            await cancel_tasks(tasks)
        if view is None:
            raise web.HTTPBadGateway(text=f"No replica answers: {'; '.join(errors)}")
        return view


def _check_authorization(request: web.Request, expected: str | None) -> None:
    actual = request.headers.get("Authorization", "")
    if not (expected and actual.isascii() and secrets.compare_digest(actual, expected)):
        text = "This link works only once. Run `blockfed dashboard` again for a new one."
        raise web.HTTPForbidden(text=text)


async def _get_asset(request: web.Request) -> web.Response:
    name, content_type = ASSETS[request.path]
    text = (files("blockfed.server.dashboard") / "static" / name).read_text("utf-8")
    return web.Response(text=text, content_type=content_type)


async def _add_security_headers(_: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(SECURITY_HEADERS)

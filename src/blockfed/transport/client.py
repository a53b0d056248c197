"""The `Network` that speaks HTTPS with mutual TLS."""

import asyncio
import errno
import urllib.request
from collections.abc import AsyncIterable, AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from types import SimpleNamespace
from typing import Any, Self

import aiohttp
from yarl import URL

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import (
    Address,
    Call,
    Download,
    Endpoint,
    Frame,
    FrameReader,
    Reply,
    Request,
    Upload,
)
from blockfed.transport import framing
from blockfed.transport.tls import Credentials, get_server_name

KEEPALIVE_TIMEOUT_SECONDS = 1800.0
MAX_REPLY_BYTES = 1 << 30


class _Attempt:
    """One attempt to send a request, and what it has done so far."""

    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self.timeout = asyncio.timeout(timeout_seconds)
        self.is_finished = False
        self.is_connection_reused = False
        self.has_consumed_frames = False
        self.producer_error: Exception | None = None

    def _set_timeout(self, *, is_enabled: bool) -> None:
        if not (self.is_finished or self.timeout.expired()):
            deadline = asyncio.get_running_loop().time() + self._timeout_seconds
            self.timeout.reschedule(deadline if is_enabled else None)

    async def generate_body(
        self, message: bytes, frames: AsyncIterable[Frame]
    ) -> AsyncIterator[bytes]:
        yield framing.MESSAGE_LENGTH.pack(len(message)) + message
        self.has_consumed_frames = True
        try:
            self._set_timeout(is_enabled=False)  # a slow producer is not the peer's fault
            async for frame in frames:
                for piece in framing.encode_frame(frame):
                    self._set_timeout(is_enabled=True)
                    yield piece
                self._set_timeout(is_enabled=False)
        except Exception as error:
            self.producer_error = error
            raise
        finally:
            self._set_timeout(is_enabled=True)


async def _record_reuse(session: object, context: SimpleNamespace, parameters: object) -> None:
    context.trace_request_ctx["attempt"].is_connection_reused = True


class HttpNetwork:
    """Calls servers as `credentials.peer`, over a pool of keep-alive connections.

    With `gateway`, every connection goes to that host and port, which routes on the SNI. With
    `use_environment_proxy`, connections are tunnelled as HTTPS_PROXY and NO_PROXY specify.
    """

    def __init__(
        self,
        credentials: Credentials,
        *,
        gateway: tuple[str, int] | None = None,
        use_environment_proxy: bool = False,
    ) -> None:
        self.credentials = credentials
        self._gateway = gateway
        self._proxy = urllib.request.getproxies().get("https") if use_environment_proxy else None
        self._session: aiohttp.ClientSession | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        session, self._session = self._session, None
        if session:
            await session.close()

    async def call(
        self, address: Address, endpoint: Call[Request, Reply], request: Request, timeout: float
    ) -> Reply:
        async with self._post(address, endpoint, request, None, timeout) as reader:
            content = await reader.read_to_end("the reply", MAX_REPLY_BYTES)
        return framing.decode_message(endpoint.reply_type, content)

    async def upload(
        self,
        address: Address,
        endpoint: Upload[Request, Reply],
        request: Request,
        frames: AsyncIterable[Frame],
        timeout: float,
    ) -> Reply:
        async with self._post(address, endpoint, request, frames, timeout) as reader:
            content = await reader.read_to_end("the reply", MAX_REPLY_BYTES)
        return framing.decode_message(endpoint.reply_type, content)

    @asynccontextmanager
    async def download(
        self, address: Address, endpoint: Download[Request], request: Request, timeout: float
    ) -> AsyncIterator[FrameReader]:
        async with self._post(address, endpoint, request, None, timeout) as reader:
            yield reader

    @asynccontextmanager
    async def _post(
        self,
        address: Address,
        endpoint: Endpoint[Request],
        request: Request,
        frames: AsyncIterable[Frame] | None,
        timeout: float,
    ) -> AsyncIterator[framing.BodyReader]:
        message = request.encode()
        description = f"the message for {endpoint.path}"
        framing.check_size(description, len(message), endpoint.max_request_bytes)
        convert_error = partial(_convert_error, address, timeout)
        async with await self._send(address, endpoint.path, message, frames, timeout) as response:
            reader = framing.BodyReader(response.content, timeout, convert_error)
            if response.status != 200:
                raise framing.decode_error(await reader.read_to_end("the error", MAX_REPLY_BYTES))
            yield reader

    async def _send(
        self,
        address: Address,
        path: str,
        message: bytes,
        frames: AsyncIterable[Frame] | None,
        timeout: float,
    ) -> aiohttp.ClientResponse:
        host, port = self._gateway or (address.host, address.port)
        is_direct = not self._proxy or urllib.request.proxy_bypass(host)
        while True:
            attempt = _Attempt(timeout)
            body: Any = message if frames is None else attempt.generate_body(message, frames)
            try:
                async with attempt.timeout:
                    return await self._get_session().post(
                        URL.build(scheme="https", host=host, port=port, path=path),
                        data=body,
                        # The interim reply exposes a dead connection before a frame is consumed.
                        expect100=frames is not None,
                        server_hostname=get_server_name(address),
                        proxy=None if is_direct else self._proxy,
                        allow_redirects=False,
                        trace_request_ctx={"attempt": attempt},
                    )
            except (OSError, aiohttp.ClientError) as error:
                if attempt.producer_error:
                    raise attempt.producer_error from None
                was_closed_while_idle = attempt.is_connection_reused and not (
                    attempt.has_consumed_frames or isinstance(error, TimeoutError)
                )
                if not was_closed_while_idle:
                    raise _convert_error(address, timeout, error) from error
            finally:
                attempt.is_finished = True

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            trace_config = aiohttp.TraceConfig()
            trace_config.on_connection_reuseconn.append(_record_reuse)
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(
                    ssl=self.credentials.client_context,
                    limit=0,
                    keepalive_timeout=KEEPALIVE_TIMEOUT_SECONDS,
                ),
                timeout=aiohttp.ClientTimeout(),
                cookie_jar=aiohttp.DummyCookieJar(),
                auto_decompress=False,
                trace_configs=[trace_config],
            )
        return self._session


def _convert_error(address: Address, timeout: float, error: Exception) -> RequestError:
    if isinstance(error, aiohttp.ClientConnectorError) and (
        getattr(error.os_error, "errno", None) == errno.ECONNREFUSED
    ):
        detail = f"{address}: connection refused by {error.host}:{error.port}"
        return RequestError(ErrorCode.CONNECTION_REFUSED, detail)
    cause = f"no progress for {timeout:g} s" if isinstance(error, TimeoutError) else str(error)
    return RequestError(ErrorCode.UNREACHABLE, f"{address}: {cause}")

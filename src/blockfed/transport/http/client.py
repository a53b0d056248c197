"""The `Network` that speaks HTTPS with mutual TLS."""

import asyncio
from collections.abc import AsyncIterable, AsyncIterator
from contextlib import asynccontextmanager, nullcontext, suppress
from functools import partial
from typing import NamedTuple, Self

from cryptography import x509
from pydantic import Field

from blockfed.model.record import Record
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import RENEW_CERTIFICATE
from blockfed.protocol.relay import LeaderName, RelayRequest
from blockfed.protocol.rounds import RoundRequest
from blockfed.protocol.rpc import (
    Address,
    Call,
    Download,
    Endpoint,
    Frame,
    FrameReader,
    Reply,
    Request,
    Role,
    Upload,
)
from blockfed.protocol.sites import POLL_SECONDS, SubmitRequest, VersionOffer, VersionRequest
from blockfed.transport.connections.connector import (
    open_connection,
    open_stream,
    read_environment_proxy,
    select_proxy,
    wait_for_lookup,
)
from blockfed.transport.connections.stream import ConnectionLostError, TlsStream
from blockfed.transport.http import framing
from blockfed.transport.http.body import BodyReader
from blockfed.transport.http.heads import Head, read_head
from blockfed.transport.http.pipeline import Exchange, PipelinedReader
from blockfed.transport.http.pool import ConnectionPool, PollEvictedError
from blockfed.transport.http.upload_body import UploadBody
from blockfed.transport.http.upload_progress import PROGRESS_HEADER
from blockfed.transport.http.versioning import VERSION_QUERY, check_server_version
from blockfed.transport.links.connection_limit import Priority
from blockfed.transport.revoked_servers import RevokedServers
from blockfed.transport.sockets import LONG_ROUND_TRIP_SECONDS
from blockfed.transport.tls import Credentials, get_server_name

MAX_REPLY_BYTES = 1 << 30
MIN_POLL_DELAY_SECONDS = 0.25  # after an eviction; it doubles with each further one
MAX_POLL_DELAY_SECONDS = 4
# The interim reply exposes a dead pooled connection while the body can still be repeated.
UPLOAD_HEADERS = "Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n"


class OutgoingRelayRequest(RelayRequest):
    """Competes for a connection like `original`, so that a relayed poll can be evicted."""

    original: Record = Field(exclude=True)


class _SlotPolicy(NamedTuple):
    """How a request competes for a connection under a limit."""

    priority: Priority
    is_evictable: bool = False
    reserved_seconds: float = 0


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
        self.revoked_servers = RevokedServers()
        self._gateway = gateway
        self._proxy = read_environment_proxy() if use_environment_proxy else None
        is_node = credentials.peer.role in (Role.REPLICA, Role.WORKER)
        self.pool = ConnectionPool(self._open_stream, discovers_limit=not is_node)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def wait_for_lookup(self, address: Address) -> None:
        host, port = self._gateway or (address.host, address.port)
        await wait_for_lookup(host, port, select_proxy(self._proxy, host, port))

    async def fetch_server_certificate(self, address: Address, timeout: float) -> x509.Certificate:
        """Return the verified certificate that `address` presents to a new connection."""
        await self.wait_for_lookup(address)
        stream = await self._open_stream(address, timeout)
        try:
            return stream.get_peer_certificate()
        finally:
            stream.close()

    async def probe_port(self, address: Address, timeout: float) -> bool:
        try:
            async with asyncio.timeout(timeout):
                (await open_connection(address.host, address.port, proxy=None)).close()
        except (OSError, UnicodeError):
            return False
        return True

    async def close(self) -> None:
        """Close every connection. Requests in progress fail."""
        self.pool.close()

    def has_long_path(self) -> bool:
        """Return whether the servers may be outside this machine's datacenter."""
        seconds = self.pool.path.round_trip_seconds
        return self._proxy is not None or (
            seconds is not None and seconds > LONG_ROUND_TRIP_SECONDS
        )

    def open_idle_connections(self, address: Address, count: int) -> None:
        self.pool.open_idle_streams(address, count, self.credentials.context)

    def is_sent_by_relay(self, address: Address, is_upload: bool) -> bool:
        """Return whether a proxy or a gateway is the sender on the site's link."""
        host, port = self._gateway or (address.host, address.port)
        return (select_proxy(self._proxy, host, port) if is_upload else self._gateway) is not None

    async def call(
        self, address: Address, endpoint: Call[Request, Reply], request: Request, timeout: float
    ) -> Reply:
        """An evicted poll pauses, and then reserves its connection for as long, so it advances."""
        original = request.original if isinstance(request, OutgoingRelayRequest) else request
        if isinstance(original, SubmitRequest | VersionRequest):
            self.pool.path.idle_timeout_factor = original.poll_seconds / POLL_SECONDS
        delay_seconds = 0.0
        while True:
            with suppress(PollEvictedError):
                post = self._post_request(address, endpoint, request, None, timeout, delay_seconds)
                async with post as exchange:
                    reply = await _read_reply(exchange.body, endpoint.reply_type)
                if isinstance(reply, VersionOffer):  # a site's first request has the default
                    self.pool.path.idle_timeout_factor = reply.poll_seconds / POLL_SECONDS
                return reply
            delay_seconds = min(2 * delay_seconds or MIN_POLL_DELAY_SECONDS, MAX_POLL_DELAY_SECONDS)
            await asyncio.sleep(delay_seconds)

    async def upload(
        self,
        address: Address,
        endpoint: Upload[Request, Reply],
        request: Request,
        frames: AsyncIterable[Frame],
        timeout: float,
    ) -> Reply:
        async with self._post_request(address, endpoint, request, frames, timeout) as exchange:
            return await _read_reply(exchange.body, endpoint.reply_type)

    @asynccontextmanager
    async def download(
        self, address: Address, endpoint: Download[Request], request: Request, timeout: float
    ) -> AsyncIterator[FrameReader]:
        def encode_request(next_request: Record) -> bytes:
            self._check_revocation(exchange.stream)
            message = next_request.encode()
            return _encode_head(address, endpoint, _format_length(message)) + message

        async with self._post_request(address, endpoint, request, None, timeout) as exchange:
            check_reply = partial(self._check_reply, address, endpoint, exchange)
            round_trip_seconds = self.pool.path.scale_handshake_seconds(0.5)  # also beyond a proxy
            yield PipelinedReader(exchange, encode_request, check_reply, round_trip_seconds)

    @asynccontextmanager
    async def _post_request(
        self,
        address: Address,
        endpoint: Endpoint[Request],
        request: Request,
        frames: AsyncIterable[Frame] | None,
        timeout: float,
        reserved_seconds: float = 0,
    ) -> AsyncIterator[Exchange]:
        """Yield a successful reply. If it is read to its end, the stream is pooled."""
        message = request.encode()
        description = f"the message for {endpoint.path}"
        framing.check_size(description, len(message), endpoint.max_request_bytes)
        policy = _select_slot_policy(endpoint, request, reserved_seconds)
        upload = None if frames is None else UploadBody(message, frames)
        stream, head = await self._start_request(
            address, endpoint, upload or message, timeout, policy
        )
        exchange = None
        try:
            if not isinstance(endpoint, Call):
                self._configure_transfer(stream)
            is_sent = upload is None
            if upload and head.is_interim:
                is_sent = await upload.send_remainder(stream)
                while head.is_interim:
                    head = await read_head(stream, is_reply=True)
            exchange = Exchange(stream, head)
            await self._check_reply(address, endpoint, exchange)
            yield exchange
        finally:
            is_reusable = exchange is not None and exchange.is_reusable and is_sent
            self.pool.release_stream(address, stream, is_reusable)

    async def _check_reply(
        self, address: Address, endpoint: Endpoint[Request], exchange: Exchange
    ) -> None:
        """Raise the error that the current reply of `exchange` contains, if any."""
        check_server_version(address, exchange.head)
        if exchange.head.status == 200:
            return
        content = await framing.read_whole_body(exchange.body, "an error", framing.MAX_ERROR_BYTES)
        error = framing.decode_error(content)
        is_forbidden = error.code is ErrorCode.FORBIDDEN and endpoint != RENEW_CERTIFICATE
        if is_forbidden and self.credentials.is_being_replaced(exchange.stream.context):
            raise RequestError(ErrorCode.UNAVAILABLE, f"during a renewal: {error.detail}")
        raise error

    def _check_revocation(self, stream: TlsStream) -> None:
        """Call it for each request, because the connection may precede a revocation."""
        if stream.server:
            self.revoked_servers.check_server(stream.server, stream.label)

    async def _start_request(
        self,
        address: Address,
        endpoint: Endpoint[Request],
        content: bytes | UploadBody,
        timeout: float,
        policy: _SlotPolicy,
    ) -> tuple[TlsStream, Head]:
        """Send all but the remainder of an upload, and read the first head of the reply.

        A pooled connection may have died while idle. Then the request goes to a new one.
        """
        close_count = self.pool.close_count
        stream = self.pool.take_idle_stream(address, self.credentials.context)
        if not stream and await self.pool.wait_for_early_stream(address):
            stream = self.pool.take_idle_stream(address, self.credentials.context)
        if stream:
            stream.timeout, stream.is_low_priority = timeout, False
            try:
                return await self._send_head(stream, address, endpoint, content, policy)
            except ConnectionLostError:
                if self.pool.close_count != close_count:  # `close` ended it
                    raise
        stream = await self.pool.open_stream(address, timeout, policy.priority)
        return await self._send_head(stream, address, endpoint, content, policy)

    def _configure_transfer(self, stream: TlsStream) -> None:
        stream.is_low_priority = self.credentials.peer.role is Role.SITE

    async def _open_stream(self, address: Address, timeout: float) -> TlsStream:
        return await open_stream(self.credentials, address, self._gateway, self._proxy, timeout)

    async def _send_head(
        self,
        stream: TlsStream,
        address: Address,
        endpoint: Endpoint[Request],
        content: bytes | UploadBody,
        policy: _SlotPolicy,
    ) -> tuple[TlsStream, Head]:
        is_site = self.credentials.peer.role is Role.SITE
        if isinstance(content, UploadBody):
            headers, message = UPLOAD_HEADERS + PROGRESS_HEADER * is_site, b""
        else:
            headers, message = _format_length(content), content
        head = _encode_head(address, endpoint, headers)
        try:
            self._check_revocation(stream)
            with suppress(ConnectionLostError):  # the read finds the reply or the cause
                # On a long path, one packet for both slows the upload (journal/flat-requests.md).
                if isinstance(content, UploadBody) and is_site and not self.has_long_path():
                    await content.get_writer(stream, head)
                else:
                    await stream.write(head, message)
            # A node's frames may come from another connection, whose loss must not cause a retry.
            if isinstance(content, UploadBody) and is_site and self.has_long_path():
                await content.send_start(stream)
            eviction = self.pool.allow_poll_eviction(stream, policy.reserved_seconds)
            with eviction if policy.is_evictable else nullcontext():
                return stream, await read_head(stream, is_reply=True)
        except BaseException:
            self.pool.release_stream(address, stream, is_reusable=False)
            raise


def _format_length(message: bytes) -> str:
    return f"Content-Length: {len(message)}\r\n"


def _encode_head(address: Address, endpoint: Endpoint[Request], headers: str) -> bytes:
    return (
        f"POST {endpoint.path}?{VERSION_QUERY} HTTP/1.1\r\n"
        f"Host: {get_server_name(address)}\r\n{headers}\r\n"
    ).encode()


def _select_slot_policy(
    endpoint: Endpoint[Request], request: Record, reserved_seconds: float
) -> _SlotPolicy:
    if not isinstance(endpoint, Call):
        return _SlotPolicy(Priority.TRANSFER)
    if isinstance(request, OutgoingRelayRequest):
        request = request.original
    is_round_poll = isinstance(request, RoundRequest) and request.after is not None
    if is_round_poll or isinstance(request, LeaderName):  # these run all the time
        return _SlotPolicy(Priority.BACKGROUND, is_evictable=True)
    return _SlotPolicy(Priority.CALL, hasattr(request, "poll_seconds"), reserved_seconds)


async def _read_reply(body: BodyReader, reply_type: type[Reply]) -> Reply:
    content = await framing.read_whole_body(body, "the reply", MAX_REPLY_BYTES)
    return framing.decode_message(reply_type, content, is_reply=True)

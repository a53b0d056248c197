"""Serves a `Router` over HTTPS with mutual TLS."""

import asyncio
import logging
import socket
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext, suppress

from blockfed.concurrency import cancel_tasks
from blockfed.errors import ConfigurationError
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer, Router
from blockfed.transport.connections.byte_counts import get_peer_counts
from blockfed.transport.connections.cpu_budget import measure_steps
from blockfed.transport.connections.handover import (
    find_port_offset,
    receive_connections,
    send_connection,
)
from blockfed.transport.connections.handshakes import PendingHandshakes
from blockfed.transport.connections.session import TlsSession
from blockfed.transport.connections.session_factory import create_session
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.file_limit import FileLimit
from blockfed.transport.http.request_handler import RequestHandler, refuse_connection
from blockfed.transport.http.site_connections import SiteConnections
from blockfed.transport.sockets import (
    close_in_forked_children,
    create_listener,
    remove_ipv4_mapping,
    select_congestion_control,
)
from blockfed.transport.tls import Credentials, identify_caller

logger = logging.getLogger(__name__)

HANDSHAKE_TIMEOUT_SECONDS = 60.0
STALL_TIMEOUT_SECONDS = 120.0
KEEPALIVE_TIMEOUT_SECONDS = 3600.0
LINGER_TIMEOUT_SECONDS = 10.0
ACCEPT_RETRY_SECONDS = 1.0
# While the limit on open files keeps new connections in the listen backlog:
FILE_LIMIT_RETRY_SECONDS = 0.02
FILE_LIMIT_HANDSHAKE_TIMEOUT_SECONDS = 3.0
LISTEN_BACKLOG = 4096
ACCEPTS_PER_ITERATION = 32
# RFC 8446, section 5.5 allows 389 GB under one AES-GCM key, and OpenSSL never updates it.
MAX_CONNECTION_BYTES = 128 << 30


@asynccontextmanager
async def serve_router(
    router: Router,
    credentials: Credentials,
    host: str,
    port: int,
    file_limit: FileLimit | None = None,
    port_offset: int = 0,
) -> AsyncIterator[int]:
    """Serve `router` and yield the bound port. Leaving the context cancels running handlers.

    With a `port_offset`, it also serves what the process at `port` minus that hands over.
    """
    try:
        listener = create_listener(host, port, LISTEN_BACKLOG)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {host}:{port}: {error.strerror}") from error
    with listener:
        close_in_forked_children(listener)
        select_congestion_control(listener)
        server = _Server(
            router, credentials, listener, file_limit or FileLimit(), host, port_offset
        )
        try:
            with (
                receive_connections(host, port, server.adopt_connection)
                if port_offset
                else nullcontext()
            ):
                yield listener.getsockname()[1]
        finally:
            await server.stop()


class _Server:
    """Runs one task for each connection of `listener`."""

    def __init__(
        self,
        router: Router,
        credentials: Credentials,
        listener: socket.socket,
        file_limit: FileLimit,
        host: str,
        port_offset: int,
    ) -> None:
        self._host, self._port_offset = host, port_offset
        self._router = router
        self._credentials = credentials
        self._listener = listener
        self._loop = asyncio.get_running_loop()
        self._streams: dict[asyncio.Task[None], TlsStream] = {}
        self._file_limit = file_limit
        self._handshakes = PendingHandshakes(self._file_limit.descriptor_count)
        self._site_connections = SiteConnections(router, self._file_limit)
        self._sweep_task = asyncio.create_task(self._site_connections.run())
        listener.setblocking(False)
        self._accept_handle = self._loop.call_soon(self._start_accepting)

    async def stop(self) -> None:
        self._accept_handle.cancel()
        self._loop.remove_reader(self._listener)
        await cancel_tasks([self._sweep_task, *self._streams])

    def _start_accepting(self) -> None:
        self._loop.add_reader(self._listener, self._accept_connections)

    def _pause_accepting(self, delay_seconds: float) -> None:
        self._router.record_backlog()
        self._loop.remove_reader(self._listener)
        self._accept_handle = self._loop.call_later(delay_seconds, self._start_accepting)

    def _accept_connections(self) -> None:
        for _ in range(ACCEPTS_PER_ITERATION):
            try:
                if not self._file_limit.can_accept_connection(self._listener):
                    self._site_connections.request_descriptors()
                    self._handshakes.evict_expired_tasks(FILE_LIMIT_HANDSHAKE_TIMEOUT_SECONDS)
                    self._pause_accepting(FILE_LIMIT_RETRY_SECONDS)
                    return
                connection, (host, port, *_) = self._listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:  # such as the limit on open files
                logger.error("cannot accept a connection: %s", error)
                self._pause_accepting(ACCEPT_RETRY_SECONDS)
                return
            host = remove_ipv4_mapping(host)
            self._start_connection(connection, host, port)
        self._router.record_backlog()

    def adopt_connection(self, connection: socket.socket, client_hello: bytes) -> None:
        try:
            host, port, *_ = connection.getpeername()
        except (OSError, ValueError):  # the client has reset it
            connection.close()
        else:
            self._start_connection(connection, remove_ipv4_mapping(host), port, client_hello)

    def _start_connection(
        self, connection: socket.socket, host: str, port: int, client_hello: bytes = b""
    ) -> None:
        close_in_forked_children(connection)
        session = create_session(self._credentials.context, server_name=None)
        if client_hello:
            session.add_client_hello(client_hello)
        stream = TlsStream(connection, session, f"{host}:{port}", STALL_TIMEOUT_SECONDS)
        serving = self._serve_connection(stream, session, host, connection, client_hello)
        task = asyncio.create_task(serving)
        self._streams[task] = stream
        task.add_done_callback(self._close_connection)
        self._handshakes.add_task(task, host)

    def _close_connection(self, task: asyncio.Task[None]) -> None:
        self._streams.pop(task).close()
        # Until it is retrieved, a task holds its `CancelledError`, whose frames hold the task.
        with suppress(asyncio.CancelledError):
            task.result()

    async def _serve_connection(
        self,
        stream: TlsStream,
        session: TlsSession,
        host: str,
        connection: socket.socket,
        client_hello: bytes,
    ) -> None:
        task = asyncio.current_task()
        assert task is not None
        try:
            deadline = self._loop.time() + HANDSHAKE_TIMEOUT_SECONDS
            async with asyncio.timeout_at(deadline):
                client_hello = client_hello or await stream.receive_client_hello()
            if not self._port_offset and (offset := find_port_offset(client_hello)):
                with suppress(OSError):  # the study's process is down
                    port = self._listener.getsockname()[1] + offset
                    send_connection(connection, client_hello, self._host, port)
                    stream.close(is_handed_over=True)
                return
            await self._serve_peer(
                stream, session, task, connection.fileno(), client_hello, deadline
            )
        except (RequestError, TimeoutError, ValueError) as error:
            logger.debug("closing the connection from %s: %r", stream.label, error)
        stream.stop_watching()
        self._handshakes.add_task(task, host)  # no site's limit covers the connection any more
        with suppress(TimeoutError):
            async with asyncio.timeout(LINGER_TIMEOUT_SECONDS):
                await stream.discard_input()

    async def _serve_peer(
        self,
        stream: TlsStream,
        session: TlsSession,
        task: asyncio.Task[None],
        descriptor: int,
        client_hello: bytes,
        deadline: float,
    ) -> None:
        step_seconds: list[float] = []
        async with asyncio.timeout_at(deadline):
            await measure_steps(stream.accept_handshake(client_hello), step_seconds.append)
        if find_port_offset(session.get_server_name()) not in (None, self._port_offset):
            raise ValueError("the server name is another study's")  # its ClientHello was split
        peer = identify_caller(session.get_peer_certificate())
        stream.byte_counts = get_peer_counts(peer)
        if peer.is_external:  # this also delays a site that reconnects after each refusal
            stream.cpu_budget = self._site_connections.cpu_budgets[peer]
            stream.cpu_budget.charge_seconds(sum(step_seconds))
            await stream.cpu_budget.wait_until_available()
        self._handshakes.remove_task(task)
        if error := self._site_connections.admit_connection(peer, descriptor):
            await refuse_connection(stream, error)
            return
        with self._site_connections.register_connection(peer, task, stream):
            serving, budget = (
                self._answer_requests(stream, peer, task),
                stream.cpu_budget,
            )
            await (measure_steps(serving, budget.charge_seconds) if budget else serving)

    async def _answer_requests(
        self, stream: TlsStream, peer: Peer, task: asyncio.Task[None]
    ) -> None:
        while True:
            await stream.wait_for_data(KEEPALIVE_TIMEOUT_SECONDS)
            stream.idle_since, started_at = None, time.monotonic()
            if time.time() > peer.expires_at or stream.transferred_bytes > MAX_CONNECTION_BYTES:
                return  # the caller reconnects, with its renewed certificate and a new key
            exchange = RequestHandler(self._router, peer, stream, task.cancel)
            is_reusable = await exchange.answer_request()
            if exchange.error_code is ErrorCode.RATE_LIMITED:
                self._site_connections.close_stalled_connections(peer)
            if not is_reusable or task.cancelling():  # a handler may have absorbed a cancellation
                return
            stream.idle_since = time.monotonic()
            if self._site_connections.reclaim_descriptor(peer, stream.idle_since - started_at):
                return

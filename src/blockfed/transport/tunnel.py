"""TLS connections through a third node, which forwards their ciphertext.

A tunnel is two requests to the relay, one for each direction. The caller's handshake is with the
target, so the relay can neither read nor change a message. See journal/tunnel.md.
"""

import asyncio
import contextlib
import secrets
import socket
from collections.abc import AsyncIterator, Awaitable, Callable

from blockfed.concurrency import run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.relay import READ_TUNNEL, WRITE_TUNNEL, TunnelRequest
from blockfed.protocol.rpc import Address, Empty, Frame, FrameReader, Peer, Router
from blockfed.transport.connections.connector import open_connection, start_tls
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.tls import get_server_name

SEGMENT_BYTES = 256 << 10
DATA_INDEX, KEEPALIVE_INDEX = 0, 1  # of a frame
KEEPALIVE_SECONDS = 10
SILENCE_TIMEOUT_SECONDS = 3 * KEEPALIVE_SECONDS
CONNECT_TIMEOUT_SECONDS = 5
MAX_TUNNEL_COUNT = 4096  # at one relay
MAX_IDLE_SECONDS = 900  # without data in one direction


class TunnelNetwork(HttpNetwork):
    """Opens every connection through `relay`, which it calls over `direct`."""

    def __init__(self, direct: HttpNetwork, relay: Address) -> None:
        super().__init__(direct.credentials)
        self.revoked_servers = direct.revoked_servers
        self._direct = direct
        self._relay = relay
        self._tunnels: set[asyncio.Task[None]] = set()

    async def _open_stream(self, address: Address, timeout: float) -> TlsStream:
        connection, tunnel_end = socket.socketpair()
        self._tunnels.add(task := asyncio.create_task(self._run_tunnel(address, tunnel_end)))
        task.add_done_callback(self._tunnels.discard)
        task.add_done_callback(lambda _: tunnel_end.close())
        label = f"{address} via {self._relay.node}"
        return await start_tls(
            self.credentials, address, get_server_name(address), label, timeout, connection
        )

    async def _run_tunnel(self, target: Address, connection: socket.socket) -> None:
        """Return once either end closes. The inner connection then reports the failure."""
        connection.setblocking(False)
        request = TunnelRequest(tunnel_id=secrets.token_hex(16), target=target)
        network, relay, timeout = self._direct, self._relay, SILENCE_TIMEOUT_SECONDS

        async def receive_segments() -> Empty:
            async with network.download(relay, READ_TUNNEL, request, timeout) as frames:
                await _write_segments(frames, connection)
            return Empty()

        with contextlib.suppress(RequestError):
            await run_until_first(
                receive_segments(),
                network.upload(relay, WRITE_TUNNEL, request, _read_segments(connection), timeout),
            )


class _Tunnel:
    """The relay's connection to a target, which both of its requests share."""

    def __init__(self, target: Address) -> None:
        self.request_count = 0
        self._target = target
        self._lock = asyncio.Lock()
        self._connection: socket.socket | None = None

    async def connect(self) -> socket.socket:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS), self._lock:
                host, port = self._target.host, self._target.port
                if self._connection is None:
                    self._connection = await open_connection(host, port, proxy=None)
                    self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                return self._connection
        except (OSError, UnicodeError) as error:
            detail = f"the relay cannot connect to {self._target}: {error!r}"
            raise RequestError(ErrorCode.UNREACHABLE, detail) from None

    def close(self) -> None:
        if self._connection:
            self._connection.close()


def add_tunnel_routes(
    router: Router, is_allowed: Callable[[Peer, Address], Awaitable[bool]]
) -> None:
    tunnels: dict[tuple[Peer, TunnelRequest], _Tunnel] = {}

    @contextlib.asynccontextmanager
    async def use_tunnel(peer: Peer, request: TunnelRequest) -> AsyncIterator[_Tunnel]:
        if not await is_allowed(peer, request.target):
            detail = f"{peer.role} {peer.name} may not open a tunnel to {request.target}"
            raise RequestError(ErrorCode.FORBIDDEN, detail)
        if (key := (peer, request)) not in tunnels and len(tunnels) >= MAX_TUNNEL_COUNT:
            raise RequestError(ErrorCode.RATE_LIMITED, f"the relay has {len(tunnels)} tunnels")
        tunnel = tunnels.setdefault(key, _Tunnel(request.target))
        tunnel.request_count += 1
        try:
            yield tunnel
        finally:
            tunnel.request_count -= 1
            if not tunnel.request_count:
                tunnels.pop(key).close()

    async def read_tunnel(peer: Peer, request: TunnelRequest) -> AsyncIterator[Frame]:
        async with use_tunnel(peer, request) as tunnel:
            async for frame in _read_segments(await tunnel.connect()):
                yield frame

    async def write_tunnel(peer: Peer, request: TunnelRequest, frames: FrameReader) -> Empty:
        async with use_tunnel(peer, request) as tunnel:
            await _write_segments(frames, await tunnel.connect())
        return Empty()

    router.add_download(READ_TUNNEL, read_tunnel)
    router.add_upload(WRITE_TUNNEL, write_tunnel)


async def _read_segments(connection: socket.socket) -> AsyncIterator[Frame]:
    loop = asyncio.get_running_loop()
    active_at = loop.time()
    while loop.time() < active_at + MAX_IDLE_SECONDS:
        is_readable = asyncio.Event()
        loop.add_reader(connection, is_readable.set)
        try:  # a timeout of `sock_recv` could discard what it has read
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(KEEPALIVE_SECONDS):
                    await is_readable.wait()
        finally:
            loop.remove_reader(connection)
        try:
            if not (content := connection.recv(SEGMENT_BYTES)):
                return
        except BlockingIOError:
            yield Frame(KEEPALIVE_INDEX, memoryview(b"\0"))
        except OSError:
            return
        else:
            active_at = loop.time()
            yield Frame(DATA_INDEX, memoryview(content))


async def _write_segments(frames: FrameReader, connection: socket.socket) -> None:
    while header := await frames.read_header():
        if header.size > SEGMENT_BYTES:
            detail = f"a tunnel's frame has {header.size} bytes, above {SEGMENT_BYTES}"
            raise RequestError(ErrorCode.TOO_LARGE, detail)
        content = await frames.read_payload()
        if header.index == DATA_INDEX:
            try:
                await asyncio.get_running_loop().sock_sendall(connection, content)
            except OSError as error:
                raise RequestError(ErrorCode.UNREACHABLE, f"a tunnel has closed: {error}") from None

"""Opens verified connections: directly, through a gateway, or through an HTTP proxy."""

import asyncio
import base64
import errno
import socket
import urllib.request
from urllib.parse import SplitResult, unquote, urlsplit

import aiohappyeyeballs

from blockfed.errors import ConfigurationError
from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.rpc import Address, Role
from blockfed.transport.no_proxy import is_excluded_from_proxy
from blockfed.transport.session import TlsSession
from blockfed.transport.sockets import (
    SEND_FLAGS,
    close_in_forked_children,
    select_congestion_control,
)
from blockfed.transport.stream import TlsStream
from blockfed.transport.tls import Credentials, check_server_certificate, get_server_name

MAX_PROXY_REPLY_BYTES = 16 << 10


class ProxyError(OSError):
    """The proxy did not open a tunnel."""

    def __init__(self, target: str, status_line: bytes) -> None:
        super().__init__(f"the proxy answered CONNECT {target} with {status_line!r:.200}")
        self.status = status_line.partition(b" ")[2][:3].decode("latin-1")


def read_environment_proxy() -> SplitResult | None:
    if not (url := urllib.request.getproxies().get("https")):
        return None
    try:
        proxy = urlsplit(url if "://" in url else f"http://{url}")
        if proxy.scheme == "http" and proxy.hostname and proxy.port != 0:
            return proxy
    except ValueError:
        pass
    # The value is left out because it may contain a password.
    raise ConfigurationError("HTTPS_PROXY must have the form http://[user:password@]host[:port]")


def select_proxy(proxy: SplitResult | None, host: str, port: int) -> SplitResult | None:
    """Return `proxy`, unless NO_PROXY excludes the target."""
    return proxy if proxy and not is_excluded_from_proxy(host, port) else None


async def open_connection(host: str, port: int, proxy: SplitResult | None) -> socket.socket:
    return await (_open_tunnel(proxy, host, port) if proxy else _open_socket(host, port))


async def open_stream(
    credentials: Credentials,
    address: Address,
    gateway: tuple[str, int] | None,
    proxy: SplitResult | None,
    timeout: float,
) -> TlsStream:
    """Return a connection whose peer has proved to be `address.node`."""
    host, port = gateway or (address.host, address.port)
    label = f"{address} via gateway {host}:{port}" if gateway else str(address)
    if proxy := select_proxy(proxy, host, port):
        label += f" via proxy {proxy.hostname}"
    try:
        async with asyncio.timeout(timeout):
            connection = await open_connection(host, port, proxy)
    except TimeoutError:
        detail = f"{label}: cannot connect: no progress for {timeout:g} s"
        raise RequestTimeoutError(ErrorCode.UNREACHABLE, detail) from None
    except (OSError, UnicodeError) as error:
        if getattr(error, "errno", None) == errno.ECONNREFUSED:
            detail = f"{label}: connection refused"
            raise RequestError(ErrorCode.CONNECTION_REFUSED, detail) from None
        raise RequestError(ErrorCode.UNREACHABLE, f"{label}: cannot connect: {error}") from None
    session = TlsSession(credentials.context, get_server_name(address))
    if credentials.peer.role is not Role.SITE:
        session.request_priority()
    stream = TlsStream(connection, session, label, timeout)
    try:
        await stream.perform_handshake()
        check_server_certificate(session.get_peer_certificate(), address.node)
    except BaseException as error:
        stream.close()
        if isinstance(error, ValueError):
            raise RequestError(ErrorCode.UNREACHABLE, f"{label}: {error}") from None
        raise
    return stream


async def _open_socket(host: str, port: int) -> socket.socket:
    try:  # a numeric address needs no resolver thread
        candidates = socket.getaddrinfo(
            host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST
        )
    except socket.gaierror:
        loop = asyncio.get_running_loop()
        candidates = await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    return await aiohappyeyeballs.start_connection(
        candidates, happy_eyeballs_delay=0.25, socket_factory=_create_socket
    )


def _create_socket(candidate: aiohappyeyeballs.AddrInfoType) -> socket.socket:
    connection = socket.socket(*candidate[:3])
    close_in_forked_children(connection)
    select_congestion_control(connection)
    return connection


async def _open_tunnel(proxy: SplitResult, host: str, port: int) -> socket.socket:
    target = f"[{host}]:{port}" if ":" in host else f"{host.encode('idna').decode()}:{port}"
    if not target.isprintable():
        raise OSError(f"invalid host {host!r}")
    head = f"CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n"
    if proxy.username:
        secret = f"{unquote(proxy.username)}:{unquote(proxy.password or '')}".encode()
        head += f"Proxy-Authorization: Basic {base64.b64encode(secret).decode()}\r\n"
    loop = asyncio.get_running_loop()
    connection = await _open_socket(str(proxy.hostname), proxy.port or 80)
    try:
        connection.sendall(f"{head}\r\n".encode(), SEND_FLAGS)  # it fits in the empty buffer
        reply = b""
        while b"\r\n\r\n" not in reply and len(reply) < MAX_PROXY_REPLY_BYTES:
            if not (piece := await loop.sock_recv(connection, MAX_PROXY_REPLY_BYTES)):
                break
            reply += piece
        status_line = reply.partition(b"\r\n")[0]
        if not status_line.partition(b" ")[2].startswith(b"2"):
            raise ProxyError(target, status_line)
    except BaseException:
        connection.close()
        raise
    return connection

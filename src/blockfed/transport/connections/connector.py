"""Opens verified connections: directly, through a gateway, or through an HTTP proxy."""

import asyncio
import base64
import contextlib
import errno
import socket
import urllib.request
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar
from urllib.parse import SplitResult, unquote, urlsplit

import aiohappyeyeballs
import h11

from blockfed.concurrency import get_monotonic_time
from blockfed.errors import ConfigurationError
from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.rpc import Address, Role
from blockfed.transport.connections.byte_counts import get_peer_counts
from blockfed.transport.connections.handover import select_entry
from blockfed.transport.connections.no_proxy import is_excluded_from_proxy
from blockfed.transport.connections.resolver import get_resolver, resolve_host
from blockfed.transport.connections.session_factory import create_session
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.sockets import (
    SEND_FLAGS,
    close_in_forked_children,
    select_congestion_control,
)
from blockfed.transport.tls import (
    Credentials,
    check_server_certificate,
    parse_subject,
)

MAX_PROXY_REPLY_BYTES = 16 << 10
LOOKUP_TIMEOUT_SECONDS = 12  # glibc waits 5 s for each of up to three name servers

Result = TypeVar("Result")


class ProxyError(OSError):
    """The proxy did not open a tunnel."""

    def __init__(self, target: str, response: h11.Response) -> None:
        self.status = str(response.status_code)
        reason = response.reason.decode("latin-1")
        super().__init__(f"the proxy answered CONNECT {target} with {self.status} {reason!r:.200}")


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


async def wait_for_lookup(host: str, port: int, proxy: SplitResult | None) -> None:
    """Precede a single check with this, so that a slow name server does not use up its timeout."""
    with contextlib.suppress(OSError, UnicodeError):  # the connection reports the cause
        async with asyncio.timeout(LOOKUP_TIMEOUT_SECONDS):
            await resolve_host(str(proxy.hostname) if proxy else host, port)


async def open_connection(host: str, port: int, proxy: SplitResult | None) -> socket.socket:
    async def return_socket(connection: socket.socket) -> socket.socket:
        return connection

    return await _try_addresses(host, port, proxy, None, return_socket)


async def open_stream(
    credentials: Credentials,
    address: Address,
    gateway: tuple[str, int] | None,
    proxy: SplitResult | None,
    timeout: float,
) -> TlsStream:
    """Return a connection whose peer has proved to be `address.node`."""
    port, server_name = select_entry(address, credentials.peer.role)
    host, port = gateway or (address.host, port)
    label = f"{address} via gateway {host}:{port}" if gateway else str(address)
    if proxy := select_proxy(proxy, host, port):
        label += f" via proxy {proxy.hostname}"

    verify = partial(start_tls, credentials, address, server_name, label, timeout)
    try:
        return await _try_addresses(host, port, proxy, timeout, verify)
    except TimeoutError:
        name = str(proxy.hostname) if proxy else host
        cause = f"no DNS answer on {name}" if get_resolver(name).is_pending else "no progress"
        detail = f"{label}: cannot connect: {cause} for {timeout:g} s"
        raise RequestTimeoutError(ErrorCode.UNREACHABLE, detail) from None
    except (OSError, UnicodeError) as error:
        if getattr(error, "errno", None) == errno.ECONNREFUSED:
            detail = f"{label}: connection refused"
            raise RequestError(ErrorCode.CONNECTION_REFUSED, detail) from None
        raise RequestError(ErrorCode.UNREACHABLE, f"{label}: cannot connect: {error}") from None


async def start_tls(
    credentials: Credentials,
    address: Address,
    server_name: str,
    label: str,
    timeout: float,
    connection: socket.socket,
) -> TlsStream:
    """Own `connection`, and return once its peer has proved to be `address.node`."""
    session = create_session(credentials.context, server_name)
    if credentials.peer.role is not Role.SITE:
        session.request_priority()
    stream = TlsStream(connection, session, label, timeout)
    try:
        await stream.perform_handshake()
        check_server_certificate(certificate := session.get_peer_certificate(), address.node)
        stream.server = parse_subject(certificate.subject)
        stream.byte_counts = get_peer_counts(stream.server)
    except BaseException as error:
        stream.close()
        if isinstance(error, ValueError):
            raise RequestError(ErrorCode.UNREACHABLE, f"{label}: {error}") from None
        raise
    return stream


async def _try_addresses(
    host: str,
    port: int,
    proxy: SplitResult | None,
    timeout: float | None,
    verify: Callable[[socket.socket], Awaitable[Result]],
) -> Result:
    """Connect, and return the result of `verify`, which owns the socket and its own timeout.

    An address counts as working only once `verify` has returned. If it fails after the TCP
    handshake, the next one is tried, and the first error is raised in the end. A silent address
    uses up `timeout`, so the next connection starts with another one.
    """
    name, first_port = (str(proxy.hostname), proxy.port or 80) if proxy else (host, port)
    deadline = None if timeout is None else get_monotonic_time() + timeout
    async with asyncio.timeout_at(deadline):
        candidates = await resolve_host(name, first_port)
    resolver = get_resolver(name) if len(candidates) > 1 else None
    errors: list[Exception] = []
    try:
        while True:
            ip_address = None
            try:
                async with asyncio.timeout_at(deadline):
                    connection = await aiohappyeyeballs.start_connection(
                        candidates, happy_eyeballs_delay=0.25, socket_factory=_create_socket
                    )
                    ip_address = _get_peer_address(connection) or candidates[0][4][0]
                    if proxy:
                        await _open_tunnel(connection, proxy, host, port)
                result = await verify(connection)
            except (TimeoutError, RequestTimeoutError, asyncio.CancelledError):
                if resolver and ip_address:
                    resolver.defer_address(ip_address)
                raise
            except (OSError, RequestError) as error:
                errors.append(error)
                others = [x for x in candidates if ip_address and x[4][0] != ip_address]
                if not 0 < len(others) < len(candidates):
                    raise errors[0] from None
                candidates = others
            else:
                if resolver:
                    resolver.prefer_address(ip_address)
                return result
    finally:
        errors.clear()  # their tracebacks would keep this frame in a cycle


def _get_peer_address(connection: socket.socket) -> str | None:
    """Return None if the peer has already reset `connection`."""
    with contextlib.suppress(OSError):
        return str(connection.getpeername()[0])
    return None


def _create_socket(candidate: aiohappyeyeballs.AddrInfoType) -> socket.socket:
    connection = socket.socket(*candidate[:3])
    close_in_forked_children(connection)
    select_congestion_control(connection)
    return connection


async def _open_tunnel(connection: socket.socket, proxy: SplitResult, host: str, port: int) -> None:
    """Send CONNECT on `connection`, and close it unless the proxy opens the tunnel."""
    try:
        target = f"[{host}]:{port}" if ":" in host else f"{host.encode('idna').decode()}:{port}"
        headers = [("Host", target)]
        if proxy.username:
            secret = f"{unquote(proxy.username)}:{unquote(proxy.password or '')}".encode()
            headers.append(("Proxy-Authorization", f"Basic {base64.b64encode(secret).decode()}"))
        parser = h11.Connection(h11.CLIENT, max_incomplete_event_size=MAX_PROXY_REPLY_BYTES)
        try:
            head = parser.send(h11.Request(method="CONNECT", target=target, headers=headers))
        except h11.LocalProtocolError:
            raise OSError(f"invalid host {host!r}") from None
        connection.sendall(head, SEND_FLAGS)  # it fits in the empty buffer
        response = await _read_proxy_response(connection, parser)
        if response.status_code >= 300:
            raise ProxyError(target, response)
    except BaseException:
        connection.close()
        raise


async def _read_proxy_response(connection: socket.socket, parser: h11.Connection) -> h11.Response:
    loop = asyncio.get_running_loop()
    try:
        while not isinstance(event := parser.next_event(), h11.Response):
            if event is h11.NEED_DATA:
                if not (content := await loop.sock_recv(connection, MAX_PROXY_REPLY_BYTES)):
                    raise OSError("the proxy closed the connection without a reply to CONNECT")
                parser.receive_data(content)
            else:  # endless interim replies must not prevent the timeout
                await asyncio.sleep(0)
    except h11.RemoteProtocolError as error:
        raise OSError(f"the proxy's reply to CONNECT is invalid: {error!s:.200}") from None
    return event

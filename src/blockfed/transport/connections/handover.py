"""Lets a site reach a further study's process through the default study's port on that node.

The server name of such a connection is `pPORT.oOFFSET.NODE.DOMAIN`, so firewalls and gateways see
only the port that they already allow. The default study's process passes the socket and the
ClientHello to the study's process, over a Unix socket, and takes no further part.
"""

import asyncio
import contextlib
import os
import re
import socket
import stat
import sys
from collections.abc import Callable, Iterator

from blockfed.errors import ConfigurationError
from blockfed.protocol.rpc import Address, Role
from blockfed.transport.connections.session import RECORD_BYTES
from blockfed.transport.tls import SERVER_DOMAIN, get_server_name

BACKLOG = 4096
ACCEPT_RETRY_SECONDS = 0.1
_OFFSET_PATTERN = re.compile(rb"p\d+\.o(\d{1,5})\.[\w-]+\." + re.escape(SERVER_DOMAIN).encode())


def select_entry(address: Address, role: Role) -> tuple[int, str]:
    """Return the port to which `role` connects, and the server name. Nodes connect directly."""
    if not (address.port_offset and role in (Role.SITE, Role.OPERATOR)):
        return address.port, get_server_name(address)
    port = address.port - address.port_offset
    return port, f"p{port}.o{address.port_offset}.{address.node}.{SERVER_DOMAIN}"


def find_port_offset(client_hello: bytes) -> int | None:
    """Return the offset in a ClientHello or a server name."""
    return int(match[1]) if (match := _OFFSET_PATTERN.search(client_hello)) else None


def send_connection(connection: socket.socket, client_hello: bytes, host: str, port: int) -> None:
    """Raises `OSError`, without blocking, if no process receives the connections for `port`."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as channel:
        channel.setblocking(False)
        channel.connect(_get_socket_name(host, port))
        socket.send_fds(channel, [client_hello], [connection.fileno()])


@contextlib.contextmanager
def receive_connections(
    host: str, port: int, serve_connection: Callable[[socket.socket, bytes], None]
) -> Iterator[None]:
    """Pass each socket that another process sends, and its ClientHello, to `serve_connection`."""
    if sys.platform != "linux":
        raise ConfigurationError("a further study needs servers that run Linux")
    loop, channels = asyncio.get_running_loop(), set[socket.socket]()

    def close_channel(channel: socket.socket) -> None:
        loop.remove_reader(channel)
        channels.remove(channel)
        channel.close()

    def read_channel(channel: socket.socket) -> None:
        with contextlib.suppress(OSError):
            client_hello, descriptors, _, _ = socket.recv_fds(channel, RECORD_BYTES, 1)
            for descriptor in descriptors:
                if stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                    serve_connection(socket.socket(fileno=descriptor), client_hello)
                else:
                    os.close(descriptor)
        close_channel(channel)

    async def accept_channels() -> None:
        while True:
            try:
                channel, _ = await loop.sock_accept(listener)
            except OSError:  # such as the limit on open files
                await asyncio.sleep(ACCEPT_RETRY_SECONDS)
            else:
                channels.add(channel)
                loop.add_reader(channel, read_channel, channel)

    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
        listener.setblocking(False)
        listener.bind(_get_socket_name(host, port))
        listener.listen(BACKLOG)
        task = loop.create_task(accept_channels())
        try:
            yield
        finally:
            task.cancel()
            loop.remove_reader(listener)
            for channel in list(channels):
                close_channel(channel)


def _get_socket_name(host: str, port: int) -> str:
    """The name is abstract, so it has the scope and the lifetime of the TCP port."""
    return f"\0blockfed/{host[:80]}/{port}"

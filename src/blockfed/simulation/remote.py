"""Mutual-TLS channels between the driver and the site processes of other machines."""

import asyncio
import contextlib
import tempfile
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from blockfed.protocol.rpc import Address, Peer, Role
from blockfed.security.authority import CertificateAuthority, generate_credential_id
from blockfed.simulation.control import MAX_MESSAGE_BYTES, Channel, SimulationError
from blockfed.simulation.population import SITE_NAME_PREFIX
from blockfed.transport.leader import Backoff
from blockfed.transport.tls import Credentials, get_server_name, parse_peer_certificate

DRIVER_NODE_NAME = "simulation-driver"
CONNECT_TIMEOUT_SECONDS = 600
LISTEN_BACKLOG = 4096


@contextlib.asynccontextmanager
async def accept_site_processes(
    address: tuple[str, int], authority: CertificateAuthority, on_channel: Callable[[Channel], None]
) -> AsyncIterator[None]:
    """Listen on `address` for processes that present the certificate of a simulated site."""

    def accept_channel(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        peer = parse_peer_certificate(writer.get_extra_info("peercert"))
        if peer.role is Role.SITE and peer.name.startswith(SITE_NAME_PREFIX):
            host = writer.get_extra_info("peername")[0]
            on_channel(Channel(reader, writer, f"the process of {peer.name} on {host}"))
        else:
            writer.close()

    with tempfile.TemporaryDirectory() as directory:
        identity = Peer(Role.WORKER, DRIVER_NODE_NAME, generate_credential_id())
        authority.issue_credentials(identity, Path(directory))
        context = Credentials(Path(directory)).server_context
    try:
        server = await asyncio.start_server(
            accept_channel, *address, ssl=context, limit=MAX_MESSAGE_BYTES, backlog=LISTEN_BACKLOG
        )
    except OSError as error:
        raise SimulationError(f"cannot listen on {address[0]}:{address[1]}: {error}") from None
    with contextlib.closing(server):
        yield


async def connect_to_driver(address: tuple[str, int], site_directory: Path) -> Channel:
    """Retry until the driver listens, so that the machines can start in any order."""
    host, port = address
    context = Credentials(site_directory).client_context
    server_name = get_server_name(Address(node=DRIVER_NODE_NAME, host=host, port=port))
    backoff, cause = Backoff(), "no answer"
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            while True:
                try:
                    reader, writer = await asyncio.open_connection(
                        host, port, ssl=context, server_hostname=server_name
                    )
                    return Channel(reader, writer, "the driver")
                except ConnectionError as error:
                    cause = str(error)
                    await backoff.sleep()
    raise SimulationError(
        f"no driver at {host}:{port} after {CONNECT_TIMEOUT_SECONDS} seconds: {cause}"
    )

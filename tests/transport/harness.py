"""A server with one endpoint of each kind, and a client for it, over real TLS."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

from blockfed.model.record import Record
from blockfed.protocol.rpc import Address, Call, Download, Frame, Peer, Role, Router, Upload
from blockfed.security.authority import CertificateAuthority
from blockfed.transport.client import HttpNetwork
from blockfed.transport.server import serve_router
from blockfed.transport.tls import Credentials


class Text(Record):
    text: str = ""


CALL = Call("/call", [Role.SITE], Text, Text, max_request_bytes=1000)
UPLOAD = Upload("/upload", [Role.SITE], Text, Text, max_request_bytes=1000)
DOWNLOAD = Download("/download", [Role.SITE], Text, max_request_bytes=1000)
SITE = Peer(Role.SITE, "st-anne", "c1")
WORKER = Peer(Role.WORKER, "worker-1", "c2")


def issue_credentials(directory, peer, authority_name="authority"):
    authority_directory = directory / authority_name
    if not authority_directory.exists():
        CertificateAuthority.create(authority_directory, authority_name)
    credentials_directory = directory / f"{authority_name}-{peer.role}-{peer.name}"
    CertificateAuthority(authority_directory).issue_credentials(peer, credentials_directory)
    return Credentials(credentials_directory)


async def generate_frames(payloads):
    for index, payload in enumerate(payloads):
        yield Frame(index, memoryview(payload))


async def read_frames(reader):
    frames = []
    while header := await reader.read_header():
        frames.append((header.index, bytes(await reader.read_payload())))
    return frames


async def echo_identity(peer, request):
    return Text(text=f"{peer.role}/{peer.name}/{peer.credential_id}/{request.text}")


async def count_frames(peer, request, reader):
    return Text(text=str(len(await read_frames(reader))))


def send_text(peer, request):
    return generate_frames([request.text.encode()])


async def wait_forever(*arguments):
    await asyncio.Event().wait()


def make_router(call=echo_identity, upload=count_frames, download=send_text, check_peer=None):
    router = Router(check_peer or (lambda peer: None))
    router.add_call(CALL, call)
    router.add_upload(UPLOAD, upload)
    router.add_download(DOWNLOAD, download)
    return router


@asynccontextmanager
async def start_pair(directory, server_credentials=None, client_credentials=None, **handlers):
    server_credentials = server_credentials or issue_credentials(directory, WORKER)
    client_credentials = client_credentials or issue_credentials(directory, SITE)
    async with (
        serve_router(make_router(**handlers), server_credentials, "127.0.0.1", 0) as port,
        HttpNetwork(client_credentials) as network,
    ):
        address = Address(node=WORKER.name, host="127.0.0.1", port=port)
        yield SimpleNamespace(network=network, address=address, credentials=client_credentials)


async def send_request(network, address, kind, timeout=10):
    """Complete one request of `kind` against the default handlers, and return its result."""
    if kind == "call":
        return await network.call(address, CALL, Text(), timeout)
    if kind == "upload":
        return await network.upload(address, UPLOAD, Text(), generate_frames([b"a"]), timeout)
    async with network.download(address, DOWNLOAD, Text(text="a"), timeout) as reader:
        return await read_frames(reader)


EXPECTED_RESULTS = {
    "call": Text(text="site/st-anne/c1/"),
    "upload": Text(text="1"),
    "download": [(0, b"a")],
}

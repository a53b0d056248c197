"""A server with one endpoint of each kind, and a client for it, over real TLS."""

import asyncio
import re
import ssl
from contextlib import asynccontextmanager
from types import SimpleNamespace

from blockfed.concurrency import cancel_tasks, run_until_first
from blockfed.model.record import Record
from blockfed.protocol.rpc import Address, Call, Download, Frame, Peer, Role, Router, Upload
from blockfed.security.authority import CertificateAuthority
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.http.versioning import VERSION_QUERY
from blockfed.transport.tls import Credentials, get_server_name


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


def create_standard_context(ca_directory, credentials_directory=None):
    """Return a client context of the standard library, which shares no code with the transport."""
    context = ssl.create_default_context(cafile=ca_directory / "ca.pem")
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    if credentials_directory:
        context.load_cert_chain(credentials_directory / "credential.pem")
    return context


@asynccontextmanager
async def open_raw_connection(pair, context=None):
    directory = pair.credentials.directory
    reader, writer = await asyncio.open_connection(
        pair.address.host,
        pair.address.port,
        ssl=context or create_standard_context(directory, directory),
        server_hostname=get_server_name(pair.address),
    )
    try:
        yield reader, writer
    finally:
        writer.transport.abort()


def encode_request(path, body, content_length=None, query=VERSION_QUERY):
    target = f"{path}?{query}"
    head = f"POST {target} HTTP/1.1\r\nHost: a\r\nContent-Length: {content_length or len(body)}"
    return head.encode() + b"\r\n\r\n" + body


async def read_raw_reply(reader):
    """Return the status and the body of a reply with a Content-Length."""
    head = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 10)
    size = int(re.search(rb"Content-Length: (\d+)", head)[1])
    return int(head.split()[1]), await reader.readexactly(size)


class Relay:
    """A TCP forwarder to `address`. It can act as an HTTP proxy, throttle, stall and reset."""

    def __init__(self, address, proxy_reply=None):
        self.target = address
        self.proxy_reply = proxy_reply
        self.proxy_requests = []
        self.first_messages = []  # one for each connection
        self.delay_seconds = 0
        self.is_flowing = asyncio.Event()
        self.is_flowing.set()
        self.reset_count = 0  # this many of the first connections are reset on their next input
        self._tasks = []

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._start_relaying, "127.0.0.1", 0)
        self.address = self.target.replace(port=self._server.sockets[0].getsockname()[1])
        return self

    async def __aexit__(self, *exception_info):
        self._server.close()
        await self.close_connections()

    async def close_connections(self):
        await cancel_tasks(self._tasks)

    def _start_relaying(self, reader, writer):
        self._tasks.append(asyncio.create_task(self._relay(len(self._tasks), reader, writer)))

    async def _relay(self, index, reader, writer):
        upstream = await asyncio.open_connection(self.target.host, self.target.port)
        try:
            if self.proxy_reply:
                self.proxy_requests.append(await reader.readuntil(b"\r\n\r\n"))
                writer.write(self.proxy_reply)
            self.first_messages.append(await reader.read(1 << 16))
            upstream[1].write(self.first_messages[-1])
            await run_until_first(
                self._copy(index, reader, upstream[1]), self._copy(index, upstream[0], writer)
            )
        finally:
            writer.transport.abort()
            upstream[1].transport.abort()

    async def _copy(self, index, reader, writer):
        while (content := await reader.read(1 << 16)) and index >= self.reset_count:
            await self.is_flowing.wait()
            await asyncio.sleep(self.delay_seconds)
            writer.write(content)
            await writer.drain()


async def generate_frames_forever(*arguments):
    while True:
        yield Frame(0, memoryview(bytes(1 << 20)))

"""Ways to move bytes over mutual TLS, for transfer_floor.py.

The bare engines send one cache-resident buffer again and again, and discard what they receive.
A request is a signed byte count, positive for an upload. One byte acknowledges an upload.
"""

import asyncio
import os
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, closing, suppress

import aiofastnet
import numpy as np

from blockfed.model.record import Record
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Download, Frame, Role, Router, Upload
from blockfed.transport.connections.connector import open_stream
from blockfed.transport.connections.session_factory import create_session
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.sockets import select_congestion_control
from blockfed.transport.tls import get_server_name

REQUEST = struct.Struct("<q")
SOURCE = memoryview(os.urandom(1 << 20))
SINK = memoryview(bytearray(256 << 10))
TIMEOUT_SECONDS = 3600


def tune_socket(connection):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 128 << 10)


class BlockingEngine:
    """The standard library's blocking TLS sockets, with one thread per active connection."""

    executor = ThreadPoolExecutor(max_workers=4096)

    def __init__(self, connection):
        self.connection = connection
        tune_socket(connection)

    @classmethod
    @asynccontextmanager
    async def serve(cls, credentials, host):
        def answer_requests(connection):
            context = credentials.server_context
            with suppress(OSError), context.wrap_socket(connection, server_side=True) as stream:
                engine = cls(stream)
                while request := stream.recv(REQUEST.size):
                    (size,) = REQUEST.unpack(request)
                    engine.receive_bytes(size)
                    engine.send_bytes(1 if size > 0 else -size)

        def accept_connections():
            while True:
                connection, _ = listener.accept()
                threading.Thread(target=answer_requests, args=[connection], daemon=True).start()

        with socket.create_server((host, 0), backlog=4096) as listener:
            threading.Thread(target=accept_connections, daemon=True).start()
            yield listener.getsockname()[1]

    @classmethod
    async def connect(cls, credentials, address):
        connection = socket.create_connection((address.host, address.port))
        name = get_server_name(address)
        return cls(credentials.client_context.wrap_socket(connection, server_hostname=name))

    async def transfer(self, size):
        def exchange_bytes():
            self.connection.sendall(REQUEST.pack(size))
            self.send_bytes(size)
            self.receive_bytes(1 if size > 0 else -size)

        await asyncio.get_running_loop().run_in_executor(self.executor, exchange_bytes)

    async def close(self):
        self.connection.close()

    def send_bytes(self, size):
        while size > 0:
            size -= self.connection.send(SOURCE[:size])

    def receive_bytes(self, size):
        while size > 0:
            if not (received_size := self.connection.recv_into(SINK, min(size, len(SINK)))):
                raise ConnectionResetError(f"connection closed with {size} bytes outstanding")
            size -= received_size


class AiofastnetEngine(asyncio.BufferedProtocol):
    """Callbacks on aiofastnet, which batches TLS records into large system calls."""

    def __init__(self):
        self.unsent_size = self.unreceived_size = 0
        self.is_paused = False
        self.completion = None  # only on the client

    @classmethod
    @asynccontextmanager
    async def serve(cls, credentials, host):
        loop, context = (
            asyncio.get_running_loop(),
            credentials.server_context,
        )
        server = await aiofastnet.create_server(loop, cls, host, 0, ssl=context, backlog=4096)
        yield server.sockets[0].getsockname()[1]
        server.close()

    @classmethod
    async def connect(cls, credentials, address):
        _, engine = await aiofastnet.create_connection(
            asyncio.get_running_loop(),
            cls,
            address.host,
            address.port,
            ssl=credentials.client_context,
            server_hostname=get_server_name(address),
        )
        return engine

    async def transfer(self, size):
        self.completion = asyncio.get_running_loop().create_future()
        self.transport.write(REQUEST.pack(size))
        self.unreceived_size = 1 if size > 0 else -size
        self.unsent_size = size
        self.resume_writing()
        await self.completion

    async def close(self):
        self.transport.abort()

    def connection_made(self, transport):
        self.transport = transport
        tune_socket(transport.get_extra_info("socket"))

    def connection_lost(self, error):
        if self.completion and not self.completion.done():
            self.completion.set_exception(error or ConnectionResetError())

    def get_buffer(self, size_hint):
        return SINK[: self.unreceived_size or REQUEST.size]

    def buffer_updated(self, size):
        if not self.unreceived_size:
            (requested_size,) = REQUEST.unpack(SINK[:size])
            self.unreceived_size, self.unsent_size = max(requested_size, 0), -requested_size
            self.resume_writing()
            return
        self.unreceived_size -= size
        if not self.unreceived_size and self.completion:
            self.completion.set_result(None)
        elif not self.unreceived_size:
            self.transport.write(b"\0")

    def pause_writing(self):
        self.is_paused = True

    def resume_writing(self):
        self.is_paused = False
        while self.unsent_size > 0 and not (self.is_paused or self.transport.is_closing()):
            piece = SOURCE[: self.unsent_size]
            self.unsent_size -= len(piece)
            self.transport.write(piece)


class BundledEngine:
    """The product's TLS stream, on the OpenSSL inside `cryptography`, with no HTTP or frames."""

    def __init__(self, stream):
        self.stream = stream

    @classmethod
    @asynccontextmanager
    async def serve(cls, credentials, host):
        async def answer_requests(connection):
            session = create_session(credentials.context, None)
            engine = cls(TlsStream(connection, session, "site", TIMEOUT_SECONDS))
            request = memoryview(bytearray(REQUEST.size))
            with suppress(RequestError), closing(engine.stream):
                await engine.stream.perform_handshake()
                while True:
                    await engine.stream.read_into(request)
                    (size,) = REQUEST.unpack(request)
                    await engine.receive_bytes(size)
                    await engine.send_bytes(1 if size > 0 else -size)

        async def accept_connections():
            async with asyncio.TaskGroup() as group:
                while True:
                    connection, _ = await asyncio.get_running_loop().sock_accept(listener)
                    group.create_task(answer_requests(connection))

        with socket.create_server((host, 0), backlog=4096) as listener:
            listener.setblocking(False)
            select_congestion_control(listener)
            task = asyncio.create_task(accept_connections())
            yield listener.getsockname()[1]
            task.cancel()

    @classmethod
    async def connect(cls, credentials, address):
        return cls(await open_stream(credentials, address, None, None, TIMEOUT_SECONDS))

    async def transfer(self, size):
        await self.stream.write(REQUEST.pack(size))
        await self.send_bytes(size)
        await self.receive_bytes(1 if size > 0 else -size)

    async def close(self):
        self.stream.close()

    async def send_bytes(self, size):
        for remaining_size in range(size, 0, -len(SOURCE)):
            await self.stream.write(payload=SOURCE[:remaining_size])

    async def receive_bytes(self, size):
        for remaining_size in range(size, 0, -len(SINK)):
            await self.stream.read_into(SINK[:remaining_size])


class ByteCount(Record):
    size: int


class BlockfedEngine:
    """The product's transport with 1 MiB frames, for comparison. It is never the floor."""

    UPLOAD = Upload("/upload", [Role.SITE], ByteCount, ByteCount)
    DOWNLOAD = Download("/download", [Role.SITE], ByteCount)
    PAYLOAD = np.array(SOURCE).data

    def __init__(self, credentials, address):
        self.network, self.address = HttpNetwork(credentials), address

    @classmethod
    def serve(cls, credentials, host):
        router = Router(lambda peer: None)
        router.add_upload(cls.UPLOAD, lambda peer, request, reader: cls.count_bytes(reader))
        router.add_download(cls.DOWNLOAD, lambda peer, request: cls.generate_frames(request))
        return serve_router(router, credentials, host, 0)

    @classmethod
    async def connect(cls, credentials, address):
        return cls(credentials, address)

    async def transfer(self, size):
        network, address, request = self.network, self.address, ByteCount(size=abs(size))
        if size > 0:
            frames = self.generate_frames(request)
            count = await network.upload(address, self.UPLOAD, request, frames, TIMEOUT_SECONDS)
        else:
            async with network.download(address, self.DOWNLOAD, request, TIMEOUT_SECONDS) as reader:
                count = await self.count_bytes(reader)
        if count != request:
            raise RuntimeError(f"transferred {count.size} bytes, expected {request.size}")

    async def close(self):
        await self.network.close()

    @classmethod
    async def generate_frames(cls, request):
        for index, offset in enumerate(range(0, request.size, len(cls.PAYLOAD))):
            yield Frame(index, cls.PAYLOAD[: request.size - offset])

    @staticmethod
    async def count_bytes(reader):
        size = 0
        while await reader.read_header():
            size += len(await reader.read_payload())
        return ByteCount(size=size)


BARE_ENGINES = {
    "bundled": BundledEngine,
    "aiofastnet": AiofastnetEngine,
    "blocking": BlockingEngine,
}
ENGINES = {**BARE_ENGINES, "blockfed": BlockfedEngine}
# `blocking` took 1.4 to 4 times as long as `aiofastnet`, so it runs on request only.
DEFAULT_ENGINES = ["bundled", "aiofastnet"]

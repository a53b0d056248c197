"""Bare TCP sockets, the reference of the link benchmarks. Run it with `HOST:PORT` for a server."""

import contextlib
import socket
import socketserver
import struct
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

REQUEST = struct.Struct("<?Q8s")  # whether the site sends, the byte count, the congestion control
BUFFER_BYTES = 1 << 20


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def transfer_bytes(connection: socket.socket, is_sender: bool, byte_count: int) -> None:
    """Send or receive `byte_count` bytes, and return once the receiver has them all."""
    buffer = memoryview(bytearray(BUFFER_BYTES))
    move = connection.send if is_sender else connection.recv_into
    while byte_count:
        if not (size := move(buffer[:byte_count])):
            raise ConnectionError(f"the peer closed with {byte_count} bytes left")
        byte_count -= size
    if is_sender:
        connection.recv(1)
    else:
        connection.sendall(b"1")


def measure_bare_seconds(
    addresses: Sequence[tuple[str, int]], is_upload: bool, byte_count: int, algorithm: str
) -> float:
    """Time one open connection to each of `addresses`. They share `byte_count` equally."""
    share = byte_count // len(addresses)

    def open_socket(address: tuple[str, int]) -> socket.socket:
        connection = socket.socket()
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
        connection.connect(address)
        return connection

    def run_stream(connection: socket.socket) -> None:
        connection.sendall(REQUEST.pack(is_upload, share, algorithm.encode()))
        transfer_bytes(connection, is_upload, share)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(addresses)) as executor:
        connections = list(executor.map(open_socket, addresses))
        for connection in connections:
            stack.enter_context(connection)
        started_at = time.monotonic()
        list(executor.map(run_stream, connections))
        return time.monotonic() - started_at


class BareHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        request = self.request.recv(REQUEST.size, socket.MSG_WAITALL)
        is_upload, byte_count, algorithm = REQUEST.unpack(request)
        self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)
        transfer_bytes(self.request, not is_upload, byte_count)


class BareServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 128

    def __init__(self, address: tuple[str, int]) -> None:
        super().__init__(address, BareHandler)


if __name__ == "__main__":
    BareServer(parse_address(sys.argv[1])).serve_forever()

"""Compare a socket BIO with memory BIOs under pyOpenSSL, in CPU seconds per GB (Linux)."""

import contextlib
import os
import socket
import tempfile
import time
from functools import partial
from pathlib import Path

from OpenSSL import SSL
from OpenSSL._util import ffi, lib

from blockfed.protocol.rpc import Peer, Role
from blockfed.security.authority import CertificateAuthority
from blockfed.transport.runtime import tune_process
from blockfed.transport.tls import Credentials

SIZE = 1 << 20
SOURCE, SINK = ffi.from_buffer(os.urandom(SIZE)), ffi.new("char[]", SIZE)


def connect_pair(context, listener):
    ends = []
    for connection in (socket.create_connection(listener.getsockname()), listener.accept()[0]):
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):  # a whole frame must fit
            connection.setsockopt(socket.SOL_SOCKET, option, 4 << 20)
        ends.append((connection, SSL.Connection(context, connection)))
    ends[0][1].set_connect_state()
    ends[1][1].set_accept_state()
    for _, session in ends * 4:
        with contextlib.suppress(SSL.WantReadError):
            session.do_handshake()
    return ends


def write_socket_bio(is_corked, connection, session):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, is_corked)
    assert lib.SSL_write(session._ssl, SOURCE, SIZE) == SIZE
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)


def write_memory_bio(step_size, connection, session):
    if not session._from_ssl:
        session._from_ssl = lib.BIO_new(lib.BIO_s_mem())
        lib.SSL_set_bio(session._ssl, lib.BIO_new(lib.BIO_s_mem()), session._from_ssl)
    for offset in range(0, SIZE, step_size):
        lib.SSL_write(session._ssl, SOURCE + offset, step_size)
        size = lib.BIO_read(session._from_ssl, SINK, SIZE)
        assert connection.send(ffi.buffer(SINK, size)) == size


def read_socket_bio(connection, session):
    offset = 0
    while offset < SIZE:
        offset += max(lib.SSL_read(session._ssl, SINK + offset, SIZE - offset), 0)


def read_memory_bio(connection, session):
    session._from_ssl = session._from_ssl or lib.BIO_new(lib.BIO_s_mem())
    offset = 0
    while offset < SIZE:
        with contextlib.suppress(BlockingIOError):
            ciphertext = ffi.from_buffer(connection.recv(256 << 10))
            bio = lib.BIO_new_mem_buf(ciphertext, len(ciphertext))
            lib.BIO_set_mem_eof_return(bio, -1)
            lib.SSL_set_bio(session._ssl, bio, session._from_ssl)
            while (
                offset < SIZE
                and (size := lib.SSL_read(session._ssl, SINK + offset, SIZE - offset)) > 0
            ):
                offset += size


MODES = {
    "socket": (partial(write_socket_bio, False), read_socket_bio),
    "socket, corked": (partial(write_socket_bio, True), read_socket_bio),
    "memory, 256 KiB": (partial(write_memory_bio, 256 << 10), read_memory_bio),
    "memory, 64 KiB": (partial(write_memory_bio, 64 << 10), read_memory_bio),
}


def main():
    tune_process()
    with tempfile.TemporaryDirectory() as name:
        authority = CertificateAuthority.create(Path(name), "authority")
        authority.issue_credentials(Peer(Role.WORKER, "worker", "1"), Path(name, "worker"))
        context = Credentials(Path(name, "worker")).context
    context.clear_mode(lib.SSL_MODE_ENABLE_PARTIAL_WRITE)
    listener = socket.create_server(("127.0.0.1", 0))
    for mode, (write, read) in MODES.items():
        pairs = [connect_pair(context, listener) for _ in range(100)] * 6
        seconds = [0.0, 0.0]
        for pair in pairs:
            for index, function in enumerate((write, read)):
                start_time = time.process_time()
                function(*pair[index])
                seconds[index] += (time.process_time() - start_time) * 1e9 / SIZE / len(pairs)
        print(f"{mode:16} write {seconds[0]:.2f} read {seconds[1]:.2f}")


if __name__ == "__main__":
    main()

"""CPU seconds per GB of downloads: TLS for each connection, or AES-GCM once and `sendfile`.

See journal/encrypt-once.md. The key travels over mutual TLS, and the receiver checks every step.
"""

import multiprocessing
import os
import socket
import tempfile
import time
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from blockfed.model.record import compute_digest
from blockfed.protocol.rpc import Peer, Role
from blockfed.security.authority import CertificateAuthority
from blockfed.transport.connections.session import allocate_buffer
from blockfed.transport.connections.session_factory import create_session
from blockfed.transport.sockets import configure_socket
from blockfed.transport.tls import Credentials

STEP_BYTES, TAG_BYTES, KEY_BYTES, SITE_COUNT = 1_300_000, 16, 16, 100
STEPS = [os.urandom(STEP_BYTES) for _ in range(20)]
MODES = ["tls", "once"] * 3
GIGABYTES = SITE_COUNT * len(STEPS) * STEP_BYTES / 1e9


def open_session(connection, directory, server_name):
    configure_socket(connection)
    connection.setblocking(True)
    session = create_session(Credentials(directory).context, server_name)
    while not session.advance_handshake():
        session.send_payload(connection, b"", memoryview(b""))
        session.receive_ciphertext(connection, 16 << 10)
    session.send_payload(connection, b"", memoryview(b""))
    return session


def send_steps(listener, directory, pipe):
    secure, plain = listener.accept()[0], listener.accept()[0]
    session = open_session(secure, directory, None)
    for mode in MODES:
        started_at = time.process_time()
        if mode == "tls":
            for step in STEPS * SITE_COUNT:
                session.send_payload(secure, b"", memoryview(step))
        else:
            session.send_payload(secure, b"", memoryview(key := os.urandom(KEY_BYTES)))
            with tempfile.TemporaryFile(buffering=0) as file:
                for index, step in enumerate(STEPS):
                    file.write(AESGCM(key).encrypt(index.to_bytes(12), step, None))
                for _ in range(SITE_COUNT):
                    plain.sendfile(file, 0)
        pipe.send(time.process_time() - started_at)


def receive_steps(session, secure, plain, mode, digests):
    step, ciphertext = allocate_buffer(STEP_BYTES), allocate_buffer(STEP_BYTES + TAG_BYTES)
    if mode == "once":
        session.receive_into(secure, key := allocate_buffer(KEY_BYTES))
    for index in [*range(len(STEPS))] * SITE_COUNT:
        if mode == "tls":
            session.receive_into(secure, step)
        else:
            plain.recv_into(ciphertext, 0, socket.MSG_WAITALL)
            AESGCM(bytes(key)).decrypt_into(index.to_bytes(12), ciphertext, None, step)
        assert compute_digest(step) == digests[index]


def main():
    with tempfile.TemporaryDirectory() as name, socket.create_server(("127.0.0.1", 0)) as listener:
        directory, context = Path(name, "node"), multiprocessing.get_context("fork")
        authority = CertificateAuthority.create(Path(name), "prototype")
        authority.issue_credentials(Peer(Role.WORKER, "node", "node"), directory)
        pipe, child_pipe = context.Pipe()
        arguments = listener, directory, child_pipe
        context.Process(target=send_steps, args=arguments, daemon=True).start()
        secure, plain = (socket.create_connection(listener.getsockname()) for _ in range(2))
        session, digests = open_session(secure, directory, "node"), list(map(compute_digest, STEPS))
        for mode in MODES:
            started_at = time.process_time()
            receive_steps(session, secure, plain, mode, digests)
            site_seconds = time.process_time() - started_at
            print(
                f"{mode}: worker {pipe.recv() / GIGABYTES:.2f}, site {site_seconds / GIGABYTES:.2f}"
            )


if __name__ == "__main__":
    main()

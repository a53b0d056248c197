"""The TLS state of one connection, and its records on a non-blocking socket.

This uses the OpenSSL that `cryptography` bundles, whose AES-GCM is about three times as fast as
that of OpenSSL 3.0, which many interpreters link. This module uses only pyOpenSSL's public methods.
direct_session.py overrides the slow ones, and session_factory.py selects between the two.
"""

import contextlib
import socket

import numpy as np
from cryptography import x509
from OpenSSL import SSL

from blockfed.transport.sockets import SEND_FLAGS

IO_BYTES = 256 << 10  # per system call; small enough to stay in the L2 cache
RECORD_BYTES = 16 << 10
RECORD_OVERHEAD_BYTES = 22  # header, content type and tag
# One read may consume this much besides its payload, plus an eighth of the payload. Otherwise a
# peer could hold the event loop with key updates, padding or tiny records.
MAX_OVERHEAD_BYTES = 2 * RECORD_BYTES
ENCRYPTION_STEP_BYTES = 64 << 10  # bounds the outgoing BIO, which never shrinks
# Offered through ALPN by every client that is not a site. It only orders the server's handshakes.
PRIORITY_PROTOCOL = b"blockfed-priority"
CLOSED_MESSAGE = "the peer closed the connection"
OVERHEAD_MESSAGE = "the peer's TLS records carry too little payload"
FAILED_SESSION_MESSAGE = "cannot write to a TLS session that has failed"


class TlsError(Exception):
    """The handshake or a record failed, or the peer closed the session."""


def allocate_buffer(size: int) -> memoryview:
    """Return `size` uninitialized bytes, aligned for any dtype."""
    return np.empty(size, np.uint8).data


class TlsSession:
    """The client end if `server_name` is given, and otherwise the server end."""

    def __init__(self, context: SSL.Context, server_name: str | None) -> None:
        self.context = context
        self.unsent_ciphertext = b""
        self.wait_seconds = 0.0  # for which a native read or write may wait for the socket
        self._connection = SSL.Connection(context)
        if server_name is None:
            self._connection.set_accept_state()
        else:
            self._connection.set_tlsext_host_name(server_name.encode())
            self._connection.set_connect_state()

    def request_priority(self) -> None:
        """Ask the server not to queue this handshake behind those of sites."""
        self._connection.set_alpn_protos([b"http/1.1", PRIORITY_PROTOCOL])

    def get_peer_certificate(self) -> x509.Certificate:
        certificate = self._connection.get_peer_certificate(as_cryptography=True)
        assert certificate is not None  # both ends require one
        return certificate

    def get_server_name(self) -> bytes:
        return self._connection.get_servername() or b""

    def add_client_hello(self, content: bytes) -> None:
        """For a connection whose first input another process has read."""
        self._set_input(content)

    def receive_ciphertext(self, connection: socket.socket, max_size: int) -> bytes:
        """Read further input. Call this only after the last input ran out."""
        if not (ciphertext := connection.recv(max_size)):
            raise ConnectionError(CLOSED_MESSAGE)
        self._set_input(ciphertext)
        return ciphertext

    def advance_handshake(self) -> bool:
        """Return True once the handshake is complete, and False if the input ran out."""
        try:
            self._connection.do_handshake()
        except SSL.Error as error:
            self._check_error(error)
            return False
        return True

    def receive_into(self, connection: socket.socket, buffer: memoryview) -> int:
        """Return the number of bytes written, which is below `len(buffer)` if the input ran out.

        The end of the connection is an error only after all of its data has been returned.
        """
        size = ciphertext_size = 0
        while (size := self._decrypt_into(buffer, size)) < len(buffer):
            if ciphertext_size - size > size // 8 + MAX_OVERHEAD_BYTES:
                raise TlsError(OVERHEAD_MESSAGE)
            try:
                ciphertext_size += len(self.receive_ciphertext(connection, IO_BYTES))
            except OSError as error:
                if size or isinstance(error, BlockingIOError):
                    break
                raise
        return size

    def send_payload(self, connection: socket.socket, prefix: bytes, payload: memoryview) -> int:
        """Send any handshake output, a short `prefix` and `payload`, until the socket is full.

        Returns the number of payload bytes consumed. While `unsent_ciphertext` remains, the caller
        must call again with the rest of the payload and no prefix.
        """
        if self.unsent_ciphertext and not self._flush_ciphertext(connection):
            return 0
        return self._send_records(connection, prefix, payload)

    def _flush_ciphertext(self, connection: socket.socket) -> bool:
        if ciphertext := self.unsent_ciphertext:
            with contextlib.suppress(BlockingIOError):
                self.unsent_ciphertext = ciphertext[connection.send(ciphertext, SEND_FLAGS) :]
        return not self.unsent_ciphertext

    def _send_records(self, connection: socket.socket, prefix: bytes, payload: memoryview) -> int:
        size = 0
        while True:
            piece = payload[size : size + IO_BYTES]
            self.unsent_ciphertext = self._encrypt_pieces(memoryview(prefix), piece)
            prefix, size = b"", size + len(piece)
            if not self._flush_ciphertext(connection) or size == len(payload):
                return size

    def _set_input(self, ciphertext: bytes) -> None:
        self._connection.bio_write(ciphertext)

    def _decrypt_into(self, buffer: memoryview, offset: int) -> int:
        """Fill `buffer` from `offset` until the input runs out, and return the new offset."""
        try:
            while offset < len(buffer):
                plaintext = self._connection.recv(min(len(buffer) - offset, RECORD_BYTES))
                buffer[offset : offset + len(plaintext)] = plaintext
                offset += len(plaintext)
        except SSL.Error as error:
            self._check_error(error, offset)
        return offset

    def _encrypt_pieces(self, *pieces: memoryview) -> bytes:
        ciphertexts = self._read_output()
        for piece in pieces:
            for offset in range(0, len(piece), ENCRYPTION_STEP_BYTES):
                try:
                    self._connection.sendall(piece[offset : offset + ENCRYPTION_STEP_BYTES])
                except SSL.Error:
                    raise TlsError(FAILED_SESSION_MESSAGE) from None
                ciphertexts += self._read_output()
        return b"".join(ciphertexts)

    def _read_output(self) -> list[bytes]:
        ciphertexts = []
        with contextlib.suppress(SSL.WantReadError):
            while True:
                ciphertexts.append(self._connection.bio_read(ENCRYPTION_STEP_BYTES + RECORD_BYTES))
        return ciphertexts

    def _check_error(self, error: SSL.Error, received_size: int = 0) -> None:
        """Raise, unless the input ran out or the session ended after `received_size` > 0 bytes."""
        if isinstance(error, SSL.ZeroReturnError):
            if not received_size:
                raise TlsError(CLOSED_MESSAGE) from None
        elif not isinstance(error, SSL.WantReadError):
            raise TlsError(f"TLS failed: {self._describe_error(error)}") from None

    def _describe_error(self, error: SSL.Error) -> str:
        stack = error.args[0]
        return str(stack[0][-1] if stack and isinstance(stack, list) else error)

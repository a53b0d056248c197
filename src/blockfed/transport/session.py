"""The TLS state of one connection, and its records on a non-blocking socket.

This uses the OpenSSL that `cryptography` bundles, whose AES-GCM is about three times as fast as
that of OpenSSL 3.0, which many interpreters link. pyOpenSSL's read and write methods allocate and
copy for every 16 KiB record, so this module, and no other, calls its OpenSSL bindings directly.
See journal/transport.md.
"""

import contextlib
import errno
import os
import socket
from typing import TYPE_CHECKING, Any

import numpy as np
from cryptography import x509
from cryptography.hazmat.bindings._rust import _openssl
from OpenSSL import SSL
from OpenSSL._util import ffi, lib

from blockfed.transport.sockets import SEND_FLAGS

try:
    from blockfed.transport import _records
except ImportError:  # installed without a C compiler
    if not TYPE_CHECKING:
        _records = None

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
NATIVE_FUNCTION_NAMES = (
    *("SSL_read", "SSL_write", "SSL_get_error", "SSL_set_bio", "BIO_s_mem", "BIO_new"),
    *("BIO_new_mem_buf", "BIO_set_mem_eof_return", "BIO_get_mem_data", "BIO_read", "BIO_write"),
)

if _records:
    _functions = [ffi.addressof(_openssl.lib, name) for name in NATIVE_FUNCTION_NAMES]
    _records.bind_functions(bytes(ffi.buffer(ffi.new("void *[]", _functions))))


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
        self._connection: Any = SSL.Connection(context)
        self._handle = self._connection._ssl
        self._outgoing_bio = self._connection._from_ssl
        self._pointers = [int(ffi.cast("uintptr_t", p)) for p in (self._handle, self._outgoing_bio)]
        self._ciphertext = None  # keeps the memory of the incoming BIO alive
        lib.SSL_clear_mode(self._handle, lib.SSL_MODE_ENABLE_PARTIAL_WRITE)
        if server_name is None:
            self._connection.set_accept_state()
        else:
            self._connection.set_tlsext_host_name(server_name.encode())
            self._connection.set_connect_state()

    def request_priority(self) -> None:
        """Ask the server not to queue this handshake behind those of sites."""
        self._connection.set_alpn_protos([b"http/1.1", PRIORITY_PROTOCOL])

    def get_peer_certificate(self) -> x509.Certificate:
        certificate: x509.Certificate = self._connection.get_peer_certificate(as_cryptography=True)
        return certificate

    def receive_ciphertext(self, connection: socket.socket, max_size: int) -> bytes:
        """Replace the input, without a copy. Call this only after the last input ran out."""
        if not (ciphertext := connection.recv(max_size)):
            raise ConnectionError(CLOSED_MESSAGE)
        self._ciphertext = ffi.from_buffer(ciphertext)
        bio = lib.BIO_new_mem_buf(self._ciphertext, len(ciphertext))
        lib.BIO_set_mem_eof_return(bio, -1)
        lib.SSL_set_bio(self._handle, bio, self._outgoing_bio)  # frees the previous incoming BIO
        return ciphertext

    def advance_handshake(self) -> bool:
        """Return True once the handshake is complete, and False if the input ran out."""
        result = lib.SSL_do_handshake(self._handle)
        if result != 1:
            self._check_failure(result)
        return bool(result == 1)

    def receive_into(self, connection: socket.socket, buffer: memoryview) -> int:
        """Return the number of bytes written, which is below `len(buffer)` if the input ran out.

        The end of the connection is an error only after all of its data has been returned.
        """
        if not _records:
            return self._receive_in_python(connection, buffer)
        ssl, bio = self._pointers
        size, result, error = _records.receive_into(ssl, bio, connection.fileno(), buffer)
        if result <= 0:
            self._check_read_failure(result, size)
        elif error == errno.EPROTO:
            raise TlsError(OVERHEAD_MESSAGE)
        elif not size and error not in (0, errno.EAGAIN, errno.EINTR):
            raise OSError(error, os.strerror(error)) if error > 0 else OSError(CLOSED_MESSAGE)
        return size

    def send_payload(self, connection: socket.socket, prefix: bytes, payload: memoryview) -> int:
        """Send any handshake output, a short `prefix` and `payload`, until the socket is full.

        Returns the number of payload bytes consumed. While `unsent_ciphertext` remains, the caller
        must call again with the rest of the payload and no prefix.
        """
        if not self._flush_ciphertext(connection):
            return 0
        if not _records:
            return self._send_in_python(connection, prefix, payload)
        ssl, bio = self._pointers
        size, ciphertext = _records.send_payload(ssl, bio, connection.fileno(), prefix, payload)
        if size < 0:
            lib.ERR_clear_error()
            raise TlsError(FAILED_SESSION_MESSAGE)
        self.unsent_ciphertext = ciphertext
        return size

    def _flush_ciphertext(self, connection: socket.socket) -> bool:
        if ciphertext := self.unsent_ciphertext:
            with contextlib.suppress(BlockingIOError):
                self.unsent_ciphertext = ciphertext[connection.send(ciphertext, SEND_FLAGS) :]
        return not self.unsent_ciphertext

    def _send_in_python(self, connection: socket.socket, prefix: bytes, payload: memoryview) -> int:
        size = 0
        while True:
            piece = payload[size : size + IO_BYTES]
            self.unsent_ciphertext = bytes(self._encrypt_pieces(memoryview(prefix), piece))
            prefix, size = b"", size + len(piece)
            if not self._flush_ciphertext(connection) or size == len(payload):
                return size

    def _receive_in_python(self, connection: socket.socket, buffer: memoryview) -> int:
        size, offset, read, handle = len(buffer), 0, lib.SSL_read, self._handle
        ciphertext_size = 0
        # A traceback may outlive this call, and before Python 3.13 the garbage collector crashes
        # on a memoryview that is still exported. So every export is released explicitly.
        with ffi.from_buffer(buffer, require_writable=True) as pointer:
            while offset < size:
                if (result := read(handle, pointer + offset, size - offset)) > 0:
                    offset += result
                    continue
                self._check_read_failure(result, offset)
                if ciphertext_size - offset > offset // 8 + MAX_OVERHEAD_BYTES:
                    raise TlsError(OVERHEAD_MESSAGE)
                try:
                    ciphertext_size += len(self.receive_ciphertext(connection, IO_BYTES))
                except OSError as error:
                    if offset or isinstance(error, BlockingIOError):
                        break
                    raise
        return offset

    def _encrypt_pieces(self, *pieces: memoryview) -> memoryview:
        capacity = lib.BIO_get_mem_data(self._outgoing_bio, ffi.NULL)
        for piece in pieces:
            capacity += len(piece) + (len(piece) // RECORD_BYTES + 2) * RECORD_OVERHEAD_BYTES
        ciphertext = allocate_buffer(capacity)
        with ffi.from_buffer(ciphertext) as output:
            size = max(lib.BIO_read(self._outgoing_bio, output, capacity), 0)
            for piece in pieces:
                for offset in range(0, len(piece), ENCRYPTION_STEP_BYTES):
                    self._write_records(piece[offset : offset + ENCRYPTION_STEP_BYTES])
                    size += lib.BIO_read(self._outgoing_bio, output + size, capacity - size)
        return ciphertext[:size]

    def _write_records(self, plaintext: memoryview) -> None:
        with ffi.from_buffer(plaintext) as pointer:
            if lib.SSL_write(self._handle, pointer, len(plaintext)) != len(plaintext):
                lib.ERR_clear_error()
                raise TlsError(FAILED_SESSION_MESSAGE)

    def _check_read_failure(self, result: int, size: int) -> None:
        if not size or lib.SSL_get_error(self._handle, result) != lib.SSL_ERROR_ZERO_RETURN:
            self._check_failure(result)

    def _check_failure(self, result: int) -> None:
        """Raise unless the call that returned `result` only ran out of input."""
        try:
            self._connection._raise_ssl_error(self._handle, result)
        except SSL.WantReadError:
            self._ciphertext = None
        except SSL.ZeroReturnError:
            raise TlsError(CLOSED_MESSAGE) from None
        except SSL.Error as error:
            raise TlsError(f"TLS failed: {self._describe_error(error)}") from None

    def _describe_error(self, error: SSL.Error) -> str:
        if code := lib.SSL_get_verify_result(self._handle):
            reason = ffi.string(lib.X509_verify_cert_error_string(code)).decode()
            return f"certificate verify failed: {reason}"
        stack = error.args[0]
        return str(stack[0][-1] if stack and isinstance(stack, list) else error)

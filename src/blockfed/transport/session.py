"""The TLS state of one connection, without I/O.

This uses the OpenSSL that `cryptography` bundles, whose AES-GCM is about three times as fast as
that of OpenSSL 3.0, which many interpreters link. pyOpenSSL's read and write methods allocate and
copy for every 16 KiB record, so this module, and no other, calls its OpenSSL bindings directly.
See journal/transport.md.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from cryptography import x509
from OpenSSL import SSL
from OpenSSL._util import ffi, lib

RECORD_BYTES = 16 << 10
RECORD_OVERHEAD_BYTES = 22  # header, content type and tag
ENCRYPTION_STEP_BYTES = 64 << 10  # bounds the outgoing BIO, which never shrinks
# Offered through ALPN by every client that is not a site. It only orders the server's handshakes.
PRIORITY_PROTOCOL = b"blockfed-priority"


class TlsError(Exception):
    """The handshake or a record failed, or the peer closed the session."""


def allocate_buffer(size: int) -> memoryview:
    """Return `size` uninitialized bytes, aligned for any dtype."""
    return np.empty(size, np.uint8).data


class TlsSession:
    """The client end if `server_name` is given, and otherwise the server end."""

    def __init__(self, context: SSL.Context, server_name: str | None) -> None:
        self._connection: Any = SSL.Connection(context)
        self._handle = self._connection._ssl
        self._outgoing_bio = self._connection._from_ssl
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

    def feed_ciphertext(self, ciphertext: bytes) -> None:
        """Replace the input, without a copy. Call this only after the last input ran out."""
        self._ciphertext = ffi.from_buffer(ciphertext)
        bio = lib.BIO_new_mem_buf(self._ciphertext, len(ciphertext))
        lib.BIO_set_mem_eof_return(bio, -1)
        lib.SSL_set_bio(self._handle, bio, self._outgoing_bio)  # frees the previous incoming BIO

    def advance_handshake(self) -> bool:
        """Return True once the handshake is complete, and False if the input ran out."""
        result = lib.SSL_do_handshake(self._handle)
        if result != 1:
            self._check_failure(result)
        return bool(result == 1)

    def decrypt_into(self, buffer: memoryview) -> int:
        """Return the number of bytes written, which is below `len(buffer)` if the input ran out."""
        pointer, size, offset = ffi.from_buffer(buffer, require_writable=True), len(buffer), 0
        read, handle = lib.SSL_read, self._handle
        while offset < size:
            result = read(handle, pointer + offset, size - offset)
            if result <= 0:
                if not offset or lib.SSL_get_error(handle, result) != lib.SSL_ERROR_ZERO_RETURN:
                    self._check_failure(result)
                break
            offset += result
        return offset

    def encrypt(self, pieces: Sequence[bytes | memoryview]) -> memoryview:
        """Return any pending handshake output, followed by the records for `pieces`."""
        capacity = lib.BIO_get_mem_data(self._outgoing_bio, ffi.NULL)
        for piece in pieces:
            capacity += len(piece) + (len(piece) // RECORD_BYTES + 2) * RECORD_OVERHEAD_BYTES
        ciphertext = allocate_buffer(capacity)
        output = ffi.from_buffer(ciphertext)
        size = max(lib.BIO_read(self._outgoing_bio, output, capacity), 0)
        for piece in pieces:
            pointer = ffi.from_buffer(piece)
            for offset in range(0, len(piece), ENCRYPTION_STEP_BYTES):
                step_size = min(ENCRYPTION_STEP_BYTES, len(piece) - offset)
                if lib.SSL_write(self._handle, pointer + offset, step_size) != step_size:
                    lib.ERR_clear_error()
                    raise TlsError("cannot write to a TLS session that has failed")
                size += lib.BIO_read(self._outgoing_bio, output + size, capacity - size)
        return ciphertext[:size]

    def _check_failure(self, result: int) -> None:
        """Raise unless the call that returned `result` only ran out of input."""
        try:
            self._connection._raise_ssl_error(self._handle, result)
        except SSL.WantReadError:
            self._ciphertext = None
        except SSL.ZeroReturnError:
            raise TlsError("the peer closed the connection") from None
        except SSL.Error as error:
            raise TlsError(f"TLS failed: {self._describe_error(error)}") from None

    def _describe_error(self, error: SSL.Error) -> str:
        if code := lib.SSL_get_verify_result(self._handle):
            reason = ffi.string(lib.X509_verify_cert_error_string(code)).decode()
            return f"certificate verify failed: {reason}"
        stack = error.args[0]
        return str(stack[0][-1] if stack and isinstance(stack, list) else error)

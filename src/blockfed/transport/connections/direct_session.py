"""A TLS session that calls OpenSSL without pyOpenSSL's allocation and copy for each record.

This module, and no other, uses pyOpenSSL's private bindings. See journal/transport.md.
"""

import errno
import os
import socket
from typing import TYPE_CHECKING, Any

from cryptography.hazmat.bindings._rust import _openssl
from OpenSSL import SSL
from OpenSSL._util import ffi, lib

from blockfed.transport.connections.session import (
    CLOSED_MESSAGE,
    ENCRYPTION_STEP_BYTES,
    FAILED_SESSION_MESSAGE,
    OVERHEAD_MESSAGE,
    RECORD_BYTES,
    TlsError,
    TlsSession,
    allocate_buffer,
)

try:
    from blockfed.transport import _records
except ImportError:  # installed without a C compiler
    if not TYPE_CHECKING:
        _records = None

RECORD_OVERHEAD_BYTES = 22  # header, content type and tag
# A client generates a key for the first one only. OpenSSL's default adds two unused keys.
KEY_EXCHANGE_GROUPS = b"X25519MLKEM768:X25519:P-256"
NATIVE_FUNCTION_NAMES = (
    *("SSL_read", "SSL_write", "SSL_get_error", "SSL_set_bio", "BIO_s_mem", "BIO_new"),
    *("BIO_new_mem_buf", "BIO_set_mem_eof_return", "BIO_get_mem_data", "BIO_read", "BIO_write"),
)

if _records:
    _functions = [ffi.addressof(_openssl.lib, name) for name in NATIVE_FUNCTION_NAMES]
    _records.bind_functions(bytes(ffi.buffer(ffi.new("void *[]", _functions))))


# Only failures call these. If one is missing, the import must fail instead.
_clear_errors = lib.ERR_clear_error
_get_verify_result = lib.SSL_get_verify_result
_describe_verify_result = lib.X509_verify_cert_error_string


def _get_address(pointer: Any, type_name: str) -> int:
    """Native code would crash on another type, whereas this error selects the fallback."""
    if ffi.typeof(pointer) is not ffi.typeof(type_name) or pointer == ffi.NULL:
        raise TypeError(f"pyOpenSSL has {pointer!r} in place of a valid {type_name}")
    return int(ffi.cast("uintptr_t", pointer))


class DirectTlsSession(TlsSession):
    _connection: Any

    def __init__(self, context: SSL.Context, server_name: str | None) -> None:
        super().__init__(context, server_name)
        self._handle = self._connection._ssl
        self._outgoing_bio = self._connection._from_ssl
        self._pointers = (
            _get_address(self._handle, "SSL *"),
            _get_address(self._outgoing_bio, "BIO *"),
        )
        self._ciphertext = None  # keeps the memory of the incoming BIO alive
        lib.SSL_clear_mode(self._handle, lib.SSL_MODE_ENABLE_PARTIAL_WRITE)
        if server_name and not lib.SSL_set1_curves_list(self._handle, KEY_EXCHANGE_GROUPS):
            _clear_errors()  # an OpenSSL before 3.5 keeps its default

    def advance_handshake(self) -> bool:
        result = lib.SSL_do_handshake(self._handle)
        if result != 1:
            self._check_failure(result)
        return bool(result == 1)

    def receive_into(self, connection: socket.socket, buffer: memoryview) -> int:
        if not _records:
            return super().receive_into(connection, buffer)
        ssl, bio = self._pointers
        size, result, error = _records.receive_into(
            ssl, bio, connection.fileno(), self.wait_seconds, buffer
        )
        if result <= 0:
            self._check_failure(result, size)
        elif error == errno.EPROTO:
            raise TlsError(OVERHEAD_MESSAGE)
        elif not size and error not in (0, errno.EAGAIN, errno.EINTR):
            raise OSError(error, os.strerror(error)) if error > 0 else OSError(CLOSED_MESSAGE)
        return size

    def _send_records(self, connection: socket.socket, prefix: bytes, payload: memoryview) -> int:
        if not _records:
            return super()._send_records(connection, prefix, payload)
        ssl, bio = self._pointers
        size, ciphertext = _records.send_payload(
            ssl, bio, connection.fileno(), self.wait_seconds, prefix, payload
        )
        if size < 0:
            _clear_errors()
            raise TlsError(FAILED_SESSION_MESSAGE)
        self.unsent_ciphertext = ciphertext
        return size

    def _set_input(self, ciphertext: bytes) -> None:
        self._ciphertext = ffi.from_buffer(ciphertext)
        bio = lib.BIO_new_mem_buf(self._ciphertext, len(ciphertext))
        lib.BIO_set_mem_eof_return(bio, -1)
        lib.SSL_set_bio(self._handle, bio, self._outgoing_bio)  # frees the previous incoming BIO

    def _decrypt_into(self, buffer: memoryview, offset: int) -> int:
        size, read, handle = len(buffer), lib.SSL_read, self._handle
        # A traceback may outlive this call, and before Python 3.13 the garbage collector crashes
        # on a memoryview that is still exported. So every export is released explicitly.
        with ffi.from_buffer(buffer, require_writable=True) as pointer:
            while offset < size:
                if (result := read(handle, pointer + offset, size - offset)) <= 0:
                    self._check_failure(result, offset)
                    break
                offset += result
        return offset

    def _encrypt_pieces(self, *pieces: memoryview) -> bytes:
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
        return bytes(ciphertext[:size])

    def _write_records(self, plaintext: memoryview) -> None:
        with ffi.from_buffer(plaintext) as pointer:
            if lib.SSL_write(self._handle, pointer, len(plaintext)) != len(plaintext):
                _clear_errors()
                raise TlsError(FAILED_SESSION_MESSAGE)

    def _check_failure(self, result: int, received_size: int = 0) -> None:
        """Raise unless the call that returned `result` only ran out of input."""
        try:
            self._connection._raise_ssl_error(self._handle, result)
        except SSL.WantReadError:
            self._ciphertext = None
        except SSL.Error as error:
            self._check_error(error, received_size)

    def _describe_error(self, error: SSL.Error) -> str:
        if code := _get_verify_result(self._handle):
            reason = ffi.string(_describe_verify_result(code)).decode()
            return f"certificate verify failed: {reason}"
        return super()._describe_error(error)

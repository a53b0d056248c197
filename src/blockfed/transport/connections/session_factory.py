"""Selects the fastest kind of TLS session that works with the installed pyOpenSSL.

A C extension encrypts or decrypts each frame without the GIL. Without it, or if pyOpenSSL's private
bindings change, slower Python code runs.
"""

import logging
import socket
from datetime import UTC, datetime
from functools import cache

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from OpenSSL import SSL

from blockfed.transport.connections.session import RECORD_BYTES, TlsError, TlsSession

TEST_PAYLOAD = bytes(range(256))

logger = logging.getLogger(__name__)


def create_session(context: SSL.Context, server_name: str | None) -> TlsSession:
    return select_session_type()(context, server_name)


@cache
def select_session_type() -> type[TlsSession]:
    try:
        from blockfed.transport.connections.direct_session import DirectTlsSession

        _check_round_trip(DirectTlsSession)
    except Exception as error:  # a private interface may change in any way
        message = "TLS is slower: pyOpenSSL's private bindings failed with %r; upgrade blockfed"
        logger.warning(message, error)
        return TlsSession
    return DirectTlsSession


def _check_round_trip(session_type: type[TlsSession]) -> None:
    """Raise unless two sessions in this process complete a handshake and carry a payload."""
    context = _create_test_context()
    client, server = session_type(context, "unused"), session_type(context, None)
    client_socket, server_socket = socket.socketpair()
    with client_socket, server_socket:
        client_socket.setblocking(False)
        server_socket.setblocking(False)
        for index, (session, end) in enumerate(
            [(client, client_socket), (server, server_socket)] * 2
        ):
            if index:
                session.receive_ciphertext(end, RECORD_BYTES)
            session.advance_handshake()
            session.send_payload(end, b"", memoryview(b""))
        client.send_payload(client_socket, b"", memoryview(TEST_PAYLOAD))
        buffer = memoryview(bytearray(RECORD_BYTES))
        if buffer[: server.receive_into(server_socket, buffer)] != TEST_PAYLOAD:
            raise TlsError("the received payload differs from TEST_PAYLOAD")


def _create_test_context() -> SSL.Context:
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    name = x509.Name.from_rfc4514_string("CN=unused")
    builder = x509.CertificateBuilder().subject_name(name).issuer_name(name).serial_number(1)
    builder = builder.public_key(key.public_key()).not_valid_before(now).not_valid_after(now)
    context = SSL.Context(SSL.TLS_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    context.use_certificate(builder.sign(key, hashes.SHA256()))
    context.use_privatekey(key)
    return context

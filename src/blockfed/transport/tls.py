"""Credentials on disk, the identity in a certificate, and the TLS context built from them.

In a certificate's subject, `OU` is the role, `CN` the name, and `serialNumber` the credential ID,
which survives renewals.
"""

import contextlib
import ssl
import threading
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import cached_property, partial
from pathlib import Path
from typing import Any, TypeVar

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    PublicFormat,
    load_pem_private_key,
)
from cryptography.x509.oid import NameOID
from OpenSSL import SSL

from blockfed.errors import ConfigurationError
from blockfed.model.operator_access import OperatorAccess
from blockfed.model.record import compute_digest
from blockfed.protocol.rpc import Address, Peer, Role

Parsed = TypeVar("Parsed")

CA_FILE_NAME = "ca.pem"
CREDENTIAL_FILE_NAME = "credential.pem"  # key and certificate, so renewal is one atomic replace
RENEWAL_KEY_FILE_NAME = "renewal-key.pem"  # exists while a renewal is incomplete
KEY_ID_LENGTH = 24
SERVER_DOMAIN = "blockfed.internal"
CIPHER_SUITES = b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384"  # the faster one first
SSL_MODE_NO_AUTO_CHAIN = 8  # from OpenSSL's ssl.h


def get_server_name(address: Address) -> str:
    """Return the name that is sent as SNI. It is never resolved."""
    return f"p{address.port}.{address.node}.{SERVER_DOMAIN}"


def get_wildcard_name(node: str) -> str:
    """Return the name in the certificate of `node`, which matches each of its server names."""
    return f"*.{node}.{SERVER_DOMAIN}"


def build_subject(peer: Peer) -> x509.Name:
    """The limits in `peer.access` are a fourth attribute."""
    limits = [peer.access.model_dump_json()] if peer.access else []
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, peer.role.value),
            x509.NameAttribute(NameOID.COMMON_NAME, peer.name),
            x509.NameAttribute(NameOID.SERIAL_NUMBER, peer.credential_id),
            *(x509.NameAttribute(NameOID.UNSTRUCTURED_NAME, text) for text in limits),
        ]
    )


def parse_subject(subject: x509.Name) -> Peer:
    """Invert `build_subject`. Raises ValueError for any other subject."""
    return _parse_attributes([str(attribute.value) for attribute in subject])


def _parse_attributes(values: list[str]) -> Peer:
    if len(values) not in (3, 4):
        raise ValueError(f"subject {values} is not a role, a name and an ID")
    role, name, credential_id, *limits = values
    access = OperatorAccess.decode(limits[0]) if limits else None
    return Peer(Role(role), name, credential_id, access=access)


def compute_key_id(credential_id: str, public_key: CertificatePublicKeyTypes) -> str:
    content = public_key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return compute_digest(credential_id.encode() + content)[:KEY_ID_LENGTH]


def identify_caller(certificate: x509.Certificate) -> Peer:
    """Return the identity in the verified `certificate`, with its key's ID and its expiry."""
    peer = parse_subject(certificate.subject)
    key_id = compute_key_id(peer.credential_id, certificate.public_key())
    return replace(peer, key_id=key_id, expires_at=int(certificate.not_valid_after_utc.timestamp()))


def parse_peer_certificate(certificate: Mapping[str, Any]) -> Peer:
    """Return the identity in a verified certificate, given in the format of `getpeercert`."""
    return _parse_attributes([value for ((_, value),) in certificate["subject"]])


def check_server_certificate(certificate: x509.Certificate, node: str) -> None:
    """Raise ValueError unless the verified `certificate` is that of `node`."""
    names = [
        name
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value.get_values_for_type(x509.DNSName)
    ]
    if get_wildcard_name(node) not in names:
        raise ValueError(f"the server's certificate is for {names}, not for node {node}")


class Credentials:
    """The `ca.pem` and `credential.pem` in `directory`. `context` serves both ends of TLS."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._lock = threading.Lock()  # every transfer thread may reload the files
        self.reload_files()

    def reload_files(self) -> None:
        """Use the current files for new connections. An invalid file changes nothing."""
        with self._lock:
            self._load_files()

    def _load_files(self) -> None:
        path = self.directory / CREDENTIAL_FILE_NAME
        certificate, *links = read_certificates(path)
        key = _load_pem_file(path, "private key", partial(load_pem_private_key, password=None))
        ca_path = self.directory / CA_FILE_NAME
        authorities = read_certificates(ca_path)
        if key.public_key() != certificate.public_key():
            raise ConfigurationError(f"the private key in {path} does not match its certificate")
        try:
            self.peer = parse_subject(certificate.subject)
        except ValueError as error:
            raise ConfigurationError(f"{path} is not a blockfed credential: {error}") from error
        self.context = _create_context(ca_path, certificate, links, key)
        # The first authority's key identifies the federation, whatever the number of rotations.
        self.root_key_ids = [
            extension.value
            for extension in (certificate, *links)[-1].extensions
            if isinstance(extension.value, x509.AuthorityKeyIdentifier)
        ]
        self.authorities = authorities  # last: `reload_if_changed` compares both without the lock
        self.certificate = certificate

    def reload_if_changed(self) -> None:
        certificate = read_certificates(self.directory / CREDENTIAL_FILE_NAME)[0]
        authorities = read_certificates(self.directory / CA_FILE_NAME)
        if (certificate, authorities) != (self.certificate, self.authorities):
            self.reload_files()

    def reload_if_renewed(self) -> None:
        if Credentials(self.directory).peer == self.peer:  # else the site has joined again
            self.reload_if_changed()

    def is_being_replaced(self, context: SSL.Context) -> bool:
        """Return whether any process is renewing the key of `context`, or has. Loads a new key."""
        is_renewing = (self.directory / RENEWAL_KEY_FILE_NAME).exists()  # deleted last
        with contextlib.suppress(ConfigurationError):
            self.reload_if_renewed()
        return is_renewing or context is not self.context

    @cached_property
    def client_context(self) -> ssl.SSLContext:
        """A standard-library context, for asyncio streams. `reload_files` does not update it."""
        return self._create_standard_context(ssl.PROTOCOL_TLS_CLIENT)

    @cached_property
    def server_context(self) -> ssl.SSLContext:
        """The counterpart of `client_context`."""
        return self._create_standard_context(ssl.PROTOCOL_TLS_SERVER)

    def _create_standard_context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(self.directory / CA_FILE_NAME)
        context.load_cert_chain(self.directory / CREDENTIAL_FILE_NAME)
        return context


def read_certificates(path: Path) -> list[x509.Certificate]:
    return _load_pem_file(path, "certificate", x509.load_pem_x509_certificates)


def _load_pem_file(path: Path, description: str, parse: Callable[[bytes], Parsed]) -> Parsed:
    try:
        return parse(path.read_bytes())
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    except (TypeError, ValueError) as error:
        raise ConfigurationError(f"{path} contains no valid PEM {description}") from error


def _create_context(
    ca_path: Path, certificate: x509.Certificate, links: list[x509.Certificate], key: Any
) -> SSL.Context:
    context = SSL.Context(SSL.TLS_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    context.set_tls13_ciphersuites(CIPHER_SUITES)
    context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
    # No resumption: a resumed session would outlive its certificate's validity.
    context.set_options(SSL.OP_NO_TICKET)
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    # Else each handshake verifies its own certificate, to send a root that the peer already has.
    context.set_mode(SSL_MODE_NO_AUTO_CHAIN)
    context.load_verify_locations(ca_path)
    context.use_certificate(certificate)
    for link in links:
        context.add_extra_chain_cert(link)
    context.use_privatekey(key)
    return context

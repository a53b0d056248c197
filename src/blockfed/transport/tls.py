"""Credentials on disk, the identity in a certificate, and the TLS contexts built from them."""

import ssl
from collections.abc import Mapping
from functools import cached_property
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.x509.oid import NameOID

from blockfed.errors import ConfigurationError
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Peer, Role

CA_FILE_NAME = "ca.pem"
CREDENTIAL_FILE_NAME = "credential.pem"  # key and certificate, so renewal is one atomic replace
SERVER_DOMAIN = "blockfed.internal"


def get_server_name(address: Address) -> str:
    """Return the name that is sent as SNI and verified. It is never resolved."""
    return f"p{address.port}.{address.node}.{SERVER_DOMAIN}"


def build_subject(peer: Peer) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, peer.role.value),
            x509.NameAttribute(NameOID.COMMON_NAME, peer.name),
            x509.NameAttribute(NameOID.SERIAL_NUMBER, peer.credential_id),
        ]
    )


def parse_subject(subject: x509.Name) -> Peer:
    """Invert `build_subject`. Raises ValueError for any other subject."""
    role, name, credential_id = (str(attribute.value) for attribute in subject)
    return Peer(Role(role), name, credential_id)


def parse_peer_certificate(certificate: Mapping[str, Any]) -> Peer:
    """Return the identity in a verified certificate, given in the format of `getpeercert`."""
    subject = dict(attribute for attributes in certificate["subject"] for attribute in attributes)
    try:
        role = Role(subject["organizationalUnitName"])
        return Peer(role, subject["commonName"], subject["serialNumber"])
    except (KeyError, ValueError):
        detail = f"certificate subject {subject} lacks a role, a name or a credential ID"
        raise RequestError(ErrorCode.FORBIDDEN, detail) from None


class Credentials:
    """The `ca.pem` and `credential.pem` in `directory`. Contexts are built on first use."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._contexts: list[ssl.SSLContext] = []
        self.certificate, self.peer = self._read_identity()
        self._read_certificate(CA_FILE_NAME)

    @cached_property
    def client_context(self) -> ssl.SSLContext:
        context = self._create_context(ssl.PROTOCOL_TLS_CLIENT)
        context.hostname_checks_common_name = False
        self._contexts.append(context)
        return context

    @cached_property
    def server_context(self) -> ssl.SSLContext:
        context = self._create_context(ssl.PROTOCOL_TLS_SERVER)
        context.num_tickets = 0  # a resumed session would outlive the certificate's validity
        self._contexts.append(context)
        return context

    def reload(self) -> None:
        """Use the current `credential.pem` for new connections. An invalid file changes nothing."""
        identity = self._read_identity()
        self._create_context(ssl.PROTOCOL_TLS_CLIENT)  # a failed load leaves a context unusable
        for context in self._contexts:
            context.load_cert_chain(self.directory / CREDENTIAL_FILE_NAME)
        self.certificate, self.peer = identity

    def _read_certificate(self, file_name: str) -> x509.Certificate:
        path = self.directory / file_name
        try:
            return x509.load_pem_x509_certificate(path.read_bytes())
        except OSError as error:
            raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
        except ValueError as error:
            raise ConfigurationError(f"{path} contains no valid PEM certificate") from error

    def _read_identity(self) -> tuple[x509.Certificate, Peer]:
        certificate = self._read_certificate(CREDENTIAL_FILE_NAME)
        try:
            return certificate, parse_subject(certificate.subject)
        except ValueError as error:
            raise ConfigurationError(
                f"{self.directory / CREDENTIAL_FILE_NAME} is not a blockfed credential: "
                f"its subject is {certificate.subject.rfc4514_string()}"
            ) from error

    def _create_context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_mode = ssl.CERT_REQUIRED
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        try:
            context.load_verify_locations(self.directory / CA_FILE_NAME)
            context.load_cert_chain(self.directory / CREDENTIAL_FILE_NAME)
        except OSError as error:
            raise ConfigurationError(
                f"cannot load the private key and certificates in {self.directory}: {error}"
            ) from error
        return context

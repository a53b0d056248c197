"""The certificate authority that issues every credential of a federation."""

import hashlib
import hmac
import ipaddress
import re
import secrets
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from blockfed.errors import ConfigurationError
from blockfed.protocol.rpc import Peer, Role
from blockfed.storage.files import create_directory, replace_file, write_file_durably
from blockfed.transport.tls import (
    CA_FILE_NAME,
    CREDENTIAL_FILE_NAME,
    build_subject,
    get_wildcard_name,
    read_certificates,
)

AUTHORITY_DIRECTORY_NAME = "authority"
CA_KEY_FILE_NAME = "ca-key.pem"
SUCCESSOR_FILE_NAME = "generation-{}.pem"
# In a generation's file, this prefixes the PEM labels of etcd's authority. Other readers skip them.
ETCD_LABEL = b"ETCD "
MAX_COMMON_NAME_BYTES = 64
CLOCK_SKEW_ALLOWANCE = timedelta(days=1)
AUTHORITY_VALIDITY = timedelta(days=20 * 365)
CERTIFICATE_VALIDITY = timedelta(days=2 * 365)


def generate_credential_id() -> str:
    return secrets.token_hex(16)


def generate_private_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_private_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def encode_public_key(key: ec.EllipticCurvePrivateKey) -> str:
    public_format = serialization.PublicFormat.SubjectPublicKeyInfo
    return key.public_key().public_bytes(serialization.Encoding.PEM, public_format).decode()


def write_certificate(
    directory: Path, key: ec.EllipticCurvePrivateKey, certificate_pem: bytes
) -> None:
    write_file_durably(directory / CREDENTIAL_FILE_NAME, encode_private_key(key) + certificate_pem)


def write_credentials(
    directory: Path, ca_pem: bytes, key: ec.EllipticCurvePrivateKey, certificate_pem: bytes
) -> None:
    """Write a credentials directory durably. `credential.pem` is replaced last, atomically."""
    replace_file(create_directory(directory) / CA_FILE_NAME, ca_pem)
    write_certificate(directory, key, certificate_pem)


def encode_certificates(certificates: Iterable[x509.Certificate]) -> bytes:
    return b"".join(item.public_bytes(serialization.Encoding.PEM) for item in certificates)


def is_issued_by(certificate: x509.Certificate, authority: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(authority)
    except (InvalidSignature, TypeError, ValueError):
        return False
    return True


def get_key_name(certificate: x509.Certificate) -> str:
    """Return a URI with the SHA-256 digest of the certificate's public key."""
    content = certificate.public_key().public_bytes(
        serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    )
    return f"urn:blockfed:key:{hashlib.sha256(content).hexdigest()}"


def list_previous_keys(certificate: x509.Certificate) -> list[str]:
    """Return the names of the keys that rotations replaced before that of `certificate`."""
    try:
        names = certificate.extensions.get_extension_for_class(x509.IssuerAlternativeName)
    except x509.ExtensionNotFound:
        return []
    return names.value.get_values_for_type(x509.UniformResourceIdentifier)


class CertificateAuthority:
    """Signs as the first certificate of the `ca.pem` in `directory`.

    The initial key is `ca-key.pem`. Each later one has a `generation-N.pem`, with its certificate
    and its links: each generation's key, signed by its predecessor. Every issued certificate is
    followed by the links, so a peer that trusts only an earlier generation accepts it.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.reload_files()

    @property
    def generation(self) -> int:
        return len(self._links)

    def reload_files(self) -> None:
        key_path, links = self.directory / CA_KEY_FILE_NAME, list[x509.Certificate]()
        try:
            certificate_pem = (self.directory / CA_FILE_NAME).read_bytes()
            certificate = x509.load_pem_x509_certificate(certificate_pem)
            if path := self.index_successors().get(encode_certificates([certificate]).decode()):
                key_path, links = path, read_certificates(path)[1:]
            key = serialization.load_pem_private_key(key_path.read_bytes(), password=None)
        except (OSError, TypeError, ValueError) as error:
            message = f"cannot load the certificate authority in {self.directory}: {error}"
            raise ConfigurationError(message) from error
        is_match = key.public_key() == certificate.public_key()
        if not (is_match and isinstance(key, ec.EllipticCurvePrivateKey)):
            raise ConfigurationError(f"{key_path} is not the EC key of {CA_FILE_NAME}")
        self.certificate_pem, self._certificate = certificate_pem, certificate
        self._key, self._links = key, links

    def index_successors(self) -> dict[str, Path]:
        """Return the file of each generation after the initial one, by its PEM certificate."""
        paths = self.directory.glob(SUCCESSOR_FILE_NAME.format("*"))
        return {encode_certificates(read_certificates(path)[:1]).decode(): path for path in paths}

    def prepare_successor(self) -> Path:
        """Return the next generation's file, whose keys are created once. It does not sign yet."""
        generation = self.generation + 1
        path = self.directory / SUCCESSOR_FILE_NAME.format(generation)
        if not path.exists():
            # With one subject, a link is self-issued, which a path length of 0 permits (RFC 5280).
            key, subject = generate_private_key(), self._certificate.subject
            builder = _start_certificate(
                subject, key.public_key(), AUTHORITY_VALIDITY, is_authority=True
            )
            # The old keys' names let the new certificate verify the releases that they signed.
            key_names = [*list_previous_keys(self._certificate), get_key_name(self._certificate)]
            names = x509.IssuerAlternativeName(map(x509.UniformResourceIdentifier, key_names))
            certificates = (
                self._finish_certificate(builder.add_extension(names, critical=False), key),
                self._finish_certificate(builder, self._key),
            )
            chain_pem = encode_certificates([*certificates, *self._links])
            write_file_durably(path, encode_private_key(key) + chain_pem)
        if not self.read_etcd_authority(generation):
            etcd_pem = b"".join(_generate_authority(f"etcd {generation}"))
            etcd_pem = re.sub(rb"(-----(?:BEGIN|END) )", rb"\1" + ETCD_LABEL, etcd_pem)
            write_file_durably(path, path.read_bytes() + etcd_pem)
        return path

    @classmethod
    def create(cls, directory: Path, name: str) -> Self:
        """Create a self-signed authority. An existing one is never overwritten."""
        if (directory / CA_KEY_FILE_NAME).exists():
            raise ConfigurationError(f"{directory} already contains a certificate authority")
        return cls.write_files(directory, *_generate_authority(name))

    @classmethod
    def write_files(cls, directory: Path, key_pem: bytes, certificate_pem: bytes) -> Self:
        write_file_durably(create_directory(directory) / CA_FILE_NAME, certificate_pem)
        write_file_durably(directory / CA_KEY_FILE_NAME, key_pem)
        return cls(directory)

    def read_etcd_authority(self, generation: int) -> tuple[bytes, bytes] | None:
        """Return the PEM key and certificate for etcd that `generation` introduces, if any."""
        return _read_etcd_authority(self.directory / SUCCESSOR_FILE_NAME.format(generation))

    def list_etcd_certificates(self) -> list[str]:
        """Return the PEM certificate of each authority for etcd in a generation's file."""
        authorities = map(_read_etcd_authority, self.index_successors().values())
        return [pems[1].decode() for pems in authorities if pems]

    def copy_to(self, directory: Path) -> None:
        create_directory(directory)
        key_paths = self.directory / CA_KEY_FILE_NAME, *self.index_successors().values()
        for path in (*key_paths, self.directory / CA_FILE_NAME):
            write_file_durably(directory / path.name, path.read_bytes())

    def derive_secret(self, purpose: str) -> bytes:
        """Return a secret for `purpose` that is the same for every holder and generation."""
        key_pem = (self.directory / CA_KEY_FILE_NAME).read_bytes()
        initial_key = serialization.load_pem_private_key(key_pem, password=None)
        assert isinstance(initial_key, ec.EllipticCurvePrivateKey)
        key = initial_key.private_numbers().private_value.to_bytes(initial_key.key_size // 8 + 1)
        return hmac.digest(key, purpose.encode(), "sha256")

    def sign_public_key(
        self,
        peer: Peer,
        public_key: CertificatePublicKeyTypes,
        validity: timedelta | None = None,
    ) -> bytes:
        """Return a PEM certificate for `peer`. Only nodes can act as servers."""
        if peer.role in (Role.MONITOR, Role.MASK):  # they make no renewal requests
            validity = validity or AUTHORITY_VALIDITY
        is_server = peer.role in (Role.REPLICA, Role.WORKER, Role.MASK)
        server_names = [x509.DNSName(get_wildcard_name(peer.name))] if is_server else []
        return self._sign_certificate(build_subject(peer), public_key, server_names, validity)

    def encode_chain(self) -> bytes:
        """Return the signing certificate and its links, as PEM."""
        return encode_certificates([self._certificate, *self._links])

    def sign_content(self, content: bytes) -> bytes:
        """Return a DER signature, by ECDSA with SHA-256."""
        return self._key.sign(content, ec.ECDSA(hashes.SHA256()))

    def sign_replacement(self, peer: Peer, public_key: CertificatePublicKeyTypes) -> bytes:
        """Return a certificate that expires no earlier than `peer`'s, even if the clock is late."""
        remaining = datetime.fromtimestamp(peer.expires_at, UTC) - datetime.now(UTC)
        return self.sign_public_key(peer, public_key, max(remaining, CERTIFICATE_VALIDITY))

    def issue_credentials(self, peer: Peer, directory: Path) -> None:
        """Write a credentials directory for `peer`, with a new key."""
        key = generate_private_key()
        write_credentials(
            directory, self.certificate_pem, key, self.sign_public_key(peer, key.public_key())
        )

    def issue_etcd_credentials(
        self, name: str, hosts: Sequence[str], directory: Path, trusted_pem: bytes | None = None
    ) -> None:
        """Write a credentials directory for an etcd member on `hosts` and on loopback."""
        key = generate_private_key()
        unique_hosts = dict.fromkeys([*hosts, "127.0.0.1", "localhost"])
        server_names = [_parse_host(host) for host in unique_hosts]
        pem = self._sign_certificate(_build_common_name(name), key.public_key(), server_names)
        write_credentials(directory, trusted_pem or self.certificate_pem, key, pem)

    def _sign_certificate(
        self,
        subject: x509.Name,
        public_key: CertificatePublicKeyTypes,
        server_names: Sequence[x509.GeneralName],
        validity: timedelta | None = None,
    ) -> bytes:
        validity = validity or CERTIFICATE_VALIDITY
        builder = _start_certificate(subject, public_key, validity, is_authority=False)
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if server_names:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            builder = builder.add_extension(x509.SubjectAlternativeName(server_names), False)
        builder = builder.add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        return encode_certificates([self._finish_certificate(builder, self._key), *self._links])

    def _finish_certificate(
        self, builder: x509.CertificateBuilder, key: ec.EllipticCurvePrivateKey
    ) -> x509.Certificate:
        # With the authority's start, a certificate from a clock that jumped ahead stays valid.
        start = min(self._certificate.not_valid_before_utc, _get_backdated_time())
        key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key())
        return (
            builder.issuer_name(self._certificate.subject)
            .not_valid_before(start)
            .add_extension(key_id, critical=False)
            .sign(key, hashes.SHA256())
        )


def _read_etcd_authority(path: Path) -> tuple[bytes, bytes] | None:
    pattern = rb"-----BEGIN %b.*?-----END [A-Z ]+-----" % ETCD_LABEL
    blocks = re.findall(pattern, path.read_bytes(), re.DOTALL) if path.exists() else []
    if not blocks:
        return None
    key_pem, certificate_pem = (b.replace(b" " + ETCD_LABEL, b" ") + b"\n" for b in blocks)
    return key_pem, certificate_pem


def _generate_authority(name: str) -> tuple[bytes, bytes]:
    """Return a new key and its self-signed certificate, as PEM."""
    key, subject = generate_private_key(), _build_common_name(name)
    certificate = (
        _start_certificate(subject, key.public_key(), AUTHORITY_VALIDITY, is_authority=True)
        .issuer_name(subject)
        .not_valid_before(_get_backdated_time())
        .sign(key, hashes.SHA256())
    )
    return encode_private_key(key), encode_certificates([certificate])


def _build_common_name(name: str) -> x509.Name:
    prefix = name.encode()[:MAX_COMMON_NAME_BYTES].decode(errors="ignore")
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, prefix)])


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _get_backdated_time() -> datetime:
    return datetime.now(UTC) - CLOCK_SKEW_ALLOWANCE


def _start_certificate(
    subject: x509.Name,
    public_key: CertificatePublicKeyTypes,
    validity: timedelta,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_after(datetime.now(UTC) + validity)
        .add_extension(constraints, critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )

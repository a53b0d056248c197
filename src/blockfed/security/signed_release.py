"""The signed manifest of a release's directory, and its offline check. See journal/releases.md."""

import hashlib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.utils import (
    decode_dss_signature,
    encode_dss_signature,
)

from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.record import Record
from blockfed.model.schema import format_names
from blockfed.security.authority import (
    CertificateAuthority,
    get_key_name,
    is_issued_by,
    list_previous_keys,
)
from blockfed.storage.files import write_file_durably

MANIFEST_FILE_NAME = "SHA256SUMS"  # in the format of `sha256sum`
SIGNATURE_FILE_NAME = "SHA256SUMS.sig"
SIGNER_FILE_NAME = "signer.pem"
IDENTITY_FILE_NAME = "release.json"
MAX_UNVERIFIED_BYTES = 1 << 20  # of a file that is read before the signature is checked
# `cryptography` parses a certificate's fields lazily, and its errors have no common base.
CERTIFICATE_ERRORS = ValueError, UnsupportedAlgorithm, x509.InvalidVersion, x509.DuplicateExtension


class InvalidReleaseError(BlockfedError):
    """The directory is not exactly what the authority signed."""


class ReleaseIdentity(Record):
    federation: str
    study: str
    version_number: int
    digest: str  # of the version
    names: tuple[str, ...]
    released_at: str  # ISO 8601, by the operator's clock
    blockfed_release: str


@dataclass(frozen=True)
class SignedRelease:
    identity: ReleaseIdentity
    manifest_digest: str  # SHA-256
    has_previous_signer: bool = False  # a rotation has replaced the key that signed it

    def describe_fields(self) -> dict[str, Any]:
        return dict(self.identity) | {
            "manifest_digest": self.manifest_digest,
            "has_previous_signer": self.has_previous_signer,
        }


def sign_release(
    directory: Path, identity: ReleaseIdentity, authority: CertificateAuthority
) -> SignedRelease:
    """Add the identity, the signer's certificates, the manifest and its signature."""
    content = identity.model_dump_json(indent=2).encode() + b"\n"
    write_file_durably(directory / IDENTITY_FILE_NAME, content)
    write_file_durably(directory / SIGNER_FILE_NAME, authority.encode_chain())
    lines = (f"{_compute_sum(path)}  {path.name}\n" for path in sorted(directory.iterdir()))
    manifest = "".join(lines).encode()
    write_file_durably(directory / MANIFEST_FILE_NAME, manifest)
    signature = _normalize_signature(authority.sign_content(manifest))
    write_file_durably(directory / SIGNATURE_FILE_NAME, signature)
    return SignedRelease(identity, hashlib.sha256(manifest).hexdigest())


def verify_release(directory: str | Path, authority_path: str | Path) -> SignedRelease:
    """Raise `InvalidReleaseError` unless any generation of the authority signed `directory`.

    It uses neither the network nor the clock, so a release outlasts the certificates' expiry.
    """
    directory, authority_path = Path(directory), Path(authority_path)
    authorities = _read_authorities(authority_path, directory)
    paths = {path.name: path for path in directory.iterdir()}
    if names := [name for name, path in paths.items() if path.is_symlink() or not path.is_file()]:
        raise InvalidReleaseError(f"{directory}: {format_names(names)} must be regular files")
    manifest, signature, signer_pem = (
        _read_unverified_file(directory / name)
        for name in (MANIFEST_FILE_NAME, SIGNATURE_FILE_NAME, SIGNER_FILE_NAME)
    )
    try:
        signer, *links = x509.load_pem_x509_certificates(signer_pem)
        key_name, is_signed = get_key_name(signer), _is_signed(manifest, signature, signer)
        is_previous = any(key_name in list_previous_keys(x) for x in authorities)
        is_trusted = key_name in map(get_key_name, _follow_links(authorities, links))
    except CERTIFICATE_ERRORS as error:
        raise InvalidReleaseError(f"{directory / SIGNER_FILE_NAME} is invalid: {error}") from None
    if not (is_trusted or is_previous):
        raise InvalidReleaseError(f"the authority in {authority_path} did not sign {directory}")
    if not is_signed:
        raise InvalidReleaseError(
            f"{directory}: {SIGNATURE_FILE_NAME} is not a signature of {MANIFEST_FILE_NAME}"
        )
    sums = {line[66:]: line[:64] for line in manifest.decode().splitlines()}
    file_names = paths.keys() - {MANIFEST_FILE_NAME, SIGNATURE_FILE_NAME}
    faults = {
        "missing": sums.keys() - file_names,
        "not in the manifest": file_names - sums.keys(),
        "changed": {x for x in file_names & sums.keys() if _compute_sum(paths[x]) != sums[x]},
    }
    if details := [f"{fault}: {format_names(x)}" for fault, x in faults.items() if x]:
        raise InvalidReleaseError(f"{directory} differs from its manifest; {'; '.join(details)}")
    identity = ReleaseIdentity.decode_tolerantly(paths[IDENTITY_FILE_NAME].read_bytes())
    return SignedRelease(identity, hashlib.sha256(manifest).hexdigest(), is_previous)


def _read_authorities(path: Path, release_directory: Path) -> list[x509.Certificate]:
    if path.resolve().is_relative_to(release_directory.resolve()):
        raise ConfigurationError(
            f"{path} is part of the release, so it proves nothing; get the federation's ca.pem "
            "from its operator"
        )
    try:
        authorities = list(
            filter(_is_authority, x509.load_pem_x509_certificates(path.read_bytes()))
        )
    except CERTIFICATE_ERRORS:
        authorities = []
    if not authorities:
        raise ConfigurationError(f"{path} has no authority's certificate; give a ca.pem")
    return authorities


def _read_unverified_file(path: Path) -> bytes:
    if not path.exists():
        raise InvalidReleaseError(f"{path.parent} is not a release: it lacks {path.name}")
    if path.stat().st_size > MAX_UNVERIFIED_BYTES:
        raise InvalidReleaseError(f"{path} has more than {MAX_UNVERIFIED_BYTES:,} bytes")
    return path.read_bytes()


def _follow_links(
    authorities: list[x509.Certificate], links: list[x509.Certificate]
) -> list[x509.Certificate]:
    """Add the later generations. The authority also issues sites' certificates, which are none."""
    trusted = list(authorities)
    for link in reversed(links):
        if _is_authority(link) and any(is_issued_by(link, issuer) for issuer in trusted):
            trusted.append(link)
    return trusted


def _is_authority(certificate: x509.Certificate) -> bool:
    values = (extension.value for extension in certificate.extensions)
    return any(isinstance(value, x509.BasicConstraints) and value.ca for value in values)


def _is_signed(manifest: bytes, signature: bytes, signer: x509.Certificate) -> bool:
    if not isinstance(key := signer.public_key(), ec.EllipticCurvePublicKey):
        return False
    try:
        key.verify(signature, manifest, ec.ECDSA(hashes.SHA256()))
    except InvalidSignature:
        return False
    return signature == _normalize_signature(signature)


def _normalize_signature(signature: bytes) -> bytes:
    """ECDSA accepts both `s` and its negation. With only the lower one, no byte can change."""
    r, s = decode_dss_signature(signature)
    return encode_dss_signature(r, min(s, ec.SECP256R1.group_order - s))


def _compute_sum(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()

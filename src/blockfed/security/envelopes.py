"""The cryptography of envelopes: HPKE (RFC 9180) for the seed, and an Ed25519 signature."""

from pathlib import Path
from typing import TypeVar

from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives import hpke, serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from blockfed.errors import ConfigurationError
from blockfed.protocol.masks import Envelope, EnvelopeHeader, PublicKey
from blockfed.storage.files import write_file_durably

PrivateKey = TypeVar("PrivateKey", Ed25519PrivateKey, X25519PrivateKey)

SIGNING_KEY_FILE_NAME = "mask-signing-key.pem"  # in a site's directory

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_CONTEXT = b"blockfed mask envelope 1\0"


def get_public_key(key: Ed25519PrivateKey | X25519PrivateKey) -> PublicKey:
    return key.public_key().public_bytes_raw().hex()


def build_envelope(header: EnvelopeHeader, seed: bytes, signing_key: Ed25519PrivateKey) -> Envelope:
    """Encrypt the 32-byte `seed` for `header.service_key`. It decrypts only with this header."""
    service_key = X25519PublicKey.from_public_bytes(bytes.fromhex(header.service_key))
    context = _CONTEXT + header.encode()
    encrypted_seed = _SUITE.encrypt(seed, service_key, info=context)
    return Envelope(
        header_json=header.model_dump_json(),
        encrypted_seed=encrypted_seed.hex(),
        signature=signing_key.sign(context + encrypted_seed).hex(),
    )


def is_signed_by(envelope: Envelope, site_key: PublicKey) -> bool:
    content = _CONTEXT + envelope.header_json.encode() + bytes.fromhex(envelope.encrypted_seed)
    try:
        public_key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(site_key))
        public_key.verify(bytes.fromhex(envelope.signature), content)
    except InvalidSignature:
        return False
    return True


def decrypt_seed(envelope: Envelope, service_key: X25519PrivateKey) -> bytes | None:
    """Return None if the seed was encrypted for another key or another header."""
    context = _CONTEXT + envelope.header_json.encode()
    try:
        return _SUITE.decrypt(bytes.fromhex(envelope.encrypted_seed), service_key, info=context)
    except (InvalidTag, ValueError):
        return None


def write_private_key(path: Path, key: Ed25519PrivateKey | X25519PrivateKey) -> None:
    pem = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    write_file_durably(path, pem)


def read_private_key(path: Path, key_type: type[PrivateKey]) -> PrivateKey:
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (OSError, TypeError, ValueError) as error:
        raise ConfigurationError(f"cannot load the private key in {path}: {error}") from error
    if not isinstance(key, key_type):
        raise ConfigurationError(f"{path} does not contain an {key_type.__name__}")
    return key


def read_signing_key(site_directory: Path) -> Ed25519PrivateKey:
    path = site_directory / SIGNING_KEY_FILE_NAME
    if not path.exists():
        raise ConfigurationError(
            f"{path} does not exist; run `blockfed site mask-setup {site_directory} KEY` with "
            "the mask service's key, and send its output to the organization that runs the service"
        )
    return read_private_key(path, Ed25519PrivateKey)  # type: ignore[type-abstract]


def ensure_signing_key(site_directory: Path) -> PublicKey:
    """Create the site's signing key unless it exists, and return its public key."""
    if not (path := site_directory / SIGNING_KEY_FILE_NAME).exists():
        write_private_key(path, Ed25519PrivateKey.generate())
    return get_public_key(read_signing_key(site_directory))

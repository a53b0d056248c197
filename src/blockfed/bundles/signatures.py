"""Ed25519 signatures by which a reviewer approves one bundle for one study of one federation."""

import json
import os
import re
from dataclasses import dataclass
from pathlib import Path

from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from blockfed.errors import ConfigurationError
from blockfed.model.record import Digest, Name, Record
from blockfed.protocol.code.records import CodeSignature, SignerKey
from blockfed.storage.files import sync_directory

SIGNATURE_CONTEXT = "blockfed code approval 1"  # no signature for another purpose is valid here


class SignatureFile(Record):
    """What a reviewer sends to the operator. A site uses only `signature`, with its own scope."""

    federation_id: str
    study: Name
    digest: Digest
    signature: CodeSignature


@dataclass(frozen=True)
class ApprovalScope:
    federation_id: str
    study: str

    def build_signature_file(self, key: Ed25519PrivateKey, digest: Digest) -> SignatureFile:
        value = key.sign(self._build_message(digest)).hex()
        signature = CodeSignature(signer=get_signer_key(key), value=value)
        return SignatureFile(
            federation_id=self.federation_id, study=self.study, digest=digest, signature=signature
        )

    def is_signature_valid(self, signature: CodeSignature, digest: Digest) -> bool:
        try:
            key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(signature.signer))
            key.verify(bytes.fromhex(signature.value), self._build_message(digest))
        except (InvalidSignature, ValueError):
            return False
        return True

    def _build_message(self, digest: Digest) -> bytes:
        return json.dumps([SIGNATURE_CONTEXT, self.federation_id, self.study, digest]).encode()


def parse_digest(text: str) -> Digest:
    """Accept no prefix, for which the operator could construct a second bundle."""
    digest = "".join(text.split()).lower()
    if not re.fullmatch(r"[0-9a-f]{64}", digest):
        raise ConfigurationError(f"a bundle's digest has 64 hexadecimal digits; got {text!r:.100}")
    return digest


def get_signer_key(key: Ed25519PrivateKey) -> SignerKey:
    return key.public_key().public_bytes_raw().hex()


def create_signing_key(path: Path) -> Ed25519PrivateKey:
    """Write a new key that only the owner can read. An existing file is never replaced."""
    key = Ed25519PrivateKey.generate()
    content = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    sync_directory(path.parent)
    return key


def read_signing_key(path: Path) -> Ed25519PrivateKey:
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (TypeError, ValueError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, Ed25519PrivateKey):
        raise ConfigurationError(
            f"{path} is not an unencrypted Ed25519 key; `blockfed code keygen` creates one"
        )
    return key

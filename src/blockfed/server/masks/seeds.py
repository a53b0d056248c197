"""Decrypts the seeds in envelopes. Seeds exist only in memory."""

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from blockfed.codec.masked import SEED_BYTES
from blockfed.model.capacity import MAX_SITE_COUNT
from blockfed.model.record import Digest
from blockfed.protocol.masks import Envelope
from blockfed.security.envelopes import decrypt_seed, get_public_key


class SeedDecryptor:
    """Caches recent seeds, so that a seal does not wait for their decryption. Thread-safe."""

    def __init__(self, private_key: X25519PrivateKey) -> None:
        self.public_key = get_public_key(private_key)
        self._private_key = private_key
        self._seeds: dict[Digest, bytes] = {}

    def decrypt_seed(self, envelope: Envelope) -> bytes | None:
        seed = self._seeds.get(envelope.digest) or decrypt_seed(envelope, self._private_key)
        if seed is None or len(seed) != SEED_BYTES:
            return None
        if len(self._seeds) >= 2 * MAX_SITE_COUNT:
            self._seeds.clear()
        self._seeds[envelope.digest] = seed
        return seed

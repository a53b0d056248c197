"""Authenticates and encrypts the charges that a site stores in the cluster.

See journal/privacy-review.md and journal/bugs/policy-on-the-wire.md.
"""

import hashlib
import hmac
import secrets
import struct
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.protocol.budget import Charge, Charges, Mechanism
from blockfed.storage.files import write_file_durably

KEY_FILE_NAME = "budget.key"
KEY_BYTES = 32
NONCE_DIGIT_COUNT = 10  # of a job ID, whose other hexadecimal digits are a MAC
JOB_ID_DIGIT_COUNT = 16
# An encrypted number is another float, which servers of any release store. Each one is in a range
# of 128 binary exponents, whose bit patterns are consecutive integers.
RANGE_SIZE = 128 << 52
MIN_SAMPLE_RATE = 2.0**-128
MIN_NOISE_MULTIPLIER = 2.0**-64
MIN_ENCRYPTED_NOISE_MULTIPLIER = 2.0**-192  # the accountant of release 0.3.0 raises for it


class BudgetKey:
    """The constructor creates a missing key file, so its caller holds the ledger's lock."""

    def __init__(self, site_directory: Path) -> None:
        self.path = site_directory / KEY_FILE_NAME
        if not self.path.exists():
            write_file_durably(self.path, secrets.token_bytes(KEY_BYTES))
        self._key = self.path.read_bytes()
        if len(self._key) != KEY_BYTES:
            raise ConfigurationError(
                f"{self.path} has {len(self._key)} bytes, not {KEY_BYTES}; restore or delete it"
            )

    def create_job_id(self, mechanism: Mechanism) -> str:
        return self._compute_job_id(secrets.token_hex(NONCE_DIGIT_COUNT // 2), mechanism)

    def has_created_job(self, job_id: str, mechanism: Mechanism) -> bool:
        """Authenticate a mechanism without its tag. The IDs of release 0.3.0 are only random."""
        return job_id == self._compute_job_id(job_id[:NONCE_DIGIT_COUNT], mechanism)

    def sign_charges(self, charges: Charges) -> Charges:
        return Charges(
            jobs={
                job_id: charge.replace(tag=self._compute_tag(job_id, charge))
                for job_id, charge in charges.jobs.items()
            }
        )

    def encrypt_charges(self, charges: Charges) -> Charges:
        """Conceal each mechanism, from which epsilon follows. Call it after `sign_charges`."""
        jobs = charges.jobs.items()
        return Charges(jobs={k: self._apply_pads(k, x, is_encrypting=True) for k, x in jobs})

    def decrypt_charge(self, job_id: str, charge: Charge) -> Charge:
        """With another key, the result is not authentic."""
        if not is_encrypted(charge):
            return charge
        return self._apply_pads(job_id, charge, is_encrypting=False)

    def is_authentic(self, job_id: str, charge: Charge) -> bool:
        return hmac.compare_digest(charge.tag or "", self._compute_tag(job_id, charge))

    def _apply_pads(self, job_id: str, charge: Charge, is_encrypting: bool) -> Charge:
        """A job has one mechanism, so its ID is the nonce."""
        digest = hmac.digest(self._key, f"pad {job_id}".encode(), "sha256")
        pads = [pad if is_encrypting else -pad for pad in struct.unpack_from("<2Q", digest)]
        starts = MIN_NOISE_MULTIPLIER, MIN_ENCRYPTED_NOISE_MULTIPLIER
        noise, rate = charge.mechanism.noise_multiplier, charge.mechanism.sample_rate
        mechanism = Mechanism(
            noise_multiplier=_add_pad(noise, pads[0], *(starts if is_encrypting else starts[::-1])),
            sample_rate=_add_pad(rate, pads[1], MIN_SAMPLE_RATE, MIN_SAMPLE_RATE),
        )
        return charge.replace(mechanism=mechanism)

    def _compute_job_id(self, nonce: str, mechanism: Mechanism) -> str:
        message = f"job {nonce} {mechanism.noise_multiplier.hex()} {mechanism.sample_rate.hex()}"
        digest = hmac.digest(self._key, message.encode(), "sha256")
        return (nonce + digest.hex())[:JOB_ID_DIGIT_COUNT]

    def _compute_tag(self, job_id: str, charge: Charge) -> str:
        return hmac.digest(self._key, _encode_charge(job_id, charge), "sha256").hex()


def is_encrypted(charge: Charge) -> bool:
    return charge.mechanism.noise_multiplier < MIN_NOISE_MULTIPLIER


def _add_pad(value: float, pad: int, source_start: float, target_start: float) -> float:
    bits, source, target = struct.unpack("3Q", struct.pack("3d", value, source_start, target_start))
    result_bits = target + (bits - source + pad) % RANGE_SIZE
    return float(struct.unpack("d", struct.pack("Q", result_bits))[0])


def compute_checksum(job_id: str, charge: Charge) -> str:
    return hashlib.sha256(_encode_charge(job_id, charge)).hexdigest()


def _encode_charge(job_id: str, charge: Charge) -> bytes:
    noise, rate = charge.mechanism.noise_multiplier, charge.mechanism.sample_rate
    return f"{job_id} {noise.hex()} {rate.hex()} {charge.step_count}".encode()

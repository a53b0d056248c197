"""Authenticates the charges that a site stores in the cluster. See journal/privacy-review.md."""

import hashlib
import hmac
import secrets
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.protocol.budget import Charge, Charges
from blockfed.storage.files import write_file_durably

KEY_FILE_NAME = "budget.key"
KEY_BYTES = 32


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

    def sign_charges(self, charges: Charges) -> Charges:
        return Charges(
            jobs={
                job_id: charge.replace(tag=self._compute_tag(job_id, charge))
                for job_id, charge in charges.jobs.items()
            }
        )

    def is_authentic(self, job_id: str, charge: Charge) -> bool:
        return hmac.compare_digest(charge.tag or "", self._compute_tag(job_id, charge))

    def _compute_tag(self, job_id: str, charge: Charge) -> str:
        return hmac.digest(self._key, _encode_charge(job_id, charge), "sha256").hex()


def compute_checksum(job_id: str, charge: Charge) -> str:
    return hashlib.sha256(_encode_charge(job_id, charge)).hexdigest()


def _encode_charge(job_id: str, charge: Charge) -> bytes:
    noise, rate = charge.mechanism.noise_multiplier, charge.mechanism.sample_rate
    return f"{job_id} {noise.hex()} {rate.hex()} {charge.step_count}".encode()

"""Signed statements, which peers store and return as the bytes that they received."""

import hmac
from typing import Annotated, Self

from pydantic import StringConstraints

from blockfed.model.record import Record


class SignedRecord(Record):
    """No peer encodes `content` again, so the signature also covers fields that it does not know.

    A subclass decodes `content` on first use. A server verifies the signature before that.
    """

    content: str  # JSON
    signature: Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{64}$")]

    @classmethod
    def sign_claims(cls, claims: Record, key: bytes) -> Self:
        content = claims.model_dump_json()
        return cls(content=content, signature=_compute_signature(content, key))

    def is_signed_with(self, key: bytes) -> bool:
        return hmac.compare_digest(self.signature, _compute_signature(self.content, key))


def _compute_signature(content: str, key: bytes) -> str:
    return hmac.digest(key, content.encode(), "sha256").hex()

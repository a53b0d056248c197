"""Signatures on upload grants, under a key that only the coordinator and the workers know."""

import hmac
import secrets

from blockfed.protocol.sites import Grant


def generate_grant_key() -> str:
    return secrets.token_hex(32)


def sign_grant(grant: Grant, key: str) -> Grant:
    content = grant.replace(signature="").encode()
    return grant.replace(signature=hmac.digest(key.encode(), content, "sha256").hex())


def is_grant_authentic(grant: Grant, key: str) -> bool:
    return hmac.compare_digest(grant.signature.encode(), sign_grant(grant, key).signature.encode())

"""Signatures on upload grants, under a key that only the coordinator and the workers know."""

import secrets

from blockfed.protocol.sites import Grant, GrantClaims


def generate_grant_key() -> str:
    return secrets.token_hex(32)


def sign_grant(claims: GrantClaims, key: str) -> Grant:
    grant = Grant.sign_claims(claims, key.encode())
    vars(grant)["claims"] = claims  # the cached property, which would decode a second copy
    return grant


def is_grant_authentic(grant: Grant, key: str) -> bool:
    return grant.is_signed_with(key.encode())

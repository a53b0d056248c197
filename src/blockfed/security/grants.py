"""Signatures on upload grants, under a key that only the coordinator and the workers know."""

import secrets

from blockfed.protocol.sites import Grant, GrantClaims


def generate_grant_key() -> str:
    return secrets.token_hex(32)


def sign_grant(claims: GrantClaims, key: str) -> Grant:
    return Grant.sign_claims(claims, key.encode())


def is_grant_authentic(grant: Grant, key: str) -> bool:
    return grant.is_signed_with(key.encode())

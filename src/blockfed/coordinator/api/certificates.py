"""The handlers that issue certificates."""

import time
from dataclasses import replace

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from blockfed.coordinator.audit import build_action
from blockfed.coordinator.term import Term
from blockfed.model.record import compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import (
    Certificate,
    SigningRequest,
    SiteRecord,
    SiteState,
)
from blockfed.protocol.rpc import Peer, Role
from blockfed.security.authority import CertificateAuthority


async def join_site(
    authority: CertificateAuthority, term: Term, peer: Peer, request: SigningRequest
) -> Certificate:
    """Redeem the caller's invitation. A request with the same public key is a retry."""
    public_key = _parse_public_key(request)
    key_digest = compute_digest(request.public_key_pem.encode())

    def enroll_site() -> list[SiteRecord]:
        site = term.recorder.registry.get(peer.name)
        if site is None or site.credential_id != peer.credential_id:
            problem = "was replaced by a newer one"
        elif site.state is SiteState.REVOKED:
            problem = "is revoked"
        elif site.join_key_digest == key_digest:
            return [site]
        elif site.state is SiteState.ENROLLED:
            problem = "was already used; unless that was you, have the operator revoke the site"
        elif time.time() > site.invitation_expires_at:
            problem = "has expired; ask the operator for a new one"
        else:
            return [site.replace(state=SiteState.ENROLLED, join_key_digest=key_digest)]
        raise RequestError(ErrorCode.FORBIDDEN, f"the token of site {peer.name!r} {problem}")

    await term.confirm_leadership()
    await term.recorder.save_sites(enroll_site, build_action(peer, "site join"))
    return Certificate(
        pem=authority.sign_public_key(replace(peer, role=Role.SITE), public_key).decode()
    )


async def renew_certificate(
    authority: CertificateAuthority, term: Term, peer: Peer, request: SigningRequest
) -> Certificate:
    """Certify a new key for the caller's own identity."""
    if peer.role is Role.SITE:
        await term.get_enrolled_site(peer)
    return Certificate(pem=authority.sign_public_key(peer, _parse_public_key(request)).decode())


def _parse_public_key(request: SigningRequest) -> ec.EllipticCurvePublicKey:
    try:
        key = serialization.load_pem_public_key(request.public_key_pem.encode())
    except (ValueError, UnsupportedAlgorithm):
        key = None
    if isinstance(key, ec.EllipticCurvePublicKey) and isinstance(key.curve, ec.SECP256R1):
        return key
    raise RequestError(ErrorCode.BAD_REQUEST, "public_key_pem is not a P-256 public key")

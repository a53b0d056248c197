"""The handlers that issue certificates."""

import time
from dataclasses import replace
from functools import partial

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from blockfed.model.capacity import MAX_REPLACED_KEY_COUNT
from blockfed.model.record import compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import (
    Certificate,
    SigningRequest,
    SiteRecord,
    SiteState,
)
from blockfed.protocol.rpc import Peer, Role
from blockfed.security.authority import CLOCK_SKEW_ALLOWANCE, CertificateAuthority
from blockfed.security.renewal import RENEWAL_MARGIN
from blockfed.security.revocation import build_replaced_key_error
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import RENEWAL_COMMAND, ClusterState
from blockfed.server.coordinator.state.audit import build_action
from blockfed.transport.tls import compute_key_id

MAX_EARLY_RENEWALS = 2  # each replaced key stays in the cluster's state until it expires


async def join_site(
    authority: CertificateAuthority, context: LeaderContext, peer: Peer, request: SigningRequest
) -> Certificate:
    """Redeem the caller's invitation. A request with the same public key is a retry."""
    public_key = _parse_public_key(request)
    _update_authority(authority, context)
    key_digest = compute_digest(request.public_key_pem.encode())

    def enroll_site() -> list[SiteRecord]:
        site = context.state_store.registry.get(peer.name)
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

    await context.confirm_leadership()
    await context.state_store.save_sites(enroll_site, build_action(peer, "site join"))
    return Certificate(
        pem=authority.sign_replacement(replace(peer, role=Role.SITE), public_key).decode()
    )


async def renew_certificate(
    authority: CertificateAuthority, context: LeaderContext, peer: Peer, request: SigningRequest
) -> Certificate:
    """Replace the caller's key. Afterwards, the old key can only repeat this same request."""
    public_key = _parse_public_key(request)
    new_key_id = compute_key_id(peer.credential_id, public_key)
    if peer.role is Role.SITE:
        await context.get_enrollment(peer)
    await context.confirm_leadership()
    _update_authority(authority, context)
    action = build_action(
        peer, RENEWAL_COMMAND, key_id=peer.key_id, new_key_id=new_key_id, expires_at=peer.expires_at
    )
    state_store = context.state_store

    def change(state: ClusterState) -> ClusterState:
        # A revocation may have overtaken this request.
        if peer.role is Role.SITE and not context.find_enrollment(peer):
            raise RequestError(ErrorCode.FORBIDDEN, f"site {peer.name!r} is revoked")
        return _replace_key(state, peer, new_key_id)

    write = partial(state_store.change_state, change, action)
    if peer.key_id in state_store.state.key_replacements:
        change(state_store.state)  # raises unless it is a retry, which needs no write
    else:
        await (state_store.run_site_request(write) if peer.role is Role.SITE else write())
    context.request_reconcile()
    return Certificate(pem=authority.sign_replacement(peer, public_key).decode())


def _update_authority(authority: CertificateAuthority, context: LeaderContext) -> None:
    authority.reload_files()
    if authority.generation < (generation := context.state_store.state.announcement.generation):
        detail = f"the leader does not sign with generation {generation} of the authority yet"
        raise RequestError(ErrorCode.UNAVAILABLE, detail)


def _replace_key(state: ClusterState, peer: Peer, new_key_id: str) -> ClusterState:
    replacements, now = state.key_replacements, time.time()
    if peer.key_id in replacements:
        if replacements[peer.key_id][0] != new_key_id or new_key_id in replacements:
            raise build_replaced_key_error(peer)
        return state
    if new_key_id == peer.key_id or new_key_id in replacements:
        raise RequestError(ErrorCode.BAD_REQUEST, "public_key_pem is not a new key")
    is_early = peer.expires_at - now > (RENEWAL_MARGIN + CLOCK_SKEW_ALLOWANCE).total_seconds()
    max_count = MAX_EARLY_RENEWALS + state.announcement.generation  # each rotation needs one
    if is_early and _count_predecessors(state, peer.key_id) >= max_count:
        detail = f"the certificate of {peer.name!r} is not due for renewal; check the clock"
        raise RequestError(ErrorCode.FORBIDDEN, detail)
    state = state.add_key_replacement(peer.key_id, new_key_id, peer.expires_at, now)
    if peer.role is Role.SITE and len(state.key_replacements) > MAX_REPLACED_KEY_COUNT:
        detail = f"the cluster holds its limit of {MAX_REPLACED_KEY_COUNT:,} replaced keys"
        raise RequestError(ErrorCode.TOO_LARGE, f"{detail}; renew again once some have expired")
    return state


def _count_predecessors(state: ClusterState, key_id: str) -> int:
    predecessors = {new_id: old_id for old_id, (new_id, _) in state.key_replacements.items()}
    count = 0
    while key_id in predecessors:
        key_id, count = predecessors.pop(key_id), count + 1
    return count


def _parse_public_key(request: SigningRequest) -> ec.EllipticCurvePublicKey:
    try:
        key = serialization.load_pem_public_key(request.public_key_pem.encode())
    except (ValueError, UnsupportedAlgorithm):
        key = None
    if isinstance(key, ec.EllipticCurvePublicKey) and isinstance(key.curve, ec.SECP256R1):
        return key
    raise RequestError(ErrorCode.BAD_REQUEST, "public_key_pem is not a P-256 public key")

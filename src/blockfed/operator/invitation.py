"""Registers sites as invited, and creates their tokens."""

import time
from collections.abc import Iterator, Sequence
from datetime import timedelta

from blockfed.client.connection import read_site_connection
from blockfed.client.token import Invitation, encode_token
from blockfed.errors import ConfigurationError
from blockfed.operator.registration import register_sites
from blockfed.operator.roster import RosterEntry
from blockfed.operator.session import OperatorSession
from blockfed.protocol.announcements import ReplicaAddresses
from blockfed.protocol.membership import UPDATE_SITE, SiteChange, SiteRecord, SiteState
from blockfed.protocol.rpc import Peer, Role
from blockfed.security.authority import (
    encode_private_key,
    generate_credential_id,
    generate_private_key,
)


def check_valid_days(valid_days: float) -> None:
    if not 0 < valid_days <= 90:
        raise ConfigurationError(f"--valid-days must be above 0 and at most 90; got {valid_days}")


def invite_sites(
    operator: OperatorSession,
    entries: Sequence[RosterEntry],
    validity: timedelta,
    timeout: float | None = None,
) -> Iterator[tuple[str, str]]:
    """Invite sites to the default study. One with a credential for another study gets no token."""
    sites = operator.get_registry(timeout).sites
    names = {site.name for site in sites if site.is_enrollment_only and is_admitted(site)}
    new_entries = [entry for entry in entries if entry.name not in names]
    yield from issue_tokens(operator, new_entries, validity, timeout)
    for entry in (entry for entry in entries if entry.name in names):
        change = SiteChange(**entry.model_dump(), is_enrollment_only=False)
        operator.call(UPDATE_SITE, change, timeout)


def issue_tokens(
    operator: OperatorSession,
    entries: Sequence[RosterEntry],
    validity: timedelta,
    timeout: float | None,
    is_enrollment_only: bool = False,
) -> Iterator[tuple[str, str]]:
    """Yield each site's name and token once it is registered. Its earlier token becomes invalid."""
    authority = operator.load_authority()
    connection = read_site_connection(operator.directory)
    digest = ReplicaAddresses(addresses=connection.replicas).digest
    sites = [
        SiteRecord(
            **entry.model_dump(),
            credential_id=generate_credential_id(),
            state=SiteState.INVITED,
            is_enrollment_only=is_enrollment_only,
            authority_generation=authority.generation,
            replicas_digest=digest,
            invitation_expires_at=time.time() + validity.total_seconds(),
        )
        for entry in entries
    ]
    for batch in register_sites(operator, sites, timeout):
        for site in batch:
            key, peer = generate_private_key(), Peer(Role.INVITEE, site.name, site.credential_id)
            certificate_pem = authority.sign_public_key(peer, key.public_key(), validity)
            invitation = Invitation(
                connection=connection,
                ca_pem=authority.certificate_pem.decode(),
                credential_pem=(encode_private_key(key) + certificate_pem).decode(),
            )
            yield site.name, encode_token(invitation)


def is_invitation_expired(site: SiteRecord) -> bool:
    return site.state is SiteState.INVITED and site.invitation_expires_at < time.time()


def is_admitted(site: SiteRecord) -> bool:
    return site.state is not SiteState.REVOKED and not is_invitation_expired(site)

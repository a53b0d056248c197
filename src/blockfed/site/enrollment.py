"""Turns an invitation into a site's directory."""

import asyncio
import tempfile
from datetime import UTC, datetime
from pathlib import Path

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from blockfed.client.connection import CONNECTION_FILE_NAME, open_network
from blockfed.client.token import Invitation
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.protocol.membership import JOIN, SigningRequest
from blockfed.protocol.rpc import Role
from blockfed.security.authority import (
    encode_private_key,
    encode_public_key,
    generate_private_key,
    write_credentials,
)
from blockfed.site.diagnosis import Diagnosis
from blockfed.site.policy import write_default_policy
from blockfed.storage.files import create_directory, replace_file, write_file_durably
from blockfed.storage.records import write_record
from blockfed.transport.leader import LeaderClient
from blockfed.transport.tls import CA_FILE_NAME, CREDENTIAL_FILE_NAME, Credentials

PENDING_KEY_FILE_NAME = "pending-key.pem"


async def enroll_site(invitation: Invitation, directory: Path, timeout: float | None) -> str:
    """Write the credentials of the invited site to `directory`, and return the site's name.

    The key is saved before its public half is sent, so running this again is a retry. The rest of
    `directory`, such as the private blocks of a site that is invited again, is kept.
    """
    with tempfile.TemporaryDirectory(dir=create_directory(directory)) as temporary_name:
        token_directory = Path(temporary_name)
        replace_file(token_directory / CA_FILE_NAME, invitation.ca_pem.encode())
        replace_file(token_directory / CREDENTIAL_FILE_NAME, invitation.credential_pem.encode())
        write_record(token_directory / CONNECTION_FILE_NAME, invitation.connection)
        token = Credentials(token_directory)
        if not _is_enrolled(directory, token):
            key = _prepare_key(directory / PENDING_KEY_FILE_NAME)
            certificate_pem = await _request_certificate(token_directory, key, timeout)
            write_record(directory / CONNECTION_FILE_NAME, invitation.connection)
            write_credentials(directory, invitation.ca_pem.encode(), key, certificate_pem)
    write_default_policy(directory)
    (directory / PENDING_KEY_FILE_NAME).unlink(missing_ok=True)
    return token.peer.name


def _is_enrolled(directory: Path, token: Credentials) -> bool:
    """Return whether this invitation produced `directory`. Raises if it is not this site's."""
    if not (directory / CREDENTIAL_FILE_NAME).exists():
        return False
    credentials = Credentials(directory)
    owner, invitee = credentials.peer, token.peer
    is_same_federation = credentials.root_key_ids == token.root_key_ids
    if not (is_same_federation and (owner.role, owner.name) == (Role.SITE, invitee.name)):
        origin = "" if is_same_federation else " in another federation"
        raise ConfigurationError(
            f"{directory} holds the key of {owner.role} {owner.name!r}{origin}, and the token is "
            f"for site {invitee.name!r}; choose another directory"
        )
    return owner.credential_id == invitee.credential_id


def _prepare_key(path: Path) -> ec.EllipticCurvePrivateKey:
    if not path.exists():
        write_file_durably(path, encode_private_key(generate_private_key()))
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (TypeError, ValueError):
        key = None
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ConfigurationError(f"{path} is not an EC private key; delete it and join again")
    return key


async def _request_certificate(
    token_directory: Path, key: ec.EllipticCurvePrivateKey, timeout: float | None
) -> bytes:
    network, connection = open_network(token_directory)
    expiry_time, now = network.credentials.certificate.not_valid_after_utc, datetime.now(UTC)
    if expiry_time < now:
        raise BlockfedError(
            f"the token expired at {expiry_time:%F %T} UTC, and this machine's clock shows "
            f"{now:%F %T} UTC; if the clock is right, ask the operator for a new token"
        )
    leader = LeaderClient(network, connection.replicas)
    try:
        async with network, asyncio.timeout(timeout):
            reply = await leader.call(JOIN, SigningRequest(public_key_pem=encode_public_key(key)))
    except TimeoutError:
        faults = await Diagnosis(token_directory).find_handshake_faults()
        cause = "\n".join(faults) or leader.describe_errors() or "no reply"
        message = f"cannot join within {timeout:g} s; the same command can be run again.\n{cause}"
        raise TimeoutError(message) from None
    return reply.pem.encode()

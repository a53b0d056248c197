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
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import GET_REQUIREMENTS, JOIN, SigningRequest
from blockfed.protocol.rpc import Call, Empty, Reply, Request, Role
from blockfed.security.authority import (
    encode_private_key,
    encode_public_key,
    generate_private_key,
    write_credentials,
)
from blockfed.site.diagnostics.diagnosis import Diagnosis
from blockfed.site.privacy.policy import write_default_policy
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
        if _is_enrolled(directory, token):
            await _confirm_enrollment(directory, timeout)
        else:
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
    expiry_time, now = (
        Credentials(token_directory).certificate.not_valid_after_utc,
        datetime.now(UTC),
    )
    if expiry_time < now:
        raise BlockfedError(
            f"the token expired at {expiry_time:%F %T} UTC, and this machine's clock shows "
            f"{now:%F %T} UTC; if the clock is right, ask the operator for a new token"
        )
    request = SigningRequest(public_key_pem=encode_public_key(key))
    return (await _call_leader(token_directory, JOIN, request, timeout)).pem.encode()


async def _confirm_enrollment(directory: Path, timeout: float | None) -> None:
    """A restore of the cluster may have lost the enrollment that `directory` holds."""
    try:
        await _call_leader(directory, GET_REQUIREMENTS, Empty(), timeout)
    except RequestError as error:
        if error.code is not ErrorCode.FORBIDDEN:
            raise
        detail = f"{error.detail}, although it has used this token; ask the operator for a new one"
        raise RequestError(error.code, detail) from None


async def _call_leader(
    directory: Path, endpoint: Call[Request, Reply], request: Request, timeout: float | None
) -> Reply:
    network, connection = open_network(directory)
    leader = LeaderClient(network, connection.replicas)
    try:
        async with network, asyncio.timeout(timeout):
            return await leader.call(endpoint, request)
    except TimeoutError:
        faults = await Diagnosis(directory).find_handshake_faults()
        cause = "\n".join(faults) or leader.describe_errors() or "no reply"
        message = f"cannot join within {timeout:g} s; the same command can be run again.\n{cause}"
        raise TimeoutError(message) from None

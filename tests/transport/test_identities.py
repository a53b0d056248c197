import asyncio
import ssl
from datetime import timedelta

import pytest

from blockfed.errors import ConfigurationError
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer, Role
from blockfed.security import authority
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.tls import Credentials
from tests.transport.harness import (
    EXPECTED_RESULTS,
    SITE,
    WORKER,
    create_standard_context,
    encode_request,
    issue_credentials,
    open_raw_connection,
    send_request,
    start_pair,
)


def expect_failure(directory, expected_message, kind="call", **arguments):
    async def run():
        async with start_pair(directory, **arguments) as pair:
            await send_request(pair.network, pair.address, kind)

    with pytest.raises(RequestError, match=expected_message):
        asyncio.run(run())


def issue_foreign_credentials(directory, peer):
    """Return credentials that trust the federation's authority but are signed by another."""
    trusted_pem = (issue_credentials(directory, peer).directory / "ca.pem").read_bytes()
    credentials = issue_credentials(directory, peer, "foreign")
    (credentials.directory / "ca.pem").write_bytes(trusted_pem)
    return Credentials(credentials.directory)


@pytest.mark.parametrize("kind", EXPECTED_RESULTS)
def test_wrong_role_is_forbidden(tmp_path, kind):
    credentials = issue_credentials(tmp_path, Peer(Role.OPERATOR, "admin", "c3"))
    expect_failure(tmp_path, "forbidden: role operator", kind, client_credentials=credentials)


def test_revocation_applies_to_an_open_connection(tmp_path):
    revoked_ids = set()

    def check_peer(peer):
        if peer.credential_id in revoked_ids:
            raise RequestError(ErrorCode.FORBIDDEN, "revoked")

    async def run():
        async with start_pair(tmp_path, check_peer=check_peer) as pair:
            await send_request(pair.network, pair.address, "call")
            revoked_ids.add(SITE.credential_id)
            with pytest.raises(RequestError, match="forbidden: revoked"):
                await send_request(pair.network, pair.address, "call")

    asyncio.run(run())


def test_client_of_a_foreign_authority_is_refused(tmp_path):
    credentials = issue_foreign_credentials(tmp_path, SITE)
    expect_failure(tmp_path, "unreachable: worker-1 .*unknown ca", client_credentials=credentials)


def test_expired_client_certificate_is_refused(tmp_path, monkeypatch):
    server_credentials = issue_credentials(tmp_path, WORKER)
    monkeypatch.setattr(authority, "CERTIFICATE_VALIDITY", timedelta(hours=-1))
    expect_failure(
        tmp_path, "unreachable: .*certificate expired", server_credentials=server_credentials
    )


def test_server_of_a_foreign_authority_is_refused(tmp_path):
    credentials = issue_foreign_credentials(tmp_path, WORKER)
    expect_failure(tmp_path, "worker-1 .*certificate verify failed", server_credentials=credentials)


def test_site_certificate_cannot_act_as_a_server(tmp_path):
    credentials = issue_credentials(tmp_path, Peer(Role.SITE, WORKER.name, "c4"))
    expect_failure(tmp_path, "verify failed: .*purpose", server_credentials=credentials)


def test_server_with_the_certificate_of_another_node_is_refused(tmp_path):
    credentials = issue_credentials(tmp_path, Peer(Role.WORKER, "worker-2", "c5"))
    expect_failure(tmp_path, "worker-2.*not for node worker-1", server_credentials=credentials)


@pytest.mark.parametrize("expected_alert", ["CERTIFICATE_REQUIRED", "PROTOCOL_VERSION"])
def test_client_without_a_certificate_or_tls_1_3_is_refused(tmp_path, expected_alert):
    async def run():
        async with start_pair(tmp_path) as pair:
            directory = pair.credentials.directory
            context = create_standard_context(directory)
            if expected_alert == "PROTOCOL_VERSION":
                context = create_standard_context(directory, directory)
                context.maximum_version = ssl.TLSVersion.TLSv1_2
            async with open_raw_connection(pair, context) as (reader, writer):
                writer.write(encode_request("/call", b"{}"))
                await reader.read(1)

    with pytest.raises(ssl.SSLError, match=expected_alert):
        asyncio.run(run())


def test_reload_applies_to_new_connections_and_ignores_an_invalid_file(tmp_path):
    server_credentials = issue_foreign_credentials(tmp_path, WORKER)
    path = server_credentials.directory / "credential.pem"

    async def run():
        async with start_pair(tmp_path, server_credentials=server_credentials) as pair:
            with pytest.raises(RequestError, match="verify failed"):
                await send_request(pair.network, pair.address, "call")
            path.write_bytes(
                (issue_credentials(tmp_path, WORKER).directory / path.name).read_bytes()
            )
            server_credentials.reload_files()
            path.write_bytes(b"")
            with pytest.raises(ConfigurationError):
                server_credentials.reload_files()
            issue_credentials(tmp_path, Peer(Role.SITE, SITE.name, "renewed"))
            pair.credentials.reload_files()
            async with HttpNetwork(pair.credentials) as network:
                return await send_request(network, pair.address, "call")

    assert asyncio.run(run()).text == "site/st-anne/renewed/"


@pytest.mark.parametrize(
    ("file_name", "modify", "expected_message"),
    [
        pytest.param("ca.pem", None, r"ca\.pem: No such file", id="no_authority"),
        pytest.param("credential.pem", None, r"credential\.pem: No such file", id="no_credential"),
        pytest.param("ca.pem", lambda pem: pem[:99], "no valid PEM certificate", id="truncated"),
        pytest.param(
            "credential.pem",
            lambda pem: pem[pem.index(b"-----BEGIN CERT") :],
            "no valid PEM private key",
            id="no_key",
        ),
        pytest.param(
            "credential.pem",
            lambda pem: (
                authority.encode_private_key(authority.generate_private_key())
                + pem[pem.index(b"-----BEGIN CERT") :]
            ),
            "does not match",
            id="other_key",
        ),
    ],
)
def test_unusable_credentials_name_the_cause(tmp_path, file_name, modify, expected_message):
    path = issue_credentials(tmp_path, SITE).directory / file_name
    if modify:
        path.write_bytes(modify(path.read_bytes()))
    else:
        path.unlink()

    with pytest.raises(ConfigurationError, match=expected_message):
        Credentials(path.parent)

import ipaddress
from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest
from cryptography import x509
from cryptography.x509.oid import ExtendedKeyUsageOID
from cryptography.x509.verification import PolicyBuilder, Store, VerificationError

from blockfed.errors import ConfigurationError
from blockfed.protocol.rpc import Peer, Role
from blockfed.security.authority import CertificateAuthority, generate_credential_id
from blockfed.transport.tls import Credentials, identify_caller


@pytest.fixture
def authority(tmp_path):
    return CertificateAuthority.create(tmp_path / "authority", "tuvara")


@pytest.mark.parametrize("role", Role)
def test_credentials_carry_the_identity_and_only_nodes_may_serve(tmp_path, authority, role):
    peer = Peer(role, "st-anne", generate_credential_id())

    CertificateAuthority(tmp_path / "authority").issue_credentials(peer, tmp_path / "peer")

    credentials = Credentials(tmp_path / "peer")
    usages = credentials.certificate.extensions.get_extension_for_class(x509.ExtendedKeyUsage).value
    assert credentials.peer == peer
    assert (ExtendedKeyUsageOID.SERVER_AUTH in usages) == (
        role in (Role.REPLICA, Role.WORKER, Role.MASK)
    )
    assert credentials.certificate.not_valid_before_utc < datetime.now(UTC) - timedelta(hours=23)
    assert (tmp_path / "peer/ca.pem").read_bytes() == authority.certificate_pem
    assert (tmp_path / "peer/credential.pem").stat().st_mode & 0o777 == 0o600


def test_certificate_from_a_clock_that_jumped_ahead_is_valid_now(tmp_path, authority):
    with mock.patch("blockfed.security.authority.datetime") as clock:
        clock.now.return_value = datetime.now(UTC) + timedelta(days=900)
        authority.issue_credentials(Peer(Role.WORKER, "w", "id"), tmp_path / "peer")

    certificate = Credentials(tmp_path / "peer").certificate
    assert certificate.not_valid_before_utc < datetime.now(UTC) < certificate.not_valid_after_utc


def test_etcd_credentials_verify_for_their_hosts_only(tmp_path, authority):
    authority.issue_etcd_credentials("r1", ["192.0.2.7", "r1.example"], tmp_path / "etcd")

    leaf = x509.load_pem_x509_certificate((tmp_path / "etcd/credential.pem").read_bytes())
    policy = PolicyBuilder().store(
        Store(x509.load_pem_x509_certificates(authority.certificate_pem))
    )
    addresses = [x509.IPAddress(ipaddress.ip_address(host)) for host in ("192.0.2.7", "127.0.0.1")]
    for name in [*addresses, x509.DNSName("r1.example"), x509.DNSName("localhost")]:
        assert policy.build_server_verifier(name).verify(leaf, [])
    assert policy.build_client_verifier().verify(leaf, [])
    with pytest.raises(VerificationError):
        policy.build_server_verifier(x509.DNSName("r2.example")).verify(leaf, [])
    with pytest.raises(ConfigurationError, match="not a blockfed credential"):
        Credentials(tmp_path / "etcd")


def test_existing_authority_is_never_overwritten(tmp_path, authority):
    with pytest.raises(ConfigurationError, match="already contains"):
        CertificateAuthority.create(tmp_path / "authority", "other")

    assert CertificateAuthority(tmp_path / "authority").certificate_pem == authority.certificate_pem


def test_missing_or_mismatched_key_names_the_cause(tmp_path, authority):
    CertificateAuthority.create(tmp_path / "other", "other")
    (tmp_path / "other/ca-key.pem").replace(tmp_path / "authority/ca-key.pem")

    with pytest.raises(ConfigurationError, match=r"No such file.*ca-key\.pem"):
        CertificateAuthority(tmp_path / "other")
    with pytest.raises(ConfigurationError, match=r"not the EC key of ca\.pem"):
        CertificateAuthority(tmp_path / "authority")


@pytest.mark.parametrize("role", Role)
def test_only_a_role_that_cannot_renew_is_valid_as_long_as_the_authority(tmp_path, authority, role):
    authority.issue_credentials(Peer(role, "a", generate_credential_id()), tmp_path / "peer")

    authority_expiry = x509.load_pem_x509_certificate(authority.certificate_pem).not_valid_after_utc
    expiry = Credentials(tmp_path / "peer").certificate.not_valid_after_utc
    assert (expiry >= authority_expiry) == (role in (Role.MONITOR, Role.MASK))


@pytest.mark.parametrize("name", ["\u0436" * 40, "\u75c5" * 25])
def test_name_may_exceed_the_bytes_of_a_common_name(tmp_path, name):
    peer = Peer(Role.SITE, "st-anne", "id")

    CertificateAuthority.create(tmp_path / "long", name).issue_credentials(peer, tmp_path / "peer")

    assert Credentials(tmp_path / "peer").peer == peer


def test_renewal_by_a_late_clock_does_not_shorten_the_validity(tmp_path, authority):
    authority.issue_credentials(Peer(Role.SITE, "a", "id"), tmp_path / "peer")
    old = Credentials(tmp_path / "peer").certificate

    with mock.patch("blockfed.security.authority.datetime", wraps=datetime) as clock:
        clock.now.return_value = datetime.now(UTC) - timedelta(days=900)
        pem = authority.sign_replacement(identify_caller(old), old.public_key())

    assert x509.load_pem_x509_certificate(pem).not_valid_after_utc >= old.not_valid_after_utc

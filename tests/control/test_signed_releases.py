"""`version release` and `verify`."""

import json
import shutil
import subprocess
from datetime import timedelta

import pytest
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, utils
from safetensors.numpy import load_file

from blockfed.errors import ConfigurationError
from blockfed.protocol.rpc import Peer, Role
from blockfed.security import authority as authority_module
from blockfed.security.authority import CertificateAuthority, encode_certificates
from blockfed.security.signed_release import (
    InvalidReleaseError,
    ReleaseIdentity,
    sign_release,
    verify_release,
)
from blockfed.transport.tls import read_certificates
from tests.control.harness import create_cluster, run_command, submit_increment
from tests.support import run_blockfed

IDENTITY = ReleaseIdentity(
    federation="f",
    study="default",
    version_number=1,
    digest="0" * 64,
    names=(),
    released_at="2027-01-01T00:00:00+00:00",
    blockfed_release="0.5.0",
)


@pytest.fixture
def authority(tmp_path):
    return CertificateAuthority.create(tmp_path / "authority", "f")


def create_release(directory, signer):
    directory.mkdir()
    (directory / "model.safetensors").write_bytes(b"weights")
    sign_release(directory, IDENTITY, signer)
    return directory


def rotate_authority(authority):
    certificates = read_certificates(authority.prepare_successor())
    (authority.directory / "ca.pem").write_bytes(encode_certificates(certificates[:1]))
    authority.reload_files()


def test_release_is_verified_offline_also_after_a_rotation(tmp_path):
    output, old_path, new_path = (tmp_path / name for name in ("out/v1", "old.pem", "new.pem"))
    (tmp_path / "cluster").mkdir()
    with create_cluster(tmp_path / "cluster", replica_count=1) as cluster:
        for name in ("st-anne", "st-luke"):
            submit_increment(cluster.enroll_site(name), {"trunk": 10})
        cluster.operator.name_version(cluster.close_round(), "v1")
        run_command(cluster, "version", "release", "v1", "--output", str(output))
        error = run_command(cluster, "version", "release", "v1", f"-o{output}", expected_status=2)
        shutil.copy(cluster.federation_directory / "ca.pem", old_path)
        cluster.operator.rotate_authority()
        certificates = read_certificates(cluster.federation_directory / "ca.pem")
        new_path.write_bytes(encode_certificates(certificates[:1]))

    results = [
        json.loads(run_blockfed("verify", str(output), f"--authority={path}", "--json").stdout)
        for path in (old_path, new_path)
    ]

    assert "is not an empty directory" in error
    assert [(x["names"], x["has_previous_signer"]) for x in results] == [
        (["v1"], False),
        (["v1"], True),
    ]
    assert load_file(output / "model.safetensors")["trunk"].tolist() == [1] * 8
    privacy = json.loads((output / "privacy.json").read_text())
    assert (privacy["secure_aggregation"], privacy["blocks"]["trunk"]["min_contributors"]) == (
        False,
        2,
    )
    assert not any(b"st-anne" in path.read_bytes() for path in output.iterdir())
    subprocess.run(["sha256sum", "--check", "--strict", "SHA256SUMS"], cwd=output, check=True)


def test_any_changed_byte_fails(tmp_path, authority):
    shutil.copy(authority.directory / "ca.pem", tmp_path)
    rotate_authority(authority)
    release = create_release(tmp_path / "release", authority)
    for path in release.iterdir():
        content = path.read_bytes()
        variants = [
            content[:i] + bytes([content[i] ^ 1 << i % 8]) + content[i + 1 :]
            for i in range(len(content))
        ]
        for variant in (*variants, content + b"\n", content[:-1]):
            path.write_bytes(variant)
            with pytest.raises(InvalidReleaseError):
                verify_release(release, tmp_path / "ca.pem")
        path.write_bytes(content)

    assert verify_release(release, tmp_path / "ca.pem").identity == IDENTITY


def negate_signature(directory):
    r, s = utils.decode_dss_signature((path := directory / "SHA256SUMS.sig").read_bytes())
    path.write_bytes(utils.encode_dss_signature(r, ec.SECP256R1.group_order - s))


@pytest.mark.parametrize(
    ("change_release", "expected_message"),
    [
        pytest.param(lambda d: (d / "extra").touch(), "not in the manifest", id="added"),
        pytest.param(lambda d: (d / "model.safetensors").unlink(), "missing", id="removed"),
        pytest.param(lambda d: (d / "extra").mkdir(), "regular files", id="subdirectory"),
        pytest.param(lambda d: (d / "SHA256SUMS.sig").unlink(), "lacks", id="unsigned"),
        pytest.param(negate_signature, "not a signature", id="equivalent_signature"),
    ],
)
def test_changed_directory_fails(tmp_path, authority, change_release, expected_message):
    change_release(release := create_release(tmp_path / "release", authority))

    with pytest.raises(InvalidReleaseError, match=expected_message):
        verify_release(release, authority.directory / "ca.pem")


def test_each_expired_generation_verifies_each_other(tmp_path, monkeypatch):
    monkeypatch.setattr(authority_module, "AUTHORITY_VALIDITY", timedelta(hours=-1))
    authority = CertificateAuthority.create(tmp_path / "authority", "f")
    for generation in range(3):
        create_release(tmp_path / f"release-{generation}", authority)
        shutil.copy(authority.directory / "ca.pem", tmp_path / f"{generation}.pem")
        rotate_authority(authority)

    for signer in range(3):
        for verifier in range(3):
            release = verify_release(tmp_path / f"release-{signer}", tmp_path / f"{verifier}.pem")
            assert release.has_previous_signer == (signer < verifier)


def test_only_the_authority_can_sign(tmp_path, authority):
    authority.issue_credentials(Peer(Role.SITE, "st-anne", "0" * 32), tmp_path / "site")
    path = tmp_path / "site" / "credential.pem"

    class SiteSigner:
        def encode_chain(self):
            return encode_certificates(read_certificates(path) * 2)

        def sign_content(self, content):
            key = serialization.load_pem_private_key(path.read_bytes(), None)
            return key.sign(content, ec.ECDSA(hashes.SHA256()))

    for index, signer in enumerate(
        [SiteSigner(), CertificateAuthority.create(tmp_path / "x", "f")]
    ):
        release = create_release(tmp_path / f"release-{index}", signer)
        with pytest.raises(InvalidReleaseError, match="did not sign"):
            verify_release(release, authority.directory / "ca.pem")
        with pytest.raises(ConfigurationError, match="part of the release"):
            verify_release(release, release / "signer.pem")

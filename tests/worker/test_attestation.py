"""A worker starts with a damaged attestation file, and replaces it."""

import errno
from pathlib import Path

import pytest

from blockfed.client.attestation import FILE_NAME
from blockfed.model.manifest import VersionId
from blockfed.protocol.witnesses import Attestation, AttestationClaims
from blockfed.server.worker.attestation import _write_attestation, read_worker_attestation

CLAIMS = AttestationClaims(
    cluster_id="a" * 64, version=VersionId(number=1, digest="b" * 64), disk_generations={}
)
ATTESTATION = Attestation.sign_claims(CLAIMS, b"key")


@pytest.mark.parametrize(
    "content", [b"", b"\xff\x00", b"[]", ATTESTATION.replace(content="{}").encode()], ids=range(4)
)
def test_corrupt_attestation_is_replaced(tmp_path, content):
    (tmp_path / FILE_NAME).write_bytes(content)

    assert read_worker_attestation(tmp_path) is None
    _write_attestation(tmp_path, ATTESTATION)
    assert read_worker_attestation(tmp_path) == ATTESTATION


@pytest.mark.parametrize("code", [errno.EIO, errno.EACCES])
def test_unreadable_attestation_is_replaced(tmp_path, monkeypatch, caplog, code):
    def fail_read(_):
        raise OSError(code, "read error")

    (tmp_path / FILE_NAME).touch()
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", fail_read)
        assert read_worker_attestation(tmp_path) is None
        _write_attestation(tmp_path, ATTESTATION)

    assert "unreadable or corrupt" in caplog.text
    assert read_worker_attestation(tmp_path) == ATTESTATION


def test_attestation_with_a_corrupt_version_number_is_replaced(tmp_path):
    _write_attestation(tmp_path, ATTESTATION)
    content = (tmp_path / FILE_NAME).read_text()
    assert content.count('":1,') == 1
    (tmp_path / FILE_NAME).write_text(content.replace('":1,', '":9,'))

    assert read_worker_attestation(tmp_path) is None
    _write_attestation(tmp_path, ATTESTATION)
    assert read_worker_attestation(tmp_path) == ATTESTATION

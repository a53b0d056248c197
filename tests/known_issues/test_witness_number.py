"""The highest version that a replica reports with a fork. See docs/known-issues.md."""

from types import SimpleNamespace

import pytest

from blockfed.model.manifest import VersionId
from blockfed.server.replica.service import Replica


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_witness_reports_a_version_that_it_stored_after_its_last_read_of_etcd():
    read, stored = (VersionId(number=number, digest=str(number) * 64) for number in (2, 3))
    replica = SimpleNamespace(
        _version_before_read=read,
        state=SimpleNamespace(latest=read),
        history=SimpleNamespace(highest_version=stored),
    )

    assert Replica._get_highest_known_number(replica) == stored.number

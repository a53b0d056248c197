"""Only a granted lease counts against a site's rate limit for leases."""

import pytest

from blockfed import Client
from blockfed.client.fetch import VersionUnavailableError
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.leases import SET_LEASE, LeaseRequest
from blockfed.server.coordinator.context import LEASE_BURST
from tests.control.harness import create_cluster


def test_polls_and_releases_are_not_rate_limited_but_grants_are(tmp_path):
    with (
        create_cluster(tmp_path, replica_count=1) as cluster,
        Client(cluster.enroll_site("site")) as client,
    ):

        def set_lease(*numbers):
            request = LeaseRequest(lease_id="lease", numbers=numbers)
            call = client._network.call(cluster.replicas[0].address, SET_LEASE, request, 60)
            return client.run_coroutine(call, None).numbers

        cluster.operator.call(
            CHANGE_SETTINGS, SettingsChange(values={"retention.recent_versions": None}), 60
        )
        for _ in range(LEASE_BURST):
            with pytest.raises(VersionUnavailableError):
                client.fetch_version(1, timeout=60)
        assert {set_lease(0) for _ in range(LEASE_BURST)} == {(0,)}

        with pytest.raises(RequestError, match="leases per second") as error:
            list(map(set_lease, [0] * 5 * LEASE_BURST))
        assert error.value.code is ErrorCode.RATE_LIMITED
        assert set_lease() == ()

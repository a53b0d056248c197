"""A renewal retires the old key, and locks out no holder of the directory."""

import asyncio
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest

from blockfed import BlockfedError, Client
from blockfed.protocol.errors import RequestError
from blockfed.security import renewal
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.coordinator.records import SECONDS_PER_DAY, ClusterState
from blockfed.server.deployment.federation import Federation
from blockfed.storage.records import read_record
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.leader import LeaderClient
from blockfed.transport.tls import Credentials
from tests.operations.harness import run_command, start_cluster, submit_delta
from tests.operations.test_access import get_status_code
from tests.operations.test_node_credentials import reissue_credentials
from tests.support import wait_until

NO_DIGESTS = b'{"digests": []}'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("keys"), worker_count=1) as cluster:
        yield cluster


@pytest.fixture
def site(cluster, tmp_path):
    return cluster.enroll_site(tmp_path.name, ["report"])


def renew_certificate(cluster, directory):
    async def send_request():
        async with HttpNetwork(Credentials(directory)) as network:
            leader = LeaderClient(network, [node.address for node in cluster.replicas])
            await renewal.request_certificate(leader, directory)

    asyncio.run(send_request())


def count_renewals(cluster, site):
    actor = f"site/{Credentials(site).peer.name}"
    actions = json.loads(run_command(cluster, "audit", "actions", "--json"))
    return sum((a["actor"], a["command"]) == (actor, "certificate renew") for a in actions)


def test_every_node_refuses_a_replaced_key(cluster, site, tmp_path):
    copy = shutil.copytree(site, tmp_path / "copy")
    renew_certificate(cluster, site)

    for node in [*cluster.replicas, *cluster.workers]:
        wait_until(lambda node=node: get_status_code(node, copy, "/v1/chunks", NO_DIGESTS) == 403)
        relayed_call = json.dumps({"path": "/v1/profile", "message_json": "{}"})
        assert get_status_code(node, copy, "/v1/relay", relayed_call) in (403, 404)
        assert get_status_code(node, site, "/v1/chunks", NO_DIGESTS) == 200
    with pytest.raises(RequestError, match="replaced this key"):
        renew_certificate(cluster, copy)
    with pytest.raises(BlockfedError, match="replaced this key"), Client(copy) as client:
        client.fetch_version(timeout=30)
    assert count_renewals(cluster, site) == 1


def test_site_that_crashed_before_it_saved_the_certificate_recovers(cluster, site, monkeypatch):
    def fail_write(*arguments):
        raise OSError("crash")

    reissue_credentials(cluster, site, timedelta(days=100))
    with monkeypatch.context() as patch:
        patch.setattr(renewal, "write_certificate", fail_write)
        with pytest.raises(OSError, match="crash"):
            renew_certificate(cluster, site)
    leader = cluster.get_leader()
    leader.kill()
    leader.start()

    with Client(site) as client:
        submission = submit_delta(client, 1)
        assert cluster.close_round() == submission.wait(30).version_number
    assert renewal.get_seconds_to_renewal(site) > 0
    assert count_renewals(cluster, site) == 1


def test_running_client_follows_a_renewal_by_another_process(cluster, site):
    with Client(site) as client:
        client.fetch_version(timeout=30)
        renew_certificate(cluster, site)
        submission = submit_delta(client, 1)
        assert cluster.close_round() == submission.wait(30).version_number


def test_concurrent_clients_renew_once(cluster, site):
    def fetch_version(_):
        with Client(site) as client:
            client.fetch_version(timeout=30)

    reissue_credentials(cluster, site, timedelta(days=100))
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(fetch_version, range(4)))
    assert count_renewals(cluster, site) == 1


def test_early_renewals_are_limited(cluster, site):
    renew_certificate(cluster, site)
    renew_certificate(cluster, site)

    with pytest.raises(RequestError, match="not due"):
        renew_certificate(cluster, site)
    assert get_status_code(cluster.get_leader(), site, "/v1/profile", b"{}") == 200


def test_restore_repeats_a_replacement_that_a_survivor_recorded(tmp_path):
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        site, replica = cluster.enroll_site("a", ["report"]), cluster.replicas[0]
        copy = shutil.copytree(site, tmp_path / "copy")
        run_command(cluster, "backup", tmp_path / "backup")
        renew_certificate(cluster, site)
        number = cluster.close_round()
        run_command(cluster, "version", "verify")  # waits until the replica stores that version
        replica.stop()
        survivor = replica.data_directory.rename(tmp_path / "survivor")
        federation = read_record(replica.directory / "federation.json", Federation)
        restore_backup(tmp_path / "backup", federation, replica.data_directory, number, survivor)
        replica.start()

        with Client(site) as client:
            client.fetch_version(timeout=60)
        assert get_status_code(replica, copy, "/v1/profile") == 403


def test_expired_keys_leave_the_state():
    state = ClusterState.model_construct(revoked_credentials=("credential",))
    state = state.add_key_replacement("first", "second", expires_at=10, now=0)
    state = state.add_key_replacement("second", "third", 10**9, now=11 + SECONDS_PER_DAY)

    assert state.revoked_credentials == ("credential", "second")
    assert state.key_replacements == {"second": ("third", 10**9)}

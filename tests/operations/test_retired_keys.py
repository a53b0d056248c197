"""After `authority retire`, the keys on a replica's old disk have no effect."""

import http.client
import shutil
import ssl
from contextlib import closing, contextmanager

import pytest

from blockfed import Client
from blockfed.errors import BlockfedError
from blockfed.protocol.witnesses import REPORT_ATTESTATION, Attestation, WitnessReport
from blockfed.security.authority import ETCD_LABEL, CertificateAuthority
from blockfed.security.trust import read_trusted_pems
from blockfed.server.deployment.nodes import ReplicaConfig
from blockfed.site.attestation import read_attestation
from blockfed.storage.files import write_file_durably
from blockfed.storage.records import read_record
from tests.operations.harness import run_as, run_command, start_cluster, submit_delta
from tests.support import wait_until

TIMEOUT_SECONDS = 120


def rotate_and_retire_authority(operator):
    operator.rotate_authority(TIMEOUT_SECONDS)
    wait_until(
        lambda: not operator.get_authority_status(TIMEOUT_SECONDS).outdated_nodes,
        TIMEOUT_SECONDS,
    )
    operator.retire_authority(TIMEOUT_SECONDS)


@contextmanager
def start_rotated_cluster(directory):
    """Yield the cluster, and a copy of a replica's directory from before the rotation."""
    with start_cluster(directory, worker_count=1) as cluster:
        ignore = shutil.ignore_patterns("data")
        old_disk = shutil.copytree(cluster.replicas[2].directory, directory / "old", ignore=ignore)
        rotate_and_retire_authority(cluster.operator)
        yield cluster, old_disk


@pytest.fixture(scope="module")
def rotated_cluster(tmp_path_factory):
    with start_rotated_cluster(tmp_path_factory.mktemp("retired")) as result:
        yield result


@pytest.fixture
def own_rotated_cluster(tmp_path):
    with start_rotated_cluster(tmp_path) as result:
        yield result


def get_etcd_answer(node, client_directory):
    """Return whether the peer port of `node` admits the client, or None while etcd restarts."""
    config = read_record(node.directory / "replica.json", ReplicaConfig)
    (port,) = (m.etcd_peer_port for m in config.members if m.address.node == node.name)
    context = ssl.create_default_context(cafile=node.directory / "etcd-credentials/ca.pem")
    context.load_cert_chain(client_directory / "etcd-credentials/credential.pem")
    with closing(http.client.HTTPSConnection("127.0.0.1", port, timeout=30, context=context)) as c:
        try:
            c.request("GET", "/members")
            return c.getresponse().status == 200
        except OSError as error:
            return False if "ALERT" in str(error) else None


def wait_until_refused(cluster, old_disk):
    for node in cluster.replicas:
        wait_until(lambda n=node: get_etcd_answer(n, old_disk) is False, TIMEOUT_SECONDS)
        wait_until(lambda n=node: get_etcd_answer(n, n.directory), TIMEOUT_SECONDS)


def test_etcd_refuses_the_old_disk_and_admits_a_reissued_replica(rotated_cluster):
    cluster, old_disk = rotated_cluster
    wait_until_refused(cluster, old_disk)

    for node in cluster.replicas:
        node.kill()
    run_command(cluster, "node", "reissue", "replica-1", "--timeout=1")
    for node in cluster.replicas:
        node.start()
    cluster.wait_until_ready(all_replicas=True)
    wait_until_refused(cluster, old_disk)


def test_retirement_returns_once_every_replica_refuses_the_old_disk(own_rotated_cluster, caplog):
    cluster, old_disk = own_rotated_cluster

    for node in reversed(cluster.replicas):  # the last one restarts last
        assert not get_etcd_answer(node, old_disk)
        assert get_etcd_answer(node, node.directory)
        assert len(read_trusted_pems(node.directory)) == 1

    cluster.replicas[2].kill()
    with pytest.raises(BlockfedError, match=r"is retired, but 'replica-2' has not confirmed"):
        cluster.operator.retire_authority(timeout=15)
    assert "replica-2 has not been ready for" in caplog.text


def test_only_the_current_key_signs_an_attestation(own_rotated_cluster):
    cluster, old_disk = own_rotated_cluster  # the test leaves it suspended
    site, operator = cluster.enroll_site("a"), cluster.operator
    with Client(site) as client:
        submit_delta(client, 1)
        cluster.close_round(TIMEOUT_SECONDS)
        client.fetch_version(timeout=TIMEOUT_SECONDS)
    claims = read_attestation(site).claims
    claims = claims.replace(version=claims.version.replace(number=1000))

    def report_lost_version(authority_directory):
        key = CertificateAuthority(authority_directory).derive_secret("attestation")
        report = WitnessReport(attestation=Attestation.sign_claims(claims, key))
        for address in operator.connection.replicas:
            run_as(site, lambda c, a=address: c.network.call(a, REPORT_ATTESTATION, report, 30))

    report_lost_version(old_disk / "authority")
    cluster.close_round(TIMEOUT_SECONDS)
    wait_until(lambda: not any(operator.check_health().values()), TIMEOUT_SECONDS)

    report_lost_version(cluster.replicas[0].directory / "etcd-authority/1")
    wait_until(lambda: "1000" in str(operator.check_health()), TIMEOUT_SECONDS)


def test_key_from_below_feature_level_3_gets_an_etcd_authority(tmp_path, monkeypatch):
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        operator, (replica,) = cluster.operator, cluster.replicas
        ignore = shutil.ignore_patterns("data")
        old_disk = shutil.copytree(replica.directory, tmp_path / "old", ignore=ignore)
        path = CertificateAuthority(operator.directory / "authority").prepare_successor()
        path.write_bytes(path.read_bytes().partition(b"-----BEGIN " + ETCD_LABEL)[0])
        shutil.copy(path, replica.directory / "authority")
        # The replica's directory is on another machine.
        monkeypatch.setattr("blockfed.operator.rotation.NODES_DIRECTORY_NAME", "absent")

        with pytest.raises(BlockfedError, match=r"'replica-0' cannot sign.*any earlier copy"):
            operator.rotate_authority(TIMEOUT_SECONDS)
        write_file_durably(replica.directory / "authority" / path.name, path.read_bytes())
        rotate_and_retire_authority(operator)

        wait_until_refused(cluster, old_disk)

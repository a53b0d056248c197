"""Renewal without a restart, and machines that are added or replaced."""

import asyncio
import shutil
import socket
import ssl
import tempfile
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
from cryptography import x509

from blockfed import Client
from blockfed.errors import ConfigurationError
from blockfed.operator.operator import Operator
from blockfed.protocol.errors import RequestError
from blockfed.security import authority
from blockfed.security.authority import CertificateAuthority
from blockfed.security.renewal import RENEWAL_MARGIN, get_seconds_to_renewal, request_certificate
from blockfed.server.cluster.expansion import reissue_node
from blockfed.server.cluster.process import NodeProcess
from blockfed.server.deployment.nodes import ReplicaConfig
from blockfed.site.diagnostics.tls_diagnostics import fetch_certificate
from blockfed.storage.records import read_record
from blockfed.testing.ports import PortReservations
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.leader import LeaderClient
from blockfed.transport.tls import Credentials
from tests.control.harness import create_cluster as create_control_cluster
from tests.operations.harness import run_command, start_cluster, submit_delta
from tests.support import wait_until


def reissue_credentials(cluster, directory, validity):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(authority, "CERTIFICATE_VALIDITY", validity)
        signer = CertificateAuthority(cluster.federation_directory / "authority")
        signer.issue_credentials(Credentials(directory).peer, directory)


def fetch_etcd_certificate(node):
    credentials_directory = node.directory / "etcd-credentials"
    context = ssl.create_default_context(cafile=credentials_directory / "ca.pem")
    with tempfile.NamedTemporaryFile() as copy:  # OpenSSL reads twice, and a renewal may intervene
        copy.write((credentials_directory / "credential.pem").read_bytes())
        copy.flush()
        context.load_cert_chain(copy.name)
    port = read_record(node.directory / "replica.json", ReplicaConfig).members[0].etcd_client_port
    with (
        socket.create_connection(("127.0.0.1", port), 10) as connection,
        context.wrap_socket(connection, server_hostname="127.0.0.1") as stream,
    ):
        return x509.load_der_x509_certificate(stream.getpeercert(binary_form=True))


def is_renewed(certificate):
    return certificate.not_valid_after_utc > datetime.now(UTC) + 1.5 * RENEWAL_MARGIN


def test_every_certificate_renews_while_its_process_runs(tmp_path, monkeypatch):
    validity = RENEWAL_MARGIN + timedelta(seconds=20)
    with monkeypatch.context() as patch, ExitStack() as stack:
        patch.setattr(authority, "CERTIFICATE_VALIDITY", validity)
        cluster = stack.enter_context(start_cluster(tmp_path, replica_count=1, worker_count=1))
        site = cluster.enroll_site("a", ["report"])
        patch.undo()
        nodes, old_peer = [*cluster.replicas, *cluster.workers], Credentials(site).peer

        def list_certificates():
            return [
                *(asyncio.run(fetch_certificate(node.address, None, None)) for node in nodes),
                fetch_etcd_certificate(cluster.replicas[0]),
                Credentials(cluster.federation_directory).certificate,
                Credentials(site).certificate,
            ]

        old_key = Credentials(site).certificate.public_key()
        assert not is_renewed(Credentials(site).certificate)
        with Client(site) as client:
            wait_until(lambda: all(map(is_renewed, list_certificates())), 60)
            submission = submit_delta(client, 1)
            assert cluster.close_round() == submission.wait(30).version_number
        assert all(node.is_running for node in nodes)
    assert Credentials(site).peer == old_peer
    assert Credentials(site).certificate.public_key() != old_key


def test_short_commands_renew_and_signers_recover_from_expiry(tmp_path):
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        site, replica = cluster.enroll_site("a", ["report"]), cluster.replicas[0]
        reissue_credentials(cluster, site, timedelta(days=1))
        Client(site).close()
        assert get_seconds_to_renewal(site) > 0

        replica.kill()
        for directory in (replica.directory, cluster.federation_directory):
            reissue_credentials(cluster, directory, timedelta(hours=-1))
        replica.start()

        with Operator(cluster.federation_directory) as operator:
            assert operator.get_status(60).leader == replica.name


def test_added_worker_and_moved_replica_serve_rounds(tmp_path):
    with start_cluster(tmp_path, worker_count=1) as cluster, ExitStack() as stack:
        site, lost, ports = (
            cluster.enroll_site("a", ["report"]),
            cluster.replicas[0],
            PortReservations(),
        )
        stack.callback(ports.close)
        with Client(site) as client:
            submit_delta(client, 1)
            cluster.close_round()
        lost.kill()
        shutil.rmtree(lost.data_directory)

        output = run_command(cluster, "node", "reissue", lost.name, "--host", "127.0.0.2")
        run_command(cluster, "node", "add-worker", f"127.0.0.1:{ports.reserve_port()}")
        for node in [*cluster.replicas[1:], *cluster.workers]:
            assert f"nodes/{node.name}/" in output
            node.kill()
            node.start()
        lost.start()
        worker_directory = cluster.federation_directory / "nodes/worker-1"
        worker = NodeProcess(["worker", str(worker_directory), "--processes=1"], tmp_path / "log")
        stack.callback(worker.kill)
        worker.start()
        operator = stack.enter_context(Operator(cluster.federation_directory))

        def is_complete():
            status = operator.get_status(60)
            moved = status.replicas[lost.name]
            has_workers = sum(worker.is_assigned for worker in status.workers) == 2
            return has_workers and moved and moved.stored_version == 1

        wait_until(is_complete, 90)
        wait_until(lambda: lost.read_log().count(f"{lost.name}: running") == 2, 60)
        cluster.replicas[1].kill()  # the moved replica is now part of every majority
        shutil.copy(cluster.federation_directory / "connection.json", site)
        with Client(site) as client:
            submit_delta(client, 1)
            assert operator.close_round(60) == 2
            np.testing.assert_array_equal(client.fetch_version(timeout=30).tensors["trunk"], 2)


def test_revoked_worker_loses_its_chunks_and_can_neither_return_nor_renew(tmp_path):
    with start_cluster(tmp_path, replica_count=1) as cluster:
        revoked, remaining = cluster.workers

        def list_workers():
            return [worker.address for worker in cluster.operator.get_status(60).workers]

        with Client(cluster.enroll_site("a")) as client:
            submission = submit_delta(client, 1)
            run_command(cluster, "node", "revoke", revoked.directory)
            wait_until(lambda: list_workers() == [remaining.address])
            cluster.replicas[0].kill()
            cluster.replicas[0].start()

            assert cluster.close_round() == submission.wait(30).version_number
        assert list_workers() == [remaining.address]

        async def renew_certificate():
            async with HttpNetwork(Credentials(revoked.directory)) as network:
                leader = LeaderClient(network, [cluster.replicas[0].address])
                await request_certificate(leader, revoked.directory)

        with pytest.raises(RequestError, match="revoked"):
            asyncio.run(renew_certificate())


def test_reissue_moves_old_data_out_of_the_directory_unless_the_node_runs(tmp_path):
    with create_control_cluster(tmp_path, replica_count=1) as cluster:
        for node in (*cluster.workers, *cluster.replicas):
            credential = (node.directory / "credential.pem").read_bytes()
            with pytest.raises(ConfigurationError, match="another process is using"):
                reissue_node(cluster.federation_directory, node.name, None, None)
            assert (node.directory / "credential.pem").read_bytes() == credential
            node.stop()

            for index in (1, 2):
                node.data_directory.mkdir(exist_ok=True)
                (node.data_directory / "marker").write_text(str(index))
                output = run_command(cluster, "node", "reissue", node.name, "--timeout=1")
                old_directory = cluster.federation_directory / "old-data" / f"{node.name}-{index}"
                assert f"old-data/{old_directory.name}" in output
                assert (old_directory / "marker").read_text() == str(index)
                assert not node.data_directory.exists()

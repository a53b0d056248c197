"""A new certificate authority and new replica addresses, without a new enrollment."""

import asyncio
import json
import os
import shutil
import subprocess
from contextlib import closing
from datetime import timedelta
from unittest import mock

import numpy as np
import pytest

from blockfed import Client
from blockfed.client.connection import Connection, read_site_connection
from blockfed.errors import BlockfedError
from blockfed.operator.roster import RosterEntry
from blockfed.operator.rotation import list_uninformed_sites
from blockfed.protocol.announcements import (
    SET_ANNOUNCEMENT,
    Announcement,
    Authorities,
    ReplicaAddresses,
)
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import GET_TIME, RENEW_CERTIFICATE, Certificate, SigningRequest
from blockfed.protocol.rpc import Address, Empty, Peer, Role
from blockfed.security import renewal
from blockfed.security.authority import CertificateAuthority
from blockfed.security.trust import read_generation, read_trusted_pems, store_authorities
from blockfed.site.diagnostics.diagnosis import Diagnosis
from blockfed.storage.records import read_record, write_record
from blockfed.testing import LocalCluster
from blockfed.testing.ports import PortReservations
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.leader import LeaderClient
from blockfed.transport.tls import Credentials
from tests.cluster.federation import add_noise, write_inputs
from tests.compatibility.previous_release import write_previous_release
from tests.operations.harness import capture_error, run_as, run_command, start_cluster, submit_delta
from tests.support import build_command, wait_until

TIMEOUT_SECONDS = 120


def list_outdated_names(operator):
    status = operator.get_authority_status(TIMEOUT_SECONDS)
    return [*status.outdated_nodes, *status.outdated_sites]


def is_refused_by(node, site):
    error = run_as(
        site, lambda leader: capture_error(leader.network.call(node.address, GET_TIME, Empty(), 30))
    )
    return "unknown ca" in str(error)


def test_authority_is_rotated_twice_under_a_running_site(tmp_path):
    with start_cluster(tmp_path) as cluster:
        operator = cluster.operator
        running, idle, absent = map(cluster.enroll_site, ("running", "idle", "absent"))
        with Client(running) as client:
            submit_delta(client, 1)
            run_command(cluster, "authority", "rotate")
            assert operator.rotate_authority(TIMEOUT_SECONDS) == 1  # a retry
            overlap = Authorities(
                generation=1, certificate_pems=read_trusted_pems(operator.directory)
            )
            cluster.close_round()
            submit_delta(client, 1)
            wait_until(lambda: list_outdated_names(operator) == ["absent", "idle"], TIMEOUT_SECONDS)

            with pytest.raises(BlockfedError, match="'absent', 'idle' would be locked out"):
                operator.retire_authority(TIMEOUT_SECONDS)
            assert "'absent', 'idle'" in run_command(cluster, "authority", "status")
            assert asyncio.run(Diagnosis(idle).find_handshake_faults()) == []
            run_command(cluster, "site", "refresh", idle)
            operator.revoke_site("absent")
            run_command(cluster, "authority", "retire")
            wait_until(
                lambda: all(is_refused_by(n, absent) for n in cluster.nodes), TIMEOUT_SECONDS
            )
            assert "is retired" in str(asyncio.run(Diagnosis(absent).run_checks()))

            client.refresh_directory(TIMEOUT_SECONDS)
            store_authorities(running, overlap)  # as a cluster from an older backup would announce
            assert read_trusted_pems(running) == overlap.certificate_pems[:1]
            assert operator.rotate_authority(TIMEOUT_SECONDS) == 2
            client.refresh_directory(TIMEOUT_SECONDS)
            assert read_generation(running) == 2
            cluster.close_round()

        (tmp_path / "token").write_text(
            operator.invite_sites([RosterEntry(name="absent")])["absent"]
        )
        run_command(cluster, "site", "join", tmp_path / "token", absent)
        wait_until(lambda: list_outdated_names(operator) == ["idle"], TIMEOUT_SECONDS)
        for site in (running, idle, absent):
            with Client(site) as client:
                np.testing.assert_array_equal(client.fetch_version(timeout=60).tensors["trunk"], 2)

        def list_renewed_names():
            actions = json.loads(run_command(cluster, "audit", "certificates", "--json"))
            return {a["actor"].split("/")[1] for a in actions if a["command"].endswith("renew")}

        expected_names = {"operator", "running", "idle", *(node.name for node in cluster.nodes)}
        wait_until(lambda: list_renewed_names() == expected_names, TIMEOUT_SECONDS)


def test_rotation_waits_for_the_key_and_survives_an_interrupted_renewal(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError("interrupted")

    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        operator, site = cluster.operator, cluster.enroll_site("a")
        with monkeypatch.context() as patch:  # the replica's directory is on another machine
            patch.setattr("blockfed.operator.rotation.NODES_DIRECTORY_NAME", "absent")
            with pytest.raises(BlockfedError, match=r"'replica-0' cannot sign.*generation-1\.pem"):
                operator.rotate_authority(TIMEOUT_SECONDS)
        assert operator.get_authority_status(TIMEOUT_SECONDS).generation == 0
        assert operator.rotate_authority(TIMEOUT_SECONDS) == 1

        with monkeypatch.context() as patch, Client(site) as client:
            patch.setattr(renewal, "write_certificate", fail_write)
            with pytest.raises(OSError, match="interrupted"):
                client.refresh_directory(TIMEOUT_SECONDS)
        assert operator.get_authority_status(TIMEOUT_SECONDS).outdated_sites == ["a"]

        with Client(site) as client:  # its old key is refused by now
            client.fetch_version(timeout=TIMEOUT_SECONDS)
            wait_until(lambda: list_outdated_names(operator) == [], TIMEOUT_SECONDS)


def test_site_of_the_previous_release_works_during_and_after_a_rotation(tmp_path):
    environment = os.environ | {"PYTHONPATH": str(write_previous_release(tmp_path))}
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        operator, site = cluster.operator, cluster.enroll_site("a")
        command = build_command("fetch", site, "-o", tmp_path / "fetched", "--timeout=60")
        operator.rotate_authority(TIMEOUT_SECONDS)
        wait_until(lambda: list_outdated_names(operator) == ["a"], TIMEOUT_SECONDS)
        assert subprocess.run(command, env=environment).returncode == 0

        subprocess.run(build_command("site", "refresh", site), env=environment, check=True)
        assert read_generation(site) == 1
        operator.retire_authority(TIMEOUT_SECONDS)
        wait_until(lambda: all(len(read_trusted_pems(n.directory)) == 1 for n in cluster.nodes))
        assert subprocess.run(command, env=environment).returncode == 0


def test_site_keeps_its_address_while_the_announced_one_does_not_answer(tmp_path):
    with (
        start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster,
        closing(PortReservations()) as ports,
    ):
        site, address = cluster.enroll_site("a"), cluster.replicas[0].address
        replicas = ReplicaAddresses(addresses=(address.replace(port=ports.reserve_port()),))
        cluster.operator.call(SET_ANNOUNCEMENT, Announcement(replicas=replicas))

        with Client(site) as client, pytest.raises(BlockfedError, match="allow outbound TCP"):
            client.refresh_directory(TIMEOUT_SECONDS)

        assert read_site_connection(site).replicas == (address,)
        assert list_uninformed_sites(cluster.operator, TIMEOUT_SECONDS) == ["a"]


def test_running_site_follows_every_replica_to_a_new_address(tmp_path):
    with start_cluster(tmp_path, worker_count=1) as cluster:
        operator = cluster.operator
        running, absent = map(cluster.enroll_site, ("running", "absent"))
        with Client(running) as client:
            for moved in cluster.replicas:
                moved.kill()
                options = "--host=127.0.0.2", f"--timeout={TIMEOUT_SECONDS}"
                output = run_command(cluster, "node", "reissue", moved.name, *options)
                assert ("Warning: 'absent'" in output) == (moved is not cluster.replicas[0])
                for node in cluster.nodes:
                    node.kill()
                    node.start()
                operator.reload_connection()
                wait_until(lambda: not any(operator.check_health().values()), TIMEOUT_SECONDS)
                cluster.wait_until_ready()
                assert "'absent'" in run_command(cluster, "node", "announce")
                submit_delta(client, 1)
                wait_until(lambda: operator.announce_replicas(60) == ["absent"], TIMEOUT_SECONDS)
                cluster.close_round()

        assert {address.host for address in read_site_connection(running).replicas} == {"127.0.0.2"}
        shutil.copy(cluster.federation_directory / "connection.json", absent)
        with Client(absent) as client:
            np.testing.assert_array_equal(client.fetch_version(timeout=60).tensors["trunk"], 3)
            wait_until(lambda: operator.announce_replicas(60) == [], TIMEOUT_SECONDS)


def test_mask_nodes_block_the_retirement_until_they_have_new_credentials(tmp_path):
    inputs = write_inputs(tmp_path, fusion="[secure_aggregation]\nenabled = true")
    with LocalCluster(*inputs, tmp_path, 1, 1) as cluster, closing(PortReservations()) as ports:
        operator, sites = cluster.operator, [cluster.enroll_site(name) for name in "abc"]
        # As behind a gateway or a firewall, the operator has no route to the mask nodes.
        connection = read_record(
            path := operator.directory / "mask-credentials/connection.json", Connection
        )
        port = ports.reserve_port()
        addresses = tuple(address.replace(port=port) for address in connection.replicas)
        write_record(path, connection.replace(replicas=addresses))
        operator.rotate_authority(TIMEOUT_SECONDS)
        for site in sites:
            with Client(site) as client:
                client.refresh_directory(TIMEOUT_SECONDS)
                base = client.fetch_version(timeout=TIMEOUT_SECONDS)
                client.submit_update(
                    base, add_noise(base, 0), {"fusion": 100}, timeout=TIMEOUT_SECONDS
                )
        with pytest.raises(BlockfedError, match=r"mask-0.*would be locked out"):
            operator.retire_authority(TIMEOUT_SECONDS)

        for node in cluster.mask_nodes:
            node.kill()
            source = operator.directory / "mask-credentials" / node.name
            shutil.copytree(source, node.directory / "mask-credentials", dirs_exist_ok=True)
            node.start()
            cluster.wait_until_ready(all_replicas=True)
        wait_until(lambda: list_outdated_names(operator) == [], TIMEOUT_SECONDS)
        operator.retire_authority(TIMEOUT_SECONDS)
        wait_until(
            lambda: len(read_trusted_pems(cluster.replicas[0].directory)) == 1, TIMEOUT_SECONDS
        )

        record = operator.get_record(cluster.close_round(TIMEOUT_SECONDS))
        assert record.manifest.blocks["fusion"].contributor_count == 3


def test_unreachable_worker_blocks_the_retirement_until_it_is_revoked(tmp_path):
    with start_cluster(tmp_path, replica_count=1) as cluster:
        operator, worker = cluster.operator, cluster.workers[1]
        worker.kill()
        wait_until(lambda: operator.get_status(60).lost_workers, TIMEOUT_SECONDS)
        operator.rotate_authority(TIMEOUT_SECONDS)
        wait_until(lambda: list_outdated_names(operator) == [worker.name], TIMEOUT_SECONDS)
        with pytest.raises(BlockfedError, match="'worker-1' would be locked out"):
            operator.retire_authority(TIMEOUT_SECONDS)

        run_command(cluster, "node", "revoke", worker.directory)
        operator.retire_authority(TIMEOUT_SECONDS)


def test_worker_that_the_leader_does_not_know_blocks_the_retirement(tmp_path):
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        operator, nodes_directory = cluster.operator, cluster.federation_directory / "nodes"
        # As after a restore, the leader has no record of this worker.
        run_command(cluster, "node", "add-worker", "127.0.0.2")
        assert list_outdated_names(operator) == []
        operator.rotate_authority(TIMEOUT_SECONDS)
        run_command(cluster, "node", "add-worker", "127.0.0.3")  # it has a current certificate
        wait_until(lambda: list_outdated_names(operator) in ([], ["worker-1"]), TIMEOUT_SECONDS)
        with pytest.raises(BlockfedError, match="'worker-1' would be locked out"):
            operator.retire_authority(TIMEOUT_SECONDS)

        run_command(cluster, "node", "revoke", nodes_directory / "worker-1")
        operator.retire_authority(TIMEOUT_SECONDS)


def test_renewal_during_an_outage_reaches_the_audit_log(tmp_path, monkeypatch):
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        directory, (replica,) = cluster.federation_directory, cluster.replicas
        replica.kill()
        with monkeypatch.context() as patch:  # a certificate that is due for renewal
            patch.setattr("blockfed.security.authority.CERTIFICATE_VALIDITY", timedelta(days=9))
            authority = CertificateAuthority(directory / "authority")
            authority.issue_credentials(Credentials(directory).peer, directory)
        run_command(cluster, "status", "--timeout=1", expected_status=2)
        replica.start()

        serial_number = Credentials(directory).certificate.serial_number
        assert f"{serial_number:x}" in run_command(cluster, "audit", "certificates", "--json")


def test_worker_never_asks_a_follower_to_relay_its_renewal():
    replicas = [Address(node=name, host="127.0.0.1", port=1) for name in ("follower", "leader")]
    referral = RequestError(ErrorCode.NOT_LEADER, "", node="leader")
    network, reply = mock.create_autospec(HttpNetwork, instance=True), Certificate(pem="")
    network.credentials = mock.Mock(peer=Peer(Role.WORKER, "worker-0", "1"))
    network.call.side_effect = [referral, RequestError(ErrorCode.UNREACHABLE, ""), referral, reply]

    call = LeaderClient(network, replicas).call(
        RENEW_CERTIFICATE, SigningRequest(public_key_pem="")
    )

    assert asyncio.run(call) is reply
    assert all(call.args[1] is RENEW_CERTIFICATE for call in network.call.call_args_list)

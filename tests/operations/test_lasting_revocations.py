"""No restore or old disk undoes a revocation, and a reissue revokes the node's old key."""

import asyncio
import shutil

import pytest

from blockfed import Client, Operator, RequestError
from blockfed.client.connection import REPLICA_FILE_NAME
from blockfed.client.revocations import read_revocations
from blockfed.operator.roster import RosterEntry
from blockfed.protocol.membership import (
    LIST_SITES,
    REVOKE_CREDENTIAL,
    REVOKE_SITE,
    Revocation,
    RevocationList,
    SiteName,
)
from blockfed.protocol.rpc import Empty
from blockfed.protocol.witnesses import REPORT_ATTESTATION, WitnessReport
from blockfed.server.worker.attestation import read_worker_attestation
from blockfed.storage.records import write_record
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.tls import Credentials
from tests.operations.harness import capture_error, run_command, start_cluster, submit_delta
from tests.support import run_blockfed, wait_until


def is_revoked(replica, credentials_directory):
    async def call_replica():
        async with HttpNetwork(Credentials(credentials_directory)) as network:
            call = network.call(replica.address, REPORT_ATTESTATION, WitnessReport(), 30)
            return await capture_error(call)

    error = asyncio.run(call_replica())
    assert error is None or "is revoked" in error.detail, error
    return error is not None


def copy_credentials(node, directory):
    directory.mkdir()
    for name in ("ca.pem", "credential.pem"):
        shutil.copy(node.directory / name, directory)
    return directory


def get_site_states(cluster):
    return {site.name: site.state for site in cluster.operator.call(LIST_SITES, Empty(), 60).sites}


def test_restore_keeps_later_revocations_and_deletes_persisted_updates(tmp_path):
    with start_cluster(tmp_path) as cluster:
        site, revoked_site = map(cluster.enroll_site, "ab")
        (worker, revoked_worker), replica = cluster.workers, cluster.replicas[0]
        run_command(cluster, "backup", tmp_path / "backup")
        run_command(cluster, "site", "revoke", "b")
        run_command(cluster, "node", "revoke", revoked_worker.directory)

        for highest_number in (0, 5):  # the second restore follows a history with a high epoch
            with Client(site) as client:
                submit_delta(client, 1)
            paths = list(worker.data_directory.glob("persisted/*"))
            assert paths
            for node in cluster.nodes:
                node.kill()
            for node in cluster.replicas:
                shutil.rmtree(node.data_directory)
            for node in cluster.replicas[:2]:  # one replica's file suffices
                (node.directory / "revocations.json").unlink()
            arguments = tmp_path / "backup", replica.directory, "--highest-version", highest_number
            run_command(cluster, "restore", *arguments)
            for node in (*cluster.replicas, worker):
                node.start()
            cluster.wait_until_ready(all_replicas=True)

            assert is_revoked(replica, revoked_site)
            assert is_revoked(replica, revoked_worker.directory)
            wait_until(lambda: get_site_states(cluster) == {"a": "enrolled", "b": "revoked"})
            wait_until(lambda paths=paths: not any(path.exists() for path in paths))


def test_named_operator_repeats_its_revocation_after_the_loss_of_every_replica(tmp_path):
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        site, replica = cluster.enroll_site("a"), cluster.replicas[0]
        cluster.operator.add_operator("person", tmp_path / "person", role="operator", timeout=60)
        run_command(cluster, "backup", tmp_path / "backup")
        with Operator(tmp_path / "person") as person:
            person.revoke_site("a", 60)
        for node in cluster.nodes:
            node.kill()
        shutil.rmtree(replica.data_directory)
        (replica.directory / "revocations.json").unlink(missing_ok=True)
        arguments = tmp_path / "backup", replica.directory, "--highest-version=0"
        assert "'person'" in run_blockfed("restore", *arguments).stderr
        for node in cluster.nodes:
            node.start()
        cluster.wait_until_ready()
        assert get_site_states(cluster) == {"a": "enrolled"}

        with Operator(tmp_path / "person") as person:
            person.get_status(60)

        assert get_site_states(cluster) == {"a": "revoked"}
        assert is_revoked(replica, site)


def restore_on_new_machine(cluster, backup_directory, revocations):
    """Restore the only replica with `revocations` as its file. Returns the command's stderr."""
    replica = cluster.replicas[0]
    for node in cluster.nodes:
        node.kill()
    shutil.rmtree(replica.data_directory)
    write_record(replica.directory / "revocations.json", revocations)
    result = run_blockfed("restore", backup_directory, replica.directory, "--highest-version=0")
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_ready()
    return result.stderr


@pytest.mark.parametrize("is_invited_again", [False, True])
def test_site_revocation_outlasts_its_operators_revocation(tmp_path, is_invited_again):
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        site, _ = map(cluster.enroll_site, "ab")
        cluster.operator.add_operator("person", tmp_path / "person", role="operator", timeout=60)
        run_command(cluster, "backup", tmp_path / "backup")
        with Operator(tmp_path / "person") as person:
            person.revoke_site("a", 60)
        if is_invited_again:
            cluster.operator.invite_sites([RosterEntry(name="a")], timeout=60)
        cluster.operator.revoke_operator("person", 60)

        revocations = read_revocations(cluster.federation_directory)  # as copied to `nodes/`
        restore_on_new_machine(cluster, tmp_path / "backup", revocations)

        assert is_revoked(cluster.replicas[0], site)
        wait_until(lambda: get_site_states(cluster) == {"a": "revoked", "b": "enrolled"})


def test_new_directory_repeats_the_revocation_of_an_unregistered_operator(tmp_path, caplog):
    old_directory, new_directory = tmp_path / "person", tmp_path / "new-person"
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        site, _ = map(cluster.enroll_site, "ab")
        run_command(cluster, "backup", tmp_path / "backup")
        cluster.operator.add_operator("person", old_directory, role="operator", timeout=60)
        with Operator(old_directory) as person:
            person.revoke_site("a", 60)
        stderr = restore_on_new_machine(cluster, tmp_path / "backup", RevocationList())
        assert "also those that were added after the backup" in stderr

        with Operator(old_directory) as person, pytest.raises(RequestError, match="not registered"):
            person.get_status(60)
        assert f"copy {old_directory / 'revocations.json'} into a new directory" in caplog.text
        assert get_site_states(cluster) == {"a": "enrolled", "b": "enrolled"}

        cluster.operator.add_operator("person", new_directory, role="operator", timeout=60)
        shutil.copy(old_directory / "revocations.json", new_directory)
        with Operator(new_directory) as person:
            person.get_status(60)

        assert get_site_states(cluster) == {"a": "revoked", "b": "enrolled"}
        assert is_revoked(cluster.replicas[0], site)


@pytest.mark.parametrize("has_witness", [False, True])
def test_old_disk_does_not_undo_another_operators_revocation(tmp_path, has_witness):
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        site, replica = cluster.enroll_site("a"), cluster.replicas[0]
        other_site = cluster.enroll_site("b")
        replica.stop()
        old_disk = shutil.copytree(replica.data_directory, tmp_path / "old-disk")
        replica.start()
        cluster.operator.call(REVOKE_SITE, SiteName(name="a"), 60)
        wait_until(lambda: read_revocations(replica.directory).revoked_credentials)
        action_count = len(cluster.operator.list_actions(60))

        def has_attested_revocation():
            paths = cluster.workers[0].data_directory.rglob("attestation.json")
            attestations = filter(None, (read_worker_attestation(path.parent) for path in paths))
            return any(a.claims.action_count == action_count for a in attestations)

        wait_until(has_attested_revocation, 60)
        for node in cluster.nodes:
            node.kill()
            if node is replica or not has_witness:
                shutil.rmtree(node.data_directory)
        shutil.move(old_disk, replica.data_directory)
        for node in cluster.nodes:
            node.start()

        if has_witness:
            wait_until(lambda: "proves that version 0" in replica.read_log(), 60)
            with Client(other_site) as client, pytest.raises(TimeoutError, match="a witness prov"):
                client.fetch_version(timeout=3)  # the witness could be another site
            assert is_revoked(replica, site)  # while the service is suspended
            cluster.operator.accept_loss(0, 120)
        wait_until(lambda: get_site_states(cluster) == {"a": "revoked", "b": "enrolled"}, 60)
        assert is_revoked(replica, site)


def test_reissue_revokes_a_stopped_nodes_key_at_once(tmp_path):
    with start_cluster(tmp_path) as cluster:
        leader = cluster.get_leader()
        follower = next(node for node in cluster.replicas if node is not leader)
        for node in (cluster.workers[0], follower):
            old_directory = copy_credentials(node, tmp_path / node.name)
            node.stop()
            wait_until(lambda: len(cluster.operator.get_status(60).workers) == 1)
            assert not is_revoked(leader, old_directory)

            assert "Revoked the old key" in run_command(cluster, "node", "reissue", node.name)

            assert is_revoked(leader, old_directory)
            assert not is_revoked(leader, node.directory)

        follower.start()
        cluster.wait_until_ready(all_replicas=True)
        credential_id = Credentials(follower.directory).peer.credential_id
        revocation = Revocation(name=follower.name, credential_id=credential_id)
        cluster.operator.call(REVOKE_CREDENTIAL, revocation, 60)  # as its successor's start does
        wait_until(lambda: follower.exit_status, 60)
        assert "has replaced the key" in follower.read_log()


def test_reissue_without_a_cluster_revokes_every_old_key_when_the_node_starts(tmp_path):
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        (replica, worker), old_directories = cluster.nodes, []
        for node in cluster.nodes:
            node.kill()
        for index, node in enumerate([replica, worker, worker]):
            old_directories.append(copy_credentials(node, tmp_path / f"old-{index}"))
            output = run_command(cluster, "node", "reissue", node.name, "--timeout=1")
            assert "revoked when the new machine starts" in output
        old_data_directory = cluster.federation_directory / "old-data" / f"{replica.name}-1"
        shutil.move(old_data_directory, replica.data_directory)  # no other replica has the data

        for node in cluster.nodes:
            node.start()
        cluster.wait_until_ready()

        wait_until(lambda: all(is_revoked(replica, directory) for directory in old_directories))


def test_merged_list_drops_only_the_keys_that_have_expired():
    first = RevocationList(revoked_credentials=("site", "old"), key_replacements={"old": ("k", 10)})
    second = RevocationList(revoked_credentials=("k",), key_replacements={"k": ("new", 10**6)})

    assert first.merge_list(second, now=10**6) == second.replace(revoked_credentials=("site", "k"))


def test_invitation_needs_no_writable_replica_directory(tmp_path):
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        cluster.enroll_site("a")
        cluster.operator.revoke_site("a", 60)
        directory = cluster.federation_directory / "nodes" / "unwritable"
        (directory / "revocations.lock").mkdir(parents=True)  # fails for root too
        (directory / REPLICA_FILE_NAME).touch()

        cluster.operator.invite_sites([RosterEntry(name="b")], timeout=60)

        assert get_site_states(cluster) == {"a": "revoked", "b": "invited"}

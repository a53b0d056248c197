"""A reissued worker's release is unknown until it starts, so it holds the feature level."""

import shutil
from types import SimpleNamespace

from blockfed.protocol.versioning import PROTOCOL_VERSION
from blockfed.server.cluster.backup import write_backup
from blockfed.server.cluster.backup_directory import read_snapshot, write_snapshot
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.coordinator.records import STATE_KEY, ClusterState
from blockfed.server.coordinator.state.observations import CLUSTER_SHARD_KEY
from blockfed.server.deployment.federation import Federation
from blockfed.storage.records import read_record
from blockfed.testing import LocalCluster
from tests.control.harness import TIMEOUT_SECONDS, run_command, write_federation_files
from tests.control.test_restore import move_data_aside
from tests.support import wait_until

OLD_LEVEL = PROTOCOL_VERSION - 1


def test_reissue_of_a_stopped_worker_does_not_raise_the_feature_level(tmp_path):
    paths, backup = write_federation_files(tmp_path), tmp_path / "backup"
    with LocalCluster(*paths, tmp_path, replica_count=1, worker_count=3) as cluster:
        operator, replica = cluster.operator, cluster.replicas[0]
        running, reissued, revoked = cluster.workers

        def has_stored_lost_workers():
            write_backup(operator, backup, TIMEOUT_SECONDS)
            values = read_snapshot(backup).values
            text = values.get(CLUSTER_SHARD_KEY, "")
            return all(f'"{node.name}":' in text for node in (reissued, revoked))

        reissued.kill()
        revoked.kill()
        wait_until(has_stored_lost_workers)
        snapshot = read_snapshot(backup)
        state = ClusterState.decode(snapshot.values[STATE_KEY]).replace(feature_level=OLD_LEVEL)
        values = snapshot.values | {STATE_KEY: state.model_dump_json()}
        write_snapshot(backup, snapshot.replace(values=values))
        move_data_aside(cluster, tmp_path / "lost")
        federation = read_record(replica.directory / "federation.json", Federation)
        restore_backup(backup, federation, replica.data_directory, 0)
        replica.start()
        running.start()
        operator.resume_rounds(TIMEOUT_SECONDS)

        assert "Revoked the old key" in run_command(cluster, "node", "reissue", reissued.name)
        run_command(cluster, "node", "revoke", revoked.directory)

        def get_level():
            return operator.get_status(TIMEOUT_SECONDS).feature_level

        message = f"stays {OLD_LEVEL}: {[reissued.name]}"
        wait_until(lambda: message in replica.read_log() or get_level() > OLD_LEVEL)
        assert get_level() == OLD_LEVEL
        reissued.start()
        wait_until(lambda: get_level() > OLD_LEVEL)


def test_reissue_revokes_the_key_of_a_running_worker_on_request(tmp_path):
    paths = write_federation_files(tmp_path)
    with LocalCluster(*paths, tmp_path, replica_count=1, worker_count=3) as cluster:
        kept, deferred, revoked = (worker.name for worker in cluster.workers)

        def list_workers():
            return {w.address.node for w in cluster.operator.get_status(TIMEOUT_SECONDS).workers}

        wait_until(lambda: len(list_workers()) == 3)
        directory, ignore = tmp_path / "operator-machine", shutil.ignore_patterns("data")
        shutil.copytree(cluster.federation_directory, directory, ignore=ignore)
        machine = SimpleNamespace(federation_directory=directory)
        assert "still runs" in run_command(machine, "node", "reissue", deferred)
        output = run_command(machine, "node", "reissue", revoked, "--revoke-running")

        assert "Revoked the old key" in output
        wait_until(lambda: list_workers() == {kept, deferred})

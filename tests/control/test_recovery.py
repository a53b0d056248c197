import json
import shutil
import threading
import time

import pytest

from blockfed import Client
from blockfed.errors import ConfigurationError
from blockfed.operator.audit import list_actions, verify_history
from blockfed.protocol.errors import RequestError
from blockfed.server.cluster.backup import write_backup
from blockfed.server.cluster.backup_directory import read_snapshot, write_snapshot
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.deployment.federation import Federation
from blockfed.storage.records import read_record
from blockfed.testing.faults.chunk_files import corrupt_chunk
from tests.control.harness import create_cluster, run_command, submit_increment
from tests.support import wait_until


def run_round(cluster, sites):
    for site in sites:
        submit_increment(site, {"trunk": 1})
    return cluster.close_round()


def fetch_trunk_value(site):
    with Client(site) as client:
        version = client.fetch_version(timeout=60)
        return version.number, float(version.tensors["trunk"][0])


def test_verify_finds_corruption_on_one_replica_which_then_repairs_it(tmp_path):
    with create_cluster(tmp_path) as cluster:
        run_round(cluster, [cluster.enroll_site(name) for name in "ab"])
        cluster.close_round()
        assert "replica-2: all records and 2 retained" in run_command(cluster, "version", "verify")
        replica = next(node for node in cluster.replicas if node is not cluster.get_leader())
        digest = cluster.operator.get_record(2).manifest.blocks["trunk"].chunks[0].digest
        corrupt_chunk(replica.data_directory, digest)
        next((replica.data_directory / "versions").glob("00000000-*")).write_text("corrupt")

        faults = verify_history(cluster.operator, 60).faults

        assert {name: messages for name, messages in faults.items() if messages} == {
            replica.name: [
                "the record of version 0 is missing or corrupt",
                "version 1 has 1 missing or corrupt chunks",
                "version 2 has 1 missing or corrupt chunks",
            ]
        }
        wait_until(lambda: not any(verify_history(cluster.operator, 60).faults.values()), 60)


@pytest.mark.parametrize("uses_survivor", [False, True], ids=["backup", "survivor"])
def test_sites_that_saw_lost_versions_continue_after_a_restore(tmp_path, uses_survivor):
    backup_directory = tmp_path / "backup"
    with create_cluster(tmp_path) as cluster:
        *sites, revoked_site = [cluster.enroll_site(name) for name in "abc"]
        run_round(cluster, sites)
        write_backup(cluster.operator, backup_directory, 60)
        run_command(cluster, "version", "pin", 1)
        run_round(cluster, sites)
        run_command(cluster, "backup", backup_directory)
        run_command(cluster, "site", "revoke", "c")
        run_round(cluster, sites)
        verify_history(cluster.operator, 60)  # waits until every replica stores version 3
        cluster.replicas[2].stop()
        run_round(cluster, sites)
        assert fetch_trunk_value(sites[0]) == (4, 4)
        survivor_directory = cluster.replicas[2].data_directory.rename(tmp_path / "survivor")
        for node in (*cluster.workers, *cluster.replicas):
            node.kill()
            shutil.rmtree(node.data_directory, ignore_errors=True)
            (node.directory / "revocations.json").unlink(missing_ok=True)

        replica = cluster.replicas[1]
        federation = read_record(replica.directory / "federation.json", Federation)
        survivor = survivor_directory if uses_survivor else None
        arguments = backup_directory, federation, replica.data_directory, 4, survivor
        with pytest.raises(ConfigurationError, match=r"no sites \['C'\]"):
            restore_backup(*arguments, revoked_sites=["C"])
        numbers = restore_backup(*arguments, revoked_sites=[] if uses_survivor else ["c"])
        for node in (*cluster.workers, *cluster.replicas):
            node.start()
        cluster.wait_until_ready()

        restored_number = 3 if uses_survivor else 2
        assert numbers == (restored_number, 6)
        assert fetch_trunk_value(sites[0]) == (6, restored_number)
        with pytest.raises(RequestError, match="revoked"):
            fetch_trunk_value(revoked_site)
        assert run_round(cluster, sites) == 7
        assert fetch_trunk_value(sites[1]) == (7, restored_number + 1)
        status = cluster.operator.get_status(60)
        assert (status.is_paused, status.retained_versions) == (True, (0, 1, 6, 7))
        assert not any(verify_history(cluster.operator, 60).faults.values())
        actions = list_actions(cluster.operator, 60)
        assert [action.sequence for action in actions] == list(range(len(actions)))
        assert [action.command for action in actions[-2:]] == ["restore", "round close"]


def test_restore_refuses_bad_input_and_a_too_low_number_is_detected(tmp_path):
    backup_directory = tmp_path / "backup"
    with create_cluster(tmp_path, replica_count=1) as cluster:
        site, replica = cluster.enroll_site("a"), cluster.replicas[0]
        (tmp_path / "unrelated" / "chunks").mkdir(parents=True)
        with pytest.raises(ConfigurationError, match="is not a backup"):
            write_backup(cluster.operator, tmp_path / "unrelated", 60)
        write_backup(cluster.operator, backup_directory, 60)
        cluster.close_round()
        fetch_trunk_value(site)
        replica.kill()
        federation = read_record(replica.directory / "federation.json", Federation)
        with pytest.raises(ConfigurationError, match="is not empty"):
            restore_backup(backup_directory, federation, replica.data_directory, 1)
        shutil.rmtree(replica.data_directory)
        corrupt_directory = shutil.copytree(backup_directory, tmp_path / "damaged")
        next((corrupt_directory / "chunks").iterdir()).write_bytes(b"corrupt")
        with pytest.raises(ConfigurationError, match="is missing or corrupt"):
            restore_backup(corrupt_directory, federation, replica.data_directory, 1)

        restore_backup(backup_directory, federation, replica.data_directory, 0)
        replica.start()

        with pytest.raises(RequestError, match="forked_history"):
            fetch_trunk_value(site)
        with pytest.raises(ConfigurationError, match="another backup"):
            write_backup(cluster.operator, write_foreign_version(corrupt_directory), 60)


def write_foreign_version(backup_directory):
    snapshot = read_snapshot(backup_directory)
    digest = next(backup_directory.glob("versions/*")).stem[9:]
    values = {key: value.replace(digest, "f" * 64) for key, value in snapshot.values.items()}
    write_snapshot(backup_directory, snapshot.replace(values=values))
    return backup_directory


def test_a_rolling_restart_loses_no_update_and_hands_over_before_the_timeout(tmp_path):
    leader_timeout_seconds = 30
    with create_cluster(tmp_path, leader_timeout_seconds=leader_timeout_seconds) as cluster:
        cluster.add_worker()
        sites = [cluster.enroll_site(name) for name in "ab"]
        is_stopped, round_seconds = threading.Event(), []

        def run_rounds():
            while not is_stopped.is_set():
                start_time = time.monotonic()
                run_round(cluster, sites)
                round_seconds.append(time.monotonic() - start_time)

        thread = threading.Thread(target=run_rounds)
        thread.start()
        try:
            leader = cluster.get_leader()
            for node in (
                *sorted(cluster.replicas, key=lambda n: n is not leader),
                *cluster.workers,
            ):
                node.stop()
                node.start()
                health = json.loads(run_command(cluster, "health", "--wait=60", "--json"))
                assert health == {replica.name: [] for replica in cluster.replicas}
                cluster.wait_until_ready()
            assert thread.is_alive()
        finally:
            is_stopped.set()
            thread.join()

        print(f"{len(round_seconds)} rounds, the longest took {max(round_seconds):.2f} s")
        assert fetch_trunk_value(sites[0]) == (len(round_seconds), len(round_seconds))
        assert max(round_seconds) < leader_timeout_seconds / 2

"""An upgraded replica returns to a majority that has run on old disks."""

import shutil

import pytest

from tests.compatibility.previous_release import write_previous_release
from tests.control.harness import create_cluster, run_command
from tests.faults.test_outdated_disks import erase_worker, read_health, read_identity, restore_disk
from tests.support import pause_completely, run_blockfed, wait_until


def roll_back_majority(cluster):
    """Stop every node. Only the first replica keeps a confirmed setting."""
    current, *others = cluster.replicas
    for node in others:
        pause_completely(node)
    for node in others:
        shutil.copytree(node.data_directory, node.directory / "disk-copy")
    for node in others:
        node.resume()
    run_command(cluster, "config", "set", "rounds.max_staleness=77")
    copy = read_identity(others[0].directory / "disk-copy")
    wait_until(
        lambda: (
            read_identity(current.data_directory).seen_generations.get(copy.disk_id, 0)
            > copy.generation
        ),
        60,
    )
    current.kill()
    erase_worker(cluster.workers[0])
    for node in others:
        restore_disk(node)
        # As after an upgraded replica's start without `current`, and a long run.
        identity = read_identity(node.data_directory).mark_start().advance_generation(10_000)
        (node.data_directory / "etcd/identity.json").write_bytes(identity.encode())


@pytest.mark.parametrize("is_leader_upgraded", [True, False])
def test_leader_suspends_for_a_fork_during_an_upgrade(tmp_path, monkeypatch, is_leader_upgraded):
    monkeypatch.setenv("PYTHONPATH", str(write_previous_release(tmp_path)))
    with create_cluster(tmp_path) as cluster:
        current, *others = cluster.replicas
        roll_back_majority(cluster)
        for node in () if is_leader_upgraded else others:
            node.start()
        monkeypatch.delenv("PYTHONPATH")

        for node in cluster.replicas:
            node.start()

        def is_suspended():
            return f"replica/{current.name} proves" in read_health(cluster)

        def is_serving():
            options = "--timeout=5", f"--directory={cluster.federation_directory}"
            return run_blockfed("config", "show", *options).returncode == 0

        wait_until(lambda: "the histories diverge" in current.read_log(), 120)
        wait_until(lambda: is_suspended() or is_serving(), 120)
        assert not (current.data_directory / "etcd/discarded").exists()
        if not is_suspended():
            pytest.fail(f"the leader serves without the changes of {current.name}")

"""The operator's command for the weight capacity, and its value after a restore."""

import pytest

from blockfed import Client
from blockfed.server.cluster.backup import write_backup
from tests.control.harness import run_command
from tests.control.test_restore import move_data_aside, restore_cluster
from tests.masks.harness import TIMEOUT, create_cluster


def test_restore_keeps_the_capacity_of_the_backup_or_the_survivor(tmp_path):
    def commit_increment():
        for site in sites:
            with Client(site) as client:
                base = client.fetch_version(timeout=TIMEOUT)
                tensors = {"weight": base.tensors["weight"] + 0.25}
                client.submit_update(base, tensors, {"trunk": 100}, timeout=TIMEOUT)
        cluster.close_round(TIMEOUT)
        return cluster.operator.get_status(TIMEOUT).weight_capacity

    with create_cluster(tmp_path) as cluster:
        sites = [cluster.enroll_site(f"site-{index}", weight_limit=2**18) for index in range(3)]
        assert commit_increment() == 2**22  # this roster needs more than the default
        assert "round pause" in run_command(
            cluster, "round", "set-capacity", "1e6", expected_status=2
        )
        cluster.operator.pause_rounds(TIMEOUT)
        cluster.operator.set_weight_capacity(1e6, TIMEOUT)
        write_backup(cluster.operator, tmp_path / "backup", TIMEOUT)
        run_command(cluster, "round", "set-capacity", "3e6")
        assert commit_increment() == 3e6

        restore_cluster(cluster, 2, move_data_aside(cluster, tmp_path / "survivor"))
        assert commit_increment() == 3e6
        move_data_aside(cluster, tmp_path / "old")
        restore_cluster(cluster, 5)
        assert commit_increment() == 1e6

        with Client(sites[0]) as client:
            assert client.fetch_version(timeout=TIMEOUT).tensors["weight"] == pytest.approx(0.5)

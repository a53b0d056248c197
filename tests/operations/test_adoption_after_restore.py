"""A running site reports its adoption again once a restore has lost the report."""

import shutil

from blockfed import Client
from tests.operations.harness import run_command, start_cluster
from tests.support import run_blockfed, wait_until


def test_running_site_repeats_an_adoption_that_a_restore_has_lost(tmp_path):
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        operator, (replica,), backup = cluster.operator, cluster.replicas, tmp_path / "backup"
        site = cluster.enroll_site("a")
        operator.rotate_authority(120)
        run_command(cluster, "backup", backup)

        def is_adopted():
            client.fetch_version(timeout=120)
            return [s.authority_generation for s in operator.get_registry(120).sites] == [1]

        with Client(site) as client:
            wait_until(is_adopted, 60)
            replica.kill()
            shutil.rmtree(replica.data_directory)
            result = run_blockfed("restore", backup, replica.directory, "--highest-version=5")
            result.check_returncode()
            replica.start()
            cluster.wait_until_ready()
            assert [s.authority_generation for s in operator.get_registry(120).sites] == [0]

            wait_until(is_adopted, 30)

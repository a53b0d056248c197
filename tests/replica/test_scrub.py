"""The scrub of a running replica."""

from tests.control.harness import create_cluster
from tests.support import wait_until


def test_disk_error_raises_an_alert_and_ends_no_replica(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        replica = cluster.replicas[0]
        directory = replica.data_directory / "chunks"
        directory.rename(tmp_path / "chunks")
        directory.touch()

        def has_alert():
            assert replica.is_running
            return "cannot verify the stored files" in str(cluster.operator.check_health())

        wait_until(has_alert)

"""A worker's full disk, on real processes that stage every chunk on disk."""

import resource

from blockfed.testing.faults.experiment import wait_until
from tests.faults.harness import start_scenario


def test_worker_with_a_full_disk_is_replaced_until_it_has_space(tmp_path):
    with start_scenario(tmp_path, cluster_options={"staging_memory_bytes": 0}) as scenario:
        worker, limits = scenario.cluster.workers[0], resource.getrlimit(resource.RLIMIT_FSIZE)
        updates = scenario.submit_updates(scenario.sites[:2])

        def is_assigned():
            statuses = scenario.get_status().workers
            return any(s.is_assigned for s in statuses if s.address.node == worker.name)

        def list_disk_alerts():
            return [a for a in scenario.get_status().alerts if a.startswith(f"{worker.name}: ")]

        assert is_assigned()
        resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
        updates |= scenario.submit_updates(scenario.sites[2:4])
        [alert] = list_disk_alerts()
        assert "File too large" in alert
        assert not is_assigned()
        scenario.close_round()
        scenario.assert_counted(updates)

        resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, limits)
        wait_until(is_assigned, "the worker's return")
        assert not list_disk_alerts()

"""A worker's full or slow disk, on real processes."""

import resource

from blockfed.testing.faults.experiment import wait_until
from tests.faults.harness import start_scenario

HANGING_WRITE_MODULE = "import os, time; os.pwrite = lambda *_: time.sleep(600)"


def is_assigned(scenario, worker):
    statuses = scenario.get_status().workers
    return any(status.is_assigned for status in statuses if status.address.node == worker.name)


def list_alerts(scenario, worker):
    return [alert for alert in scenario.get_status().alerts if alert.startswith(f"{worker.name}: ")]


def test_worker_with_a_full_disk_is_replaced_until_it_has_space(tmp_path):
    with start_scenario(tmp_path, cluster_options={"staging_memory_bytes": 0}) as scenario:
        worker, limits = scenario.cluster.workers[0], resource.getrlimit(resource.RLIMIT_FSIZE)
        updates = scenario.submit_updates(scenario.sites[:2])

        assert is_assigned(scenario, worker)
        resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
        updates |= scenario.submit_updates(scenario.sites[2:4])
        [alert] = list_alerts(scenario, worker)
        assert "File too large" in alert
        assert not is_assigned(scenario, worker)
        scenario.close_round()
        scenario.assert_counted(updates)

        resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, limits)
        wait_until(lambda: is_assigned(scenario, worker), "the worker's return")
        assert not list_alerts(scenario, worker)


def test_worker_whose_writes_hang_is_replaced(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(HANGING_WRITE_MODULE)
    with start_scenario(tmp_path, cluster_options={"staging_memory_bytes": 0}) as scenario:
        worker = scenario.cluster.workers[0]
        worker.kill()  # until the leader notices, the old process would pass for the new one
        wait_until(lambda: not is_assigned(scenario, worker), "the old process's eviction")
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
            scenario.restart_nodes([worker])
        wait_until(lambda: is_assigned(scenario, worker), "the restarted worker")

        updates = scenario.submit_updates(scenario.sites[:4])

        [alert] = list_alerts(scenario, worker)
        assert "is slow" in alert
        assert not is_assigned(scenario, worker)
        scenario.close_round()
        scenario.assert_counted(updates)
        worker.kill()  # its threads would delay an exit


def test_only_worker_keeps_the_rounds_running_from_memory(tmp_path):
    with start_scenario(tmp_path, cluster_options={"worker_count": 1}) as scenario:
        [worker], limits = scenario.cluster.workers, resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
        wait_until(lambda: list_alerts(scenario, worker), "the probe's alert")

        updates = scenario.submit_updates(scenario.sites[:4])

        scenario.close_round()
        scenario.assert_counted(updates)

"""A leader whose sites need more file descriptors than it may open keeps committing rounds."""

import resource
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

from tests.cluster.federation import TIMEOUT, Federation

FILE_LIMIT = 64
SITE_COUNT = 60
DELTA = 0.01


def submit_update(client):
    base = client.fetch_version(timeout=TIMEOUT)
    trained = {name: values + DELTA for name, values in base.tensors.items() if "fusion" in name}
    return client.submit_update(base, trained, {"fusion": 1}, timeout=TIMEOUT).wait(TIMEOUT)


@pytest.mark.skipif(not hasattr(resource, "prlimit"), reason="needs Linux")
def test_rounds_commit_with_more_sites_than_free_descriptors(tmp_path):
    options = {"replica_count": 1, "worker_count": 1, "partitionable": False}
    with (
        Federation(tmp_path, max_staleness=63, **options) as federation,
        ThreadPoolExecutor(SITE_COUNT) as executor,
    ):
        clients, leader = federation.add_clients(SITE_COUNT), federation.cluster.get_leader()
        initial = clients[0].fetch_version(timeout=TIMEOUT).tensors["fusion.weight"].copy()
        resource.prlimit(leader.pid, resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))

        futures = [executor.submit(submit_update, client) for client in clients]
        while wait(futures, timeout=2).not_done:
            assert leader.is_running, leader.read_log()
            federation.close_round()

        outcomes = [future.result() for future in futures]
        step_count = len({outcome.version_number for outcome in outcomes if outcome.counted_blocks})
        actual = clients[0].fetch_version(timeout=TIMEOUT).tensors["fusion.weight"]
        assert step_count > 0
        np.testing.assert_allclose(actual, initial + step_count * DELTA, rtol=0, atol=1e-5)
        assert f"limit of {FILE_LIMIT} open files" in leader.read_log()
        assert "Too many open files" not in leader.read_log()
        alerts = federation.cluster.operator.get_status(TIMEOUT).alerts
        assert f"limit of {FILE_LIMIT} open files" in " ".join(alerts)

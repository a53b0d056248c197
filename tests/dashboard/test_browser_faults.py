import re

import numpy as np
from playwright.sync_api import expect

from blockfed.protocol.activity import GET_SITE_ACTIVITY
from blockfed.protocol.control import GET_SNAPSHOT
from blockfed.protocol.rpc import Empty
from blockfed.protocol.versioning import RELEASE
from blockfed.server.coordinator.records import OBSERVATION_PREFIX
from blockfed.server.coordinator.state.observations import ObservationTable
from blockfed.testing import LocalCluster
from tests.control.harness import (
    CONFIG,
    TENSOR_NAMES,
    create_cluster,
    run_command,
    submit_increment,
)
from tests.dashboard.harness import locate_site, open_dashboard
from tests.support import wait_until, write_init_inputs


def read_checkpoint(cluster):
    values = cluster.operator.call(GET_SNAPSHOT, Empty(), 60).values
    return ObservationTable(
        {key: value.encode() for key, value in values.items() if key.startswith(OBSERVATION_PREFIX)}
    )


def test_a_killed_worker_is_down_and_makes_the_round_overdue(tmp_path, browser):
    with create_cluster(tmp_path, 1) as cluster, open_dashboard(cluster, browser) as page:
        (worker,), row = cluster.workers, page.locator("#workers tbody tr")
        expect(row).to_contain_text("1 of 1 active")

        worker.kill()

        expect(row).to_contain_text(re.compile(r"worker-0\s*down for"))
        expect(page.locator("#alerts-machines")).to_contain_text("worker-0 is down")
        expect(page.locator("#machine-card")).to_contain_text("1 down")
        cluster.operator.change_settings({"rounds.duration_seconds": 1}, 60)
        expect(page.locator("#round-card")).to_contain_text(
            re.compile(r"Overdue by \d+ \w+\s+Waits for a worker: none is reachable")
        )
        worker.start()
        expect(page.locator("#workers")).not_to_contain_text("down")
        expect(page.locator("#alerts")).not_to_contain_text("worker-0 is down")
        expect(page.locator("#round-card")).not_to_contain_text("Overdue")


def test_a_new_leader_knows_the_sites_and_the_lost_workers(tmp_path, browser):
    def get_activity():
        return cluster.operator.call(GET_SITE_ACTIVITY, Empty(), 60).sites[0]

    def is_checkpoint_complete():
        checkpoint = read_checkpoint(cluster)
        return checkpoint.sites["anne"].contributions and "worker-1" in checkpoint.lost_workers

    cluster = create_cluster(tmp_path, leader_timeout_seconds=10)  # no election before the kill
    with cluster, open_dashboard(cluster, browser) as page:
        submit_increment(cluster.enroll_site("anne"), {"trunk": 1})
        cluster.enroll_site("bert")
        for _ in range(2):  # so that the latest ledger lacks the update
            cluster.close_round()
        worker = cluster.add_worker()
        cluster.wait_until_ready()
        worker.kill()
        wait_until(is_checkpoint_complete, 90)
        expected, leader = get_activity(), cluster.get_leader()

        leader.kill()

        new_leader_row = page.locator("#replicas tr", has_text=cluster.get_leader().name)
        expect(new_leader_row).to_contain_text("leader")
        expect(locate_site(page, "anne")).to_contain_text(
            re.compile(rf"training\s+Not counted in version 1.*bit/s.*{RELEASE}", re.DOTALL)
        )
        expect(locate_site(page, "bert")).to_contain_text("absent")
        assert get_activity().seconds_since_contact > expected.seconds_since_contact
        expect(page.locator("#workers tr", has_text="worker-1")).to_contain_text("down for")
        run_command(cluster, "node", "revoke", worker.directory)
        expect(page.locator("#workers")).not_to_contain_text("worker-1")


def test_a_killed_mask_node_is_unavailable(tmp_path, browser):
    config = CONFIG.format(leader_timeout_seconds=3).replace("min_contributors = 2", "")
    tensors = {name: np.zeros(8, np.float32) for name in TENSOR_NAMES.values()}
    paths = write_init_inputs(tmp_path, config + "[secure_aggregation]\nenabled = true\n", tensors)
    with LocalCluster(*paths, tmp_path, 1, 1) as cluster, open_dashboard(cluster, browser) as page:
        row = page.locator("#replicas tr", has_text="mask-2")
        expect(row).to_contain_text("healthy")

        cluster.mask_nodes[2].kill()

        expect(row).to_contain_text("unavailable")
        expect(page.locator("#machine-card")).to_contain_text("4 of 5 nodes answer")

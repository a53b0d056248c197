"""Real servers in three regions, of which two cannot reach each other."""

from contextlib import ExitStack

import numpy as np

from blockfed import Client
from blockfed.testing import LocalCluster
from tests.support import wait_until, write_init_inputs

CONFIG = 'name = "regions"\n[[blocks]]\nname = "trunk"\ntensors = ["trunk"]\n'
CONFIG += "[rounds]\nmin_contributors = 2\n"
REGIONS = ["us", "eu", "asia"]
TIMEOUT_SECONDS = 90


def test_restricted_update_counts_through_a_relay_although_its_region_loses_a_link(tmp_path):
    """Only eu may add the sums, so it must read those of the two sites in asia."""
    paths = write_init_inputs(tmp_path, CONFIG, {"trunk": np.zeros(1 << 18, np.float32)})
    with LocalCluster(*paths, tmp_path, 3, 3, regions=REGIONS) as cluster, ExitStack() as stack:
        for index, region in enumerate(["asia", "asia", "eu"]):
            directory = cluster.enroll_site(f"site-{index}")
            policy = f'allowed_regions = ["{region}"]\nallow_unmasked_sums = true'
            (directory / "policy.toml").write_text(policy)
            client = stack.enter_context(Client(directory))
            base = client.fetch_version(timeout=TIMEOUT_SECONDS)
            tensors = {"trunk": base.tensors["trunk"] + 3 * (index + 1)}
            client.submit_update(base, tensors, {"trunk": 8}, timeout=TIMEOUT_SECONDS)

        def read_logs():
            return "".join(node.read_log() for node in cluster.replicas)

        cluster.partition_region("eu", others=["asia"])
        wait_until(lambda: "cannot reach each other" in read_logs(), TIMEOUT_SECONDS)
        cluster.close_round(TIMEOUT_SECONDS)

        assert (client.fetch_version(timeout=TIMEOUT_SECONDS).tensors["trunk"] == 6).all()
        assert "voiding" not in read_logs()

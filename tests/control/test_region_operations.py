"""An operator's commands on a real cluster with three groups, two of them in one region."""

from contextlib import ExitStack

import numpy as np

from blockfed import Client
from blockfed.protocol.control import GET_SNAPSHOT
from blockfed.protocol.rpc import Empty
from blockfed.server.coordinator.records import PLACEMENT_KEY
from blockfed.testing import LocalCluster
from tests.control.harness import TIMEOUT_SECONDS, write_federation_files
from tests.support import wait_until, write_init_inputs

GROUP_NAMES = ("eu", "us/a", "us/b")
SITE_REGIONS = ("eu", "eu", "us", "us")


def write_extension(directory, config_path):
    directory.mkdir()
    config = config_path.read_text() + '\n[[blocks]]\nname = "head"\ntensors = ["head"]\n'
    tensors = {name: np.zeros(8, np.float32) for name in ("trunk", "xray", "head")}
    return write_init_inputs(directory, config, tensors)


def submit_updates(clients, blocks):
    """Site i adds i + 1 with the weight i + 1, so that the weighted mean of all four is 3."""
    submissions = []
    for count, client in enumerate(clients, start=1):
        base = client.fetch_version(timeout=TIMEOUT_SECONDS)
        tensors = {name: values + count for name, values in base.tensors.items()}
        counts = dict.fromkeys(blocks, count)
        submissions.append(client.submit_update(base, tensors, counts, timeout=TIMEOUT_SECONDS))
    return submissions


def test_extension_and_rollback_apply_to_every_group(tmp_path):
    paths = write_federation_files(tmp_path)
    with ExitStack() as stack:
        cluster = LocalCluster(*paths, tmp_path, 1, len(GROUP_NAMES), regions=GROUP_NAMES)
        operator, clients = stack.enter_context(cluster).operator, []
        for index, region in enumerate(SITE_REGIONS):
            directory = cluster.enroll_site(f"site-{index}")
            (directory / "policy.toml").write_text(
                f'allowed_regions = ["{region}"]\nallow_unmasked_sums = true\n'
            )
            clients.append(stack.enter_context(Client(directory)))

        def commit_round():
            wait_until(lambda: operator.get_status().update_counts.get("accepted") == len(clients))
            cluster.close_round()

        def assert_values(**expected_values):
            for client in clients:
                tensors = client.fetch_version(timeout=TIMEOUT_SECONDS).tensors
                for name, value in expected_values.items():
                    np.testing.assert_allclose(tensors[name], value, rtol=1e-6)

        submit_updates(clients, ["trunk"])
        operator.extend_model(*write_extension(tmp_path / "new", paths[0]), TIMEOUT_SECONDS)
        commit_round()
        assert_values(trunk=3, head=0)

        submit_updates(clients, ["trunk", "head"])
        commit_round()
        assert_values(trunk=6, head=3)

        submit_updates(clients, ["trunk", "head"])
        operator.roll_back(0, TIMEOUT_SECONDS)
        assert_values(trunk=0, head=0)
        submit_updates(clients, ["trunk", "head"])
        commit_round()
        assert_values(trunk=3, head=3)

        # A restored cluster must not wait for the workers of any group.
        snapshot = operator.run_coroutine(operator._leader.call(GET_SNAPSHOT, Empty()), None)
        assert not [key for key in snapshot.values if key.startswith(PLACEMENT_KEY)]

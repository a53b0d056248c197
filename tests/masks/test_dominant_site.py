"""A site with most of the weight does not hold a masked block for good."""

from contextlib import suppress

import numpy as np

from blockfed import Client, UpdateRefusedError
from tests.deterministic.test_masked_rounds import get_hold_reasons
from tests.masks.harness import TIMEOUT, create_cluster


def test_block_advances_beside_a_dominant_site_although_its_sites_skip_rounds(tmp_path):
    with create_cluster(tmp_path) as cluster:
        directories = [cluster.enroll_site(f"site-{i}", weight_limit=2000) for i in range(4)]
        for _ in range(3):
            cluster.close_round(TIMEOUT)
            for directory, count in zip(directories, [100, 100, 100, 2000], strict=True):
                with Client(directory) as client, suppress(UpdateRefusedError):
                    base = client.fetch_version(timeout=TIMEOUT)
                    tensors = {"weight": np.full(100, 0.01, np.float32)}
                    client.submit_update(base, tensors, {"trunk": count}, timeout=TIMEOUT)
            record = cluster.operator.get_record(cluster.close_round(TIMEOUT), TIMEOUT)

    assert get_hold_reasons(record) == {}

"""The round after a new key of the mask service."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from blockfed import Client
from blockfed.operator.masks import MaskAdministrator
from blockfed.site.privacy.mask_setup import set_up_masking
from tests.deterministic.test_masked_rounds import get_hold_reasons
from tests.masks.harness import TIMEOUT, create_cluster
from tests.support import run_blockfed


def replace_mask_key(cluster, site_directories):
    """Follow docs/secure-aggregation.md#a-new-key, on the same ports."""
    directory, configs = cluster.mask_service_directory, {}
    with MaskAdministrator(directory) as administrator:
        roster = administrator.list_sites(TIMEOUT)
    for node in cluster.mask_nodes:
        node.stop()
        configs[node] = (path := next(node.directory.glob("mask*.json"))), path.read_text()
    shutil.rmtree(directory)
    credentials_directory = cluster.federation_directory / "mask-credentials"
    run_blockfed("masks", "init", credentials_directory, "-d", directory).check_returncode()
    for node, (path, text) in configs.items():
        path.write_text(text)
        node.start()
    key = run_blockfed("masks", "key", "-d", directory).stdout.strip()
    for site_directory in site_directories:
        set_up_masking(site_directory, key, may_replace=True)
    with MaskAdministrator(directory) as administrator:
        administrator.add_sites(roster, TIMEOUT)


def submit_update(directory):
    with Client(directory) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        tensors = {"weight": np.full(100, 0.01, np.float32)}
        client.submit_update(base, tensors, {"trunk": 100}, timeout=TIMEOUT)


def test_retries_after_a_new_key_count_with_the_first_submissions(tmp_path):
    with create_cluster(tmp_path) as cluster, ThreadPoolExecutor() as pool:
        directories = [cluster.enroll_site(f"site-{index}") for index in range(4)]
        for directory in directories[:2]:
            submit_update(directory)
        cluster.operator.pause_rounds(TIMEOUT)
        replace_mask_key(cluster, directories)
        cluster.operator.resume_rounds(TIMEOUT)

        retries = [pool.submit(submit_update, directory) for directory in directories[:2]]
        for directory in directories[2:]:
            submit_update(directory)
        for retry in retries:
            retry.result()
        record = cluster.operator.get_record(cluster.close_round(TIMEOUT), TIMEOUT)

    assert get_hold_reasons(record) == {}
    assert (record.manifest.number, len(record.ledger.updates)) == (1, 4)

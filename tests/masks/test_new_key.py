"""The round after a new key of the mask service."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from blockfed import Client, PolicyError
from blockfed.operator.masks import MaskAdministrator
from blockfed.site.privacy.mask_setup import set_up_masking
from blockfed.site.submission.delivery import PendingUpdate, UpdateDelivery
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


@pytest.mark.xfail(strict=True, raises=PolicyError, reason="docs/known-issues.md")
def test_retry_of_a_counted_update_before_the_site_accepts_a_new_key(tmp_path):
    tensors, counts = {"weight": np.full(100, 0.01, np.float32)}, {"trunk": 100}
    with create_cluster(tmp_path) as cluster, Client(cluster.enroll_site("site-0")) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        first = client.submit_update(base, tensors, counts, timeout=TIMEOUT)
        directories = [cluster.enroll_site(f"site-{index}") for index in (1, 2)]
        for directory in directories:
            submit_update(directory)
        cluster.close_round(TIMEOUT)
        outcome = first.wait(TIMEOUT)
        replace_mask_key(cluster, directories)
        for directory in directories:  # their commit shows that the leader has the new key
            submit_update(directory)
        cluster.close_round(TIMEOUT)

        assert client.submit_update(base, tensors, counts, timeout=TIMEOUT).wait(TIMEOUT) == outcome


def test_retry_does_not_share_the_late_withdrawal_of_a_resumed_update(tmp_path, monkeypatch):
    """In an outage of the leader, the resumed update can get the profile after the retry does."""
    is_awaited = asyncio.Event()
    authorize_update, wait_until_accepted = (
        UpdateDelivery._authorize_update,
        PendingUpdate.wait_until_accepted,
    )

    async def delay_authorization(self, update, plan=None):
        if update.is_resumed:
            await is_awaited.wait()
        return await authorize_update(self, update, plan)

    async def record_wait(self, timeout=None):
        is_awaited.set()
        await wait_until_accepted(self, timeout)

    with create_cluster(tmp_path) as cluster:
        directories = [cluster.enroll_site(f"site-{index}") for index in range(4)]
        submit_update(directories[0])
        cluster.operator.pause_rounds(TIMEOUT)
        replace_mask_key(cluster, directories)
        cluster.operator.resume_rounds(TIMEOUT)
        for directory in directories[1:]:
            submit_update(directory)
        monkeypatch.setattr(UpdateDelivery, "_authorize_update", delay_authorization)
        monkeypatch.setattr(PendingUpdate, "wait_until_accepted", record_wait)

        submit_update(directories[0])

        record = cluster.operator.get_record(cluster.close_round(TIMEOUT), TIMEOUT)
    assert (record.manifest.number, len(record.ledger.updates)) == (1, 4)

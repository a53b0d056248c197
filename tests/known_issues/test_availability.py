"""Delays that a majority or honest sites cannot avoid. See docs/known-issues.md."""

import asyncio

import pytest

from blockfed.server.metadata.startup import StartupAction, StartupView, choose_startup_action
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS, choose_stream_count
from tests.coordinator.test_suspension import create_pool, report_from_two_sites
from tests.metadata.test_startup import USED
from tests.transport.test_silent_machine import download_chunks

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


@pytest.mark.parametrize(("is_mask_node", "seconds"), [(False, 5), (True, 3600)])
def test_restarted_majority_starts_without_the_absent_node(is_mask_node, seconds):
    view = StartupView(
        name="b",
        member_count=3,
        identity=USED,
        has_log=True,
        peers={"a": USED},
        majority_seconds=seconds,
        requires_verified_disk=is_mask_node,
    )

    assert choose_startup_action(view) is StartupAction.START


def test_two_sites_cannot_suspend_a_healthy_idle_worker():
    async def report_idle_worker():
        pool, workers = create_pool(timeout=0)
        return report_from_two_sites(pool, workers[0]), workers

    eligible_workers, workers = asyncio.run(report_idle_worker())

    assert eligible_workers == workers


def test_fetch_among_many_sites_gives_up_on_a_silent_machine_after_two_timeouts():
    seconds, _ = download_chunks(lambda _: True, stream_count=choose_stream_count(2))

    assert seconds <= 2 * TRANSFER_TIMEOUT_SECONDS

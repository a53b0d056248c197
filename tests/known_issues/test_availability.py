"""Delays that a majority or honest sites cannot avoid. See docs/known-issues.md."""

import asyncio
from types import SimpleNamespace

import pytest

from blockfed.concurrency import run_until_first
from blockfed.protocol.rpc import Peer, Role, Router
from blockfed.protocol.sites import POLL_SECONDS
from blockfed.server.metadata.startup import StartupAction, StartupView, choose_startup_action
from blockfed.transport.file_limit import FileLimit
from blockfed.transport.http import site_connections
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS, choose_stream_count
from tests.coordinator.test_suspension import create_pool, report_from_two_sites
from tests.metadata.test_startup import USED
from tests.transport.test_silent_machine import download_chunks
from tests.virtual_time import run_in_virtual_time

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


def test_each_polling_site_is_admitted_within_90_seconds_at_the_file_limit(monkeypatch):
    """The server has 28 of its 64 descriptors open for itself. A handshake takes no time."""
    monkeypatch.setattr(FileLimit, "descriptor_count", 64)
    connections = site_connections.SiteConnections(Router(lambda _: None), FileLimit())
    peers = [Peer(Role.SITE, f"site-{index}", "id") for index in range(400)]
    free_descriptors, admitted_peers = set(range(28, 64)), set()

    async def poll_repeatedly(peer):
        while True:
            if connections.admit_connection(peer, descriptor := min(free_descriptors)):
                await asyncio.sleep(0.75)  # the mean delay of a retry
                continue
            free_descriptors.remove(descriptor)
            admitted_peers.add(peer)
            await asyncio.sleep(POLL_SECONDS)
            while not connections.reclaim_descriptor(peer, POLL_SECONDS):
                await asyncio.sleep(POLL_SECONDS)
            free_descriptors.add(descriptor)

    async def run_sites():
        clock = SimpleNamespace(monotonic=asyncio.get_running_loop().time)
        monkeypatch.setattr(site_connections, "time", clock)
        await run_until_first(asyncio.sleep(90), connections.run(), *map(poll_repeatedly, peers))

    run_in_virtual_time(run_sites())

    assert len(admitted_peers) == len(peers)

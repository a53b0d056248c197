"""Timeouts of a process that waits for a core."""

import asyncio
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from blockfed.server.metadata import cpu_wait
from blockfed.server.metadata.gateway import REQUEST_TIMEOUT_SECONDS, EtcdGateway
from blockfed.server.metadata.leadership import Election, LeaderRecord
from blockfed.server.metadata.store import StoreUnavailableError, TransactionResult
from blockfed.server.metadata.threaded_store import ThreadedStore


@pytest.fixture
def run_second(monkeypatch, tmp_path):
    """Advances the clock by a second, of which the thread waits for `wait_fraction`."""
    clock, path = SimpleNamespace(now=1, wait_seconds=0), tmp_path / "schedstat"
    monkeypatch.setattr(cpu_wait, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(cpu_wait, "SCHEDULER_STATISTICS_PATH", path)
    monkeypatch.setattr(cpu_wait, "_sample", cpu_wait._Sample())

    def run_second(wait_fraction):
        clock.now, clock.wait_seconds = clock.now + 1, clock.wait_seconds + wait_fraction
        path.write_text(f"1 {round(clock.wait_seconds * 1e9)} 1\n")
        return cpu_wait.scale_timeout(1)

    run_second(0)
    return run_second


def test_only_starvation_extends_a_timeout_and_only_while_it_lasts(run_second):
    factors = [run_second(fraction) for fraction in (0.4, 0.75, 1, 0, 0, 0, 0)]

    assert factors == pytest.approx([1, 4, 10, 5, 2.5, 1.25, 1])


def test_starved_replica_waits_longer_for_etcd(run_second):
    session = mock.Mock(post=mock.Mock(side_effect=TimeoutError))
    run_second(0.75)

    with pytest.raises(StoreUnavailableError):
        asyncio.run(EtcdGateway(session, "https://127.0.0.1:1").get_status())

    assert session.post.call_args.kwargs["timeout"].total == 4 * REQUEST_TIMEOUT_SECONDS


def test_starved_follower_waits_longer_for_the_leader(run_second):
    store = mock.AsyncMock()
    store.get.return_value = LeaderRecord(replica="other", epoch=1).encode()
    store.transact.return_value = TransactionResult(succeeded=True)
    run_second(1)

    async def take_over():
        threaded_store = ThreadedStore(store, asyncio.get_running_loop())
        await Election(threaded_store, "follower", timeout=0.1).acquire_leadership()

    started_at = time.monotonic()
    asyncio.run(take_over())

    assert time.monotonic() - started_at >= 1

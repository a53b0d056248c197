import asyncio
import errno
import os
import threading

import pytest

from blockfed.concurrency import cancel_tasks
from blockfed.storage import disk_monitor
from blockfed.storage.disk_monitor import MEASUREMENT_SECONDS, MIN_FAULT_SECONDS, DiskMonitor


class Clock:
    now = 0.0


@pytest.fixture
def clock(monkeypatch):
    clock = Clock()
    monkeypatch.setattr(disk_monitor, "get_monotonic_time", lambda: clock.now)
    monkeypatch.setattr(disk_monitor, "PROBE_INTERVAL_SECONDS", 0.001)
    return clock


def raise_no_space(*_):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


async def wait_until(predicate):
    async with asyncio.timeout(10):
        while not predicate():
            await asyncio.sleep(0.001)


def test_failed_access_is_a_fault_that_lasts_longer_when_repeated(tmp_path, clock):
    monitor = DiskMonitor(tmp_path)

    for expected_seconds in (MIN_FAULT_SECONDS, 4 * MIN_FAULT_SECONDS):
        with pytest.raises(OSError, match="No space"):
            asyncio.run(monitor.run_access(raise_no_space, 1))
        clock.now += expected_seconds - 1
        assert "No space left" in monitor.find_fault()
        clock.now += 1
        assert monitor.find_fault() is None


@pytest.mark.parametrize(("access_seconds", "is_slow"), [(0.1, False), (1, True)])
def test_throughput_excludes_idle_time(tmp_path, clock, access_seconds, is_slow):
    monitor = DiskMonitor(tmp_path)

    def advance_clock():
        clock.now += access_seconds

    for _ in range(40):
        clock.now += 10
        asyncio.run(monitor.run_access(advance_clock, 2 << 20))

    assert (monitor.find_fault() is not None) == is_slow


def test_access_that_never_returns_is_a_fault(tmp_path, clock):
    async def block_access():
        monitor, released = DiskMonitor(tmp_path), threading.Event()
        access = asyncio.create_task(monitor.run_access(lambda: released.wait(10), 1))
        await asyncio.sleep(0)
        clock.now += MEASUREMENT_SECONDS
        fault = monitor.find_fault()
        released.set()
        await access
        return fault

    assert "is slow: 0.0 MB/s" in asyncio.run(block_access())


@pytest.mark.parametrize("sync_seconds", [0.5, 2 * disk_monitor.SLOW_PROBE_SECONDS])
def test_probe_reports_a_full_and_a_slow_disk_until_they_recover(
    tmp_path, clock, monkeypatch, sync_seconds
):
    def sync_slowly(_):
        clock.now += sync_seconds

    async def run_probes():
        monitor = DiskMonitor(tmp_path)
        probes = asyncio.create_task(monitor.run_probes())
        monkeypatch.setattr(os, "fsync", raise_no_space)
        await wait_until(lambda: "No space left" in (monitor.find_fault() or ""))
        monkeypatch.setattr(os, "fsync", sync_slowly)
        await wait_until(lambda: "is slow" in (monitor.find_alert() or ""))
        assert monitor.find_fault() is None
        monkeypatch.setattr(os, "fsync", lambda _: None)
        await wait_until(lambda: monitor.find_alert() is None)
        await cancel_tasks([probes])

    asyncio.run(run_probes())
    assert not list(tmp_path.iterdir())


def test_open_file_limit_is_no_disk_fault(tmp_path, clock, monkeypatch):
    monitor, calls = DiskMonitor(tmp_path), []

    def raise_file_limit(*_):
        calls.append(None)
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    async def run_probes():
        task = asyncio.create_task(monitor.run_probes())
        await wait_until(lambda: len(calls) > 2)
        await cancel_tasks([task])

    with pytest.raises(OSError, match="Too many open files"):
        asyncio.run(monitor.run_access(raise_file_limit, 1))
    monkeypatch.setattr(monitor, "_write_probe", raise_file_limit)
    asyncio.run(run_probes())

    assert monitor.find_alert() is None

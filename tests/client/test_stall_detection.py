import asyncio

import pytest

from blockfed.client.progress import Progress
from blockfed.concurrency import get_monotonic_time
from tests.virtual_time import run_in_virtual_time


def measure_stall_seconds(is_started):
    async def run():
        progress, durations = Progress(100, None), []
        if is_started:
            asyncio.get_running_loop().call_soon(progress.add_bytes, 1)
        for _ in range(10):
            started_at = get_monotonic_time()
            await progress.wait_for_stall(2)
            durations.append(get_monotonic_time() - started_at)
        return durations

    return run_in_virtual_time(run())


def test_checks_start_early_and_slow_down():
    durations = measure_stall_seconds(is_started=True)

    assert durations[0] < 0.7
    assert durations[-1] == pytest.approx(2)
    assert sum(seconds < 1.99 for seconds in durations) <= 7


def test_first_byte_has_the_whole_time():
    assert min(measure_stall_seconds(is_started=False)) == pytest.approx(2)

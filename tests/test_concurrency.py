"""The asyncio building blocks never swallow a cancellation."""

import asyncio

import pytest

from blockfed.concurrency import run_all, run_until_first


@pytest.mark.parametrize(
    "combine",
    [
        pytest.param(run_all, id="run_all"),
        pytest.param(lambda awaitables: run_until_first(*awaitables), id="run_until_first"),
    ],
)
@pytest.mark.parametrize("iteration_count", range(3))
def test_cancellation_wins_over_a_simultaneous_failure(combine, iteration_count):
    async def run():
        failing = asyncio.get_running_loop().create_future()
        task = asyncio.create_task(combine([failing, asyncio.Event().wait()]))
        await asyncio.sleep(0)
        failing.set_exception(ConnectionError())
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        assert task.cancel()
        await asyncio.wait([task])
        return task.cancelled()

    assert asyncio.run(run())


def test_run_all_raises_the_failure_and_cancels_the_rest():
    async def raise_error():
        raise ConnectionError

    async def run():
        pending = asyncio.create_task(asyncio.Event().wait())
        with pytest.raises(ConnectionError):
            await run_all([pending, raise_error()])
        return pending.cancelled()

    assert asyncio.run(run())


@pytest.mark.parametrize("delays", [[], [0.02, 0, 0.01]])
def test_run_all_returns_the_results_in_order(delays):
    assert asyncio.run(run_all(asyncio.sleep(delay, delay) for delay in delays)) == delays

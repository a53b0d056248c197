import asyncio
import threading
from unittest import mock

import numpy as np

from blockfed.codec.masked import sum_masks
from blockfed.server.masks import sums
from tests.support import wait_until_async

SEEDS = {f"{index}": index.to_bytes(32) for index in range(3)}


def test_sum_that_outlasts_its_request_serves_the_next_request(monkeypatch):
    may_finish, derive_sum = threading.Event(), sums.derive_sum
    spy = mock.Mock(side_effect=lambda *arguments: may_finish.wait(60) and derive_sum(*arguments))
    monkeypatch.setattr(sums, "derive_sum", spy)

    async def request_twice():
        round_sums = sums.RoundSums(asyncio.Semaphore(2))
        round_sums.seal_seeds({0: SEEDS})
        request = asyncio.create_task(round_sums.compute_sum(0, 100))
        await wait_until_async(lambda: spy.called)
        request.cancel()
        await asyncio.wait([request])
        may_finish.set()
        return await round_sums.compute_sum(0, 100)

    np.testing.assert_array_equal(asyncio.run(request_twice()), sum_masks(SEEDS.values(), 0, 100))
    assert spy.call_count == 1


def test_prepared_wide_sum_serves_a_narrow_request(monkeypatch):
    prepared = sums.derive_sum(None, SEEDS, 0, 200)
    monkeypatch.setattr(sums, "sum_masks", mock.Mock(side_effect=AssertionError))

    result = sums.derive_sum(prepared, SEEDS, 0, 100)

    np.testing.assert_array_equal(result.values, sum_masks(SEEDS.values(), 0, 100))

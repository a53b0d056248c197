import asyncio

import pytest

from blockfed.concurrency import run_all
from blockfed.transport.http import pool
from tests.transport.harness import Text, send_request, start_pair

REQUEST_COUNT = 6


@pytest.mark.parametrize(
    ("kind", "load_factor", "expected_count"),
    [("upload", 2, 2), ("upload", 1, REQUEST_COUNT), ("call", 2, REQUEST_COUNT)],
)
def test_only_a_large_federation_bounds_idle_connections_to_workers(
    tmp_path, monkeypatch, kind, load_factor, expected_count
):
    monkeypatch.setattr(pool, "IDLE_STREAMS_PER_LOADED_SITE", 4)
    monkeypatch.setattr(pool, "LIMITED_IDLE_TIMEOUT_SECONDS", 0)
    barrier = asyncio.Barrier(REQUEST_COUNT)

    async def wait_for_all_requests(*arguments):
        await barrier.wait()
        return Text()

    async def run():
        handlers = {kind: wait_for_all_requests}
        async with start_pair(tmp_path, **handlers) as pair:
            network = pair.network
            network.pool.path.idle_timeout_factor = load_factor
            await run_all(send_request(network, pair.address, kind) for _ in range(REQUEST_COUNT))
            await asyncio.sleep(0.001)  # timers run in order, so the idle timers precede this one
            return len(network.pool._slots)

    assert asyncio.run(run()) == expected_count

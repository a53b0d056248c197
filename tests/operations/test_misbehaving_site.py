import asyncio
import time
from contextlib import ExitStack

import numpy as np
import pytest

from blockfed import Client
from blockfed.concurrency import run_all, run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.limits import RateLimiter
from blockfed.protocol.membership import REVOKE_SITE, SiteName
from blockfed.protocol.sites import READ_CHUNKS, ChunkRequest
from tests.operations.harness import (
    capture_error,
    request_plan,
    run_as,
    start_cluster,
    submit_delta,
)
from tests.operations.misbehavior import BEHAVIOR_NAMES, Misbehavior

ELEMENT_COUNT = 1 << 18
MAX_ROUND_SECONDS = 8  # an undisturbed round takes under one second


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    # Each worker's memory holds its share of only a few updates.
    budgets = {"staging_memory_bytes": 8 * ELEMENT_COUNT, "staging_disk_bytes": 4 * ELEMENT_COUNT}
    directory = tmp_path_factory.mktemp("misbehavior")
    with start_cluster(directory, element_count=ELEMENT_COUNT, **budgets) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def honest_clients(cluster):
    with ExitStack() as stack:
        yield [stack.enter_context(Client(cluster.enroll_site(f"honest-{i}"))) for i in range(4)]


@pytest.fixture
def site(cluster, tmp_path):
    yield cluster.enroll_site(tmp_path.name)
    cluster.operator.call(REVOKE_SITE, SiteName(name=tmp_path.name), 30)


def run_misbehavior(site, function):
    async def run(leader):
        return await function(await Misbehavior.create(leader))

    return run_as(site, run)


@pytest.mark.parametrize("behavior_name", BEHAVIOR_NAMES)
def test_round_counts_every_honest_site_in_time(cluster, honest_clients, site, behavior_name):
    initial_values = honest_clients[0].fetch_version().tensors["trunk"].copy()
    initial_leader = cluster.get_leader()

    async def time_round():
        await asyncio.sleep(1)
        started_at = time.monotonic()
        await run_all(asyncio.to_thread(submit_delta, client, 1) for client in honest_clients)
        await asyncio.to_thread(cluster.close_round)
        return time.monotonic() - started_at

    seconds = run_misbehavior(
        site, lambda m: run_until_first(getattr(m, behavior_name)(), time_round())
    )

    status, version = cluster.operator.get_status(30), honest_clients[0].fetch_version()
    assert seconds < MAX_ROUND_SECONDS
    assert len(cluster.operator.get_record(version.number).ledger.updates) == len(honest_clients)
    np.testing.assert_array_equal(version.tensors["trunk"], initial_values + 1)
    assert status.leader == initial_leader.name
    assert [worker.is_assigned for worker in status.workers] == [True, True]


def test_false_completions_are_limited(site):
    async def count_completions(misbehavior):
        count, plan = 0, await request_plan(misbehavior.leader, misbehavior.declaration)
        with pytest.raises(TimeoutError):  # noqa: PT012
            async with asyncio.timeout(2):
                while True:
                    await misbehavior.report_completion(plan)
                    count += 1
        return count

    assert 0 < run_misbehavior(site, count_completions) <= 20


def test_upload_is_limited_to_the_chunk_count_of_the_model(site):
    async def repeat_chunk(misbehavior):
        plan = await request_plan(misbehavior.leader, misbehavior.declaration)
        return await capture_error(misbehavior.stage_chunk(plan, misbehavior.chunks[0], 100))

    assert run_misbehavior(site, repeat_chunk).code is ErrorCode.TOO_LARGE


def test_read_ends_soon_after_an_unknown_digest_and_is_then_limited(site):
    async def read_all(misbehavior):
        digest = misbehavior.manifest.blocks["trunk"].chunks[0].digest

        async def list_indexes(address, digests):
            request, indexes = ChunkRequest(digests=digests), []
            async with misbehavior.network.download(address, READ_CHUNKS, request, 30) as frames:
                while header := await frames.read_header():
                    indexes.append(header.index)
            return indexes

        for address in (*misbehavior.workers, *misbehavior.leader.replicas):
            assert await list_indexes(address, [digest] * 70) == list(range(70))
            assert await list_indexes(address, ["0" * 64] + [digest] * 99) == list(range(1, 64))
            errors = [await capture_error(list_indexes(address, ["0" * 64])) for _ in range(30)]
            assert ErrorCode.RATE_LIMITED in {error and error.code for error in errors}

    run_misbehavior(site, read_all)


def test_limiter_refills_at_its_rate(monkeypatch):
    now, limiter = 0, RateLimiter("requests", burst=3, rate=2)
    monkeypatch.setattr("blockfed.protocol.limits.get_monotonic_time", lambda: now)
    limiter.acquire_units("a", 5)
    with pytest.raises(RequestError, match="2 requests per second, after a burst of 3"):
        limiter.acquire_units("a")
    limiter.acquire_units("b")

    now = 1

    limiter.acquire_units("a")
    with pytest.raises(RequestError):
        limiter.acquire_units("a")

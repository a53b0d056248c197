"""A leader whose event loop is blocked keeps its term, but only for a bounded time."""

import asyncio
import contextlib
import math

import pytest

from blockfed.concurrency import cancel_tasks
from blockfed.server.metadata import leadership as leadership_module
from blockfed.server.metadata.leadership import (
    LEADER_KEY,
    Election,
    LeaderRecord,
    LeadershipLostError,
)
from blockfed.server.metadata.store import Transaction
from blockfed.server.metadata.threaded_store import open_threaded_store
from tests.coordinator.test_budget_pages import InterleavingStore
from tests.support import wait_until

LEADER_TIMEOUT = 0.2
TIMEOUT = 60


@pytest.fixture
def run_as_leader(monkeypatch):
    monkeypatch.setattr(leadership_module, "RENEWAL_INTERVAL_SECONDS", 0.02)

    async def run_scenario(scenario):
        memory = InterleavingStore()
        async with open_threaded_store(contextlib.nullcontext(memory)) as store:
            leadership = await Election(store, "a", LEADER_TIMEOUT).acquire_leadership()
            renewal = asyncio.create_task(leadership.keep_alive())
            assert await leadership.confirm_leadership(TIMEOUT)
            try:
                await scenario(leadership, store, memory.values)
            finally:
                await cancel_tasks([renewal])

    return lambda scenario: asyncio.run(run_scenario(scenario))


def test_key_is_renewed_while_the_event_loop_is_blocked(run_as_leader, monkeypatch):
    monkeypatch.setattr(leadership_module, "MAX_BLOCKED_TIMEOUT_COUNT", TIMEOUT / LEADER_TIMEOUT)

    async def scenario(leadership, _store, values):
        def get_sequence():
            return LeaderRecord.decode(values[LEADER_KEY]).sequence

        expected_sequence = get_sequence() + 5
        wait_until(lambda: get_sequence() >= expected_sequence, TIMEOUT)  # blocks the loop

        assert await leadership.write_transaction(Transaction(puts={"key": b"value"}))

    run_as_leader(scenario)


@pytest.mark.parametrize("is_busy", [False, True])
def test_leader_whose_event_loop_stays_blocked_is_replaced_and_fenced(
    run_as_leader, monkeypatch, is_busy
):
    if not is_busy:  # a loop that uses no CPU time gets no extension, however long
        monkeypatch.setattr(leadership_module, "MAX_BLOCKED_TIMEOUT_COUNT", math.inf)

    async def scenario(leadership, store, values):
        takeover = Election(store, "b", LEADER_TIMEOUT).acquire_leadership()
        future = asyncio.run_coroutine_threadsafe(takeover, store.loop)
        if is_busy:
            wait_until(future.done, TIMEOUT)
        future.result(TIMEOUT)  # blocks the loop

        with pytest.raises(LeadershipLostError):
            await leadership.write_transaction(Transaction(puts={"key": b"value"}))
        assert "key" not in values

    run_as_leader(scenario)


def test_cancelled_write_ends_the_term_although_the_thread_has_applied_it(run_as_leader):
    async def scenario(leadership, _store, values):
        write = asyncio.create_task(leadership.write_transaction(Transaction(puts={"key": b""})))
        await asyncio.sleep(0)
        wait_until(lambda: "key" in values, TIMEOUT)

        await cancel_tasks([write])

        assert leadership.is_lost

    run_as_leader(scenario)

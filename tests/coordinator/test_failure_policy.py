"""Which silences make a worker a suspect, with the default timeout of 6 s and no probes."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from blockfed.concurrency import get_monotonic_time, run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.workers import WorkerReport
from blockfed.server.coordinator.rules.health import WorkerHealth
from tests.coordinator.test_suspension import create_pool
from tests.virtual_time import run_in_virtual_time

REPORT = WorkerReport.model_construct(is_draining=False, active_upload_ids=(), served_bytes=0)


def list_eligible_names(pauses, seconds, names="abc", machines=None):
    """Return who is eligible after `seconds`. `pauses` has (worker, start, end) in seconds."""

    async def call_worker(address, endpoint, command, timeout):
        now = get_monotonic_time()
        ends = [end for name, start, end in pauses if name == address.node and start <= now < end]
        await asyncio.sleep(min(delay := max(ends, default=now) - now, timeout))
        if delay > timeout:
            raise RequestError(ErrorCode.UNREACHABLE, "no reply")
        return REPORT

    async def run_pool():
        pool, _ = create_pool(timeout=6, names=names)
        pool._network, pool._on_report = SimpleNamespace(call=call_worker), lambda *_: None
        pool._build_reconcile = lambda _: SimpleNamespace(
            revoked_credentials=(), live_upload_ids=(), last_batch_ids={}
        )
        for member, machine in zip(pool.members.values(), machines or names, strict=True):
            member.info = member.info.replace(machine=machine)
        await run_until_first(pool.run(), asyncio.sleep(seconds))
        return "".join(worker.worker_id for worker in pool.list_eligible_workers())

    return run_in_virtual_time(run_pool())


@pytest.mark.parametrize(
    ("pauses", "seconds", "expected_names"),
    [
        pytest.param([("a", 9.5, math.inf)], 11.8, "abc", id="short_silence"),
        pytest.param([("a", 9.5, math.inf)], 12.3, "bc", id="half_of_the_timeout"),
        pytest.param([("a", 9.5, 14)], 14.1, "abc", id="answer"),
        pytest.param([("a", 9.5, 15), ("b", 9.5, 15)], 14.9, "abc", id="two_machines"),
        pytest.param([("a", 0.5, 3), ("a", 9.5, 15)], 14.9, "abc", id="earlier_slow_answer"),
        pytest.param([("a", 9.5, 14), ("a", 19.5, 24)], 100, "bc", id="two_pauses"),
        pytest.param([("a", 9.5, 14), ("a", 199.5, 204)], 205, "abc", id="rare_pauses"),
        pytest.param(
            [(name, start + 9.5, start + 14) for name in "ab" for start in range(0, 50, 10)],
            60,
            "abc",
            id="common_pauses",
        ),
    ],
)
def test_only_an_unusual_silence_of_one_machine_moves_chunks(pauses, seconds, expected_names):
    assert list_eligible_names(pauses, seconds) == expected_names


def test_all_processes_of_a_silent_machine_are_suspects():
    assert list_eligible_names([("a", 9.5, 15), ("b", 9.5, 15)], 12.3, machines="xxy") == "c"


@pytest.mark.parametrize("is_waiting", [False, True])
def test_silence_is_a_pause_only_during_a_request(is_waiting):
    worker, results = WorkerHealth(SimpleNamespace(machine="a"), REPORT), []
    for _ in range(3):
        worker.advance_time(1, is_waiting=is_waiting)
        results.append(worker.record_answer([worker], worker_timeout=1.5))

    assert results == [False, False, is_waiting]


def test_worker_without_a_replacement_is_no_suspect():
    assert list_eligible_names([("a", 9.5, 15)], 14.9, names="a") == "a"

"""Sites' reports of an unreachable worker."""

import asyncio

import pytest

from blockfed.concurrency import run_until_first
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Address
from blockfed.protocol.workers import Command, Fold, WorkerInfo, WorkerReport
from blockfed.server.coordinator.rules.failure_policy import Fault
from blockfed.server.coordinator.workers.pool import WorkerPool
from blockfed.server.coordinator.workers.stragglers import StragglerDetector
from tests.virtual_time import run_in_virtual_time


def create_pool(timeout, names="abc", network=None, machines=None):
    """The workers probe each other only if there is a `network`."""
    workers = [
        WorkerInfo(
            worker_id=name,
            address=Address(node=name, host="127.0.0.1", port=1),
            machine=machine,
            memory_bytes=1,
            disk_bytes=1,
        )
        for name, machine in zip(names, machines or names, strict=True)
    ]
    pool = WorkerPool(
        network, timeout, None, None, on_change=lambda: None, supports_probes=lambda: bool(network)
    )
    pool.register_workers(workers)
    for member in pool.members.values():
        member.report = WorkerReport.model_construct(is_draining=False)
    return pool, workers


async def resolve_complaints(pool):
    await run_until_first(pool.monitor.run(), asyncio.sleep(0.001))


def report_from_two_sites(pool, worker):
    for site in ("site-0", "site-1"):
        pool.report_unreachable(site, [worker.address])
    return pool.list_eligible_workers()


def test_suspended_workers_replace_the_last_one_if_sites_cannot_reach_it():
    async def report_each_worker():
        pool, workers = create_pool(timeout=0)

        eligible_workers = [report_from_two_sites(pool, worker) for worker in workers]

        assert eligible_workers == [workers[1:], workers[2:], workers[:2]]

    asyncio.run(report_each_worker())


def test_reports_about_the_previous_process_do_not_suspend_a_restarted_worker():
    async def report_new_worker():
        pool, workers = create_pool(timeout=6)

        assert report_from_two_sites(pool, workers[0]) == workers

    asyncio.run(report_new_worker())


def test_worker_that_serves_downloads_is_not_suspended():
    async def report_busy_worker():
        pool, workers = create_pool(timeout=6)
        pool._on_report = lambda worker, report: None
        member = pool.members["a"]
        member.active_at -= 60
        pool._handle_report(member, member.report.replace(active_upload_ids=(), served_bytes=1))

        assert report_from_two_sites(pool, workers[0]) == workers

    asyncio.run(report_busy_worker())


def test_workers_without_a_usable_disk_serve_only_if_they_are_the_majority():
    async def fail_each_disk():
        pool, workers = create_pool(timeout=6)
        eligible_workers = []
        for member in pool.members.values():
            member.report = member.report.replace(is_disk_usable=False)
            eligible_workers.append(pool.list_eligible_workers())

        assert eligible_workers == [workers[1:], workers, workers]

    asyncio.run(fail_each_disk())


def test_loss_of_a_worker_that_has_replied_ends_the_commands_of_its_peers():
    class Network:
        async def call(self, address, endpoint, command, timeout):
            await asyncio.sleep(0 if address.node == "a" else 18)

    async def lose_worker():
        pool, _ = create_pool(timeout=6)
        pool._network, loop = Network(), asyncio.get_running_loop()
        loop.call_later(6, pool.members["a"].lost.set)
        commands = [Command.model_construct(worker_id=name) for name in pool.members]

        with pytest.raises(RequestError, match="is lost"):
            await pool.send_commands(None, commands, 60)
        return loop.time()

    assert run_in_virtual_time(lose_worker()) == pytest.approx(6)


@pytest.mark.parametrize(
    ("latencies", "interval_seconds", "is_suspended"),
    [
        pytest.param([10] * 4, 0, True, id="ten_times_slower"),
        pytest.param([3] * 100, 0, False, id="three_times_slower"),
        pytest.param([19, 1, 1, 1], 0, False, id="one_pause"),
        pytest.param([10] * 10, 600, False, id="rare_pauses"),
    ],
)
def test_straggler_is_suspended_and_not_the_worker_that_waits_for_it(
    latencies, interval_seconds, is_suspended
):
    class Network:
        async def call(self, address, endpoint, command, timeout):
            await asyncio.sleep(self.latency if address.node in "ab" else 1)

    async def send_commands():
        pool, _ = create_pool(timeout=6, names="abcde")
        pool._network = Network()
        pool.members["b"].reconcile_seconds = 1
        commands = [Command.model_construct(worker_id=name) for name in pool.members]
        suspended_ids = set()
        for pool._network.latency in latencies:
            await asyncio.sleep(interval_seconds)
            await pool.send_commands(None, commands, 60)
            await resolve_complaints(pool)
            suspended_ids |= set("abcde") - {w.worker_id for w in pool.list_eligible_workers()}
        return suspended_ids

    assert run_in_virtual_time(send_commands()) == ({"b"} if is_suspended else set())


def list_suspended_stragglers(slow_names, names="abcdefghi"):
    """Each machine has three processes, and worker `a` answers reconciles most slowly."""

    class Network:
        async def call(self, address, endpoint, command, timeout):
            await asyncio.sleep(10 if address.node in slow_names else 1)

    async def send_commands():
        pool, _ = create_pool(timeout=6, names=names)
        pool._network = Network()
        pool.members["a"].reconcile_seconds = 1
        for index, member in enumerate(pool.members.values()):
            member.info = member.info.replace(machine=f"machine-{index // 3}")
        commands = [Command.model_construct(worker_id=name) for name in pool.members]
        for _ in range(4):
            await pool.send_commands(None, commands, 60)
        await resolve_complaints(pool)
        return pool.members.keys() - {worker.worker_id for worker in pool.list_eligible_workers()}

    return run_in_virtual_time(send_commands())


@pytest.mark.parametrize(("slow_names", "expected"), [("abc", "abc"), ("ab", "a")])
def test_machine_is_suspended_whole_if_all_of_its_processes_are_slow(slow_names, expected):
    assert list_suspended_stragglers(slow_names) == set(expected)


def test_last_machine_is_suspended_if_it_cannot_copy_from_a_suspended_one():
    async def fail_copy():
        pool, workers = create_pool(timeout=6)
        for name in "bc":
            pool.suspend_machine(name, "a broken link", Fault.STRAGGLER)
        await asyncio.sleep(6)

        pool.report_link_failure("a", "b", "a broken link")
        await resolve_complaints(pool)

        assert pool.list_eligible_workers() == workers[1:]

    run_in_virtual_time(fail_copy())


def test_fold_clears_the_link_failures_of_a_repaired_machine():
    class Network:
        async def call(self, address, endpoint, command, timeout):
            pass

    async def isolate_second_machine():
        pool, _ = create_pool(timeout=6, names="abcdef")
        pool._network = Network()
        for index, member in enumerate(pool.members.values()):
            member.info = member.info.replace(machine=f"machine-{index // 2}")
        pool.report_link_failure("c", "a", "a broken link")
        pool.report_link_failure("e", "b", "a broken link")
        await resolve_complaints(pool)
        await asyncio.sleep(100)
        await pool.send_commands(
            None, [Fold.model_construct(worker_id=n) for n in pool.members], 60
        )

        pool.report_link_failure("a", "c", "a broken link")
        await resolve_complaints(pool)

        return {worker.worker_id for worker in pool.list_eligible_workers()}

    assert "b" in run_in_virtual_time(isolate_second_machine())


def test_slow_one_of_two_workers_is_a_suspect():
    detector = StragglerDetector()

    suspects = [detector.find_suspects({"fast": 0.01, "slow": 2.5}, now) for now in range(4)]

    assert suspects[-1] == ["slow"]


def test_worker_whose_budgets_are_below_one_update_serves_only_if_all_are():
    async def raise_update_bytes():
        pool, workers = create_pool(timeout=6)
        pool.members["a"].info = large_worker = workers[0].replace(disk_bytes=9)
        pool.table.update_bytes = 10
        assert pool.list_eligible_workers() == [large_worker]
        pool.table.update_bytes = 11
        assert len(pool.list_eligible_workers()) == len(workers)

    asyncio.run(raise_update_bytes())


@pytest.mark.parametrize(
    ("staged_bytes", "is_draining", "uptime_seconds", "expected_count"),
    [
        pytest.param(1, False, 7, 2, id="crash_loop"),
        pytest.param(0, False, 7, 10, id="no_staged_chunks"),
        pytest.param(1, True, 7, 2, id="drain_loop"),
        pytest.param(1, True, 200, 10, id="rolling_restarts"),
        pytest.param(1, False, 200, 2, id="slow_crash_loop"),
        pytest.param(1, False, 3600, 10, id="rare_crashes"),
    ],
)
def test_worker_in_a_crash_loop_is_suspended(
    staged_bytes, is_draining, uptime_seconds, expected_count
):
    async def restart_worker():
        pool, workers = create_pool(timeout=6)
        pool._on_report = lambda worker, report: None
        report = WorkerReport.model_construct(
            is_draining=False,
            active_upload_ids=(),
            served_bytes=0,
            staged_memory_bytes=staged_bytes,
            staged_disk_bytes=0,
        )
        for member in pool.members.values():
            member.report = report
        info, eligible_count = workers[0], 0
        for index in range(10):
            await asyncio.sleep(uptime_seconds)
            member = pool.members[info.worker_id]
            pool._handle_report(member, report.replace(is_draining=is_draining))
            pool._remove_member(member, None)
            info = info.replace(worker_id=f"restart-{index}")
            pool.register_workers([info])
            pool._handle_report(pool.members[info.worker_id], report)
            eligible_count += info in pool.list_eligible_workers()
        await asyncio.sleep(30 if uptime_seconds < 200 else 600)
        assert info in pool.list_eligible_workers()
        return eligible_count

    assert run_in_virtual_time(restart_worker()) == expected_count

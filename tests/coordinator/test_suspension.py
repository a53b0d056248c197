"""Sites' reports of an unreachable worker."""

import asyncio

from blockfed.protocol.rpc import Address
from blockfed.protocol.workers import WorkerInfo, WorkerReport
from blockfed.server.coordinator.workers import WorkerPool


def create_pool(timeout):
    workers = [
        WorkerInfo(
            worker_id=name,
            address=Address(node=name, host="127.0.0.1", port=1),
            machine=name,
            memory_bytes=1,
            disk_bytes=1,
        )
        for name in ("a", "b", "c")
    ]
    pool = WorkerPool(None, timeout, None, None, on_change=lambda: None)
    pool.register_workers(workers)
    for member in pool.members.values():
        member.report = WorkerReport.model_construct(is_draining=False)
    return pool, workers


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

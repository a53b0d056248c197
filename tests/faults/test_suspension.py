"""Sites' reports of an unreachable worker, when the other workers are already suspended."""

import asyncio

from blockfed.coordinator.workers import WorkerPool
from blockfed.protocol.rpc import Address
from blockfed.protocol.workers import WorkerInfo, WorkerReport


def test_suspended_workers_replace_the_last_one_if_sites_cannot_reach_it():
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

    async def report_each_worker():
        pool = WorkerPool(None, 0, None, None, on_change=lambda: None)
        pool.register(workers)
        for member in pool.members.values():
            member.report = WorkerReport.model_construct(is_draining=False)
        eligible_workers = []
        for worker in workers:
            for site in ("site-0", "site-1"):
                pool.report_unreachable(site, [worker.address])
            eligible_workers.append(pool.list_eligible())
        return eligible_workers

    assert asyncio.run(report_each_worker()) == [workers[1:], workers[2:], workers[:2]]

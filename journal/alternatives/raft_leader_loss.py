"""Times the recovery from a paused Raft leader. See journal/failure-policy.md.

    PYTHONPATH=. python journal/alternatives/raft_leader_loss.py 10

Prints the seconds until a coordinator writes again: a successor if the coordinator was on the Raft
leader's machine, and otherwise the same one, unless there was a needless failover.
"""

import asyncio
import contextlib
import logging
import random
import sys
import tempfile
import time
from pathlib import Path

from blockfed.concurrency import cancel_tasks
from blockfed.server.metadata.leadership import Election, LeadershipLostError
from blockfed.server.metadata.store import Transaction
from tests.metadata.harness import run_scenario


async def measure_recovery(cluster, is_same_machine):
    writes = asyncio.Queue()

    async def run_coordinator(name):
        async with cluster.open_store(name) as store:
            leadership = await Election(store, name, 3).acquire_leadership()
            with contextlib.suppress(LeadershipLostError):
                while await leadership.write_transaction(Transaction()):
                    writes.put_nowait((name, time.monotonic()))
                    await asyncio.sleep(0.05)  # as at the peak of a round

    for raft_leader in "abc":
        async with cluster.open_gateway(raft_leader) as gateway:
            if (status := await gateway.get_status()).leader_id == status.header.member_id:
                break
    leader = raft_leader if is_same_machine else random.choice("abc".replace(raft_leader, ""))
    tasks = [asyncio.create_task(run_coordinator(leader))]
    await writes.get()
    tasks += [asyncio.create_task(run_coordinator(name)) for name in "abc" if name != leader]
    await asyncio.sleep(random.uniform(1, 2))
    (process,) = cluster.find_etcd_processes(raft_leader)
    process.suspend()
    paused_at = written_at = time.monotonic()
    while written_at < paused_at + 0.5:
        name, written_at = await writes.get()
    await cancel_tasks(tasks)
    process.resume()
    await asyncio.sleep(2)
    is_needless = name != leader and not is_same_machine
    return f"{written_at - paused_at:.1f}" + " (failover)" * is_needless


async def run_trials(cluster):
    for is_same_machine in (True, False):
        results = [
            await measure_recovery(cluster, is_same_machine) for _ in range(int(sys.argv[1]))
        ]
        print(f"{is_same_machine=}:", ", ".join(sorted(results)), flush=True)


if __name__ == "__main__":
    logging.disable()
    with tempfile.TemporaryDirectory() as directory:
        run_scenario(Path(directory), "abc", run_trials)

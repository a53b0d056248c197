"""Injects random disk faults while every member increments a counter, and checks the counter.

Usage: python -m tests.metadata.soak MEMBER_NAMES SEED SECONDS, for example `abcde 1 120`.
"""

import asyncio
import random
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

from blockfed.concurrency import run_until_first
from blockfed.server.metadata import maintenance, process
from blockfed.server.metadata.store import StoreUnavailableError, Transaction
from tests.metadata.harness import run_scenario

FAULTS = ["crash", "power_loss", "wipe", "restore", "interrupted_rejoin"]


async def increment_counter(store, acknowledged_counts):
    min_count = max(acknowledged_counts, default=0)
    value = await store.get("counter")
    count = int(value or 0)
    assert count >= min_count, f"read {count=} after {min_count=} was acknowledged"
    puts = {"counter": b"%d" % (count + 1), f"entry/{count}": bytes(3000)}
    transaction = Transaction({"counter": value}, puts, deletes=[f"entry/{count - 20}"])
    if (await store.transact(transaction)).succeeded:
        assert count + 1 not in acknowledged_counts, f"{count=} was incremented twice"
        acknowledged_counts.add(count + 1)


async def run_writer(cluster, name, acknowledged_counts):
    while True:
        try:
            # A new store has seen no revision, so its own check cannot hide a lost write.
            async with cluster.open_store(name) as store:
                for _ in range(50):
                    await increment_counter(store, acknowledged_counts)
                    await asyncio.sleep(0.01)
        except StoreUnavailableError:
            await asyncio.sleep(0.05)


async def inject_fault(cluster, fault, names, generator):
    """Leave the members in `names` stopped."""
    await cluster.kill(names)
    if fault in ("wipe", "interrupted_rejoin"):
        for name in names:
            cluster.wipe_disk(name)
    if fault == "restore":
        for name in names:
            cluster.copy_disk(name)
        cluster.start(names)
        await cluster.wait_for_state(names)
        await asyncio.sleep(generator.random())
        await cluster.kill(names)
        for name in names:
            cluster.restore_disk(name)
    for _ in range(3 if fault == "interrupted_rejoin" else 0):
        cluster.start(names)
        await asyncio.sleep(generator.uniform(0.03, 0.43))
        await cluster.kill(names)


async def inject_faults(cluster, generator, duration_seconds):
    """Return the recovery times in seconds, by fault."""
    all_names, recovery_seconds = list(cluster.specs), defaultdict(list)
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        fault = generator.choice(FAULTS)
        minority = generator.sample(all_names, generator.randint(1, len(all_names) // 2))
        names = all_names if fault == "power_loss" else minority
        await inject_fault(cluster, fault, names, generator)
        start_time = time.monotonic()
        cluster.start(names)
        await cluster.wait_for_state(all_names)
        await cluster.read_values(names)
        recovery_seconds[fault].append(time.monotonic() - start_time)
        await asyncio.sleep(2 * generator.random())
    return recovery_seconds


async def run_soak(seed, duration_seconds, cluster):
    acknowledged_counts = set()
    writers = [run_writer(cluster, name, acknowledged_counts) for name in cluster.specs]
    faults = inject_faults(cluster, random.Random(seed), duration_seconds)
    recovery_seconds = await run_until_first(*writers, faults)
    print(f"{len(acknowledged_counts)} acknowledged writes")
    for fault, seconds in recovery_seconds.items():
        median = statistics.median(seconds)
        print(f"{fault}: {len(seconds)} times, median {median:.1f} s, maximum {max(seconds):.1f} s")


def main(names, seed, duration_seconds):
    # Run the background work far more often than in production, so that it overlaps the faults.
    process._RENAMED_FLAGS["corrupt-check-time"] = "300ms"
    process._FIXED_FLAGS.update({"auto-compaction-retention": "2s", "snapshot-count": 500})
    maintenance.MIN_RECLAIMABLE_BYTES, maintenance.TURN_SECONDS = 0, 4
    with tempfile.TemporaryDirectory() as directory:
        run_scenario(Path(directory), names, partial(run_soak, int(seed), float(duration_seconds)))


if __name__ == "__main__":
    main(*sys.argv[1:])

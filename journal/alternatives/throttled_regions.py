"""Runs `blockfed simulate` with a CPU quota for each worker, as if it had its own slow machine.

    python throttled_regions.py 0.12 tuvara-global --scale 0.05 --workers 13 --lose-region us

A lost region then leaves no cores to the others. See ../region-capacity.md.
"""

import contextlib
import runpy
import sys
import threading
import time

import psutil

from blockfed.testing import LocalCluster

INTERVAL_SECONDS = 0.02
BURST_CPU_SECONDS = 0.02


def throttle_workers(workers, core_fraction, lost_regions):
    credits = dict.fromkeys(workers, 0.0)
    totals = {process: sum(process.cpu_times()[:2]) for process in workers}
    checked_at = time.monotonic()
    with contextlib.suppress(psutil.NoSuchProcess):
        while True:
            time.sleep(INTERVAL_SECONDS)
            seconds, checked_at = time.monotonic() - checked_at, time.monotonic()
            for process, node in workers.items():
                total = sum(process.cpu_times()[:2])
                credit = credits[process] + core_fraction * seconds - total + totals[process]
                credits[process], totals[process] = min(credit, BURST_CPU_SECONDS), total
                if credit < 0 or node.region in lost_regions:
                    process.suspend()
                else:
                    process.resume()


def main():
    core_fraction, lost_regions, workers = float(sys.argv[1]), set(), {}
    enter_cluster, partition = LocalCluster.__enter__, LocalCluster.partition

    def enter_throttled_cluster(cluster):
        enter_cluster(cluster)
        print("leader in", cluster.get_leader().region, file=sys.stderr)
        for process in psutil.Process().children():
            arguments = process.cmdline()
            workers.update((process, n) for n in cluster.workers if str(n.directory) in arguments)
        assert len(workers) == len(cluster.workers)
        arguments = workers, core_fraction, lost_regions
        threading.Thread(target=throttle_workers, args=arguments, daemon=True).start()
        return cluster

    def record_partition(cluster, nodes):
        lost_regions.update(node.region for node in nodes)
        partition(cluster, nodes)

    LocalCluster.__enter__, LocalCluster.partition = enter_throttled_cluster, record_partition
    sys.argv[1] = "simulate"
    runpy.run_module("blockfed", run_name="__main__")


if __name__ == "__main__":
    main()

"""Delays every sync of one replica and of its etcd member, and times the rounds meanwhile.

    python -m benchmarks.fault_slow_disk --delays 0.5 8

It needs `strace`, and the permission to trace the processes that it starts.
"""

import argparse
import json
import time

import psutil

from benchmarks.long_history import get_status, start_cluster
from blockfed import Client
from blockfed.testing.cluster import LocalCluster
from blockfed.testing.faults.degradations import delay_syncs

FAULT_SECONDS = 40
TIMEOUT_SECONDS = 90


def measure_round(cluster: LocalCluster, client: Client) -> float:
    started_at = time.monotonic()
    base = client.fetch_version(timeout=TIMEOUT_SECONDS)
    tensors = {"weight": base.tensors["weight"] + 1}
    client.submit_update(base, tensors, {"model": 100}, timeout=TIMEOUT_SECONDS)
    cluster.close_round(TIMEOUT_SECONDS)
    if (client.fetch_version(timeout=TIMEOUT_SECONDS).tensors["weight"] != tensors["weight"]).any():
        raise RuntimeError(f"the update on version {base.number} was not counted")
    return round(time.monotonic() - started_at, 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--delays", type=float, nargs="+", default=[0.5, 8])
    parser.add_argument("--roles", nargs="+", default=["leader", "follower"])
    arguments = parser.parse_args()
    for role, delay in ((role, delay) for role in arguments.roles for delay in arguments.delays):
        with start_cluster() as cluster, Client(cluster.enroll_site("site")) as client:
            leader, seconds = cluster.get_leader(), list[float]()
            node = next(n for n in cluster.replicas if (n is leader) == (role == "leader"))
            process = psutil.Process(node.pid)
            with delay_syncs([p.pid for p in (process, *process.children())], delay):
                while sum(seconds) + len(seconds) < FAULT_SECONDS:
                    time.sleep(1)
                    seconds.append(measure_round(cluster, client))
                faults = get_status(cluster, node).list_faults()
        figures = {"rounds": len(seconds), "max_round_seconds": max(seconds), "faults": faults}
        print(json.dumps({"role": role, "delay": delay, **figures}), flush=True)


if __name__ == "__main__":
    main()

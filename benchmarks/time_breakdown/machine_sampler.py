"""Append one machine's counters to its trace directory, until the process is terminated.

    python -m benchmarks.time_breakdown.machine_sampler TRACE_DIRECTORY

The product's processes are those that trace into that directory, and their descendants.
"""

import contextlib
import json
import sys
import time
from pathlib import Path

import psutil

from benchmarks.time_breakdown.sampling import ProcessReader

SAMPLE_FILE_NAME = "machine.samples"
SAMPLE_SECONDS = 0.25
DISCOVERY_SECONDS = 2
PROCESS_COUNTERS = ("cpu_seconds", "queue_seconds", "disk_bytes")


def list_traced_pids(directory):
    pids = {int(path.stem) for path in directory.glob("*.jsonl")}
    return pids | {p.pid for p in psutil.process_iter(["ppid"]) if p.info["ppid"] in pids}


def read_machine_counters():
    cpu = psutil.cpu_times()
    interfaces = [c for name, c in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    return {
        "time": time.time(),
        "busy_seconds": cpu.user + cpu.nice + cpu.system + cpu.softirq + cpu.irq,
        "idle_seconds": cpu.idle,
        "iowait_seconds": cpu.iowait,
        "steal_seconds": cpu.steal,
        # Not the sum: a tunnel's bytes also pass through its carrier.
        "received_bytes": max((counters.bytes_recv for counters in interfaces), default=0),
        "sent_bytes": max((counters.bytes_sent for counters in interfaces), default=0),
        "available_memory_bytes": psutil.virtual_memory().available,
    }


def write_samples(directory):
    reader, last_samples, pids, discovered_at = ProcessReader(), {}, set(), 0
    with (directory / SAMPLE_FILE_NAME).open("a", buffering=1) as output:
        while True:
            if time.monotonic() > discovered_at + DISCOVERY_SECONDS:
                pids, discovered_at = list_traced_pids(directory), time.monotonic()
            for pid in pids:
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    last_samples[pid] = reader.read_sample(pid)
            sample = read_machine_counters()
            sample |= {n: sum(s[n] for s in last_samples.values()) for n in PROCESS_COUNTERS}
            print(json.dumps({n: round(value, 3) for n, value in sample.items()}), file=output)
            time.sleep(SAMPLE_SECONDS)


if __name__ == "__main__":
    write_samples(Path(sys.argv[1]))

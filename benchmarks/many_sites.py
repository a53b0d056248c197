"""Compares the server's cost per site, the stream timeouts and the memory between site counts.

    python -m benchmarks.many_sites --sites 400 4000 --scale 0.1

Other options go to `blockfed simulate tuvara`. The memory is the peak of the processes' anonymous
pages, their largest set of mapped files, and the buffers of all TCP sockets. It needs Linux.
"""

import argparse
import contextlib
import json
import mmap
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from blockfed.simulation.report import Report


def measure_memory_bytes(root: psutil.Process) -> int:
    usages = []
    for process in (root, *root.children(recursive=True)):
        with contextlib.suppress(psutil.NoSuchProcess):
            usages.append(process.memory_info())
    lines = Path("/proc/net/sockstat").read_text().splitlines()
    socket_page_count = next(int(line.split()[-1]) for line in lines if line.startswith("TCP:"))
    process_bytes = sum(u.rss - u.shared for u in usages) + max(u.shared for u in usages)
    return int(process_bytes) + socket_page_count * mmap.PAGESIZE


def run_simulation(*arguments: object) -> tuple[Report, int]:
    """Return the report of a verified run, and its peak memory in bytes."""
    command = [sys.executable, "-m", "blockfed", "simulate", *map(str, arguments), "--json"]
    peak_bytes = 0
    with tempfile.TemporaryFile() as output, subprocess.Popen(command, stdout=output) as process:
        while process.poll() is None:
            peak_bytes = max(peak_bytes, measure_memory_bytes(psutil.Process(process.pid)))
            time.sleep(0.5)
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, command)
        output.seek(0)
        return Report.decode(output.read()), peak_bytes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--sites", type=int, nargs="+", default=[400, 4000])
    parser.add_argument("--scale", type=float, default=0.1)
    arguments, options = parser.parse_known_args()
    for count in arguments.sites:
        report, size = run_simulation(
            "tuvara", "--sites", count, "--scale", arguments.scale, *options
        )
        rounds = report.rounds
        figures = {
            "sites": count,
            "peak_gigabytes": round(size / 1e9, 1),
            "worker_gigabytes": round(report.worker_peak_rss_bytes / 1e9, 2),
            "stream_timeouts": [r.stream_timeout_count for r in rounds],
            "cpu_ms_per_site": [round(1e3 * (r.server_cpu_seconds or 0) / count) for r in rounds],
            "p99_seconds": [round(r.turnaround_p99_seconds or 0, 1) for r in rounds],
        }
        print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()

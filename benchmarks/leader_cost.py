"""Measures the leader's CPU time for each site, with a model of 48 kB.

    python -m benchmarks.leader_cost --sites 1000 10000

Each round's figures run from one commit to the next, so they cover a fetch and an update of every
site. The first round also has the sites' start. `simulate` verifies every version.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from blockfed.protocol.operators import GET_LATEST
from blockfed.protocol.rpc import Empty
from blockfed.simulation.federation import write_federation
from blockfed.simulation.population import build_sites
from blockfed.simulation.report import Report
from blockfed.simulation.runner import enroll_sites
from blockfed.simulation.workload import load_workload, resize_sites, scale_workload
from blockfed.testing import LocalCluster

SCALE = 0.00002
POLL_INTERVAL_SECONDS = 0.2


def sample_leader(cluster: LocalCluster, simulator: subprocess.Popen[bytes]) -> Iterator[float]:
    """Yield the leader's CPU seconds in each round."""
    leader, number = psutil.Process(cluster.get_leader().pid), 0
    print(f"the leader is process {leader.pid}", file=sys.stderr, flush=True)
    start_seconds, is_running = sum(leader.cpu_times()[:2]), True
    while is_running:
        is_running, seconds = simulator.poll() is None, sum(leader.cpu_times()[:2])
        if cluster.operator.call(GET_LATEST, Empty(), 120).number > number:
            yield seconds - start_seconds
            number, start_seconds = number + 1, seconds
            print(f"version {number} is committed", file=sys.stderr, flush=True)
        time.sleep(POLL_INTERVAL_SECONDS)
    if cluster.get_leader().pid != leader.pid:
        raise RuntimeError("the leader has changed")


def measure_rounds(directory: Path, site_count: int, options: list[str]) -> dict[str, object]:
    workload = scale_workload(resize_sites(load_workload("tuvara"), site_count), SCALE, None)
    with LocalCluster(
        *write_federation(workload, directory / "inputs"),
        directory / "cluster",
        worker_count=2,
        staging_memory_bytes=1 << 30,
        staging_disk_bytes=1 << 30,
        partitionable=False,
        planned_site_count=site_count,
    ) as cluster:
        enroll_sites(workload, build_sites(workload), cluster.federation_directory)
        command = [sys.executable, "-m", "blockfed", "simulate", "tuvara", "--json", *options]
        command += [f"--sites={site_count}", f"--scale={SCALE}"]
        command += [f"--federation={cluster.federation_directory}"]
        with (
            tempfile.TemporaryFile() as output,
            subprocess.Popen(command, stdout=output) as process,
        ):
            cpu_seconds = list(sample_leader(cluster, process))
            if process.returncode:
                raise subprocess.CalledProcessError(process.returncode, command)
            output.seek(0)
            rounds = Report.decode(output.read()).rounds
    return {
        "sites": site_count,
        "leader_ms_per_site": [round(1e3 * seconds / site_count, 2) for seconds in cpu_seconds],
        "p99_seconds": [round(r.turnaround_p99_seconds or 0, 1) for r in rounds],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--sites", type=int, nargs="+", default=[1000, 3000])
    arguments, options = parser.parse_known_args()  # the others go to `blockfed simulate`
    for site_count in arguments.sites:
        with tempfile.TemporaryDirectory() as directory:
            print(json.dumps(measure_rounds(Path(directory), site_count, options)), flush=True)


if __name__ == "__main__":
    main()

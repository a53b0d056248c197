"""Times a healthy round, and then one in which a server becomes slow, silent or cut off.

    python -m benchmarks.faulty_rounds --repeats 5
    python -m benchmarks.faulty_rounds slow_link_10 --python OLD/bin/python NEW/bin/python

60 sites of `tuvara` send a 12 MB model to 8 workers with links of 30 Mbit/s, so that the links are
the limit. Each run has a new cluster, and the interpreters alternate. The fault begins 4 s into the
second round. It needs root, iproute2, a C compiler, about one core, and strace for slow syncs.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

from benchmarks.faulty_rounds.wan import REGION_NAMES, Host, Wan
from benchmarks.testbed.network import run_command
from blockfed.testing.faults.degradations import delay_syncs, repeat_outage

WORKER_REGION_INDEXES = (0, 0, 0, 0, 1, 1, 2, 2)
FAULT_DELAY_SECONDS = 4
TIMEOUT_SECONDS = 150  # of the start, and of each round
# By name: the method of `Experiment` that injects the fault, and its arguments.
CASES = {
    "slow_link_3": ("slow_link", "worker-3", 3),
    "slow_link_10": ("slow_link", "worker-3", 10),
    "slow_cpu_10": ("slow_cpu", "worker-3", 10),
    "lossy_worker": ("drop_packets", "worker-3"),
    "silent_worker": ("pause_hosts", "worker-3"),
    "silent_workers": ("pause_hosts", "worker-0", "worker-5"),
    "silent_leader": ("pause_hosts", "replica-0"),
    "slow_leader_disk": ("delay_syncs", "replica-0", 0.5),
    "region_link": ("cut_regions", "eu", "asia"),
    "region_link_of_leader": ("cut_regions", "us", "asia"),
    "region_of_leader": ("isolate_region", "us"),
}


class Experiment:
    def __init__(self, python, has_regions, directory):
        self._blockfed = python, "-P", "-m", "blockfed"
        self._has_regions, self._directory = has_regions, directory
        indexes_by_role = {
            "replica": range(3),
            "worker": WORKER_REGION_INDEXES,
            "sites": range(3 if has_regions else 1),
        }
        self._hosts = {  # in the range for benchmarks, RFC 2544
            f"{role}-{i}": Host(f"{role}-{i}", region * has_regions, f"198.18.{subnet}.{i + 1}")
            for subnet, (role, indexes) in enumerate(indexes_by_role.items())
            for i, region in enumerate(indexes)
        }
        self._wan = Wan(list(self._hosts.values()), directory)

    def measure_rounds(self, case):
        """Return the reports of both rounds, and the log of the replicas."""
        with self._wan:
            self._wan.start()
            self._start_sites(self._start_servers())
            reports = [self._read_report(1)]
            fault_at = self._wait_for_event("start-2") + FAULT_DELAY_SECONDS
            time.sleep(max(fault_at - time.monotonic(), 0))
            getattr(self, CASES[case][0])(*CASES[case][1:])
            return [*reports, self._read_report(2)], self._read_log()

    def slow_link(self, name, divisor):
        self._wan.limit_rates(self._hosts[name], divisor)

    def slow_cpu(self, name, divisor):
        pids = self._wan.signal_host(self._hosts[name], signal.SIGCONT)

        def set_paused(is_paused):
            for pid in pids:
                os.kill(pid, signal.SIGSTOP if is_paused else signal.SIGCONT)

        self._alternate(set_paused, 0.1 - 0.1 / divisor, 0.1 / divisor)

    def drop_packets(self, name):
        self._alternate(lambda flag: self._wan.isolate_host(self._hosts[name], flag), 0.3, 0.7)

    def pause_hosts(self, *names):
        for name in names:
            self._wan.signal_host(self._hosts[name], signal.SIGSTOP)

    def delay_syncs(self, name, seconds):
        pids = self._wan.signal_host(self._hosts[name], signal.SIGCONT)
        self._wan.enter_context(delay_syncs(pids, seconds))

    def cut_regions(self, *regions):
        self._wan.cut_links(*map(self._list_servers, regions))

    def isolate_region(self, region):
        for host in self._list_servers(region):
            self._wan.isolate_host(host)

    def _alternate(self, set_fault, fault_seconds, healthy_seconds):
        start, end = partial(set_fault, True), partial(set_fault, False)
        self._wan.enter_context(repeat_outage(start, end, fault_seconds, healthy_seconds))

    def _list_servers(self, region=None):
        servers = [host for host in self._hosts.values() if host.role != "sites"]
        return [host for host in servers if region in (None, REGION_NAMES[host.region_index])]

    def _start_servers(self):
        """Return the arguments of `simulate`."""
        workload, inputs, federation = (self._directory / n for n in ("w.toml", "in", "federation"))
        name = "tuvara-global" if self._has_regions else "tuvara"
        workload.write_text(f"extends = '{name}'\ncluster.chunk_bytes = {128 << 10}\n")
        simulate = "simulate", workload, "--scale=0.005", "--sites=60", "--round-seconds=600"
        nodes = [f"--{host.role}={host.address}" for host in self._list_servers()]
        init = "init", inputs / "federation.toml", inputs / "model.safetensors", "-d", federation
        for arguments in ([*simulate, "--write-federation", inputs], [*init, *nodes]):
            run_command(*self._blockfed, *arguments, stdout=subprocess.DEVNULL)
        for host in self._list_servers():
            options = ["--processes=1", "--staging-disk=0", "--staging-memory=24MiB"]
            node = federation / "nodes" / host.name
            self._start_process(host, host.role, node, *options * (host.role == "worker"))
        counts = {4: 1, 2: 2} if self._has_regions else {8: 1}  # of placements, by their workers
        self._wait_until(
            lambda: all(self._read_log().count(f"on {n} workers") >= c for n, c in counts.items())
        )
        (self._directory / "started").touch()
        return *simulate, "--federation", federation

    def _start_sites(self, simulate):
        hosts = [host for host in self._hosts.values() if host.role == "sites"]
        driver = [f"--driver={hosts[0].address}:7600"] * self._has_regions
        for host in hosts:
            self._start_process(host, *simulate, "--site-processes=1", "--rounds=2", *driver)

    def _start_process(self, host, *arguments):
        environment = os.environ | {
            "PYTHONPATH": str(Path(__file__).with_name("startup")),
            "FAULTY_ROUNDS_DIRECTORY": str(self._directory),
            "FAULTY_ROUNDS_HOST": host.name,
            "TMPDIR": str(self._directory),
        }
        region = [f"--region={REGION_NAMES[host.region_index]}"] * self._has_regions
        with (self._directory / f"{host.name}.log").open("w") as log:
            command = *self._blockfed, *arguments, *region
            self._wan.start_process(host, *command, stdout=log, stderr=log, env=environment)

    def _read_log(self):
        return "".join(path.read_text() for path in self._directory.glob("replica-*.log"))

    def _read_report(self, number):
        event = self._wait_for_event(f"end-{number}")
        if event["errors"]:
            sys.exit(f"version {number} failed its verification: {event['errors']}")
        return event["report"]

    def _wait_for_event(self, name):
        self._wait_until((path := self._directory / name).exists)
        return json.loads(path.read_text())

    @staticmethod
    def _wait_until(condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            if time.monotonic() > deadline:
                raise TimeoutError(f"no progress for {TIMEOUT_SECONDS} s")
            time.sleep(0.02)


def compute_added_seconds(case, healthy, faulty):
    """Return the p99's growth by series. A lost region's sites and the others are separate."""
    key = "turnaround_p99_seconds"
    if CASES[case][0] != "isolate_region":
        return {case: faulty[key] - healthy[key]}
    added = {n: faulty["regions"][n][key] - healthy["regions"][n][key] for n in REGION_NAMES}
    return {f"{case}, its sites": added.pop(CASES[case][1]), f"{case}, others": max(added.values())}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--python", nargs="+", default=[sys.executable], help="with blockfed")
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    if unknown_cases := set(options.cases) - CASES.keys():
        parser.error(f"unknown cases {sorted(unknown_cases)}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    series = defaultdict(list)
    for case in options.cases * options.repeats:
        for python in options.python:
            with tempfile.TemporaryDirectory(prefix="faulty-") as directory:
                experiment = Experiment(python, case.startswith("region"), Path(directory))
                reports, log = experiment.measure_rounds(case)
            added = compute_added_seconds(case, *reports)
            for name, seconds in added.items():
                series[name, python].append(seconds)
            figures = {
                "p99": [round(report["turnaround_p99_seconds"], 1) for report in reports],
                "added": [round(seconds, 1) for seconds in added.values()],
                "counted": reports[1]["counted_site_count"],
                "suspensions": log.count("is suspended"),
                "suspicions": log.count("is a suspect"),
                "terms": log.count("leading epoch"),
                "load": round(os.getloadavg()[0]),
            }
            print(case, python, json.dumps(figures), flush=True)
    for (name, python), seconds in series.items():
        print(f"{name} {python}: median {statistics.median(seconds):.1f}, worst {max(seconds):.1f}")


if __name__ == "__main__":
    main()

"""Run `blockfed simulate` against servers with rate-limited links, on one machine. Needs root.

    python -m benchmarks.testbed --encoding int4 -- --rounds 7
    python -m benchmarks.testbed --output DIRECTORY --trace

Loopback has no rate limit, which hides every wait for a link. Here each replica, each worker and
the sites have a network namespace. The rates, staging memory and socket buffers are those of 29
full-size worker machines, multiplied by --scale and divided among --workers. A round's bytes thus
need as long as at full size, but its arithmetic is far shorter. The defaults need 8 cores.

The limit is the bytes of the round with the fewest, at the workers' total rates, up and then down.
TCP timeouts make rounds vary by a factor of 2, so compare the medians of at least 5 rounds. The
last line is JSON with those. The exit status is 1 if a version is wrong or lacks a site.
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
from pathlib import Path

from benchmarks import time_breakdown
from benchmarks.testbed.network import Network, run_command
from benchmarks.time_breakdown.machines import LINK_FILE_NAME, format_machine_report
from blockfed.simulation.workload import WORKLOAD_DIRECTORY

FULL_WORKER_COUNT = 29
FULL_INBOUND_RATE, FULL_OUTBOUND_RATE = 350e6, 450e6  # of one machine, in bytes per second
FULL_STAGING_MIB = 5000
# Scaled too, because a whole small shard would fit in it, and leave no work to steal.
FULL_SEND_BUFFER_BYTES, MIN_SEND_BUFFER_BYTES = 4 << 20, 256 << 10
REPLICA_NAMES = ("replica-0", "replica-1", "replica-2")
START_TIMEOUT_SECONDS = 180
PHASES = ("turnaround_p99", "turnaround_max", "upload", "commit", "download", "server_cpu")


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("--workload", default="tuvara", help="a bundled workload without regions, or a file")
    add("--scale", type=float, default=0.02)
    add("--encoding", default="int4")
    add("--chunk-bytes", type=int, default=512 << 10, help="unless the workload has [cluster]")
    add("--workers", type=int, default=8)
    add("--slow-worker", type=float, default=1, metavar="FACTOR", help="divides one worker's rates")
    add("--queue-ms", type=float, default=50, help="of each inbound drop-tail queue")
    add("--mtu", type=int, default=9000)
    add("--site-processes", type=int, default=4)
    add("--python", default=sys.executable, help="the interpreter whose blockfed is measured")
    add("--timeout", type=float, default=1800, metavar="SECONDS", help="of the simulation")
    add("--output", type=Path, metavar="DIRECTORY", help="keeps the logs and reports")
    add("--trace", action="store_true", help="also show where the time goes")
    add("simulate_options", nargs="*", help="such as --rounds, --sites or --round-seconds")
    return parser.parse_args()


class Testbed:
    def __init__(self, options, directory):
        self._options, self._directory = options, directory
        self.output_directory = (options.output or directory).absolute()
        self._federation = directory / "federation"
        self._worker_names = [f"worker-{index}" for index in range(options.workers)]
        self._share = options.scale * FULL_WORKER_COUNT / options.workers
        buffer_bytes = int(FULL_SEND_BUFFER_BYTES * min(self._share, 1))
        self.network = Network(
            options.mtu, options.queue_ms, max(buffer_bytes, MIN_SEND_BUFFER_BYTES)
        )
        total_share = self._share * (options.workers - 1 + 1 / options.slow_worker)
        self.total_rates = FULL_INBOUND_RATE * total_share, FULL_OUTBOUND_RATE * total_share

    def run_simulation(self):
        """Return the simulator's report. The caller has entered `network`."""
        options = self._options
        (self.output_directory / "traces" if options.trace else self.output_directory).mkdir(
            parents=True, exist_ok=not options.trace
        )
        self._create_hosts()
        arguments = ["simulate", self._write_workload(), "--scale", options.scale]
        arguments += ["--encoding", options.encoding, *options.simulate_options]
        self._create_federation(arguments)
        self._wait_for_workers(self._start_servers())
        arguments += ["--federation", self._federation, "--site-processes", options.site_processes]
        path = self.output_directory / "report.json"
        with path.open("w") as output:
            self._start_process("sites", [*arguments, "--json"], output).wait(options.timeout)
        if not (text := path.read_text()):
            sys.exit((self.output_directory / "sites.log").read_text()[-2000:])
        return json.loads(text)

    def _create_hosts(self):
        for name in (*REPLICA_NAMES, *self._worker_names, "sites"):
            self.network.add_host(name)
        for name in REPLICA_NAMES:
            self.network.limit_rates(name, *[FULL_INBOUND_RATE * self._options.scale] * 2)
        for name in self._worker_names:
            share = self._share / (
                self._options.slow_worker if name == self._worker_names[-1] else 1
            )
            self.network.limit_rates(name, FULL_INBOUND_RATE * share, FULL_OUTBOUND_RATE * share)

    def _write_workload(self):
        if not (source := Path(self._options.workload)).is_file():
            source = WORKLOAD_DIRECTORY / f"{source}.toml"
        if "[cluster]" not in (text := source.read_text()):
            text += f"\n[cluster]\nchunk_bytes = {self._options.chunk_bytes}\n"
        (path := self._directory / "workload.toml").write_text(text)
        return path

    def _create_federation(self, simulate_arguments):
        hosts = [(name, self.network.addresses[name]) for name in self.network.addresses]
        nodes = [f"--{name.split('-')[0]}={address}" for name, address in hosts if name != "sites"]
        with tempfile.TemporaryDirectory() as directory:
            inputs = Path(directory, "inputs")
            paths = inputs / "federation.toml", inputs / "model.safetensors"
            for arguments in (
                [*simulate_arguments, "--write-federation", inputs],
                ["init", *paths, "--directory", self._federation, *nodes],
            ):
                run_command(*self._build_command("sites", arguments), stdout=subprocess.DEVNULL)

    def _start_servers(self):
        memory = f"{int(FULL_STAGING_MIB * self._share)}MiB"
        worker_options = "--processes", 1, "--staging-memory", memory, "--staging-disk", 0
        nodes = self._federation / "nodes"
        return [
            *(self._start_process(name, ["replica", nodes / name]) for name in REPLICA_NAMES),
            *(
                self._start_process(name, ["worker", nodes / name, *worker_options])
                for name in self._worker_names
            ),
        ]

    def _wait_for_workers(self, servers):
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        command = self._build_command(
            "sites", ["status", "--json", "--directory", self._federation]
        )
        while time.monotonic() < deadline and all(server.poll() is None for server in servers):
            status = json.loads(subprocess.run(command, capture_output=True).stdout or "{}")
            if sum(w["is_assigned"] for w in status.get("workers", ())) == self._options.workers:
                return
            time.sleep(0.5)
        sys.exit("a server has exited, or a worker has no chunks; --output keeps the logs")

    def _build_command(self, host, arguments):
        return self.network.build_command(host, self._options.python, "-m", "blockfed", *arguments)

    def _start_process(self, host, arguments, output=None):
        environment = dict(os.environ)
        if self._options.trace:
            (directory := self.output_directory / "traces" / self.network.addresses[host]).mkdir()
            sampler = sys.executable, "-m", "benchmarks.time_breakdown.machine_sampler", directory
            subprocess.Popen(self.network.build_command(host, *sampler))
            environment |= time_breakdown.build_trace_environment(directory)
        with (self.output_directory / f"{host}.log").open("w") as log:
            command = self._build_command(host, arguments)
            return subprocess.Popen(command, stdout=output or log, stderr=log, env=environment)


def print_summary(report, total_rates):
    rounds = report["rounds"]
    sizes = (min(r[name] for r in rounds) for name in ("uploaded_bytes", "downloaded_bytes"))
    limit = sum(size / rate for size, rate in zip(sizes, total_rates, strict=True))
    rows = [
        {phase: figures[f"{phase}_seconds"] or 0 for phase in PHASES}
        | {"limit": limit, "ratio": figures["turnaround_p99_seconds"] / limit}
        for figures in rounds
    ]
    for figures, row in zip(rounds, rows, strict=True):
        print(f"version {figures['version_number']}:", *(f"{n}={x:.2f}" for n, x in row.items()))
    medians = {name: round(statistics.median(row[name] for row in rows), 2) for name in rows[0]}
    print(json.dumps(medians | {"worst_ratio": round(max(row["ratio"] for row in rows), 2)}))


def main():
    options = parse_options()
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="testbed-") as directory:
        os.environ["TMPDIR"] = directory  # killed processes leave their files
        testbed = Testbed(options, Path(directory))
        with testbed.network:
            report = testbed.run_simulation()
        if options.trace:
            traces = testbed.output_directory / "traces"
            (traces / LINK_FILE_NAME).write_text(json.dumps(testbed.total_rates))
            print(format_machine_report(traces))
    print_summary(report, testbed.total_rates)
    if not (report["verified"] and report["all_on_time_sites_counted"]):
        sys.exit("a version failed its verification, or lacks an on-time site")


if __name__ == "__main__":
    main()

"""Compares the recovery designs with `blockfed simulate`. See journal/recovery-designs.md.

    git worktree add /tmp/base BASE_COMMIT    # named in the patches; needs a C compiler
    python journal/alternatives/recovery_compare.py /tmp/base tuvara --repeats 3

The designs alternate. One design's three scenarios run at the same time, on separate clusters.
Each prints one line: design, scenario, and the values of `FIELDS`.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path

DESIGNS = ("batch_backup", "resend_only", "double_write")
SCENARIOS = ("healthy", "kill", "kill_offline")
FIELDS = (
    "turnaround_s upload_s server_cpu_s site_cpu_s upload_mb_per_site peer_mb "
    "accepted_at_kill counted missed voids verified"
)
# By workload: its options, the round count (the last is measured), and the time offline.
WORKLOADS = {
    "tuvara": (["--sites=200", "--scale=0.02"], 2, 15),
    "tuvara-day": (["--sites=100", "--scale=0.01", "--round-seconds=50"], 1, 1000),
}
# Scaled like the round and the site count, so that batches are as large as at full size.
DAY_BATCH_DELAY_SECONDS = 2 * (50 / 600) * (400 / 100)
KILL_FRACTION = 0.4  # of the sites that are accepted


def build_design(base_directory, design, output_directory):
    shutil.copytree(base_directory / "src", output_directory / "src")
    for name in ("measurement", *([design] if design != "batch_backup" else [])):
        patch = Path(__file__).absolute().with_name(f"recovery_{name}.patch")
        subprocess.run(["patch", "-sp1", "-i", patch], cwd=output_directory, check=True)
    options = ["-O3", "-ffp-contract=off", "-shared", "-fPIC", "-I", sysconfig.get_path("include")]
    subprocess.run(
        ["cc", *options, "_native.c", "-o", "_native.abi3.so"],
        cwd=output_directory / "src/blockfed/aggregation",
        check=True,
    )


def run_scenario(workload, scenario, directory):
    from blockfed.simulation.resources import ServerMonitor
    from blockfed.testing import LocalCluster

    options, round_count, offline_seconds = WORKLOADS[workload]
    path, has_deadline = directory / "workload.toml", workload == "tuvara-day"
    cluster_table = f"[cluster]\nbatch_delay_seconds = {DAY_BATCH_DELAY_SECONDS}\n"
    path.write_text(f'extends = "{workload}"\n' + cluster_table * has_deadline)
    simulate = [sys.executable, "-m", "blockfed", "simulate", path, *options]
    subprocess.run([*simulate, f"--write-federation={directory}"], check=True, capture_output=True)
    paths = directory / "federation.toml", directory / "model.safetensors", directory / "cluster"
    with LocalCluster(*paths, staging_memory_bytes=1 << 29, partitionable=False) as cluster:
        monitor = ServerMonitor(list, lambda: [node.pid for node in cluster.nodes])
        simulate += [f"--federation={cluster.federation_directory}", f"--rounds={round_count}"]
        os.environ["OFFLINE_SECONDS"] = str(offline_seconds * (scenario == "kill_offline"))
        process = subprocess.Popen(
            [*simulate, "--site-processes=4", "--json"],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )

        def wait_for_status(condition):
            while not condition(status := cluster.operator.get_status()):
                if process.poll() is not None:
                    raise SystemExit(process.stderr.read().decode())
                time.sleep(0.05)
            return status

        def read_logs():
            return "".join(node.read_log() for node in cluster.nodes)

        def count_peer_bytes():
            return sum(map(int, re.findall(r"peer_bytes=(\d+)", read_logs())))

        wait_for_status(
            lambda s: s.latest.number >= round_count - 1 and s.update_counts.get("uploading")
        )
        start_cpu_seconds, start_peer_bytes = monitor.measure_cpu_seconds(), count_peer_bytes()
        status = wait_for_status(
            lambda s: s.update_counts.get("accepted", 0) >= KILL_FRACTION * s.site_count
        )
        monitor.measure_cpu_seconds()
        if scenario != "healthy":
            cluster.workers[0].kill()
        output, errors = process.communicate()
        if not output:
            raise SystemExit(errors.decode())
        report = json.loads(output.splitlines()[-1])
        last_round = report["rounds"][-1]
        values = (
            last_round["turnaround_max_seconds"],
            last_round["upload_seconds"],
            monitor.measure_cpu_seconds() - start_cpu_seconds,
            last_round["site_cpu_seconds"],
            last_round["uploaded_bytes"] / report["on_time_site_count"] / 1e6,
            (count_peer_bytes() - start_peer_bytes) / 1e6,
            status.update_counts["accepted"],
            last_round["counted_site_count"],
            len(last_round["missed_sites"]),
            read_logs().count("voiding round"),
            report["verified"],
        )
    print(*(f"{value:.1f}" if isinstance(value, float) else value for value in values))


def compare_designs(arguments, directory):
    for design in DESIGNS:
        build_design(arguments.base_directory, design, directory / design)
    cores = sorted(os.sched_getaffinity(0))
    core_count = len(cores) // len(SCENARIOS)
    print("design scenario", FIELDS)
    for design in DESIGNS * arguments.repeats:
        environment = {**os.environ, "PYTHONPATH": str(directory / design / "src")}
        processes = {}
        for index, scenario in enumerate(SCENARIOS):
            command = [sys.executable, *sys.argv, f"--scenario={scenario}"]
            if arguments.pin:
                own_cores = cores[index * core_count : (index + 1) * core_count]
                command = ["taskset", "-c", ",".join(map(str, own_cores)), *command]
            processes[scenario] = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE)
        for scenario, process in processes.items():
            result = process.communicate()[0].decode().strip() or "failed"
            print(design, scenario, result, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base_directory", type=Path)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--pin", action="store_true", help="A third of the cores per scenario.")
    parser.add_argument("--scenario", choices=SCENARIOS, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="recovery-") as directory:
        if arguments.scenario:
            run_scenario(arguments.workload, arguments.scenario, Path(directory))
        else:
            compare_designs(arguments, Path(directory))


if __name__ == "__main__":
    main()

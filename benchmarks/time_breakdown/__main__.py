"""Run `blockfed simulate` on this machine, and show where the time of each round goes.

    python -m benchmarks.time_breakdown OUTPUT_DIRECTORY tuvara --scale 0.05 --rounds 2 --control

The workload and unknown options go to `blockfed simulate`. The tables are printed and written to
report.md, and the measurements to raw.json. Without a workload, it only formats raw.json again.
Loopback hides the waits for links: see `benchmarks.testbed --trace`, and machines.py for a cluster.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.time_breakdown import build_trace_environment
from benchmarks.time_breakdown.sampling import Sampler, build_perf_command, read_profile
from benchmarks.time_breakdown.tables import format_report
from benchmarks.turnaround import (
    TRIAL_FRACTION,
    measure_floor,
    measure_wire_floor,
    run_json_command,
)

DISCOVERY_SECONDS = 2
MIN_FREE_BYTES = 2 << 30  # of memory and of disk; below it, the simulation is interrupted
SIMULATE_COMMAND = (sys.executable, "-m", "blockfed", "simulate")


def sample_process(process, interval_seconds):
    """Return the sampler of `process` and its descendants once `process` has ended."""
    sampler, discovered_at = Sampler(process.pid), 0
    try:
        while process.poll() is None:
            if time.monotonic() > discovered_at + DISCOVERY_SECONDS:
                sampler.discover_processes()
                discovered_at = time.monotonic()
            sampler.record_samples()
            sample = sampler.machine_samples[-1]
            if min(sample["available_memory_bytes"], sample["free_disk_bytes"]) < MIN_FREE_BYTES:
                print(f"under {MIN_FREE_BYTES} bytes of memory or disk: {sample}", file=sys.stderr)
                break
            time.sleep(interval_seconds)
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGTERM)  # the simulator then deletes its cluster
            process.wait()
    return sampler


def measure_simulation(options, arguments):
    # In memory, so that a busy disk does not block the traced processes.
    with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="time-breakdown-") as directory:
        perf_path = Path(directory, "perf.data")
        environment = os.environ | build_trace_environment(directory)
        prefix = build_perf_command(perf_path) if options.perf else []
        command = [*prefix, *SIMULATE_COMMAND, *arguments, "--json"]
        with (options.output_directory / "simulate.json").open("w") as output:
            process = subprocess.Popen(command, env=environment, stdout=output, process_group=0)
        sampler = sample_process(process, options.sample_seconds)
        events = [
            json.loads(line)
            for path in Path(directory).glob("*.jsonl")
            for line in path.read_text().split("\n")[:-1]
        ]
        return {
            "arguments": arguments,
            "exit_status": process.returncode,
            "core_count": len(os.sched_getaffinity(0)),
            "rounds": [event for event in events if "report" in event],
            "events": [event for event in events if "path" in event],
            "processes": list(sampler.processes.values()),
            "machine": sampler.machine_samples,
            "profile": read_profile(perf_path) if options.perf else [],
            "floor": None,
            "control": None,
        }


def measure_best_floor(report, core_count):
    gigabytes = (report["uploaded_bytes"] + report["downloaded_bytes"]) / 2e9
    with contextlib.redirect_stdout(sys.stderr):
        process_counts = sorted({max(1, core_count // 2), core_count})
        trials = [measure_floor(gigabytes * TRIAL_FRACTION, count) for count in process_counts]
        return measure_wire_floor(report, min(trials, key=lambda trial: trial["wall_seconds"]))


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    switch = {"action": argparse.BooleanOptionalAction}
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--sample-seconds", type=float, default=0.25)
    parser.add_argument("--perf", **switch, default=bool(shutil.which("perf")), help="profile CPUs")
    parser.add_argument("--floor", **switch, default=True, help="measure the wire floor")
    parser.add_argument("--control", action="store_true", help="also run without instrumentation")
    return parser.parse_known_args()


def main():
    options, arguments = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    raw_path = options.output_directory / "raw.json"
    if arguments:
        options.output_directory.mkdir(parents=True, exist_ok=True)
        raw = measure_simulation(options, arguments)
        try:
            if options.floor and raw["rounds"]:
                raw["floor"] = measure_best_floor(raw["rounds"][-1]["report"], raw["core_count"])
            if options.control and raw["exit_status"] == 0:
                raw["control"] = run_json_command(*SIMULATE_COMMAND, *arguments)
        finally:
            raw_path.write_text(json.dumps(raw))
    raw = json.loads(raw_path.read_text())
    report = format_report(raw)
    (options.output_directory / "report.md").write_text(report)
    print(report)
    sys.exit(bool(raw["exit_status"]))


if __name__ == "__main__":
    main()

"""Split the last round of `blockfed simulate` into CPU seconds by role, phase and pass.

Needs `perf`. The arguments go to the simulator:

    round_profile.py tuvara --scale 0.033 --sites 100 --workers 4 --site-processes 4

PROFILED_PRELOAD is the simulator's LD_PRELOAD, because `perf` crashes under `hide_avx512.c`.
"""

import json
import os
import re
import runpy
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import psutil

SAMPLES_PER_SECOND = 499
SAMPLE_LINE = re.compile(r"\s*(\d+)\s+([\d.]+):\s+\w+ (.*) \((.*)\)")
PASS_PATTERNS = {  # the first match of "library symbol" applies
    "kernel copy": r"kernel.*(copy_|rep_movs)",
    "kernel page zeroing": r"kernel.*(clear_page|init_pages|post_alloc_hook)",
    "kernel other": r"kernel",
    "OpenSSL": r"^_rust",
    "libc copy": r"libc.*mem(move|cpy|set)",
    "libc other": r"^libc",
    "XXH3": r"xxhash",
    "BLAKE3": r"blake3",
    "encode": r"^(_lossless|_native).*(encode|quantize|subtract)",
    "decode, fold, norm": r"^(_lossless|_native)|fused_fold",
    "interpreter, other": r"",
}


def classify_process(process):
    command = " ".join(process.cmdline())
    for word in ("site_process", "etcd", "replica", "worker"):
        if word in command:
            return word
    return "other"


def run_simulator(marker_path, arguments):
    """Run the simulator in this process, and write the roles and phases to `marker_path`."""
    from blockfed.simulation import driver, reference

    reference.MAX_EXHAUSTIVE_ROUND_BYTES = 0  # a long verification would close idle connections
    compute_timings = driver.compute_timings

    def record_timings(sites, results, start_at, committed_at):
        timings = compute_timings(sites, results, start_at, committed_at)
        roles = {p.pid: classify_process(p) for p in psutil.Process().children(recursive=True)}
        ends, end_at = {}, start_at
        for phase in ("upload", "commit", "download"):
            ends[phase] = end_at = end_at + timings[f"{phase}_seconds"]
        Path(marker_path).write_text(json.dumps({"roles": roles, "start": start_at, "ends": ends}))
        return timings

    driver.compute_timings = record_timings
    sys.argv = ["blockfed", "simulate", *arguments, "--json"]
    runpy.run_module("blockfed", run_name="__main__")


def print_profile(data_path, markers):
    command = ["perf", "script", "-i", data_path, "-F", "pid,time,ip,sym,dso"]
    symbols, processes = defaultdict(Counter), defaultdict(Counter)
    timeline = defaultdict(Counter)  # busy cores by role and tenth of a second
    for line in subprocess.check_output(command, text=True, errors="replace").splitlines():
        if not (match := SAMPLE_LINE.match(line)) or float(match[2]) < markers["start"]:
            continue
        phase = next((p for p, end in markers["ends"].items() if float(match[2]) < end), None)
        if phase and (role := markers["roles"].get(match[1])):
            symbols[role, phase][f"{Path(match[4]).name} {match[3]}"] += 1 / SAMPLES_PER_SECOND
            processes[role, phase][match[1]] += 1 / SAMPLES_PER_SECOND
            tenth = int(10 * (float(match[2]) - markers["start"]))
            timeline[role][tenth] += 10 / SAMPLES_PER_SECOND
    for role, cores in timeline.items():
        print(f"{role:20}", *(f"{cores[tenth]:.1f}" for tenth in range(max(cores) + 1)))
    columns, seconds = sorted(symbols), Counter()
    for column in columns:
        for location, value in symbols[column].items():
            name = next(n for n, pattern in PASS_PATTERNS.items() if re.search(pattern, location))
            seconds[column, name] += value
            seconds[column, "all"] += value
    print(" " * 20, *(f"{role[:4]} {phase[:4]}" for role, phase in columns))
    for name in [*PASS_PATTERNS, "all"]:
        print(f"{name:20}", *(f"{seconds[column, name]:9.2f}" for column in columns))
    print(f"{'busiest process':20}", *(f"{max(processes[c].values()):9.2f}" for c in columns))
    for column in columns:
        print(column, "; ".join(f"{s[:60]} {t:.2f}" for s, t in symbols[column].most_common(14)))


def profile_command(build_command):
    """`build_command` takes the path to which the command writes its markers."""
    with tempfile.TemporaryDirectory() as directory:
        data_path, marker_path = Path(directory, "perf.data"), Path(directory, "markers.json")
        recorder = ["perf", "record", "-q", "-k", "CLOCK_MONOTONIC", "-e", "cpu-clock", "-N", "-B"]
        recorder += ["-F", str(SAMPLES_PER_SECOND), "-o", data_path, "--"]
        recorder += ["env", f"LD_PRELOAD={os.environ.get('PROFILED_PRELOAD', '')}"]
        subprocess.run([*recorder, *build_command(marker_path)], check=True)
        print_profile(data_path, json.loads(marker_path.read_text()))


if __name__ == "__main__":
    if sys.argv[1] == "--markers":
        run_simulator(sys.argv[2], sys.argv[3:])
    else:
        profile_command(lambda path: [sys.executable, __file__, "--markers", path, *sys.argv[1:]])

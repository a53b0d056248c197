"""Time variants of `tuvara` on this machine against their wire floors and another installation.

A variant's wire floor is the time that bare mutual-TLS sockets need for the bytes that it moved.
Each repeat runs, for each variant in turn, the other installation, this one and the floor. A short
trial first finds the floor's fastest engine and process count. Other options go to
`blockfed simulate`.

    turnaround.py --variants default int4 --baseline ../baseline/.venv/bin/python --scale 0.2
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from blockfed.simulation.population import build_sites
from blockfed.simulation.workload import load_workload

TRIAL_FRACTION = 0.1
FLOOR_FIELDS = ("wall", "upload_wall", "download_wall", "server_cpu", "site_cpu")
ROUND_FIELDS = (
    *("turnaround_p99", "turnaround_max", "upload", "commit", "download"),
    *("server_cpu", "site_cpu"),
)
VARIANT_OPTIONS = {
    "default": (),
    "int4": ("--encoding", "int4"),
    "int8": ("--encoding", "int8"),
    "masked": ("--secure-aggregation",),
    "float32": ("--encoding", "float32"),
    "incompressible": ("--values", "incompressible"),
}
DEFAULT_VARIANTS = ("default", "int4")
COMPARISONS = (("default", "float32"), ("incompressible", "float32"))


def run_json_command(*arguments):
    """Return the object on the last line of the output. A failed verification raises."""
    output = subprocess.check_output([*map(str, arguments), "--json"], text=True)
    return json.loads(output.splitlines()[-1])


def measure_floor(gigabytes, process_count, *options):
    result = run_json_command(
        *(sys.executable, Path(__file__).with_name("transfer_floor.py"), "local"),
        *("--gigabytes", gigabytes, "--concurrency", 1, *options),
        *("--server-processes", process_count, "--site-processes", process_count),
    )
    for variant in result["results"]:
        label = f"floor, {gigabytes:.1f} GB, {variant['engine']}, {process_count} processes"
        print_seconds(label, [variant], FLOOR_FIELDS)
    return result | {"process_count": process_count}


def measure_wire_floor(report, trial):
    """Move the bytes of one round of `report`, with the engine and process count of `trial`."""
    gigabytes = (report["uploaded_bytes"] + report["downloaded_bytes"]) / 2e9  # each way
    floor = measure_floor(gigabytes, trial["process_count"], "--engines", trial["engine"])
    return floor | {"turnaround_p99_seconds": floor["wall_seconds"]}


def measure_rounds(label, python, options):
    report = run_json_command(python, "-m", "blockfed", "simulate", "tuvara", *options)
    label += f", {report['counted_site_count']} sites, {report['uploaded_bytes'] / 1e9:.1f} GB up"
    label += f", {report['downloaded_bytes'] / 1e9:.1f} GB down"
    print_seconds(label, report["rounds"], ROUND_FIELDS)
    return report


def print_seconds(label, results, fields):
    columns = (
        f"{field} " + "/".join(f"{result[f'{field}_seconds']:.1f}" for result in results)
        for field in fields
    )
    print(f"{label}: {', '.join(columns)}", flush=True)


def print_ratios(reports, variant, reference):
    """Compare the runs of each repeat by their medians over the rounds."""
    for field in ("turnaround_p99", "server_cpu"):
        pairs = zip(reports[variant], reports[reference], strict=True)
        ratios = [left[f"{field}_seconds"] / right[f"{field}_seconds"] for left, right in pairs]
        listing = ", ".join(f"{ratio:.2f}" for ratio in ratios)
        median = statistics.median(ratios)
        print(f"{variant} / {reference}, {field}: median {median:.2f} of {listing}")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--baseline", help="the Python interpreter of another installation")
    parser.add_argument("--variants", nargs="+", choices=VARIANT_OPTIONS, default=DEFAULT_VARIANTS)
    options, simulate_options = parser.parse_known_args()
    simulate_options += ["--scale", options.scale]
    sites = build_sites(load_workload("tuvara"))
    gigabytes = options.scale * sum(site.update_bytes for site in sites) / 1e9

    core_count = len(os.sched_getaffinity(0))
    process_counts = sorted({max(1, core_count // 2), core_count})
    trials = [measure_floor(gigabytes * TRIAL_FRACTION, count) for count in process_counts]
    best = min(trials, key=lambda trial: trial["wall_seconds"])
    reports = defaultdict(list)
    for _ in range(options.repeats):
        for variant in options.variants:
            variant_options = [*simulate_options, *VARIANT_OPTIONS[variant]]
            if options.baseline:
                label = f"{variant} baseline"
                reports[label].append(measure_rounds(label, options.baseline, variant_options))
            reports[variant].append(measure_rounds(variant, sys.executable, variant_options))
            reports[f"{variant} wire floor"].append(measure_wire_floor(reports[variant][-1], best))
    comparisons = [
        (variant + left, variant + right)
        for variant in options.variants
        for left, right in (("", " wire floor"), (" baseline", " wire floor"), ("", " baseline"))
    ]
    for variant, reference in (*comparisons, *COMPARISONS):
        if variant in reports and reference in reports:
            print_ratios(reports, variant, reference)


if __name__ == "__main__":
    main()

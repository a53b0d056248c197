"""Measures `tuvara-global` on emulated links against the targets for regions.

    python -m benchmarks.regions --scale 0.05 --workers 12
    python -m benchmarks.regions bytes loss --scale 0.01

Each variant is one verified `blockfed simulate`. The first round opens the connections, so only
the later ones count. M is the model's float32 size. Round trips do not shrink with `--scale`.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import blockfed
from blockfed.simulation.workload import WORKLOAD_DIRECTORY, load_workload

ROOT_MODULE = "server/coordinator/rules/reduction.py"
ONE_ROOT_SOURCE = "\n\ndef select_root(candidates, chunk_index):\n    return candidates[0]\n"


class Variant(NamedTuple):
    local_group_count: int = 0  # if not 0, there is only one region
    mbit_per_second: int = 10_000
    has_many_sites: bool = False
    lost_region: str | None = None
    has_one_root: bool = False


VARIANTS = {
    "one region": Variant(local_group_count=1),
    "10 Gbit/s": Variant(),
    "1 Gbit/s": Variant(mbit_per_second=1000),
    "10x sites": Variant(has_many_sites=True),
    "leader's region lost": Variant(lost_region="leader"),
    "follower's region lost": Variant(lost_region="follower"),
    "one root, 1 Gbit/s": Variant(mbit_per_second=1000, has_one_root=True),
    "one region, 3 groups": Variant(local_group_count=3),
}
# The first variant of each comparison is its baseline.
COMPARISONS = {
    "bytes": ("10 Gbit/s", "10x sites"),
    "turnaround": ("one region", "10 Gbit/s", "1 Gbit/s"),
    "loss": ("10 Gbit/s", "leader's region lost", "follower's region lost"),
    "roots": ("1 Gbit/s", "one root, 1 Gbit/s"),
    "groups": ("one region", "one region, 3 groups"),
}


def format_workload(variant):
    if count := variant.local_group_count:
        return f'extends = "tuvara"\nregions.all = {{ site_share = 1, group_count = {count} }}\n'
    text = (WORKLOAD_DIRECTORY / "tuvara-global.toml").read_text()
    return text.replace("= 10_000", f"= {variant.mbit_per_second}")


def run_variant(variant, arguments, directory):
    """Return the measured rounds, or none if the simulation failed."""
    (directory / "workload.toml").write_text(format_workload(variant))
    options = {
        "--scale": arguments.scale,
        "--sites": arguments.sites * (10 if variant.has_many_sites else 1),
        "--rounds": 3 if variant.lost_region else 2 if variant.has_many_sites else arguments.rounds,
        "--workers": arguments.workers,
        "--site-processes": arguments.site_processes,
        "--lose-region": variant.lost_region,
    }
    environment = dict(os.environ)
    if variant.has_one_root:
        package = shutil.copytree(Path(blockfed.__file__).parent, directory / "blockfed")
        source = (package / ROOT_MODULE).read_text()
        if "def select_root(" not in source:
            raise SystemExit(f"{ROOT_MODULE} must define select_root")
        (package / ROOT_MODULE).write_text(source + ONE_ROOT_SOURCE)
        environment["PYTHONPATH"] = str(directory)
    command = [sys.executable, "-m", "blockfed", "simulate", directory / "workload.toml", "--json"]
    command += [f"{name}={value}" for name, value in options.items() if value]
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE)
    if result.returncode:
        return []
    return json.loads(result.stdout)["rounds"][1 : 2 if variant.lost_region else None]


def format_range(values, unit):
    return f"{statistics.median(values):.2f} {unit} ({min(values):.2f}-{max(values):.2f})"


def get_median_p99(rounds, region):
    """A baseline without `region` yields the p99 of all its sites."""
    return statistics.median(r["regions"].get(region, r)["turnaround_p99_seconds"] for r in rounds)


def describe_loss(report, baseline):
    regions = ", ".join(
        f"{name} {figures['turnaround_p99_seconds'] - get_median_p99(baseline, name):+.1f} s "
        f"resent {figures['resent_bytes'] / 1e6:.0f} MB"
        for name, figures in report["regions"].items()
    )
    return f"{'+'.join(report['lost_regions'])}: {regions}, {report['deferred_site_count']} late"


def describe_rounds(rounds, baseline, model_bytes):
    if not (rounds and baseline):
        return "FAILED"
    if all(report["lost_regions"] for report in rounds):
        return "; ".join(describe_loss(report, baseline) for report in rounds)
    parts = [
        "p99 " + format_range([report["turnaround_p99_seconds"] for report in rounds], "s"),
        f"commit {statistics.median(report['commit_seconds'] for report in rounds):.2f} s",
    ]
    if rounds is not baseline:
        for name in rounds[0]["regions"]:
            ratio = get_median_p99(rounds, name) / get_median_p99(baseline, name)
            parts.append(f"{name} {ratio:.2f}x")
    if rounds[0]["cross_region_bytes"]:
        parts.append(format_range([r["cross_region_bytes"] / model_bytes for r in rounds], "M"))
    return ", ".join(parts)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("comparisons", nargs="*", help=f"default: {' '.join(COMPARISONS)}")
    parser.add_argument("--scale", type=float, default=0.05)
    parser.add_argument("--sites", type=int, default=400)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--site-processes", type=int)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=1, help="of all variants, in turn")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.comparisons) - COMPARISONS.keys():
        parser.error(f"unknown comparisons {sorted(unknown_names)}")
    comparisons = {name: COMPARISONS[name] for name in arguments.comparisons or COMPARISONS}
    rounds = {name: [] for names in comparisons.values() for name in names}
    for name in list(rounds) * arguments.repeats:
        with tempfile.TemporaryDirectory() as directory:
            reports = run_variant(VARIANTS[name], arguments, Path(directory))
        print(json.dumps({"variant": name, "rounds": reports}), flush=True)
        rounds[name] = rounds[name] + reports if reports and rounds[name] is not None else None

    parameter_count = sum(block.parameter_count for block in load_workload("tuvara").blocks)
    model_bytes = 4 * parameter_count * arguments.scale
    print(f"M = {model_bytes / 1e6:.0f} MB, {arguments.sites} sites, {arguments.workers} workers")
    for title, names in comparisons.items():
        print(title)
        for name in names:
            print(f" {name}: {describe_rounds(rounds[name], rounds[names[0]], model_bytes)}")
    return not all(rounds.values())


if __name__ == "__main__":
    sys.exit(main())

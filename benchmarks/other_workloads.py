"""Times the workloads that a faster `tuvara` must not slow down, against another installation.

python -m benchmarks.other_workloads ../baseline/.venv/bin/python small blocks masked day
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

BLOCK_COUNT = 3000
WORKLOADS = {
    "small": "tuvara --scale 0.001",
    "blocks": "{blocks_path} --sites 12 --workers 4 --rounds 2",
    "masked": "tuvara --scale 0.04 --sites 140 --secure-aggregation",
    "day": "tuvara-day --scale 0.01 --sites 200 --round-seconds 30 --rounds 2",
}
FIELDS = ("turnaround_p99", "commit", "download", "server_cpu", "site_cpu")


def run_rounds(python: str, options: list[str]) -> list[dict]:
    """Return the figures of each round. A failed verification raises."""
    command = [python, "-m", "blockfed", "simulate", *options, "--json"]
    return json.loads(subprocess.check_output(command).splitlines()[-1])["rounds"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("baseline", help="the Python interpreter of the other installation")
    parser.add_argument("workloads", nargs="+", choices=WORKLOADS)
    parser.add_argument("--repeats", type=int, default=3)
    arguments, extra_options = parser.parse_known_args()
    blocks = (f'{{name = "block-{i}", parameter_count = 2000}}' for i in range(BLOCK_COUNT))
    lines = []
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "workload.toml")
        path.write_text(f"site_count = 4\nblocks = [{', '.join(blocks)}]\n")
        for name in arguments.workloads:
            options = [*WORKLOADS[name].format(blocks_path=path).split(), *extra_options]
            baseline_rounds, rounds = [], []
            for _ in range(arguments.repeats):
                baseline_rounds += run_rounds(arguments.baseline, options)
                rounds += run_rounds(sys.executable, options)
            lines.append(f"{name}, medians of the baseline and of this installation, s:")
            for field in FIELDS:
                old, new = (
                    statistics.median(result[f"{field}_seconds"] for result in results)
                    for results in (baseline_rounds, rounds)
                )
                lines[-1] += f" {field} {old:.2f}, {new:.2f};"
    print(*lines, sep="\n")


if __name__ == "__main__":
    main()

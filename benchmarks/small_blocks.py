"""Times the commit of rounds in which every site trains thousands of small blocks.

python -m benchmarks.small_blocks --blocks 3000 --sites 4 20
"""

import argparse
import json
import tempfile
from pathlib import Path

from benchmarks.many_sites import run_simulation


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blocks", type=int, default=3000)
    parser.add_argument("--sites", type=int, nargs="+", default=[4, 20])
    arguments = parser.parse_args()
    blocks = (f'{{name = "block-{i}", parameter_count = 256}}' for i in range(arguments.blocks))
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "workload.toml")
        path.write_text(f"site_count = 4\nblocks = [{', '.join(blocks)}]\n")
        for count in arguments.sites:
            report, _ = run_simulation(path, "--sites", count, "--workers", 4)
            seconds = [round(r.commit_seconds or 0, 2) for r in report.rounds]
            print(json.dumps({"sites": count, "commit_seconds": seconds}), flush=True)


if __name__ == "__main__":
    main()

"""Shows that a fault run on real processes reports bugs that are seeded into the servers.

    python benchmarks/fault_seeded_bugs.py [NAME ...]

Each bug is one replacement in a temporary copy of the package.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import blockfed


class Bug(NamedTuple):
    path: str
    correct_text: str
    seeded_text: str
    fault_type: str
    promise: str  # that the checker must report
    options: tuple[str, ...] = ()


BUGS = {
    "fold_drops_parent": Bug(
        "server/worker/shard.py", "command.parents.get(chunk.block)", "None", "kill_sites", "P7"
    ),
    "one_chunk_skips_an_update": Bug(
        "server/worker/shard.py",
        "member for member in command.members if",
        "member for member in command.members[chunk.index == 1 < len(command.members) :] if",
        "kill_sites",
        "P6",
    ),
    "one_vote_commits": Bug(
        "server/coordinator/state/votes.py",
        "len(replicas) // 2 + 1",
        "1",
        "fill_majority_disks",
        "P1",
    ),
    "leader_answers_unconfirmed": Bug(
        "server/coordinator/context.py",
        "not await self.leadership.confirm_leadership(CONFIRMATION_TIMEOUT_SECONDS)",
        "False",
        "partition_leader",
        "P5",
    ),
    "base_counts_twice": Bug(
        "server/coordinator/rules/round.py",
        "base <= last_counted_base",
        "False",
        "kill_sites",
        "P3",
    ),
    "minimum_is_one": Bug(
        "server/coordinator/rules/round.py",
        "if len(block_weights) >= ",
        "if 9 >= ",
        "kill_sites",
        "P4",
    ),
    "rollback_keeps_old_bases": Bug(
        "server/coordinator/rules/round.py",
        "base < state.min_base_version",
        "False",
        "roll_back",
        "P2",
    ),
    "group_counts_twice": Bug(
        "server/worker/reduction.py",
        "for i in sorted(terms))",
        "for i in [*sorted(terms), *sorted(terms)[1:2]])",
        "cut_region_link",
        "P3",
        ("--regions", "--round-seconds=3", "--faults=1"),
    ),
}


def run_with_bug(bug, directory):
    """Return the promises that a run with `bug` reports as violated."""
    package = shutil.copytree(Path(blockfed.__file__).parent, directory / "blockfed")
    text = (package / bug.path).read_text()
    if text.count(bug.correct_text) != 1:
        raise SystemExit(f"{bug.path} must contain {bug.correct_text!r} exactly once")
    (package / bug.path).write_text(text.replace(bug.correct_text, bug.seeded_text))
    command = [sys.executable, "-m", "blockfed.testing.faults", "run", str(directory / "run")]
    result = subprocess.run(
        [*command, "--faults=8", f"--only={bug.fault_type}", *bug.options],
        env={**os.environ, "PYTHONPATH": str(directory)},
        capture_output=True,
        text=True,
    )
    return sorted(set(re.findall(r"^(P\d): ", result.stdout, re.MULTILINE)))


def main():
    missed_count = 0
    for name in sys.argv[1:] or BUGS:
        with tempfile.TemporaryDirectory() as directory:
            promises = run_with_bug(BUGS[name], Path(directory))
        missed_count += BUGS[name].promise not in promises
        print(f"{name}: expected {BUGS[name].promise}, reported {promises}", flush=True)
    raise SystemExit(bool(missed_count))


if __name__ == "__main__":
    main()

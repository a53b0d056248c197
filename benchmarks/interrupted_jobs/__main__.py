"""Runs JOB_COUNT interrupted jobs at each of 12 sites, and checks versions and private files."""

import argparse
import json
import logging
import subprocess
import sys
from pathlib import Path

from safetensors.numpy import save_file

from benchmarks.interrupted_jobs.oracle import (
    BLOCKS,
    JOB_STEP_COUNT,
    SITE_COUNT,
    build_initial_block,
    check_run,
)
from blockfed.testing import LocalCluster

CONFIG = """
name = "interrupted"
blocks = [
    { name = "common", tensors = ["common.*"] },
    { name = "rare", tensors = ["rare.*"], modalities = ["rare"] },
    { name = "held", tensors = ["held.*"], modalities = ["held"] },
    { name = "local", tensors = ["local.*"], private = true },
]
has_table.common = false
modalities.rare = { min_contributors = 4, has_tokens = false }
modalities.held = { min_contributors = 12, has_tokens = false }  # reached in the last round
rounds = { duration_seconds = 1.5, min_contributors = 1, max_staleness = 500, max_norm_ratio = inf }
retention.recent_versions = 2000
"""

parser = argparse.ArgumentParser("python -m benchmarks.interrupted_jobs", description=__doc__)
parser.add_argument("directory", type=Path)
parser.add_argument("job_count", type=int)
parser.add_argument("seed")
parser.add_argument("--fault", choices=["boundary", "restore", "private"], default="")
arguments = parser.parse_args()
directory = arguments.directory.resolve()
for name in ("jobs", "versions"):
    (directory / name).mkdir(parents=True)
config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
config_path.write_text(CONFIG)
step_capacity, tensors = (arguments.job_count + 1) * JOB_STEP_COUNT, {}
for block in BLOCKS:
    tensors |= build_initial_block(block, step_capacity)
save_file(tensors, model_path)
with LocalCluster(config_path, model_path, directory / "cluster", 1, 1) as cluster:
    for index in range(SITE_COUNT):
        cluster.enroll_site(f"site-{index}", ["rare", "held"])
    command = [sys.executable, "-m", f"{__package__}.supervisor", directory]
    command += [str(arguments.job_count), arguments.seed, arguments.fault]
    subprocess.check_call([*command, "interrupted"])
    (operator := cluster.operator).pause_rounds()
    cluster.close_round()
    subprocess.check_call([*command, "last"])
    numbers = range(cluster.close_round() + 1)
    logging.disable(logging.WARNING)  # each export names its untrained blocks
    for number in numbers:
        operator.export_version(directory / "versions" / f"{number:05}.safetensors", number)
    rows = [vars(row) for number in numbers[1:] for row in operator.list_contributions(number)]
    (directory / "contributions.json").write_text(json.dumps(rows, default=str))
sys.exit(not check_run(directory))

"""Checks every value that sites fetch, train and commit under disk stalls and worker kills.

Usage: python -m benchmarks.stalled_disks DIRECTORY SECONDS SEED
"""

import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from safetensors.numpy import save_file

from benchmarks.stalled_disks import sites
from blockfed import Client
from blockfed.testing import LocalCluster

CONFIG = """
name = "stalls"
rounds = { duration_seconds = 3, min_contributors = 1, max_staleness = 8, max_norm_ratio = inf }
retention = { daily_versions = 0 }
blocks = [{ name = "fixed", tensors = ["fixed"] }, { name = "varying", tensors = ["varying"] }]
"""
SITE_KINDS = ("reader", "uploader", "uploader", "continuous", "continuous")

run_directory, seconds = Path(sys.argv[1]).absolute(), float(sys.argv[2])
random.seed(int(sys.argv[3]))
run_directory.mkdir()
config_path, model_path, library_path = (run_directory / x for x in ("config", "model", "stall.so"))
config_path.write_text(CONFIG)
save_file(dict.fromkeys(("fixed", "varying"), sites.INITIAL_VALUES), model_path)
source_path = Path(__file__).with_name("stall.c")
subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
counts, stop_event, processes = Counter(), threading.Event(), []


def inject_stalls(path, generator):
    while not stop_event.wait(generator.uniform(2, 10)):
        path.touch()
        counts["stalls"] += 1
        stop_event.wait(generator.uniform(2, 12))
        path.unlink()


def start_site(cluster, index, kind):
    stall_path = run_directory / f"stall-{index}"
    threading.Thread(
        target=inject_stalls, args=(stall_path, random.Random(random.random()))
    ).start()
    return subprocess.Popen(
        [sys.executable, sites.__file__, kind, cluster.enroll_site(f"site-{index}"), str(seconds)],
        env=os.environ | {"LD_PRELOAD": str(library_path), "STALL_PATH": str(stall_path)},
        stdout=subprocess.PIPE,
        text=True,
    )


with LocalCluster(config_path, model_path, run_directory / "cluster", 1, 3) as cluster:
    try:
        processes += (start_site(cluster, *item) for item in enumerate(SITE_KINDS))
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            time.sleep(random.uniform(2, 8))
            (worker := random.choice(cluster.workers)).kill()
            counts["worker kills"] += 1
            time.sleep(random.uniform(3, 6))
            worker.start()
        stop_event.set()
        for kind, process in zip(SITE_KINDS, processes, strict=True):
            words = process.communicate(timeout=2 * sites.TIMEOUT_SECONDS)[0].split()
            words += [f"ERROR:exit {process.returncode}"] if process.returncode else []
            counts.update(f"{kind} {word}" for word in words)
    finally:
        stop_event.set()
        for process in processes:
            process.kill()
    with Client(cluster.enroll_site("observer")) as client:
        revisions = client.fetch_version(timeout=sites.TIMEOUT_SECONDS).block_revisions
print(dict(counts), f"revisions: {dict(revisions)}")
sys.exit(any("ERROR" in key for key in counts) or not all(revisions.values()))

"""Kills and pauses processes that share one site's directory, and checks every value they see.

    python benchmarks/fault_shared_directory.py [SECONDS] [ENCODING]

Each update adds 127 to every value, so a block always equals its initial values plus 127 times its
revision. Threads keep some versions while later fetches replace the cache's files.
"""

import contextlib
import multiprocessing
import os
import random
import signal
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from blockfed import Client, UpdateRefusedError
from blockfed.testing import LocalCluster

CONFIG = """
name = "shared"
blocks = [{{ name = "a", tensors = ["a"] }}, {{ name = "b", tensors = ["b"] }}]
rounds = {{ duration_seconds = 1, min_contributors = 1, max_staleness = 2 }}
encodings = {{ upload = "{encoding}", download = "{encoding}" }}
retention = {{ daily_versions = 0 }}
"""
# Enough values for transfers on threads. Below 1,024, a stale update's rounding error would remain.
INITIAL_VALUES = np.arange(1024, 4_300_000, dtype=np.float32)
INCREMENT = 127  # exact in int8
PROCESS_COUNT, THREAD_COUNT = 3, 2
TIMEOUT_SECONDS = 60


def check_version(version):
    for name, revision in version.block_revisions.items():
        error = np.abs(version.tensors[name] - (INITIAL_VALUES + INCREMENT * revision)).max()
        if error != 0:
            raise AssertionError(f"block {name} of version {version.number} is off by {error}")


def run_round(client, kept_versions):
    """Return the name of the round's result."""
    with contextlib.suppress(TimeoutError):  # a cancelled fetch must not affect the next one
        client.fetch_version(timeout=random.uniform(0, 0.05))
    version = client.fetch_version(timeout=TIMEOUT_SECONDS)
    for kept_version in (version, *kept_versions):
        check_version(kept_version)
    kept_versions[:] = random.choice([[], [], [version], kept_versions])
    base, name = random.choice([version, *kept_versions]), random.choice("aab")
    tensors = {name: base.tensors[name] + INCREMENT}
    try:
        client.submit_update(base, tensors, {name: 1}, timeout=TIMEOUT_SECONDS).wait(
            TIMEOUT_SECONDS
        )
    except UpdateRefusedError as error:
        return str(error.reason)
    return "committed"


def run_thread(client, log_path):
    kept_versions = []
    while True:
        try:
            result = run_round(client, kept_versions)
        except Exception as error:
            traceback.print_exc()
            result = f"ERROR {type(error).__name__}"
        with log_path.open("a") as log:
            log.write(result + "\n")


def run_process(site_directory, log_path):
    client = Client(site_directory)
    for _ in range(THREAD_COUNT - 1):
        threading.Thread(target=run_thread, args=(client, log_path), daemon=True).start()
    run_thread(client, log_path)


def inject_faults(site_directory, log_path, seconds):
    def start_process():
        process = multiprocessing.get_context("spawn").Process(
            target=run_process, args=(site_directory, log_path), daemon=True
        )
        process.start()
        return process

    counts, deadline = Counter(), time.monotonic() + seconds
    processes = [start_process() for _ in range(PROCESS_COUNT)]
    while time.monotonic() < deadline:
        time.sleep(random.uniform(0, 2))
        counts.update(f"ERROR exit {p.exitcode}" for p in processes if p.exitcode is not None)
        process = processes.pop(random.randrange(PROCESS_COUNT))
        fault = random.choice(["kill", "pause", "pause"])
        if fault == "pause" and process.is_alive():
            os.kill(process.pid, signal.SIGSTOP)
            time.sleep(random.uniform(0, 2))
            os.kill(process.pid, signal.SIGCONT)
        else:
            process.kill()
            process = start_process()
        processes.append(process)
        counts[fault] += 1
    for process in processes:
        process.kill()
        process.join()
    return counts


def main(seconds=120, encoding="float32"):
    with tempfile.TemporaryDirectory() as name:
        config_path, model_path, log_path = (Path(name, n) for n in ("config", "model", "log"))
        config_path.write_text(CONFIG.format(encoding=encoding))
        save_file(dict.fromkeys("ab", INITIAL_VALUES), model_path)
        with LocalCluster(config_path, model_path, Path(name, "cluster"), 1, 2) as cluster:
            counts = inject_faults(cluster.enroll_site("site"), log_path, float(seconds))
        counts += Counter(log_path.read_text().splitlines())
    print(dict(counts))
    raise SystemExit(not counts["committed"] or any(key.startswith("ERROR") for key in counts))


if __name__ == "__main__":
    main(*sys.argv[1:])

"""Times federated averaging on Flower, NVIDIA FLARE and blockfed, alternately. Needs Linux."""

import argparse
import collections
import contextlib
import functools
import json
import math
import os
import signal
import statistics
import sys
import tempfile
from pathlib import Path

import workload
from blockfed_run import run_clients, run_simulated_sites
from flower_run import run_flower
from harness import BenchmarkError, Run
from nvflare_run import run_nvflare
from peer_environment import REQUIREMENTS, install_peer

SYSTEMS = {
    "flower": run_flower,
    "blockfed-simulated": run_simulated_sites,
    "nvflare": run_nvflare,
    "blockfed-clients": run_clients,
    "blockfed-clients-tmpfs": functools.partial(run_clients, site_filesystem="/dev/shm"),
}


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--alternations", type=int, default=3, help="runs of each system")
    parser.add_argument("--rounds", type=int, default=3, help="timed ones, after one warm-up")
    parser.add_argument("--sites", type=int, default=32)
    parser.add_argument("--parameters", type=int, default=60_000_000)
    parser.add_argument("--server-core-count", type=int, default=4, help="sites get the others")
    parser.add_argument("--memory-limit-gb", type=float, default=math.inf, help="on the total RSS")
    arguments = parser.parse_args()
    if min(arguments.alternations, arguments.rounds) < 1 or arguments.sites < 2:
        parser.error("--alternations and --rounds must be at least 1, and --sites at least 2")
    if arguments.parameters <= 0 or arguments.parameters % workload.TENSOR_COUNT:
        parser.error(f"--parameters must be a positive multiple of {workload.TENSOR_COUNT}")
    if not 0 < arguments.server_core_count < (core_count := len(os.sched_getaffinity(0))):
        parser.error(f"--server-core-count must be between 1 and {core_count - 1}")
    return arguments


def measure_system(name, arguments, server_cores, site_cores):
    os.sync()  # the previous run's dirty pages must not delay this one
    with tempfile.TemporaryDirectory(prefix="peers-") as directory:
        settings = workload.Settings(
            arguments.sites, arguments.parameters, arguments.rounds + 1, f"{directory}/events.jsonl"
        )
        run = Run(settings, Path(directory), server_cores, site_cores, arguments.memory_limit_gb)
        with contextlib.closing(run):
            return SYSTEMS[name](run)


def print_summary(results):
    """Print each figure's median and range over all timed rounds of each system."""
    for name, figures in results.items():
        print(name)
        for figure, values in figures.items():
            print(f"  {figure:28} {statistics.median(values):6.2f} ({min(values)}-{max(values)})")


def main():
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for name in REQUIREMENTS.keys() & arguments.systems:
        install_peer(name)
    cores = sorted(os.sched_getaffinity(0))
    server_cores = cores[: arguments.server_core_count]
    site_cores = cores[arguments.server_core_count :]
    os.sched_setaffinity(0, site_cores)
    results = {name: collections.defaultdict(list) for name in arguments.systems}
    for name in arguments.systems * arguments.alternations:
        try:
            figures = measure_system(name, arguments, server_cores, site_cores)
        except BenchmarkError as error:
            sys.exit(f"{name}: {error}")
        print(json.dumps({"system": name, **figures}), flush=True)
        for figure, values in figures.items():
            results[name][figure] += values
    print_summary(results)


if __name__ == "__main__":
    main()

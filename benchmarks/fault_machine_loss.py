"""Measures the time that the loss of one machine at peak adds to a round.

    python benchmarks/fault_machine_loss.py --repeats 10
    taskset -c 0,1 python benchmarks/fault_machine_loss.py --overload-minutes 60

All sites upload at once. When a random 20-70% of them are accepted, those go offline and one node
fails until the round has committed. Healthy rounds alternate with the faults. The history checker
then confirms from the values that every site was counted.

With `--overload-minutes`, no node fails, but three busy processes compete for each core. The run
fails if a worker is suspended or lost, or if the leader changes.
"""

import argparse
import os
import random
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from blockfed.testing import LocalCluster
from blockfed.testing.faults.plan import Plan, RunDirectory
from blockfed.testing.faults.site import RecordingSite
from blockfed.testing.history import Probe
from blockfed.testing.history.events import Outcome
from blockfed.testing.record import read_events

# "kill" closes the node's sockets. "pause" is silent, like a machine that loses power.
FAULTS = [
    (action, role) for role in ("worker", "leader") for action in ("kill", "pause", "partition")
] + [("pause", "follower"), ("pause", "leader+worker")]
BUSY_PROCESSES_PER_CORE = 3
FALSE_ALARMS = ("is suspended for", " is lost: ", "leading epoch")


def run_round(cluster, sites, generator, action=None, role=""):
    """Return the seconds until every site that stays online holds the next version."""

    def prepare_update(site, example_count):
        base, blocks = site.fetch_version(), site.plan.probe.get_permitted_blocks(site.name)
        return site.create_update(base, dict.fromkeys(blocks, example_count)), base

    def map_sites(function, *arguments):
        with ThreadPoolExecutor(len(sites)) as executor:
            return list(executor.map(function, sites, *arguments))

    counts = [generator.randint(20, 500) for _ in sites]
    updates, bases = zip(*map_sites(prepare_update, counts), strict=True)
    nodes_by_role = {"leader": cluster.get_leader(), "worker": generator.choice(cluster.workers)}
    nodes_by_role["follower"] = generator.choice(
        [node for node in cluster.replicas if node is not nodes_by_role["leader"]]
    )
    nodes = [nodes_by_role[name] for name in role.split("+") if name]
    offline_count = int(generator.uniform(0.2, 0.7) * len(sites))
    offline_sites, lock = [], threading.Lock()

    def run_site(site, update, base):
        submission = site.submit_update(update, base)
        with lock:
            is_offline = len(offline_sites) < offline_count
            offline_sites.extend([site] * is_offline)
            if action and is_offline and len(offline_sites) == offline_count:
                for node in nodes:
                    cluster.partition([node]) if action == "partition" else getattr(node, action)()
        if is_offline:
            site.client.close()
        else:
            site.wait_for_outcome(update, submission)
            site.fetch_version(after=base.number, site_blocks_only=True)

    started_at = time.monotonic()
    map_sites(run_site, updates, bases)
    seconds = time.monotonic() - started_at

    cluster.heal()
    for node in nodes:
        node.kill()  # a new process is not suspended
        node.start()
    if action:
        cluster.wait_until_ready()
        while not all(
            r and r.is_caught_up for r in cluster.operator.get_status().replicas.values()
        ):
            time.sleep(0.1)
    map_sites(lambda site, update: site in offline_sites and site.resume_update(update), updates)
    return seconds


def run_overloaded_rounds(cluster, sites, generator, seconds):
    """Return how often the replicas have logged each false alarm, and each suspicion."""

    def count_messages():
        log = "".join(node.read_log() for node in cluster.replicas)
        return {text: log.count(text) for text in (*FALSE_ALARMS, "is a suspect")}

    initial_counts, deadline = count_messages(), time.monotonic() + seconds
    with ExitStack() as stack:
        for _ in range(BUSY_PROCESSES_PER_CORE * len(os.sched_getaffinity(0))):
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while 1: pass"]))
            stack.callback(process.kill)
        while time.monotonic() < deadline:
            print(f"overloaded: {run_round(cluster, sites, generator):.1f} s", flush=True)
    return {text: count - initial_counts[text] for text, count in count_messages().items()}


def run_cluster(arguments, seed):
    """Return the rounds' seconds by fault, the number of counted updates, and any errors."""
    probe = Probe(site_count=arguments.sites, chunk_bytes=1 << 19, chunk_count=2)
    generator, durations = random.Random(seed), defaultdict(list)
    with ExitStack() as stack:
        run = RunDirectory(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        plan = Plan(probe=probe, round_seconds=600, retained_version_count=4)
        # The budget admits about eight updates at a time, so uploads are in flight at the fault.
        run.write_plan(plan, rounds={"close_when_complete": True})
        cluster = stack.enter_context(
            LocalCluster(run.config_path, run.model_path, run.path, staging_memory_bytes=8 << 20)
        )
        sites = []
        for name in probe.site_names:
            cluster.enroll_site(name, probe.get_modalities(name))
            sites.append(stack.enter_context(RecordingSite(run, name, is_observer=not sites)))
        run_round(cluster, sites, generator)  # the first round includes the sites' start
        errors = []
        if seconds := 60 * arguments.overload_minutes:
            print(counts := run_overloaded_rounds(cluster, sites, generator, seconds))
            errors += [text for text in FALSE_ALARMS if counts[text]]
        else:
            for fault in [(), *FAULTS] * arguments.repeats:
                durations[fault].append(run_round(cluster, sites, generator, *fault))
                print(f"{' '.join(fault) or 'healthy'}: {durations[fault][-1]:.1f} s", flush=True)
        expected_count = sites[0].fetch_version().number * len(sites)
        outcomes = [e for e in read_events(run.record_directory) if isinstance(e, Outcome)]
        errors += map(str, run.check_record())
    counted_count = sum(bool(outcome.counted_blocks) for outcome in outcomes)
    if counted_count != expected_count:
        errors.append(f"{counted_count} of {expected_count} updates were counted")
    return durations, counted_count, errors


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=10)
    parser.add_argument("--clusters", type=int, default=1, help="independent concurrent clusters")
    parser.add_argument("--sites", type=int, default=24)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--overload-minutes", type=float, default=0)
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.clusters)
    with ProcessPoolExecutor(arguments.clusters) as executor:
        results = executor.map(partial(run_cluster, arguments), seeds)
        durations, counted_counts, errors = zip(*results, strict=True)
    if not arguments.overload_minutes:
        merged = {
            fault: sorted(s for run in durations for s in run[fault]) for fault in durations[0]
        }
        healthy_seconds = statistics.median(merged[()])
        print(f"\nhealthy round: median {healthy_seconds:.1f} s; added seconds: median, then all")
        for fault, values in merged.items():
            median = statistics.median(values) - healthy_seconds
            added = " ".join(f"{value - healthy_seconds:.1f}" for value in values)
            print(f"{' '.join(fault) or 'healthy':22}{median:.1f}: {added}")
    print(f"{sum(counted_counts)} updates counted; errors: {errors}")
    raise SystemExit(any(errors))


if __name__ == "__main__":
    main()

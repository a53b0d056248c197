"""The wall time until the reference task's pathology AUC is 0.88, with real sites of either loop.

    python -m benchmarks.learning.time_to_auc {continuous,fixed} [SEED] [ROUND_SECONDS]

The 14 pathology sites and 50 others have the links of on-time sites of `tuvara-day`, scaled so that
a transfer takes the same share of a round. A step takes a twentieth of a round in both loops. A
fixed-work site takes 8 steps in a round, as `tuvara-day`'s sites train for 40% of it.
Fewer printed steps than that mean that the machine needs longer rounds.
"""

import copy
import multiprocessing
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import torch

from benchmarks.learning.slow_sites import create_step_function, select_sites
from benchmarks.site_links import set_client_link
from blockfed import Client
from blockfed.demo.evaluation import evaluate_version, get_pathology_auc
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.generator import FULL_SITE_COUNT
from blockfed.demo.on_cluster import start_cluster
from blockfed.demo.schedule import RARE_MODALITY, Schedule
from blockfed.demo.training import BATCH_SIZE, SiteTrainer
from blockfed.simulation.links import Link
from blockfed.simulation.population import build_sites
from blockfed.simulation.workload import load_workload
from blockfed.torch import join_continuously, join_federation

TARGET_AUC = 0.88
STEPS_PER_ROUND = 20
FIXED_STEP_COUNT = 8
MAX_ROUND_COUNT = 40
PROCESS_COUNT = 8


def run_continuous_loop(model, directory, counts, train_step):
    with join_continuously(model, directory, counts) as site:
        while True:
            train_step()
            site.finish_step(example_count=BATCH_SIZE)


def run_fixed_loop(model, directory, counts, train_step):
    for training_round in join_federation(model, directory):
        for _ in range(FIXED_STEP_COUNT):
            train_step()
        training_round.submit(counts)


LOOPS = {"continuous": run_continuous_loop, "fixed": run_fixed_loop}


def set_scaled_link(federation, site, plans, round_seconds):
    is_rare = RARE_MODALITY in site.modalities
    plans = [p for p in plans if p.is_on_time and (RARE_MODALITY in p.modalities) == is_rare]
    peers = [s.index for s in federation.sites if (RARE_MODALITY in s.modalities) == is_rare]
    plan = plans[peers.index(site.index) % len(plans)]
    update_bytes = sum(
        federation.initial_tensors[name].nbytes
        for block in federation.get_site_blocks(site)
        for name in federation.tensor_names_by_block[block.name]
    )
    time_factor = round_seconds / 600
    rate = plan.link.bytes_per_second * update_bytes / plan.update_bytes / time_factor
    set_client_link(Link(rate, plan.link.round_trip_seconds * time_factor), update_bytes // 4)


def run_sites(loop, federation, directories, round_seconds, barrier):
    """Train the sites that have a directory, until the process is killed."""
    torch.set_num_threads(1)
    plans = build_sites(load_workload("tuvara-day"))

    def run_site(site):
        model = copy.deepcopy(federation.model)
        train_step = create_step_function(federation, site, model, round_seconds / STEPS_PER_ROUND)
        counts = dict.fromkeys(site.modalities, len(site.training_examples))
        set_scaled_link(federation, site, plans, round_seconds)
        barrier.wait()  # until every site is ready
        barrier.wait()  # until a round starts
        LOOPS[loop](model, directories[site.name], counts, train_step)

    executor = ThreadPoolExecutor(len(directories))
    futures = [executor.submit(run_site, s) for s in federation.sites if s.name in directories]
    traceback.print_exception(next(as_completed(futures)).exception())


def measure_time(federation, cluster, barrier):
    """Return the seconds until a version reaches `TARGET_AUC`, or None."""
    trainer = SiteTrainer(federation)
    with Client(cluster.enroll_site("reader")) as client:
        barrier.wait()
        first_number = cluster.close_round()
        barrier.wait()
        started_at = time.monotonic()
        for number in range(first_number, first_number + MAX_ROUND_COUNT):
            version = client.wait_for_version(number)
            seconds = time.monotonic() - started_at
            auc = get_pathology_auc(evaluate_version(trainer, version.tensors))
            updates = cluster.operator.get_record(version.number).ledger.updates
            step_count = sum(update.step_count or 0 for update in updates)
            print(
                f"{seconds:6.1f} s: {len(updates)} updates with {step_count} steps, AUC {auc:.3f}",
                flush=True,
            )
            if auc >= TARGET_AUC:
                return seconds
    return None


def main(loop, seed=0, round_seconds=30):
    round_seconds = float(round_seconds)
    federation = create_reference_federation(int(seed), FULL_SITE_COUNT, Schedule(1))
    sites = select_sites(federation)
    rounds = {"duration_seconds": round_seconds, "min_table_examples": 0}
    federation = replace(federation, sites=sites, config_tables={"rounds": rounds})
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(len(sites) + 1, timeout=300)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(start_cluster(federation, directory))
        for index in range(PROCESS_COUNT):
            own_sites = sites[index::PROCESS_COUNT]
            directories = {s.name: cluster.enroll_site(s.name, s.modalities) for s in own_sites}
            arguments = loop, federation, directories, round_seconds, barrier
            process = context.Process(target=run_sites, args=arguments)
            process.start()
            stack.callback(process.kill)
        seconds = measure_time(federation, cluster, barrier)
    result = f"after {seconds:.0f} s" if seconds else f"not within {MAX_ROUND_COUNT} rounds"
    print(f"{loop} loop, seed {seed}: pathology AUC {TARGET_AUC} {result}")


if __name__ == "__main__":
    main(*sys.argv[1:])

"""The reference task with slow pathology sites, which all run `join_continuously` on a cluster.

    python -m benchmarks.learning.slow_sites [SEED] [ROUND_COUNT] [MAX_LOCAL_EPOCHS]

K is 5, and rounds of 3 s close at their deadlines. The 14 pathology sites take 4 to 7 steps in a
round, and 50 others take at most 20. The result is the mean AUC of the last three versions.
"""

import copy
import multiprocessing
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from statistics import fmean

import numpy as np
import torch
from safetensors.numpy import load_file

from blockfed import Client
from blockfed.demo.evaluation import evaluate_version, get_common_auc, get_pathology_auc
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.generator import FULL_SITE_COUNT
from blockfed.demo.on_cluster import start_cluster
from blockfed.demo.schedule import RARE_MODALITY, Schedule
from blockfed.demo.training import BATCH_SIZE, SiteTrainer, compute_loss
from blockfed.torch import join_continuously

ROUND_SECONDS = 3
PROCESS_COUNT = 16  # with 16 sites on one interpreter lock, most updates miss their round
COMMON_SITE_COUNT = 50


def select_sites(federation):
    sites = sorted(federation.sites, key=lambda site: RARE_MODALITY not in site.modalities)
    return sites[: sum(RARE_MODALITY in site.modalities for site in sites) + COMMON_SITE_COUNT]


def create_step_function(federation, site, model, step_seconds, rng=None):
    """Return a function that trains `model` on one batch, and takes at least `step_seconds`."""
    examples = site.training_examples
    optimizer = federation.create_optimizer(list(model.parameters()))
    rng = rng or np.random.default_rng([federation.seed, site.index])

    def train_step():
        ends_at = time.monotonic() + step_seconds
        rows = rng.integers(len(examples), size=BATCH_SIZE)
        inputs = {name: torch.tensor(values[rows]) for name, values in examples.inputs.items()}
        labels = {name: torch.tensor(values[rows]) for name, values in examples.labels.items()}
        optimizer.zero_grad()
        compute_loss(model, {}, inputs, labels).backward()
        optimizer.step()
        time.sleep(max(ends_at - time.monotonic(), 0))

    return train_step


def run_site(federation, site, directory, round_count):
    model = copy.deepcopy(federation.model)
    rng = np.random.default_rng([federation.seed, site.index])
    step_seconds = rng.uniform(80, 140) if RARE_MODALITY in site.modalities else 30
    step_seconds *= ROUND_SECONDS / 600
    train_step = create_step_function(federation, site, model, step_seconds, rng)
    counts = dict.fromkeys(site.modalities, len(site.training_examples))
    with join_continuously(model, directory, counts) as member:
        last_version = member.base_version + round_count
        while member.base_version < last_version:
            train_step()
            member.finish_step(example_count=BATCH_SIZE)
    return last_version


def run_sites(federation, directories, round_count):
    torch.set_num_threads(1)
    with ThreadPoolExecutor(len(federation.sites)) as executor:
        futures = [
            executor.submit(run_site, federation, site, directories[site.name], round_count)
            for site in federation.sites
        ]
        return min(future.result() for future in futures)


def main(seed=0, round_count=60, max_local_epochs=1):
    federation = create_reference_federation(int(seed), FULL_SITE_COUNT, Schedule(1))
    sites = select_sites(federation)
    rounds = {"duration_seconds": ROUND_SECONDS, "min_contributors": 5, "min_table_examples": 0}
    tables = {"rounds": rounds, "training": {"max_local_epochs": float(max_local_epochs)}}
    federation = replace(federation, sites=sites, config_tables=tables)
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(federation, Path(directory)) as cluster,
        multiprocessing.get_context("spawn").Pool(PROCESS_COUNT) as pool,
    ):
        directories = {site.name: cluster.enroll_site(site.name, site.modalities) for site in sites}
        arguments = [
            (replace(federation, sites=sites[index::PROCESS_COUNT]), directories, int(round_count))
            for index in range(PROCESS_COUNT)
        ]
        last_version = min(pool.starmap(run_sites, arguments))
        trainer = SiteTrainer(federation)
        for site in sites:
            if (path := directories[site.name] / "private.safetensors").exists():
                trainer._private_tensors[site.index] = load_file(path)
        with Client(cluster.enroll_site("reader")) as client:
            versions = [client.fetch_version(last_version - age) for age in (2, 1, 0)]
    aucs = [evaluate_version(trainer, version.tensors) for version in versions]
    print(
        f"seed {seed}: pathology AUC {fmean(map(get_pathology_auc, aucs)):.3f}, other tasks "
        f"{fmean(map(get_common_auc, aucs)):.3f}; the pathology encoder advanced "
        f"{versions[-1].block_revisions['encoder.pathology']} times in {last_version} versions"
    )


if __name__ == "__main__":
    main(*sys.argv[1:])

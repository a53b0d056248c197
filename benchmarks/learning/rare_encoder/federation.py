"""One federation of continuous sites on a local cluster.

Each site has a step budget for a round, and a round closes once all sites are accepted. The
results therefore do not depend on the machine's speed.
"""

import re
import tempfile
import threading
import time
from concurrent.futures import FIRST_EXCEPTION, as_completed, wait
from pathlib import Path

import numpy as np
import torch
from safetensors.torch import load_file

from benchmarks.learning.rare_encoder.data import COMMON, RARE, RARE_SITE_COUNT, pool_sites
from benchmarks.learning.rare_encoder.training import BATCH_SIZE, Trainer, compute_accuracy
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, write_initial_model
from blockfed.torch.background import run_in_background

MEDIAN_SITE_SIZE = 200
SNAPSHOT_SHARE = 0.85  # of a round's steps precede the snapshot
IDLE_SECONDS = 0.5

training_lock = threading.Lock()  # threads that train at once waste half of the CPU time on the GIL


def run_site(trainer, validation, site_directory, step_budget, options):
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    model, counts = trainer.model, trainer.example_counts

    def evaluate_version(site):
        for name, (_, labels) in validation.items():
            accuracy = compute_accuracy(model, validation, name)
            site.report_evaluation({f"{name}_accuracy": accuracy}, len(labels))

    steps_per_round = round(SNAPSHOT_SHARE * step_budget)
    with (
        join_continuously(
            model,
            site_directory,
            counts,
            steps_per_round=steps_per_round,
            on_version=evaluate_version,
        ) as site,
        training_lock,
    ):
        step_counts = [0] * options.rounds
        while site.base_version < options.rounds:
            skipped_blocks = () if options.no_skipping else site.limited_blocks
            modalities = [name for name in counts if f"encoders.{name}" not in skipped_blocks]
            if modalities and step_counts[site.base_version] < step_budget:
                step_counts[site.base_version] += 1
                model.train()
                trainer.train_step(modalities)
                site.finish_step(example_count=dict.fromkeys(modalities, trainer.batch_size))
            else:
                training_lock.release()
                time.sleep(IDLE_SECONDS)
                training_lock.acquire()
                site.finish_step(example_count=0)


def write_configuration(model, directory, options):
    """Write the draft, with each block's modality."""
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    write_initial_model(model, model_path, config_path)
    text = config_path.read_text()
    text = re.sub(r'name = "\w+\.(\w+)"', r'\g<0>\nmodalities = ["\1"]', text)
    if options.max_local_epochs:
        text = re.sub(r"(?m)^(max_local_epochs =).*", rf"\1 {options.max_local_epochs}", text)
    if options.batch_statistics:
        text = re.sub(r"(?m)^frozen_statistics.*", "", text)
    if options.momentum:
        keys = f'optimizer = "nesterov"\nmomentum = {options.momentum}'
        text = text.replace("[[blocks]]", f"[[blocks]]\n{keys}")
    text += "\n[rounds]\nclose_when_complete = true\nduration_seconds = 3600\n"
    config_path.write_text(f"{text}[cluster]\nbatch_delay_seconds = 0.1\n")
    return config_path, model_path


def train_federation(model, sites, seed, epoch_count, options):
    """Return the test accuracies of the exported best and last versions."""
    speeds = [*np.random.default_rng([seed, 1]).permutation(np.geomspace(0.25, 4, RARE_SITE_COUNT))]
    speeds += [1] * (len(sites) - RARE_SITE_COUNT)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        paths = write_configuration(model, directory, options)
        with LocalCluster(*paths, directory / "cluster", 1, 1, partitionable=False) as cluster:
            arguments = [
                (
                    Trainer(model, site.training, [seed, index]),
                    site.validation,
                    cluster.enroll_site(f"site-{index}", list(site.training)),
                    round(speed * epoch_count * MEDIAN_SITE_SIZE / BATCH_SIZE),
                )
                for index, (site, speed) in enumerate(zip(sites, speeds, strict=True))
            ]
            futures = [run_in_background(lambda a=a: run_site(*a, options)) for a in arguments]
            wait(futures, options.max_seconds, FIRST_EXCEPTION)
            options.rounds = min(options.rounds, cluster.operator.get_status().latest.number + 1)
            for future in as_completed(futures):
                future.result()
            return evaluate_exports(model, pool_sites(sites).test, cluster, options.rounds)


def evaluate_exports(model, test, cluster, last_number):
    operator, path = cluster.operator, cluster.directory / "export.safetensors"
    metric = f"{RARE}_accuracy"
    means = [operator.get_evaluation(n)[metric].mean for n in range(10, last_number + 1, 10)]
    best_number = operator.find_best_version(metric)
    result = {"best_version": best_number, "last_version": last_number}
    result["validation"] = [round(mean, 3) for mean in means]
    for label, number in (("best", best_number), ("last", last_number)):
        path.unlink(missing_ok=True)
        operator.export_version(path, number)
        model.load_state_dict(load_file(path))
        result |= {f"{label}_{key}": compute_accuracy(model, test, key) for key in (RARE, COMMON)}
    return result

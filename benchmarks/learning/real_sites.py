"""Runs the reference task's 14 pathology sites and 50 others, each with its own PyTorch loop."""

import copy
import logging
import multiprocessing
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path

import numpy as np
import torch

from blockfed import Client
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.generator import FULL_SITE_COUNT
from blockfed.demo.on_cluster import start_cluster
from blockfed.demo.schedule import RARE_MODALITY, Schedule
from blockfed.demo.training import BATCH_SIZE, compute_loss
from blockfed.torch import join_continuously, record_batch

PROCESS_COUNT = 16  # with 16 sites on one interpreter lock, most updates miss their round
COMMON_SITE_COUNT = 50


class SiteLoop:
    """One site's module, whose steps take at least `step_seconds`."""

    def __init__(self, federation, site, step_seconds):
        self.model = copy.deepcopy(federation.model)
        self.example_counts = dict.fromkeys(site.modalities, len(site.training_examples))
        self.has_joined = False
        self._examples, self._step_seconds = site.training_examples, step_seconds
        self._optimizer = federation.create_optimizer(list(self.model.parameters()))
        self._rng = np.random.default_rng([federation.seed, site.index])

    def train_step(self):
        ends_at, examples = time.monotonic() + self._step_seconds, self._examples
        rows = self._rng.integers(len(examples), size=BATCH_SIZE)
        inputs = {name: torch.tensor(values[rows]) for name, values in examples.inputs.items()}
        labels = {name: torch.tensor(values[rows]) for name, values in examples.labels.items()}
        record_batch(self.model, inputs)
        self._optimizer.zero_grad()
        compute_loss(self.model, {}, inputs, labels).backward()
        self._optimizer.step()
        time.sleep(max(ends_at - time.monotonic(), 0))

    def run_forever(self, directory):
        with join_continuously(self.model, directory, self.example_counts) as site:
            self.has_joined = True
            while True:
                self.train_step()
                site.finish_step(example_count=BATCH_SIZE)


def create_federation(seed, max_local_epochs, **rounds):
    federation = create_reference_federation(seed, FULL_SITE_COUNT, Schedule(1))
    sites = sorted(federation.sites, key=lambda site: RARE_MODALITY not in site.modalities)
    sites = sites[: sum(RARE_MODALITY in site.modalities for site in sites) + COMMON_SITE_COUNT]
    tables = {"rounds": rounds | {"min_table_examples": 0}}
    if max_local_epochs:
        tables["training"] = {"max_local_epochs": max_local_epochs}
    return replace(federation, sites=sites, config_tables=tables)


def run_sites(federation, directories, create_loop, barrier):
    """Train the sites that have a directory, until the process is killed or one of them fails."""
    logging.getLogger("blockfed.torch.loops.limits").setLevel(logging.ERROR)
    torch.set_num_threads(1)

    def run_site(site):
        loop = create_loop(federation, site)
        barrier.wait()  # until every site is ready
        barrier.wait()  # until a round starts
        loop.run_forever(directories[site.name])

    executor = ThreadPoolExecutor(len(directories))
    futures = [executor.submit(run_site, s) for s in federation.sites if s.name in directories]
    traceback.print_exception(next(as_completed(futures)).exception())
    barrier.abort()


@contextmanager
def start_federation(federation, create_loop):
    """Yield the site directories by name, and an iterator of each new version with its ledger.

    Each site's thread calls `create_loop(federation, site)`. All sites join as a round starts.
    """
    context, sites = multiprocessing.get_context("spawn"), federation.sites
    barrier = context.Barrier(len(sites) + 1, timeout=300)

    def read_versions(number):
        while not barrier.broken:
            number += 1
            client.wait_for_version(number - 1)
            yield client.fetch_version(number), cluster.operator.get_record(number).ledger
        raise RuntimeError("a site failed; its traceback is above")

    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(start_cluster(federation, directory))
        client = stack.enter_context(Client(cluster.enroll_site("reader")))
        directories = {site.name: cluster.enroll_site(site.name, site.modalities) for site in sites}
        for index in range(PROCESS_COUNT):
            own_directories = {s.name: directories[s.name] for s in sites[index::PROCESS_COUNT]}
            arguments = federation, own_directories, create_loop, barrier
            process = context.Process(target=run_sites, args=arguments)
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        barrier.wait()
        first_number = cluster.close_round()
        barrier.wait()
        yield directories, read_versions(first_number)

"""One site's process, with either loop. Time is a budget of steps for each round."""

import logging
import time
from collections import Counter
from functools import partial

import torch

from benchmarks.learning.rare_encoder.training import Trainer, compute_accuracy
from blockfed.torch import join_continuously, join_federation

SNAPSHOT_SHARE = 0.85  # of a continuous site's steps precede the snapshot
FIXED_WORK_SHARE = 0.4  # of a round, in which a site of `tuvara-day` trains with fixed work
POLL_SECONDS = 0.5


class SiteLoop:
    """`idle_version` is shared with the parent: the last base that needs no more steps."""

    def __init__(self, model, data, seed, step_budget, idle_version, options):
        self._trainer = Trainer(model, data.training, seed)
        self._model, self._counts = self._trainer.model, self._trainer.example_counts
        self._validation, self._step_budget = data.validation, step_budget
        self._idle_version, self._is_skipping = idle_version, not options.no_skipping

    def run_continuously(self, directory):
        step_counts = Counter()
        with join_continuously(
            self._model,
            directory,
            self._counts,
            steps_per_round=round(SNAPSHOT_SHARE * self._step_budget),
            on_version=self._evaluate_version,
        ) as site:
            while True:
                step_counts[site.base_version] += 1
                has_time = step_counts[site.base_version] <= self._step_budget
                if not (has_time and self._try_step(site, site.finish_step)):
                    self._idle_version.value = site.base_version
                    time.sleep(POLL_SECONDS)
                    site.finish_step(example_count=0)

    def run_fixed_work(self, directory):
        for training_round in join_federation(self._model, directory):
            self._evaluate_version(training_round)
            finish_step = partial(training_round.finish_step, self._counts)
            for _ in range(round(FIXED_WORK_SHARE * self._step_budget)):
                self._try_step(training_round, finish_step)
            self._idle_version.value = training_round.base_version
            training_round.submit(self._counts)

    def _try_step(self, site, finish_step):
        """Return False if every modality is skipped."""
        skipped_blocks = site.limited_blocks if self._is_skipping else ()
        modalities = [name for name in self._counts if f"encoders.{name}" not in skipped_blocks]
        if modalities:
            self._model.train()
            self._trainer.train_step(modalities)
            finish_step(example_count=dict.fromkeys(modalities, self._trainer.batch_size))
        return bool(modalities)

    def _evaluate_version(self, site):
        for name, (_, labels) in self._validation.items():
            accuracy = compute_accuracy(self._model, self._validation, name)
            site.report_evaluation({f"{name}_accuracy": accuracy}, len(labels))


def run_site(directory, options, *arguments):
    """Train until the process is killed."""
    logging.getLogger("blockfed.torch.loops.limits").setLevel(logging.ERROR)
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    loop = SiteLoop(*arguments, options)
    if options.fixed_work:
        loop.run_fixed_work(directory)
    else:
        loop.run_continuously(directory)

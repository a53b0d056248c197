"""A hospital that runs the README's loop on its own module, beside the stacked ones."""

import copy
import logging
import time
from contextlib import ExitStack
from pathlib import Path

import torch

from blockfed.demo.dataset import Site
from blockfed.demo.federation import Federation
from blockfed.demo.schedule import RARE_MODALITY
from blockfed.demo.training import BATCH_SIZE, compute_loss, sample_batches
from blockfed.torch import join_continuously, record_batch

MERGE_POLL_SECONDS = 0.05


class ContinuousHospital:
    """It takes the same steps as a stacked site, and lasts as long as its process."""

    def __init__(self, federation: Federation, site: Site, directory: Path, timeout: float) -> None:
        logging.getLogger("blockfed.torch").setLevel(logging.ERROR)  # the report has the outcomes
        self._federation, self._site, self._timeout = federation, site, timeout
        self._model, self._resources = copy.deepcopy(federation.model), ExitStack()
        counts = dict.fromkeys(site.modalities, len(site.training_examples))
        self.loop = self._resources.enter_context(
            join_continuously(
                self._model, directory, counts, steps_per_round=site.step_count, timeout=timeout
            )
        )

    def train_round(self, number: int) -> None:
        """Merge the previous round's version, start an update, and train on during its upload."""
        federation, deadline = self._federation, time.monotonic() + self._timeout
        while self.loop.base_version < number - 1:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self._site.name} did not receive version {number - 1}")
            time.sleep(MERGE_POLL_SECONDS)
            self.loop.finish_step(example_count=0)
        batches = sample_batches(
            federation.seed, self._site, number, federation.exchange_step_count
        )
        optimizer = federation.create_optimizer(list(self._model.parameters()))
        for step in range(len(batches)):
            inputs, labels = (
                {name: torch.from_numpy(values[step]) for name, values in arrays.items()}
                for arrays in (batches.inputs, batches.labels)
            )
            record_batch(self._model, inputs)
            optimizer.zero_grad()
            torch.autograd.backward(compute_loss(self._model, {}, inputs, labels))
            optimizer.step()
            self.loop.finish_step(example_count=BATCH_SIZE)


def select_continuous_sites(federation: Federation, max_count: int) -> list[Site]:
    """Return pathology sites that are on time and without a fault in every round."""
    jobs = federation.jobs
    excluded_indexes = {job.site_index for job in jobs if job.staleness or job.delta_scale != 1}
    sites = [
        site
        for site in federation.sites
        if RARE_MODALITY in site.modalities and site.index not in excluded_indexes
    ]
    return sites[:max_count] if federation.exchange_step_count else []

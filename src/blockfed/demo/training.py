"""Local training of many simulated sites in one process.

Sites with the same modalities are stacked along a new first axis and trained with `vmap`. Each
keeps its own weights, batches and optimizer state, so the result equals one loop per site.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.func import functional_call, vmap
from torch.nn.functional import binary_cross_entropy_with_logits

from blockfed.demo.dataset import Arrays, Examples, Site
from blockfed.demo.federation import Federation
from blockfed.demo.progress import Progress, Start
from blockfed.demo.schedule import TrainingJob

BATCH_SIZE = 16

Tensors = Mapping[str, Tensor]


@dataclass(frozen=True)
class Update:
    job: TrainingJob
    tensors: Arrays  # trained values
    example_counts: dict[str, int]  # by declared block
    step_count: int
    trained_counts: dict[str, int]  # the distinct examples in the batches, by modality


def compute_loss(model: nn.Module, parameters: Tensors, inputs: Tensors, labels: Tensors) -> Tensor:
    logits = functional_call(model, dict(parameters), (inputs,))
    losses = [binary_cross_entropy_with_logits(logits[task], labels[task]) for task in labels]
    return torch.stack(losses).sum()


def sample_rows(
    seed: int, site: Site, round_number: int, extra_step_count: int = 0
) -> NDArray[np.int64]:
    rng = np.random.default_rng([seed, site.index, 4, round_number])
    shape = site.step_count + extra_step_count, BATCH_SIZE
    return rng.integers(len(site.training_examples), size=shape)


def sample_batches(seed: int, site: Site, round_number: int, extra_step_count: int = 0) -> Examples:
    """Return the site's batches of one round. The first two axes are step and example."""
    examples, rows = site.training_examples, sample_rows(seed, site, round_number, extra_step_count)
    return Examples(
        {name: values[rows] for name, values in examples.inputs.items()},
        {name: values[rows] for name, values in examples.labels.items()},
    )


class SiteTrainer:
    """Runs the jobs of a federation's sites, and keeps their private blocks."""

    def __init__(self, federation: Federation) -> None:
        self.federation = federation
        self._sites = {site.index: site for site in federation.sites}
        self._private_tensors: dict[int, Arrays] = defaultdict(dict)
        self._progress: dict[int, Progress] = {}  # by site index

    def get_site_tensors(self, site: Site, shared_tensors: Arrays) -> Arrays:
        """Return the model that `site` holds after it loads `shared_tensors`."""
        private_tensors = self._private_tensors[site.index]
        return {**self.federation.initial_tensors, **shared_tensors, **private_tensors}

    def run_jobs(
        self, jobs: Iterable[TrainingJob], get_base: Callable[[TrainingJob], Arrays]
    ) -> list[Update]:
        groups = defaultdict(list)
        for job in jobs:
            site = self._sites[job.site_index]
            groups[site.modalities, site.step_count].append(job)
        return [update for group in groups.values() for update in self._run_group(group, get_base)]

    def drop_progress(self, site_indexes: Iterable[int]) -> None:
        """Call it for the sites whose update was refused."""
        for index in site_indexes:
            self._progress.pop(index, None)

    def _merge_progress(self, job: TrainingJob, base: Arrays, blocks: Sequence[str]) -> Start:
        federation, number = self.federation, job.start_round - 1
        if (progress := self._progress.pop(job.site_index, None)) is None:
            return Start(base, dict.fromkeys(blocks, number))
        return progress.merge_version(
            number, base, federation.tensor_names_by_block, federation.rounds.max_staleness
        )

    def _run_group(
        self, jobs: Sequence[TrainingJob], get_base: Callable[[TrainingJob], Arrays]
    ) -> Iterable[Update]:
        federation = self.federation
        sites = [self._sites[job.site_index] for job in jobs]
        blocks = federation.get_site_blocks(sites[0])
        names_by_block = federation.tensor_names_by_block
        names = [name for block in blocks for name in names_by_block[block.name]]
        private_names = [name for b in blocks if b.private for name in names_by_block[b.name]]
        shared_blocks = [block.name for block in blocks if not block.private]
        extra_step_count = federation.exchange_step_count
        bases, starts, batches = [], [], []
        for site, job in zip(sites, jobs, strict=True):
            tensors = self.get_site_tensors(site, get_base(job))
            bases.append({name: tensors[name] for name in names})
            starts.append(self._merge_progress(job, bases[-1], shared_blocks))
            batches.append(sample_batches(federation.seed, site, job.start_round, extra_step_count))

        snapshots, results = self._train_stacked(
            [start.tensors for start in starts], batches, sites[0].step_count
        )

        for row, (site, job, base) in enumerate(zip(sites, jobs, bases, strict=True)):
            # Copies, so that a late site does not keep the whole stack in memory.
            trained = {n: v[row].copy() for n, v in snapshots.items() if n not in private_names}
            live = {name: values[row].copy() for name, values in results.items()}
            self._private_tensors[site.index] = {name: live[name] for name in private_names}
            if extra_step_count:
                self._progress[site.index] = Progress(
                    job.start_round - 1, starts[row].first_bases, base, trained, live
                )
            if job.delta_scale != 1:
                trained = {n: base[n] + job.delta_scale * (v - base[n]) for n, v in trained.items()}
            example_counts = dict.fromkeys(shared_blocks, len(site.training_examples))
            row_count = len(np.unique(sample_rows(federation.seed, site, job.start_round)))
            trained_counts = dict.fromkeys(site.modalities, row_count)
            yield Update(job, trained, example_counts, site.step_count, trained_counts)

    def _train_stacked(
        self, bases: Sequence[Arrays], batches: Sequence[Examples], snapshot_step_count: int
    ) -> tuple[Arrays, Arrays]:
        """Return the values after `snapshot_step_count` steps, and after the last step."""
        parameters = {
            name: values.requires_grad_() for name, values in _stack_arrays(bases).items()
        }
        inputs = _stack_arrays([batch.inputs for batch in batches])
        labels = _stack_arrays([batch.labels for batch in batches])
        optimizer = self.federation.create_optimizer(list(parameters.values()))
        compute_site_losses = vmap(
            partial(compute_loss, self.federation.model), randomness="different"
        )
        for step in range(len(batches[0])):
            optimizer.zero_grad()
            losses = compute_site_losses(
                parameters,
                {name: values[:, step] for name, values in inputs.items()},
                {name: values[:, step] for name, values in labels.items()},
            )
            torch.autograd.backward(losses.sum())
            optimizer.step()
            if step + 1 == snapshot_step_count:
                snapshots = {name: p.detach().numpy().copy() for name, p in parameters.items()}
        return snapshots, {name: values.detach().numpy() for name, values in parameters.items()}


def _stack_arrays(arrays_by_site: Sequence[Arrays]) -> dict[str, Tensor]:
    return {
        name: torch.from_numpy(np.stack([arrays[name] for arrays in arrays_by_site]))
        for name in arrays_by_site[0]
    }

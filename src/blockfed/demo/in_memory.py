"""Federated training with no cluster: the FedAvg baseline, and a reference for the servers."""

import math
from collections.abc import Iterator, Sequence

import numpy as np
import torch

from blockfed.demo.dataset import Arrays
from blockfed.demo.evaluation import TaskAucs, evaluate_version
from blockfed.demo.federation import Federation
from blockfed.demo.training import SiteTrainer, Update
from blockfed.model.config import BlockConfig


class InMemoryServer:
    """Applies the aggregation rule, without the norm guard and Adam.

    With `is_whole_model`, it is FedAvg: every site counts in every block, and a block that the site
    did not train has a delta of zero.
    """

    def __init__(self, federation: Federation, *, is_whole_model: bool = False) -> None:
        self._federation = federation
        self._is_whole_model = is_whole_model
        self._sites = {site.index: site for site in federation.sites}
        self.versions: list[Arrays] = [federation.initial_tensors]
        self._parameters = {name: torch.tensor(values) for name, values in self.versions[0].items()}
        self._optimizers = {
            block.name: self._create_optimizer(block)
            for block in federation.blocks
            if not block.private
        }

    def commit_round(self, updates: Sequence[Update]) -> Arrays:
        rounds = self._federation.rounds
        accepted_updates = [u for u in updates if u.job.staleness <= rounds.max_staleness]
        for block_name, optimizer in self._optimizers.items():
            contributors = [
                update
                for update in accepted_updates
                if self._is_whole_model or block_name in update.example_counts
            ]
            if len(contributors) >= rounds.min_contributors:
                self._set_gradients(block_name, contributors)
                optimizer.step()
        self.versions.append({name: p.numpy().copy() for name, p in self._parameters.items()})
        return self.versions[-1]

    def compute_weight(self, update: Update, block_name: str) -> float:
        site = self._sites[update.job.site_index]
        example_count = len(site.training_examples)
        return example_count * site.weight_multiplier / math.sqrt(1 + update.job.staleness)

    def _set_gradients(self, block_name: str, updates: Sequence[Update]) -> None:
        weights = [self.compute_weight(update, block_name) for update in updates]
        for name in self._federation.tensor_names_by_block[block_name]:
            gradient = np.zeros(self._parameters[name].shape)
            for update, weight in zip(updates, weights, strict=True):
                if name in update.tensors:
                    base = self.versions[update.job.start_round - 1]
                    gradient -= weight * (update.tensors[name] - base[name])
            self._parameters[name].grad = torch.from_numpy(gradient / sum(weights)).float()

    def _create_optimizer(self, block: BlockConfig) -> torch.optim.Optimizer:
        names = self._federation.tensor_names_by_block[block.name]
        parameters = [self._parameters[name] for name in names]
        momentum = {"none": 0, "nesterov": block.momentum}[block.optimizer]
        return torch.optim.SGD(parameters, block.learning_rate, momentum, nesterov=momentum > 0)


def train_in_memory(federation: Federation, server: InMemoryServer) -> Iterator[TaskAucs]:
    """Yield the AUCs of every version from 1 on."""
    trainer = SiteTrainer(federation)
    for number in range(1, federation.schedule.round_count + 1):
        jobs = [job for job in federation.jobs if job.submit_round == number]
        updates = trainer.run_jobs(jobs, lambda job: server.versions[job.start_round - 1])
        yield evaluate_version(trainer, server.commit_round(updates))

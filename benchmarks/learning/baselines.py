"""The methods that block-wise aggregation is compared with. Each returns AUCs by round."""

from collections import Counter, defaultdict
from dataclasses import replace
from itertools import accumulate

import numpy as np
import torch
from torch.nn.functional import binary_cross_entropy_with_logits

from blockfed.demo.evaluation import evaluate_version
from blockfed.demo.in_memory import InMemoryServer, train_in_memory
from blockfed.demo.schedule import RARE_MODALITY
from blockfed.demo.training import SiteTrainer

POOLED_BATCH_SIZE = 64  # for each set of modalities
POOLED_STEPS_PER_ROUND = 32  # four times a site's, so that pooled training converges


def run_blockwise_in_memory(federation):
    return list(train_in_memory(federation, InMemoryServer(federation)))


def run_fedavg(federation):
    return list(train_in_memory(federation, InMemoryServer(federation, is_whole_model=True)))


def run_rare_sites_federated(federation, modality=RARE_MODALITY):
    """Federate only the sites that have the rare modality. None of them is ever late."""
    sites = [site for site in federation.sites if modality in site.modalities]
    schedule = replace(federation.schedule, late_fraction=0)
    return run_blockwise_in_memory(replace(federation, sites=sites, schedule=schedule))


def run_rare_sites_alone(federation, modality=RARE_MODALITY):
    """Train one model per site that has the rare modality, and test it on that site's patients."""
    blocks = [block.replace(private=True) for block in federation.blocks]
    return run_rare_sites_federated(replace(federation, blocks=blocks), modality)


def run_pooled(federation):
    """Train on all sites' examples in one place, with equal weight for every task.

    Pooled training overfits the rare tasks, so each round reports each task's best AUC so far.
    """
    groups = _pool_examples(federation.sites)
    task_counts = Counter()
    for _, labels in groups:
        task_counts.update({task: len(values) for task, values in labels.items()})
    parameters = {
        name: torch.tensor(values, requires_grad=True)
        for name, values in federation.initial_tensors.items()
    }
    optimizer = federation.create_optimizer(list(parameters.values()))
    trainer = SiteTrainer(federation)
    curve = []
    for _ in range(federation.schedule.round_count):
        for _ in range(POOLED_STEPS_PER_ROUND):
            optimizer.zero_grad()
            for inputs, labels in groups:
                _compute_loss(federation.model, parameters, inputs, labels, task_counts).backward()
            optimizer.step()
        tensors = {name: values.detach().numpy() for name, values in parameters.items()}
        curve.append(evaluate_version(trainer, tensors))
    return list(accumulate(curve, lambda best, aucs: {t: max(best[t], aucs[t]) for t in aucs}))


def _compute_loss(model, parameters, inputs, labels, task_counts):
    example_count = len(next(iter(labels.values())))
    rows = torch.randint(example_count, [POOLED_BATCH_SIZE])
    batch = {name: values[rows] for name, values in inputs.items()}
    logits = torch.func.functional_call(model, parameters, (batch,))
    return example_count * sum(
        binary_cross_entropy_with_logits(logits[task], values[rows]) / task_counts[task]
        for task, values in labels.items()
    )


def _pool_examples(sites):
    """Return the concatenated inputs and labels of each set of modalities."""
    groups = defaultdict(list)
    for site in sites:
        groups[site.modalities].append(site.training_examples)
    return [
        (_concatenate([e.inputs for e in group]), _concatenate([e.labels for e in group]))
        for group in groups.values()
    ]


def _concatenate(arrays_by_site):
    return {
        name: torch.from_numpy(np.concatenate([arrays[name] for arrays in arrays_by_site]))
        for name in arrays_by_site[0]
    }

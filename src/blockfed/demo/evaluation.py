"""Model quality on the sites' held-out patients."""

from collections import defaultdict
from collections.abc import Iterator
from statistics import fmean
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch.func import functional_call

from blockfed.demo.dataset import Arrays
from blockfed.demo.training import SiteTrainer

TaskAucs = dict[str, float]

PATHOLOGY_TASKS = ("pathology", "prognosis")


def compute_auc(scores: NDArray[Any], labels: NDArray[Any]) -> float:
    """Return the probability that a positive example outranks a negative one. A tie counts half."""
    negatives, positives = np.sort(scores[labels == 0]), scores[labels == 1]
    ranks = negatives.searchsorted(positives, "left") + negatives.searchsorted(positives, "right")
    return float(ranks.mean()) / (2 * len(negatives))


def get_pathology_auc(aucs: TaskAucs) -> float:
    """Return the mean AUC of the tasks that need slides."""
    return fmean(aucs[task] for task in PATHOLOGY_TASKS)


def get_common_auc(aucs: TaskAucs) -> float:
    """Return the mean AUC of the other tasks."""
    return fmean(auc for task, auc in aucs.items() if task not in PATHOLOGY_TASKS)


def predict_sites(
    trainer: SiteTrainer, shared_tensors: Arrays
) -> Iterator[tuple[str, str, torch.Tensor, NDArray[Any]]]:
    """Yield each test site's name with each of its tasks, the logits and the labels."""
    for site in trainer.federation.sites:
        if (examples := site.test_examples) is not None:
            parameters = _convert_arrays(trainer.get_site_tensors(site, shared_tensors))
            inputs = _convert_arrays(examples.inputs)
            with torch.no_grad():
                logits = functional_call(trainer.federation.model, parameters, (inputs,))
            for task, labels in examples.labels.items():
                yield site.name, task, logits[task], labels


def evaluate_version(trainer: SiteTrainer, shared_tensors: Arrays) -> TaskAucs:
    """Return each task's AUC: the mean over its outputs and over the test sites that have it."""
    aucs: dict[str, list[float]] = defaultdict(list)
    for _, task, logits, labels in predict_sites(trainer, shared_tensors):
        aucs[task] += map(compute_auc, logits.numpy().T, labels.T)
    return {task: fmean(values) for task, values in aucs.items()}


def _convert_arrays(arrays: Arrays) -> dict[str, torch.Tensor]:
    return {name: torch.tensor(values) for name, values in arrays.items()}

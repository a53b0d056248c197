"""Federations of 14 non-identical sites, of which site 0 may have a fault."""

from dataclasses import replace
from functools import partial

import numpy as np
import torch
from sklearn.datasets import load_digits
from torch import nn

from blockfed.demo.dataset import Examples, Site
from blockfed.demo.federation import Federation
from blockfed.demo.generator import generate_site
from blockfed.demo.model import EMBEDDING_SIZE, HIDDEN_SIZE, FusionModel, ReferenceModel
from blockfed.demo.schedule import Schedule

SITE_COUNT = 14
FAULTS = ("none", "shuffled", "flipped")


def create_pathology_task(seed):
    """The reference task's rare sites: log-normal sizes, and their own case mix and scanner."""
    model = ReferenceModel()
    blocks = [block.replace(optimizer="nesterov") for block in model.describe_blocks()]
    modalities = ["report", "pathology"]
    sites = [generate_site(seed, i, modalities, is_test_site=False) for i in range(SITE_COUNT)]
    return model, blocks, sites


def create_digits_task(concentration, seed):
    """Each digit's images are divided among the sites by a Dirichlet distribution."""
    rng, digits = np.random.default_rng(seed), load_digits()
    shares = rng.dirichlet([concentration] * SITE_COUNT, 10)
    owners = np.array([rng.choice(SITE_COUNT, p=shares[digit]) for digit in digits.target])
    images, labels = (digits.data / 8 - 1).astype("f4"), np.eye(10, dtype="f4")[digits.target]
    sites = [
        Site(i, Examples({"image": images[owners == i]}, {"image": labels[owners == i]}), None)
        for i in range(SITE_COUNT)
    ]
    layers = nn.Linear(64, HIDDEN_SIZE), nn.ReLU(), nn.Linear(HIDDEN_SIZE, EMBEDDING_SIZE)
    model = FusionModel({"image": nn.Sequential(*layers)}, {"image": ("image",)}, output_count=10)
    return model, model.describe_blocks(), sites


TASKS = {
    "pathology": create_pathology_task,
    "digits": partial(create_digits_task, 1),
    "skewed-digits": partial(create_digits_task, 0.3),
}


def create_federation(task, fault, seed, round_count):
    torch.manual_seed(seed)
    model, blocks, sites = TASKS[task](seed)
    if fault == "shuffled":
        for labels in sites[0].training_examples.labels.values():
            np.random.default_rng(seed).shuffle(labels)
    return Federation(seed, model, blocks, sites, Schedule(round_count, late_fraction=0))


def list_jobs(federation, fault, round_number):
    return [
        replace(job, delta_scale=-1) if (fault, job.site_index) == ("flipped", 0) else job
        for job in federation.jobs
        if job.submit_round == round_number
    ]

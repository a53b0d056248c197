"""A federation over scikit-learn's handwritten digits, each image split into four views.

Every site sees the top two rows. Some also see the left or right edge below them, and 6 of 100 see
the center, which is the rare modality. Each view has a head that names the digit.
"""

from functools import partial
from operator import itemgetter

import numpy as np
import torch
from sklearn.datasets import load_digits
from torch import nn

from benchmarks.learning import baselines
from benchmarks.learning.cluster import run_on_cluster
from benchmarks.learning.runner import create_parser, run_experiments
from blockfed.demo.dataset import Examples, Site
from blockfed.demo.federation import Federation
from blockfed.demo.model import EMBEDDING_SIZE, HIDDEN_SIZE, FusionModel
from blockfed.demo.schedule import Schedule

TEST_EXAMPLE_COUNT = 500
VIEWS = {  # pixel rows, pixel columns and site count
    "top": (slice(0, 2), slice(0, 8), 100),
    "left": (slice(2, 8), slice(0, 3), 40),
    "right": (slice(2, 8), slice(6, 8), 40),
    "center": (slice(2, 8), slice(3, 6), 6),
}


def create_digits_federation(seed, round_count):
    rng = np.random.default_rng(seed)
    digits = load_digits()
    images = (digits.images / 8 - 1).astype(np.float32)
    inputs = {
        name: images[:, rows, columns].reshape(len(images), -1)
        for name, (rows, columns, _) in VIEWS.items()
    }
    labels = np.eye(10, dtype=np.float32)[digits.target]

    def select_examples(rows, views):
        return Examples({v: inputs[v][rows] for v in views}, dict.fromkeys(views, labels[rows]))

    test_rows, training_rows = np.split(rng.permutation(len(images)), [TEST_EXAMPLE_COUNT])
    site_count = VIEWS["top"][2]
    owners = {name: rng.permutation(site_count)[:count] for name, (*_, count) in VIEWS.items()}
    sites = []
    for index, rows in enumerate(np.array_split(training_rows, site_count)):
        views = [name for name in VIEWS if index in owners[name]]
        examples = select_examples(rows, views), select_examples(test_rows, views)
        sites.append(Site(index, *examples))

    torch.manual_seed(seed)
    encoders = {
        name: nn.Sequential(
            nn.Linear(values.shape[1], HIDDEN_SIZE),
            nn.ReLU(),
            nn.Linear(HIDDEN_SIZE, EMBEDDING_SIZE),
        )
        for name, values in inputs.items()
    }
    model = FusionModel(encoders, {name: (name,) for name in VIEWS}, output_count=10)
    return Federation(seed, model, model.describe_blocks(), sites, Schedule(round_count))


def run_method(method, seed, round_count):
    return method(create_digits_federation(seed, round_count))


METHODS = {
    "blockwise": partial(run_on_cluster, process_count=2),
    "fedavg": baselines.run_fedavg,
    "6-sites": partial(baselines.run_rare_sites_federated, modality="center"),
    "sites-alone": partial(baselines.run_rare_sites_alone, modality="center"),
}
EXPERIMENTS = {name: partial(run_method, method) for name, method in METHODS.items()}

if __name__ == "__main__":
    columns = {view: itemgetter(view) for view in ("center", "top")}
    run_experiments(EXPERIMENTS, create_parser(__doc__, EXPERIMENTS).parse_args(), columns)

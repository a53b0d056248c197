"""Separates the causes of batch norm's cost, with federated averaging in memory.

    python -m benchmarks.learning.rare_encoder.in_memory [--frozen] [--no-skew] [--no-stains]

`recalibrated` is the accuracy of the last version with statistics measured on the pooled data.
"""

import argparse
import math

import torch
from torch.optim.swa_utils import update_bn

from benchmarks.learning.rare_encoder.data import RARE, RARE_SITE_COUNT, create_sites, pool_sites
from benchmarks.learning.rare_encoder.training import (
    BATCH_SIZE,
    PretrainedModel,
    Trainer,
    compute_accuracy,
)


def train_round(model, trainers, epoch_count):
    counts = [trainer.example_counts[RARE] for trainer in trainers]
    for trainer, count in zip(trainers, counts, strict=True):
        trainer.model.load_state_dict(model.state_dict())
        for _ in range(math.ceil(epoch_count * count / BATCH_SIZE)):
            trainer.train_step([RARE])
    states = [trainer.model.state_dict() for trainer in trainers]
    for name, value in model.state_dict().items():
        value.copy_(sum(n * s[name] for n, s in zip(counts, states, strict=True)) / sum(counts))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for flag in ("--frozen", "--no-skew", "--no-stains"):
        parser.add_argument(flag, action="store_true")
    parser.add_argument("--epochs", type=float, default=2)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--seed", type=int, default=10)
    options = parser.parse_args()
    sites = create_sites("mnist", options.seed, not options.no_skew, not options.no_stains)
    model, pooled = PretrainedModel(options.seed).train(not options.frozen), pool_sites(sites)
    trainers = [Trainer(model, sites[index].training, index) for index in range(RARE_SITE_COUNT)]
    for _ in range(options.rounds):
        train_round(model, trainers, options.epochs)
        print(f"{compute_accuracy(model, pooled.test):.3f}", end=" ", flush=True)
    if not options.frozen:
        inputs = pooled.training[RARE].inputs
        update_bn(inputs[torch.randperm(len(inputs))].split(256), model.encoders[RARE])
        print(f"recalibrated {compute_accuracy(model, pooled.test):.3f}")


if __name__ == "__main__":
    main()

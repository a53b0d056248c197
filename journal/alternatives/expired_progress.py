"""Compares the version after a held block's expiry with three starts that carry half of some steps.

Usage: python journal/alternatives/expired_progress.py. See ../bugs/expiry-of-newest-steps.md.
"""

import statistics

import torch
from torch import nn
from torch.nn.utils import parameters_to_vector, vector_to_parameters

HELD_ROUND_COUNT, SEED_COUNT, BATCH_SIZE = 4, 20, 32


def build_network():
    return nn.Sequential(nn.Linear(32, 64), nn.ReLU(), nn.Linear(64, 10))


def run_trial(seed, pretraining_step_count, round_step_count):
    """Return the held-out loss after a round from each start, minus that from the version.

    They carry the last round, that round with every tensor clamped, and all but the first round.
    """
    torch.manual_seed(seed)
    teacher, model, inputs = build_network(), build_network(), torch.randn(25_000, 32)
    labels = torch.distributions.Categorical(logits=10 * teacher(inputs)).sample()

    def train_model(start, rows, step_count):
        vector_to_parameters(start.clone(), model.parameters())
        optimizer = torch.optim.Adam(model.parameters(), 1e-3)
        generator = torch.Generator().manual_seed(seed + len(history))
        for batch in torch.randint(*rows, (step_count, BATCH_SIZE), generator=generator):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs[batch]), labels[batch]).backward()
            optimizer.step()
        return parameters_to_vector(model.parameters()).detach()

    def compute_loss(values):
        vector_to_parameters(values.clone(), model.parameters())
        return nn.functional.cross_entropy(model(inputs[20_000:]), labels[20_000:]).item()

    history, site_rows = [], (19_000, 20_000)
    initial = parameters_to_vector(model.parameters()).detach()
    history.append(version := train_model(initial, (0, 19_000), pretraining_step_count))
    for _ in range(HELD_ROUND_COUNT):
        history.append(train_model(history[-1], site_rows, round_step_count))
    last_start, live = history[-2:]
    clamped = live.clamp(version.minimum(last_start), version.maximum(last_start))
    starts = [version + (live - x) / 2 for x in (last_start, clamped, history[1], live)]
    *losses, plain = (compute_loss(train_model(x, site_rows, round_step_count)) for x in starts)
    return [loss - plain for loss in losses]


for counts in [(0, 30), (0, 300), (2000, 30), (2000, 300)]:
    columns = zip(*(run_trial(seed, *counts) for seed in range(SEED_COUNT)), strict=True)
    print(counts, [f"{statistics.mean(x):+.4f}, worse in {sum(y > 0 for y in x)}" for x in columns])

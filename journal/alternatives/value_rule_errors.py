"""Counts the decisions of the value-based declaration rule over encoders, optimizers and seeds.

Run from the repository root: python -m journal.alternatives.value_rule_errors [seed count]
"""

import itertools
import logging
import sys
from collections import Counter, defaultdict

import torch
from torch.nn.utils import parameters_to_vector

from blockfed.torch import AmbiguousTrainingError
from tests.torch_adapter.architectures import ENCODER_CONFIG, ENCODERS, OPTIMIZERS, run_steps
from tests.torch_adapter.models import select_blocks

# The keyword arguments of `run_steps`, and whether the parameters should be declared.
SCENARIOS = {
    "data": ({}, True),
    "zero input": ({"input_scale": 0}, False),
    "zero loss": ({"loss_scale": 0}, False),
}


def decide(encoder, optimizer, step_count, dtype, are_steps_visible, options):
    make_model, shape = ENCODERS[encoder]

    def train(model):
        run_steps(model, OPTIMIZERS[optimizer](model.parameters()), shape, step_count, **options)

    model = make_model().to(dtype)
    initial_values = parameters_to_vector(model.parameters()).clone()
    try:
        selection = select_blocks(model, train, ENCODER_CONFIG, are_steps_visible=are_steps_visible)
    except AmbiguousTrainingError:
        return "error"
    if torch.equal(parameters_to_vector(model.parameters()), initial_values):
        return "unchanged"
    return bool(selection.example_counts) and not selection.buffer_only_blocks


def main():
    logging.disable()
    torch.set_num_threads(1)
    seeds = range(int(sys.argv[1]) if sys.argv[1:] else 1)
    for is_visible, dtype, (name, (options, expected)) in itertools.product(
        (True, False), (torch.float32, torch.bfloat16), SCENARIOS.items()
    ):
        totals, failures = Counter(), defaultdict(list)
        for *case, seed in itertools.product(ENCODERS, OPTIMIZERS, (1, 4, 30), seeds):
            torch.manual_seed(seed)
            result = decide(*case, dtype, is_visible, options)
            label = (
                result if isinstance(result, str) else "right" if result == expected else "wrong"
            )
            totals[label] += 1
            if label in ("error", "wrong"):
                failures[label, case[0]].append(f"{case[1]}/{case[2]}")
        print(
            "visible steps" if is_visible else "values only", dtype, name, dict(totals), flush=True
        )
        for key, cases in failures.items():
            print("   ", *key, *cases)


if __name__ == "__main__":
    main()

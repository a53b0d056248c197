"""A site that uses the real `join_continuously`. Each step adds 1 to an element of its own."""

import os
import random
import signal
import time
from collections.abc import Callable

import torch
from torch import nn

from blockfed.testing.faults.site import RecordingSite
from blockfed.testing.history.events import Steps
from blockfed.testing.history.probe import (
    MAX_STEP_COUNT,
    STEP_MODALITY,
    STEP_TENSOR,
    UNHELD_MODALITY,
    UNHELD_TENSOR,
    Tensors,
)
from blockfed.torch import join_continuously, record_batch

STEPS_PER_ROUND = 8
PHASE_ROUND_COUNT = 3
EXAMPLE_COUNTS = {STEP_MODALITY: 100, UNHELD_MODALITY: 100}
BATCH_MASK = [True] * 100
EXIT_PROBABILITY = 0.06  # for each round's steps, as is the next one
CRASH_PROBABILITY = 0.01


def train_continuously(recording: RecordingSite, is_stop_requested: Callable[[], bool]) -> None:
    """Train in a series of jobs, some of which crash. No step's index is used twice."""
    plan, name, directory = recording.plan, recording.name, recording.client.directory
    recording.client.close(persist=False)  # `join_continuously` opens its own
    generator = random.Random(f"{plan.seed}/{name}/{len(recording.earlier_events)}")
    first_index = STEPS_PER_ROUND * sum(isinstance(e, Steps) for e in recording.earlier_events)
    row_index = plan.probe.continuous_site_names.index(name)
    while not is_stop_requested():
        model = _build_module(plan.probe.create_initial_tensors())
        parameters = [model.get_parameter(n).requires_grad_() for n in (STEP_TENSOR, UNHELD_TENSOR)]
        optimizer = torch.optim.SGD(parameters, lr=1, maximize=True)
        with join_continuously(model, directory, EXAMPLE_COUNTS) as site:
            while not is_stop_requested() and generator.random() > EXIT_PROBABILITY:
                if first_index + STEPS_PER_ROUND > MAX_STEP_COUNT:
                    raise OverflowError(f"the run is longer than {MAX_STEP_COUNT} steps")
                recording.recorder.append(Steps(actor=name, first_index=first_index))
                # In half of the rounds, the update has only the block that can be held.
                is_partial = first_index // (PHASE_ROUND_COUNT * STEPS_PER_ROUND) % 2
                trained = parameters[:1] if is_partial else parameters
                for index in range(first_index, first_index + STEPS_PER_ROUND):
                    record_batch(model, dict.fromkeys(EXAMPLE_COUNTS, BATCH_MASK))
                    optimizer.zero_grad()
                    torch.autograd.backward([parameter[row_index, index] for parameter in trained])
                    optimizer.step()
                    site.finish_step(example_count=100)
                    time.sleep(plan.round_seconds / STEPS_PER_ROUND)
                first_index += STEPS_PER_ROUND
                if generator.random() < CRASH_PROBABILITY:
                    os.kill(os.getpid(), signal.SIGKILL)


def _build_module(tensors: Tensors) -> nn.Module:
    """Return a frozen module whose state dict has the names of `tensors`."""
    root = nn.ModuleDict()
    for name, values in tensors.items():
        *path, leaf = name.split(".")
        module: nn.Module = root
        for key in path:
            if not hasattr(module, key):
                module.add_module(key, nn.ModuleDict())
            module = module.get_submodule(key)
        if leaf == "weight":
            module.register_parameter(leaf, nn.Parameter(torch.tensor(values), False))
        else:
            module.register_buffer(leaf, torch.tensor(values))
    return root

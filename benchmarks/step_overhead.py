"""Measures the CPU time that `join_continuously` adds to a training step, between its exchanges.

    python -m benchmarks.step_overhead

The model has more matrices than the site samples. A process without a site runs the same loop at
the same time on the same core, so that other load affects both alike.
"""

import multiprocessing
import os
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import torch
from torch import nn

from benchmarks.duty_cycle import COUNTS, start_cluster
from blockfed.torch import join_continuously

STEP_COUNT = 64
PAIR_COUNT = 3
WIDTH = 384


def build_model():
    return nn.Sequential(
        *(nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.LayerNorm(WIDTH), nn.Tanh()) for _ in range(24))
    )


def measure_step_milliseconds(model, finish_step):
    torch.set_num_threads(1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    for index in range(STEP_COUNT + 1):
        if index == 1:  # the first step of a round also reads every gradient
            started_at = time.thread_time()
        inputs = torch.randn(64, WIDTH)
        optimizer.zero_grad()
        (model(inputs) - inputs).square().mean().backward()
        optimizer.step()
        finish_step()
    return (time.thread_time() - started_at) / STEP_COUNT * 1e3


def measure_baseline_milliseconds():
    return measure_step_milliseconds(build_model(), lambda: None)


def main():
    model = build_model()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(start_cluster(model, directory, round_seconds=86400))
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        pool = stack.enter_context(multiprocessing.get_context("spawn").Pool(1))
        pool.apply(os.getpid)  # waits for its imports
        site = stack.enter_context(join_continuously(model, cluster.enroll_site("site"), COUNTS))
        for _ in range(PAIR_COUNT):
            result = pool.apply_async(measure_baseline_milliseconds)
            joined, baseline = measure_step_milliseconds(model, site.finish_step), result.get()
            print(f"{baseline:.1f} ms alone, {joined:.1f} ms in a site: {baseline / joined:.1%}")


if __name__ == "__main__":
    main()

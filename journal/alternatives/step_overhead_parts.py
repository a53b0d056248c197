"""Runs the workload of `benchmarks.step_overhead` for several source trees, and times its parts.

    PYTHONPATH=. python journal/alternatives/step_overhead_parts.py SOURCE_DIRECTORY...

The first column is the bare loop. All processes alternate single steps on one core.
"""

import multiprocessing
import os
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks import step_overhead
from blockfed.torch.boundaries import boundary
from blockfed.torch.boundaries.optimizer_modes import OptimizerModes
from blockfed.torch.declarations.gradients import GradientLog
from blockfed.torch.loops import continuous
from blockfed.torch.stale_weights import revert_check, tensor_jumps
from blockfed.torch.tensors import checksums
from blockfed.torch.termination import Termination

WIDTH, STEP_COUNT, BATCH_SIZE = 384, 150, 64
PARTS = [
    (GradientLog, "record_step"),
    (OptimizerModes, "record_step_start"),
    (Termination, "_wrap_handlers"),
    (continuous.ContinuousSite, "finish_step"),
    (continuous.Merger, "count_step"),
    (boundary.Boundary, "_list_records"),
    (checksums.ChecksumReader, "compute_checksums"),
    (revert_check.RevertCheck, "record_step"),
    (tensor_jumps.TensorJumpCheck, "take_sample"),
    (tensor_jumps.RunSampler, "read_sample"),
    (revert_check._BlockSampler, "_take_sample"),
    (revert_check._BlockSampler, "read_sample"),
]
seconds = Counter()


def time_method(owner, name):
    function, key = getattr(owner, name), f"{owner.__name__}.{name}"

    def call_function(*args, **kwargs):
        started_at = time.thread_time()
        result = function(*args, **kwargs)
        seconds[key] += time.thread_time() - started_at
        return result

    setattr(owner, name, call_function)


def serve_steps(connection, site_directory):
    for part in PARTS:
        time_method(*part)
    send = connection.send
    connection.send = lambda total: send({"step": total, "thread": time.thread_time(), **seconds})
    step_overhead.serve_steps(connection, WIDTH, BATCH_SIZE, site_directory)


def run_steps(connections, step_count):
    for _ in range(step_count):
        totals = [connection.send(True) or connection.recv() for connection in connections]
    return totals


def compare_sources(cluster, sources):
    context, processes = multiprocessing.get_context("spawn"), {}
    for index, source in enumerate([sources[0], *sources]):
        sys.path.insert(0, os.path.abspath(source))  # which the child inherits
        connection, child_connection = context.Pipe()
        arguments = child_connection, index and cluster.enroll_site(f"site-{index}")
        processes[connection] = context.Process(target=serve_steps, args=arguments, daemon=True)
        processes[connection].start()
    first = run_steps(processes, 2)
    for process in processes.values():
        os.sched_setaffinity(process.pid, [max(os.sched_getaffinity(0))])
    last = run_steps(processes, STEP_COUNT)
    for key in last[-1]:
        values = [end.get(key, 0) - x.get(key, 0) for x, end in zip(first, last, strict=True)]
        print(f"{key:34}", *(f"{value / STEP_COUNT * 1e3:6.2f}" for value in values))
    for connection in processes:
        connection.send(False)
    for process in processes.values():
        process.join()


if __name__ == "__main__":
    os.environ |= step_overhead.ALLOCATOR_SETTINGS
    model = step_overhead.build_model(WIDTH)
    with (
        tempfile.TemporaryDirectory() as directory,
        step_overhead.start_cluster(model, Path(directory), round_seconds=86400) as cluster,
    ):
        compare_sources(cluster, sys.argv[1:])

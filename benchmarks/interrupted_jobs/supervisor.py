"""Imports the libraries once, forks a supervisor for each site, and forks each job from that.

A job ends through the interpreter's ordinary exit, so no caller of `start_rank` handles exceptions.
"""

import gc
import json
import os
import random
import signal
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import torch
import torch._dynamo.comptime
from safetensors.numpy import load
from transformers import Trainer  # noqa: F401, a lazy import

from benchmarks.interrupted_jobs.jobs import LOOPS, PHASE_SECONDS, Job
from benchmarks.interrupted_jobs.oracle import JOB_STEP_COUNT, SITE_COUNT
from blockfed.torch.boundaries import boundary
from blockfed.torch.loops import session

EXIT_TIMEOUT = 60
SETUPS = [(loop, strategy) for loop in LOOPS for strategy in ("single", "ddp")]
SETUPS += [("rounds", "fsdp"), ("continuous", "fsdp")]


def seed_fault(name):
    if name == "boundary":  # an exit takes any values for those of the last boundary
        boundary.ChecksumReader.matches_tensors = lambda *_: True
    elif name == "restore":  # an exit keeps swapped weights and later statistics
        boundary._Record.restore_values = lambda *_: None
    elif name == "private":  # only the periodic saves remain
        session.SiteSession._save_private_tensors = lambda *_, **__: None


def draw_plan(generator, is_last):
    """The last job is not interrupted, so that it submits the site's remaining progress."""
    loop, strategy = ("rounds", "single") if is_last else generator.choice(SETUPS)
    ending = None if is_last else generator.choice(["SIGTERM", "SIGINT", "exit", "exception"])
    validations = ["finally", "unprotected"] if loop in ("rounds", "continuous") else ["copy"]
    rank_sets = [[0, 1], [0, 1], [0], [1]] if ending in ("exit", "exception") else [[0, 1]]
    validation = generator.choice([None, "copy", *validations])
    return SimpleNamespace(
        loop=loop,
        strategy=strategy,
        ending=ending,
        ending_ranks=[0] if strategy == "single" else generator.choice(rank_sets),
        end_phase=generator.randint(1, generator.choice([30, 4 * JOB_STEP_COUNT])),
        signal_delay=generator.uniform(0, generator.choice([5 * PHASE_SECONDS, 1])),
        repeat_delays=[generator.uniform(0, 0.5)] * (generator.random() < 0.3),
        validation=validation,
        ends_in_swap=bool(validation) and generator.random() < 0.35,
        swaps_buffers=generator.random() < 0.5,
        options={"steps_per_round": generator.choice([None, None, JOB_STEP_COUNT // 2])},
    )


def start_rank(plan, rank, site_directory, path):
    if process_id := os.fork():
        return process_id
    output = os.open(f"{path}.output{rank}", os.O_WRONLY | os.O_CREAT)
    os.dup2(output, 1)
    os.dup2(output, 2)
    LOOPS[plan.loop](Job(plan, rank, site_directory, path))
    sys.exit(0)


def supervise_job(plan, site_directory, path):
    """Write the plan, the exit codes, and the private file's states during and after the job."""
    events_path, private_path = Path(f"{path}.events0"), site_directory / "private.safetensors"
    events_path.touch()
    ranks = range(1 + (plan.strategy != "single"))
    running = {rank: start_rank(plan, rank, site_directory, path) for rank in ranks}
    plan.exit_codes, plan.confirmed_count, plan.is_signalled = {}, 0, False
    signal_times = None
    while running:
        if signal_times is None and path.with_suffix(".due").exists():
            signal_times = [time.time() + plan.signal_delay + x for x in (0, *plan.repeat_delays)]
        if signal_times and time.time() > signal_times[0]:
            plan.is_signalled, signal_times = True, signal_times[1:]
            for process_id in running.values():
                os.kill(process_id, signal.Signals[plan.ending])
        if private_path.exists():
            row = load(private_path.read_bytes())["local.first"][0, plan.site, plan.first_step :]
            plan.confirmed_count = max(plan.confirmed_count, int((row == 1).sum()))
        for rank, process_id in list(running.items()):
            if time.time() - events_path.stat().st_mtime > EXIT_TIMEOUT:
                os.kill(process_id, signal.SIGKILL)
            if (result := os.waitpid(process_id, os.WNOHANG))[0]:
                plan.exit_codes[rank] = os.waitstatus_to_exitcode(result[1])
                del running[rank]
        time.sleep(0.03)
    if private_path.exists():
        Path(f"{path}.private").write_bytes(private_path.read_bytes())
    Path(f"{path}.json").write_text(json.dumps(vars(plan)))


def supervise_site(directory, site, job_count, seed, is_last):
    generator = random.Random(f"{seed}/{site}")
    for index in [job_count] if is_last else range(job_count):
        plan = draw_plan(generator, is_last)
        plan.site, plan.first_step = site, index * JOB_STEP_COUNT
        plan.step_capacity = (job_count + 1) * JOB_STEP_COUNT
        site_directory = directory / "cluster" / "sites" / f"site-{site}"
        supervise_job(plan, site_directory, directory / "jobs" / f"{site:02}-{index:03}")


if __name__ == "__main__":
    torch.set_num_threads(1)
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a shell's `&` ignores it
    run_directory, count, run_seed, fault, stage = sys.argv[1:]
    seed_fault(fault)
    gc.freeze()
    for site_index in range(SITE_COUNT):
        if not os.fork():
            supervise_site(Path(run_directory), site_index, int(count), run_seed, stage == "last")
            sys.exit(0)
    sys.exit(max(os.wait()[1] for _ in range(SITE_COUNT)) > 0)

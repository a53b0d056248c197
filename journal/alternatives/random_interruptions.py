"""Signals continuous jobs at random times, and checks what the site's next job resumes.

    python -m journal.alternatives.random_interruptions [JOB_COUNT]

A job is exact if it keeps each finished step once. It spends half of its time with swapped weights.
"""

import itertools
import logging
import multiprocessing
import os
import random
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from blockfed.torch import join_continuously
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepFederation, StepModel, train_step


def run_job(directory, validation, has_handler, step_count):
    logging.disable()
    signal.signal(signal.SIGINT, lambda *_: sys.exit(130))
    if has_handler:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    with join_continuously(model := StepModel(), directory, COUNTS) as site:
        for index in itertools.count():
            train_step(model, index)
            time.sleep(0.002)  # like `loss.item()` on an accelerator
            site.finish_step()
            step_count.value = index + 1
            if validation == "copy":
                site.copy_progress()
            for factor in (0.5, 2) if validation else ():
                model.common.data *= factor
                model.local.data *= factor
                time.sleep(0.004 * (factor < 1))


def classify_job(context, federation, validation):
    directory, step_count = federation.enroll_site(), context.RawValue("i", 0)
    arguments = directory, validation, random.random() < 0.5, step_count
    (process := context.Process(target=run_job, args=arguments)).start()
    while step_count.value < 3 and process.is_alive():
        time.sleep(0.01)
    time.sleep(random.uniform(0, 0.05))
    os.kill(process.pid, random.choice([signal.SIGTERM, signal.SIGINT]))
    process.join(TIMEOUT)
    assert process.exitcode is not None
    federation.cluster.close_round(TIMEOUT)
    with join_continuously(model := StepModel(), directory, {"common": 1}):
        shared, private = model.common.tolist(), model.local.tolist()
    federation.operator.roll_back(0, TIMEOUT)
    if not {*shared, *private} <= {0, 1}:
        return "wrong"
    if shared == private and sum(shared) - step_count.value in (0, 1):
        return "exact"
    return "wrong" if any(shared) else "dropped"


if __name__ == "__main__":
    logging.disable()
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["tests.torch_adapter.step_model", "torch._dynamo"])
    jobs = range(int(sys.argv[1]) if sys.argv[1:] else 20)
    with tempfile.TemporaryDirectory() as root, StepFederation(Path(root)) as federation:
        for validation in (None, "copy", "unprotected"):
            print(validation, Counter(classify_job(context, federation, validation) for _ in jobs))

"""SIGTERM that reaches only the launcher of `torch.multiprocessing`."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.torch_adapter.step_model import TIMEOUT

LAUNCHER = """
import os, signal, sys, time
import torch
from blockfed.torch import join_continuously
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_steps

def run_rank(rank, launcher_pid):
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job ignores it
    with join_continuously(model := StepModel(), sys.argv[1], COUNTS) as site:
        train_steps(site, model, [0, 1])
        os.kill(launcher_pid, signal.SIGTERM)
        time.sleep(TIMEOUT)

torch.multiprocessing.start_processes(run_rank, (os.getpid(),), start_method="fork")
"""


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the ranks get SIGINT")
def test_sigterm_to_the_launcher_submits_the_steps(federation):
    command = [sys.executable, "-c", LAUNCHER, federation.enroll_site()]
    # The pipes close when the rank has exited too.
    subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, check=False)
    federation.cluster.close_round(TIMEOUT)

    assert federation.fetch_values("common", 3) == [1, 1, 0]

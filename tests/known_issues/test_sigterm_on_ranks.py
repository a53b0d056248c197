"""SIGTERM of the second rank does not end the first. See README.md and docs/known-issues.md."""

import contextlib
import os
import signal
import sys
import threading
import time

import pytest
import torch
from torch import distributed
from torch.nn.parallel import DistributedDataParallel

from blockfed import Client
from blockfed.errors import BlockfedError
from blockfed.torch import join_federation
from blockfed.torch.parallel import exit_barrier
from blockfed.torch.termination import termination
from tests.torch_adapter.conftest import federation, shared_federation  # noqa: F401
from tests.torch_adapter.step_model import TIMEOUT, StepModel, train_step
from tests.torch_adapter.test_private_saves import enter_loop
from tests.torch_adapter.test_sharded_exits import build_sharded_model, start_rank

VERSION_TIMEOUT_SECONDS = 3


def handle_sigterm_on_first_rank(rank, site_directory):
    """The second rank's timer is due at the second boundary, and signals in the third step."""

    def interrupt_in_third_step(number):
        third_step.wait()
        interrupt_main_thread(number)

    module = sys.modules[type(termination).__module__]
    module.MAX_STEP_WAIT_SECONDS = module.ALIGNMENT_SECONDS = 0
    exit_barrier.FAILURE_WAIT_SECONDS = 1
    third_step, interrupt_main_thread = threading.Event(), termination._interrupt_main_thread
    model = build_sharded_model()
    if rank == 0:
        signal.signal(signal.SIGTERM, lambda *_: None)
    else:
        termination._interrupt_main_thread = interrupt_in_third_step
    with (
        contextlib.suppress(SystemExit, RuntimeError, BlockfedError),
        enter_loop("rounds", model, site_directory) as finish_step,
    ):
        try:
            for index in range(2):
                train_step(model, 0)
                if index == 1:
                    signal.raise_signal(signal.SIGTERM)
                finish_step()
        finally:
            third_step.set()
        while rank == 1:  # until the timer's signal raises SystemExit
            time.sleep(0.01)
        train_step(model, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md")
def test_handler_on_only_the_first_sharded_rank_keeps_the_steps(federation, tmp_path):  # noqa: F811
    arguments = handle_sigterm_on_first_rank, tmp_path, (directory := federation.enroll_site())
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    loop = join_federation(model := StepModel(), directory, timeout=TIMEOUT)
    with contextlib.closing(loop):
        next(loop).resume_progress()
        assert model.common[0] == 2


def terminate_second_rank_in_wait(rank, site_directory, timeout_path):
    def signal_and_wait(client, *arguments, **options):
        os.kill(process_ids[1], signal.SIGTERM)
        try:
            options["timeout"] = VERSION_TIMEOUT_SECONDS
            return wait_for_version(client, *arguments, **options)
        except TimeoutError:
            timeout_path.touch()
            raise

    distributed.all_gather_object(process_ids := [0, 0], os.getpid())
    model, wait_for_version = DistributedDataParallel(StepModel()), Client.wait_for_version
    with contextlib.suppress(SystemExit, TimeoutError, BlockfedError):
        for _ in join_federation(model, site_directory, timeout=TIMEOUT):
            Client.wait_for_version = signal_and_wait  # only the first rank has a client


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_sigterm_on_the_second_rank_ends_the_wait_for_a_version(federation, tmp_path):  # noqa: F811
    timeout_path = tmp_path / "timeout"
    arguments = terminate_second_rank_in_wait, tmp_path, federation.enroll_site(), timeout_path
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    assert not timeout_path.exists()

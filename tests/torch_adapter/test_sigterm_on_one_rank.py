"""SIGTERM reaches only a rank without the client, as when a scheduler preempts one machine."""

import contextlib
import importlib
import signal
import time

import pytest
import torch
from torch import distributed
from torch.nn.parallel import DistributedDataParallel

from blockfed.torch import join_federation
from blockfed.torch.parallel import ranks
from blockfed.torch.termination import EXIT_STATUS
from tests.torch_adapter.step_model import TIMEOUT, StepModel, train_step
from tests.torch_adapter.test_private_saves import enter_loop
from tests.torch_adapter.test_sharded_exits import build_sharded_model, start_rank
from tests.torch_adapter.test_trainer_exits import run_job

termination = importlib.import_module("blockfed.torch.termination")

LIGHTNING_JOB = """
import pathlib, signal, sys
from tests.torch_adapter import test_lightning

def terminate_rank(module, batch, batch_index):
    if (batch_index, module.global_rank) == (1, 1):
        signal.raise_signal(signal.SIGTERM)

test_lightning.StepModule.on_train_batch_start = terminate_rank
test_lightning.fit_module(pathlib.Path(sys.argv[1]), [*range(8)], strategy="ddp", devices=2)
"""


def terminate_second_rank(rank, site_directory, loop_name, is_sharded):
    def train_forever():
        with enter_loop(loop_name, model, site_directory) as finish_step:
            while True:
                train_step(model, 0)
                steps.append(None)
                if rank == 1 and len(steps) == 2:
                    signal.raise_signal(signal.SIGTERM)
                finish_step()
                time.sleep(0.02)

    model, steps = build_sharded_model() if is_sharded else DistributedDataParallel(StepModel()), []
    with pytest.raises(SystemExit, match=str(EXIT_STATUS)):
        train_forever()
    (site_directory / f"steps-{rank}").write_text(str(len(steps)))


@pytest.mark.parametrize("is_sharded", [False, True])
@pytest.mark.parametrize("loop_name", ["continuous", "rounds"])
def test_all_ranks_exit_at_one_boundary(federation, tmp_path, loop_name, is_sharded):
    directory = federation.enroll_site()
    arguments = terminate_second_rank, tmp_path, directory, loop_name, is_sharded
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)
    if loop_name == "continuous":
        federation.commit_updates()

    (step_count,) = {int(path.read_text()) for path in directory.glob("steps-*")}
    loop = join_federation(model := StepModel(), directory, timeout=TIMEOUT)
    with contextlib.closing(loop):
        next(loop).resume_progress()
        assert model.common[0] == model.local[0] == step_count


def terminate_between_polls(rank, site_directory, loop_name):
    """With long steps, the boundary after the next poll would follow the second rank's timeout."""
    ranks.TERMINATION_POLL_SECONDS, model = 3600, build_sharded_model()
    with (
        contextlib.suppress(SystemExit),
        enter_loop(loop_name, model, site_directory) as finish_step,
    ):
        for index in range(2):
            train_step(model, 0)
            if (rank, index) == (1, 1):
                signal.raise_signal(signal.SIGTERM)
            finish_step()
        raise AssertionError("finish_step did not raise SystemExit")


@pytest.mark.parametrize("loop_name", ["continuous", "rounds"])
def test_sharded_ranks_exit_at_the_next_boundary(federation, tmp_path, loop_name):
    arguments = terminate_between_polls, tmp_path, federation.enroll_site(), loop_name
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)


def handle_sigterm_on_first_rank(rank, site_directory, is_sharded):
    ranks.TERMINATION_POLL_SECONDS, step_count = 0, 0
    model = build_sharded_model() if is_sharded else DistributedDataParallel(StepModel())
    if rank == 0:
        signal.signal(signal.SIGTERM, lambda *_: None)
    with (
        contextlib.suppress(SystemExit),
        enter_loop("continuous", model, site_directory) as finish_step,
    ):
        signal.raise_signal(signal.SIGTERM)
        for _ in range(3):
            train_step(model, 0)
            finish_step()
            step_count += 1
    assert step_count == 3


@pytest.mark.parametrize("is_sharded", [False, True])
def test_handler_of_the_first_rank_decides_when_the_loop_ends(federation, tmp_path, is_sharded):
    arguments = handle_sigterm_on_first_rank, tmp_path, federation.enroll_site(), is_sharded
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)


def continue_after_handler(rank, site_directory, loop_name, is_validating):
    """No module is called in the steps, so only a boundary can end them on both ranks."""

    def run_job():
        with enter_loop(loop_name, model, site_directory) as finish_step:
            train_step(model, 0)
            signal.raise_signal(signal.SIGTERM)
            finish_step()
            while True:
                if is_validating:
                    with torch.no_grad():
                        model(0)
                    model.reshard()
                else:
                    finish_step()
                time.sleep(0.02)

    termination.MAX_STEP_WAIT_SECONDS, model, calls = 3, build_sharded_model(), []
    if rank == 0:
        signal.signal(signal.SIGTERM, lambda *_: calls.append(None))
    with pytest.raises(SystemExit, match=str(EXIT_STATUS)):
        run_job()
    assert len(calls) == (rank == 0)


@pytest.mark.parametrize("is_validating", [False, True])
@pytest.mark.parametrize("loop_name", ["continuous", "rounds"])
def test_sharded_ranks_exit_together_if_the_first_ranks_handler_does_not_stop_them(
    federation, tmp_path, loop_name, is_validating
):
    directory = federation.enroll_site()
    arguments = continue_after_handler, tmp_path, directory, loop_name, is_validating
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)
    if loop_name == "continuous":
        federation.commit_updates()

    loop = join_federation(model := StepModel(), directory, timeout=TIMEOUT)
    with contextlib.closing(loop):
        next(loop).resume_progress()
        assert model.common[0] == model.local[0] == 1


def handle_sigterm_on_second_rank(rank, site_directory, is_after_boundary):
    model = DistributedDataParallel(StepModel())
    signal.signal(signal.SIGTERM, lambda *_: None)
    with enter_loop("rounds", model, site_directory) as finish_step:
        train_step(model, 0)
        if rank == 1 and not is_after_boundary:
            signal.raise_signal(signal.SIGTERM)
        finish_step()
        if rank == 1 and is_after_boundary:
            signal.raise_signal(signal.SIGTERM)
        distributed.barrier()  # the program reduces its flag
        if rank == 1:
            distributed.barrier()  # the first rank has left
    if rank == 0:
        distributed.barrier()


@pytest.mark.parametrize("is_after_boundary", [False, True])
def test_handled_sigterm_resumes_the_round_if_its_rank_leaves_last(
    federation, tmp_path, is_after_boundary
):
    directory = federation.enroll_site()
    arguments = handle_sigterm_on_second_rank, tmp_path, directory, is_after_boundary
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    loop = join_federation(model := StepModel(), directory, timeout=TIMEOUT)
    with contextlib.closing(loop):
        next(loop).resume_progress()
        assert model.common[0] == 1


@pytest.mark.usefixtures("master_port")
def test_lightning_submits_the_steps(federation, tmp_path):
    run_job(LIGHTNING_JOB, federation.enroll_site(), tmp_path)
    federation.cluster.close_round(TIMEOUT)

    assert sorted(federation.fetch_values("common", 8)) == [0] * 4 + [0.5] * 4

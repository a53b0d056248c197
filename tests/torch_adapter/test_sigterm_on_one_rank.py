"""SIGTERM reaches only a rank without the client, as when a scheduler preempts one machine."""

import contextlib
import importlib
import operator
import os
import signal
import time
from functools import partial

import pytest
import torch
from torch import distributed
from torch.nn.parallel import DistributedDataParallel

from blockfed.torch import join_federation
from blockfed.torch.loops.site_progress import SiteProgress
from blockfed.torch.parallel import ranks
from blockfed.torch.termination import EXIT_STATUS
from tests.support import wait_until
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step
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


def send_sigterm_in_next_wait(directory, target_ranks):
    """Call it on both ranks. Rank 0 signals `target_ranks` once rank 1 waits for its result.

    It then writes its monotonic time to the file `signaled`, and fetches the version.
    """

    def broadcast_and_mark(*arguments, **options):
        distributed.broadcast = broadcast
        work = broadcast(*arguments, **options, async_op=True)
        # No bytecode, and so no signal handler, runs between these two C functions.
        functions = partial(os.mkdir, str(directory / "waiting")), work.wait
        list(map(operator.methodcaller("__call__"), functions))

    def run_and_patch(group, function, *arguments):
        if getattr(function, "__name__", "") == "fetch_and_load":
            ranks.RankGroup.run_and_broadcast = run_and_broadcast
            distributed.broadcast = broadcast_and_mark
        return run_and_broadcast(group, function, *arguments)

    def signal_and_fetch(*arguments):
        wait_until((directory / "waiting").exists, TIMEOUT)
        for rank in target_ranks:
            os.kill(process_ids[rank], signal.SIGTERM)
        (directory / "signaled").write_text(str(time.monotonic()))
        fetch_version(*arguments)

    distributed.all_gather_object(process_ids := [0, 0], os.getpid())
    broadcast, run_and_broadcast = distributed.broadcast, ranks.RankGroup.run_and_broadcast
    fetch_version, SiteProgress.fetch_version = SiteProgress.fetch_version, signal_and_fetch
    if distributed.get_rank() == 1:
        ranks.RankGroup.run_and_broadcast = run_and_patch


def terminate_second_rank_in_wait(rank, site_directory, directory, is_sharded):
    def run_job():
        loop = join_federation(model, site_directory, timeout=TIMEOUT)
        with contextlib.closing(loop):
            training_round = next(loop)
            train_step(model, 0)
            training_round.submit(COUNTS)
            send_sigterm_in_next_wait(directory, [1])
            training_round = next(loop)
            wait_until(lambda: training_round.finish_step(COUNTS, example_count=0), TIMEOUT)

    termination.MAX_STEP_WAIT_SECONDS = 3600  # only a boundary ends the ranks
    model = build_sharded_model() if is_sharded else DistributedDataParallel(StepModel())
    with pytest.raises(SystemExit, match=str(EXIT_STATUS)):
        run_job()


@pytest.mark.parametrize("is_sharded", [False, True])
def test_all_ranks_exit_after_the_wait_for_a_version(federation, tmp_path, is_sharded):
    arguments = terminate_second_rank_in_wait, tmp_path, federation.enroll_site(), tmp_path
    context = torch.multiprocessing.spawn(start_rank, (*arguments, is_sharded), 2, join=False)
    wait_until(lambda: (tmp_path / "signaled").exists() or context.join(0), 3 * TIMEOUT)
    federation.commit_updates()
    wait_until(lambda: context.join(0), 2 * TIMEOUT)

    assert federation.fetch_values("common", 1) == [1]


def handle_sigterm_in_wait(rank, site_directory, directory):
    termination.MAX_STEP_WAIT_SECONDS, model, deadlines = 3600, build_sharded_model(), []
    send_sigterm_in_next_wait(directory, [1, 0])
    if rank == 0:
        signal.signal(signal.SIGTERM, lambda *_: None)
    with (
        contextlib.suppress(SystemExit),
        enter_loop("rounds", model, site_directory) as finish_step,
    ):
        finish_step()
        deadlines.append(termination.termination._exit_deadline)
    (deadline,) = deadlines
    if rank == 1:  # its timeout starts after the wait, not at the signal
        signaled_at = float((directory / "signaled").read_text())
        assert signaled_at < deadline - termination.MAX_STEP_WAIT_SECONDS < time.monotonic()


def test_wait_for_a_version_does_not_shorten_the_time_after_a_handler(federation, tmp_path):
    arguments = handle_sigterm_in_wait, tmp_path, federation.enroll_site(), tmp_path
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)


@pytest.mark.usefixtures("master_port")
def test_lightning_submits_the_steps(federation, tmp_path):
    run_job(LIGHTNING_JOB, federation.enroll_site(), tmp_path)
    federation.cluster.close_round(TIMEOUT)

    assert sorted(federation.fetch_values("common", 8)) == [0] * 4 + [0.5] * 4

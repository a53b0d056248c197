"""Signals after which the ranks do not exit together. See docs/known-issues.md."""

import contextlib
import os
import signal
import sys
from datetime import timedelta

import pytest
import torch
from torch import distributed
from torch.nn.parallel import DistributedDataParallel

from blockfed import Client
from blockfed.errors import BlockfedError
from blockfed.torch import join_federation
from blockfed.torch.loops.site_progress import SiteProgress
from blockfed.torch.parallel import exit_barrier
from blockfed.torch.parallel.ranks import RankGroup
from blockfed.torch.termination import termination
from tests.support import wait_until
from tests.torch_adapter.conftest import federation, shared_federation  # noqa: F401
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step
from tests.torch_adapter.test_private_saves import enter_loop
from tests.torch_adapter.test_sharded_exits import build_sharded_model, start_rank

VERSION_TIMEOUT_SECONDS = 3
COLLECTIVE_TIMEOUT = timedelta(seconds=2)  # ends a deadlock


def pause_after_postponed_exit(rank, site_directory):
    """Both timers expire after the boundary, before the next call of the module."""
    module = sys.modules[type(termination).__module__]
    module.MAX_STEP_WAIT_SECONDS, module.ALIGNMENT_SECONDS = 3600, 0
    exit_barrier.FAILURE_WAIT_SECONDS = 1
    model = build_sharded_model()
    if rank == 0:
        signal.signal(signal.SIGTERM, lambda *_: None)
    with (
        contextlib.suppress(SystemExit, RuntimeError, BlockfedError),
        enter_loop("rounds", model, site_directory) as finish_step,
    ):
        train_step(model, 0)
        signal.raise_signal(signal.SIGTERM)
        finish_step()
        termination._interrupt_main_thread(signal.SIGTERM)  # the timer's function
        train_step(model, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_pause_after_the_first_ranks_handler_keeps_the_steps(federation, tmp_path):  # noqa: F811
    arguments = pause_after_postponed_exit, tmp_path, (directory := federation.enroll_site())
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    loop = join_federation(model := StepModel(), directory, timeout=TIMEOUT)
    with contextlib.closing(loop):
        next(loop).resume_progress()
        assert model.common[0] == 1


@contextlib.contextmanager
def record_timeout(timeout_path):
    try:
        yield
    except RuntimeError as error:
        if "Timed out" not in str(error):
            raise
        timeout_path.touch()
        os._exit(0)  # ends the other rank's collective


def raise_in_handlers(rank, site_directory, timeout_path):
    def handle_signal(*_):
        distributed.distributed_c10d._set_pg_timeout(COLLECTIVE_TIMEOUT)
        raise RuntimeError("preempted")

    def broadcast_and_signal(*arguments, **options):
        """Python runs the handler of a signal in a collective when that returns."""
        distributed.broadcast = broadcast
        broadcast(*arguments, **options)
        signal.raise_signal(signal.SIGUSR1)

    def start_load(*arguments):
        if rank == 1:
            distributed.broadcast = broadcast_and_signal
        with record_timeout(timeout_path):
            return run_and_broadcast(*arguments)

    model, broadcast = DistributedDataParallel(StepModel()), distributed.broadcast
    run_and_broadcast, RankGroup.run_and_broadcast = RankGroup.run_and_broadcast, start_load
    SiteProgress.fetch_version = lambda *_: signal.raise_signal(signal.SIGUSR1)
    signal.signal(signal.SIGUSR1, handle_signal)
    with contextlib.suppress(RuntimeError, BlockfedError):
        next(join_federation(model, site_directory, timeout=TIMEOUT))


def call_barrier_in_handlers(rank, site_directory, timeout_path):
    def handle_signal(*_):
        distributed.distributed_c10d._set_pg_timeout(COLLECTIVE_TIMEOUT)
        with record_timeout(timeout_path):
            distributed.barrier()
        sys.exit(1)

    def start_load(*arguments):
        if rank == 1:
            signal.raise_signal(signal.SIGTERM)
        return run_and_broadcast(*arguments)

    model = DistributedDataParallel(StepModel())
    run_and_broadcast, RankGroup.run_and_broadcast = RankGroup.run_and_broadcast, start_load
    SiteProgress.fetch_version = lambda *_: signal.raise_signal(signal.SIGTERM)
    signal.signal(signal.SIGTERM, handle_signal)
    with contextlib.suppress(SystemExit, RuntimeError, BlockfedError):
        next(join_federation(model, site_directory, timeout=TIMEOUT))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
@pytest.mark.parametrize("run_job", [raise_in_handlers, call_barrier_in_handlers])
def test_handlers_in_the_wait_for_a_version_do_not_deadlock(federation, tmp_path, run_job):  # noqa: F811
    timeout_path = tmp_path / "timeout"
    arguments = run_job, tmp_path, federation.enroll_site(), timeout_path
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    assert not timeout_path.exists()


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


def signal_before_wait(rank, site_directory, checkpoint_path):
    """Rank 1's timer starts after `submit`, and expires in the wait for the next version."""

    def expire_and_load(*arguments):
        termination._interrupt_main_thread(signal.SIGTERM)  # the timer's function
        return run_and_broadcast(*arguments)

    module = sys.modules[type(termination).__module__]
    module.MAX_STEP_WAIT_SECONDS, module.ALIGNMENT_SECONDS = 3600, 0
    exit_barrier.FAILURE_WAIT_SECONDS = 1
    model, run_and_broadcast = build_sharded_model(), RankGroup.run_and_broadcast
    if rank == 0:
        signal.signal(signal.SIGTERM, lambda *_: None)
    loop = join_federation(model, site_directory, timeout=TIMEOUT)
    with contextlib.suppress(SystemExit, RuntimeError, BlockfedError), contextlib.closing(loop):
        training_round = next(loop)
        train_step(model, 0)
        training_round.submit(COUNTS)
        signal.raise_signal(signal.SIGTERM)
        if rank == 1:
            RankGroup.run_and_broadcast = expire_and_load
        training_round = next(loop)
        train_step(model, 0)
        training_round.finish_step(COUNTS, example_count=1)
        checkpoint_path.touch()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_sigterm_before_a_long_wait_lets_the_program_save(federation, tmp_path):  # noqa: F811
    checkpoint_path = tmp_path / "checkpoint"
    arguments = signal_before_wait, tmp_path, federation.enroll_site(), checkpoint_path
    context = torch.multiprocessing.spawn(start_rank, arguments, nprocs=2, join=False)
    try:
        federation.commit_updates()
        wait_until(lambda: context.join(0), 2 * TIMEOUT)
    except AssertionError as error:
        pytest.fail(f"the job did not submit and end: {error}")

    assert checkpoint_path.exists()

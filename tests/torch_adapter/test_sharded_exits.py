"""What FSDP2's ranks save when they leave a loop. One job runs several exits, to save time."""

import contextlib
import itertools
import os
import signal
import time
from functools import partial
from unittest.mock import patch

import pytest
import torch
from torch import distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from blockfed.errors import BlockfedError
from blockfed.torch import join_federation
from blockfed.torch.loops import private_saver
from blockfed.torch.loops.session import SiteSession
from blockfed.torch.parallel import exit_barrier
from blockfed.torch.parallel.ranks import RankGroup
from blockfed.torch.termination import termination
from tests.support import wait_until
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step
from tests.torch_adapter.test_interruptions import signal_handlers  # noqa: F401
from tests.torch_adapter.test_private_saves import LOOP_NAMES, enter_loop, read_private_values


def start_rank(rank, run_job, directory, *arguments):
    private_saver.MIN_INTERVAL_SECONDS = 3600  # only the first boundary saves
    distributed.init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=2)
    run_job(rank, *arguments)
    os._exit(0)  # the process group may be broken


def build_sharded_model():
    return fully_shard(StepModel(), mesh=init_device_mesh("cpu", (2,)))


def train_shards(model, finish_step, step_count):
    for _ in range(step_count):
        train_step(model, -distributed.get_rank())  # adds 0.5 to one element of each shard
        finish_step()


def count_saved_steps(site_directory, pattern="private.safetensors"):
    """Return the count of each shard."""
    return (2 * read_private_values(site_directory, pattern)[[0, -1]]).tolist()


def edit_shard(parameter):
    parameter.detach().to_local()[-1] += 50


def run_exits(rank, site_directories):
    for (loop_name, exit_name), site_directory in site_directories.items():
        model = build_sharded_model()
        with contextlib.suppress(KeyError), enter_loop(loop_name, model, site_directory) as finish:
            train_shards(model, finish, 2)
            model.zero_grad()
            model(-rank).backward()
            if rank == 1 and exit_name == "step_on_one_rank":
                torch.optim.SGD(model.parameters(), lr=1).step()
            elif rank == 1 and exit_name.endswith("edit"):
                edit_shard(model.local if exit_name == "private_edit" else model.common)
            raise KeyError
        distributed.barrier()


def test_private_block_is_saved_only_from_one_boundary_of_all_ranks(federation, tmp_path):
    expected_counts = {  # in private.safetensors, and in a conflict file
        **{(loop_name, "boundary"): ([2, 2], None) for loop_name in LOOP_NAMES},
        ("continuous", "shared_edit"): ([2, 2], None),
        ("continuous", "private_edit"): ([1, 1], [2, 102]),
        ("continuous", "step_on_one_rank"): ([1, 1], [2, 3]),
        ("rounds", "step_on_one_rank"): ([1, 1], [2, 3]),
        ("rounds", "private_edit"): ([1, 1], [2, 102]),
    }
    directories = {case: federation.enroll_site() for case in expected_counts}

    torch.multiprocessing.spawn(start_rank, (run_exits, tmp_path, directories), nprocs=2)

    actual_counts = {
        case: (
            count_saved_steps(path),
            count_saved_steps(path, "*.conflict-*") if any(path.glob("*.conflict-*")) else None,
        )
        for case, path in directories.items()
    }
    assert actual_counts == expected_counts


def run_periodic_saves(rank, site_directories):
    private_saver.MIN_INTERVAL_SECONDS = private_saver.INTERVAL_SAVE_DURATIONS = 0
    for loop_name, site_directory in site_directories.items():
        with enter_loop(loop_name, model := build_sharded_model(), site_directory) as finish_step:
            train_shards(model, finish_step, 5)
            assert rank == 1 or count_saved_steps(site_directory) == [5, 5]
    distributed.barrier()


def test_shards_are_saved_periodically(federation, tmp_path):
    directories = {loop_name: federation.enroll_site() for loop_name in LOOP_NAMES}

    torch.multiprocessing.spawn(start_rank, (run_periodic_saves, tmp_path, directories), nprocs=2)


def interrupt_submit(rank, site_directories):
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job ignores it
    distributed.all_gather_object(process_ids := [0, 0], os.getpid())
    for signalled_ranks, site_directory in site_directories.items():

        def send_signals(*_, signalled_ranks=signalled_ranks):
            for other_rank in signalled_ranks:
                os.kill(process_ids[other_rank], signal.SIGINT)
            time.sleep(TIMEOUT)

        loop = join_federation(model := build_sharded_model(), site_directory, timeout=TIMEOUT)
        with contextlib.closing(loop), patch.object(SiteSession, "prepare_update", send_signals):
            training_round = next(loop)
            train_shards(model, lambda: None, 2)
            with pytest.raises(KeyboardInterrupt):
                training_round.submit(COUNTS)
        distributed.barrier()


def test_sigint_in_submit_keeps_the_steps_of_every_shard(federation, tmp_path):
    directories = {ranks: federation.enroll_site() for ranks in ((1, 0), (0,))}

    torch.multiprocessing.spawn(start_rank, (interrupt_submit, tmp_path, directories), nprocs=2)

    for site_directory in directories.values():
        loop = join_federation(model := StepModel(), site_directory, timeout=TIMEOUT)
        with contextlib.closing(loop):
            next(loop).resume_progress()
            assert model.common[[0, -1]].tolist() == [1, 1]


def interrupt_validation(rank, site_directories):
    """One rank is still validating when the other enters `submit`."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    distributed.all_gather_object(process_ids := [0, 0], os.getpid())
    for slow_rank, site_directory in site_directories.items():
        loop = join_federation(model := build_sharded_model(), site_directory, timeout=TIMEOUT)
        with contextlib.suppress(KeyboardInterrupt), contextlib.closing(loop):
            training_round = next(loop)
            train_shards(model, lambda x=training_round: x.finish_step(COUNTS, example_count=1), 3)
            barrier = training_round._ranks.host_copy.exit_barrier
            if rank == slow_rank:
                key = f"{barrier._exit_key}/arrivals"
                wait_until(partial(barrier._store.add, key, 0), TIMEOUT)
                os.kill(process_ids[1 - rank], signal.SIGINT)
                signal.raise_signal(signal.SIGINT)
            training_round.submit(COUNTS)
        distributed.barrier()


def test_sigint_beside_submit_keeps_the_steps_of_every_shard(federation, tmp_path):
    directories = {rank: federation.enroll_site() for rank in range(2)}

    torch.multiprocessing.spawn(start_rank, (interrupt_validation, tmp_path, directories), nprocs=2)

    for site_directory in directories.values():
        assert count_saved_steps(site_directory) == [3, 3]
        loop = join_federation(model := StepModel(), site_directory, timeout=TIMEOUT)
        with contextlib.closing(loop):
            next(loop).resume_progress()
            assert model.common[[0, -1]].tolist() == [1.5, 1.5]


def interrupt_step(rank, site_directories):
    """A rank without the signal enters the next step's collectives."""
    signal.signal(signal.SIGINT, signal.default_int_handler)

    def run_job(loop_name, signalled_ranks, site_directory):
        with enter_loop(loop_name, model := build_sharded_model(), site_directory) as finish_step:
            train_shards(model, finish_step, 2 + (len(signalled_ranks) > 1))
            if rank in signalled_ranks:
                signal.raise_signal(signal.SIGINT)
            if len(signalled_ranks) > 1:
                raise RuntimeError("DataLoader worker exited unexpectedly")
            train_shards(model, finish_step, 2)

    for case, site_directory in site_directories.items():
        with pytest.raises(KeyboardInterrupt):
            run_job(*case, site_directory)
        distributed.barrier()


def test_sigint_between_boundaries_keeps_the_steps_of_every_shard(federation, tmp_path):
    cases = itertools.product(LOOP_NAMES, [(0,), (1,), (0, 1)])
    directories = {case: federation.enroll_site() for case in cases}

    torch.multiprocessing.spawn(start_rank, (interrupt_step, tmp_path, directories), nprocs=2)

    for (loop_name, _), site_directory in directories.items():
        assert count_saved_steps(site_directory) == [3, 3]
        if loop_name != "continuous":
            loop = join_federation(model := StepModel(), site_directory, timeout=TIMEOUT)
            with contextlib.closing(loop):
                next(loop).resume_progress()
                assert model.common[[0, -1]].tolist() == [1.5, 1.5]
    ledger = federation.operator.get_record(federation.cluster.close_round(TIMEOUT)).ledger
    assert [update.step_count for update in ledger.updates] == [3] * 3
    assert federation.fetch_values("common", 1) == [1.5]


def interrupt_first_step(rank, site_directory):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with enter_loop("rounds", model := build_sharded_model(), site_directory) as finish_step:
        if rank == 0:
            signal.raise_signal(signal.SIGINT)
        with pytest.raises(KeyboardInterrupt):
            train_shards(model, finish_step, 2)


def test_sigint_before_the_first_step_raises_on_every_rank(federation, tmp_path):
    arguments = interrupt_first_step, tmp_path, federation.enroll_site()

    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    assert count_saved_steps(arguments[-1]) == [1, 1]


@pytest.mark.usefixtures("signal_handlers")
def test_sigint_during_the_delivery_of_signals_waits_for_the_other_ranks():
    call_handler, boundary_indexes = termination.call_deferred_handler, []

    def interrupt_delivery(*arguments):
        del termination.call_deferred_handler
        signal.raise_signal(signal.SIGINT)
        call_handler(*arguments)

    def run_loop():
        with termination.watch_loop(lambda: None, has_ranks=True):
            termination.share_interrupt(is_pending=False)
            for index in range(3):
                with termination.defer_exit():
                    boundary_indexes.append(index)
                    termination.share_interrupt(termination.has_default_interrupt)
                    if index == 0:
                        termination.call_deferred_handler = interrupt_delivery

    with pytest.raises(KeyboardInterrupt):
        run_loop()

    assert boundary_indexes == [0, 1]


def leave_after_unmatched_collective(rank):
    ranks = RankGroup(build_sharded_model())
    work = distributed.barrier(async_op=True) if rank == 1 else None

    assert ranks.gather_after_interruption() == exit_barrier.NO_MATCH

    work.wait() if work else distributed.barrier()


def test_gather_does_not_pair_with_a_pending_collective(tmp_path):
    torch.multiprocessing.spawn(start_rank, (leave_after_unmatched_collective, tmp_path), nprocs=2)


def fail_beside_hung_rank(rank, site_directory):
    with (
        patch.object(exit_barrier, "FAILURE_WAIT_SECONDS", 0),
        contextlib.suppress(KeyError),
        enter_loop("continuous", model := build_sharded_model(), site_directory) as finish_step,
    ):
        train_shards(model, finish_step, 2)
        if rank == 1:
            wait_until((site_directory / "exited").exists, TIMEOUT)
        raise KeyError
    (site_directory / "exited").touch()


def test_exception_does_not_wait_for_a_rank_that_hangs_outside_collectives(federation, tmp_path):
    arguments = fail_beside_hung_rank, tmp_path, federation.enroll_site()

    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    assert count_saved_steps(arguments[-1]) == [2, 2]


def fail_beside_blocked_rank(rank, site_directory, failed_rank, error_type=KeyError):
    with (
        patch.object(exit_barrier, "FAILURE_WAIT_SECONDS", 0),
        contextlib.suppress(error_type, RuntimeError),
        enter_loop("continuous", model := build_sharded_model(), site_directory) as finish_step,
    ):
        train_shards(model, finish_step, 5)
        if rank == failed_rank:
            raise error_type
        train_shards(model, finish_step, 1)


@pytest.mark.parametrize("failed_rank", [0, 1])
def test_exception_on_one_rank_keeps_the_private_steps(federation, tmp_path, failed_rank):
    directory = federation.enroll_site()

    arguments = fail_beside_blocked_rank, tmp_path, directory, failed_rank
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    assert count_saved_steps(directory) == [5, 5]
    assert not list(directory.glob("*conflict*"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="shared shards are not copied")
def test_interrupt_beside_a_blocked_rank_keeps_the_shared_steps(federation, tmp_path):
    arguments = fail_beside_blocked_rank, tmp_path, federation.enroll_site(), 0, KeyboardInterrupt
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)
    federation.cluster.close_round(TIMEOUT)

    assert federation.fetch_values("common", 1) == [2.5]


def fail_after_unmatched_collective(rank, site_directory):
    with (
        contextlib.suppress(KeyError),
        enter_loop("continuous", model := build_sharded_model(), site_directory) as finish_step,
    ):
        train_shards(model, finish_step, 5)
        work = distributed.barrier(async_op=True) if rank == 1 else None
        raise KeyError
    work.wait() if work else distributed.barrier()


def test_exit_after_an_unmatched_collective_keeps_the_private_steps(federation, tmp_path):
    arguments = fail_after_unmatched_collective, tmp_path, federation.enroll_site()
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    assert count_saved_steps(arguments[-1]) == [5, 5]


@pytest.mark.parametrize(
    ("has_failed", "is_terminating", "late_counts", "timeout"),
    [
        pytest.param(False, False, {"0": 1}, 1800, id="busy_rank"),
        pytest.param(False, True, {"0": 1}, 30, id="busy_rank_after_sigterm"),
        pytest.param(False, False, None, 30, id="backend_without_counts"),
        pytest.param(True, False, {"0": 1}, 10, id="busy_rank_after_a_failure"),
        pytest.param(False, True, {"0": 2}, 10, id="blocked_rank"),
    ],
)
def test_timeout_for_a_rank_that_has_not_left(has_failed, is_terminating, late_counts, timeout):
    report = exit_barrier.ExitReport(has_failed=has_failed)
    first_state = exit_barrier._RankState(report, is_terminating, timeout, {"0": 1})
    late_state = exit_barrier._RankState(None, False, 0, late_counts)
    exit_barrier._validate_wait([first_state._replace(wait_seconds=timeout - 1), late_state])

    with pytest.raises(RuntimeError, match="rank 1"):
        exit_barrier._validate_wait([first_state, late_state])


def leave_beside_waiting_rank(rank, site_directory, loop_name, failed_rank, error_type):
    """The other rank waits in `submit`, or at the end of the continuous block."""

    def run_job():
        if loop_name == "continuous":
            with enter_loop(loop_name, model, site_directory) as finish_step:
                train_shards(model, finish_step, 3)
                if rank == failed_rank:
                    raise error_type
        else:
            for training_round in join_federation(model, site_directory, timeout=TIMEOUT):
                train_shards(model, lambda: None, 3)
                if rank == failed_rank:
                    raise error_type
                training_round.submit(COUNTS)

    model, path = build_sharded_model(), site_directory / "reported"
    with pytest.raises(error_type if rank == failed_rank else BlockfedError) as error:
        run_job()
    if rank == failed_rank:
        path.touch()
    else:
        assert "by peer" in str(error.value)
        assert path.exists()


@pytest.mark.parametrize(
    ("loop_name", "failed_rank", "error_type"),
    [("rounds", 0, KeyError), ("continuous", 1, SystemExit), ("continuous", 1, KeyError)],
)
def test_waiting_rank_raises_after_the_failed_process_has_ended(
    federation, tmp_path, loop_name, failed_rank, error_type
):
    """`torchrun` ends every rank at the first exit, before another can print its traceback."""
    directory = federation.enroll_site()
    arguments = leave_beside_waiting_rank, tmp_path, directory, loop_name, failed_rank, error_type
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    assert count_saved_steps(directory) == [3, 3]
    if loop_name == "continuous":
        federation.cluster.close_round(TIMEOUT)
        assert federation.fetch_values("common", 1) == [1.5]


def break_beside_waiting_rank(rank, site_directory):
    exit_barrier.MIN_WAIT_SECONDS = 3
    with contextlib.suppress(BlockfedError):
        for training_round in join_federation(model := build_sharded_model(), site_directory):
            train_shards(model, lambda: None, 3)
            if rank == 1:
                break
            training_round.submit(COUNTS)
    distributed.barrier()


def test_waiting_rank_raises_if_the_other_process_continues(federation, tmp_path):
    arguments = break_beside_waiting_rank, tmp_path, federation.enroll_site()
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    assert count_saved_steps(arguments[-1]) == [3, 3]


def exit_with_schedule_free_shards(rank, site_directories):
    model = build_sharded_model()
    optimizer = pytest.importorskip("schedulefree").SGDScheduleFree(model.parameters(), 1)
    for is_first_job in (True, False):  # the second load has an optimizer in evaluation mode
        directory = site_directories[is_first_job]
        with (
            contextlib.suppress(KeyError, SystemExit),
            enter_loop("continuous", model, directory) as finish_step,
        ):
            optimizer.train()
            for _ in range(3):
                optimizer.zero_grad()
                model(-rank).backward()
                optimizer.step()
                finish_step()
            raise SystemExit if rank == 0 and not is_first_job else KeyError
        optimizer.eval()


def test_rank_with_an_exception_sends_its_shards_in_the_mode_of_the_load(federation, tmp_path):
    directories = federation.enroll_site(), federation.enroll_site()
    arguments = exit_with_schedule_free_shards, tmp_path, directories
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)
    federation.commit_updates()

    values = federation.fetch_version().tensors["common"]
    assert values[0] == values[-1] > 0

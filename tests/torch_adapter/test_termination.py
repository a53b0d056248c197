"""Jobs in their own processes, which signals and exceptions end."""

import contextlib
import multiprocessing
import os
import signal
import sys
import time

import pytest
import torch
from safetensors.torch import load_file

from blockfed.client.background import run_in_background
from blockfed.torch import join_continuously, join_federation
from blockfed.torch.loops.callback import ContinuousCallback
from blockfed.torch.loops.session import SiteSession
from blockfed.torch.termination import EXIT_STATUS, termination
from tests.torch_adapter.step_model import (
    COUNTS,
    TIMEOUT,
    StepModel,
    train_step,
    train_steps,
    wait_for_merge,
)
from tests.torch_adapter.test_continuous import join_site
from tests.torch_adapter.test_continuous_processes import join_process_group
from tests.torch_adapter.test_resume import run_job

CONTEXT = multiprocessing.get_context("forkserver")
CONTEXT.set_forkserver_preload([__name__, "torch._dynamo"])


@pytest.fixture
def start_process(request):
    def start(function, *arguments):
        process = CONTEXT.Process(target=function, args=arguments)
        process.start()
        request.addfinalizer(process.kill)
        return process

    return start


def wait_for_exit_code(process):
    process.join(TIMEOUT)
    return process.exitcode


def terminate_and_wait():
    signal.raise_signal(signal.SIGTERM)
    time.sleep(2 * TIMEOUT)


def terminate_between_steps(site_directory):
    with join_continuously(model := StepModel(), site_directory, COUNTS) as site:
        train_steps(site, model, [0])
        signal.raise_signal(signal.SIGTERM)
        train_steps(site, model, [1, 2])


def terminate_with_own_handler(site_directory):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_STATUS))
    with join_continuously(model := StepModel(), site_directory, COUNTS) as site:
        train_steps(site, model, [0, 1])
        terminate_and_wait()


def start_callback(site_directory):
    """Like a Hugging Face trainer, the caller never tells the callback of an exception."""
    callback, model = ContinuousCallback(site_directory, COUNTS), StepModel()
    callback.start_training(model)
    for index in range(2):
        train_step(model, index)
        callback.finish_step()


def terminate_trainer(site_directory):
    start_callback(site_directory)
    terminate_and_wait()


def fail_trainer(site_directory):
    start_callback(site_directory)
    raise MemoryError


def terminate_round(site_directory):
    model = StepModel()
    for _ in join_federation(model, site_directory):
        for index in range(2):
            train_step(model, index)
        terminate_and_wait()


@pytest.mark.parametrize(
    "job", [terminate_between_steps, terminate_with_own_handler, terminate_trainer]
)
def test_sigterm_submits_the_progress(federation, start_process, job):
    site_directory = federation.enroll_site()
    assert wait_for_exit_code(start_process(job, site_directory)) == EXIT_STATUS
    federation.commit_updates()

    assert federation.fetch_values("common", 3) == [1, 1, 0]
    assert load_file(site_directory / "private.safetensors")["local"][:3].tolist() == [1, 1, 0]


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_next_job_continues_a_terminated_round(federation, start_process, has_checkpoint):
    site_directory, model = federation.enroll_site(), StepModel()
    assert wait_for_exit_code(start_process(terminate_round, site_directory)) == EXIT_STATUS
    for index in range(2 * has_checkpoint):
        train_step(model, index)

    for training_round in join_federation(model, site_directory, timeout=TIMEOUT):
        train_step(model, 2)
        training_round.submit(COUNTS)
        break
    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates

    assert federation.fetch_values("common", 4) == [1, 1, 1, 0]
    assert update.step_count == 3


def terminate_next_save(is_slow):
    """SIGTERM arrives in the save at the loop's end. With `is_slow`, its timeout expires there."""
    save_state = SiteSession.save_after_interruption

    def save_after_signal(*arguments):
        if not is_slow:
            termination._wait_seconds = 2 * TIMEOUT
        signal.raise_signal(signal.SIGTERM)
        if is_slow:
            termination._timer.join()
        save_state(*arguments)

    SiteSession.save_after_interruption = save_after_signal


def terminate_break(site_directory, is_slow):
    terminate_next_save(is_slow)
    for training_round in join_federation(model := StepModel(), site_directory):
        train_step(model, 0)
        training_round.submit(COUNTS)
        break


@pytest.mark.parametrize("is_slow", [True, False])
def test_sigterm_during_break_ends_the_process(federation, start_process, is_slow):
    process = start_process(terminate_break, site_directory := federation.enroll_site(), is_slow)

    assert wait_for_exit_code(process) == -signal.SIGTERM
    assert (site_directory / "progress.safetensors").exists()


def discard_default_sigterm():
    """As the kernel does for process 1 of a container."""

    def raise_handled_signal(number, raise_signal=signal.raise_signal):
        if callable(signal.getsignal(number)):
            raise_signal(number)

    signal.raise_signal = raise_handled_signal


def terminate_break_as_init_process(site_directory):
    discard_default_sigterm()
    terminate_break(site_directory, is_slow=False)


def terminate_init_process_after_exit_on_another_thread(site_directory):
    discard_default_sigterm()
    next(rounds := join_federation(StepModel(), site_directory))
    run_in_background(rounds.close).result()
    signal.raise_signal(signal.SIGTERM)


@pytest.mark.parametrize(
    "job", [terminate_break_as_init_process, terminate_init_process_after_exit_on_another_thread]
)
def test_sigterm_ends_an_init_process(federation, start_process, job):
    assert wait_for_exit_code(start_process(job, federation.enroll_site())) == EXIT_STATUS


def terminate_close(site_directory, is_slow):
    terminate_next_save(is_slow)
    try:
        with contextlib.closing(join_federation(model := StepModel(), site_directory)) as rounds:
            training_round = next(rounds)
            train_step(model, 0)
            training_round.submit(COUNTS)
    finally:
        (site_directory / "finalized").touch()


@pytest.mark.parametrize("is_slow", [True, False])
def test_sigterm_during_close_runs_finally_clauses(federation, start_process, is_slow):
    process = start_process(terminate_close, site_directory := federation.enroll_site(), is_slow)

    assert wait_for_exit_code(process) == EXIT_STATUS
    assert (site_directory / "finalized").exists()


def terminate_block_exit(site_directory, has_error):
    try:
        with join_continuously(model := StepModel(), site_directory, COUNTS) as site:
            train_steps(site, model, [0])
            termination._wait_seconds = 2 * TIMEOUT
            signal.raise_signal(signal.SIGTERM)
            if has_error:
                raise RuntimeError("a DataLoader worker has exited")
    finally:
        (site_directory / "finalized").touch()


@pytest.mark.parametrize("has_error", [False, True])
def test_sigterm_before_the_exit_runs_finally_clauses(federation, start_process, has_error):
    site_directory = federation.enroll_site()
    process = start_process(terminate_block_exit, site_directory, has_error)

    assert wait_for_exit_code(process) == EXIT_STATUS
    assert (site_directory / "finalized").exists()
    federation.commit_updates()
    assert federation.fetch_values("common", 4) == [1, 0, 0, 0]


def terminate_evaluation(site_directory, version_number):
    def evaluate_version(site):
        if site.base_version == version_number:
            terminate_and_wait()

    with join_site(model := StepModel(), site_directory, on_version=evaluate_version) as site:
        train_steps(site, model, range(3))
        wait_for_merge(site, version_number)


def test_sigterm_interrupts_on_version(federation, start_process):
    number = federation.fetch_version().number + 1
    process = start_process(terminate_evaluation, federation.enroll_site(), number)
    federation.commit_updates()
    assert wait_for_exit_code(process) == EXIT_STATUS
    federation.commit_updates()

    assert federation.fetch_values("common", 4) == [1, 1, 0.5, 0]


def terminate_process_group(site_directory):
    os.setsid()  # the group has this process and its DataLoader workers
    with join_continuously(model := StepModel(), site_directory, COUNTS) as site:
        for index in torch.utils.data.DataLoader(range(100), num_workers=2):
            train_steps(site, model, index)
            if index == 1:
                os.killpg(os.getpid(), signal.SIGTERM)
                time.sleep(2 * TIMEOUT)


def test_sigterm_also_reaches_the_data_loader_workers(federation, start_process):
    process = start_process(terminate_process_group, federation.enroll_site())
    assert wait_for_exit_code(process) == EXIT_STATUS
    federation.commit_updates()

    assert federation.fetch_values("common", 3) == [1, 1, 0]


def terminate_rank(rank, directory, site_directory, is_sharded):
    join_process_group(rank, directory)
    if is_sharded:
        mesh = torch.distributed.init_device_mesh("cpu", (2,))
        model = torch.distributed.fsdp.fully_shard(StepModel(), mesh=mesh)
    else:
        model = torch.nn.parallel.DistributedDataParallel(StepModel())
    with join_continuously(model, site_directory, COUNTS) as site:
        train_steps(site, model, [rank])
    with join_continuously(model, site_directory, COUNTS) as site:
        signal.raise_signal(signal.SIGTERM)
        train_steps(site, model, [2, 3])


@pytest.mark.parametrize("is_sharded", [False, True], ids=["ddp", "fsdp2"])
def test_ranks_resume_and_exit_at_the_same_step(federation, start_process, tmp_path, is_sharded):
    arguments = tmp_path, federation.enroll_site(), is_sharded
    processes = [start_process(terminate_rank, rank, *arguments) for rank in range(2)]
    assert list(map(wait_for_exit_code, processes)) == [EXIT_STATUS] * 2
    federation.commit_updates()
    run_job(arguments[1])
    federation.submit_rare_update()
    federation.commit_updates(2)

    assert federation.fetch_values("common", 4) == [0.5, 0.5, 0.5, 0]
    assert federation.fetch_values("rare", 4) == [0.25, 0.25, 0.5, 0]


def test_caught_failure_of_a_trainer_keeps_its_finished_steps(federation, start_process):
    """`multiprocessing` catches the exception, so the exit hook does not see it."""
    site_directory = federation.enroll_site()
    assert wait_for_exit_code(start_process(fail_trainer, site_directory)) == 1

    assert load_file(site_directory / "private.safetensors")["local"][:3].tolist() == [1, 1, 0]
    federation.commit_updates()
    assert federation.fetch_values("common", 3) == [1, 1, 0]


def kill_after_checkpoint(site_directory, is_continuous):
    def train_until_killed(finish_step):
        for index in range(2, 4):
            train_step(model, index)
            finish_step()
            torch.save(model.state_dict(), site_directory / f"step-{index}.pt")
        os.kill(os.getpid(), signal.SIGKILL)

    model = StepModel()
    if is_continuous:
        with join_continuously(model, site_directory, COUNTS) as site:
            site.finish_step()  # the first boundary saves the private blocks
            train_until_killed(site.finish_step)
    for _ in join_federation(model, site_directory):
        torch.optim.SGD(model.parameters()).step()  # the first boundary
        train_until_killed(lambda: None)


@pytest.mark.parametrize("is_continuous", [False, True])
def test_checkpoint_of_a_killed_job_goes_to_a_conflict_file(
    federation, start_process, caplog, is_continuous
):
    site_directory = federation.enroll_site()
    for index in range(2):
        model = run_job(site_directory, [index])
        torch.save(model.state_dict(), site_directory / f"step-{index}.pt")
    federation.commit_updates()
    process = start_process(kill_after_checkpoint, site_directory, is_continuous)
    assert wait_for_exit_code(process) == -signal.SIGKILL

    for index in (None, 0, 2, None):
        model = StepModel()
        if index is not None:
            model.load_state_dict(torch.load(site_directory / f"step-{index}.pt"))
        list(join_federation(model, site_directory, round_count=0, timeout=TIMEOUT))
        assert model.local.sum() == 2
    paths = {int(load_file(x)["local"].sum()): x for x in site_directory.glob("*conflict*")}
    assert paths.keys() == {0, 1, 3}
    paths[3].replace(site_directory / "private.safetensors")
    list(join_federation(model := StepModel(), site_directory, round_count=0, timeout=TIMEOUT))
    assert model.local.sum() == 3
    assert caplog.text.count("an earlier job of this site was killed") == 1

"""SIGINT after SIGTERM, as a rank gets it, once or more, when its spawning launcher dies."""

import contextlib
import os
import signal
import sys

import pytest
import torch
from safetensors.torch import load_file

from blockfed import Client
from blockfed.torch import join_continuously, join_federation
from blockfed.torch import termination as termination_module
from blockfed.torch.loops.continuous import ContinuousSite
from blockfed.torch.loops.schedule import Merger
from blockfed.torch.loops.session import SiteSession
from blockfed.torch.parallel.ranks import RankGroup
from tests.support import wait_until
from tests.torch_adapter import test_termination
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
from tests.torch_adapter.test_termination import terminate_and_wait, wait_for_exit_code

start_process = test_termination.start_process
INTERRUPT_STATUS = 7


def exit_at_sigint(*_):
    sys.exit(INTERRUPT_STATUS)


def raise_signals_before(owner, name, *numbers, handler=signal.default_int_handler):
    method = getattr(owner, name)

    def call_after_signals(*arguments, **options):
        for number in numbers:
            signal.raise_signal(number)
        return method(*arguments, **options)

    signal.signal(signal.SIGINT, handler)  # a background job ignores it
    setattr(owner, name, call_after_signals)


def submit_saved_progress(federation, site_directory):
    for training_round in join_federation(model := StepModel(), site_directory, timeout=TIMEOUT):
        train_step(model, 2)
        training_round.submit(COUNTS)
        break
    federation.commit_updates()


def interrupt_round_save(site_directory, method_name):
    raise_signals_before(SiteSession, method_name, signal.SIGINT, signal.SIGINT)
    test_termination.terminate_round(site_directory)


@pytest.mark.parametrize("method_name", ["save_after_interruption", "save_progress"])
def test_round_is_saved(federation, start_process, method_name):
    site_directory = federation.enroll_site()
    assert wait_for_exit_code(start_process(interrupt_round_save, site_directory, method_name))
    submit_saved_progress(federation, site_directory)

    assert federation.fetch_values("common", 4) == [1, 1, 1, 0]


def interrupt_sigterm_handler(site_directory):
    def interrupt_once(number, get_handler=signal.getsignal):
        signal.getsignal = get_handler
        signal.raise_signal(signal.SIGINT)

    raise_signals_before(SiteSession, "save_progress", signal.SIGINT)
    for _ in join_federation(model := StepModel(), site_directory):
        train_step(model, 0)
        signal.getsignal = interrupt_once
        terminate_and_wait()


def test_round_is_saved_after_sigint_in_the_sigterm_handler(federation, start_process):
    site_directory = federation.enroll_site()
    assert wait_for_exit_code(start_process(interrupt_sigterm_handler, site_directory))
    submit_saved_progress(federation, site_directory)

    assert federation.fetch_values("common", 3) == [1, 0, 1]


def interrupt_gather(rank, directory, site_directory):
    join_process_group(rank, directory)
    raise_signals_before(RankGroup, "gather_after_interruption", signal.SIGINT)
    mesh = torch.distributed.init_device_mesh("cpu", (2,))
    model = torch.distributed.fsdp.fully_shard(StepModel(), mesh=mesh)
    for _ in join_federation(model, site_directory):
        train_step(model, 0)
        terminate_and_wait()


def test_shards_are_gathered(federation, start_process, tmp_path):
    site_directory = federation.enroll_site()
    processes = [start_process(interrupt_gather, x, tmp_path, site_directory) for x in range(2)]
    assert all(map(wait_for_exit_code, processes))
    submit_saved_progress(federation, site_directory)

    assert federation.fetch_values("common", 3) == [1, 0, 1]
    assert load_file(site_directory / "private.safetensors")["local"][:3].tolist() == [1, 0, 1]


def interrupt_with_own_handler(site_directory):
    raise_signals_before(SiteSession, "prepare_update", signal.SIGINT, handler=exit_at_sigint)
    test_termination.terminate_between_steps(site_directory)


def interrupt_after_own_sigterm_handler(site_directory):
    raise_signals_before(SiteSession, "prepare_update", signal.SIGINT, handler=exit_at_sigint)
    signal.signal(signal.SIGTERM, lambda *_: None)
    with join_continuously(model := StepModel(), site_directory, COUNTS) as site:
        train_steps(site, model, [0, 1])
        signal.raise_signal(signal.SIGTERM)


def interrupt_upload_of_normal_exit(site_directory):
    def wait_and_record(merger, timeout, wait_for_uploads=Merger.wait_for_uploads):
        wait_for_uploads(merger, timeout)
        (site_directory / "uploaded").touch()

    Merger.wait_for_uploads = wait_and_record
    raise_signals_before(Merger, "wait_for_uploads", signal.SIGINT)
    signal.signal(signal.SIGTERM, lambda *_: None)
    with join_continuously(model := StepModel(), site_directory, COUNTS) as site:
        train_steps(site, model, [0, 1])
        signal.raise_signal(signal.SIGTERM)


def interrupt_twice(site_directory):
    raise_signals_before(ContinuousSite, "_end_early", signal.SIGINT)
    with join_continuously(model := StepModel(), site_directory, COUNTS) as site:
        train_steps(site, model, [0, 1])
        signal.raise_signal(signal.SIGTERM)
        signal.raise_signal(signal.SIGINT)


@pytest.mark.parametrize(
    "job", [interrupt_with_own_handler, interrupt_after_own_sigterm_handler, interrupt_twice]
)
def test_steps_are_submitted(federation, start_process, job):
    exit_code = wait_for_exit_code(start_process(job, federation.enroll_site()))
    federation.cluster.close_round(TIMEOUT)

    assert exit_code == (128 + signal.SIGTERM if job is interrupt_twice else INTERRUPT_STATUS)
    assert federation.fetch_values("common", 3) == [1, 1, 0]


def test_normal_exit_waits_for_the_upload(federation, start_process):
    site_directory = federation.enroll_site()

    assert wait_for_exit_code(start_process(interrupt_upload_of_normal_exit, site_directory))
    assert (site_directory / "uploaded").exists()


def interrupt_merge(site_directory, version_number):
    with join_site(model := StepModel(), site_directory) as site:
        train_steps(site, model, range(3))
        raise_signals_before(SiteSession, "prepare_load", signal.SIGTERM, signal.SIGINT)
        (site_directory / "trained").touch()
        wait_for_merge(site, version_number)


def test_merge_is_completed(federation, start_process):
    number, site_directory = federation.fetch_version().number + 1, federation.enroll_site()
    process = start_process(interrupt_merge, site_directory, number)
    wait_until((site_directory / "trained").exists, TIMEOUT)
    federation.commit_updates()
    assert wait_for_exit_code(process)
    federation.cluster.close_round(TIMEOUT)

    assert federation.fetch_values("common", 4) == [1, 1, 0.5, 0]


def interrupt_unbounded_wait(site_directory):
    def wait_with_interrupts(*_, **__):
        signal.raise_signal(signal.SIGINT)
        termination_module.REPEATED_INTERRUPT_SECONDS = 0
        with contextlib.suppress(KeyboardInterrupt):
            signal.raise_signal(signal.SIGINT)
            os._exit(0)
        os._exit(INTERRUPT_STATUS)

    os.dup2(os.open(site_directory / "stderr", os.O_WRONLY | os.O_CREAT), 2)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    Client.close = wait_with_interrupts
    test_termination.terminate_between_steps(site_directory)


def test_later_sigint_interrupts_the_exit(federation, start_process):
    process = start_process(interrupt_unbounded_wait, site_directory := federation.enroll_site())

    assert wait_for_exit_code(process) == INTERRUPT_STATUS
    assert "repeat it after 10 s" in (site_directory / "stderr").read_text()


def interrupt_save_after_break(site_directory):
    raise_signals_before(SiteSession, "save_progress", signal.SIGINT)
    test_termination.terminate_break(site_directory, is_slow=True)


def test_both_signals_during_break_end_the_process(federation, start_process):
    process = start_process(interrupt_save_after_break, site_directory := federation.enroll_site())

    assert wait_for_exit_code(process) == -signal.SIGTERM
    assert (site_directory / "progress.safetensors").exists()


def interrupt_after_replaced_handler(site_directory):
    raise_signals_before(SiteSession, "prepare_update", signal.SIGINT)
    with join_continuously(model := StepModel(), site_directory, COUNTS) as site:
        signal.signal(signal.SIGTERM, lambda *_: None)
        train_steps(site, model, [0, 1])
        signal.raise_signal(signal.SIGTERM)


def test_steps_are_submitted_with_a_handler_installed_in_the_loop(federation, start_process):
    wait_for_exit_code(start_process(interrupt_after_replaced_handler, federation.enroll_site()))
    federation.cluster.close_round(TIMEOUT)

    assert federation.fetch_values("common", 3) == [1, 1, 0]


def restore_default_sigint_handler(site_directory):
    raise_signals_before(SiteSession, "prepare_update", signal.SIGINT, signal.SIGINT)
    with join_continuously(model := StepModel(), site_directory, COUNTS) as site:
        train_steps(site, model, [0])
        signal.raise_signal(signal.SIGTERM)
        try:
            train_steps(site, model, [1])
        finally:
            signal.signal(signal.SIGINT, signal.default_int_handler)


def test_steps_are_submitted_with_a_restored_default_sigint_handler(federation, start_process):
    wait_for_exit_code(start_process(restore_default_sigint_handler, federation.enroll_site()))
    federation.cluster.close_round(TIMEOUT)

    assert federation.fetch_values("common", 3) == [1, 1, 0]

"""Jobs that a launcher or a trainer ends without a hook for the callback."""

import os
import signal
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest
from safetensors.torch import load_file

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
INTERRUPTED_JOB = """
import signal, sys, time
from blockfed.torch import join_continuously
from blockfed.torch.loops.session import SiteSession
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_steps

def interrupt_update(*arguments, prepare_update=SiteSession.prepare_update):
    signal.raise_signal(signal.SIGINT)  # as a rank gets it when its launcher dies
    return prepare_update(*arguments)

def train_and_exit(site):
    train_steps(site, model, [0, 1])
    if {is_terminated}:
        signal.raise_signal(signal.SIGTERM)
        time.sleep(TIMEOUT)
    sys.exit(0)

signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job ignores it
SiteSession.prepare_update = interrupt_update
block = join_continuously(model := StepModel(), sys.argv[1], COUNTS)
if {uses_exit_hook}:
    train_and_exit(block.__enter__())
with block as site:
    train_and_exit(site)
"""
TWICE_INTERRUPTED_JOB = """
import atexit, signal, sys
from blockfed.torch import join_continuously
from tests.torch_adapter.step_model import COUNTS, StepModel

signal.signal(signal.SIGINT, signal.default_int_handler)
atexit.register(signal.raise_signal, signal.SIGINT)
with join_continuously(StepModel(), sys.argv[1], COUNTS):
    signal.raise_signal(signal.SIGINT)
"""
FAILED_TRAINER_JOB = """
import sys
from tests.torch_adapter.test_termination import fail_trainer

fail_trainer(sys.argv[1])
"""
HUGGING_FACE_JOB = """
import sys, torch, transformers
from blockfed.torch.hugging_face import FederationCallback
from tests.torch_adapter.step_model import COUNTS, StepModel

class LossModel(StepModel):
    def forward(self, index):
        return {"loss": super().forward(index).sum()}

class ExitCallback(transformers.TrainerCallback):
    def on_step_end(self, *_, **__):
        sys.exit(0)

arguments = transformers.TrainingArguments(
    "output", use_cpu=True, optim="sgd", learning_rate=1, max_grad_norm=0
)
callbacks = [FederationCallback(sys.argv[1], COUNTS), ExitCallback()]
rows = [{"index": 0}]
transformers.Trainer(LossModel(), arguments, train_dataset=rows, callbacks=callbacks).train()
"""
LIGHTNING_JOB = """
import pathlib, sys, time
from blockfed.torch import lightning
from blockfed.torch.loops.session import SiteSession
from tests.torch_adapter import test_lightning

def fail_second_rank(module, batch, batch_index):
    if (batch_index, module.global_rank) == (2, 1):  # the first boundary is saved in any case
        raise ValueError("a corrupt record")

def save_slowly(session, save=SiteSession.save_after_interruption):
    time.sleep(15)  # three of Lightning's polls of the other ranks
    save(session)

test_lightning.StepModule.on_train_batch_start = fail_second_rank
SiteSession.save_after_interruption = save_slowly
lightning.KILL_DELAY_SECONDS = 120  # a margin for a loaded machine; the default has its own test
test_lightning.fit_module(pathlib.Path(sys.argv[1]), [*range(6)], strategy="ddp", devices=2)
"""
TERMINATED_LIGHTNING_JOB = """
import faulthandler, pathlib, signal, sys
from tests.torch_adapter import test_lightning
from tests.torch_adapter.step_model import TIMEOUT

def terminate_rank(module, rank):
    if (module.trainer.fit_loop.epoch_loop.batch_idx, module.global_rank) == (1, rank):
        signal.raise_signal(signal.SIGTERM)

faulthandler.dump_traceback_later(TIMEOUT, exit=True)
# Only the first signal precedes the step, and so runs Lightning's handler at once.
test_lightning.StepModule.on_train_batch_start = lambda module, *_: terminate_rank(module, 1)
test_lightning.StepModule.on_after_backward = lambda module: terminate_rank(module, 0)
test_lightning.fit_module(pathlib.Path(sys.argv[1]), [*range(8)], strategy="ddp", devices=2)
"""


def run_job(source, site_directory, directory):
    """Return once every rank has exited, which closes the pipes."""
    (path := directory / "job.py").write_text(source)
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])}
    command = [sys.executable, path, site_directory]
    return subprocess.run(
        command, cwd=directory, env=environment, capture_output=True, text=True, check=False
    )


def test_sigterm_to_the_launcher_submits_the_steps(federation, tmp_path):
    run_job(LAUNCHER, federation.enroll_site(), tmp_path)
    federation.cluster.close_round(TIMEOUT)

    assert federation.fetch_values("common", 3) == [1, 1, 0]


@pytest.mark.parametrize(
    ("is_terminated", "uses_exit_hook"), [(True, True), (True, False), (False, False)]
)
def test_sigint_takes_effect_after_the_exit(federation, tmp_path, is_terminated, uses_exit_hook):
    source = INTERRUPTED_JOB.format(is_terminated=is_terminated, uses_exit_hook=uses_exit_hook)
    job = run_job(source, federation.enroll_site(), tmp_path)
    federation.cluster.close_round(TIMEOUT)

    assert "KeyboardInterrupt" in job.stderr
    assert federation.fetch_values("common", 3) == [1, 1, 0]


def test_repeated_sigint_does_not_interrupt_the_exit_handlers(federation, tmp_path):
    job = run_job(TWICE_INTERRUPTED_JOB, federation.enroll_site(), tmp_path)

    assert job.returncode == -signal.SIGINT
    assert "Exception ignored" not in job.stderr


def test_uncaught_failure_of_a_trainer_saves_only_private_blocks(federation, tmp_path):
    job = run_job(FAILED_TRAINER_JOB, site_directory := federation.enroll_site(), tmp_path)

    assert "the last 2 steps are dropped: the job ended with MemoryError" in job.stderr
    assert load_file(site_directory / "private.safetensors")["local"][:3].tolist() == [1, 1, 0]
    assert federation.operator.get_status(TIMEOUT).update_counts["accepted"] == 0


def test_exit_from_a_hugging_face_callback_submits_the_steps(federation, tmp_path):
    job = run_job(HUGGING_FACE_JOB, federation.enroll_site(), tmp_path)
    assert job.returncode == 0, job.stderr
    federation.cluster.close_round(TIMEOUT)

    assert federation.fetch_values("common", 2) == [1, 0]


@pytest.mark.usefixtures("master_port")
def test_slow_save_outlasts_an_exception_on_another_rank(federation, tmp_path):
    run_job(LIGHTNING_JOB, site_directory := federation.enroll_site(), tmp_path)

    values = load_file(site_directory / "private.safetensors")["local"]
    assert values[values != 0].tolist() == [0.5] * 4  # two examples of each rank


@pytest.mark.usefixtures("master_port")
def test_sigterm_inside_a_lightning_step_submits_the_steps(federation, tmp_path):
    job = run_job(TERMINATED_LIGHTNING_JOB, federation.enroll_site(), tmp_path)
    federation.cluster.close_round(TIMEOUT)

    assert "most recent call first" not in job.stderr  # the stack of a rank that hung
    assert sorted(federation.fetch_values("common", 8)) == [0] * 4 + [0.5] * 4


def test_lightning_launcher_lets_the_ranks_save_before_it_kills_them(tmp_path, monkeypatch):
    pytest.importorskip("lightning")
    from lightning.fabric.strategies.launchers.subprocess_script import _ChildProcessObserver

    from blockfed.torch import lightning as callback_module

    process, events = Mock(returncode=None), []
    monkeypatch.setattr("os.kill", lambda _, number: events.append(number))
    monkeypatch.setattr(callback_module, "time", Mock(sleep=events.append))
    (observer := _ChildProcessObserver(0, [process], sleep_period=0.01)).start()
    callback_module.FederationCallback(tmp_path, {}).setup(Mock(), Mock(), "fit")

    process.returncode = 1
    observer.join()

    assert events == [signal.SIGTERM, 30, signal.SIGKILL]

"""Every loop evaluates the final version and ends normally, and reports an exception's class."""

import itertools
import operator
import subprocess
import sys

import pytest
import torch
from safetensors.torch import load_file
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor

from blockfed import Operator
from blockfed.torch import join_continuously, join_federation
from blockfed.torch.loops.callback import ContinuousCallback
from tests.support import wait_until
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step, train_steps
from tests.torch_adapter.test_data_parallel import start_rank
from tests.torch_adapter.test_trainer_steering import (
    ScriptedModel,
    prepare_hugging_face,
    prepare_lightning,
)

FAILING_SCRIPT = """
import sys
from blockfed.torch import join_federation
from tests.torch_adapter.step_model import StepModel
for training_round in join_federation(StepModel(), sys.argv[1]):
    raise FloatingPointError("patient 4711")
"""


@pytest.fixture
def federation(federation):
    yield federation
    federation.operator.resume_study(TIMEOUT)


def finish_study(rank, federation_directory):
    if rank == 0:
        with Operator(federation_directory) as session:
            session.finish_study(TIMEOUT)


def read_common_values(model):
    values = next(model.parameters())
    return (values.full_tensor() if isinstance(values, DTensor) else values)[:3].tolist()


def run_rounds(rank, model, site_directory, federation_directory):
    """The program ignores `is_finished`."""
    states = []
    for index, training_round in enumerate(join_federation(model, site_directory, timeout=TIMEOUT)):
        states.append(training_round.is_finished)
        training_round.report_evaluation({"auc": 0.5}, 10)
        train_step(model, index)
        training_round.submit(COUNTS)
        finish_study(rank, federation_directory)
    assert states == [False, True]
    assert read_common_values(model) == [1, 0, 0]


def run_continuously(rank, model, site_directory, federation_directory):
    """The program ignores `is_finished`."""

    def evaluate(site):
        site.report_evaluation({"auc": 0.5}, 10)

    with join_continuously(
        model, site_directory, COUNTS, steps_per_round=1, on_version=evaluate, timeout=TIMEOUT
    ) as site:
        train_steps(site, model, [0])
        site.wait_for_upload()
        finish_study(rank, federation_directory)
        train_steps(site, model, itertools.repeat(1))
    assert site.is_finished
    assert read_common_values(model) == [1, 0, 0]


def run_sharded(rank, _, run_loop, *directories):
    run_loop(rank, fully_shard(StepModel(), mesh=init_device_mesh("cpu", (2,))), *directories)


@pytest.mark.parametrize("strategy", ["single", "ddp", "fsdp2"])
@pytest.mark.parametrize("run_loop", [run_rounds, run_continuously])
def test_loop_ends_with_the_evaluated_final_version(federation, tmp_path, run_loop, strategy):
    directories = federation.enroll_site(), federation.cluster.federation_directory

    if strategy == "single":
        run_loop(0, StepModel(), *directories)
    elif strategy == "fsdp2":
        arguments = run_sharded, tmp_path, run_loop, *directories
        torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)
    else:
        torch.multiprocessing.spawn(start_rank, (run_loop, tmp_path, *directories), nprocs=2)

    final = federation.fetch_version()
    assert final.is_final
    assert final.tensors["common"][:3].tolist() == [1, 0, 0]
    assert federation.operator.get_evaluation(final.number, TIMEOUT)["auc"].site_count == 1
    assert not list(directories[0].glob("unsubmitted*"))

    with join_continuously(StepModel(), directories[0], COUNTS, timeout=TIMEOUT) as site:
        assert site.is_finished
    federation.operator.resume_study(TIMEOUT)
    for training_round in join_federation(model := StepModel(), directories[0], timeout=TIMEOUT):
        training_round.resume_progress()
        assert not training_round.is_finished
        assert model.rare[0] == model.local[0] == 1  # the held and the private block
        break


def test_unsent_steps_end_normally_and_so_does_a_later_job(federation):
    model, site_directory = StepModel(), federation.enroll_site()

    with join_continuously(model, site_directory, COUNTS, timeout=TIMEOUT) as site:
        train_steps(site, model, [0])
        federation.operator.finish_study(TIMEOUT)
        wait_until(lambda: site.finish_step() or site.is_finished, TIMEOUT)
        assert not model.common.any()
    with join_continuously(model, site_directory, COUNTS, timeout=TIMEOUT) as site:
        assert site.is_finished
        train_steps(site, model, itertools.count())

    assert not model.common.any()
    assert [r.is_finished for r in join_federation(model, site_directory, timeout=TIMEOUT)] == [
        True
    ]


@pytest.mark.parametrize("step_count", [0, 1, 3])
def test_job_at_a_finished_study_saves_only_a_fine_tuning(federation, step_count):
    """A program that calls no `finish_step` trains its private block on purpose."""
    model, site_directory = StepModel(), federation.enroll_site()
    with join_continuously(model, site_directory, COUNTS, timeout=TIMEOUT) as site:
        train_steps(site, model, [0])
    federation.operator.finish_study(TIMEOUT)

    with join_continuously(model := StepModel(), site_directory, COUNTS, timeout=TIMEOUT) as site:
        train_steps(site, model, [1] * step_count)
        train_step(model, 2)

    saved_values = load_file(site_directory / "private.safetensors")["local"]
    assert saved_values[:3].tolist() == [1, 0, int(not step_count)]


def test_both_loops_see_a_pause(federation):
    federation.operator.pause_rounds(TIMEOUT)
    for training_round in join_federation(StepModel(), federation.enroll_site(), timeout=TIMEOUT):
        assert training_round.is_paused
        break

    with join_continuously(StepModel(), federation.enroll_site(), COUNTS, timeout=TIMEOUT) as site:
        assert site.is_paused
        federation.operator.resume_rounds(TIMEOUT)
        wait_until(lambda: not site.is_paused, TIMEOUT)


def create_callback(callback_type, federation, **options):
    """The study finishes once the callback has loaded its first version."""
    on_version = lambda _: federation.operator.finish_study(TIMEOUT)  # noqa: E731
    site_directory = federation.enroll_site()
    return callback_type(site_directory, COUNTS, on_version=on_version, timeout=TIMEOUT, **options)


def test_lightning_trainer_stops(federation):
    lightning = pytest.importorskip("lightning")
    from blockfed.torch.lightning import FederationCallback
    from tests.torch_adapter.test_lightning import StepModule

    callback = create_callback(
        FederationCallback, federation, select_module=operator.attrgetter("network")
    )
    trainer = lightning.Trainer(
        accelerator="cpu",
        callbacks=[callback],
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        max_epochs=-1,
    )

    trainer.fit(module := StepModule(), torch.utils.data.DataLoader(range(100)))

    assert callback.is_finished
    assert not module.network.common.any()


def test_hugging_face_trainer_stops(federation, tmp_path):
    transformers = pytest.importorskip("transformers")
    from blockfed.torch.hugging_face import FederationCallback

    class LossModel(StepModel):
        def forward(self, labels):
            return {"loss": super().forward(labels).sum()}

    model, callback = LossModel(), create_callback(FederationCallback, federation)
    arguments = transformers.TrainingArguments(
        tmp_path, max_steps=10**9, save_strategy="no", use_cpu=True, report_to=[]
    )
    examples = [{"labels": index} for index in range(100)]

    transformers.Trainer(model, arguments, train_dataset=examples, callbacks=[callback]).train()

    assert callback.is_finished
    assert not model.common.any()


@pytest.mark.parametrize("prepare_trainer", [prepare_lightning, prepare_hugging_face])
def test_trainer_at_a_finished_study_changes_no_private_block(federation, prepare_trainer):
    model, site_directory = ScriptedModel(), federation.enroll_site()
    model.indexes = itertools.count()
    federation.operator.finish_study(TIMEOUT)
    callback, run_trainer = prepare_trainer(model, site_directory)

    run_trainer()

    assert callback.is_finished
    assert not model.local.any()
    assert not (site_directory / "private.safetensors").exists()


def run_callback(_, callback):
    callback.start_training(StepModel())
    callback.end_training()


def test_callback_learns_of_the_end_from_its_spawned_copy(federation):
    callback = ContinuousCallback(site_directory := federation.enroll_site(), COUNTS)
    federation.operator.finish_study(TIMEOUT)

    torch.multiprocessing.spawn(run_callback, (callback,))

    assert callback.is_finished
    assert not ContinuousCallback(site_directory, COUNTS).is_finished


def test_exception_of_either_loop_reaches_the_status(federation):
    command = [sys.executable, "-c", FAILING_SCRIPT, federation.enroll_site()]
    result = subprocess.run(command, capture_output=True, text=True, timeout=2 * TIMEOUT)
    with pytest.raises(KeyError), join_continuously(StepModel(), federation.enroll_site(), COUNTS):
        raise KeyError("patient 4711")

    assert "FloatingPointError: patient 4711" in result.stderr
    errors = federation.operator.get_status(TIMEOUT).site_errors.values()
    assert [error.error_class for error in errors] == ["FloatingPointError", "KeyError"]

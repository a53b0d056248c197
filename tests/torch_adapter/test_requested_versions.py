"""Every loop evaluates a requested version with its private blocks, and trains on unaffected."""

import contextlib
import operator
import subprocess
import sys

import pytest
import torch
from safetensors.torch import load_file, load_model

from blockfed import Client, Operator, VersionUnavailableError
from blockfed.torch import join_continuously, join_federation
from tests.support import wait_until
from tests.torch_adapter.step_model import (
    COUNTS,
    TIMEOUT,
    StepModel,
    train_step,
    train_steps,
    wait_for_merge,
)
from tests.torch_adapter.test_data_parallel import start_rank
from tests.torch_adapter.test_study_end import run_sharded


def read_values(model):
    """Return the first elements of a shared block and of the private one."""
    model = getattr(model, "module", model)
    tensors = model.common, model.local
    return [getattr(x, "full_tensor", x.detach)()[:3].tolist() for x in tensors]


class Evaluator:
    def __init__(self, model, number):
        self.model, self.number, self.values = model, number, []

    def __call__(self, version):
        if version.base_version == self.number:  # the tests share a cluster
            self.values.append(read_values(self.model))
            version.report_evaluation({"auc": 0.5}, 10)
            version.report_scores("edema", torch.linspace(0, 1, 60), torch.arange(60) >= 30)


@pytest.fixture
def trained_site(federation):
    """Return a site that has trained steps 0 and 1, and the version with only the first."""
    model, directory, numbers = StepModel(), federation.enroll_site(), []
    for index, training_round in enumerate(join_federation(model, directory, round_count=2)):
        train_step(model, index)
        training_round.submit(COUNTS)
        numbers.append(federation.commit_updates())
    return directory, numbers[0]


def run_rounds(rank, model, site_directory, federation_directory, number):
    evaluator = Evaluator(model, number)
    for training_round in join_federation(
        model, site_directory, round_count=1, on_evaluation_request=evaluator, timeout=TIMEOUT
    ):
        train_step(model, 2)
        training_round.submit(COUNTS)
        if rank == 0:
            with Operator(federation_directory) as session:
                session.close_round(TIMEOUT)
    assert evaluator.values == [[[1, 0, 0]] * 2]
    assert read_values(model) == [[1, 1, 1]] * 2


def run_continuously(rank, model, site_directory, federation_directory, number):
    evaluator = Evaluator(model, number)
    with join_continuously(
        model, site_directory, COUNTS, on_evaluation_request=evaluator, timeout=TIMEOUT
    ) as site:
        train_steps(site, model, [2])
    assert evaluator.values == [[[1, 0, 0]] * 2]


def read_next_job(federation, directory, number):
    """Return the values that the site's next job starts from, and those that it evaluates."""
    federation.cluster.close_round(TIMEOUT)
    evaluator = Evaluator(model := StepModel(), number)
    with join_continuously(model, directory, COUNTS, on_evaluation_request=evaluator):
        return read_values(model), evaluator.values


@pytest.mark.parametrize(
    ("run_loop", "strategy"),
    [
        (run_rounds, "single"),
        (run_continuously, "single"),
        (run_rounds, "ddp"),
        (run_continuously, "fsdp2"),
    ],
)
def test_job_answers_a_request_once(federation, trained_site, tmp_path, run_loop, strategy):
    directory, number = trained_site
    federation.operator.request_evaluation(number, TIMEOUT)
    arguments = directory, federation.cluster.federation_directory, number

    if strategy == "single":
        run_loop(0, StepModel(), *arguments)
    elif strategy == "fsdp2":
        torch.multiprocessing.spawn(start_rank, (run_sharded, tmp_path, run_loop, *arguments), 2)
    else:
        torch.multiprocessing.spawn(start_rank, (run_loop, tmp_path, *arguments), 2)

    assert federation.operator.get_evaluation(number, TIMEOUT)["auc"].site_count == 1
    assert federation.operator.get_evaluation(number, TIMEOUT)["edema.pooled_auc"].site_count == 1
    assert read_next_job(federation, directory, number) == ([[1, 1, 1]] * 2, [])


@pytest.mark.parametrize("has_error", [False, True])
def test_request_during_a_job_loses_no_step(federation, trained_site, has_error):
    (directory, number), model, index = trained_site, StepModel(), 2
    evaluator = Evaluator(model, number)

    def evaluate_version(version):
        evaluator(version)
        if has_error:
            raise KeyError

    with (
        contextlib.suppress(KeyError),
        join_continuously(
            model, directory, COUNTS, steps_per_round=1, on_evaluation_request=evaluate_version
        ) as site,
    ):
        federation.operator.request_evaluation(number, TIMEOUT)
        while not evaluator.values:
            train_steps(site, model, [index])
            index += 1
            wait_for_merge(site, federation.commit_updates())
        wait_until(lambda: (directory / "answered-requests").exists(), TIMEOUT)

    assert evaluator.values == [[[1, 0, 0]] * 2]
    assert model.local.sum() == index
    expected = [[[1, 0, 0]] * 2] * has_error
    assert read_next_job(federation, directory, number) == ([[1, 1, 1]] * 2, expected)
    assert federation.fetch_values("common", index + 1) == [1] * index + [0]
    (path,) = directory.glob("*conflict*")
    assert not load_file(path)["local"].any()  # only the initial values were displaced


def test_lightning_callback_answers_a_request(federation, trained_site):
    lightning = pytest.importorskip("lightning")
    from blockfed.torch.lightning import FederationCallback
    from tests.torch_adapter.test_lightning import StepModule

    (directory, number), module = trained_site, StepModule()
    federation.operator.request_evaluation(number, TIMEOUT)
    callback = FederationCallback(
        directory,
        COUNTS,
        select_module=operator.attrgetter("network"),
        on_evaluation_request=(evaluator := Evaluator(module.network, number)),
    )
    trainer = lightning.Trainer(
        accelerator="cpu", callbacks=[callback], barebones=True, max_steps=1
    )

    trainer.fit(module, torch.utils.data.DataLoader([2]))

    assert evaluator.values == [[[1, 0, 0]] * 2]
    assert read_next_job(federation, directory, number) == ([[1, 1, 1]] * 2, [])


def test_hugging_face_callback_answers_a_request(federation, trained_site, tmp_path):
    transformers = pytest.importorskip("transformers")
    from blockfed.torch.hugging_face import FederationCallback

    class LossModel(StepModel):
        def forward(self, labels):
            return {"loss": super().forward(labels).sum()}

    (directory, number), model = trained_site, LossModel()
    federation.operator.request_evaluation(number, TIMEOUT)

    def evaluate_version(version):
        loss = trainer.evaluate([{"labels": 0}, {"labels": 1}])["eval_loss"]
        version.report_evaluation({"loss": loss}, 2)

    callback = FederationCallback(directory, COUNTS, on_evaluation_request=evaluate_version)
    arguments = transformers.TrainingArguments(
        tmp_path, max_steps=1, save_strategy="no", use_cpu=True, report_to=[]
    )
    trainer = transformers.Trainer(
        model, arguments, train_dataset=[{"labels": 2}], callbacks=[callback]
    )

    trainer.train()

    # Step 0 in the common and the private block; the rare one was held.
    assert federation.operator.get_evaluation(number, TIMEOUT)["loss"].mean == -2


def test_named_version_exports_with_its_private_blocks(federation, trained_site, tmp_path, caplog):
    (directory, number), model, path = trained_site, StepModel(), tmp_path / "model.safetensors"
    federation.operator.name_version(number, "release", timeout=TIMEOUT)

    subprocess.run(
        [
            sys.executable,
            "-m",
            "blockfed",
            "fetch",
            directory,
            "--name=release",
            "--with-private",
            "-o",
            path,
        ],
        check=True,
    )

    load_model(model, path)
    assert read_values(model) == [[1, 0, 0]] * 2
    with join_continuously(model := StepModel(), directory, COUNTS) as site:
        train_steps(site, model, [2])
    federation.operator.name_version(federation.commit_updates(), "unseen", timeout=TIMEOUT)
    with Client(directory) as client:
        client.export_site_model(path, "unseen", timeout=TIMEOUT)
    load_model(model := StepModel(), path)
    assert read_values(model) == [[1, 1, 1]] * 2
    later_site = federation.enroll_site()
    federation.operator.request_evaluation(number, TIMEOUT)
    assert read_next_job(federation, later_site, number)[1] == []
    assert "has kept no private blocks" in caplog.text
    with Client(later_site) as client, pytest.raises(VersionUnavailableError, match="has loaded"):
        client.export_site_model(path, "release", timeout=TIMEOUT)

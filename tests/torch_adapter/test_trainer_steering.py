"""Both trainers' callbacks follow the operator's commands while they train."""

import itertools
import operator
import time

import pytest
import torch

from blockfed import report_statistics
from tests.torch_adapter.step_model import TIMEOUT, StepFederation, StepModel

COUNTS = {"rare": 100}
IDLE_INDEX = -1  # the element that trains while the site waits for a version
POLL_SECONDS = 0.02
MAX_STEP_COUNT = int(TIMEOUT / POLL_SECONDS)


class ScriptedModel(StepModel):
    """Each forward pass takes the element to train from `indexes`."""

    def forward(self, labels):
        time.sleep(POLL_SECONDS)
        return {"loss": super().forward(next(self.indexes))}


def prepare_lightning(model, directory, **options):
    lightning = pytest.importorskip("lightning")
    from blockfed.torch.lightning import FederationCallback

    class TrainingModule(lightning.LightningModule):
        def training_step(self, batch):
            return model(batch)

        def configure_optimizers(self):
            return torch.optim.SGD(model.parameters(), lr=1)

    module = TrainingModule()
    module.network, select_module = model, operator.attrgetter("network")
    callback = FederationCallback(directory, COUNTS, select_module=select_module, **options)
    trainer = lightning.Trainer(
        accelerator="cpu", callbacks=[callback], barebones=True, max_epochs=1
    )
    return callback, lambda: trainer.fit(module, torch.utils.data.DataLoader(range(MAX_STEP_COUNT)))


def prepare_hugging_face(model, directory, **options):
    transformers = pytest.importorskip("transformers")
    from blockfed.torch.hugging_face import FederationCallback

    callback = FederationCallback(directory, COUNTS, **options)
    arguments = transformers.TrainingArguments(
        directory / "output",
        max_steps=MAX_STEP_COUNT,
        optim="sgd",
        learning_rate=1,
        lr_scheduler_type="constant",
        max_grad_norm=0,
        save_strategy="no",
        use_cpu=True,
        report_to=[],
    )
    rows = [{"labels": 0}] * 100
    trainer = transformers.Trainer(model, arguments, train_dataset=rows, callbacks=[callback])
    return callback, trainer.train


@pytest.fixture
def own_federation(tmp_path):
    with StepFederation(tmp_path) as federation:
        yield federation


@pytest.mark.parametrize("prepare_trainer", [prepare_lightning, prepare_hugging_face])
def test_data_check_quarantine_and_request_in_one_run(own_federation, prepare_trainer):
    federation, model, numbers, evaluated_values = own_federation, ScriptedModel(), [], []
    directory = federation.enroll_site()

    def evaluate_version(version):
        evaluated_values.append([model.common[:3].tolist(), model.local[:3].tolist()])
        version.report_evaluation({"loss": 7}, 100)

    def generate_indexes():
        while len(numbers) < 3 or not federation.operator.get_site_results(numbers[0], TIMEOUT):
            federation.operator.quarantine_site(directory.name, undo=len(numbers) != 1)
            yield len(numbers)
            callback.site.wait_for_upload()
            if len(numbers) == 1:
                federation.operator.request_evaluation(numbers[0], TIMEOUT)
            numbers.append(federation.cluster.close_round(TIMEOUT))
            while callback.site.base_version < numbers[-1]:
                yield IDLE_INDEX
        federation.operator.finish_study(timeout=TIMEOUT)
        yield from itertools.repeat(IDLE_INDEX)

    model.indexes = generate_indexes()
    callback, train = prepare_trainer(
        model, directory, steps_per_round=1, on_evaluation_request=evaluate_version
    )

    report_statistics(directory, COUNTS, {"age": range(100)}, timeout=TIMEOUT)
    train()

    count = len(numbers)
    assert callback.is_finished
    assert directory.name in federation.operator.get_statistics(TIMEOUT).reports
    assert federation.fetch_values("common", count) == [1, 0] + [1] * (count - 2)
    assert model.local[:count].tolist() == [1] * count
    assert evaluated_values == [[[1, 0, 0]] * 2]
    (result,) = federation.operator.get_site_results(numbers[0], TIMEOUT)
    assert (result.site, result.value) == (directory.name, 7)

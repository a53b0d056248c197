"""A head counts toward `min_example_count` by the examples that have its label."""

import uuid

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, record_batch, write_initial_model
from tests.torch_adapter.test_lightning import lightning
from tests.torch_adapter.test_lightning_hooks import build_trainer

CONFIG = """
name = "labels"
rounds = { duration_seconds = 3600, min_contributors = 1, max_norm_ratio = inf }
blocks = [
    { name = "encoder", tensors = ["0.*"], modalities = ["xray"] },
    { name = "head", tensors = ["1.*"], labels = ["relapse"] },
]
"""


def build_model():
    return nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 1))


def create_masks(row_count, labeled_count):
    return {
        "xray": torch.arange(row_count) >= 0,
        "relapse": torch.arange(row_count) < labeled_count,
    }


def compute_loss(model):
    return (model(torch.randn(8, 4)) - 1).square().mean()


def take_step(model, row_count=100, labeled_count=100):
    record_batch(model, create_masks(row_count, labeled_count))
    compute_loss(model).backward()
    torch.optim.SGD(model.parameters(), 0.01).step()


class Classifier(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.network = build_model()

    def training_step(self, batch, batch_index):
        return compute_loss(self.network)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.01)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("labels")
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(CONFIG)
    write_initial_model(build_model(), model_path, config_path)
    with LocalCluster(config_path, model_path, directory / "cluster", 1, 1) as cluster:
        yield cluster


def enroll_site(cluster, minimum=20):
    directory = cluster.enroll_site(uuid.uuid4().hex, modalities=["xray"])
    (directory / "policy.toml").write_text(f"min_example_count = {minimum}")
    return directory


def commit_trained_counts(cluster):
    """Return those of the accepted update, or None."""
    if not cluster.operator.get_status().update_counts.get("accepted"):
        return None
    (update,) = cluster.operator.get_record(cluster.close_round(timeout=60)).ledger.updates
    return update.trained_counts


@pytest.mark.parametrize(
    ("minimum", "labeled_count", "example_count", "is_sent"),
    [
        (20, 19, 64, False),
        (20, 20, 64, True),
        (20, 19, {"xray": 64, "relapse": 64}, False),
        (20, 64, {"xray": 64, "relapse": 19}, False),
        (20, 64, {"xray": 64, "relapse": 64}, True),
        (1, 1, 64, True),
    ],
)
def test_label_has_the_smaller_of_its_rows_and_its_count(
    cluster, minimum, labeled_count, example_count, is_sent
):
    directory, counts = enroll_site(cluster, minimum), {"xray": 1000, "relapse": 40}
    with join_continuously(model := build_model(), directory, counts, timeout=60) as site:
        take_step(model, 64, labeled_count)
        site.finish_step(example_count=example_count)

    assert commit_trained_counts(cluster) == ({"xray": 64} if is_sent else None)


@pytest.mark.parametrize("is_number", [False, True])
@pytest.mark.parametrize(("labeled_count", "is_sent"), [(19, False), (20, True)])
def test_uncounted_label_has_its_rows(cluster, labeled_count, is_sent, is_number):
    model, counts = build_model(), {"xray": 1000, "relapse": 40}
    for training_round in join_federation(model, enroll_site(cluster), timeout=60):
        take_step(model, 992, labeled_count)
        training_round.finish_step(counts, example_count=992 if is_number else {"xray": 992})
        training_round.submit(counts)
        break

    assert commit_trained_counts(cluster) == ({"xray": 992} if is_sent else None)


@pytest.mark.parametrize(("labeled_count", "is_sent"), [(19, False), (20, True)])
def test_job_without_a_step_has_the_rows_of_resumed_progress(cluster, labeled_count, is_sent):
    directory, counts = enroll_site(cluster, minimum=200), {"xray": 1000, "relapse": 500}
    with join_continuously(model := build_model(), directory, counts, timeout=60) as site:
        take_step(model, 300, labeled_count)
        site.finish_step(example_count=300)
    assert commit_trained_counts(cluster) is None

    (directory / "policy.toml").write_text("min_example_count = 20")
    with join_continuously(build_model(), directory, counts, timeout=60):
        pass
    assert commit_trained_counts(cluster) == ({"xray": 300} if is_sent else None)


@pytest.mark.parametrize(
    ("labeled_count", "first_label_count", "is_sent"),
    [(20, None, True), (19, None, False), (100, 0, False), (100, 19, False), (100, 20, True)],
)
def test_label_that_count_examples_never_returned_has_its_rows(
    cluster, labeled_count, first_label_count, is_sent
):
    label_counts = [] if first_label_count is None else [first_label_count]

    def count_examples(batch):
        return {"xray": len(batch)} | ({"relapse": label_counts.pop()} if label_counts else {})

    def select_inputs(batch):
        return {"xray": batch >= 0, "relapse": batch < labeled_count}

    options = {"count_examples": count_examples, "select_inputs": select_inputs}
    trainer = build_trainer(enroll_site(cluster), {"xray": 1000, "relapse": 500}, **options)
    trainer.limit_train_batches = 3
    trainer.fit(Classifier(), DataLoader(range(1000), 100))

    assert commit_trained_counts(cluster) == ({"xray": 300} if is_sent else None)


@pytest.mark.parametrize(
    ("minimum", "label_count", "example_count", "is_sent"),
    [
        (20, 40, 25, False),
        (20, 40, {"xray": 25}, False),
        (20, 40, {"xray": 25, "relapse": 20}, True),
        (20, 1000, 25, False),
        (1, 40, 25, True),
    ],
)
def test_metric_of_a_label_needs_that_labels_count(
    cluster, minimum, label_count, example_count, is_sent
):
    directory, counts = enroll_site(cluster, minimum), {"xray": 1000, "relapse": label_count}
    with join_continuously(model := build_model(), directory, counts, timeout=60) as site:
        take_step(model)
        site.finish_step(example_count={"xray": 100, "relapse": 40})
        site.finish_step({"loss": 1.0, "relapse_loss": 2.0}, example_count=example_count)

    (update,) = cluster.operator.get_record(cluster.close_round(timeout=60)).ledger.updates
    assert update.metrics == {"loss": 1.0} | ({"relapse_loss": 2.0} if is_sent else {})


@pytest.mark.parametrize(
    ("minimum", "example_count", "is_sent"),
    [
        (20, {"xray": 25, "head": 1}, False),
        (20, 25, False),
        (20, {"xray": 25, "head": 20, "relapse": 20}, True),
        (1, {"xray": 25, "head": 1}, True),
    ],
)
def test_metric_of_an_undeclared_label_needs_that_labels_count(
    cluster, minimum, example_count, is_sent
):
    directory, counts = enroll_site(cluster, minimum), {"xray": 1000, "head": 40}
    with join_continuously(model := build_model(), directory, counts, timeout=60) as site:
        take_step(model)
        site.finish_step(example_count={"xray": 100, "head": 40})
        site.finish_step({"loss": 1.0, "relapse_loss": 2.0}, example_count=example_count)

    (update,) = cluster.operator.get_record(cluster.close_round(timeout=60)).ledger.updates
    assert update.metrics == {"loss": 1.0} | ({"relapse_loss": 2.0} if is_sent else {})


@pytest.mark.parametrize(
    ("counts", "example_count", "is_sent"),
    [
        ({"xray": 1000}, 25, True),
        ({"xray": 1000, "relapse": 1000}, 25, False),
        ({"xray": 1000, "relapse": 1000}, {"relapse": 25}, False),
        ({"xray": 1000, "relapse": 1000}, {"xray": 25}, True),
    ],
)
def test_metric_of_a_modality_needs_that_modalitys_count(cluster, counts, example_count, is_sent):
    with join_continuously(model := build_model(), enroll_site(cluster), counts) as site:
        take_step(model)
        site.finish_step(example_count=100)
        site.finish_step({"loss": 1.0, "xray_loss": 2.0}, example_count=example_count)

    (update,) = cluster.operator.get_record(cluster.close_round(timeout=60)).ledger.updates
    assert update.metrics == {"loss": 1.0} | ({"xray_loss": 2.0} if is_sent else {})

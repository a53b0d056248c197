"""A head counts toward `min_example_count` by the examples that have its label."""

import uuid
from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader, IterableDataset

from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, write_initial_model
from blockfed.torch.loops.examples import BatchCounter, ExampleCounter
from tests.torch_adapter.models import make_version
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


def compute_loss(model):
    return (model(torch.randn(8, 4)) - 1).square().mean()


def take_step(model):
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
    ("minimum", "label_count", "example_count", "is_sent"),
    [
        (20, 40, 64, False),
        (20, 40, {"xray": 64, "relapse": 64}, True),
        (20, 1000, 64, True),
        (1, 40, 64, True),
    ],
)
def test_number_counts_only_for_a_label_of_every_row(
    cluster, minimum, label_count, example_count, is_sent
):
    directory, counts = enroll_site(cluster, minimum), {"xray": 1000, "relapse": label_count}
    with join_continuously(model := build_model(), directory, counts, timeout=60) as site:
        take_step(model)
        site.finish_step(example_count=example_count)

    assert commit_trained_counts(cluster) == ({"xray": 64} if is_sent else None)


@pytest.mark.parametrize("is_number", [False, True])
@pytest.mark.parametrize(("row_count", "is_sent"), [(979, False), (980, True), (992, True)])
def test_label_has_the_rows_beyond_the_unlabeled_ones(cluster, row_count, is_sent, is_number):
    model, counts = build_model(), {"xray": 1000, "relapse": 40}
    for training_round in join_federation(model, enroll_site(cluster), timeout=60):
        take_step(model)
        example_count = row_count if is_number else {"xray": row_count}
        training_round.finish_step(counts, example_count=example_count)
        training_round.submit(counts)
        break

    assert commit_trained_counts(cluster) == ({"xray": row_count} if is_sent else None)


def test_job_without_a_step_estimates_the_label_of_resumed_progress(cluster):
    directory, counts = enroll_site(cluster, minimum=200), {"xray": 1000, "relapse": 500}
    with join_continuously(model := build_model(), directory, counts, timeout=60) as site:
        take_step(model)
        site.finish_step(example_count=300)
    assert commit_trained_counts(cluster) is None

    (directory / "policy.toml").write_text("min_example_count = 20")
    with join_continuously(build_model(), directory, counts, timeout=60):
        pass
    assert commit_trained_counts(cluster) == {"xray": 300}


def test_trainer_estimate_has_the_rows_beyond_the_unlabeled_ones():
    counter, counts = BatchCounter(DataLoader(range(1000))), {"xray": 1000, "relapse": 40}
    shares, estimates = counter.compute_shares(counts), {"xray": 992, "relapse": 39}

    assert shares.discount_estimate("relapse", estimates) == 32


@pytest.mark.parametrize(
    ("label_count", "is_shuffled", "first_label_count", "is_sent"),
    [
        (1000, False, None, True),
        (500, True, None, True),
        (500, False, None, False),
        (500, True, 0, False),
        (500, True, 19, False),
        (500, False, 20, True),
    ],
)
def test_label_that_count_examples_never_returned_is_estimated(
    cluster, label_count, is_shuffled, first_label_count, is_sent
):
    label_counts = [] if first_label_count is None else [first_label_count]

    def count_examples(batch):
        return {"xray": len(batch)} | ({"relapse": label_counts.pop()} if label_counts else {})

    counts = {"xray": 1000, "relapse": label_count}
    trainer = build_trainer(enroll_site(cluster), counts, count_examples=count_examples)
    trainer.limit_train_batches = 3
    trainer.fit(Classifier(), DataLoader(range(1000), 100, shuffle=is_shuffled))

    assert commit_trained_counts(cluster) == ({"xray": 300} if is_sent else None)


@pytest.mark.parametrize(
    ("label_count", "is_shuffled", "batch_size", "is_sent"),
    [
        (700, False, 100, False),
        (1200, False, 10, True),
        (700, True, 10, False),
        (700, True, 50, True),
    ],
)
def test_label_above_every_modality_is_compared_with_the_data_set(
    cluster, label_count, is_shuffled, batch_size, is_sent
):
    counts = {"xray": 600, "relapse": label_count}
    trainer = build_trainer(enroll_site(cluster), counts, count_examples=lambda x: {"xray": len(x)})
    trainer.limit_train_batches = 3
    trainer.fit(Classifier(), DataLoader(range(1200), batch_size, shuffle=is_shuffled))

    assert commit_trained_counts(cluster) == ({"xray": 3 * batch_size} if is_sent else None)


@pytest.mark.parametrize(("loader", "row_count"), [(DataLoader(range(700)), 700), (None, 1200)])
def test_modalities_may_be_disjoint_in_a_data_set_without_a_length(loader, row_count):
    counts = {"xray": 600, "ecg": 600, "relapse": 700}

    assert BatchCounter(loader).compute_row_count(counts, 1200) == row_count


@pytest.mark.parametrize(
    ("counts", "expected_total"),
    [
        ({"xray": 600, "ecg": 600, "relapse": 700}, 1200),
        ({"xray": 600, "encoder": 600, "head": 600}, 600),
        ({"encoder": 600, "ecg": 600}, 1200),
        ({"head": 600, "relapse": 700}, 600),
    ],
)
def test_each_modality_is_summed_once(counts, expected_total):
    schema, _ = make_version(build_model().state_dict(), CONFIG)
    counter = ExampleCounter(SimpleNamespace(schema=schema))

    assert counter.sum_modality_counts(counts) == expected_total


@pytest.mark.parametrize(
    "counts", [{"frontal": 600, "lateral": 600}, {"fusion": 1200}], ids=["disjoint", "paired"]
)
def test_named_block_of_undeclared_modalities_is_summed_once(counts):
    config = """
    name = "views"
    blocks = [
        { name = "frontal", tensors = ["frontal.*"], modalities = ["xray"] },
        { name = "lateral", tensors = ["lateral.*"], modalities = ["xray"] },
        { name = "fusion", tensors = ["fusion.*"], modalities = ["xray", "ecg"] },
    ]
    """
    state = {f"{name}.weight": torch.ones(2, 2) for name in ("frontal", "lateral", "fusion")}
    counter = ExampleCounter(SimpleNamespace(schema=make_version(state, config)[0]))

    assert counter.sum_modality_counts(counts) == 1200


class RowStream(IterableDataset):
    def __iter__(self):
        return iter(range(1200))


@pytest.mark.parametrize(("label_count", "is_sent"), [(1200, True), (700, False)])
def test_block_name_adds_no_rows_to_a_stream(cluster, label_count, is_sent):
    counts = {"xray": 1200, "encoder": 1200, "relapse": label_count}

    def count_examples(batch):
        return {"xray": len(batch), "encoder": len(batch)}

    trainer = build_trainer(enroll_site(cluster), counts, count_examples=count_examples)
    trainer.limit_train_batches = 3
    trainer.fit(Classifier(), DataLoader(RowStream(), 10))

    assert (commit_trained_counts(cluster) is not None) == is_sent


@pytest.mark.parametrize(
    ("minimum", "label_count", "example_count", "is_sent"),
    [
        (20, 40, 25, False),
        (20, 40, {"xray": 25}, False),
        (20, 40, {"xray": 25, "relapse": 20}, True),
        (20, 1000, 25, True),
        (1, 40, 25, True),
    ],
)
def test_metric_of_a_partial_label_needs_that_labels_count(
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

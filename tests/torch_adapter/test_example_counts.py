import pytest
import torch
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, write_initial_model
from blockfed.torch.loops.session import Update
from tests.support import wait_until
from tests.torch_adapter.step_model import TIMEOUT, wait_for_merge

DATA_SET_SIZE = 20_000
CONFIG = """
name = "reports"
rounds = { min_contributors = 1, max_staleness = 2, duration_seconds = 3600 }
cluster = { batch_delay_seconds = 0.05 }
blocks = [
    { name = "text", tensors = ["tokens.*", "encoder.*"], modalities = ["report"] },
    { name = "head", tensors = ["head.*"] },
]
"""


class ReportModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.tokens = nn.Embedding(300, 16).requires_grad_(False)
        self.encoder, self.head = nn.Linear(16, 16), nn.Linear(16, 16)

    def forward(self, tokens):
        features = self.tokens(tokens)
        return self.head(self.encoder(features))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("reports")
    paths = directory / "federation.toml", directory / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(ReportModel(), paths[1], paths[0])
    with LocalCluster(*paths, directory / "cluster", replica_count=1, worker_count=1) as cluster:
        yield cluster


@pytest.fixture
def sent_counts(cluster, monkeypatch):
    cluster.close_round(TIMEOUT)
    counts, start_upload = [], Update.start_upload

    def record_upload(update, *arguments):
        counts.append((update.selection.example_counts, update.trained_counts))
        return start_upload(update, *arguments)

    monkeypatch.setattr(Update, "start_upload", record_upload)
    return counts


def join_site(cluster, model, name):
    directory = cluster.enroll_site(name, modalities=["report"])
    counts = {"report": DATA_SET_SIZE}
    return join_continuously(model, directory, counts, steps_per_round=2, timeout=TIMEOUT)


def train_step(model, shape):
    model.zero_grad()
    model(torch.randint(50, shape)).sub(1).square().mean().backward()
    torch.optim.SGD(model.parameters(), lr=0.1).step()


@pytest.mark.parametrize(
    ("name", "example_count", "expected_counts"),
    [
        ("number", 3, {"report": 6}),
        ("modality", {"report": 4}, {"report": 8}),
        ("block", {"text": 4, "head": 1}, {"report": 8, "text": 8, "head": 2}),
        ("epochs", 15_000, {"report": DATA_SET_SIZE}),
        ("unknown", None, {"text": 0, "head": 0}),
    ],
)
def test_examples_of_the_steps_are_sent_beside_the_declared_weight(
    cluster, sent_counts, caplog, name, example_count, expected_counts
):
    model = ReportModel()
    with join_site(cluster, model, name) as site:
        with pytest.raises(ValueError, match="example_count"):
            site.finish_step(example_count=-1)
        for _ in range(2):
            train_step(model, (8, 5))
            site.finish_step(example_count=example_count)

    assert sent_counts == [({"text": DATA_SET_SIZE, "head": DATA_SET_SIZE}, expected_counts)]
    assert ("finish_step has no example_count" in caplog.text) == (example_count is None)
    assert ("call finish_step(example_count=" in caplog.text) == (example_count is None)


@pytest.mark.parametrize(("is_held", "expected_count"), [(True, 24), (False, 8)])
def test_only_kept_and_carried_examples_are_claimed_again(
    cluster, sent_counts, is_held, expected_count
):
    model, other_model = ReportModel(), ReportModel()
    if not is_held:  # with two large contributors, the block passes the threshold
        for name in ("first", "second"):
            with join_site(cluster, other_model, name) as site:
                train_step(other_model, (8, 2))
                site.finish_step(example_count=DATA_SET_SIZE)
    with join_site(cluster, model, f"held-{is_held}".lower()) as site:
        for _ in range(3):
            train_step(model, (8, 5))
            site.finish_step(example_count=8)
        update_count = 1 if is_held else 3
        get_status = cluster.operator.get_status
        wait_until(lambda: get_status(TIMEOUT).update_counts["accepted"] == update_count, TIMEOUT)
        wait_for_merge(site, cluster.close_round(TIMEOUT))

    assert [counts["report"] for _, counts in sent_counts[-2:]] == [16, expected_count]

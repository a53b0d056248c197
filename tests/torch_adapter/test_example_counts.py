import pytest
import torch
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, write_initial_model
from blockfed.torch.session import Update
from tests.support import wait_until
from tests.torch_adapter.step_model import TIMEOUT, wait_for_merge

DATA_SET_SIZE = 5000
CONFIG = """
name = "reports"
# The cases share a cluster, and their counts range from 2 to 5,000.
rounds = { min_contributors = 1, max_staleness = 2, duration_seconds = 3600, max_count_ratio = inf }
cluster = { batch_delay_seconds = 0.05 }
blocks = [
    { name = "text", tensors = ["tokens.*", "encoder.*"], modalities = ["report"] },
    { name = "head", tensors = ["head.*"] },
]
"""


class ReportModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.tokens = nn.Embedding(50, 16).requires_grad_(False)
        self.encoder, self.head = nn.Linear(16, 16), nn.Linear(16, 16)

    def forward(self, tokens, calls_table=True):
        features = self.tokens(tokens) if calls_table else self.tokens.weight[tokens]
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
        counts.append(update.selection.example_counts)
        return start_upload(update, *arguments)

    monkeypatch.setattr(Update, "start_upload", record_upload)
    return counts


def join_site(cluster, model, name):
    directory = cluster.enroll_site(name, modalities=["report"])
    counts = {"report": DATA_SET_SIZE}
    return join_continuously(model, directory, counts, steps_per_round=2, timeout=TIMEOUT)


def train_step(model, shape, calls_table=True):
    model.zero_grad()
    model(torch.randint(50, shape), calls_table).sub(1).square().mean().backward()
    torch.optim.SGD(model.parameters(), lr=0.1).step()


@pytest.mark.parametrize(
    ("name", "shape", "calls_table", "example_count", "expected_count"),
    [
        ("rows", (8, 5), True, None, 16),
        ("sequence-first", (40, 3), True, None, 6),
        ("vector", (40,), True, None, 2),
        ("invisible", (8, 5), False, None, 2),
        ("explicit", (8, 5), True, 3, 6),
        ("epochs", (3000, 2), True, None, DATA_SET_SIZE),
    ],
)
def test_table_reader_claims_the_examples_of_its_steps(
    cluster, sent_counts, name, shape, calls_table, example_count, expected_count
):
    model = ReportModel()
    model.encoder.batch_first = name != "sequence-first"
    with join_site(cluster, model, name) as site:
        with pytest.raises(ValueError, match="example_count"):
            site.finish_step(example_count=-1)
        for _ in range(2):
            with torch.no_grad():
                model(torch.randint(50, (100, 5)))
            train_step(model, shape, calls_table)
            site.finish_step(example_count=example_count)

    assert sent_counts == [{"text": expected_count, "head": DATA_SET_SIZE}]


@pytest.mark.parametrize(("is_held", "expected_count"), [(True, 24), (False, 8)])
def test_only_kept_and_carried_examples_are_claimed_again(
    cluster, sent_counts, is_held, expected_count
):
    model, other_model = ReportModel(), ReportModel()
    if not is_held:  # with two large contributors, the block passes the threshold
        for name in ("first", "second"):
            with join_site(cluster, other_model, name) as site:
                train_step(other_model, (3000, 2))
                site.finish_step()
    with join_site(cluster, model, f"held-{is_held}".lower()) as site:
        for _ in range(3):
            train_step(model, (8, 5))
            site.finish_step()
        update_count = 1 if is_held else 3
        get_status = cluster.operator.get_status
        wait_until(lambda: get_status(TIMEOUT).update_counts["accepted"] == update_count, TIMEOUT)
        wait_for_merge(site, cluster.close_round(TIMEOUT))

    assert [counts["text"] for counts in sent_counts[-2:]] == [16, expected_count]

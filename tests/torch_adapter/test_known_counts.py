"""With `min_example_count`, a block is sent only if its own examples are known to reach it."""

import asyncio
import contextlib
import copy
from types import SimpleNamespace

import pytest
import torch
from torch.utils.data import (
    DataLoader,
    SubsetRandomSampler,
)

from blockfed import Client, PolicyError
from blockfed.errors import ConfigurationError
from blockfed.site.submission.delivery import UpdateDelivery
from blockfed.site.submission.outbox import OutboxRecord
from blockfed.torch import join_continuously, join_federation
from blockfed.torch.declarations.rows import RowLog
from blockfed.torch.loops.examples import BatchCounter, ExampleCounter
from tests.torch_adapter.models import MultimodalModel, make_version, train_model

COUNTS = {"report": 3000, "xray": 300}
LABEL_CONFIG = """
name = "test"
blocks = [
    { name = "xray", tensors = ["xray"], modalities = ["xray"] },
    { name = "head", tensors = ["head"], modalities = ["xray"], labels = ["relapse"] },
]
"""


@pytest.fixture
def directory(enroll_site):
    directory = enroll_site()
    (directory / "policy.toml").write_text("min_example_count = 20")
    return directory


def train_batches(model):
    """Train on 64 distinct rows."""
    for _ in range(4):
        train_model(model)


def commit_sent_update(cluster):
    """Return whether there was one."""
    if is_sent := bool(cluster.operator.get_status().update_counts.get("accepted")):
        cluster.close_round(timeout=60)
    return is_sent


@pytest.mark.parametrize(
    ("example_count", "is_sent"),
    [({"report": 64, "xray": 20}, True), ({"report": 64}, False), (None, False)],
)
def test_continuous_loop_sends_only_counted_blocks(cluster, directory, example_count, is_sent):
    with join_continuously(model := MultimodalModel(), directory, COUNTS, timeout=60) as site:
        train_batches(model)
        site.finish_step(example_count=example_count)

    assert commit_sent_update(cluster) == is_sent


def test_round_loop_sends_no_block_with_the_step_count_zero(directory):
    model = MultimodalModel()
    for training_round in join_federation(model, directory, round_count=1, timeout=10):
        train_batches(model)
        training_round.finish_step(COUNTS, example_count={"report": 64, "xray": 0})
        assert training_round.submit(COUNTS) is None


@pytest.mark.parametrize(
    ("row_count", "expected_count"), [(1600, 320), (1597, 320), (1596, 256), (1601, 256)]
)
def test_counts_describe_an_epoch_that_is_padded_for_the_ranks(row_count, expected_count):
    sampler = SubsetRandomSampler(range(400))
    sampler.num_replicas = 4  # as in Lightning's DistributedSamplerWrapper
    counter = BatchCounter(DataLoader(range(2000), sampler=sampler), rank_count=4)

    counter.add_batch(1600)

    assert counter.finish_step({"report": row_count, "xray": 320})["xray"] == expected_count


def test_uncounted_loop_raises_and_keeps_its_steps(cluster, directory, caplog):
    with join_continuously(model := MultimodalModel(), directory, COUNTS, timeout=60):
        base = copy.deepcopy(dict(model.named_parameters()))
    with (  # noqa: PT012
        pytest.raises(ConfigurationError, match="no step has an example count"),
        join_continuously(model, directory, COUNTS, steps_per_round=2, timeout=60) as site,
    ):
        train_model(model)
        site.finish_step()
        assert "no step has an example count" in caplog.text
        train_model(model)
        trained = copy.deepcopy(dict(model.named_parameters()))
        site.finish_step()
    assert not commit_sent_update(cluster)

    with join_continuously(model := MultimodalModel(), directory, COUNTS, timeout=60) as site:
        assert any(not torch.equal(base[name], trained[name]) for name in base)
        torch.testing.assert_close(dict(model.named_parameters()), trained)
        train_batches(model)
        site.finish_step(example_count=20)
    assert commit_sent_update(cluster)


def test_client_sends_no_block_with_the_trained_count_zero(directory):
    with Client(directory) as client:
        base = client.fetch_version()
        block = next(x.name for x in client.get_schema().blocks if x.modalities == ("xray",))
        with pytest.raises(PolicyError, match="known to have 0 examples"):
            client.submit_update(base, base.tensors, {block: 300}, trained_counts={"xray": 0})


def test_head_has_the_count_of_its_label():
    schema, _ = make_version({"xray": torch.ones(2), "head": torch.ones(2)}, LABEL_CONFIG)
    counter = ExampleCounter(SimpleNamespace(schema=schema), RowLog())
    counter.count_step({"xray": 64, "relapse": 1})

    assert counter.compute_known_counts(["xray", "head"]) == {"xray": 64, "head": 1}
    weights = {"xray": 300, "head": 30}
    assert counter.compute_trained_counts({"xray": 300, "relapse": 30}, weights) == {"xray": 64}


def test_stored_update_with_the_trained_count_zero_is_withdrawn(enroll_site):
    client = Client(directory := enroll_site())
    base = client.fetch_version()
    block = next(x.name for x in client.get_schema().blocks if x.modalities == ("xray",))
    client.submit_update(base, base.tensors, {block: 300}, trained_counts={"xray": 0})
    client.close(persist=False)

    (directory / "policy.toml").write_text("min_example_count = 20")
    with Client(directory) as client, pytest.raises(PolicyError, match="known to have 0 examples"):
        client.pending_submissions[0].wait_until_accepted(60)


def train_three_steps(directory):
    with join_continuously(model := MultimodalModel(), directory, COUNTS, timeout=60) as site:
        for _ in range(3):
            train_model(model)
            site.finish_step({"loss": 0.5}, example_count=19)


def store_unsent_update(directory, monkeypatch):
    async def wait_forever(*_):
        await asyncio.Event().wait()

    with monkeypatch.context() as patch:
        patch.setattr(UpdateDelivery, "_attempt_update", wait_forever)
        with Client(directory) as client:
            base = client.fetch_version(timeout=60)
            client.start_update(
                base, base.tensors, {"fusion": 3000}, metrics={"loss": 0.5}, trained_counts=COUNTS
            )
    (path,) = directory.glob("outbox/*.json")
    return path


@pytest.mark.parametrize("has_field", [True, False], ids=["current", "release_040"])
@pytest.mark.parametrize(("first_minimum", "is_sent"), [(1, False), (19, False), (20, True)])
def test_unsent_update_is_withdrawn_by_a_higher_minimum(
    cluster, enroll_site, monkeypatch, first_minimum, is_sent, has_field
):
    commit_sent_update(cluster)  # of an earlier test
    path = (directory := enroll_site()) / "policy.toml"
    path.write_text(f"min_example_count = {first_minimum}")
    record_path = store_unsent_update(directory, monkeypatch)
    if not has_field:
        record = OutboxRecord.decode(record_path.read_bytes())
        record_path.write_bytes(record.replace(min_example_count=None, digest=None).encode())

    path.write_text("min_example_count = 20" + "\nmin_cell_count = 30" * has_field)
    expectation = pytest.raises(PolicyError, match="verified only for min_example_count=")
    with contextlib.nullcontext() if is_sent else expectation, Client(directory) as client:
        client.pending_submissions[0].wait_until_accepted(60)

    assert commit_sent_update(cluster) == is_sent


def store_update_of_040_without_log(directory, monkeypatch):
    (directory / "policy.toml").write_text("min_example_count = 20")
    path = store_unsent_update(directory, monkeypatch)
    record = OutboxRecord.decode(path.read_bytes())
    path.write_bytes(record.replace(min_example_count=None, digest=None).encode())
    (directory / "egress.jsonl").unlink()


def test_withdrawal_names_the_missing_egress_record(enroll_site, monkeypatch):
    store_update_of_040_without_log(directory := enroll_site(), monkeypatch)

    with pytest.raises(PolicyError, match="jsonl has no record"), Client(directory) as client:
        client.pending_submissions[0].wait_until_accepted(60)


def test_record_has_no_key_unknown_to_release_040_at_the_default_policy(enroll_site, monkeypatch):
    assert "min_example_count" not in store_unsent_update(enroll_site(), monkeypatch).read_text()


def test_accepted_update_is_not_withdrawn_by_a_higher_minimum(cluster, enroll_site):
    train_three_steps(directory := enroll_site())

    (directory / "policy.toml").write_text("min_example_count = 20")
    with Client(directory) as client:
        (submission,) = client.pending_submissions
        submission.wait_until_accepted(60)
        version_number = cluster.close_round(timeout=60)

        assert submission.wait(timeout=60).version_number == version_number

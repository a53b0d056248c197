"""With `min_example_count`, a block is sent only if its own examples are known to reach it."""

import asyncio
import contextlib
import copy
from types import SimpleNamespace

import pytest
import torch
from torch.utils.data import (
    DataLoader,
    DistributedSampler,
    RandomSampler,
    SequentialSampler,
    SubsetRandomSampler,
    WeightedRandomSampler,
)

from blockfed import Client, PolicyError
from blockfed.errors import ConfigurationError
from blockfed.site.submission.delivery import UpdateDelivery
from blockfed.site.submission.outbox import OutboxRecord
from blockfed.torch import join_continuously, join_federation
from blockfed.torch.loops.callback import ContinuousCallback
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
        train_model(model)
        site.finish_step(example_count=example_count)

    assert commit_sent_update(cluster) == is_sent


def test_round_loop_sends_no_block_with_the_step_count_zero(directory):
    model = MultimodalModel()
    for training_round in join_federation(model, directory, round_count=1, timeout=10):
        train_model(model)
        training_round.finish_step(COUNTS, example_count={"report": 64, "xray": 0})
        assert training_round.submit(COUNTS) is None


@pytest.mark.parametrize(
    ("counts", "row_count", "is_sent"),
    [
        (COUNTS, 8, False),
        (COUNTS, 610, False),  # the estimate is 61 images
        (COUNTS, 620, True),
        ({"report": 3000, "xray": 2990}, 31, True),  # at least 20 rows have an image
        ({"report": 3000, "xray": 3000}, 20, True),
    ],
)
def test_uncertain_estimate_counts_by_its_lower_bound(
    cluster, directory, counts, row_count, is_sent
):
    callback = ContinuousCallback(directory, counts, timeout=60)
    loader = DataLoader(range(3000), shuffle=counts == COUNTS)
    callback.start_training(model := MultimodalModel(), loader)
    train_model(model)
    callback.batch_counter.add_batch(row_count)
    callback.finish_step()
    callback.end_training()

    assert commit_sent_update(cluster) == is_sent


@pytest.mark.parametrize(
    "sampler",
    [
        SequentialSampler(range(3000)),
        DistributedSampler(range(3000), 2, 0, shuffle=False),
        WeightedRandomSampler([1] * 2700 + [1e-3] * 300, 3000),
    ],
    ids=["sequential", "distributed", "weighted"],
)
def test_estimate_for_unshuffled_rows_raises_before_training(directory, sampler):
    loader = DataLoader(range(3000), sampler=sampler)
    with pytest.raises(ConfigurationError, match=r"only some rows have .?xray.*shuffle=True"):
        ContinuousCallback(directory, COUNTS, timeout=60).start_training(MultimodalModel(), loader)


@pytest.mark.parametrize(
    ("sampler", "expected_count"),
    [
        (SequentialSampler(range(3000)), 0),
        (RandomSampler(range(3000)), 183),
        (DistributedSampler(range(3000), 2, 0), 183),
    ],
    ids=["sequential", "random", "distributed"],
)
def test_only_shuffled_rows_count_beyond_the_certain_part(sampler, expected_count):
    shares = BatchCounter(DataLoader(range(3000), sampler=sampler)).compute_shares(COUNTS)

    assert shares.discount_estimate("xray", {"report": 2700, "xray": 270}) == expected_count


def test_sampler_without_a_share_raises_before_training(directory):
    loader = DataLoader(range(3000), sampler=SubsetRandomSampler(range(2000)))
    with pytest.raises(ConfigurationError, match=r"may draw no example of .?xray"):
        ContinuousCallback(directory, COUNTS, timeout=60).start_training(MultimodalModel(), loader)


@pytest.mark.parametrize(
    ("row_count", "expected_count"), [(1600, 320), (1597, 320), (1596, 0), (1601, 0)]
)
def test_counts_describe_an_epoch_that_is_padded_for_the_ranks(row_count, expected_count):
    sampler = SubsetRandomSampler(range(400))
    sampler.num_replicas = 4  # as in Lightning's DistributedSamplerWrapper
    counter = BatchCounter(DataLoader(range(2000), sampler=sampler), rank_count=4)

    shares = counter.compute_shares({"report": row_count, "xray": 320})

    assert shares.counts["xray"] == expected_count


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
        train_model(model)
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
    counter = ExampleCounter(SimpleNamespace(schema=schema))
    counter.count_step({"xray": 64, "relapse": 1})

    assert counter.compute_known_counts(["xray", "head"]) == {"xray": 64, "head": 1}
    weights = {"xray": 300, "head": 30}
    assert counter.compute_trained_counts({"xray": 300, "relapse": 30}, weights) == {"xray": 64}


@pytest.mark.parametrize(
    ("example_counts", "expected_count"),
    [
        ({"xray": 300, "relapse": 300}, 64),
        ({"xray": 300, "relapse": 150}, 2),
        ({"xray": 300, "head": 300}, 64),
        ({"xray": 300}, 0),
    ],
)
def test_uncounted_label_is_estimated(example_counts, expected_count):
    schema, _ = make_version({"xray": torch.ones(2), "head": torch.ones(2)}, LABEL_CONFIG)
    counter = ExampleCounter(SimpleNamespace(schema=schema))
    counter.example_counts = example_counts
    counter.count_step({"xray": 64})

    assert counter.compute_known_counts(["head"]) == {"head": expected_count}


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

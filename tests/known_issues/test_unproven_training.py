"""Training that is sent although it had no data, too little, or has counted. See README.md."""

from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch._subclasses import FakeTensorMode
from torch.utils.data import DataLoader, RandomSampler

from blockfed.torch.loops.examples import BatchCounter, ExampleCounter, convert_step_examples
from tests.torch_adapter.conftest import federation, shared_federation  # noqa: F401
from tests.torch_adapter.models import make_version
from tests.torch_adapter.test_known_counts import LABEL_CONFIG
from tests.torch_adapter.test_layer_inputs import (
    ALL_BLOCKS,
    PLACEHOLDERS,
    Encoder,
    create_site,  # noqa: F401
    generate_batches,
)


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("positions cannot be told from categorical data")
def test_placeholder_beside_varying_positions_is_left_out(create_site):  # noqa: F811
    site = create_site(encoder := nn.ModuleList([Encoder(0), nn.Embedding(100, 8)]))

    def encode(rows, _):
        return encoder[0](rows) + encoder[1](torch.randint(100, (len(rows),)))

    if site.declare_blocks(encode, generate_batches([4] * 3)) != ALL_BLOCKS:
        pytest.fail("the round with data was not declared")
    assert site.declare_blocks(encode, [torch.zeros(4, 8)] * 3) == {"other"}


@expect_failure("one row in one step may be a real example")
def test_patterned_placeholder_in_a_single_row_is_left_out(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0))

    if site.declare_blocks(lambda x, _: encoder(x), generate_batches([4] * 3)) != ALL_BLOCKS:
        pytest.fail("the round with data was not declared")
    assert site.declare_blocks(lambda x, _: encoder(x), [PLACEHOLDERS["mean"]]) == {"other"}


@expect_failure("an operand between the layers may be data")
def test_placeholder_beside_a_varying_mask_is_left_out(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))
    encoder.forward = lambda rows, mask: Encoder.forward(encoder, rows) * mask

    def encode(rows, other):
        return encoder(rows, other > 0)

    if site.declare_blocks(encode, generate_batches([4] * 3)) != ALL_BLOCKS:
        pytest.fail("the round with data was not declared")
    assert site.declare_blocks(encode, [torch.zeros(4, 8)] * 3) == {"other"}


@expect_failure("a loop does not see which rows have a label")
def test_head_has_no_example_of_an_uncounted_label_in_a_sorted_data_set():
    schema, _ = make_version({"xray": torch.ones(2), "head": torch.ones(2)}, LABEL_CONFIG)
    counter = ExampleCounter(SimpleNamespace(schema=schema))
    counter.example_counts = {"xray": 3000, "relapse": 300}
    counter.count_step({"xray": 2700})  # only the last 300 rows have the label

    assert counter.compute_known_counts(["head"]) == {"head": 0}


@expect_failure("one number counts for every declared modality and block")
@pytest.mark.parametrize(("key", "block"), [("head", "head"), ("xray", "xray")])
def test_number_is_no_count_of_a_modality_or_block_that_few_rows_have(key, block):
    config = LABEL_CONFIG.replace('["xray"], labels', '["report"], labels')
    schema, _ = make_version({"xray": torch.ones(2), "head": torch.ones(2)}, config)
    counter = ExampleCounter(SimpleNamespace(schema=schema, permitted_blocks=()))
    counter.example_counts = counts = {"report": 1000, key: 40}
    counter.count_step(convert_step_examples(64, counts), counter.list_partial_labels(counts))

    assert counter.compute_known_counts([block])[block] < 20


@expect_failure("the certain part of an estimate assumes that no row was drawn twice")
@pytest.mark.parametrize(("has_replacement", "epoch_count"), [(True, 1), (False, 2)])
def test_estimate_of_repeated_rows_is_at_most_the_labeled_draws(has_replacement, epoch_count):
    """1,000 draws from 1,000 rows, of which the first 20 have the label."""
    counts, overestimate_count = {"xray": 1000, "relapse": 20}, 0
    generator = torch.Generator().manual_seed(0)
    sampler = RandomSampler(range(1000), has_replacement, generator=generator)
    shares = BatchCounter(DataLoader(range(1000), sampler=sampler)).compute_shares(counts)
    for _ in range(20):
        rows = [row for _ in range(epoch_count) for row in list(sampler)[: 1000 // epoch_count]]
        labeled_count = sum(row < 20 for row in rows)
        overestimate_count += shares.discount_estimate("relapse", counts) > labeled_count

    assert overestimate_count == 0


@expect_failure("a loop without a trainer takes the largest declared count for the data set's rows")
def test_label_above_every_modality_is_not_in_every_row():
    schema, _ = make_version({"xray": torch.ones(2), "head": torch.ones(2)}, LABEL_CONFIG)
    counter = ExampleCounter(SimpleNamespace(schema=schema))
    counter.example_counts = {"xray": 600, "report": 600, "relapse": 700}  # of 1,200 rows
    counter.count_step({"xray": 20})

    assert counter.compute_known_counts(["head"])["head"] < 20


@expect_failure("without a length, the estimate takes the largest declared count for the rows")
def test_estimate_of_a_stream_allows_for_disjoint_modalities():
    counter, counts = BatchCounter(None), {"xray": 600, "ecg": 600}  # 1,200 sorted rows
    counter.add_batch(96)  # one has an ECG

    assert counter.compute_shares(counts).discount_estimate("ecg", counter.finish_step(counts)) < 20


@expect_failure("without a length, paired modalities cannot be told from disjoint ones")
def test_paired_stream_has_the_rows_of_one_modality():
    counts = {"xray": 1200, "ecg": 1200, "relapse": 1200}
    schema, _ = make_version({"xray": torch.ones(2), "head": torch.ones(2)}, LABEL_CONFIG)
    modality_total = ExampleCounter(SimpleNamespace(schema=schema)).sum_modality_counts(counts)

    assert BatchCounter(None).compute_row_count(counts, modality_total) == 1200


@expect_failure("a fake tensor's values are unreadable, which counts as data")
def test_placeholder_after_a_fake_pass_is_left_out(create_site):  # noqa: F811
    site, placeholders = create_site(encoder := Encoder(0)), [torch.zeros(4, 8)] * 3

    def encode(rows, _):
        with FakeTensorMode(allow_non_fake_inputs=True) as mode:
            encoder(mode.from_tensor(rows))
        return encoder(rows)

    if site.declare_blocks(lambda x, _: encoder(x), generate_batches([4] * 3)) != ALL_BLOCKS:
        pytest.fail("the round with data was not declared")
    if site.declare_blocks(lambda x, _: encoder(x), placeholders) != {"other"}:
        pytest.fail("the placeholder was declared without a fake pass")
    assert site.declare_blocks(encode, placeholders) == {"other"}

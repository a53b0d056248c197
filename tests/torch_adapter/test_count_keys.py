"""Counts by label, and the examples of steps, without a cluster."""

import pytest
from torch import nn
from torch.utils.data import DataLoader

from blockfed.site.updates.counts import compute_block_counts, validate_trained_counts
from blockfed.torch.declarations.rows import RowLog
from blockfed.torch.loops.examples import BatchCounter, ExampleCounter
from blockfed.torch.module.binding import ModelBinding
from tests.torch_adapter.models import MODALITIES, make_version

CONFIG = """name = "test"
blocks = [
    { name = "text", tensors = ["0.*"], modalities = ["report"] },
    { name = "fracture", tensors = ["1.*"], modalities = ["xray"], labels = ["fracture"] },
    { name = "survival", tensors = ["2.*"], labels = ["death"] },
    { name = "fusion", tensors = ["3.*"] },
]"""
MODEL = nn.Sequential(*(nn.Linear(1, 1) for _ in range(4)))
SCHEMA, _ = make_version(MODEL.state_dict(), CONFIG)


@pytest.mark.parametrize(
    ("example_counts", "expected_counts"),
    [
        ({"xray": 50}, (0, 0, 0, 50)),
        ({"xray": 50, "fracture": 7, "death": 9}, (0, 7, 9, 50)),
        ({"report": 5, "fracture": 7}, (5, 0, 0, 5)),
        ({"xray": 50, "survival": 3}, (0, 0, 3, 50)),
        ({"xray": 50, "survival": 3, "death": 0}, (0, 0, 0, 50)),
    ],
)
def test_head_needs_a_count_for_its_labels(example_counts, expected_counts):
    assert tuple(compute_block_counts(SCHEMA, example_counts).values()) == expected_counts


def test_block_without_labels_has_the_encoding_of_older_releases():
    assert b"labels" not in SCHEMA.blocks[0].encode()


def test_trained_counts_have_no_labels_and_each_implied_modality():
    counts = validate_trained_counts(SCHEMA, {"text": 4, "xray": 50, "fracture": 7, "death": 9})

    assert counts == {"text": 4, "report": 4, "xray": 50}


def test_block_that_counted_does_not_claim_the_examples_of_a_kept_block():
    counter = ExampleCounter(ModelBinding(MODEL, SCHEMA, MODALITIES), RowLog())
    counter.count_step({"report": 10})
    counter.record_snapshot()
    counter.count_step({"report": 2})
    counter.record_merge(kept_blocks=["text"], carried_blocks=["fusion"])
    counter.count_step({"report": 1})

    weights = dict.fromkeys(["text", "fusion", "survival"], 100)
    counts = counter.compute_trained_counts({"report": 100, "death": 100}, weights)

    assert counts == {"report": 13, "fusion": 3, "survival": 1}


def test_each_modality_gets_its_share_of_a_trainers_batches():
    counter, example_counts = BatchCounter(DataLoader(range(100))), {"report": 10, "xray": 90}
    counter.start_epoch()
    steps = []
    for _ in range(3):  # the last batch has 20 rows
        counter.add_batch(40)
        steps.append(counter.finish_step(example_counts))

    assert steps == [{"report": 4, "xray": 36}] * 2 + [{"report": 2, "xray": 18}]


@pytest.mark.parametrize(
    ("example_counts", "expected_counts"),
    [
        ({"report": 50, "xray": 100}, {"report": 30, "xray": 60}),  # of the data set's rows
        ({"report": 30, "xray": 60}, {"report": 30, "xray": 60}),  # of the sampler's rows
    ],
)
def test_sampler_of_a_subset_gets_the_declared_shares(example_counts, expected_counts):
    counter = BatchCounter(DataLoader(range(100), 20, sampler=list(range(60))))
    counter.add_batch(60)

    assert counter.finish_step(example_counts) == expected_counts

"""What `record_batch` counts as an example, for each kind of row."""

import random

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.functional import interpolate

from blockfed.torch import record_batch
from blockfed.torch.declarations.rows import RowLog, count_examples


def count_rows(*batches):
    (log := RowLog()).observe_model(model := nn.Linear(1, 1))
    for rows in batches:
        record_batch(model, {"xray": rows})
    return count_examples(log.read_fingerprints(), "xray")


def create_blank_images(size):
    """Each has its own brightness in each channel."""
    return torch.rand(4, 3, 1, 1).expand(4, 3, size, size)


CASES = {
    "zeros": (lambda: [torch.zeros(4, 8), -torch.zeros(2, 8)], 0),
    "nan": (lambda: [torch.full((4, 8), torch.nan), torch.zeros(1, 8)], 0),
    "jittered_blanks": (lambda: [create_blank_images(16), create_blank_images(224)], 0),
    "resized_blanks": (
        lambda: [interpolate(torch.full((2, 3, 9, 9), -2.1), n, mode="bilinear") for n in (20, 33)],
        0,
    ),
    "mean_image": (lambda: [torch.randn(1, 3, 224, 224).expand(4, -1, -1, -1)] * 2, 0),
    "empty_text": (lambda: [torch.tensor([[101, 102, *[0] * n]] * 2) for n in (1, 9)], 0),
    "none": (lambda: [None, [], [None, None], torch.zeros(0, 8)], 0),
    "real_rows": (lambda: [torch.randn(10, 3, 224, 224)], 9),
    "real_rows_and_placeholders": (lambda: [torch.randn(10, 8), torch.zeros(90, 8)], 10),
    "epochs": (lambda: [rows := torch.randn(10, 8), rows.flip(0), rows[:3].numpy()], 9),
    "ids": (lambda: [torch.tensor([7, 0, 9]), np.array([9, 11, 0])], 3),
    "strings": (lambda: [["a", "", "b"], ("b", None), np.array(["c"])], 3),
    "ragged": (lambda: [[torch.randn(3, 8), None, torch.randn(5, 8), torch.zeros(0, 8)]], 2),
    "masks": (lambda: [torch.tensor([True, False]), [True, True], list(np.ones(1, bool))], 4),
    "mask_of_scalars": (lambda: [list(torch.tensor([True, True, False]))], 2),
    "empty_mask": (lambda: [torch.zeros(4, 1, dtype=torch.bool)], 0),
}


@pytest.mark.parametrize("name", CASES)
def test_examples_are_the_distinct_rows_less_one(name):
    create_batches, expected_count = CASES[name]

    assert count_rows(*create_batches()) == expected_count


def test_batch_without_gradients_is_not_recorded():
    with torch.no_grad():
        assert count_rows(torch.randn(4, 8)) == 0


def test_mask_leaves_the_random_state_unchanged():
    states = random.getstate(), torch.get_rng_state().tolist()

    RowLog().record_batch({"xray": [True]})

    assert (random.getstate(), torch.get_rng_state().tolist()) == states


@pytest.mark.parametrize("rows", [5, "text", torch.tensor(1.0), {"ids": [1]}, [0.5], [[1, 2]]])
def test_other_input_raises(rows):
    with pytest.raises(TypeError, match=r"inputs\['xray'\] of record_batch"):
        count_rows(rows)


def test_batch_without_keys_raises_outside_a_loop_too():
    with pytest.raises(TypeError, match="must map each modality"):
        record_batch(nn.Linear(1, 1), torch.zeros(4, 8))

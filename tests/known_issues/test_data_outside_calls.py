"""Blocks that train on data outside their modules' calls, and are omitted. See README.md."""

import pytest
import torch
from torch import nn

from tests.known_issues.test_unproven_training import expect_failure
from tests.torch_adapter.test_layer_inputs import (
    ALL_BLOCKS,
    Encoder,
    create_site,  # noqa: F401
    generate_batches,
)


@expect_failure("a weight's gradient from outside its layer's call looks like a penalty's")
def test_weight_that_is_applied_outside_its_layer_is_declared(create_site):  # noqa: F811
    site = create_site(cell := nn.Linear(8, 8))

    def encode(rows, _):
        state = cell(rows)
        for _ in range(300):  # the gradient of the first state underflows to zero
            state = (state @ cell.weight + rows).tanh() / 2
        return state

    assert site.declare_blocks(encode, generate_batches([4] * 3)) == ALL_BLOCKS


@expect_failure("an operand after a block's last layer is not observed")
@pytest.mark.parametrize("has_foreign_norm", [False, True])
def test_block_whose_output_multiplies_data_is_declared(create_site, has_foreign_norm):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))
    site.model.projection = norm = nn.LayerNorm(8)

    def encode(side_rows, _):
        features = encoder.stem(side_rows)
        gate = encoder.output(encoder.dropout(norm(features) if has_foreign_norm else features))
        site.head.forward = lambda outputs: outputs + gate * torch.randn(4, 8)
        return gate

    if site.declare_blocks(encode, generate_batches([4] * 3)) != ALL_BLOCKS:
        pytest.fail("the round with a side input was not declared")
    assert "xray" in site.declare_blocks(encode, [torch.zeros(4, 8)] * 3)


@expect_failure("one row beside an activation looks like a placeholder's mask or positions")
def test_single_row_beside_an_activation_is_declared(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0))
    encoder.mixer = nn.Bilinear(8, 8, 8)

    def encode(side_rows, _):
        return encoder.mixer(encoder.stem(side_rows), torch.randn(len(side_rows), 8))

    if site.declare_blocks(encode, [torch.zeros(1, 8)] * 3) != ALL_BLOCKS:
        pytest.fail("the round with three real rows was not declared")
    assert "xray" in site.declare_blocks(encode, [torch.zeros(1, 8)])

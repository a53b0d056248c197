"""Blocks that train on data outside their modules' calls are declared."""

import pytest
import torch
from torch import nn

from blockfed.torch import record_batch
from tests.torch_adapter.test_layer_inputs import (
    ALL_BLOCKS,
    Encoder,
    create_site,  # noqa: F401
    generate_batches,
)


def test_weight_that_is_applied_outside_its_layer_is_declared(create_site):  # noqa: F811
    site = create_site(cell := nn.Linear(8, 8))

    def encode(rows, _):
        state = cell(rows)
        for _ in range(300):  # the gradient of the first state underflows to zero
            state = (state @ cell.weight + rows).tanh() / 2
        return state

    assert site.declare_blocks(encode, generate_batches([4] * 3)) == ALL_BLOCKS


@pytest.mark.parametrize("has_foreign_norm", [False, True])
def test_block_whose_output_multiplies_data_is_declared(create_site, has_foreign_norm):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))
    site.model.projection = norm = nn.LayerNorm(8)

    def encode(side_rows, _):
        features = encoder.stem(side_rows)
        gate = encoder.output(encoder.dropout(norm(features) if has_foreign_norm else features))
        record_batch(encoder, {"xray": (rows := torch.randn(4, 8))})
        site.head.forward = lambda outputs: outputs + gate * rows
        return gate

    assert site.declare_blocks(encode, generate_batches([4] * 3)) == ALL_BLOCKS
    assert "xray" in site.declare_blocks(encode, [torch.zeros(4, 8)] * 3)


def test_single_row_beside_an_activation_is_declared(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0))
    encoder.mixer = nn.Bilinear(8, 8, 8)

    def encode(side_rows, _):
        record_batch(encoder, {"xray": (rows := torch.randn(len(side_rows), 8))})
        return encoder.mixer(encoder.stem(side_rows), rows)

    assert site.declare_blocks(encode, [torch.zeros(1, 8)] * 3) == ALL_BLOCKS
    assert "xray" in site.declare_blocks(encode, [torch.zeros(1, 8)])

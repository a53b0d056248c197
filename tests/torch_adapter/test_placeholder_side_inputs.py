"""An input that varies beside a placeholder does not declare its encoder."""

import torch
from torch import nn
from torch._subclasses import FakeTensorMode

from tests.torch_adapter.test_layer_inputs import (
    ALL_BLOCKS,
    PLACEHOLDERS,
    Encoder,
    create_site,  # noqa: F401
    generate_batches,
)


def test_placeholder_beside_varying_positions_is_left_out(create_site):  # noqa: F811
    site = create_site(encoder := nn.ModuleList([Encoder(0), nn.Embedding(100, 8)]))

    def encode(rows, _):
        return encoder[0](rows) + encoder[1](torch.randint(100, (len(rows),)))

    assert site.declare_blocks(encode, generate_batches([4] * 3)) == ALL_BLOCKS
    assert site.declare_blocks(encode, [torch.zeros(4, 8)] * 3) == {"other"}


def test_patterned_placeholder_in_a_single_row_is_left_out(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0))

    assert site.declare_blocks(lambda x, _: encoder(x), generate_batches([4] * 3)) == ALL_BLOCKS
    assert site.declare_blocks(lambda x, _: encoder(x), [PLACEHOLDERS["mean"]]) == {"other"}


def test_placeholder_beside_a_varying_mask_is_left_out(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))
    encoder.forward = lambda rows, mask: Encoder.forward(encoder, rows) * mask

    def encode(rows, other):
        return encoder(rows, other > 0)

    assert site.declare_blocks(encode, generate_batches([4] * 3)) == ALL_BLOCKS
    assert site.declare_blocks(encode, [torch.zeros(4, 8)] * 3) == {"other"}


def test_placeholder_after_a_fake_pass_is_left_out(create_site):  # noqa: F811
    site, placeholders = create_site(encoder := Encoder(0)), [torch.zeros(4, 8)] * 3

    def encode(rows, _):
        with FakeTensorMode(allow_non_fake_inputs=True) as mode:
            encoder(mode.from_tensor(rows))
        return encoder(rows)

    assert site.declare_blocks(lambda x, _: encoder(x), generate_batches([4] * 3)) == ALL_BLOCKS
    assert site.declare_blocks(lambda x, _: encoder(x), placeholders) == {"other"}
    assert site.declare_blocks(encode, placeholders) == {"other"}

"""No operation between the layers turns a placeholder into data."""

import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

from tests.torch_adapter.test_class_tokens import PatchEncoder
from tests.torch_adapter.test_layer_inputs import (
    ALL_BLOCKS,
    PLACEHOLDERS,
    Encoder,
    create_site,  # noqa: F401
    generate_batches,
)
from tests.torch_adapter.test_placeholder_layouts import (
    ENCODINGS,
    PathEncoder,
    TextEncoder,
    TokenEncoder,
    convert_to_tokens,
)


def assert_placeholders_are_omitted(site, encode, row_counts, expected=ALL_BLOCKS):
    assert site.declare_blocks(encode, generate_batches(row_counts)) == expected
    for placeholder in PLACEHOLDERS.values():
        batches = [placeholder.repeat(row_count, 1) for row_count in row_counts]
        assert site.declare_blocks(encode, batches) == {"other"}


@pytest.mark.parametrize("row_counts", [(4, 4, 1), (1, 1, 1)], ids=str)
@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("style", ENCODINGS)
def test_noise_of_a_placeholder_is_no_data(create_site, style, is_frozen, row_counts):  # noqa: F811
    site = create_site(encoder := TextEncoder() if style == "text" else PathEncoder(0.2))
    encoder.requires_grad_(not is_frozen)
    expected = ALL_BLOCKS - {"xray"} if is_frozen else ALL_BLOCKS

    assert_placeholders_are_omitted(
        site, lambda *x: ENCODINGS[style](encoder, *x), row_counts, expected
    )


def test_placeholder_in_a_whole_batch_is_left_out_after_frozen_dropout(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))
    encoder.stem.requires_grad_(False)

    assert_placeholders_are_omitted(site, lambda *x: ENCODINGS["dictionary"](encoder, *x), [4] * 3)


@pytest.mark.parametrize("row_count", [1, 4])
def test_placeholder_through_a_layer_of_another_block_is_left_out(create_site, row_count):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))
    site.model.other.norm = nn.LayerNorm(8)

    def encode(rows, _):
        return encoder.output(encoder.dropout(site.model.other.norm(encoder.stem(rows))))

    assert_placeholders_are_omitted(site, encode, [row_count] * 3)


@pytest.mark.parametrize("row_count", [1, 4])
def test_empty_text_is_left_out_after_a_table_that_is_called_alone(create_site, row_count):  # noqa: F811
    layers = nn.ModuleList([nn.Embedding(100, 8), nn.GRU(8, 8, batch_first=True)])

    def encode(rows, _):
        return layers[1](functional.dropout(layers[0](convert_to_tokens(rows)), 0.2))[0].mean(1)

    assert_placeholders_are_omitted(create_site(layers), encode, [row_count] * 3)


def test_placeholder_beside_a_cache_object_is_left_out(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0))
    encoder.forward = lambda rows, cache: 2 * Encoder.forward(encoder, rows)

    assert_placeholders_are_omitted(site, lambda x, _: encoder(x, object()), [4] * 3)


def test_placeholder_is_left_out_with_an_adapter_in_another_block(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))
    adapter = site.model.projection.adapter = nn.Linear(8, 8)

    def encode(rows, _):
        features = encoder.stem(rows) + 2 * adapter(rows)
        return encoder.output(encoder.dropout(features))

    assert_placeholders_are_omitted(site, encode, [4] * 3)


def test_placeholder_beside_a_class_token_and_a_scaled_frozen_stem_is_not_declared(create_site):  # noqa: F811
    encoder = TokenEncoder()
    encoder.stem.requires_grad_(False)
    site = create_site(encoder)

    def encode(rows, _):
        return encoder.apply_output(2 * encoder.stem(rows) + encoder.token)

    assert "xray" not in site.declare_blocks(encode, [torch.zeros(1, 8)] * 3)


def assert_zeros_are_not_declared(site, encode):
    assert site.declare_blocks(encode, generate_batches([4] * 3)) == ALL_BLOCKS
    assert "xray" not in site.declare_blocks(encode, [torch.zeros(4, 8)] * 3)


def test_placeholder_beside_a_class_token_and_a_reentrant_checkpoint_is_not_declared(create_site):  # noqa: F811
    site = create_site(encoder := PatchEncoder(0.2))

    def encode(rows, _):
        tokens = encoder.dropout(encoder.prepend_token(encoder.stem(rows.view(-1, 2, 4))))
        return checkpoint(encoder.layer, tokens, use_reentrant=True)[:, 0]

    assert_zeros_are_not_declared(site, encode)


def test_placeholder_beside_a_class_token_and_a_frozen_convolution_is_not_declared(create_site):  # noqa: F811
    encoder = PatchEncoder(0.2)
    encoder.stem = nn.Conv2d(1, 8, 2, stride=2).requires_grad_(False)

    def encode(rows, _):
        patches = encoder.stem(rows.view(-1, 1, 2, 4)).flatten(2).transpose(1, 2)
        return encoder.pool_tokens(encoder.prepend_token(patches))

    assert_zeros_are_not_declared(create_site(encoder), encode)

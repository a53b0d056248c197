"""Real architectures are not declared after a round of placeholders."""

import contextlib
import json

import pytest
import torch
from torch import nn

from blockfed.torch import record_batch
from blockfed.torch.declarations.declaration import BlockSelector
from tests.torch_adapter.models import observe_round
from tests.torch_adapter.test_layer_inputs import (
    Encoder,
    create_site,  # noqa: F401
    generate_batches,
)

SIZES = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 2, "num_hidden_layers": 2}


@pytest.fixture
def transformers():
    torch.manual_seed(0)
    return pytest.importorskip("transformers")


def assert_placeholder_is_not_declared(encoder, encode, name_part, block_option):
    """The tensors whose names contain `name_part` form a second block, with `block_option`."""
    model = nn.ModuleDict({"xray": encoder, "other": nn.Linear(8, 8)})
    names = [name for name in model.state_dict() if name.startswith("xray")]
    first_names = json.dumps([name for name in names if name_part not in name])
    second_names = json.dumps([name for name in names if name_part in name])
    config = f"""
    name = "test"
    blocks = [
        {{ name = "xray", tensors = {first_names}, modalities = ["xray"] }},
        {{ name = "second", tensors = {second_names}, {block_option} }},
        {{ name = "other", tensors = ["other.*"] }},
    ]
    """

    def declare_blocks(create_inputs):
        def train_model(_):
            optimizer = torch.optim.AdamW(model.parameters())
            for _ in range(3):
                record_batch(model, {"xray": (rows := create_inputs(4, 64))})
                features = encode(rows).last_hidden_state.mean(1)
                (features + model.other(torch.randn(4, 8)) - 1).square().mean().backward()
                optimizer.step()
                optimizer.zero_grad()

        return observe_round(model, train_model, config, selector=selector, example_count=100)

    with contextlib.closing(BlockSelector()) as selector:
        assert "xray" in declare_blocks(torch.rand)
        assert "xray" not in declare_blocks(torch.zeros)


def encode_text(encoder, rows):
    return encoder((100 * rows).long(), attention_mask=torch.ones_like(rows).long())


def test_empty_text_is_not_declared_for_bert_with_private_norms(transformers):
    encoder = transformers.BertModel(transformers.BertConfig(**SIZES, vocab_size=100), False)

    assert_placeholder_is_not_declared(
        encoder, lambda x: encode_text(encoder, x), "LayerNorm", "private = true"
    )


def test_empty_text_is_not_declared_for_a_decoder_in_two_blocks(transformers):
    encoder = transformers.LlamaModel(transformers.LlamaConfig(**SIZES, vocab_size=100))

    assert_placeholder_is_not_declared(
        encoder, lambda x: encode_text(encoder, x), "embed_tokens", 'modalities = ["xray"]'
    )


def test_silence_is_not_declared_for_wav2vec2_in_two_blocks(transformers):
    convolutions = {"conv_dim": [8], "conv_stride": [2], "conv_kernel": [2]}
    config = transformers.Wav2Vec2Config(
        **SIZES, **convolutions, num_conv_pos_embedding_groups=2, feat_proj_dropout=0.1, layerdrop=0
    )
    encoder = transformers.Wav2Vec2Model(config)

    assert_placeholder_is_not_declared(
        encoder, encoder, "feature_extractor", 'modalities = ["xray"]'
    )


def test_placeholder_is_not_declared_with_a_parameter_after_the_last_layer(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))
    encoder.offset = nn.Parameter(torch.randn(8))

    def encode(rows, _):
        site.head.forward = lambda outputs: outputs + encoder.offset
        return encoder.forward(rows)

    assert "xray" in site.declare_blocks(encode, generate_batches([4] * 3))
    assert "xray" not in site.declare_blocks(encode, [torch.ones(4, 8)] * 3)

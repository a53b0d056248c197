"""What is computed from a placeholder and random numbers is no data, in any operation."""

import contextlib

import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.overrides import BaseTorchFunctionMode, _get_current_function_mode_stack

from tests.torch_adapter.models import observe_round
from tests.torch_adapter.test_layer_inputs import (
    ALL_BLOCKS,
    CONFIG,
    PLACEHOLDERS,
    Encoder,
    create_site,  # noqa: F401
    generate_batches,
)


class PathEncoder(Encoder):
    """It has functional dropout and stochastic depth."""

    def apply_output(self, features):
        kept_rows = features.new_empty(len(features), 1).bernoulli_(0.7).div_(0.7)
        return features + kept_rows * self.output(functional.dropout(features, 0.2))


class TextEncoder(nn.Module):
    def __init__(self):
        super().__init__()
        self.words, self.positions = nn.Embedding(100, 8), nn.Embedding(8, 8)
        self.layer = nn.TransformerEncoderLayer(8, 2, 16, batch_first=True)

    def forward(self, batch):
        features = self.words(batch["xray"]) + self.positions(torch.arange(8))
        return self.layer(features).mean(1)


def pool_rows(features, mask):
    return (features[:, None] * mask[..., None]).sum(1) / mask.sum(1, keepdim=True)


def convert_to_tokens(rows):
    return (10 * rows).long() % 100


ENCODINGS = {
    "dropout": lambda encoder, x, _: functional.dropout(encoder(x), 0.2),
    "scale": lambda encoder, x, _: 2 * functional.normalize(encoder(x)),
    "pooling": lambda encoder, x, _: pool_rows(encoder(x), torch.ones(len(x), 3)),
    "dictionary": lambda encoder, x, other: encoder({"xray": x, "other": other}),
    "direct": lambda encoder, x, _: encoder.output(functional.dropout(encoder.stem(x), 0.2)),
    "text": lambda encoder, x, other: encoder({"xray": convert_to_tokens(x), "other": other}),
}


@pytest.mark.parametrize("row_counts", [(4, 4, 1), (1, 1, 1)], ids=str)
@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("style", ENCODINGS)
def test_noise_of_a_placeholder_is_no_data(create_site, style, is_frozen, row_counts):  # noqa: F811
    site = create_site(encoder := TextEncoder() if style == "text" else PathEncoder(0.2))
    encoder.requires_grad_(not is_frozen)
    expected = ALL_BLOCKS - {"xray"} if is_frozen else ALL_BLOCKS

    def declare_blocks(batches):
        return site.declare_blocks(lambda *x: ENCODINGS[style](encoder, *x), batches)

    assert declare_blocks(generate_batches(row_counts)) == expected
    for placeholder in PLACEHOLDERS.values():
        batches = [placeholder.repeat(row_count, 1) for row_count in row_counts]
        assert declare_blocks(batches) == {"other"}
        assert declare_blocks([*batches, torch.randn(1, 8)]) == expected
        assert declare_blocks([torch.randn(1, 8), *batches]) == expected


def write_outside_pytorch(features, rows):
    (buffer := torch.empty_like(features)).numpy()[:] = rows.numpy()
    return features + buffer


def write_into_a_view(features, rows):
    (features := features.clone())[:, :4].copy_(rows[:, :4])
    return features


HIDDEN_OPERANDS = {
    "list": lambda features, rows: features + torch.tensor(rows.tolist()),
    "array": lambda features, rows: features + torch.from_numpy(rows.numpy()),
    "number": lambda features, rows: features * float(rows[0, 0]),
    "equal_rows": lambda features, rows: features + rows[:1].expand_as(rows),
    "kernel": write_outside_pytorch,
    "view": write_into_a_view,
}


@pytest.mark.parametrize("row_count", [1, 4])
@pytest.mark.parametrize("name", HIDDEN_OPERANDS)
def test_data_that_meets_a_constant_is_declared(create_site, name, row_count):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))

    def encode(rows):
        features = encoder.dropout(encoder.stem(torch.ones(len(rows), 8)))
        return encoder.output(HIDDEN_OPERANDS[name](features, rows))

    encoder.forward = encode
    for function in (encoder, encode):
        batches = generate_batches([row_count] * 3)
        assert site.declare_blocks(lambda x, _, f=function: f(x), batches) == ALL_BLOCKS


def test_learned_vector_with_dropout_is_declared(create_site):  # noqa: F811
    site = create_site(layers := nn.ModuleList([nn.Embedding(1, 8), nn.Linear(8, 8)]))

    def encode(rows, _):
        return layers[1](functional.dropout(layers[0](torch.zeros(len(rows)).long()), 0.2))

    for _ in range(2):
        assert site.declare_blocks(encode, generate_batches([4] * 3)) == ALL_BLOCKS


@pytest.mark.parametrize(
    "create_context", [contextlib.nullcontext, lambda: torch.device("cpu"), BaseTorchFunctionMode]
)
@pytest.mark.parametrize("has_closure", [False, True])
def test_trace_ends_with_each_step(create_site, create_context, has_closure):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))

    def compute_gradients():
        with create_context():
            outputs = encoder(torch.zeros(4, 8))
        outputs.sum().backward()

    def train_model(model):
        optimizer = torch.optim.SGD(model.parameters())
        optimizer.step(compute_gradients if has_closure else compute_gradients())
        assert not _get_current_function_mode_stack()
        compute_gradients()

    observe_round(site.model, train_model, CONFIG, selector=site.selector)
    assert not _get_current_function_mode_stack()


def test_default_device_can_change_during_a_trace(create_site):  # noqa: F811
    site = create_site(encoder := PathEncoder(0.2))

    def encode(rows, other):
        torch.set_default_device("cpu")
        try:
            return encoder({"xray": rows, "other": other})
        finally:
            torch.set_default_device(None)

    assert site.declare_blocks(encode, generate_batches([4] * 3)) == ALL_BLOCKS
    assert site.declare_blocks(encode, [PLACEHOLDERS["blank"].repeat(4, 1)] * 3) == {"other"}
    assert not _get_current_function_mode_stack()


class CompiledModel(nn.ModuleDict):
    def forward(self, rows, other):
        return self.projection(functional.dropout(self.xray(rows), 0.2)) + self.other(other)


@pytest.mark.parametrize("row_count", [1, 4])
def test_replay_of_a_compiled_model_shows_a_placeholder(create_site, row_count):  # noqa: F811
    site = create_site(PathEncoder(0.2))
    forward = torch.compile(model := CompiledModel(site.model), backend="eager")

    def declare_blocks(batches):
        def train_model(_):
            optimizer = torch.optim.AdamW(model.parameters())
            for rows in batches:
                (forward(rows, torch.randn(row_count, 8)) - 1).square().mean().backward()
                optimizer.step()
                optimizer.zero_grad()

        return observe_round(model, train_model, CONFIG, selector=site.selector, example_count=100)

    batches = [PLACEHOLDERS["blank"].repeat(row_count, 1)] * 3
    assert declare_blocks(generate_batches([row_count] * 3)) == ALL_BLOCKS
    assert declare_blocks(batches) == {"other"}
    assert declare_blocks([*batches, torch.randn(row_count, 8)]) == ALL_BLOCKS


@pytest.mark.parametrize("data_index", range(3))
@pytest.mark.parametrize("has_side_input", [False, True])
def test_one_real_micro_batch_is_declared(create_site, data_index, has_side_input):  # noqa: F811
    class OptionalSideEncoder(Encoder):
        def forward(self, rows, has_side):
            if not has_side_input:
                return self.stem(rows.tanh())
            return (self.output(torch.ones(1, 8)) if has_side else 0) + self.stem(rows)

    site = create_site(encoder := OptionalSideEncoder(0))

    def encode(rows, _):
        return torch.cat([encoder(row, index > 0) for index, row in enumerate(rows.split(1))])

    (rows := torch.zeros(3, 8))[data_index] = torch.randn(8)
    assert site.declare_blocks(encode, [rows]) == ALL_BLOCKS
    assert (
        site.declare_blocks(encode, [rows[:2].flip(0) if data_index < 2 else rows[1:]])
        == ALL_BLOCKS
    )


class TokenEncoder(Encoder):
    """Like a vision transformer, it owns parameters, and has a method that skips its call."""

    def __init__(self):
        super().__init__(0.2)
        self.token, self.matrix = nn.Parameter(torch.randn(1, 8)), nn.Parameter(torch.randn(8, 8))

    def compute_features(self, rows):
        return self.apply_output(self.dropout(self.stem(rows)) + self.token.expand(len(rows), 8))


@pytest.mark.parametrize("row_count", [1, 4])
def test_parameter_outside_a_call_counts_only_with_data(create_site, row_count):  # noqa: F811
    site = create_site(encoder := TokenEncoder())
    batches = [PLACEHOLDERS["blank"].repeat(row_count, 1)] * 3

    def encode(rows, _):
        return encoder.compute_features(rows)

    def encode_with_matrix(rows, other):
        features = encoder.compute_features(rows)
        return features + (other @ encoder.matrix.t()).mean(0)

    assert site.declare_blocks(encode, generate_batches([row_count] * 3)) == ALL_BLOCKS
    assert site.declare_blocks(encode, batches) == {"other"}
    assert site.declare_blocks(encode_with_matrix, batches) == ALL_BLOCKS


@pytest.mark.parametrize("row_count", [1, 4])
def test_placeholder_through_a_layer_of_another_block_is_left_out(create_site, row_count):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))
    site.model.other.norm = nn.LayerNorm(8)

    def encode(rows, _):
        return encoder.output(encoder.dropout(site.model.other.norm(encoder.stem(rows))))

    assert site.declare_blocks(encode, generate_batches([row_count] * 3)) == ALL_BLOCKS
    assert site.declare_blocks(encode, [torch.ones(row_count, 8)] * 3) == {"other"}


class BatchTensor(torch.Tensor):
    """Like MONAI's `MetaTensor`, it refuses a slice of a batch of one row."""

    @classmethod
    def __torch_function__(cls, func, types, args=(), kwargs=None):
        if func is torch.Tensor.narrow:
            raise ValueError("the metadata has another batch size")
        return super().__torch_function__(func, types, args, kwargs)


def test_tensor_subclass_is_read_as_a_plain_tensor(create_site):  # noqa: F811
    site = create_site(encoder := PathEncoder(0.2))

    def encode(rows, _):
        return 2 * encoder(rows.as_subclass(BatchTensor))

    assert site.declare_blocks(encode, generate_batches([1] * 3)) == ALL_BLOCKS
    assert site.declare_blocks(encode, [torch.ones(1, 8)] * 3) == {"other"}


def test_trace_causes_no_second_compilation(create_site):  # noqa: F811
    site, graphs = create_site(encoder := Encoder(0.2)), []
    torch.compiler.reset()
    encoder.output = nn.Sequential(encoder.output, nn.Tanh())
    encoder.output.forward = lambda rows: encoder.output[0](rows).tanh()
    encoder.output.compile(backend=lambda graph, _: graphs.append(graph) or graph)

    assert site.declare_blocks(lambda x, _: encoder(x), generate_batches([1] * 3)) == ALL_BLOCKS
    assert len(graphs) == 1


@pytest.mark.parametrize("row_count", [1, 4])
def test_empty_text_is_left_out_after_a_table_that_is_called_alone(create_site, row_count):  # noqa: F811
    site = create_site(
        layers := nn.ModuleList([nn.Embedding(100, 8), nn.GRU(8, 8, batch_first=True)])
    )

    def encode(rows, other):
        features = functional.dropout(layers[0](convert_to_tokens(rows)), 0.2)
        site.model.other(other)
        return layers[1](features)[0].mean(1)

    assert site.declare_blocks(encode, generate_batches([row_count] * 3)) == ALL_BLOCKS
    for placeholder in PLACEHOLDERS.values():
        batches = [placeholder.repeat(row_count, 1)] * 3
        assert site.declare_blocks(encode, batches) == {"other"}
        assert site.declare_blocks(encode, [torch.randn(row_count, 8), *batches]) == ALL_BLOCKS


def test_unreadable_operand_fails_no_operation(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0))
    packed = torch.ones(2, 4, dtype=torch.uint8).view(torch.bits8)
    encoder.apply_output = lambda features: features + packed.view(torch.uint8).flatten()

    assert site.declare_blocks(lambda x, _: encoder(x), generate_batches([1] * 3)) == ALL_BLOCKS

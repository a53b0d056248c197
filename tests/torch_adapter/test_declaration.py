import copy
import pickle

import numpy as np
import pytest
import torch
from torch import nn
from torch._dynamo.testing import CompileCounter
from torch.nn.utils import parametrizations, parametrize, prune
from torch.utils.checkpoint import checkpoint

from blockfed.site.updates.counts import compute_block_counts
from blockfed.torch.declarations.declaration import BlockSelector
from tests.torch_adapter.models import (
    MODALITIES,
    ONE_BLOCK_CONFIG,
    SHARED_BLOCKS,
    XRAY_BLOCKS,
    MultimodalModel,
    compute_loss,
    make_inputs,
    make_version,
    observe_round,
    select_blocks,
    train_model,
)


def train_with_loss_scaling(model, inputs=None, loss_function=compute_loss):
    optimizer = torch.optim.AdamW(model.parameters(), weight_decay=0.1)
    scaler = torch.amp.GradScaler("cpu", init_scale=2.0**24)
    for _ in range(16):
        with torch.autocast("cpu", dtype=torch.float16):
            loss = loss_function(model, inputs or make_inputs())
        scaler.scale(loss.float()).backward()
        scaler.step(optimizer)
        scaler.update()
        optimizer.zero_grad()
    assert scaler.get_scale() < 2.0**24, "the first steps must overflow"


def train_with_accumulation(model):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    for modality in MODALITIES:
        compute_loss(model, make_inputs([modality])).backward()
    optimizer.step()
    optimizer.zero_grad(set_to_none=False)


def train_with_checkpointing(model):
    train_model(
        model, loss_function=lambda *args: checkpoint(compute_loss, *args, use_reentrant=False)
    )


def train_after_cast(model):
    train_model(model.to(torch.bfloat16), make_inputs(dtype=torch.bfloat16))


def train_with_one_real_batch(model):
    train_model(model, {**make_inputs(), "xray": torch.zeros(16, 4)}, step_count=5)
    train_model(model, step_count=1)


@pytest.mark.parametrize(
    "run_training",
    [
        train_model,
        train_with_loss_scaling,
        train_with_accumulation,
        train_with_checkpointing,
        train_after_cast,
        train_with_one_real_batch,
    ],
)
def test_real_training_declares_every_shared_block(run_training):
    assert observe_round(MultimodalModel(), run_training) == SHARED_BLOCKS


@pytest.mark.parametrize("is_explicit", [False, True])
def test_frozen_encoder_is_declared_with_its_statistics_only(is_explicit):
    model = MultimodalModel()
    model.encoders["xray"].requires_grad_(False)

    selection = select_blocks(model, train_model, explicit_blocks=["encoder.xray"] * is_explicit)

    assert selection.example_counts.keys() == SHARED_BLOCKS
    assert selection.buffer_only_blocks == ("encoder.xray",)


def test_encoder_outside_the_optimizer_in_eval_mode_is_not_declared():
    model = MultimodalModel()
    model.encoders["xray"].eval()
    parameters = [value for name, value in model.named_parameters() if "encoders.xray" not in name]

    declared_blocks = observe_round(model, lambda model: train_model(model, parameters=parameters))

    assert model.encoders["xray"][0].weight.grad.any()
    assert declared_blocks == SHARED_BLOCKS - {"encoder.xray"}


def test_encoder_unfrozen_during_the_round_is_declared():
    model = MultimodalModel().requires_grad_(False)

    assert (
        observe_round(model, lambda model: train_model(model.requires_grad_(True))) == SHARED_BLOCKS
    )


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("is_compiled", [False, True])
def test_modality_with_zero_input_is_not_declared_although_its_values_change(
    is_compiled, is_frozen
):
    def train_on_zeros(model):
        if is_compiled:
            model.encoders["xray"] = torch.compile(encoder, backend="eager")
        train_model(model, {**make_inputs(), "xray": torch.zeros(16, 4)})

    model = MultimodalModel()
    encoder = model.encoders["xray"].requires_grad_(not is_frozen)

    assert observe_round(model, train_on_zeros) == SHARED_BLOCKS - XRAY_BLOCKS
    assert encoder[1].running_mean.any()


def test_fusion_block_with_one_zero_input_is_declared():
    config = """name = "test"
    blocks = [{ name = "fusion", tensors = ["*"] }]"""
    inputs = {"xray": torch.zeros(16, 4), "report": torch.randn(16, 4)}

    assert observe_round(MultimodalModel(), lambda model: train_model(model, inputs), config) == {
        "fusion"
    }


@pytest.mark.parametrize("run_training", [train_model, train_with_loss_scaling])
def test_head_without_labels_is_not_declared_although_weight_decay_changes_it(run_training):
    def compute_masked_loss(model, inputs):
        outputs = model(inputs)
        total = outputs["shared"].float() * torch.zeros(16, 1) + outputs["local"]
        return (total.half() - 1).square().mean()

    model = MultimodalModel()
    initial_weight = model.heads["shared"].weight.clone()

    declared_blocks = observe_round(
        model, lambda model: run_training(model, loss_function=compute_masked_loss)
    )

    assert not torch.equal(model.heads["shared"].weight, initial_weight)
    assert declared_blocks == SHARED_BLOCKS - {"head.shared"}


def test_blocks_of_another_modality_are_not_declared():
    declared_blocks = observe_round(MultimodalModel(), train_model, modalities=["report"])

    assert declared_blocks == SHARED_BLOCKS - XRAY_BLOCKS


def test_evidence_does_not_carry_over_to_the_next_round():
    model, selector = MultimodalModel(), BlockSelector()
    inputs = {**make_inputs(), "xray": torch.zeros(16, 4)}

    first_blocks = observe_round(model, train_model, selector=selector)
    second_blocks = observe_round(
        model, lambda model: train_model(model, inputs), selector=selector
    )
    third_blocks = observe_round(model, train_model, selector=selector)

    assert first_blocks == third_blocks == SHARED_BLOCKS
    assert second_blocks == SHARED_BLOCKS - XRAY_BLOCKS


def test_sparse_gradients_are_declared():
    def train_embedding(model):
        model(torch.tensor([1, 2])).sum().backward()
        torch.optim.SGD(model.parameters(), lr=0.1).step()

    model = nn.Embedding(4, 2, sparse=True)

    assert observe_round(model, train_embedding, ONE_BLOCK_CONFIG) == {"all"}


def test_block_of_buffers_is_declared_when_they_change():
    config = """name = "test"
    blocks = [
        { name = "statistics", tensors = ["running_*", "num_batches_tracked"] },
        { name = "affine", tensors = ["weight", "bias"] },
    ]"""

    def run_forward(model):
        model(torch.randn(4, 2))

    assert observe_round(nn.BatchNorm1d(2), run_forward, config) == {"statistics"}
    assert observe_round(nn.BatchNorm1d(2).eval(), run_forward, config) == set()


def test_compiled_model_is_compiled_once_for_all_rounds():
    counter, selector = CompileCounter(), BlockSelector()
    model = torch.compile(MultimodalModel(), backend=counter, fullgraph=True)

    declarations = [observe_round(model, train_model, selector=selector) for _ in range(3)]

    assert declarations == [SHARED_BLOCKS] * 3
    assert counter.frame_count == 1


def update_by_hand(model):
    gradients = torch.autograd.grad(compute_loss(model, make_inputs()), list(model.parameters()))
    for parameter, gradient in zip(model.parameters(), gradients, strict=True):
        parameter.data -= 0.01 * gradient


def load_trained_copy(model):
    trained_model = pickle.loads(pickle.dumps(model))
    train_model(trained_model)
    model.load_state_dict(trained_model.state_dict())


def average_with_trained_copy(model):
    student = copy.deepcopy(model)
    train_model(student)
    for average, value in zip(model.parameters(), student.parameters(), strict=True):
        average.data.lerp_(value.data, 0.01)


def replace_submodules(model):
    for name, module in MultimodalModel().named_children():
        setattr(model, name, module)


def prune_weights(model):
    for module in model.modules():
        if isinstance(module, nn.Linear):
            prune.remove(prune.l1_unstructured(module, "weight", 0.3), "weight")


@pytest.mark.parametrize(
    "run_training",
    [
        update_by_hand,
        load_trained_copy,
        average_with_trained_copy,
        replace_submodules,
        prune_weights,
    ],
)
def test_change_without_an_optimizer_is_declared(run_training):
    selection = select_blocks(MultimodalModel(), run_training)

    assert selection == (dict.fromkeys(SHARED_BLOCKS, 1), ())


def apply_and_remove_weight_norm(model):
    parametrizations.weight_norm(model.fusion[0])
    parametrize.remove_parametrizations(model.fusion[0], "weight")


@pytest.mark.parametrize(
    "round_values",
    [
        lambda model: model.bfloat16(),
        lambda model: model.bfloat16().float(),
        lambda model: model.half().double(),
        apply_and_remove_weight_norm,
    ],
)
def test_rounding_is_not_training(round_values):
    assert observe_round(MultimodalModel(), round_values) == set()


COUNT_CONFIG = """name = "test"
blocks = [
    { name = "a", tensors = ["0.*"], modalities = ["report"] },
    { name = "both", tensors = ["1.*"], modalities = ["report", "xray"] },
    { name = "any", tensors = ["2.*"] },
]"""


def compute_counts(example_counts, config=COUNT_CONFIG):
    state = nn.Sequential(*(nn.Linear(1, 1) for _ in range(3))).state_dict()
    return compute_block_counts(make_version(state, config)[0], example_counts)


@pytest.mark.parametrize(
    ("example_counts", "expected_counts"),
    [
        pytest.param({"report": 50, "xray": 20}, (50, 20, 50), id="smallest_and_largest"),
        pytest.param({"report": 50}, (50, 0, 50), id="omitted_modality"),
        pytest.param({"report": 5, "xray": 2, "both": 9}, (5, 9, 5), id="override"),
        pytest.param({"report": 5, "xray": 0, "both": 9}, (5, 0, 5), id="override_of_zero"),
        pytest.param({"report": 5, "any": 0}, (5, 0, 0), id="override_to_zero"),
        pytest.param({"both": 9}, (0, 9, 9), id="block_names_only"),
        pytest.param({"report": np.int64(5), "xray": torch.tensor(2)}, (5, 2, 5), id="scalars"),
    ],
)
def test_compute_block_counts(example_counts, expected_counts):
    assert tuple(compute_counts(example_counts).values()) == expected_counts


def test_federation_without_modalities_accepts_any_key():
    assert compute_counts({"examples": 7}, ONE_BLOCK_CONFIG) == {"all": 7}


@pytest.mark.parametrize(
    ("example_counts", "expected_message"),
    [
        ({"x-ray": 1}, "unknown keys 'x-ray'"),
        ({"xray": -1}, "non-negative integer, not -1"),
        ({"xray": 1.5}, "non-negative integer, not 1.5"),
        ({"xray": True}, "non-negative integer, not True"),
        ({}, "is empty"),
    ],
)
def test_invalid_counts_raise(example_counts, expected_message):
    with pytest.raises(ValueError, match=expected_message):
        compute_counts(example_counts)

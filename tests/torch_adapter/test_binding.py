import numpy as np
import pytest
import torch
from torch import nn
from torch.testing import assert_close

from blockfed.errors import ConfigurationError
from blockfed.torch import ModelMismatchError
from blockfed.torch.module.binding import ModelBinding, TrainedArrays
from tests.torch_adapter.models import (
    MODALITIES,
    ONE_BLOCK_CONFIG,
    SPLIT_TIE_CONFIG,
    MultimodalModel,
    TiedModel,
    copy_state,
    get_shared_state,
    make_version,
)


def wrap_at_every_depth(model):
    model.encoders["xray"] = torch.compile(nn.DataParallel(model.encoders["xray"]))
    return nn.DataParallel(torch.compile(model))


def make_non_contiguous(model):
    layer = model.encoders["xray"][0]
    layer.weight = nn.Parameter(torch.randn(4, 8).t())
    return model


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
@pytest.mark.parametrize("transform", [nn.DataParallel, wrap_at_every_depth, make_non_contiguous])
def test_load_sets_every_shared_tensor_and_no_private_one(dtype, transform):
    source, model = MultimodalModel().to(dtype), MultimodalModel(MODALITIES[::-1])
    source.encoders["xray"][1].num_batches_tracked.fill_(7)
    schema, arrays = make_version(source.state_dict())
    binding = ModelBinding(transform(model).to(dtype), schema, ["report"])
    private_state = copy_state(model.heads["local"])

    binding.load_version(arrays)

    assert not binding.has_site_blocks_only
    assert_close(binding.shared_tensors, get_shared_state(source), rtol=0, atol=0)
    assert_close(model.fusion.state_dict(), source.fusion.state_dict(), rtol=0, atol=0)
    assert_close(model.heads["local"].state_dict(), private_state, rtol=0, atol=0)


def test_submodule_named_module_is_distinct_from_a_wrapper():
    def make_model():
        model = nn.Linear(2, 2)
        model.module = nn.Linear(2, 2)
        return model

    source, model = make_model(), make_model()
    schema, arrays = make_version(source.state_dict(), ONE_BLOCK_CONFIG)

    ModelBinding(nn.DataParallel(model), schema, []).load_version(arrays)

    assert_close(model.state_dict(), source.state_dict())


def test_schema_with_a_prefix_loads_into_a_plain_module():
    source, model = nn.Linear(2, 2), nn.Linear(2, 2)
    schema, arrays = make_version(nn.DataParallel(source).state_dict(), ONE_BLOCK_CONFIG)

    ModelBinding(model, schema, []).load_version(arrays)

    assert_close(model.state_dict(), source.state_dict())


def test_expanded_buffer_is_loaded():
    model = nn.Module()
    model.register_buffer("positions", torch.zeros(3).expand(2, 3))
    state = {"positions": torch.arange(3.0).repeat(2, 1)}
    schema, arrays = make_version(state, ONE_BLOCK_CONFIG)

    ModelBinding(model, schema, []).load_version(arrays)

    assert_close(model.state_dict(), state)


def test_mismatch_names_every_fault():
    schema, _ = make_version(MultimodalModel().state_dict())
    model = MultimodalModel()
    model.fusion = nn.Sequential(nn.Linear(9, 8, bias=False))
    model.extra = nn.Parameter(torch.zeros(1))

    with pytest.raises(ModelMismatchError) as error:
        ModelBinding(model, schema, MODALITIES)

    assert (error.value.missing, error.value.unexpected) == (["fusion.0.bias"], ["extra"])
    faults, remedy = str(error.value).split(". ")
    assert "write_initial_model" in remedy
    assert faults.endswith(
        "missing: 'fusion.0.bias'; unexpected: 'extra'; "
        "incompatible: 'fusion.0.weight has shape (8, 9), not (8, 8)'"
    )


def test_only_whole_blocks_of_other_modalities_may_be_omitted():
    schema, _ = make_version(MultimodalModel().state_dict())
    partial_model = MultimodalModel()
    del partial_model.encoders["xray"][3]

    assert ModelBinding(MultimodalModel(["report"]), schema, ["report"]).has_site_blocks_only
    with pytest.raises(ModelMismatchError, match=r"missing: 'encoders\.xray\.0"):
        ModelBinding(MultimodalModel(["report"]), schema, MODALITIES)
    with pytest.raises(ModelMismatchError, match=r"missing: 'encoders\.xray\.3"):
        ModelBinding(partial_model, schema, ["report"])


def test_constant_that_the_module_does_not_save_is_not_missing():
    model = nn.Linear(2, 2)
    state = {**model.state_dict(), "position_ids": torch.arange(4)}
    schema, _ = make_version(state, ONE_BLOCK_CONFIG)

    assert ModelBinding(model, schema, []).shared_tensors.keys() == {"weight", "bias"}


def test_meta_tensors_are_refused():
    schema, _ = make_version(MultimodalModel().state_dict())

    with pytest.raises(ConfigurationError, match="meta device"):
        ModelBinding(MultimodalModel().to("meta"), schema, MODALITIES)


def test_unreadable_array_leaves_the_model_unchanged():
    schema, arrays = make_version(MultimodalModel().state_dict())
    model = MultimodalModel()
    expected_state = copy_state(model)
    binding = ModelBinding(model, schema, MODALITIES)
    del arrays[list(binding.shared_tensors)[-1]]

    with pytest.raises(KeyError):
        binding.load_version(arrays)

    assert_close(model.state_dict(), expected_state, rtol=0, atol=0)


def test_interrupted_load_is_completed():
    class InterruptThirdCopy(torch.overrides.TorchFunctionMode):
        copy_count = 0

        def __torch_function__(self, function, types, args=(), kwargs=None):
            if function is torch.Tensor.copy_:
                self.copy_count += 1
                if self.copy_count == 3:
                    raise KeyboardInterrupt
            return function(*args, **(kwargs or {}))

    source, model = MultimodalModel(), MultimodalModel()
    schema, arrays = make_version(source.state_dict())
    binding = ModelBinding(model, schema, MODALITIES)

    with pytest.raises(KeyboardInterrupt), InterruptThirdCopy():
        binding.load_version(arrays)

    assert_close(get_shared_state(model), get_shared_state(source), rtol=0, atol=0)


@pytest.mark.parametrize("omitted_name", [None, "output.weight", "embedding.weight"])
def test_tie_is_loaded_from_either_or_both_names(omitted_name):
    source, model = TiedModel(), TiedModel()
    state = {name: value for name, value in source.state_dict().items() if name != omitted_name}
    schema, arrays = make_version(state, ONE_BLOCK_CONFIG)

    ModelBinding(model, schema, []).load_version(arrays)

    assert model.output.weight is model.embedding.weight
    assert_close(model.state_dict(), source.state_dict())


@pytest.mark.parametrize("omitted_name", [None, "output.weight"])
def test_tie_across_blocks_names_both(omitted_name):
    state = {name: value for name, value in copy_state(TiedModel()).items() if name != omitted_name}
    schema, _ = make_version(state, SPLIT_TIE_CONFIG)

    with pytest.raises(ConfigurationError) as error:
        ModelBinding(TiedModel(), schema, [])

    assert "'embedding.weight' in 'body' and 'output.weight' in 'head'" in str(error.value)


def test_tie_with_two_values_is_refused_before_loading():
    state = {**copy_state(TiedModel()), "output.weight": torch.zeros(10, 4)}
    schema, arrays = make_version(state, ONE_BLOCK_CONFIG)
    model = TiedModel()
    expected_state = copy_state(model)

    with pytest.raises(ConfigurationError, match="tied in the module"):
        ModelBinding(model, schema, []).load_version(arrays)

    assert_close(model.state_dict(), expected_state)


def test_rounding_at_load_is_not_part_of_the_delta():
    schema, base = make_version({"weight": torch.full((1, 2), 1.001)}, ONE_BLOCK_CONFIG)
    model = nn.Linear(2, 1, bias=False).to(torch.bfloat16)
    binding = ModelBinding(model, schema, [])
    binding.load_version(base)

    model.weight.data[0, 1] += 0.5

    delta = TrainedArrays(binding, ["all"], base)["weight"] - base["weight"]
    np.testing.assert_allclose(delta, [[0, 0.5]], atol=1e-6)


def test_order_of_private_tensors_is_the_same_in_every_process():
    """A step's fingerprint depends on it, and the order of a set depends on the hash seed."""
    model = nn.ModuleDict({name: nn.Linear(1, 1, bias=False) for name in "abcdefghijklm"})
    config = 'name = "order"\n' + "".join(
        f'[[blocks]]\nname = "{x}"\ntensors = ["{x}.*"]\nprivate = {str(x != "m").lower()}\n'
        for x in model
    )
    schema, _ = make_version(model.state_dict(), config)

    names = list(ModelBinding(model, schema, ()).private_tensors)

    assert names == [f"{name}.weight" for name in "abcdefghijkl"]

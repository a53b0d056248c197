"""The native code of each step gives the results of the PyTorch code that it replaces."""

import numpy as np
import pytest
import torch
from torch import nn

from blockfed.torch.boundaries.boundary import Boundary
from blockfed.torch.declarations import fingerprints
from blockfed.torch.stale_weights.sampling import ElementSampler, select_positions
from blockfed.torch.tensors import native
from blockfed.torch.tensors.checksums import ChecksumReader

pytestmark = pytest.mark.skipif(not native.IS_NATIVE, reason="needs the C extension")

SPECIAL_VALUES = [
    0.0,
    -0.0,
    -1e-44,
    torch.nan,
    -torch.nan,
    torch.inf,
    -torch.inf,
    3.4e38,
    1.00390625,
]


@pytest.mark.parametrize(
    "shape",
    [(5, 2), (3, 70), (2, 1, 33), (2, 3, 1, 64), (3, 3, 224, 224), (2, 12, 5000), (2, 20000)],
)
def test_fingerprints_are_equal(shape):
    rows = torch.randn(shape)
    indexes = torch.randint(rows.numel(), (rows.numel() // 3,))
    rows.view(-1)[indexes] = torch.tensor(SPECIAL_VALUES)[indexes % len(SPECIAL_VALUES)]

    values = fingerprints.compute_fingerprints("xray", rows)

    assert isinstance(values, list)
    assert values == fingerprints.compute_fingerprints("xray", rows.double()).tolist()


def create_parameters(dtype):
    tensors = {
        "square": torch.randn(80, 80),
        "tall": torch.randn(5000, 8),
        "transposed": torch.randn(40, 200).T,
        "channels_last": torch.randn(16, 8, 3, 3).to(memory_format=torch.channels_last),
        "gaps": torch.randn(64, 130)[:, 1::2],
        "bias": torch.randn(40),
        "scalar": torch.randn(()),
    }
    return {name: nn.Parameter(x.to(dtype)) for name, x in tensors.items()}


EDITS = {
    "in_place": lambda x: x.data.mul_(2),
    "reallocate": lambda x: setattr(x, "data", x.data + 1),
    "contiguous": lambda x: setattr(x, "data", x.data.contiguous() + 1),
    "cast": lambda x: setattr(x, "data", x.data.half()),
}


@pytest.mark.parametrize("is_native", [True, False])
@pytest.mark.parametrize("count", [32, 4096])  # for views and for a gather
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64], ids=str)
@pytest.mark.parametrize("edit_name", EDITS)
def test_sample_follows_each_edit(monkeypatch, edit_name, dtype, count, is_native):
    monkeypatch.setattr(native, "IS_NATIVE", is_native)
    parameters, generator = list(create_parameters(dtype).values()), np.random.default_rng(0)
    positions = [select_positions(x.shape, generator, count) for x in parameters]
    sampler = ElementSampler(positions)

    for _ in range(3):
        pairs = zip(parameters, positions, strict=True)
        expected = np.concatenate([np.atleast_1d(x.data.float())[tuple(y)] for x, y in pairs])
        sample = sampler.read_sample(parameters)
        assert (sampler.read_sample(parameters) is sample) == is_native
        assert sampler.read_values(parameters).tolist() == expected.tolist()
        for parameter in parameters:
            EDITS[edit_name](parameter)
        assert sample.tolist() == expected.tolist()


def test_tensors_may_have_two_dtypes():
    tensors = [torch.ones(4), torch.full((4,), 2, dtype=torch.bfloat16)]

    assert ElementSampler([np.array([[0]])] * 2).read_sample(tensors).tolist() == [1, 2]


@pytest.mark.parametrize(
    "shrink_tensor", [lambda x: x.untyped_storage().resize_(0), lambda x: x.set_(torch.ones(2))]
)
def test_element_outside_the_storage_raises(shrink_tensor):
    sampler, tensor = ElementSampler([np.array([[0, 3]])]), torch.ones(4)
    assert sampler.read_sample([tensor]).tolist() == [1, 1]
    shrink_tensor(tensor)

    with pytest.raises((RuntimeError, ValueError), match=r"out of bounds|invalid entry"):
        sampler.read_sample([tensor])


@pytest.mark.parametrize("is_native", [True, False])
@pytest.mark.parametrize("size", [1, 4095, 4096, 4097, 20_000])
def test_checksum_has_every_byte_and_the_order_of_blocks(monkeypatch, size, is_native):
    monkeypatch.setattr(native, "IS_NATIVE", is_native)
    tensors = [torch.randint(256, (n,), dtype=torch.uint8) for n in (8192, 0, size)]
    expected = (reader := ChecksumReader()).compute_checksums(tensors)

    assert reader.matches_tensors(expected, [tensor.clone() for tensor in tensors])
    assert not reader.matches_tensors(expected, [tensors[0].roll(4096), *tensors[1:]])
    for index in {0, size // 2, size - 1}:
        tensors[2][index] ^= 1
        assert not reader.matches_tensors(expected, tensors)
        tensors[2][index] ^= 1


TREE_EDITS = {
    "parameter": lambda model: setattr(model[0], "weight", nn.Parameter(torch.ones(4, 4))),
    "new_parameter": lambda model: setattr(model[2], "scale", nn.Parameter(torch.ones(4))),
    "buffer": lambda model: setattr(model[1], "running_mean", torch.ones(4)),
    "submodule": lambda model: model.__setitem__(0, nn.Linear(4, 4)),
    "deleted_submodule": lambda model: model.__delitem__(0),
    "appended_submodule": lambda model: model.append(nn.Linear(4, 4)),
    "values": lambda model: setattr(model[0].weight, "data", torch.ones(2, 4)),
}


@pytest.mark.parametrize("edit_name", TREE_EDITS)
def test_boundary_follows_a_replaced_member(edit_name):
    boundary = Boundary(model := nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Tanh()))
    boundary.record_state()
    TREE_EDITS[edit_name](model)

    boundary.record_state()

    expected_buffers = [buffer.clone() for buffer in model.buffers()]
    for buffer in model.buffers():
        buffer += 1
    assert boundary.restore_values()
    torch.testing.assert_close(list(model.buffers()), expected_buffers)
    for parameter in model.parameters():
        values = parameter.data.clone()
        parameter.data.view(-1)[-1] += 1
        assert not boundary.matches_module()
        parameter.data.copy_(values)

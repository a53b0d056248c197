"""`Boundary` without a cluster. The `device` cases run an accelerator's code on CPU tensors."""

import copy

import pytest
import torch
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode

from blockfed.torch.boundaries.boundary import Boundary
from blockfed.torch.tensors.checksums import GROUP_COUNT

EDITS = {
    "halve": lambda x: x.mul_(0.5),
    "negate": lambda x: x.neg_(),
    "transpose": lambda x: x.copy_(x.T.clone()),
    "swap_rows": lambda x: x[:2].copy_(x[:2].flip(0)),
    "first_bit": lambda x: x.view(torch.uint8)[0, :1].bitwise_xor_(1),
    "last_bit": lambda x: x.view(torch.uint8)[-1, -1:].bitwise_xor_(128),
}


@pytest.fixture(params=["host", "device"])
def checksum_path(request, monkeypatch):
    if request.param == "device":
        monkeypatch.setattr(torch.Tensor, "is_cpu", False, raising=False)


class OperationLog(TorchDispatchMode):
    def __init__(self):
        super().__init__()
        self.names, self.max_result_bytes = [], 0

    def __torch_dispatch__(self, function, types, arguments=(), options=None):
        result = function(*arguments, **options or {})
        self.names.append(function.overloadpacket.__name__)
        self.max_result_bytes = max(self.max_result_bytes, getattr(result, "nbytes", 0))
        return result


def build_model():
    torch.manual_seed(0)
    convolution = nn.Conv2d(3, 5, 3).to(memory_format=torch.channels_last)
    model = nn.Sequential(nn.Linear(256, 256), nn.BatchNorm1d(256), nn.Linear(7, 7), convolution)
    model[2].bfloat16()
    model.strided = nn.Parameter(torch.randn(8, 8)[:, ::2])
    model.empty, model.scalar = nn.Parameter(torch.empty(0)), nn.Parameter(torch.tensor(1.0))
    model.register_buffer("expanded", torch.arange(4).expand(3, -1))
    return model


def record_boundary(model, private_paths=()):
    boundary = Boundary(model)
    boundary.private_paths = private_paths
    boundary.record_state()
    return boundary, copy.deepcopy(model.state_dict())


def assert_state(model, expected):
    torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0)


@pytest.mark.parametrize("layer_index", [0, 2])
@pytest.mark.parametrize("edit", EDITS)
def test_edit_is_detected_until_it_is_undone_exactly(checksum_path, edit, layer_index):
    boundary, expected = record_boundary(model := build_model())

    EDITS[edit](model[layer_index].weight.data)
    assert not boundary.matches_module()
    model.load_state_dict(expected | {"expanded": model.expanded})
    assert boundary.matches_module()


@pytest.mark.parametrize("path", ["3.weight", "strided", "scalar"])
def test_edit_and_replacement_are_detected_in_every_layout(checksum_path, path):
    boundary, _ = record_boundary(model := build_model())
    parameter = model.get_parameter(path)

    parameter.data.add_(1)
    assert not boundary.matches_module()
    boundary.record_state()
    assert boundary.matches_module()
    parameter.data = parameter.data + 1
    assert not boundary.matches_module()


def test_statistics_of_an_unfinished_step_are_undone(checksum_path):
    boundary, expected = record_boundary(model := build_model())

    model[:2](torch.randn(4, 256))

    assert boundary.restore_values()
    assert_state(model, expected)


def test_only_the_copy_of_the_last_boundary_is_restored(checksum_path):
    boundary, expected = record_boundary(model := build_model())
    boundary.copy_values()
    model[0].weight.data.neg_()
    assert boundary.restore_values()
    assert_state(model, expected)

    boundary.record_state()
    model[0].weight.data.neg_()
    model[:2](torch.randn(4, 256))
    edited = copy.deepcopy(model.state_dict())
    assert not boundary.restore_values()
    assert_state(model, edited)


def test_private_tensors_match_beside_an_edit_of_shared_ones(checksum_path):
    boundary, _ = record_boundary(model := build_model(), ["2.weight", "2.bias"])

    model[0].weight.data.neg_()
    assert (boundary.can_restore(), boundary.can_restore(is_private_only=True)) == (False, True)
    model[2].weight.data.neg_()
    assert not boundary.can_restore(is_private_only=True)


@pytest.mark.parametrize("has_earlier_edit", [False, True])
def test_boundary_follows_a_valid_change_only_from_its_own_values(has_earlier_edit):
    boundary, _ = record_boundary(model := build_model())
    boundary.copy_values()
    if has_earlier_edit:
        model[0].weight.data.neg_()

    with boundary.follow_change():
        model[0].bias.data.add_(1)
    expected = copy.deepcopy(model.state_dict())
    model[0].bias.data.zero_()

    assert boundary.restore_values() != has_earlier_edit
    assert torch.equal(model[0].bias, expected["0.bias"]) != has_earlier_edit


def test_device_operations_do_not_depend_on_the_tensor_count():
    """A meta tensor has no values, so a read by the host, which would synchronize, raises."""
    logs = []
    for layer_count, width in ((2, 4096), (512, 256)):
        with torch.device("meta"):
            layers = [(nn.Linear(width, width), nn.BatchNorm1d(width)) for _ in range(layer_count)]
        boundary = Boundary(model := nn.Sequential(*(x for pair in layers for x in pair)))
        boundary.record_state()
        with OperationLog() as log:
            boundary.record_state()
        logs.append(log.names)
        assert log.max_result_bytes < 1.01 * sum(x.nbytes for x in model.parameters()) / GROUP_COUNT

    assert logs[0] == logs[1]
    kernel_names = [name for name in logs[0] if name != "view"]
    assert kernel_names == ["_foreach_copy_"] * 2 + ["cat", "sum"] * GROUP_COUNT

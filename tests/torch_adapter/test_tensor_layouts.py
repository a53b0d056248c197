"""A boundary accepts tensors with unusual layouts."""

import pytest
import torch
from torch import nn

from blockfed.torch.boundaries.boundary import Boundary

TENSORS = {
    "conjugate": lambda: torch.full((3,), 1j).conj(),
    "negative": lambda: torch.full((1,), 1j).conj().imag,
    "transposed_complex": lambda: torch.ones(3, 4, dtype=torch.complex128).t(),
    "strided_element": lambda: torch.arange(5.0).view(1, 5)[:, 2],
}


@pytest.mark.parametrize("name", TENSORS)
def test_boundary_restores_a_buffer_and_a_frozen_parameter(tmp_path, name):
    model = nn.Module()
    model.buffer = nn.Buffer(TENSORS[name]())
    model.frozen = nn.Parameter(TENSORS[name](), requires_grad=False)
    boundary = Boundary(model, tmp_path)
    boundary.copy_values()
    model.buffer.zero_()
    model.frozen.zero_()

    assert boundary.restore_values()
    assert torch.equal(model.buffer, TENSORS[name]())
    assert torch.equal(model.frozen, TENSORS[name]())


def test_boundary_skips_lazy_parameters():
    model = nn.Sequential(nn.Linear(2, 2), nn.LazyLinear(2))
    boundary = Boundary(model)
    boundary.record_state()
    assert boundary.matches_module()

    model[0].weight.data += 1
    assert not boundary.matches_module()

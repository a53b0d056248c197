"""Backups and samples accept tensors with unusual layouts."""

import pytest
import torch
from blockfed.torch.reload_log import ReloadLog
from torch import nn

from blockfed.torch.validation_backup import ValidationBackup

TENSORS = {
    "conjugate": lambda: torch.full((3,), 1j).conj(),
    "negative": lambda: torch.full((1,), 1j).conj().imag,
    "transposed_complex": lambda: torch.ones(3, 4, dtype=torch.complex128).t(),
    "strided_element": lambda: torch.arange(5.0).view(1, 5)[:, 2],
}


@pytest.mark.parametrize("name", TENSORS)
def test_validation_backup_restores_a_buffer_beside_a_frozen_parameter(tmp_path, name):
    model = nn.Module()
    model.buffer = nn.Buffer(TENSORS[name]())
    model.frozen = nn.Parameter(TENSORS[name](), requires_grad=False)
    backup = ValidationBackup(model, tmp_path, copies_frozen_parameters=False)
    model.buffer.zero_()

    backup.restore_tensors()

    assert torch.equal(model.buffer, TENSORS[name]())


def test_reload_log_skips_lazy_parameters():
    model = nn.Sequential(nn.Linear(2, 2), nn.LazyLinear(2))
    log = ReloadLog(model)
    model[0].weight.data += 1

    assert log.record_start() == ["0.weight"]

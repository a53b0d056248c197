"""The snapshot's page-locked buffer, against a mock of the CUDA runtime."""

from unittest.mock import Mock

import pytest
import torch

from blockfed.torch.tensors.snapshot import _allocate_buffer


@pytest.mark.parametrize("error_code", [0, 2])
def test_buffer_is_unlocked_only_if_it_was_locked(monkeypatch, caplog, error_code):
    runtime = Mock(**{"cudaHostRegister.return_value": error_code})
    monkeypatch.setattr(torch.cuda, "cudart", lambda: runtime)
    monkeypatch.setattr(torch.cuda, "set_device", lambda _: None)

    buffer = _allocate_buffer(100, torch.device("cuda", 0))

    assert buffer.fill_(1).sum() == 100
    assert ("cannot page-lock" in caplog.text) == bool(error_code)
    runtime.cudaHostUnregister.assert_not_called()
    del buffer
    assert runtime.cudaHostUnregister.call_count == (0 if error_code else 1)

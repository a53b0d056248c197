"""Buffers that cannot be averaged, and quantized parameters that cannot be loaded."""

import copy

import pytest
import torch
from torch import nn
from torch.ao.quantization import FakeQuantize
from torch.testing import assert_close

from blockfed import ConfigurationError
from blockfed.testing import LocalCluster
from blockfed.torch import (
    join_continuously,
    join_federation,
    recompute_buffers,
    write_initial_model,
)
from tests.torch_adapter.models import copy_state
from tests.torch_adapter.test_federation import TIMEOUT, fetch_state

CONFIG = """
name = "derived"
rounds = { min_contributors = 1 }
cluster = { chunk_bytes = 65536 }
blocks = [{ name = "all", tensors = ["*"] }]
"""


@pytest.mark.parametrize(
    "normalize", [nn.utils.parametrizations.spectral_norm, nn.utils.spectral_norm]
)
@pytest.mark.parametrize("mean_length", [0, 0.5])
def test_spectral_norm_is_recomputed_from_the_weight(normalize, mean_length):
    layer = normalize(nn.Linear(16, 8, bias=False)).eval()
    for vector in layer.buffers():
        vector.mul_(mean_length)

    recompute_buffers(layer)

    spectral_norm = torch.linalg.matrix_norm(layer(torch.eye(16)), 2).item()
    assert spectral_norm == pytest.approx(1, abs=0.01)
    state = copy_state(layer)
    recompute_buffers(layer)
    assert_close(copy_state(layer), state, rtol=0, atol=0)


def test_quantization_grid_is_recomputed_from_the_observed_range():
    layer, inputs = FakeQuantize(), torch.randn(64)
    expected = layer(inputs)
    layer.disable_observer()
    layer.zero_point.zero_()

    recompute_buffers(layer)

    assert_close(layer(inputs), expected)


class Int8Linear(nn.Module):
    """Has the attributes and the state dict of bitsandbytes' `Linear8bitLt`."""

    def __init__(self, layer):
        super().__init__()
        scales = layer.weight.detach().abs().amax(dim=1)
        codes = (layer.weight.detach() * 127 / scales[:, None]).round().to(torch.int8)
        self.weight, self.bias = nn.Parameter(codes, requires_grad=False), copy.deepcopy(layer.bias)
        self.weight.SCB = scales

    def _save_to_state_dict(self, destination, prefix, keep_vars):
        super()._save_to_state_dict(destination, prefix, keep_vars)
        destination[f"{prefix}SCB"] = self.weight.SCB


def test_quantized_weight_is_neither_loaded_nor_changed(tmp_path, caplog):
    def create_model(layer):
        model = nn.Sequential(layer)
        model.register_buffer("call_count", torch.tensor(0))
        return model

    layer = nn.Linear(256, 128)  # spans several chunks
    paths = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(create_model(layer), paths[1], paths[0])
    model, other_model = (create_model(Int8Linear(x)) for x in (layer, nn.Linear(256, 128)))

    with LocalCluster(*paths, tmp_path / "cluster", replica_count=1, worker_count=1) as cluster:
        with pytest.raises(ConfigurationError, match=r"quantized tensors .*0\.weight"):
            next(join_federation(other_model, cluster.enroll_site("other"), timeout=TIMEOUT))
        with join_continuously(model, cluster.enroll_site("site"), {"all": 8}) as site:
            model[0].bias.data += 1
            model.call_count += 1
            site.finish_step()
        cluster.close_round(TIMEOUT)
        state = fetch_state(cluster.enroll_site("reader"))

    assert torch.equal(state["0.weight"], layer.weight)
    assert_close(state["0.bias"], layer.bias + 1)
    assert "call_count" in caplog.text
